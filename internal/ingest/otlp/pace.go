package otlp

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/ingest/growth"
)

// lane gives each epoch one epoch's length of one process's growth of one metric, whatever its interval.
// What a report covers beyond that waits in its series for the next epochs. Its times are by the sender's clock.
//
// An epoch that finds too little waiting is short. The next report then lands an epoch later than
// it would have, so a sender whose reports fall near a close leaves one short epoch and no more.
type lane struct {
	// from and at are the span of the latest report, unless it has had none.
	from, at time.Duration
	isEmpty  bool
	// began is the start of its first report, or of the first after its latest gap.
	began time.Duration
	// message is the one that began it.
	message uint64
	// start is the start time that a running total has kept from the report before, or zero.
	start time.Duration
	// heard is when that arrived. wait is how much later a part has come since, and lastWait the same for the report before.
	heard, wait, lastWait time.Duration
	// paid is the time up to which growth is being recorded, and opened is what that was when the epoch opened.
	paid, opened time.Duration
	// skipped is set once the epoch has left a backlog behind, and kept is how much time it had taken by then.
	skipped bool
	kept    time.Duration
	// delay is how long after its own time growth has last counted, with the difference between the clocks.
	// promptDelay is what that was before the agent's last absence, or else the span of its first report.
	delay, promptDelay time.Duration
	// queuedUntil is the time up to which it only waits for another lane.
	queuedUntil time.Duration
	// owedLag is how far behind the agent's last absence has left it.
	owedLag time.Duration
	// squeezed is how much longer than its dates say the latest report may have taken to grow, as when its sender's clock was set back.
	squeezed time.Duration
	turnout  turnout
	beat     beat
	// born is the epoch of its first report, and epoch the one that it is filling.
	born, epoch int64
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

func (p piece) delayed(by time.Duration) piece {
	p.from, p.to = p.from+by, p.to+by
	return p
}

// enter makes the epoch the one that is being filled.
func (l *lane) enter(epoch int64, epochs clock.Epochs, splitter *growth.Splitter) {
	if l.epoch != 0 && l.taken() > 0 {
		l.delay = epochs.Open(l.epoch) - l.opened
	}
	l.epoch, l.opened, l.splitter, l.skipped, l.kept = epoch, l.paid, splitter, false, 0
}

// skip goes on as if the epoch had opened at a later time.
func (l *lane) skip(to time.Duration) {
	if l.owedLag = 0; to > l.opened {
		l.opened, l.paid, l.skipped, l.kept = to, to+l.taken(), true, l.taken()
	}
}

// isLedBy reports whether a point of this date is the first of a new report.
func (l *lane) isLedBy(at time.Duration) bool { return l.isEmpty || at > l.at+jitter }

// isDrained reports whether none of its time waits for a later epoch.
func (l *lane) isDrained() bool { return l.paid >= l.at }

// taken is how much of the sender's time the epoch has taken.
func (l *lane) taken() time.Duration { return l.paid - l.opened }

// moveTo goes on from another time, without adding to what the epoch has taken.
func (l *lane) moveTo(at time.Duration) { l.opened, l.paid = at-l.taken(), at }

// pay records the pieces' growth up to a time, and returns what is left of them.
func (l *lane) pay(waiting []piece, until time.Duration, record func(piece)) []piece {
	for i := range waiting {
		switch w := &waiting[i]; {
		case w.to <= until:
			record(*w)
		case w.from < until:
			part := *w
			part.Total, w.Total = l.splitter.Split(w.Total, float64(until-w.from)/float64(w.to-w.from))
			part.to, w.from = until, until
			record(part)
		}
	}
	return slices.DeleteFunc(waiting, func(w piece) bool { return w.to <= until })
}
