package scenario

import (
	"math"
	"slices"
	"time"
)

// The metrics of a scenario that tests settlement. Each write adds one to both counters, and one observation.
const (
	// WritesCounter has no label, and WritesByProcess has the label ProcessLabel, and may have KindLabel.
	WritesCounter      = "writes"
	WritesByProcess    = "writes_by_process"
	ProcessLabel       = "process"
	KindLabel          = "kind"
	WritesDistribution = "write_ms"
)

// HealFor is how long after the last fault windows must be exact.
const HealFor = 2 * time.Minute

// AgedOut returns when every wait that ends by ageing must have.
func (s *Settlement) AgedOut() time.Duration { return s.Calm + s.ForgetAfter + HealFor + time.Minute }

// Settlement makes a scenario one that tests the settled view. Its nodes then write only the metrics above.
type Settlement struct {
	// Every is how often each node writes.
	Every time.Duration
	// SeriesShardBytes is as in a Catalogue.
	SeriesShardBytes int
	// Calm is when the last fault ends.
	Calm time.Duration
	// FullDisks are the times for which a machine's log cannot be written.
	FullDisks map[int]Span
	Audits    []Audit
	// Dated is the share of the writes before Calm that name a time of their own.
	Dated float64
	// Kinds has each write say in KindLabel whether it is dated.
	Kinds bool
	// ForgetAfter and Ephemeral are those of every node. With the usual ForgetAfter, which is zero, no run is long enough to age one out.
	ForgetAfter time.Duration
	Ephemeral   bool
}

// Audit is one machine's read of a window.
type Audit struct {
	At   time.Duration
	Node int
	// Window ends with the latest epoch, or if Minutes is set with the last minute that ended at least Ago before.
	Window, Ago time.Duration
	// Steps asks for each minute by itself. Named asks for the metrics by name.
	Minutes, Steps, ByRegion, Named bool
	// Coarse asks for no label but ProcessLabel.
	Coarse bool
}

// WriteValue returns what a machine observes in its write at some time.
func (s *Scenario) WriteValue(node int, at time.Duration) float64 {
	return math.Round(float64(10+node) * math.Exp(3*s.roll(forObservations, uint64(node), uint64(at)).unit()))
}

// Settling returns a schedule of crashes, cuts, lost disks and overload on 2 to 60 nodes. The faults come within three minutes, and
// may last for as long. Windows are read all the time, and by many nodes HealFor after the last fault.
func Settling(seed uint64) *Scenario { return settling(seed, func(*lasting) {}) }

// SettlingAgeing is Settling on nodes that soon age out, of which some go for good. In two schedules of three all are ephemeral.
func SettlingAgeing(seed uint64) *Scenario {
	s := settling(seed, func(g *lasting) {
		plan := g.s.Settlement
		if plan.ForgetAfter, plan.Ephemeral = oneOf(g.rng, 30*time.Second, time.Minute, 2*time.Minute), seed%3 > 0; plan.Ephemeral {
			g.vanish()
		} else {
			g.leave()
		}
	})
	plan := s.Settlement
	due := plan.AgedOut()
	s.Epochs = s.Calendar().At(due+20*time.Second) - s.Warmup
	for at := plan.Calm + HealFor; at < due; at += 20 * time.Second {
		plan.Audits = append(plan.Audits, Audit{At: at, Node: s.Seeds[0], Window: at, Ago: time.Minute, Minutes: true, Steps: true})
	}
	for i, node := range s.Seeds {
		plan.Audits = append(plan.Audits, Audit{At: due, Node: node, Window: due, Ago: HealFor, Minutes: true, Steps: i > 0})
	}
	return s
}

// vanish kills a node with its disk. Its name may come back on another machine.
func (g *lasting) vanish() {
	for _, node := range g.victims(2) {
		if down := g.span(); !slices.Contains(g.s.Seeds, node) && g.mayLoseDisk() {
			if g.s.Add(Event{At: down.From, Action: Kill, Node: node}); g.rng.IntN(2) == 0 {
				spare := g.s.AddSpare(node, g.s.Nodes[node].Region)
				g.s.Add(Event{At: down.To, Action: Start, Node: spare, Disk: EmptyDisk, DiskOf: spare})
			}
		}
	}
}

// settling calls begin before it draws the faults.
func settling(seed uint64, begin func(*lasting)) *Scenario {
	s := &Scenario{Seed: seed, Warmup: 4, Thorough: true, Settlement: &Settlement{FullDisks: map[int]Span{}}}
	rng := s.stream(forSchedule)
	s.Epoch = oneOf(rng, 10*time.Second, 10*time.Second, 10*time.Second, 7*time.Second, 4*time.Second)
	s.Loss = oneOf(rng, 0, 0.005, 0.005, 0.05, 0.1)
	s.Settlement.Every, s.Settlement.SeriesShardBytes = s.Epoch*3/10, oneOf(rng, 0, 0, 64)
	nodes := int(2 * math.Pow(30.5, rng.Float64()))
	places := make([]place, oneOf(rng, 1, 2, 3, 3, 5, 10))
	for i, city := range pick(rng, len(cities), len(places)) {
		places[i] = cities[city]
	}
	sizes := make([]int, len(places))
	for range nodes {
		sizes[int(float64(len(places))*rng.Float64()*rng.Float64())]++
	}
	s.populate(places, sizes, false)
	s.Seeds, s.Launch = pick(rng, nodes, 3), Span{s.Epoch / 20, s.Epoch * 3 / 20}

	stormy := int64(oneOf(rng, 20*time.Second, time.Minute, 3*time.Minute) / s.Epoch)
	g := &lasting{storm: storm{s: s, rng: rng, nodes: nodes, unharmed: rng.Perm(nodes), first: s.Warmup + 1, epochs: stormy}}
	begin(g)
	faults := []func(){
		g.crash, g.crash, g.outage, g.blackout, g.deploy, g.leave, g.move, g.clone, g.pause, g.fullDisk,
		g.cut, g.cut, g.cut, g.partialCut, g.lose, g.slow, g.echo, g.stutter, g.starve,
	}
	for range 1 + rng.IntN(5) {
		oneOf(rng, faults...)()
	}
	g.audit()
	return s
}

// AddSettlement turns a finished schedule into one whose windows are read and checked, as those of Settling are.
func (s *Scenario) AddSettlement() {
	s.Thorough, s.Labelled, s.Settlement = true, nil, &Settlement{Every: s.Epoch * 3 / 10, SeriesShardBytes: 64}
	(&lasting{storm: storm{s: s, rng: s.stream(forSchedule)}}).audit()
}

// lasting is a storm whose faults may last for minutes.
type lasting struct {
	storm
	// lostDisks counts the disks that are gone for good.
	lostDisks int
}

func (g *lasting) span() Span {
	from := g.moment()
	return Span{from, from + between(g.rng, time.Millisecond, oneOf(g.rng, time.Second, 20*time.Second, time.Minute, 3*time.Minute))}
}

// mayLoseDisk allows two disks to go, since a row has three replicas. A smaller fleet has fewer.
func (g *lasting) mayLoseDisk() bool {
	g.lostDisks++
	return g.lostDisks <= min(2, g.nodes-2)
}

func (g *lasting) disk() Disk {
	if disk := oneOf(g.rng, SameDisk, SameDisk, OldDisk, EmptyDisk); disk != SameDisk && g.mayLoseDisk() {
		return disk
	}
	return SameDisk
}

func (g *lasting) restart(node int, down Span, disk Disk) {
	events := Restart(node, down.From, down.To-down.From, disk)
	events[0].PowerCut = g.rng.IntN(3) == 0
	g.s.Add(events...)
}

func (g *lasting) crash() {
	for _, node := range g.victims(g.few()) {
		if g.rng.IntN(5) == 0 && !slices.Contains(g.s.Seeds, node) && g.mayLoseDisk() {
			g.s.Add(Event{At: g.moment(), Action: Kill, Node: node})
		} else {
			g.restart(node, g.span(), g.disk())
		}
	}
}

// outage kills up to half of the nodes at one moment.
func (g *lasting) outage() {
	down := g.span()
	for _, node := range g.victims(1 + g.rng.IntN(1+g.nodes/2)) {
		g.restart(node, Span{down.From, between(g.rng, down.From, down.To)}, g.disk())
	}
}

// blackout kills all the nodes that nothing else befalls, which is often the fleet.
func (g *lasting) blackout() {
	down := g.span()
	for _, node := range g.unharmed {
		g.restart(node, Span{down.From, down.To + between(g.rng, 0, time.Second)}, SameDisk)
	}
	g.unharmed = g.unharmed[:min(len(g.unharmed), 0)]
}

func (g *lasting) victims(n int) []int {
	if len(g.unharmed) == 0 {
		return nil
	}
	return g.storm.victims(n)
}

// deploy stops some nodes cleanly, one after another, and may give each an empty disk.
func (g *lasting) deploy() {
	at, gap, disk := g.moment(), between(g.rng, 0, 10*time.Second), oneOf(g.rng, SameDisk, EmptyDisk)
	for _, node := range g.victims(1 + g.rng.IntN(min(g.nodes, 12))) {
		g.s.Add(Event{At: at, Action: Stop, Node: node})
		g.s.Add(Restart(node, at+20*time.Second, between(g.rng, 0, time.Second), disk)...)
		at += gap
	}
}

func (g *lasting) leave() {
	for _, node := range g.victims(g.few()) {
		if !slices.Contains(g.s.Seeds, node) {
			g.s.Add(Event{At: g.moment(), Action: oneOf(g.rng, Leave, Stop), Node: node})
		}
	}
}

// move brings a node back at a new address, with its disk.
func (g *lasting) move() {
	for _, node := range g.victims(1) {
		if down := g.span(); !slices.Contains(g.s.Seeds, node) {
			g.s.Add(Event{At: down.From, Action: Kill, Node: node},
				Event{At: down.To, Action: Start, Node: g.s.AddSpare(node, g.s.Nodes[node].Region), Disk: SameDisk, DiskOf: node})
		}
	}
}

// clone runs a copy of a node's disk beside it for a time.
func (g *lasting) clone() {
	for _, node := range g.victims(1) {
		both, spare := g.span(), g.s.AddSpare(node, g.s.Nodes[node].Region)
		g.s.Add(Event{At: both.From, Action: Start, Node: spare, Disk: oneOf(g.rng, SameDisk, OldDisk), DiskOf: node}, Event{At: both.To, Action: Stop, Node: spare})
	}
}

func (g *lasting) pause() {
	for _, node := range g.victims(g.few()) {
		g.s.Add(Freeze(node, g.span())...)
	}
}

func (g *lasting) fullDisk() {
	for _, node := range pick(g.rng, g.nodes, g.few()) {
		g.s.Settlement.FullDisks[node] = g.span()
	}
}

// stutter lets some nodes run only now and then, as on a saturated host.
func (g *lasting) stutter() {
	during, longest := g.span(), oneOf(g.rng, 200*time.Millisecond, 2*time.Second)
	for _, node := range g.victims(1 + g.rng.IntN(g.nodes)) {
		for at := during.From; at < during.To; at += between(g.rng, time.Millisecond, longest/4) {
			pause := Span{at, at + between(g.rng, longest/4, longest)}
			g.s.Events, at = append(g.s.Events, Freeze(node, pause)...), pause.To
		}
	}
	g.s.Add()
}

// starve puts the fleet on one core, which has a spike of other work.
func (g *lasting) starve() {
	g.s.CPU = &CPU{Cost: UsualCost, Spike: oneOf[float64](g.rng, 30, 300), PerCore: len(g.s.Nodes)}
}

// stretch makes the faults that add has put on the links last longer.
func (g *lasting) stretch(add func()) {
	add()
	g.s.Links[len(g.s.Links)-1].During = g.span()
}

func (g *lasting) cut()        { g.stretch(g.storm.cut) }
func (g *lasting) partialCut() { g.stretch(g.storm.partialCut) }
func (g *lasting) lose()       { g.stretch(g.storm.lose) }
func (g *lasting) slow()       { g.stretch(g.storm.slow) }
func (g *lasting) echo()       { g.stretch(g.storm.echo) }

// audit finds when the faults end, and plans the reads.
func (g *lasting) audit() {
	s, plan := g.s, g.s.Settlement
	plan.Calm = SpikeSpan.To
	for _, e := range s.Events {
		plan.Calm = max(plan.Calm, e.At)
	}
	for _, f := range s.Links {
		plan.Calm = max(plan.Calm, f.During.To)
	}
	for _, full := range plan.FullDisks {
		plan.Calm = max(plan.Calm, full.To)
	}
	due := plan.Calm + HealFor
	s.Epochs = s.Calendar().At(due+20*time.Second) - s.Warmup
	either := func() bool { return g.rng.IntN(2) == 0 }
	for at := s.Calendar().Close(s.Warmup); at < due; at += between(g.rng, 0, 12*time.Second) {
		a := Audit{At: at, Node: g.rng.IntN(len(s.Nodes)), Window: between(g.rng, time.Second, at), Minutes: either(), ByRegion: g.rng.IntN(3) == 0, Named: either()}
		if a.Minutes {
			a.Ago, a.Steps = between(g.rng, 0, at/2), g.rng.IntN(3) == 0
		}
		plan.Audits = append(plan.Audits, a)
	}
	for i, node := range pick(g.rng, len(s.Nodes), min(len(s.Nodes), 8)) {
		plan.Audits = append(plan.Audits, Audit{At: due, Node: node, Window: due, Ago: HealFor - time.Minute, Minutes: true, Steps: i%2 == 0, ByRegion: i%4 >= 2, Named: either()})
	}
}

// SettlingRestarts returns a schedule of Restarts in which the whole fleet restarts, with its windows checked. As in Settling, it has up to 60 nodes.
func SettlingRestarts(seed uint64) *Scenario {
	for seed *= 2; ; seed += 1 << 32 {
		if s := Restarts(seed); len(s.Nodes) <= 60 {
			s.AddSettlement()
			return s
		}
	}
}
