package faults

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// bothSizes are a fleet in which every node holds every roster shard, and one that needs replicas. Each ends with a region of four.
var bothSizes = map[string][]int{"small": {8, 6, 4}, "with replicas": {40, 20, 10, 8, 4}}

// members returns all the pages of a query, and how many there were.
func (f *fleet) members(asker int, q roster.Query) (all []roster.Member, pages int) {
	f.t.Helper()
	for {
		var page *roster.List
		f.With(asker, func(n *node.Node, now clock.Time) {
			n.Members(now, q, func(l roster.List, err error) {
				testtool.Must(f.t, err)
				page = &l
			})
		})
		for page == nil {
			f.until(f.Now() + 50*ms)
		}
		if all, pages = append(all, page.Nodes...), pages+1; page.Truncated || len(page.Nodes) > q.Limit {
			f.t.Fatalf("page %d has %d nodes (truncated: %v)", pages, len(page.Nodes), page.Truncated)
		}
		if page.Next == nil {
			return all, pages
		}
		q.From = *page.Next
	}
}

// wantMembers demands that a query gives each of the machines once, and no other.
func (f *fleet) wantMembers(asker int, q roster.Query, machines ...int) []roster.Member {
	f.t.Helper()
	all, _ := f.members(asker, q)
	var listed []int
	for _, m := range all {
		listed = append(listed, slices.IndexFunc(f.s.Nodes, func(n scenario.Node) bool { return n.Name == m.Name && f.s.Regions[n.Region] == m.Region }))
	}
	if slices.Sort(listed); !slices.Equal(listed, machines) {
		f.t.Errorf("%+v gives %v, want %v", q, listed, machines)
	}
	return all
}

func TestMembersPagesAndFilters(t *testing.T) {
	each(t, bothSizes, func(t *testing.T, sizes []int) {
		const crashes, stops, leaves, upgraded = 4, 5, 9, 10
		release := "v1"
		f := startWith(t, inRegions(t, lossy, sizes...), sim.Options{Unfed: true, Configure: func(_ int, cfg *node.Config) { cfg.Release = release }})
		f.until(f.midway(4))
		release = "v2"
		f.Kill(crashes)
		f.Leave(leaves)
		f.stop(stops)
		f.restartCleanly([]int{upgraded})
		f.until(f.Close(11) + 2*time.Second)
		asker := len(f.all) - 1
		for _, m := range f.wantMembers(asker, roster.Query{Limit: roster.MaxPage}, f.all...) {
			want := map[roster.State]int64{roster.Up: 11, roster.Silent: 3, roster.Stopped: 4, roster.Left: 4}[m.State]
			if counted := f.At(time.Duration(m.LastCounted.UnixNano())) - 1 - f.Base(); counted != want || m.Release == "" {
				t.Errorf("%+v was last counted in epoch %d, want %d", m, counted, want)
			}
		}
		f.wantMembers(asker, roster.Query{Limit: 7}, f.all...)
		f.wantMembers(asker, roster.Query{Limit: 7, State: roster.Up}, without(f.all, crashes, stops, leaves)...)
		f.wantMembers(asker, roster.Query{Limit: 7, State: roster.Silent}, crashes)
		f.wantMembers(asker, roster.Query{Limit: 7, Release: "v2"}, upgraded)
		f.wantMembers(0, roster.Query{Limit: 3, Region: f.s.Regions[len(sizes)-1]}, span(asker-3, asker+1)...)
		f.wantMembers(0, roster.Query{Limit: 3, Region: "atlantis"})
	})
}

func (f *fleet) forgetNodes(asker int, machines ...int) error {
	var names []string
	for _, m := range machines {
		names = append(names, f.s.Nodes[m].Name)
	}
	var result *error
	f.With(asker, func(n *node.Node, now clock.Time) { n.ForgetNodes(now, "", names, func(err error) { result = &err }) })
	for result == nil {
		f.until(f.Now() + 50*ms)
	}
	return *result
}

func TestForgettingNodesByName(t *testing.T) {
	each(t, bothSizes, func(t *testing.T, sizes []int) {
		f := startWith(t, inRegions(t, lossy, sizes...), sim.Options{Unfed: true})
		nodes := len(f.all)
		lost := span(nodes-4, nodes)
		f.until(f.midway(4))
		crash(f, append([]int{4, 5}, lost...))
		f.until(f.Close(6) + time.Second)
		if err := f.forgetNodes(9, 4, 6); err == nil || !strings.Contains(err.Error(), f.s.Nodes[6].Name) {
			t.Errorf("with a node that is up it says %v", err)
		}
		rest := without(span(0, nodes-4), 4, 5)
		f.want(7, rest, len(rest), nodes)
		f.until(f.Close(9) + time.Second)
		testtool.Must(t, f.forgetNodes(9, 5, lost[0], lost[1]))
		f.want(10, rest, len(rest), nodes-3)
		f.restart(3, scenario.OldDisk)
		f.Start(lost[0], scenario.SameDisk)
		f.want(15, rest, len(rest)+1, nodes-2)
		f.wantMembers(0, roster.Query{Limit: 9, Absent: true}, 4, lost[2], lost[3])
	})
}

// pods starts a fleet in which every process has a new name, and silent nodes age out after 12 epochs.
func pods(t *testing.T, sizes ...int) *fleet {
	names := 0
	return startWith(t, inRegions(t, lossy, sizes...), sim.Options{Unfed: true, Unchecked: true, Configure: func(_ int, cfg *node.Config) {
		names++
		cfg.Name, cfg.ForgetAfter = fmt.Sprint("pod-", names), 2*time.Minute
	}})
}

func TestACrashedNodeAgesOutAmidReplacements(t *testing.T) {
	t.Parallel()
	f := pods(t, 6)
	f.until(f.midway(3))
	f.Kill(5)
	for epoch := int64(4); epoch < 20; epoch += 3 {
		f.until(f.midway(epoch))
		f.stop(4)
		f.Start(4, scenario.EmptyDisk)
		if epoch == 10 {
			f.want(11, span(0, 4), 5, 6)
		}
	}
	f.wantWhole(21, span(0, 5))
}

// The half that is left looks just like a side of a cut that has grown, so it takes an operator.
func TestAFleetWhoseCrashedHalvesAreReplacedEndsWholeOnceTheyAreForgotten(t *testing.T) {
	each(t, map[string][]int{"six": {6}, "with replicas": {40, 20, 10}}, func(t *testing.T, sizes []int) {
		f := pods(t, sizes...)
		half := slices.DeleteFunc(slices.Clone(f.all), func(m int) bool { return m < 3 || m%2 == 1 && m > 5 })
		for wave := range int64(3) {
			f.until(f.midway(4 + 4*wave))
			crash(f, half)
			f.until(f.midway(5 + 4*wave))
			f.startAll(half, scenario.EmptyDisk)
		}
		f.want(26, f.all, len(f.all), len(f.all)+3*len(half))
		f.obeyNoQuorum(0)
		f.wantWhole(30, f.all)
	})
}

// Each cut leaves over half of what the last left.
func TestAPartThatIsCutOffBitByBitAgesNobodyOut(t *testing.T) {
	t.Parallel()
	f := pods(t, 12)
	f.until(f.midway(3))
	f.Cut(scenario.Nodes(span(7, 12)...))
	f.until(f.midway(6))
	f.Cut(scenario.Nodes(span(4, 7)...))
	f.want(50, span(0, 4), 4, 12)
}

func TestCrashesAfterADeployOfOneNodeRegionsAreNotListedAsStops(t *testing.T) {
	t.Parallel()
	f := unfed(t, slices.Repeat([]int{1}, 30)...)
	for epoch := int64(3); epoch < 9; epoch++ {
		f.until(f.midway(epoch))
		f.restartCleanly(span(int(epoch-3)*5, int(epoch-2)*5))
	}
	f.until(f.midway(10))
	crash(f, span(18, 30))
	f.want(18, span(0, 18), 18, 30)
	for _, m := range f.wantMembers(0, roster.Query{Limit: 30, State: roster.Silent}, span(18, 30)...) {
		if strings.Contains(m.Reason, "cleanly") {
			t.Errorf("it lists %+v", m)
		}
	}
}

func TestASiteOfGuestsKeepsItsNames(t *testing.T) {
	each(t, bothSizes, func(t *testing.T, sizes []int) {
		s := inRegions(t, lossy, append(slices.Clone(sizes), 12)...)
		nodes := len(s.Nodes)
		for _, m := range span(nodes-12, nodes) {
			s.Nodes[m].Hidden = true
		}
		crashes, stops, leaves := nodes-1, nodes-2, nodes-3
		f, rest := startWith(t, s, sim.Options{Unfed: true}), span(0, nodes-3)
		f.until(f.midway(5))
		f.Kill(crashes)
		f.Leave(leaves)
		f.stop(stops)
		f.want(6, rest, nodes-3, nodes-1)
		f.want(11, rest, nodes-3, nodes-2)
		for state, machine := range map[roster.State]int{roster.Silent: crashes, roster.Stopped: stops, roster.Left: leaves} {
			f.wantMembers(0, roster.Query{Limit: 9, State: state}, machine)
		}
	})
}

// A tenth of the region stops, and as many start under new names. Most of them are in other roster shards than the nodes that they follow.
func TestNewcomersTakeOverAcrossTheRosterShardsOfALargeRegion(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const nodes, crashed, replaced = 1100, 10, 100
	s := inRegions(t, lossy, nodes+replaced)
	for _, m := range span(nodes, nodes+replaced) {
		s.Nodes[m].Spare = true
	}
	f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true, Cores: 2})
	f.until(f.midway(3))
	crash(f, span(3, 3+crashed))
	f.Leave(20)
	f.stop(span(nodes-replaced-5, nodes)...)
	f.startAll(span(nodes, nodes+replaced), scenario.EmptyDisk)
	rest := span(21, 500)
	f.want(5, rest, nodes-crashed-6, nodes-1)
	if a := f.want(10, rest, nodes-crashed-6, nodes-6); a.Departed != 5 {
		t.Errorf("%d have departed", a.Departed)
	}
	f.wantMembers(30, roster.Query{Limit: 4, State: roster.Silent}, span(3, 3+crashed)...)

	// The roster shards become one.
	for _, m := range span(600, 680) {
		f.Leave(m)
	}
	f.want(f.At(f.Now())+3, rest, nodes-crashed-86, nodes-86)
	f.wantMembers(30, roster.Query{Limit: 4, State: roster.Silent}, span(3, 3+crashed)...)
}

func TestNewcomersToARegionThatIsCutOffAddToItAtOnce(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for seed := range uint64(24) {
		s := inRegions(t, scenario.Options{Seed: seed}, 34, 20, 10, 14)
		for _, m := range span(70, 78) {
			s.Nodes[m].Spare = true
		}
		f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
		f.until(f.midway(5))
		cutOff(f, span(64, 70))
		f.until(f.midway(8))
		f.startAll(span(70, 76), scenario.EmptyDisk)
		if f.want(9, span(0, 64), 70, 76); t.Failed() {
			return
		}
	}
}
