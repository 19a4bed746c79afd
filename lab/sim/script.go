package sim

import (
	"net/netip"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/member"
	"peerstat/internal/protocol/node"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

// This file is what a test can do between calls to RunUntil. Machines are
// numbered as in the scenario. Faults are added to the scenario, so the checker knows of them.

// Base returns the number that the nodes give to the scenario's epoch 0.
func (w *World) Base() int64 { return w.base }

// Check runs the checker on everything so far.
func (w *World) Check() *check.Report { return check.Run(w.Record()) }

// Do makes an event happen now, whatever its At.
func (w *World) Do(e scenario.Event) {
	e.At = w.now
	w.s.Events = slices.Insert(w.s.Events, w.played, e)
	w.played++
	w.apply(e)
}

// Start starts a process on an idle machine, with its own disk in the given state.
func (w *World) Start(machine int, disk scenario.Disk) {
	w.Do(scenario.Event{Action: scenario.Start, Node: machine, Disk: disk, DiskOf: machine})
}

// SwapDisks exchanges the disks of two idle machines. Neither becomes a copy.
func (w *World) SwapDisks(one, other int) {
	a, b := &w.machines[one], &w.machines[other]
	a.disk, a.volume, a.rows, b.disk, b.volume, b.rows = b.disk, b.volume, b.rows, a.disk, a.volume, a.rows
}

// Kill ends the machine's process at once.
func (w *World) Kill(machine int) { w.Do(scenario.Event{Action: scenario.Kill, Node: machine}) }

// Stop tells the process to hand over and exit.
func (w *World) Stop(machine int) { w.Do(scenario.Event{Action: scenario.Stop, Node: machine}) }

// Leave tells the process to leave the fleet.
func (w *World) Leave(machine int) { w.Do(scenario.Event{Action: scenario.Leave, Node: machine}) }

// Pause freezes the process.
func (w *World) Pause(machine int) { w.Do(scenario.Event{Action: scenario.Pause, Node: machine}) }

// Resume wakes the process.
func (w *World) Resume(machine int) { w.Do(scenario.Event{Action: scenario.Resume, Node: machine}) }

// StepClock moves the machine's wall clock.
func (w *World) StepClock(machine int, by time.Duration) {
	w.Do(scenario.Event{Action: scenario.StepClock, Node: machine, Step: by})
}

// Suspend runs the world for a time in which the machine and both its clocks stand still, as when its VM is paused.
func (w *World) Suspend(machine int, d time.Duration) error {
	w.Pause(machine)
	err := w.RunUntil(w.now + d)
	w.StepClock(machine, -d)
	w.machines[machine].gained -= d
	w.Resume(machine)
	return err
}

// Slew moves both the machine's clocks a little, as NTP does by running them fast or slow.
func (w *World) Slew(machine int, by time.Duration) {
	w.StepClock(machine, by)
	m := &w.machines[machine]
	m.gained, m.slewed = m.gained+by, m.slewed+by
	m.rearm(w.now)
}

// Impair applies a fault to the network from now until heal is called.
func (w *World) Impair(f scenario.LinkFault) (heal func()) {
	f.During = scenario.Span{From: w.now, To: clock.Never}
	i := len(w.s.Links)
	w.s.Links = append(w.s.Links, f)
	return func() { w.s.Links[i].During.To = min(w.s.Links[i].During.To, w.now) }
}

// Cut parts a group from everyone else until heal is called.
func (w *World) Cut(g scenario.Group) (heal func()) {
	return w.Impair(scenario.Cut(g, scenario.Span{}))
}

// Running reports whether the machine has a process, paused or not.
func (w *World) Running(machine int) bool { return w.machines[machine].node != nil }

// Wakes returns how often a timer has woken the machine's processes.
func (w *World) Wakes(machine int) int { return w.machines[machine].wakes }

// Contacts returns the machines in a node's table of contacts, up or down.
func (w *World) Contacts(machine int) []int32 {
	table := w.machines[machine].contacts
	if table == nil {
		return nil
	}
	held := make([]int32, 0, table.Len())
	for _, list := range [][]member.Contact{table.Home(), table.Far()} {
		for _, c := range list {
			if other, exists := w.machineAt(c.Addr.AddrPort()); exists {
				held = append(held, int32(other))
			}
		}
	}
	return held
}

// With calls f with the machine's node and its clocks. It panics if the machine has no process.
func (w *World) With(machine int, f func(n *node.Node, now clock.Time)) {
	m := &w.machines[machine]
	if m.node == nil {
		panic("sim: the machine runs no process")
	}
	m.shard.now = w.now
	f(m.node, m.clock())
	m.rearm(w.now)
}

// Answer asks a node for one of the scenario's epochs.
func (w *World) Answer(machine int, epoch int64) (a node.Answer) {
	w.With(machine, func(n *node.Node, now clock.Time) { a = n.Answer(now, w.base+epoch) })
	return a
}

// Status asks a node how it is.
func (w *World) Status(machine int) (s node.Status) {
	w.With(machine, func(n *node.Node, now clock.Time) { s = n.Status(now) })
	return s
}

// Problems returns all that the machine's latest process has logged.
func (w *World) Problems(machine int) []node.Problem { return w.machines[machine].problems }

// Write gives a node readings of the test's own. The checker knows only the
// scenario's, so use it with Options.Unfed and check the figures yourself. As an agent does, it lets time pass while the node is undecided.
func (w *World) Write(machine int, b *summary.Batch) (r node.Receipt, err error) {
	for w.undecided(machine) {
		if err := w.RunUntil(w.now + undecidedRetry); err != nil {
			return r, err
		}
	}
	w.With(machine, func(n *node.Node, now clock.Time) { r, err = n.Record(now, nil, b) })
	return r, err
}

func (w *World) undecided(machine int) (undecided bool) {
	w.With(machine, func(n *node.Node, now clock.Time) { undecided = n.Undecided(now) })
	return undecided
}

// Inject hands a node a datagram that no machine sent.
func (w *World) Inject(machine int, from netip.AddrPort, payload []byte) {
	w.With(machine, func(n *node.Node, now clock.Time) { n.Receive(now, from, payload) })
}
