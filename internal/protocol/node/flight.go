package node

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/clone"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/timekeeper"
)

// calendar takes each epoch through its life: open, begun, closed, ended.
type calendar struct {
	// open is the epoch that takes readings. Only a step of the clock moves it back.
	open int64
	// The node takes part in the epochs from first to last. The last is math.MaxInt64 until it stops or leaves.
	first, last int64
	// unpaged is the first epoch that has yet to get a page.
	unpaged int64
	// flights are the epochs from the open one's Lead to their deadline, oldest first.
	flights []*flight
	// forgotten are the last epochs whose confirmed writes were dropped. A clock that goes back comes to them again.
	forgotten []int64
}

// maxForgotten is enough for the epochs in flight at each of five steps of the clock.
const maxForgotten = 16

type flight struct {
	epoch    int64
	readings summary.Readings
	// page is its part of the node's own rows, from its opening until its readings are frozen or dropped.
	page          *own.Page
	begun, closed bool
	lanes         lanes
	// contacts is how many live ones the node had when the epoch opened.
	contacts int
	// headline and own are the readings once they are frozen. The first call of own may take long, and may run beside the node.
	headline *summary.Summary
	own      func() *summary.Summary
	// confirmed is set once a receipt has said that a write counts, and fed once such a write had readings.
	confirmed, fed bool
	// dated is set if a write that names its own time was confirmed while the epoch was open.
	dated bool
	// firstWrite and lastWrite are the oscillator's readings at the first and the last such receipt.
	firstWrite, lastWrite time.Duration
	// inTime is set if the clock was not astray at some moment while the epoch was open.
	inTime bool
	// adrift is set if the clock was adrift after the close. The node may then have kept back a total, so to have no answer is not final.
	adrift bool
	// spoiled is set if a write was turned away before it was certain that the node would be counted, or was forgotten.
	spoiled bool
}

func (f *flight) confirm(now clock.Time) {
	if !f.confirmed {
		f.confirmed, f.firstWrite = true, now.Oscillator()
	}
	f.lastWrite = max(f.lastWrite, f.firstWrite, now.Oscillator())
}

// flight returns an epoch that is in flight, or nil.
func (c *calendar) flight(epoch int64) *flight {
	if at := slices.IndexFunc(c.flights, func(f *flight) bool { return f.epoch == epoch }); at >= 0 {
		return c.flights[at]
	}
	return nil
}

// writes returns when each epoch in flight had its confirmed writes, oldest first.
func (c *calendar) writes() (writes []timekeeper.Writes) {
	for _, f := range c.flights {
		if f.confirmed {
			writes = append(writes, timekeeper.Writes{Epoch: f.epoch, First: f.firstWrite, Last: f.lastWrite})
		}
	}
	return writes
}

// counts reports whether the node puts itself into an epoch.
func (c *calendar) counts(epoch int64) bool { return epoch >= c.first && epoch <= c.last }

// Open returns the epoch that takes readings.
func (c *calendar) Open() int64 { return c.open }

// Oldest is for clone.Calendar.
func (c *calendar) Oldest() int64 {
	if len(c.flights) == 0 {
		return c.open
	}
	return c.flights[0].epoch
}

// State is for clone.Calendar.
func (c *calendar) State(epoch int64) clone.State {
	f := c.flight(epoch)
	if f == nil {
		return clone.State{}
	}
	return clone.State{Counts: c.counts(epoch), Fed: f.fed, Frozen: f.own != nil}
}

// SitOutThrough is for clone.Calendar.
func (c *calendar) SitOutThrough(epoch int64) { c.first = max(c.first, epoch+1) }

// Spoil is for clone.Calendar.
func (c *calendar) Spoil(epoch int64) { c.flight(epoch).spoiled = true }
