package faults

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"net/netip"
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

var (
	coldNodes  = flag.Int("cold-nodes", 5000, "how many nodes BenchmarkColdStarts has")
	coldSites  = flag.Int("cold-sites", 0, "in how many sites, if not the usual 40")
	coldEpochs = flag.Int("cold-epochs", 13, "after how many epochs it ends")
	coldCost   = flag.Duration("cold-cost", 100*time.Microsecond, "the CPU time of an event in BenchmarkJoining")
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

// BenchmarkJoining starts a fleet within a second, on shared cores, and prints what each epoch counts and costs until it is whole.
func BenchmarkJoining(b *testing.B) {
	for b.Loop() {
		cpu := scenario.CPU{Cost: *coldCost, FromStart: true, Batch: true}
		s := plan(b, scenario.Options{Nodes: *coldNodes, Sites: *coldSites, Day: scenario.Lossy, Bandwidth: new(*coldMbit * 1e6), CPU: cpu})
		s.Launch = scenario.Span{From: 500 * ms, To: 1500 * ms}
		f, began := startWith(b, s, sim.Options{Cores: runtime.GOMAXPROCS(0), Unchecked: true, NoContacts: true}), time.Now()
		for epoch, whole := int64(0), 0; epoch < int64(*coldEpochs) && whole < len(f.all); epoch++ {
			counted := 0
			for at := f.Close(epoch) + s.Epoch/10; at < f.Close(epoch+1) && whole < len(f.all); at += s.Epoch / 10 {
				f.until(at)
				whole, counted = f.wholeOn(epoch)
			}
			live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
			metrics.Read(live)
			fmt.Printf("epoch %d at %v: counts up to %d, whole on %d, the least converged %d; %.0f s, %d KB a node; %.0f datagrams for joining so far; %.0f now, in hundredths:%s\n",
				epoch, f.Now(), counted, whole, f.leastConverged(), time.Since(began).Seconds(), live[0].Value.Uint64()/1000/uint64(len(f.all)),
				f.sentToJoin(epoch+1), f.sentPerNode(epoch), largest(f.Record().Traffic[epoch].Leading, len(f.all)/100))
		}
		fmt.Printf("checked %d answers\n", f.check().Answers)
	}
}

// wholeOn returns how many nodes have an answer that counts all, and the most that any counts.
func (f *fleet) wholeOn(epoch int64) (whole, most int) {
	for _, m := range f.all {
		if a := f.Answer(m, epoch); a.Total != nil {
			whole, most = whole+a.Total.Counted/len(f.all), max(most, a.Total.Counted)
		}
	}
	return whole, most
}

// leastConverged returns the fewest nodes that any converged answer has counted, or 0 if there has been none.
func (f *fleet) leastConverged() (least int) {
	for _, p := range f.Record().Processes {
		for _, a := range p.Answers {
			if a.Status == check.Converged {
				least = min(cmp.Or(least, a.Figures.Counted), a.Figures.Counted)
			}
		}
	}
	return least
}

// sentToJoin returns the datagrams that a node has sent to find its peers and get into the roster, in a fleet's first epochs.
func (f *fleet) sentToJoin(epochs int64) float64 {
	// Later bare acknowledgements are mostly the tree's, so those of the roster are taken to be one for each message.
	sent := f.sentPerNode(0, check.Ack)
	for epoch := range epochs {
		sent += f.sentPerNode(epoch, "hello", "welcome", "knock", "size", "swap", "contacts", "greet", "floors", "roster", "routed")
		if epoch > 0 {
			sent += f.sentPerNode(epoch, "floors", "roster", "routed")
		}
	}
	return sent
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

// sentPerNode returns how many datagrams that begin with some kinds of message, or with any, a node has sent in an epoch.
func (f *fleet) sentPerNode(epoch int64, kinds ...string) (mean float64) {
	for kind, n := range f.Record().Traffic[epoch].Leading {
		if kinds == nil || slices.Contains(kinds, kind) {
			mean += float64(n) / float64(len(f.all))
		}
	}
	return mean
}

func TestJoiningTakesUnderSixtyDatagrams(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f := startWith(t, plan(t, scenario.Options{Nodes: 1000, Day: scenario.Lossy}), sim.Options{Unchecked: true, NoContacts: true})
	f.wantWhole(1, f.all)
	if sent := f.sentToJoin(2); sent >= 60 {
		t.Errorf("joining takes %.1f datagrams: %v, and then %v", sent, f.Record().Traffic[0].Leading, f.Record().Traffic[1].Leading)
	}
}

// Among 200,000 nodes, a seed that answers 5,000 a second drops nine hellos in ten for about 13 s.
func TestACrowdGetsThroughSeedsThatDropMostHellos(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := plan(t, scenario.Options{Nodes: 1500, Day: scenario.Lossy})
	f := startWith(t, s, sim.Options{Unchecked: true, NoContacts: true, Cores: 2})
	heal := f.Impair(scenario.LinkFault{From: scenario.Everyone(), To: scenario.Nodes(s.Seeds...), OneWay: true, Loss: 0.9})
	f.until(14 * time.Second)
	heal()
	f.wantWhole(2, f.all)
	f.check()
}

// Each seed takes 200 datagrams a second, so it needs as long as one that takes 27,000 would among 200,000 nodes.
func TestACrowdGetsThroughSeedsThatAreShortOfCPU(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const short = `epoch 2: #\d+ ((ends on|says partial,) 1[2-4]\d\d|ends on 1500|says converged, 1(3[5-9]|4\d)\d) of`
	known.Bug(t, "A crowd that starts on slow hosts can miss its first answers", short, func(t *testing.T) {
		for seed := range uint64(4) { // A few fleets are whole.
			s := plan(t, scenario.Options{Nodes: 1500, Seed: seed, Day: scenario.Lossy, CPU: scenario.CPU{Cost: 5 * ms, PerCore: 1, FromStart: true, Batch: true}})
			f := startWith(t, s, sim.Options{Unchecked: true, NoContacts: true, Cores: 2})
			f.until(f.Close(2))
			if waiting := slices.DeleteFunc(slices.Clone(f.all), func(m int) bool { return len(f.Contacts(m)) > 0 }); len(waiting) > 0 {
				known.Errorf(t, "%d nodes have not joined when epoch 2 closes", len(waiting))
			}
			f.wantWhole(2, f.all)
		}
	})
}

// wantAnUnknownLinkFound crashes some machines in epoch 2, and leaves one of lone only a link to one of the holders.
// It has never heard of that holder, which has had no cause to greet it.
func wantAnUnknownLinkFound(t *testing.T, s *scenario.Scenario, lone, holders, crashed []int) {
	met := map[[2]netip.AddrPort]bool{}
	f := startWith(t, s, sim.Options{Unchecked: true, Tap: func(_ time.Duration, from int, to netip.AddrPort, _ []byte) {
		met[[2]netip.AddrPort{sim.Address(from), to}] = true
	}})
	f.until(f.midway(2))
	crash(f, crashed)
	for _, m := range without(lone, s.Seeds...) {
		for _, holder := range without(holders, s.Seeds...) {
			if slices.Contains(f.Contacts(holder), int32(m)) && !slices.Contains(f.Contacts(m), int32(holder)) &&
				!met[[2]netip.AddrPort{sim.Address(holder), sim.Address(m)}] {
				f.Impair(scenario.LinkFault{From: scenario.Nodes(m), To: scenario.Nodes(without(f.all, m, holder)...), Loss: 1})
				f.want(2, without(f.all, crashed...), len(f.all)-len(crashed), len(f.all))
				return
			}
		}
	}
	t.Fatal("every holder is known")
}

func TestALinkThatOnlyItsFarEndKnowsOfIsFound(t *testing.T) {
	t.Parallel()
	all := span(0, 150)
	wantAnUnknownLinkFound(t, plan(t, scenario.Options{Nodes: len(all), Layout: scenario.Equal, Day: scenario.Lossy}), all, all, nil)
}

// A node crashes in each small region, so a holder's contacts in the large one are the least likely to be missing.
func TestALinkThatOnlyItsFarEndKnowsOfIsFoundAmongCrashes(t *testing.T) {
	t.Parallel()
	s := inRegions(t, lossy, 50, 14, 14, 14, 14, 14, 14, 14, 14)
	small := span(50, len(s.Nodes))
	wantAnUnknownLinkFound(t, s, span(0, 50), small, every(14, small))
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

// A stream does so for each epoch that ends with no answer.
func TestACrowdAsksNoReplicaForTheEpochsOfItsStart(t *testing.T) {
	t.Parallel()
	reads := 0
	tap := func(_ time.Duration, _ int, _ netip.AddrPort, payload []byte) {
		link.Describe(payload, func(kind string, _ int) {
			if kind == link.KindRead.String() {
				reads++
			}
		})
	}
	f := startWith(t, plan(t, scenario.Options{Nodes: 250, Layout: scenario.Equal}), sim.Options{Unchecked: true, NoContacts: true, Cores: 1, Tap: tap})
	f.until(f.Deadline(-1) + 10*ms)
	replies, epoch := 0, f.Base()-1
	for _, m := range f.all {
		f.With(m, func(n *node.Node, now clock.Time) {
			n.Read(now, node.Ask{Epoch: &epoch}, func(node.Result, error) { replies++ })
		})
	}
	f.until(f.Close(1))
	if reads > len(f.all) || replies != len(f.all) {
		t.Errorf("the nodes sent %d reads, and %d got their reply", reads, replies)
	}
}
