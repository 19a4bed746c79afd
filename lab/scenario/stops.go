package scenario

import "time"

// Stops is Random with no crash: nodes stop, leave and restart, a few at a time, in waves or nearly all at once.
// In a third of the schedules some links are slow as well.
func Stops(seed uint64) *Scenario {
	g := withoutFaults(seed)
	g.stops()
	if g.rng.IntN(3) == 0 {
		g.link(LinkFault{Delay: between(g.rng, 50*time.Millisecond, SlowLink)})
	}
	return g.s
}

// Restarts has what Stops lacks. With an even seed the whole fleet restarts, and with an odd one nodes stop and leave during a short cut.
func Restarts(seed uint64) *Scenario {
	g := withoutFaults(seed)
	if seed%2 == 0 {
		g.restartAll()
		return g.s
	}
	g.stops()
	from, group := max(oneOf(g.rng, g.s.Events...).At-between(g.rng, 0, time.Second), g.s.Calendar().Open(g.first)), g.group()
	g.s.Links = append(g.s.Links, LinkFault{
		During: Span{from, from + between(g.rng, time.Second, g.s.Epoch/2)}, From: group, To: group.Others(), Loss: 1, OneWay: g.rng.IntN(3) == 0,
	})
	return g.s
}

// withoutFaults returns an empty storm over Random's fleet.
func withoutFaults(seed uint64) *storm {
	s := Random(seed)
	rng := s.stream(forStops)
	s.Events, s.Links, s.Loss = nil, nil, min(s.Loss, 0.1)
	for s.Nodes[len(s.Nodes)-1].Spare {
		s.Nodes = s.Nodes[:len(s.Nodes)-1]
	}
	s.Bandwidth = UsualBandwidth
	g := &storm{s: s, rng: rng, nodes: len(s.Nodes), unharmed: rng.Perm(len(s.Nodes)), first: s.Warmup + 1, epochs: 1 + rng.Int64N(3)}
	s.Epochs = 1 + g.epochs + 3
	return g
}

func (g *storm) stops() {
	for range 1 + g.rng.IntN(4) {
		oneOf(g.rng, g.leave, g.replace, g.replace, g.wave, g.scaleIn)()
	}
}

// restartAll stops every node within a moment or a few seconds, and starts them again on their own disks.
func (g *storm) restartAll() {
	at, spread := g.moment(), oneOf(g.rng, 10*time.Millisecond, time.Second, g.s.Epoch/2)
	down := between(g.rng, 0, oneOf(g.rng, time.Second, g.s.Epoch))
	for node := range g.nodes {
		stop := at + between(g.rng, 0, spread)
		g.s.Add(Event{At: stop, Action: Stop, Node: node})
		for wait := 200 * time.Millisecond; wait < 3*g.s.Epoch; wait += wait / 2 {
			g.s.Add(Event{At: stop + down + wait, Action: Start, Node: node, Disk: SameDisk, DiskOf: node})
		}
	}
}

// stopAndStart stops a node, and starts it again soon after it has exited. A start is ignored while the old process runs.
func (g *storm) stopAndStart(node int, at time.Duration) {
	g.s.Add(Event{At: at, Action: Stop, Node: node})
	disk := oneOf(g.rng, SameDisk, SameDisk, SameDisk, EmptyDisk)
	for wait := between(g.rng, 200*time.Millisecond, time.Second); wait < 3*g.s.Epoch; wait *= 2 {
		g.s.Add(Event{At: at + wait, Action: Start, Node: node, Disk: disk, DiskOf: node})
	}
}

func (g *storm) replace() {
	for _, node := range g.victims(g.few()) {
		g.stopAndStart(node, g.moment())
	}
}

// wave restarts up to half of the nodes within a moment or a few seconds.
func (g *storm) wave() {
	at, spread := g.moment(), oneOf(g.rng, 10*time.Millisecond, time.Second, g.s.Epoch/2)
	for _, node := range g.victims(1 + g.rng.IntN(1+g.nodes/2)) {
		g.stopAndStart(node, at+between(g.rng, 0, spread))
	}
}

// scaleIn has up to nine nodes in ten stop or leave, for good.
func (g *storm) scaleIn() {
	at, spread, action := g.moment(), oneOf(g.rng, 10*time.Millisecond, time.Second), oneOf(g.rng, Stop, Stop, Leave)
	for _, node := range g.victims(1 + g.rng.IntN(1+g.nodes*9/10)) {
		g.s.Add(Event{At: at + between(g.rng, 0, spread), Action: action, Node: node})
	}
}
