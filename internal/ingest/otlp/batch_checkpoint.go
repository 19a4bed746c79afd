package otlp

// This file lets the receiver outlast a crash. Each write carries a batch checkpoint, which the agent logs with it: the deltas
// and running totals that it has taken, and what each series that it has touched still has waiting for later epochs.

import (
	"bytes"
	"cmp"
	"compress/flate"
	"io"
	"slices"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

// The first byte of a batch checkpoint.
const plainCheckpoint, deflatedCheckpoint = 5, 6

type batchCheckpoint struct {
	at time.Duration
	// prints are the new deltas' fingerprints, and latest is the latest date of any.
	prints []uint64
	latest time.Duration
	debts  []debt
	bases  []base
	// choices is a hash of the receiver's, in a batch checkpoint that has bases. Earlier releases wrote none.
	choices uint64
}

// debt is growth that is owed, or that a series has waiting. It replaces any earlier one of its number.
type debt struct {
	number uint64
	ref    *summary.Ref
	// growth spans the epochs that it is for, by this node's clock.
	growth []piece
}

// base is a cumulative series' total at some time, up to which its growth is recorded or waiting. A zero time says that it is in doubt.
type base struct {
	id uint64
	at time.Duration
	growth.Total
}

// carry takes the batch checkpoint's items, and calls pause after each.
func (m *batchCheckpoint) carry(c *growth.Codec, pause func()) {
	c.Times(&m.at, &m.latest)
	growth.List(c, &m.prints, func(hash *uint64) { growth.Number(c, hash) })
	growth.List(c, &m.debts, func(d *debt) {
		growth.Number(c, &d.number)
		growth.List(c, &d.growth, func(p *piece) {
			c.Total(&p.Total)
			c.Times(&p.from, &p.to)
		})
		if len(d.growth) > 0 {
			if c.In != nil {
				d.ref = new(summary.Ref)
			}
			c.Key(&d.ref.Key)
			c.Labels(&d.ref.Labels)
		}
		pause()
	})
	var at time.Duration
	growth.List(c, &m.bases, func(b *base) {
		growth.Number(c, &b.id)
		since := b.at - at // Most are of one date.
		c.Times(&since)
		at += since
		b.at = at
		c.Total(&b.Total)
		pause()
	})
	if len(m.bases) > 0 && (c.In == nil || c.In.Len() > 0) {
		growth.Number(c, &m.choices)
	}
}

// encode compresses a large batch checkpoint as it goes. Its labels repeat, and the log holds several copies of it for a moment.
func (m *batchCheckpoint) encode() []byte {
	const piece = 256 << 10
	c := growth.Codec{Out: make([]byte, 0, min(32+10*len(m.prints)+32*len(m.bases), piece+1<<10))}
	var deflater *flate.Writer
	deflated := bytes.NewBuffer([]byte{deflatedCheckpoint})
	m.carry(&c, func() {
		if len(c.Out) < piece {
			return
		}
		if deflater == nil {
			deflater, _ = flate.NewWriter(deflated, flate.BestSpeed) // The level is valid, and a buffer takes all.
		}
		_, _ = deflater.Write(c.Out)
		c.Out = c.Out[:0]
	})
	if deflater == nil {
		return append([]byte{plainCheckpoint}, c.Out...)
	}
	_, _ = deflater.Write(c.Out)
	_ = deflater.Close()
	return deflated.Bytes()
}

func decodeBatchCheckpoint(encoded []byte) (m batchCheckpoint, ok bool) {
	r := wire.NewReader(encoded)
	format, plain := r.Byte(), r.Rest()
	if format == deflatedCheckpoint {
		plain, _ = io.ReadAll(flate.NewReader(bytes.NewReader(plain))) // The fields are then cut short.
	}
	c := growth.Codec{In: wire.NewReader(plain)}
	m.carry(&c, func() {})
	return m, c.In.Err() == nil && (format == plainCheckpoint || format == deflatedCheckpoint)
}

// noteTotal follows each new point of a cumulative series. If this process has no base for it but the last one had, the growth
// between the two is owed.
func (e *export) noteTotal(r *reading, verdict growth.Verdict) (owed bool) {
	p, left := r.point, &e.inherited
	last, known := left.bases[p.ID]
	if delete(left.bases, p.ID); known {
		put(left.carriedOn, senderMetric{r.resource.sender.id, r.Key}, piece{from: last.at, to: p.At})
		if left.steady[p.ID] {
			put(left.carriedOn, senderMetric{sender: r.resource.sender.id}, piece{from: last.at, to: p.At})
		}
		delete(left.steady, p.ID)
	} else {
		last.at, known = e.lastWithout(r)
	}
	if p.At < e.since && (known && verdict == growth.Unbased || left.hasTotals && left.bases != nil && verdict == growth.Grew) {
		left.bases[p.ID] = base{p.ID, p.At, p.Total} // The live path does not trust a base from before its start either.
	}
	buckets, rose := p.Buckets.Since(last.Buckets)
	if owed = known && verdict == growth.Unbased && rose && p.Value > last.Value && p.At-last.at <= maxSpan; owed {
		gap := piece{Total: growth.Total{Value: p.Value - last.Value, Buckets: buckets, Sum: p.Sum - last.Sum}, from: last.at, to: p.At}
		resumes := (e.now + r.resource.sender.checkpointedInterval).Truncate(e.cfg.Epoch) // with the next report
		e.owe(r.ref, gap.delayed(resumes-e.now))
	}
	switch {
	case p.Start == 0: // Nothing would tell its total from another process's.
	case verdict == growth.Doubted:
		e.batchCheckpoint.bases = append(e.batchCheckpoint.bases, base{id: p.ID})
	default:
		e.batchCheckpoint.bases = append(e.batchCheckpoint.bases, base{p.ID, p.At, p.Total})
	}
	return owed
}

// lastWithout returns the date of the last report that an earlier process took of a metric, if a series is new since then.
// The log would have its base otherwise, as it has those of the metric's other series.
// A metric that is wholly new goes by its sender's other metrics, unless those may be all that the earlier process chose or had time to take.
func (e *export) lastWithout(r *reading) (at time.Duration, isNew bool) {
	p, from, left := r.point, r.resource.sender, &e.inherited
	others, ok := left.carriedOn[senderMetric{from.id, r.Key}]
	if !ok && !e.checkpointed.has(from.service, r.Key) {
		others, ok = left.carriedOn[senderMetric{sender: from.id}]
	}
	if !ok || p.Start == 0 || !isAbout(others.to, p.At) || e.table.MayHaveForgotten(growth.Point{ID: p.ID, At: p.Start}) {
		return 0, false
	}
	p.Birth = growth.Birth{Evidence: growth.Appeared, At: others.from}
	return others.from, e.table.Believes(p)
}

// inheritedFirst puts the series that have an earlier process's base before the other newcomers, whose age they show.
func (e *export) inheritedFirst() {
	if len(e.inherited.bases) > 0 {
		slices.SortStableFunc(e.newcomers, func(a, b reading) int {
			return cmp.Compare(min(e.inherited.bases[b.point.ID].at, 1), min(e.inherited.bases[a.point.ID].at, 1))
		})
	}
}

// noteWaiting follows any change to a series' waiting growth.
func (e entry) noteWaiting(s *series) {
	d := debt{number: s.debt, ref: s.ref}
	for _, p := range s.waiting {
		if p.Value > 0 {
			d.growth = append(d.growth, p.delayed(e.open.opens-s.lane.opened))
		}
	}
	switch {
	case d.growth == nil && s.debt == 0:
		return
	case d.growth == nil:
		s.debt = 0
	case s.debt == 0:
		e.debts++
		s.debt, d.number = e.debts, e.debts
	}
	e.batchCheckpoint.debts = append(e.batchCheckpoint.debts, d)
}

// attachBatchCheckpoint puts what has been noted into the write.
func (e entry) attachBatchCheckpoint() {
	if encoded := e.takeBatchCheckpoint(); encoded != nil {
		e.write.BatchCheckpoint = encoded
	}
}

// takeBatchCheckpoint returns what has been noted since the last call, or nil.
func (e entry) takeBatchCheckpoint() (encoded []byte) {
	if m := e.batchCheckpoint; len(m.prints)+len(m.debts)+len(m.bases) > 0 {
		m.at, m.choices = e.now, e.choicesHash()
		encoded, *m = m.encode(), batchCheckpoint{}
	}
	return encoded
}

// inheritance is what earlier processes have left in the log.
type inheritance struct {
	// bases are their running totals, until those series report again.
	bases map[uint64]base
	// hasTotals is set if the log had any, and is not known to lack later ones.
	hasTotals bool
	// steady has those of them that follow an earlier report, both taken under this process's choices.
	steady map[uint64]bool
	// carriedOn has the span from a base to its series' next report. With no key it is that of any of the sender's steady ones.
	carriedOn map[senderMetric]piece
	// isUnchecked is set from the time of the recovery until the log is known to be up to date, or behind.
	isUnchecked bool
	recovered   time.Duration
	// Until doubtedUntil, a repeat may be that of a point which no longer counts.
	doubtedUntil time.Duration
}

// Log is the agent's write log.
type Log interface {
	// BatchCheckpoints returns those that earlier processes logged, of which the last so many are current.
	BatchCheckpoints() (all [][]byte, current int)
	// LostWrites reports whether damage may have taken some of those processes' writes.
	LostWrites() bool
	// LogIsBehind reports whether the node has counted more since then, once that is known.
	LogIsBehind() (behind, known bool)
	// HandOver has the node's stop leave some bytes with peers. HandedOver returns those of earlier stops, once they are known.
	HandOver([]byte)
	HandedOver() (all []byte, known bool)
}

// Recover takes what earlier processes logged. Call it after Resume and Recall. The growth that they had waiting is owed.
func (r *Receiver) Recover(log Log) {
	batchCheckpoints, current := log.BatchCheckpoints()
	r.log, r.inherited = log, inheritance{bases: map[uint64]base{}, steady: map[uint64]bool{}, carriedOn: map[senderMetric]piece{}, isUnchecked: true, recovered: r.now()}
	if log.LostWrites() { // A point may have been dated ahead.
		r.inherited.doubtedUntil = r.now() + 2*growth.MaxAge
	}
	choices, chosenAlike := r.choicesHash(), map[uint64]bool{}
	for i, encoded := range batchCheckpoints {
		m, ok := decodeBatchCheckpoint(encoded)
		if !ok { // It may have paid any debt, and moved any base.
			clear(r.owed)
			clear(r.inherited.bases)
			continue
		}
		if now := r.now(); now-m.latest <= growth.MaxAge && m.latest <= now { // Otherwise its clock was wrong.
			for _, hash := range m.prints {
				r.repeats.take(hash, m.latest, now)
			}
		}
		for _, b := range m.bases {
			r.table.Skip(b.id, max(m.at, b.at))
			r.inherited.steady[b.id] = chosenAlike[b.id] && m.choices == choices
			chosenAlike[b.id] = m.choices == choices
			if delete(r.inherited.bases, b.id); b.at != 0 && i >= len(batchCheckpoints)-current && !r.table.Knows(b.id) {
				r.inherited.bases[b.id] = b
			}
		}
		for _, d := range m.debts {
			r.debts = max(r.debts, d.number)
			if delete(r.owed, d.number); len(d.growth) > 0 && i >= len(batchCheckpoints)-current {
				r.owed[d.number] = d
			}
		}
	}
	r.inherited.hasTotals = len(r.inherited.bases) > 0 && !log.LostWrites()
}

// checkInherited reports whether the totals of earlier processes may be used. It forgets them if they prove out of date.
func (r *Receiver) checkInherited() bool {
	left := &r.inherited
	if !left.isUnchecked || !r.resumed && len(r.owed)+len(left.bases) == 0 {
		left.isUnchecked = false
		return true
	}
	behind, known := r.log.LogIsBehind()
	if left.isUnchecked = !known; behind {
		clear(r.owed)
		clear(left.bases)
		left.hasTotals = false
		clear(r.senders)
		clear(r.origins)
		r.since, r.table, r.size, r.resumed = left.recovered, growth.NewTable(tableRoom), 0, false
		r.expectCheckpointed()
	}
	return known
}
