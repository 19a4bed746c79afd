package bench

import (
	"bytes"
	"maps"
	"reflect"
	"slices"
	"testing"

	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/testtool"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// TestThreeWaysToAttributeAgree checks one run by the simulator's witnesses, by
// those that processes would write, and by search alone.
func TestThreeWaysToAttributeAgree(t *testing.T) {
	testtool.Long(t)
	s, err := scenario.New(scenario.Options{Seed: 1, Nodes: 100, Day: scenario.Bad})
	if err != nil {
		t.Fatal(err)
	}
	rec, err := sim.Run(t.Context(), s, sim.Options{Engine: rollcall.New})
	if err != nil {
		t.Fatal(err)
	}
	var file bytes.Buffer
	if _, err := sim.Run(t.Context(), s, sim.Options{Engine: Witnessed(rollcall.New, &file), Cores: 1}); err != nil {
		t.Fatal(err)
	}
	written, err := readWitnesses(&file)
	if err != nil || len(written) == 0 || !slices.Equal(slices.Sorted(maps.Keys(written)), slices.Sorted(maps.Keys(rec.Merges))) {
		t.Fatalf("%d merges were written and %d traced: %v", len(written), len(rec.Merges), err)
	}
	want := check.Run(rec)
	for _, merges := range []map[uint64][]uint64{written, nil} {
		rec.Merges = merges
		if got := check.Run(rec); got.Wait != want.Wait || !reflect.DeepEqual(got.Violations, want.Violations) {
			t.Errorf("with %d witnesses:\n%s\nnot:\n%s", len(merges), got, want)
		}
	}
}
