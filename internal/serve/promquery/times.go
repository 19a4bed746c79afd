package promquery

import (
	"iter"
	"time"

	"peerstat/internal/base/clock"
)

const (
	// freshEpochs is for how many further closes the newest answer stands for the present.
	freshEpochs = 2
	// farthest keeps times from overflowing. They are in milliseconds since 1970, as in Prometheus.
	farthest = 200 * 365 * 24 * time.Hour
)

// A calendar places one query's times among the epochs.
type calendar struct {
	clock.Epochs
	// newest is the last epoch that the query reads.
	newest int64
}

func wall(t int64) time.Duration {
	return time.Duration(min(max(t, 0), farthest.Milliseconds())) * time.Millisecond
}

// closeOf returns the first time at which an epoch has closed.
func (c calendar) closeOf(epoch int64) int64 {
	return (c.Close(epoch) + time.Millisecond - 1).Milliseconds()
}

// ended returns the last epoch that has closed at t.
func (c calendar) ended(t int64) int64 { return c.At(wall(t)) - 1 }

// shown returns the epoch whose figures stand at t. None is fresh in the future.
func (c calendar) shown(t int64) (epoch int64, fresh bool) {
	epoch = c.ended(t)
	return min(epoch, c.newest), epoch <= c.newest+freshEpochs
}

// epochsIn rounds up.
func (c calendar) epochsIn(d time.Duration) int64 { return int64((d + c.Length - 1) / c.Length) }

func (c calendar) minutes(from, to int64) span {
	first, last := c.OfMinutes(from, to-from)
	return span{first, last}
}

// A span is the epochs from first to last.
type span struct{ first, last int64 }

func (s span) epochs() int64 { return max(s.last-s.first+1, 0) }

func (s span) within(o span) span { return span{max(s.first, o.first), min(s.last, o.last)} }

func (s span) overlaps(o span) bool { return s.within(o).epochs() > 0 }

// times are evenly spaced, from first up to last.
type times struct{ first, last, step int64 }

func (t times) count() int64 {
	if t.last < t.first {
		return 0
	}
	return (t.last-t.first)/t.step + 1
}

func (t times) all() iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for at := t.first; at <= t.last && yield(at); {
			at += t.step
		}
	}
}

func (t times) earlier(by int64) times { return times{t.first - by, t.last - by, t.step} }

// from leaves out those before a time.
func (t times) from(start int64) times {
	if start > t.first {
		t.first += (start - t.first + t.step - 1) / t.step * t.step
	}
	return t
}

// anyIn reports whether one is at or after start, and before end.
func (t times) anyIn(start, end int64) bool {
	t = t.from(start)
	return t.first <= t.last && t.first < end
}
