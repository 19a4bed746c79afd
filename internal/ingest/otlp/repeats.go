package otlp

import (
	"math"
	"time"

	"peerstat/internal/ingest/growth"
)

// maxRemembered is the most delta points in each of two generations. They take about 18 bytes each.
const maxRemembered = 1 << 18

// repeats remembers the delta points that have been taken, so that one that is sent again counts once, in whatever batch.
type repeats struct {
	newer, older generation
	// horizon is the latest date of any point that has been forgotten.
	horizon time.Duration
}

type generation struct {
	prints map[uint64]struct{}
	// began is when its first point arrived, and latest is the latest date of any.
	began, latest time.Duration
}

// fingerprint identifies a point of a series.
func fingerprint(id uint64, p growth.Point) uint64 {
	times := growth.Mix(uint64(p.Start), uint64(p.At))
	return growth.Mix(growth.Mix(id, times), growth.Mix(math.Float64bits(p.Value), math.Float64bits(p.Sum)))
}

// take remembers a point, and reports whether it is new.
func (r *repeats) take(hash uint64, at, now time.Duration) bool {
	_, inNewer := r.newer.prints[hash]
	_, inOlder := r.older.prints[hash]
	if inNewer || inOlder {
		return false
	}
	if len(r.newer.prints) == maxRemembered {
		r.turn()
	}
	if r.newer.prints == nil {
		r.newer = generation{prints: map[uint64]struct{}{}, began: now}
	}
	r.newer.prints[hash], r.newer.latest = struct{}{}, max(r.newer.latest, min(at, now))
	return true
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

// doubtRepeat flags a delta that has been left out as a retry, if it may as well be another process's, or other events' of the same instant.
func (e *export) doubtRepeat(r reading) {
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
	e.doubts.Add("%.128q from the OTLP source %q has equal deltas with the same dates, which count once as they may be retries: send cumulative sums or finer dates, and give each process its own service.instance.id",
		r.Name, from.sender.service)
}
