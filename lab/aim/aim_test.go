package aim_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/testtool"
	"peerstat/lab/aim"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// merges is a run's sums by their fingerprints: what each was made of, and who made it.
type merges map[uint64]struct {
	parts  []uint64
	makers []int
}

// mostOf returns the makers of sums that have most of some marks and no other.
func (m merges) mostOf(marks map[uint64]bool) (makers []int) {
	var count func(sum uint64) (nodes int, inside bool)
	count = func(sum uint64) (int, bool) {
		if marks[sum] {
			return 1, true
		}
		nodes, inside := 0, len(m[sum].parts) > 0
		for _, part := range m[sum].parts {
			n, in := count(part)
			nodes, inside = nodes+n, inside && in
		}
		return nodes, inside
	}
	for sum, made := range m {
		if nodes, inside := count(sum); inside && 2*nodes > len(marks) {
			makers = append(makers, made.makers...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(makers)))
}

// firstOf returns the makers of sums that have most of some marks as parts of their own. A member that carries a wider level may bring others too.
func (m merges) firstOf(marks map[uint64]bool) (makers []int) {
	for _, made := range m {
		others := slices.DeleteFunc(slices.Clone(made.parts), func(part uint64) bool { return marks[part] })
		if 2*(len(made.parts)-len(others)) > len(marks) {
			makers = append(makers, made.makers...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(makers)))
}

// A strike that misses tests nothing, so the roles are compared with the nodes that really merge:
// as the fleet starts, and once the best of them is dead and the next in line has moved up.
func TestRolesAreThoseOfTheShippedEngine(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for role, mergers := range map[aim.Role]int{aim.Roots: 1, aim.Region: 2, aim.Cell: 2} {
		t.Run(string(role), func(t *testing.T) {
			t.Parallel()
			checkRole(t, fleetOf(t, 400), role, mergers, merges.mostOf)
		})
	}
}

// In a region of over 160 nodes, the best of one cell carry two wider levels, and leave the cell to the fifth and sixth.
func TestCellsOfALargeRegionAreThoseOfTheShippedEngine(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := fleetOf(t, 500)
	s.Regions, s.Seeds = s.Regions[:2], []int{0, 1, 2}
	for i := range s.Nodes {
		s.Nodes[i].Region, s.Nodes[i].Place = i%2, i%2
	}
	checkRole(t, s, aim.Cell, 2, merges.firstOf)
}

func fleetOf(t *testing.T, nodes int) *scenario.Scenario {
	s, err := scenario.New(scenario.Options{Seed: 1, Nodes: nodes, Loss: new(0.0), Epochs: 7})
	testtool.Must(t, err)
	return s
}

// clustersOf returns a role's holders and then their dependants, for each cluster of the regions
// that have several cells. The root's region is left out, since the root alone adds that up.
func clustersOf(cast aim.Cast, role aim.Role, nodes int) (clusters [][]int) {
	home := cast.Region(cast.Roots()[0])
	for near := range nodes {
		if slices.Contains(home, near) || len(cast.Region(near)) <= rollcall.Default.Cell {
			continue
		}
		cluster := slices.Concat(cast.Holders(role, near))
		if len(cluster) >= 8 && !slices.ContainsFunc(clusters, func(o []int) bool { return o[0] == cluster[0] }) {
			clusters = append(clusters, cluster)
		}
	}
	return clusters
}

func checkRole(t *testing.T, s *scenario.Scenario, role aim.Role, mergers int, makersOf func(merges, map[uint64]bool) []int) {
	merged := merges{}
	w := sim.New(s, sim.Options{Engine: rollcall.New, Cores: 1, Configure: func(machine int, cfg *node.Config) {
		cfg.Trace = func(whole uint64, parts []uint64) {
			if made := merged[whole]; len(parts) > 1 {
				made.parts, made.makers = parts, append(made.makers, machine)
				merged[whole] = made
			}
		}
	}})
	clusters := clustersOf(aim.CastOf(s, s.Warmup), role, len(s.Nodes))
	if len(clusters) == 0 {
		t.Fatal("no cluster is large enough")
	}
	for _, epoch := range []int64{s.Warmup, s.Warmup + 3} {
		testtool.Must(t, w.RunUntil(s.Calendar().Close(epoch)+s.Epoch/4))
		processes := w.Record().Processes
		for i, cluster := range clusters {
			marks := map[uint64]bool{}
			for _, m := range cluster {
				marks[ident.Of(s.RegionName(m), s.Nodes[m].Name).Mark(processes[m].Boot, w.Base()+epoch)] = true
			}
			said, did := slices.Sorted(slices.Values(cluster[:mergers])), makersOf(merged, marks)
			if !slices.Equal(said, did) {
				t.Errorf("epoch %d: %v are said to have the role, but %v merged its %d nodes", epoch, said, did, len(marks))
			}
			w.Kill(cluster[0])
			clusters[i] = cluster[1:]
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
