package faults

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

var siteDraws = flag.Int("site-draws", 6, "how many fleets TestRandomSidesOfManySitesExpectTheFleet plays")

// brokenSites returns a fleet of many sites that keeps falling into sides, which meet in the middle of epochs.
// If it grows, sites and nodes join meanwhile.
func brokenSites(t *testing.T, draw uint64, grows bool) *scenario.Scenario {
	const nodes, sites, epochs = 110, 85, 7
	s := plan(t, scenario.Options{Day: scenario.Lossy, Seed: draw, Nodes: nodes, Sites: sites, Epochs: epochs})
	random := rand.New(rand.NewPCG(s.Seed, 40))
	moment := func() time.Duration { return 3*s.Epoch + time.Duration(random.Int64N(int64((epochs-1)*s.Epoch))) }
	nearAClose := func() time.Duration {
		return moment().Truncate(s.Epoch) + time.Duration(random.IntN(3000)-500)*ms
	}
	s.Seeds = span(0, 3)
	ring := onRing(s, span(0, nodes))
	some := func() (machines []int) {
		from, n, isStretch := random.IntN(nodes), 1+random.IntN(nodes*2/3), random.IntN(2) == 0
		for i, m := range random.Perm(nodes)[:n] {
			if isStretch {
				m = ring[(from+i)%nodes]
			}
			machines = append(machines, m)
		}
		return machines
	}
	for range 4 + random.IntN(6) {
		from := nearAClose()
		cut := scenario.Cut(scenario.Nodes(some()...), scenario.Span{From: from, To: from + time.Duration(1+random.IntN(22))*time.Second})
		if cut.OneWay = random.IntN(2) == 0; random.IntN(2) == 0 {
			cut.From, cut.To = cut.To, cut.From
		}
		s.Links = append(s.Links, cut)
	}
	for i, m := range random.Perm(nodes - 3)[:14] {
		if m += 3; i < 8 && grows {
			s.Nodes[m].Spare = true
			s.Add(scenario.Event{At: moment() - s.Epoch, Action: scenario.Start, Node: m, Disk: scenario.EmptyDisk, DiskOf: m})
		} else {
			s.Add(scenario.Restart(m, moment(), time.Second, []scenario.Disk{scenario.SameDisk, scenario.OldDisk, scenario.EmptyDisk}[i%3])...)
		}
	}
	return s
}

func TestRandomSidesOfManySitesExpectTheFleet(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for draw := range uint64(*siteDraws) {
		t.Run(fmt.Sprint(draw), func(t *testing.T) {
			t.Parallel()
			s := brokenSites(t, draw, draw%2 == 1)
			f := startWith(t, s, sim.Options{})
			f.until(f.Deadline(s.Warmup + s.Epochs))
			wantExpectedInBounds(t, f.Record())
		})
	}
}

// wantExpectedInBounds judges every answer of a fleet from which no node goes. Unlike the checker, it allows for what a minority
// cannot know: that a node on a lost disk is no newcomer, and that others have joined the majority.
func wantExpectedInBounds(t *testing.T, rec *check.Record) {
	t.Helper()
	s := rec.Scenario
	isMajority := func(a check.Answer) bool { return a.Figures != nil && 2*a.Figures.Counted > len(s.Nodes) }
	agreed := map[int64]int{}
	for _, p := range rec.Processes {
		for _, a := range p.Answers {
			if isMajority(a) {
				agreed[a.Epoch] = max(agreed[a.Epoch], a.Figures.Counted)
			}
		}
	}
	if len(agreed) < int(s.Warmup) {
		t.Fatalf("only %d epochs have a majority's answer", len(agreed))
	}
	saved := map[int]map[int64]int{}
	for _, p := range rec.Processes {
		keptItsDisk := func(e scenario.Event) bool {
			return e.Node == p.Node && e.Action == scenario.Start && e.Disk == scenario.SameDisk
		}
		if saved[p.Node] == nil || !slices.ContainsFunc(s.Events, keptItsDisk) {
			saved[p.Node] = map[int64]int{}
		}
		seen := saved[p.Node]
		for _, a := range p.Answers {
			if a.Figures == nil {
				continue
			}
			seen[a.Epoch] = max(seen[a.Epoch], seen[a.Epoch-1], seen[a.Epoch-2], a.Figures.Counted)
			started, lostDisks := startsBy(s, a.At)
			least, most := seen[a.Epoch], started+lostDisks
			if isMajority(a) {
				least, most = max(least, agreed[a.Epoch-2]), started
			}
			if (a.Status == check.Converged) != (10*a.Figures.Counted >= 9*a.Expected && !a.UnreachedSeeds) {
				t.Fatalf("epoch %d: machine %d calls %d of %d %q", a.Epoch, p.Node, a.Figures.Counted, a.Expected, a.Status)
			}
			if a.Expected < least || a.Expected > most {
				t.Fatalf("epoch %d: at %v machine %d counts %d and expects %d, want %d to %d", a.Epoch, a.At, p.Node, a.Figures.Counted, a.Expected, least, most)
			}
		}
	}
}

// startsBy returns how many machines have started by some time, and how many of those have since restarted on an old or empty disk.
func startsBy(s *scenario.Scenario, at time.Duration) (started, lostDisks int) {
	started = len(s.Nodes)
	for _, e := range s.Events {
		switch isSpare := s.Nodes[e.Node].Spare; {
		case e.Action != scenario.Start:
		case isSpare && e.At > at:
			started--
		case !isSpare && e.At > s.Epoch && e.At <= at && e.Disk != scenario.SameDisk:
			lostDisks++
		}
	}
	return started, lostDisks
}
