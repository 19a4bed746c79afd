package otlp

import (
	"slices"
	"time"

	"peerstat/internal/ingest/growth"
)

// pacer gives each epoch one epoch's length of a series' growth, whatever the sender's interval.
// What a report covers beyond that waits for the next epochs. Its times are by the sender's clock.
//
// An epoch that finds too little waiting is short. The next report then lands an epoch later than
// it would have, so a sender whose reports fall near a close leaves one short epoch and no more.
type pacer struct {
	waiting []piece
	// paid is the time up to which growth has been recorded, and opened is what that was when the epoch opened.
	paid, opened time.Duration
	epoch        int64
	// splitter is that of its metric in that epoch.
	splitter *growth.Splitter
}

// piece is growth that has not been recorded yet, and the span over which it is spread.
type piece struct {
	growth.Total
	from, to time.Duration
	// doubted flags every epoch that takes some of it.
	doubted bool
}

// size is about what the piece takes, in bytes.
func (p piece) size() int { return 100 + 24*p.Buckets.Len() }

// enter makes the epoch the one that is being filled.
func (p *pacer) enter(epoch int64, splitter *growth.Splitter) {
	p.epoch, p.opened, p.splitter = epoch, p.paid, splitter
}

// covered is how much of the sender's time the epoch has taken.
func (p *pacer) covered() time.Duration { return p.paid - p.opened }

// moveTo goes on from another time, without adding to what the epoch has taken.
func (p *pacer) moveTo(at time.Duration) { p.opened, p.paid = at-p.covered(), at }

// skip leaves a span out. The growth that is waiting takes its place, and so is doubted.
func (p *pacer) skip(from, to time.Duration) {
	if len(p.waiting) == 0 {
		p.moveTo(to)
		return
	}
	p.moveTo(p.paid + to - from)
	for i := range p.waiting {
		w := &p.waiting[i]
		w.from, w.to, w.doubted = w.from+to-from, w.to+to-from, true
	}
}

// lose notes a span whose growth is lost. If growth waits before it, the epochs that reach it are flagged. Otherwise they have been.
func (p *pacer) lose(hole piece) {
	if len(p.waiting) > 0 {
		p.waiting = append(p.waiting, hole)
	}
}

// payUntil records the growth up to a time.
func (p *pacer) payUntil(until time.Duration, record func(piece)) {
	p.paid = max(p.paid, until)
	for i := range p.waiting {
		switch w := &p.waiting[i]; {
		case w.to <= p.paid:
			record(*w)
		case w.from < p.paid:
			part := *w
			part.Total, w.Total = p.splitter.Split(w.Total, float64(p.paid-w.from)/float64(w.to-w.from))
			w.from = p.paid
			record(part)
		}
	}
	p.waiting = slices.DeleteFunc(p.waiting, func(w piece) bool { return w.to <= p.paid })
}
