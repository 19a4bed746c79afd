package otlp

// This file decides what becomes of growth whose own epochs have closed.
//
// A steady sender has an epoch's worth for every later epoch, so none of those has room for it. Left to wait its turn, it would
// make all the series' later figures that much older. So it becomes a debt to the epochs that lack it, and is paid as growth.Late.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

// maxSpan is the longest that one report is spread over.
const maxSpan = time.Hour

// lateLive is how late growth may be and still reach the running totals of answers. It covers restarts and retries.
// Older growth only settles, so that the end of a long gap does not look like a burst.
const lateLive = growth.MaxAge

// rhythm is how long a sender is in the habit of being silent. A Collector that batches makes that longer than its reports' spans.
type rhythm struct {
	// last is its latest silence, which is no habit yet.
	last time.Duration
	// longest is the longest of the earlier ones. It is forgotten at expires, unless a like one has come since.
	longest, expires time.Duration
}

func (r *rhythm) note(silence, now time.Duration) {
	if now > r.expires {
		r.longest = 0
	}
	if !growth.Slow(r.longest, r.last) {
		r.longest, r.expires = max(r.longest, r.last), now+growth.MaxAge
	}
	r.last = silence
}

// habit returns the latest silence's like among the earlier ones if that is clearly longer than a usual span, and otherwise the span.
func (r *rhythm) habit(usual time.Duration) time.Duration {
	if r.last > r.longest/2 && growth.Slow(r.longest, usual) {
		return r.longest
	}
	return usual
}

// usual returns the span that the series' reports have had so far. Until two have followed on, the next one's may be usual too.
func (s *series) usual(next time.Duration) time.Duration {
	if s.confirmed && s.interval > 0 || next > maxSpan {
		return s.longest()
	}
	return max(s.longest(), next)
}

// slack is how much older than its interval a series' figures may get. Hosts stall for a second or two, however short the epoch is.
func slack(epoch time.Duration) time.Duration { return max(epoch, 2*time.Second) }

// lag returns how old a series' figures will be at the close, if it takes a report that is dated at.
func (e *export) lag(s *series, at time.Duration) time.Duration {
	return at + e.open.closes - e.now - (s.lane.opened + e.cfg.Epoch)
}

// isOwed reports whether growth since a time has had to wait for the agent.
func (e *export) isOwed(since time.Duration) bool { return since < e.absentUntil }

// hasWaited is isOwed while the absence is recent. Later it is more likely that the sender's clock is behind.
func (e entry) hasWaited(p piece) bool {
	return p.from < e.absentUntil && e.now-e.absentUntil <= growth.MaxAge
}

// isOvertaken reports whether a delta comes after a later report of its sender's, and has no place in its series' queue.
func (e *export) isOvertaken(r *reading, how relation) bool {
	p, sender := r.point, r.resource.sender
	if how == follows || sender.until-p.At <= (p.At-p.Start)/2 {
		return false
	}
	return p.At < e.open.opens || how == overlaps && len(sender.series[r.id]) > 0 && !sender.isShared(e.now)
}

// withoutExcess makes a debt of the growth that a piece's dates have no room for, as after its sender's clock was set back.
// That is what lies in time which has had its growth, and what a report that is short by its dates, but came no sooner than usual, has beyond them.
func (e *export) withoutExcess(s *series, r *reading, p piece, isMisdated bool) piece {
	l := s.lane
	if l.squeezed > 0 && isAbout(l.at, p.to) { // A series that began after the step dates its start by the new clock, and so too early.
		p.from = max(p.from, l.from)
	}
	span := p.to - p.from
	room := span
	if isMisdated && p.to != s.at {
		room = p.to - max(p.from, s.at)
	}
	if l.isLedBy(p.to) || l.at == p.from && span > 0 {
		usual, lateBy := s.sender.checkpointedInterval, e.now-p.to
		if l.at > l.from { // A base has no span.
			usual, lateBy = l.at-l.from, max(lateBy, e.now-l.heard-span)
		} else if s.sender.feeding {
			usual = cmp.Or(s.sender.interval, usual)
		}
		// A report that has waited for the agent says nothing of when the next should come.
		if l.squeezed = min(usual-span, lateBy); l.squeezed <= max(span/25, jitter) || !isMisdated && !e.isOwed(p.from) {
			l.squeezed = 0
		}
	}
	if l.isLedBy(p.to) || isAbout(l.at, p.to) {
		span += l.squeezed
	}
	if span >= 0 && room >= span {
		return p
	}
	excess := piece{Total: p.Total, from: e.now, to: e.now}
	if p.Total, p.doubted = (growth.Total{}), true; room > 0 {
		p.Total, excess.Total = e.splitterOf(s.key).Split(excess.Total, float64(room)/float64(span))
		if p.from = p.to - room; l.isLedBy(p.to) {
			l.squeezed = span - room // The report's new series have no past to show that, and take the span that is left.
		}
	}
	e.owe(r.ref, excess)
	return p
}

// catchUp has a lane skip its backlog, if a new report would leave it further behind than its sender's habits explain.
func (e *export) catchUp(s *series, r *reading, p piece, usual time.Duration) {
	epoch, l := e.cfg.Epoch, s.lane
	allowed := s.sender.rhythm.habit(usual) + slack(epoch)
	if l.isDrained() && l.paid < p.from && e.lag(s, p.to) > allowed {
		l.moveTo(p.from) // Nothing is known of the time between.
	}
	lag := e.lag(s, p.to)
	if e.isOwed(l.opened) {
		l.owedLag = lag
	}
	if lag > allowed || lag > usual+slack(epoch)/2 && lag <= l.owedLag+slack(epoch)/4 {
		l.skip(p.to - max(usual, e.now-e.open.opens))
		r.Flag()
	}
}

// oweBacklog makes debts of the waiting growth that a series' lane has left behind.
func (e entry) oweBacklog(s *series, m *growth.Metric) {
	l := s.lane
	until, leeway := l.opened+l.kept, e.cfg.Epoch/20
	if l.kept > 0 { // The epoch has had that time's growth. Each skip over a long backlog would add a leeway's more.
		leeway = 0
	}
	if !slices.ContainsFunc(s.waiting, func(p piece) bool { return p.from < until-leeway }) {
		return
	}
	s.waiting = l.pay(s.waiting, until, func(p piece) {
		if p.doubted || p.Value > 0 {
			m.Flag()
		}
		e.owe(s.ref, p.delayed(min(e.delayOf(l, p)-l.kept, e.open.opens-p.to)))
	})
}

// delayOf returns how long after its own time a lane's growth would have counted. A wait for the agent is no part of that,
// though a lane that began with such a report took it for a difference between the clocks.
func (e entry) delayOf(l *lane, p piece) time.Duration {
	if !e.hasWaited(p) {
		return l.delay
	}
	return min(l.delay, l.promptDelay)
}

// oweOvertaken makes a debt of growth that has come after later growth of its sender's.
func (e *export) oweOvertaken(r *reading, p piece) {
	var delay time.Duration
	if l := find(r.resource.sender.lanes[r.Key], func(*lane) bool { return true }); l != nil {
		delay = e.delayOf(l, p)
	}
	r.Flag()
	e.owe(r.ref, p.delayed(min(delay, e.open.closes-p.to)))
}

// owe sets growth aside for the epochs of a span, by this node's clock. Until it is paid, the log's batch checkpoints keep it.
func (e entry) owe(ref *summary.Ref, p piece) {
	if p.Value > 0 {
		e.debts++
		d := debt{e.debts, ref, []piece{p}}
		e.owed[d.number], e.batchCheckpoint.debts = d, append(e.batchCheckpoint.debts, d)
	}
}

// payOwed records the debts a minute at a time, if the node takes them now. The caller holds the mutex.
func (r *Receiver) payOwed() {
	const oldest, debtsAtOnce = 24 * time.Hour, 1000
	for now := r.now(); len(r.owed) > 0 && r.checkInherited(); {
		from := now + maxSpan
		for _, d := range r.owed {
			for _, p := range d.growth {
				from = min(from, p.from, p.to)
			}
		}
		from = max(from, now-oldest)
		minuteEnds := from.Truncate(time.Minute) + time.Minute
		until := minuteEnds
		switch {
		case from < now-2*maxSpan:
			until = from.Truncate(time.Hour) + time.Hour
		case from == now+maxSpan:
			until = clock.Never
		}
		for numbers := range slices.Chunk(slices.Sorted(maps.Keys(r.owed)), debtsAtOnce) {
			if !r.pay(numbers, minuteEnds-1, until) {
				return
			}
		}
	}
}

// pay records what some debts have up to a time as of another, and reports whether that is done with.
func (r *Receiver) pay(numbers []uint64, at, until time.Duration) bool {
	e := entry{Receiver: r, write: growth.NewWrite(r.sink.Backdated(at), r.rounder), batchCheckpoint: new(batchCheckpoint), now: r.now()}
	splitters := map[summary.Key]*growth.Splitter{}
	from, to := clock.Never, time.Duration(0)
	for _, number := range numbers {
		d, isDue := r.owed[number], false
		if splitters[d.ref.Key] == nil {
			splitters[d.ref.Key] = growth.NewSplitter(growth.Mix(number, uint64(at)))
		}
		d.growth = (&lane{splitter: splitters[d.ref.Key]}).pay(slices.Clone(d.growth), until, func(p piece) {
			m := e.write.Metric(d.ref.Key)
			m.Flag() // When it grew is known only roughly.
			m.Add(d.ref, p.Total)
			isDue, from, to = true, min(from, p.from, p.to), max(to, p.to)
		})
		if isDue {
			e.batchCheckpoint.debts = append(e.batchCheckpoint.debts, d)
		}
	}
	if e.now-until <= max(lateLive, 3*r.cfg.Epoch) {
		epochs := clock.Epochs{Length: r.cfg.Epoch}
		open := epochs.At(e.now)
		e.write.Sink = growth.Late(r.sink, at, summary.Age{Least: int(open - epochs.At(max(to-1, from))), Most: int(open - epochs.At(from))})
	}
	rest := e.batchCheckpoint.debts
	e.attachBatchCheckpoint()
	if receipt, err := e.write.Record(); err == nil && !receipt.Counted {
		return false
	}
	for _, d := range rest {
		if r.owed[d.number] = d; len(d.growth) == 0 {
			delete(r.owed, d.number)
		}
	}
	return true
}

// mayBeOutOfOrder reports whether a point comes after a gap in its sender's reports, which may yet be filled.
func (e *export) mayBeOutOfOrder(r *reading) bool {
	from := r.resource.sender
	return from.feeding && (growth.Slow(from.until-from.previous, from.cadence) || growth.Slow(r.point.At-from.until, from.interval))
}

// lowerBase counts the growth from an older point to a series' base, if no process of the agent can have counted it.
func (e *export) lowerBase(s *series, r *reading) {
	p := r.point
	if s.base == nil || p.Start != s.start || p.At >= s.base.to || p.At < e.since || e.table.MayHaveForgotten(p) {
		return
	}
	buckets, ok := s.base.Buckets.Since(p.Buckets)
	if !ok || p.Value > s.base.Value {
		return
	}
	e.oweOvertaken(r, piece{Total: growth.Total{Value: s.base.Value - p.Value, Buckets: buckets, Sum: s.base.Sum - p.Sum}, from: p.At, to: s.base.to})
	s.base = &piece{Total: p.Total, to: p.At}
}
