package faults

import (
	"testing"
	"time"
)

func TestOneSecondEpochsOnABadDay(t *testing.T) { survivesABadDay(t, time.Second) }

// One node misses a late, lighter total until the freeze, and must still end on it.
func TestSurvivorsAgreeAfterALateRevision(t *testing.T) {
	t.Parallel()
	survivesAThirdDying(t, 114, 150*ms)
}
