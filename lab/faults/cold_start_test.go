package faults

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

var (
	coldNodes  = flag.Int("cold-nodes", 5000, "how many nodes BenchmarkColdStarts has")
	coldSites  = flag.Int("cold-sites", 0, "in how many sites, if not the usual 40")
	coldEpochs = flag.Int("cold-epochs", 13, "after how many epochs it ends")
	coldMbit   = flag.Float64("cold-mbit", 100, "what each link carries; a twentieth loads the seeds as twenty times the nodes would")
)

// BenchmarkColdStarts starts a fleet from nothing in epoch 0, and from its disks in epoch 4. It cuts it in two for epochs 8 and 9.
func BenchmarkColdStarts(b *testing.B) {
	for b.Loop() {
		s := plan(b, scenario.Options{Nodes: *coldNodes, Sites: *coldSites, Day: scenario.Lossy, Bandwidth: new(*coldMbit * 1e6)})
		for m := range s.Nodes {
			at := s.Calendar().Open(4) + s.Epoch*6/10
			s.Add(scenario.Event{At: at, Action: scenario.Kill, Node: m})
			s.Add(scenario.Event{At: at + s.Epoch/10 + ms*time.Duration(m%1000), Action: scenario.Start, Node: m, Disk: scenario.SameDisk, DiskOf: m})
		}
		f := startWith(b, s, sim.Options{Cores: 4, Unchecked: true, NoContacts: true})
		var heal func()
		for epoch := range int64(*coldEpochs) {
			if f.until(f.midway(epoch)); epoch == 8 {
				heal = f.Cut(scenario.Nodes(slices.DeleteFunc(slices.Clone(f.all), func(m int) bool { return s.Nodes[m].Region%2 == 0 })...))
			} else if epoch == 10 {
				heal()
			}
			f.until(f.Close(epoch) + s.Epoch/2)
			fmt.Println(f.costOf(epoch))
		}
	}
}

// costOf says how many nodes now have an answer that counts all, and what was sent while the epoch was open.
func (f *fleet) costOf(epoch int64) string {
	whole, counted, expected, contacts, saved := 0, 0, 0, 0, 0
	for _, m := range f.all {
		a := f.Answer(m, epoch)
		contacts, saved = contacts+f.Status(m).Contacts, saved+len(f.save(m))
		if expected = max(expected, a.Expected); a.Total != nil {
			whole, counted = whole+a.Total.Counted/len(f.all), max(counted, a.Total.Counted)
		}
	}
	traffic, sum := f.Record().Traffic[epoch], int64(0)
	for _, sent := range traffic.Sent {
		sum += sent
	}
	return fmt.Sprintf("epoch %d: whole on %d, counts up to %d of %d; %d contacts, %d B saved\n  mean %d B:%s\n  busiest %d KB:%s",
		epoch, whole, counted, expected, contacts/len(f.all), saved/len(f.all),
		sum/int64(len(f.all)), largest(traffic.Kinds, len(f.all)), slices.Max(traffic.Sent)/1000, largest(traffic.Busiest, 1000))
}

func largest(kinds map[string]int64, unit int) (text string) {
	names := slices.SortedFunc(maps.Keys(kinds), func(a, b string) int { return cmp.Compare(kinds[b], kinds[a]) })
	for _, name := range names[:min(len(names), 12)] {
		text += fmt.Sprintf(" %s %d", name, kinds[name]/int64(unit))
	}
	return text
}

func TestSeedsOnlyReferACrowdAndAreSparedRestarts(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const nodes = 1500
	f := startWith(t, plan(t, scenario.Options{Nodes: nodes, Day: scenario.Lossy}), sim.Options{Unchecked: true, NoContacts: true, Cores: 2})
	f.wantWhole(1, f.all)
	for _, m := range without(every(2, f.all), f.s.Seeds...) {
		f.restart(m, scenario.SameDisk)
	}
	f.wantWhole(4, f.all)
	for _, seed := range f.s.Seeds {
		if first, again := f.Record().Traffic[0].Sent[seed], f.Record().Traffic[3].Sent[seed]; first > 700*nodes || again > 200*nodes {
			t.Errorf("#%d sends %d bytes as the fleet starts, and %d as half of it restarts", seed, first, again)
		}
	}
}

// The crowd's nodes meet one another first, and must not take themselves for a new fleet.
func TestACrowdJoinsASmallFleet(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const nodes, first = 1000, 20
	s := plan(t, scenario.Options{Nodes: nodes, Day: scenario.Lossy})
	s.Seeds = span(0, 1)
	for _, m := range span(first, nodes) {
		s.Nodes[m].Spare = true
	}
	f := startWith(t, s, sim.Options{Unchecked: true, NoContacts: true, Cores: 2})
	f.until(f.midway(2))
	crash(f, span(first-5, first))
	f.until(f.Open(4) + time.Second)
	f.startAll(span(first, nodes), scenario.EmptyDisk)
	f.want(5, span(first, nodes), nodes-5, nodes)
	f.check()
}
