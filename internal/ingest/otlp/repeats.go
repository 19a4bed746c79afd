package otlp

import (
	"errors"
	"math"
	"time"

	"peerstat/internal/ingest/growth"
)

// maxRemembered is the most delta points in each of two generations. They take 16 bytes each.
const maxRemembered = 1 << 18

// repeats remembers the delta points that have been taken, so that one that is sent again counts once, in whatever batch.
type repeats struct {
	newer, older generation
	// horizon is the latest date of any point that has been forgotten.
	horizon time.Duration
	// ahead and fetched belong to fetch.
	ahead   []uint64
	fetched uint64
}

type generation struct {
	// rejected are those of prints that were then refused. Some of their growth may be waiting, so they cannot be taken again.
	prints, rejected hashSet
	// began is when its first point arrived, and latest is the latest date of any.
	began, latest time.Duration
}

// fingerprint identifies a point of a series.
func fingerprint(id uint64, start, at time.Duration, value, sum float64) uint64 {
	return growth.Mix(growth.Mix(id, growth.Mix(uint64(start), uint64(at))), growth.Mix(math.Float64bits(value), math.Float64bits(sum)))
}

// take remembers a point, and reports whether it is new.
func (r *repeats) take(hash uint64, at, now time.Duration) bool {
	if r.newer.prints.has(hash) || r.older.prints.has(hash) {
		return false
	}
	if r.newer.prints.n >= maxRemembered {
		spare := r.older.prints.slots
		r.turn()
		clear(spare)
		r.newer.prints.slots = spare
	}
	if r.newer.prints.n == 0 {
		r.newer.began = now
	}
	r.newer.latest = max(r.newer.latest, min(at, now))
	return r.newer.prints.add(hash)
}

// fetch brings into the processor's cache what take will need for some sums' points. One by one, each would wait for memory twice.
func (r *repeats) fetch(stream uint64, points []dataPoint) {
	r.ahead = r.ahead[:0]
	for i := range points {
		p := &points[i]
		r.ahead = append(r.ahead, growth.Mix(fingerprint(growth.Mix(stream, p.hash), p.start, p.at, p.value, 0), 1))
	}
	for _, hash := range r.ahead {
		r.fetched += r.newer.prints.first(hash) + r.older.prints.first(hash)
	}
}

func (r *repeats) turn() {
	r.horizon = max(r.horizon, r.older.latest)
	r.older, r.newer = r.newer, generation{}
}

// sweep forgets the points that are too old to be taken again.
func (r *repeats) sweep(now time.Duration) {
	if now-r.older.latest > growth.MaxAge && now-r.newer.began > growth.MaxAge {
		r.turn()
	}
}

// doubtRepeat rejects a delta that has been left out as a retry, if it may as well be another process's, or other events' of the same instant.
func (e *export) doubtRepeat(r *reading) {
	p, from := r.point, r.resource
	isInstant := p.Start == 0 || p.Start == p.At
	switch {
	case isInstant && p.At%time.Millisecond == 0:
		r.Flag()
	case !from.hasID, from.amongOthers[p.At], e.now < from.sender.alignedUntil:
		e.miss(r)
	default:
		return
	}
	r.Refuse(1, errors.New("a point equals one that was taken, and is left out as it may be a retry"))
	e.doubts.Add("%.128q from the OTLP source %q has equal deltas with the same dates, which count once as they may be retries: send cumulative sums or finer dates, and give each process its own service.instance.id",
		r.Name, from.sender.service)
}
