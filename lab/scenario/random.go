package scenario

import (
	"math"
	"math/rand/v2"
	"time"
)

// Random returns a schedule of random faults on 2 to 300 nodes, small fleets
// being likelier. The fleet joins in peace, suffers for one to three epochs,
// and is then left alone, so that every schedule tests recovery as well.
func Random(seed uint64) *Scenario { return random(seed, false) }

// ManySites is Random on 60 to 300 nodes in 60 to 120 regions, which is around and above the most that a total lists.
func ManySites(seed uint64) *Scenario { return random(seed, true) }

func random(seed uint64, inSites bool) *Scenario {
	s := &Scenario{Seed: seed, Epoch: 10 * time.Second, Warmup: 2}
	rng := s.stream(forSchedule)
	stormy := 1 + rng.Int64N(3)
	s.Epochs = 1 + stormy + 3
	s.Loss = oneOf(rng, 0, 0.005, 0.005, 0.005, 0.05, 0.05, 0.1, 0.1, 0.1, 0.1, 0.1, 0.3)
	s.Values = oneOf(rng, Latencies, Latencies, Ties, Wild)
	s.Sparse = oneOf(rng, 0, 0, 0.3)
	nodes := int(2 * math.Pow(150.5, rng.Float64()))
	gauges, counters := 1+rng.IntN(2), 1+rng.IntN(2)
	if nodes <= 30 && rng.IntN(20) == 0 {
		gauges, counters = 16, 64
	}
	s.Gauges, s.Counters = metricNames("latency_ms", gauges), metricNames("requests", counters)

	places := make([]place, oneOf(rng, 1, 2, 3, 5, 10, 40))
	for i, city := range pick(rng, len(cities), len(places)) {
		places[i] = cities[city]
	}
	sizes := make([]int, len(places))
	for range nodes {
		sizes[int(float64(len(places))*rng.Float64()*rng.Float64())]++
	}
	if inSites {
		places = s.scatter(60 + rng.IntN(61))
		nodes = len(places) + rng.IntN(len(places)*3/2)
		sizes, s.Gauges, s.Counters = siteSizes(nodes, len(places)), s.Gauges[:1], s.Counters[:1]
	}
	s.populate(places, sizes, rng.IntN(10) == 0 && !inSites)
	s.Seeds = pick(rng, nodes, 3)
	if rng.IntN(8) == 0 {
		for i := range s.Nodes {
			s.Nodes[i].Skew = between(rng, -125*time.Millisecond, 125*time.Millisecond)
		}
	}

	g := &storm{s: s, rng: rng, nodes: nodes, unharmed: rng.Perm(nodes), first: s.Warmup + 1, epochs: stormy}
	faults := []func(){
		g.crash, g.crash, g.crash, g.outage, g.stop, g.leave, g.move, g.clone, g.pause, g.pause, g.stepClock,
		g.cut, g.cut, g.partialCut, g.lose, g.slow, g.echo,
	}
	for range 1 + rng.IntN(6) {
		oneOf(rng, faults...)()
	}
	s.Launch = oneOf(rng, Span{s.Epoch / 20, s.Epoch * 3 / 20}, Span{0, s.Epoch}, Span{s.Epoch * 99 / 100, s.Epoch})
	return s
}

// BrokenLinks is Random with other faults of the network: through a close, one region's
// datagrams do not reach up to half of the nodes, some of its own among them, and links may be slow too.
func BrokenLinks(seed uint64) *Scenario {
	s := Random(seed)
	rng, nodes := s.stream(forBrokenLinks), len(s.Nodes)
	g := &storm{s: s, rng: rng, nodes: nodes, first: s.Warmup + 1, epochs: 1}
	s.Links = nil
	if rng.IntN(2) == 0 {
		g.link(LinkFault{Delay: 600 * time.Millisecond})
	}
	closes := s.Calendar().Close(g.first)
	s.Links = append(s.Links, LinkFault{
		During: Span{closes - between(rng, 0, s.Epoch*9/10), closes + s.Epoch*98/100},
		From:   Regions(rng.IntN(min(2, len(s.Regions)))), To: Nodes(pick(rng, nodes, 1+rng.IntN(nodes/2))...),
		Loss: 1, OneWay: rng.IntN(2) == 0,
	})
	return s
}

func oneOf[T any](rng *rand.Rand, options ...T) T { return options[rng.IntN(len(options))] }

// storm adds faults to a scenario. Each of its methods without arguments adds one.
type storm struct {
	s     *Scenario
	rng   *rand.Rand
	nodes int
	// unharmed are the nodes that no event has named yet.
	unharmed []int
	// Faults begin in the given epochs, and end within one more.
	first, epochs int64
	wrongClocks   int
}

// moment draws a time, as often as not around a close.
func (g *storm) moment() time.Duration {
	closes := g.s.Calendar().Close(g.first + g.rng.Int64N(g.epochs))
	return closes + oneOf(g.rng,
		between(g.rng, -50*time.Millisecond, 300*time.Millisecond),
		between(g.rng, -500*time.Millisecond, time.Second),
		between(g.rng, -g.s.Epoch, 0),
		between(g.rng, -g.s.Epoch, 0))
}

// span draws when a fault starts and ends: it lasts from a blink to three epochs.
func (g *storm) span() Span {
	from := g.moment()
	longest := oneOf(g.rng, time.Second, g.s.Epoch/2, g.s.Epoch, 3*g.s.Epoch)
	calm := g.s.Calendar().Close(g.first+g.epochs) - between(g.rng, time.Millisecond, time.Second)
	return Span{from, min(from+between(g.rng, time.Millisecond, longest), calm)}
}

// victims draws up to n nodes. One is always left.
func (g *storm) victims(n int) []int {
	n = min(n, len(g.unharmed)-1)
	drawn := g.unharmed[:n]
	g.unharmed = g.unharmed[n:]
	return drawn
}

func (g *storm) few() int { return 1 + g.rng.IntN(1+g.nodes/40) }

func (g *storm) disk() Disk { return oneOf(g.rng, SameDisk, SameDisk, OldDisk, EmptyDisk) }

// group draws a few nodes, up to half of them, or some regions.
func (g *storm) group() Group {
	switch regions := len(g.s.Regions); {
	case regions > 1 && g.rng.IntN(2) == 0:
		return Regions(pick(g.rng, regions, 1+g.rng.IntN(1+regions/8))...)
	case g.rng.IntN(4) == 0:
		return Nodes(pick(g.rng, g.nodes, 1+g.rng.IntN(g.nodes/2))...)
	default:
		return Nodes(pick(g.rng, g.nodes, g.few())...)
	}
}

func (g *storm) crash() {
	for _, node := range g.victims(g.few()) {
		down := g.span()
		events := Restart(node, down.From, down.To-down.From, g.disk())
		if g.rng.IntN(5) == 0 {
			events = events[:1]
		}
		g.s.Add(events...)
	}
}

// outage kills up to 30% of the nodes at one moment.
func (g *storm) outage() {
	down := g.span()
	for _, node := range g.victims(1 + g.rng.IntN(1+g.nodes*3/10)) {
		g.s.Add(Restart(node, down.From, between(g.rng, 0, down.To-down.From), g.disk())...)
	}
}

func (g *storm) stop() {
	for _, node := range g.victims(g.few()) {
		at := g.moment()
		g.s.Add(Event{At: at, Action: Stop, Node: node})
		g.s.Add(Restart(node, at+3*time.Second, between(g.rng, 0, time.Second), SameDisk)...)
	}
}

func (g *storm) leave() {
	for _, node := range g.victims(g.few()) {
		g.s.Add(Event{At: g.moment(), Action: Leave, Node: node})
	}
}

// move brings a node back at a new address, half the time in any region.
func (g *storm) move() {
	for _, node := range g.victims(1) {
		down := g.span()
		spare := g.s.AddSpare(node, oneOf(g.rng, g.s.Nodes[node].Region, g.rng.IntN(len(g.s.Regions))))
		g.s.Add(Event{At: down.From, Action: Kill, Node: node},
			Event{At: down.To, Action: Start, Node: spare, Disk: g.disk(), DiskOf: node})
	}
}

// clone runs a node twice, to the end or until one of the two is killed.
func (g *storm) clone() {
	for _, node := range g.victims(1) {
		both := g.span()
		spare := g.s.AddSpare(node, g.s.Nodes[node].Region)
		g.s.Add(Event{At: both.From, Action: Start, Node: spare, Disk: g.disk(), DiskOf: node})
		if g.rng.IntN(2) == 0 {
			g.s.Add(Event{At: both.To, Action: Kill, Node: oneOf(g.rng, node, spare)})
		}
	}
}

func (g *storm) pause() {
	for _, node := range g.victims(g.few()) {
		g.s.Add(Freeze(node, g.span())...)
	}
}

// stepClock puts a clock wrong and later right, and may restart the node meanwhile.
// Wrong clocks stay a minority, since otherwise nobody can tell which are wrong.
func (g *storm) stepClock() {
	g.wrongClocks++
	if 2*g.wrongClocks >= g.nodes {
		return
	}
	g.s.Epochs = 1 + g.epochs + 4 // a clock that is set right is owed a place only three epochs later
	for _, node := range g.victims(1) {
		wrong := g.span()
		step := oneOf(g.rng, between(g.rng, time.Second, g.s.Epoch), between(g.rng, g.s.Epoch, 4*g.s.Epoch), 24*time.Hour) * oneOf[time.Duration](g.rng, 1, -1)
		g.s.Add(Event{At: wrong.From, Action: StepClock, Node: node, Step: step}, Event{At: wrong.To, Action: StepClock, Node: node, Step: -step})
		if g.rng.IntN(3) == 0 {
			g.s.Add(Restart(node, wrong.From, between(g.rng, 0, wrong.To-wrong.From), g.disk())...)
		}
	}
}

// link adds a fault between a group and everyone else.
func (g *storm) link(f LinkFault) {
	f.During, f.From = g.span(), g.group()
	f.To = f.From.Others()
	if f.OneWay && g.rng.IntN(2) == 0 {
		f.From, f.To = f.To, f.From
	}
	g.s.Links = append(g.s.Links, f)
}

func (g *storm) cut() { g.link(LinkFault{Loss: 1, OneWay: g.rng.IntN(3) == 0}) }

// partialCut parts two groups that both still reach the rest.
func (g *storm) partialCut() {
	g.s.Links = append(g.s.Links, LinkFault{During: g.span(), From: g.group(), To: g.group(), Loss: 1, OneWay: g.rng.IntN(4) == 0})
}

func (g *storm) lose() {
	f := LinkFault{Loss: oneOf(g.rng, 0.05, 0.3, 0.6), Burst: oneOf(g.rng, 0, 0, 50*time.Millisecond, 500*time.Millisecond)}
	if g.rng.IntN(2) == 0 {
		g.link(f)
		return
	}
	f.During, f.From, f.To = g.span(), Everyone(), Everyone()
	g.s.Links = append(g.s.Links, f)
}

func (g *storm) slow() {
	g.link(LinkFault{Delay: oneOf(g.rng, 100*time.Millisecond, 600*time.Millisecond, 600*time.Millisecond, 3*time.Second)})
}

// echo duplicates and replays everyone's datagrams.
func (g *storm) echo() {
	g.s.Links = append(g.s.Links, LinkFault{
		During: g.span(), From: Everyone(), To: Everyone(),
		Duplicate: oneOf(g.rng, 0.05, 0.5), Replay: oneOf(g.rng, 0.05, 0.5), ReplayWithin: oneOf(g.rng, time.Second, 3*g.s.Epoch),
	})
}
