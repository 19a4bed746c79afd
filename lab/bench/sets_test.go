package bench_test

import (
	"testing"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

func TestSchedulesWithSets(t *testing.T) {
	wantSound(t, scenario.WithSets(scenario.Random), "--mode sets ", 1, 5)
}

func TestMoreSchedulesWithSets(t *testing.T) {
	testtool.Long(t)
	wantSound(t, scenario.WithSets(scenario.Random), "--mode sets ", 6, 25)
	wantSound(t, scenario.WithSets(scenario.Settling), "--mode settling-sets ", 1, 10)
}
