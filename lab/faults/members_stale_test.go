package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// A region is down while others replace nodes under new names, so its saved copies have the right counts and the wrong names.
func TestARegionThatReturnsListsNoReplacedNodeAsUp(t *testing.T) {
	testtool.Long(t)
	seeds(t, 24, func(seed uint64) {
		o := lossy
		o.Seed = seed
		names := map[int]string{}
		f := podsWith(t, o, []int{2, 2, 1, 1, 1, 1}, func(m int, name string) { names[m] = name })
		readers, replaced := []int{0, 1}, []int{3, 4, 7}
		f.until(f.midway(7))
		for _, m := range readers {
			f.Kill(m)
		}
		var gone []string
		for _, m := range replaced {
			gone = append(gone, names[m])
			f.stop(m)
			f.Start(m, scenario.EmptyDisk)
		}
		f.until(f.midway(17) + time.Duration(seed)*400*ms)
		f.startAll(readers, scenario.SameDisk)
		whole := 0
		for range 100 {
			f.until(f.Now() + 250*ms)
			f.With(readers[0], func(n *node.Node, now clock.Time) {
				n.Members(now, roster.Query{Limit: roster.MaxPage, State: roster.Up}, func(l roster.List, err error) {
					if at := slices.IndexFunc(l.Nodes, func(m roster.Member) bool { return slices.Contains(gone, m.Name) }); err == nil && at >= 0 {
						t.Errorf("seed %d: at %v %s is listed as up (truncated: %v)", seed, f.Now(), l.Nodes[at].Name, l.Truncated)
					}
					if err == nil && !l.Truncated && len(l.Nodes) == len(f.all) {
						whole++
					}
				})
			})
		}
		if whole == 0 {
			t.Errorf("seed %d: no list was whole", seed)
		}
	})
}

// podsWith starts a fleet in which each process that has no disk of its own takes a new name.
func podsWith(t *testing.T, o scenario.Options, sizes []int, named func(machine int, name string)) *fleet {
	starts := map[int]int{}
	return startWith(t, inRegions(t, o, sizes...), sim.Options{Unfed: true, Unchecked: true, Configure: func(m int, cfg *node.Config) {
		if starts[m]++; m > 1 {
			cfg.Name += fmt.Sprint("-", starts[m])
		}
		named(m, cfg.Name)
	}})
}
