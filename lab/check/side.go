package check

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/lab/scenario"
)

const (
	// soundClock is the largest error of a clock that is owed a place: such clocks are at most 250 ms apart.
	soundClock = 125 * time.Millisecond
	// promisedLoss and survivedLoss are the most loss under which every connected
	// node is counted, and under which every connected node has some answer.
	promisedLoss, survivedLoss = 0.1 + 1e-9, 0.3 + 1e-9
	// promisedShare and survivedShare are the connected shares of promise 3, and of
	// the larger outages that the connected nodes must converge through all the same.
	promisedShare, survivedShare = 0.95, 0.65
)

// side is who is owed what in one epoch.
type side struct {
	// present processes were up at the close, and had started before the window opened.
	present set
	// steady processes ran soundly from the opening to the deadline, wherever they were.
	steady set
	// connected processes are steady and on the majority side.
	connected set
	// prompt processes are connected, and were neither paused, slowed nor cut off.
	prompt set
	// cutOff are the other sides' steady processes.
	cutOff []set
	// faults are those that lose or delay datagrams during the epoch's life.
	faults []*scenario.LinkFault
	// share is the connected part of the nodes that ran at any time in the epoch's life.
	share float64
}

// grace is how long after the close a paused or slow node may come back: 5 s in a 10 s epoch.
func (c *checker) grace() time.Duration { return min(5*time.Second, c.s.Epoch/2) }

// tooLate is how long after the close a node that comes back should no longer revise the answer.
func (c *checker) tooLate() time.Duration { return c.grace() * 6 / 5 }

// slowLink is the most added delay that a node is owed a place through: 600 ms in a 10 s epoch.
func (c *checker) slowLink() time.Duration { return min(600*time.Millisecond, c.s.Epoch*6/100) }

// clockError returns the furthest that the machine's clock is from true during the span.
func (c *checker) clockError(node int, during scenario.Span) time.Duration {
	offset, worst := c.s.Nodes[node].Skew, time.Duration(0)
	for _, step := range c.steps[node] {
		if step.At >= during.To {
			break
		}
		if step.At > during.From {
			worst = max(worst, offset.Abs())
		}
		offset += step.Step
	}
	return max(worst, offset.Abs())
}

func (e *epochCheck) life() scenario.Span { return scenario.Span{From: e.open, To: e.deadline} }

func (e *epochCheck) findSide() side {
	n := len(e.rec.Processes)
	sd := side{present: newSet(n), steady: newSet(n)}
	fleet := 0
	for i, p := range e.rec.Processes {
		if p.Started < e.open && p.Ended > e.close {
			sd.present.add(i)
		}
		if e.isSteady(i) {
			sd.steady.add(i)
		}
		if e.ran(i) && !slices.ContainsFunc(e.namesakes[e.ids[i]], func(j int) bool { return j < i && e.ran(j) }) {
			fleet++
		}
	}
	e.findConnected(&sd)
	sd.share = float64(sd.connected.size()) / float64(max(fleet, 1))
	return sd
}

// findConnected works out the sides. A process that is cut off or slowed is owed a place all the
// same if that is over within the grace, provided that it had joined the fleet before.
func (e *epochCheck) findConnected(sd *side) {
	var all, lasting, lossy []*scenario.LinkFault
	for i := range e.s.Links {
		f := &e.s.Links[i]
		if !f.During.Overlaps(e.life()) || f.Loss == 0 && f.Delay == 0 {
			continue
		}
		all = append(all, f)
		if f.During.To > e.close+e.grace() {
			lasting = append(lasting, f)
		}
		if f.Loss > 0 {
			lossy = append(lossy, f)
		}
	}
	sides := e.graph(sd.steady, lasting, e.slowLink()).sides()
	sd.connected, sd.cutOff = sides[0], sides[1:]
	if slices.ContainsFunc(lossy, func(f *scenario.LinkFault) bool { return !slices.Contains(lasting, f) }) {
		throughout := e.graph(sd.connected, lossy, clock.Never).sides()[0]
		for i := range sd.connected.without(throughout).all() {
			if !e.hadJoined(i) {
				sd.connected.flip(i)
			}
		}
	}
	e.dropUnjoined(*sd)

	sd.prompt = slices.Clone(sd.connected)
	for i := range sd.connected.all() {
		if slices.ContainsFunc(e.rec.Processes[i].Pauses, e.life().Overlaps) {
			sd.prompt.flip(i)
		}
	}
	sd.faults = all
	if len(all) > 0 {
		sd.prompt = e.graph(sd.prompt, all, 0).sides()[0]
	}
}

func (e *epochCheck) ran(process int) bool {
	p := e.rec.Processes[process]
	return e.life().Overlaps(scenario.Span{From: p.Started, To: p.Ended})
}

// isSteady reports whether the process was up from the opening to the deadline,
// with a sound clock, no clone, and no pause that outlasted the grace.
func (e *epochCheck) isSteady(process int) bool {
	p := e.rec.Processes[process]
	if !e.ran(process) {
		return false
	}
	// A clock that was set right has the rest of that epoch and two more to be trusted again.
	clockError := e.clockError(p.Node, scenario.Span{From: e.open - 2*e.s.Epoch, To: e.deadline})
	switch {
	case clockError > soundClock, max(p.Started, p.Serving)+clockError >= e.open:
		return false
	case p.Ended <= e.deadline+clockError, p.Quitting != 0 && p.Quitting <= e.deadline+clockError:
		return false
	}
	for _, pause := range p.Pauses {
		sawWindow := pause.From > e.open+clockError || pause.To < e.close-e.grace()
		if pause.Overlaps(e.life()) && (pause.To > e.close+e.grace() || !sawWindow) {
			return false
		}
	}
	return !slices.ContainsFunc(e.namesakes[e.ids[process]], func(j int) bool { return j != process && e.ran(j) })
}

// dropUnjoined excuses the processes that had no way in: they are alone or no seed is on their
// side, and they had not yet been in an answer with anyone else.
func (e *epochCheck) dropUnjoined(sd side) {
	alone := sd.connected.size() == 1 && len(e.s.Seeds) > 1
	for i := range sd.connected.all() {
		if !alone && slices.Contains(e.s.Seeds, e.rec.Processes[i].Node) {
			return
		}
	}
	for i := range sd.connected.all() {
		if !e.hadJoined(i) {
			sd.connected.flip(i)
		}
	}
}

// hadJoined reports whether the process had an answer that counts others before the window opened.
func (e *epochCheck) hadJoined(process int) bool {
	return slices.ContainsFunc(e.rec.Processes[process].Answers, func(a Answer) bool {
		return a.At < e.open && a.Figures != nil && a.Figures.Counted > 1
	})
}
