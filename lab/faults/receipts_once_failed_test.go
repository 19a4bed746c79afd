package faults

import (
	"fmt"
	"testing"

	"peerstat/internal/testtool"
)

// In each, no node that was left covered the vacant ids beside one that had gone.
func TestSchedulesWhoseWaitsOnceDidNotEnd(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for _, number := range []uint64{30042, 30098, 30607, 30638} {
		t.Run(fmt.Sprint(number), func(t *testing.T) { playTurmoil(t, number) })
	}
}
