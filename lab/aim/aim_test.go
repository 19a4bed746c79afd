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

// A strike that misses tests nothing, so the roles are compared with the nodes that really merge:
// as the fleet starts, and once the best of them is dead and the next in line has moved up.
func TestRolesAreThoseOfTheShippedEngine(t *testing.T) {
	for role, mergers := range map[aim.Role]int{aim.Roots: 1, aim.Region: 2, aim.Cell: 2} {
		t.Run(string(role), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.New(scenario.Options{Seed: 1, Nodes: 400, Loss: new(0.0), Epochs: 7})
			if err != nil {
				t.Fatal(err)
			}
			merged := map[uint64][]int{}
			w := sim.New(s, sim.Options{Engine: rollcall.New, Cores: 1, Configure: func(machine int, cfg *node.Config) {
				cfg.Trace = func(whole uint64, _ []uint64) { merged[whole] = append(merged[whole], machine) }
			}})
			for dead, epoch := 0, s.Warmup; ; dead, epoch = dead+1, epoch+3 {
				if err := w.RunUntil(s.Calendar().Close(epoch) + s.Epoch/4); err != nil {
					t.Fatal(err)
				}
				holders, others := aim.CastOf(s, epoch).Holders(role, 5)
				holders = holders[dead:]
				var fingerprint uint64
				processes := w.Record().Processes
				for _, m := range slices.Concat(holders, others) {
					fingerprint += ident.Of(s.RegionName(m), s.Nodes[m].Name).Mark(processes[m].Boot, w.Base()+epoch)
				}
				said := slices.Sorted(slices.Values(holders[:mergers]))
				if did := slices.Compact(slices.Sorted(slices.Values(merged[fingerprint]))); !slices.Equal(said, did) {
					t.Errorf("epoch %d: %v are said to have the role, but %v merged its %d nodes", epoch, said, did, len(holders)+len(others))
				}
				if len(holders) == mergers {
					return
				}
				w.Kill(holders[0])
			}
		})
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
