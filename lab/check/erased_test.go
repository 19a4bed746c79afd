package check_test

import (
	"slices"
	"testing"

	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/testtool"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// stopWithNoTarget stops 12 of 15 nodes while two are down and one is cut off. The two are back 10 s later, and then the 12 on empty disks.
func stopWithNoTarget(t *testing.T, configure func(int, *node.Config)) *check.Record {
	rec, err := sim.Run(t.Context(), scenario.Settling(4300845), sim.Options{Engine: rollcall.New, Configure: configure})
	testtool.Must(t, err)
	if broken := check.Run(rec).Violations; len(broken) > 0 {
		t.Fatalf("the sound run has %v", broken)
	}
	return rec
}

func TestErasedRowsAreExcusedOnlyWithProof(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	setWrites := func(byRegion bool, most int) func(*check.Record) {
		return func(rec *check.Record) {
			for _, p := range rec.Processes {
				for _, a := range p.Audits {
					if a.ByRegion == byRegion && a.Steps && len(a.Windows) > 0 {
						a.Windows[0].Writes = min(a.Windows[0].Writes, most)
					}
				}
			}
		}
	}
	for name, spoil := range map[string]func(*check.Record){
		"the disks do not show it": func(rec *check.Record) {
			for _, p := range rec.Processes {
				p.Erased = nil
			}
		},
		"a hand-over target was in reach": func(rec *check.Record) {
			for i := range rec.Scenario.Links {
				rec.Scenario.Links[i].Loss *= 0.9
			}
		},
		"a breakdown lacks rows that survive":        setWrites(true, 50),
		"a plain read lacks what a live answer kept": setWrites(false, 104),
	} {
		rec := stopWithNoTarget(t, nil)
		if spoil(rec); !breaks(rec, check.Heals) {
			t.Errorf("a loss is excused though %s", name)
		}
	}
}

func TestNodesThatKnowTheirDisksGoEraseNoRows(t *testing.T) {
	t.Parallel()
	rec := stopWithNoTarget(t, func(_ int, cfg *node.Config) { cfg.Ephemeral = true })
	for _, p := range rec.Processes {
		for _, holder := range rec.Processes {
			for _, row := range holder.Erased {
				if slices.ContainsFunc(p.Tallies, func(w check.Tally) bool { return row.Has(p, w) }) {
					t.Errorf("the writes of %s from epoch %d went with the disk of %s", p.Label, row.First, holder.Label)
				}
			}
		}
	}
}
