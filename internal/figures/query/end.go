package query

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
)

const (
	day = 24 * time.Hour
	// MaxWindow is how far back the settled view reaches, and minutesFor how far it does by the minute.
	MaxWindow  = 35 * day
	minutesFor = 6 * time.Hour
	// usualSteps is how many steps a history has unless it is given a window.
	usualSteps = 60
)

// ErrSpan refuses a span of time that is not kept.
var ErrSpan = errors.New("that span is not kept")

// End is where a window of whole minutes ends. At most one field is set.
type End struct {
	// At counts from 1970, and Ago back from the latest whole minute.
	At, Ago time.Duration
	// Unit is a minute, an hour or a day, and stands for the end of the latest whole one.
	Unit time.Duration
}

// ParseDuration reads what time.ParseDuration does, and days and weeks too, as in 7d.
func ParseDuration(text string) (time.Duration, error) {
	if d, err := time.ParseDuration(text); err == nil {
		return d, nil
	}
	d, err := model.ParseDuration(text)
	return time.Duration(d), err
}

// ParseEnd reads minute, hour or day, a time in RFC 3339 or in Unix seconds, or a time ago, as in -1d.
func ParseEnd(text string) (*End, error) {
	if unit, ok := map[string]time.Duration{"minute": time.Minute, "hour": time.Hour, "day": day}[text]; ok {
		return &End{Unit: unit}, nil
	}
	if ago, err := ParseDuration(strings.TrimPrefix(text, "-")); err == nil && strings.HasPrefix(text, "-") && ago > 0 {
		return &End{Ago: ago}, nil
	}
	seconds, err := strconv.ParseUint(text, 10, 33)
	if at, bad := time.Parse(time.RFC3339, strings.Replace(text, " ", "+", 1)); bad == nil { // A URL turns an unescaped + into a space.
		seconds, err = uint64(at.Unix()), nil
	}
	if err != nil || seconds < 60 || seconds >= 1<<33 {
		return nil, errors.New("want minute, hour or day for the latest whole one, a time such as 2027-01-08T12:00:00Z or in Unix seconds, or a time ago such as -1d")
	}
	return &End{At: time.Duration(seconds) * time.Second}, nil
}

// Until returns where a window ends, counted from 1970, if the latest answer is of the time up to now. It is on a minute,
// or on an hour where minutes are no longer kept. Its error is an ErrSpan.
func (e End) Until(now time.Duration) (time.Duration, error) {
	end := e.At
	if end == 0 {
		end = now.Truncate(max(e.Unit, time.Minute)) - e.Ago
	}
	end = end.Truncate(time.Minute)
	switch {
	case end <= now-MaxWindow:
		return 0, fmt.Errorf("%w: it ends over 35 days ago", ErrSpan)
	case end >= now-minutesFor || end%time.Hour == 0:
		return end, nil
	case e.At == 0:
		return end.Truncate(time.Hour), nil
	}
	return 0, fmt.Errorf("%w: minutes are kept for 6 hours, so give an older end on the hour, in UTC", ErrSpan)
}

// Steps returns the time that a history by steps spans, counted from 1970. Each step begins at a multiple of its length.
// Its error is an ErrSpan.
func (q Query) Steps(now time.Duration) (from, to time.Duration, err error) {
	to = now
	if q.End != nil {
		if to, err = q.End.Until(now); err != nil {
			return 0, 0, err
		}
	}
	to = min(to, now).Truncate(q.Step)
	reach, expiresBy := MaxWindow, day
	if q.Step%time.Hour != 0 {
		reach, expiresBy = minutesFor, time.Hour
	}
	first, steps := (now - reach).Truncate(q.Step), usualSteps
	if q.Window > 0 {
		steps = int((q.Window + q.Step - 1) / q.Step)
	}
	if q.Limit > 0 && (q.Window == 0 || q.Limit < steps) {
		steps = min(q.Limit, int(reach/q.Step)+1)
	}
	from = to - time.Duration(steps)*q.Step
	if reach == minutesFor && (to <= first || q.Window > 0 && from < first-q.Step) {
		return 0, 0, fmt.Errorf("%w: minutes are kept for 6 hours, so go further back with step=1h", ErrSpan)
	}
	if first < (now - reach).Truncate(expiresBy) { // A part of that step is no longer kept.
		first += q.Step
	}
	return max(from, first), to, nil
}
