package aim_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/rollcall"
	"peerstat/lab/aim"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// A strike that misses tests nothing, so the roles are compared with the nodes that really merge.
func TestRolesAreThoseOfTheShippedEngine(t *testing.T) {
	s, err := scenario.New(scenario.Options{Seed: 1, Nodes: 400, Loss: new(0.0), Epochs: 3})
	if err != nil {
		t.Fatal(err)
	}
	mergers := map[uint64][]int{}
	rec, err := sim.Run(t.Context(), s, sim.Options{Engine: rollcall.New, Cores: 1, Configure: func(machine int, cfg *node.Config) {
		cfg.Trace = func(whole uint64, _ []uint64) { mergers[whole] = append(mergers[whole], machine) }
	}})
	if err != nil {
		t.Fatal(err)
	}
	for epoch := s.Warmup; epoch <= s.Last(); epoch++ {
		for _, role := range []aim.Role{aim.Roots, aim.Region, aim.Cell} {
			holders, others := aim.CastOf(s, epoch).Holders(role, 5)
			var fingerprint uint64
			for _, m := range slices.Concat(holders, others) {
				fingerprint += ident.Of(s.RegionName(m), s.Nodes[m].Name).Mark(rec.Processes[m].Boot, rec.Base+epoch)
			}
			merged := slices.Compact(slices.Sorted(slices.Values(mergers[fingerprint])))
			if slices.Sort(holders); !slices.Equal(holders, merged) {
				t.Errorf("epoch %d: %v are said to have the role %q, but %v merged its %d nodes", epoch, holders, role, merged, len(holders)+len(others))
			}
		}
	}
}

func TestSchedulesAreRepeatableAndHaveEveryShape(t *testing.T) {
	var all strings.Builder
	for seed := range uint64(200) {
		s, short := aim.Mixed(seed), aim.Short(seed)
		if !reflect.DeepEqual(s, aim.Mixed(seed)) {
			t.Fatalf("seed %d gives two schedules", seed)
		}
		if last := len(short.Events) - 1; short.End() != s.End()/10 || last >= 0 && short.Events[last].At > short.End() {
			t.Fatalf("seed %d is not a tenth as long:\n%s", seed, short)
		}
		all.WriteString(s.String())
	}
	for _, fault := range []string{"everyone -> {#", "} -> everyone: cut", "} <-> everyone: 2s slower", "} <-> all but {", "1 distributions"} {
		if !strings.Contains(all.String(), fault) {
			t.Errorf("no schedule has %q", fault)
		}
	}
}
