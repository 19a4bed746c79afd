package promquery

import (
	"cmp"
	"math"
	"net/url"
	"strconv"
	"time"

	"github.com/prometheus/common/model"
)

// A form reads a request's parameters as Prometheus does, and keeps the first fault. A bad one reads as its default.
type form struct {
	// isSafe is set if it came to one of the safe routes.
	isSafe bool
	url.Values
	now time.Time
	err error
}

func (f *form) fail(name, advice string) {
	f.err = cmp.Or(f.err, badRequest("invalid parameter %q: %s", name, advice))
}

func (f *form) require(names ...string) {
	for _, name := range names {
		if f.Get(name) == "" {
			f.fail(name, "it must be given")
		}
	}
}

// seconds reads a number of them, to the millisecond.
func seconds(text string) (time.Duration, bool) {
	v, err := strconv.ParseFloat(text, 64)
	return time.Duration(math.Round(v*1000)) * time.Millisecond, err == nil && math.Abs(v) <= farthest.Seconds()
}

// These are Prometheus's own earliest and latest times, which no layout reads.
const earliest, latest = "-292273086-05-16T16:47:06Z", "292277025-08-18T07:12:54.999999999Z"

// clamp replaces a time that is too far off to reckon with by the farthest. There are no series beyond that.
func (f *form) clamp(name string) {
	v, err := strconv.ParseFloat(f.Get(name), 64)
	switch t, unread := time.Parse(time.RFC3339Nano, f.Get(name)); {
	case f.Get(name) == earliest:
		v = math.Inf(-1)
	case f.Get(name) == latest:
		v = math.Inf(1)
	case unread == nil:
		v = float64(t.Unix())
	case err != nil:
		return
	}
	if math.Abs(v) > farthest.Seconds() {
		f.Set(name, numberText(math.Copysign(farthest.Seconds(), v)))
	}
}

func (f *form) time(name string, otherwise time.Time) time.Time {
	text := f.Get(name)
	if d, ok := seconds(text); ok {
		return time.UnixMilli(d.Milliseconds())
	}
	if t, err := time.Parse(time.RFC3339Nano, text); err == nil && t.Sub(time.Unix(0, 0)).Abs() <= farthest {
		return t
	}
	if text != "" {
		f.fail(name, "write a time like 2027-01-08T12:00:00Z, or the seconds since 1970")
	}
	return otherwise
}

func (f *form) duration(name string, otherwise time.Duration) time.Duration {
	text := f.Get(name)
	if d, ok := seconds(text); ok && d > 0 {
		return d
	}
	if d, err := model.ParseDuration(text); err == nil && d > 0 {
		return time.Duration(d)
	}
	if text != "" {
		f.fail(name, "write a span above 0, like 15s, or its seconds")
	}
	return otherwise
}

// span is the last hour unless it is given.
func (f *form) span() (start, end time.Time) {
	end = f.time("end", f.now)
	if start = f.time("start", end.Add(-time.Hour)); end.Before(start) {
		f.fail("end", "it must not be before start")
	}
	return start, end
}

// limit is 0 if there is none.
func (f *form) limit() int {
	n, err := strconv.Atoi(cmp.Or(f.Get("limit"), "0"))
	if err != nil || n < 0 {
		f.fail("limit", "write a whole number, or 0 for no limit")
	}
	return n
}
