package aim_test

import (
	"slices"
	"testing"

	"peerstat/lab/aim"
	"peerstat/lab/scenario"
)

// About 3.4 cells and 0.4 wider clusters lose both parents at each close of 400,000 nodes.
func TestTheLargeDayFailsBothParentsOfAFewCells(t *testing.T) {
	t.Parallel()
	o := scenario.Options{Seed: 1, Day: scenario.Large, Nodes: 1000, Epochs: 20}
	plain, err := scenario.New(o)
	if err != nil {
		t.Fatal(err)
	}
	s, err := aim.New(o)
	if err != nil {
		t.Fatal(err)
	}
	struck := map[int64][]int{}
	for _, e := range s.Events {
		if (e.Action == scenario.Kill || e.Action == scenario.Pause) && !slices.Contains(plain.Events, e) {
			epoch := s.Calendar().At(e.At - s.Epoch/2)
			struck[epoch] = append(struck[epoch], e.Node)
		}
	}
	parents := 0
	for epoch, machines := range struck {
		cast := aim.CastOf(s, epoch)
		for _, m := range machines {
			if pair := cast.Cell(m)[:2]; slices.Contains(machines, pair[0]) && slices.Contains(machines, pair[1]) {
				parents++
			}
		}
	}
	if cells := float64(parents) / 2 / float64(s.Epochs); cells < 2.5 || cells > 4.5 {
		t.Errorf("%.1f cells lose both parents in an epoch, want about 3.4", cells)
	}
}
