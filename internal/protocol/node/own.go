package node

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// Each epoch that opens gets a page of the node's own rows, which is closed when its readings are frozen or dropped.
// A flight's readings are exactly the writes that were confirmed, so they settle whatever becomes of the live answer.

func (n *Node) startBook() {
	n.book, n.settlement.untaken = cmp.Or(n.cfg.Book, own.New()), map[settle.Key]uint64{}
	n.book.Start(own.Host{
		ID: n.self.ID, Name: n.cfg.Name, Region: n.cfg.Region, Boot: n.boot, Seat: n.cfg.Seat, Ephemeral: n.cfg.Ephemeral,
		ForgetAfter: n.members.SilentFor(), Epochs: n.epochs, Now: &n.now, Offload: n.offload,
		Turns: &n.settlement.turns, Place: n.place, Names: n.members, Put: n.putOwn, Stopping: n.Stopping, LacksNodes: n.lacksNodes,
		HasRoom: func() bool { return n.settlement.HasRoom() }, IsOnDisk: func(key settle.Key) bool { return n.settlement.IsOnDisk(key) },
		Read: func(q settle.Query, done func([]settle.Row, error)) { n.settlement.Read(q, done) }, IsTooOld: func(key settle.Key) bool { return n.settlement.IsTooOld(key) },
		IsLast: func(epoch int64) bool { return epoch >= n.calendar.last }, Leaves: func() bool { return n.exit.ForGood() },
		MostNodes: n.mostNodes, Outgrew: n.members.Outgrew,
	})
	if last := n.book.LastAttended(); n.epochs.At(n.now.Wall) < last {
		n.standing.awaitedFrom = last + 1
	}
	if id, ok := n.book.Former(); ok {
		n.standing.former = id
	}
}

func (n *Node) mostNodes() int {
	if n.contacts.Alone() {
		return n.members.MostNodes()
	}
	return max(n.members.MostNodes(), 2)
}

func (n *Node) lacksNodes() bool {
	t := n.latest().Total
	return t != nil && slices.ContainsFunc(t.Regions(), func(r total.Region) bool { return r.Present() < r.Expected })
}

// noteUpgrade takes the answers that a release without rows has saved. If even the oldest hears upgraded nodes, those have expected rows for longer.
func (n *Node) noteUpgrade(saved []recall.Entry) {
	switch {
	case len(saved) == 0:
	case saved[0].HearsStrangers():
		n.book.Unlogged(n.epochs.At(n.now.Wall - MaxLateness))
	default:
		n.book.Unlogged(saved[0].Epoch)
	}
}

func (n *Node) place() body.Place {
	return body.Place{
		Region: n.cfg.Region, Expected: n.members.Fleet(), ExpectedHere: n.members.Expected(n.self.ID.Region),
		Stopped: n.members.Stopped(), Lapsing: n.members.Lapsing(),
	}
}

func (n *Node) putOwn(row settle.Row) {
	if n.cfg.OwnRow != nil {
		n.cfg.OwnRow(row)
	}
	if body.HasReadings(row.Body) {
		n.settlement.untaken[row.Key] = row.Weight
	}
	if n.settlement.Put(row); n.answers.draft(n.calendar.open-1) != nil { // The row was made after the first total.
		n.settlement.Release()
	}
	if n.trusted() && n.contacts.Alone() { // No peer will take it. It stays in the log until the node's own store has saved it.
		n.taken(row.Key, row.Weight)
	}
}

func (n *Node) beginPages() {
	c := &n.calendar
	for _, f := range c.flights {
		if f.epoch >= c.unpaged && f.epoch <= min(c.open, c.last) {
			f.page, c.unpaged = n.book.Begin(f.epoch), f.epoch+1
		}
	}
}

// closePage takes the node's summary of itself in an epoch that counts it.
func (f *flight) closePage() {
	if f.page != nil {
		f.page.Close(f.own)
		f.page = nil
	}
}

// dropPage closes the page of an epoch that the node has missed, by a pause or a step of its clock, if it is still open.
func (n *Node) dropPage(f *flight) {
	if f.page == nil || !f.confirmed || !n.calendar.counts(f.epoch) {
		n.sitOutPage(f, false)
		return
	}
	_ = f.readings.Add(&summary.Batch{LostAny: true}) // It has nothing to refuse.
	f.page.Close(n.detach(f))
	f.page = nil
}

// sitOutPage closes the page of an epoch that does not count the node, if it is still open.
func (n *Node) sitOutPage(f *flight, clockIsSure bool) {
	if f.page != nil {
		f.page.CloseUncounted(n.detach(f), clockIsSure)
		f.page = nil
	}
}

// detach takes a flight's readings, and returns a function that freezes them beside the node.
func (n *Node) detach(f *flight) func() *summary.Summary {
	readings, origin := f.readings, summary.Origin{ID: n.self.ID, Name: n.cfg.Name, Boot: n.boot, Epoch: f.epoch}
	readings.Roster, f.readings = nil, summary.Readings{}
	return func() *summary.Summary { return readings.Freeze(origin) }
}

func (n *Node) stepBook() time.Duration {
	next := clock.Never
	if n.trusted() {
		n.book.Date()
		next = min(n.book.Check(n.settlement.Read), n.book.Watch(n.settlement.Read), n.book.Mend(n.settlement.Read))
	}
	if n.exit.Stopping() {
		n.book.Stop()
	}
	if until := n.rowsWaitUntil(); n.now.Mono < until {
		return min(next, until)
	}
	n.book.Step()
	return next
}

// strainedRowsWait is how long after a close a strained node makes its rows. They do not leave it until 2 s after,
// so the CPU goes to the answer first. A crash meanwhile loses no write, but marks the closed epoch incomplete.
const strainedRowsWait = 1500 * time.Millisecond

// rowsWaitUntil returns when the node may make its rows of the last close.
func (n *Node) rowsWaitUntil() time.Duration {
	if !n.link.Strained() || n.exit.Stopping() {
		return 0
	}
	return n.now.MonoAt(n.epochs.Open(n.calendar.open) + min(strainedRowsWait, n.cfg.Epoch/6))
}
