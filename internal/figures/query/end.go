package query

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"peerstat/internal/base/calendar"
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

// Bound is where a window of whole minutes starts or ends. At most one field is set.
type Bound struct {
	// At counts from 1970, and Ago back from the latest whole minute.
	At, Ago time.Duration
	// Unit stands for the end of the latest whole one, which is the start of the current one.
	Unit calendar.Unit
	// Date stands for the start of that day, in whichever zone is asked for.
	Date time.Time
}

const minute calendar.Unit = "minute"

// ParseDuration reads what time.ParseDuration does, and days and weeks too, as in 7d.
func ParseDuration(text string) (time.Duration, error) {
	if d, err := time.ParseDuration(text); err == nil {
		return d, nil
	}
	d, err := model.ParseDuration(text)
	return time.Duration(d), err
}

// parseBound reads a unit's name, a date, a time in RFC 3339 or in Unix seconds, or a time ago, as in -1d.
func parseBound(text string) (*Bound, error) {
	if _, err := calendar.ParseUnit(text); err == nil || text == string(minute) {
		return &Bound{Unit: calendar.Unit(text)}, nil
	}
	if ago, err := ParseDuration(strings.TrimPrefix(text, "-")); err == nil && strings.HasPrefix(text, "-") && ago > 0 {
		return &Bound{Ago: ago}, nil
	}
	if date, err := time.Parse(time.DateOnly, text); err == nil && isInRange(date) {
		return &Bound{Date: date}, nil
	}
	at, err := time.Parse(time.RFC3339, strings.Replace(text, " ", "+", 1)) // A URL turns an unescaped + into a space.
	if seconds, bad := strconv.ParseUint(text, 10, 33); bad == nil {
		at, err = time.Unix(int64(seconds), 0), nil
	}
	if err != nil || !isInRange(at) {
		return nil, errors.New("want minute, hour, day, week or month for where the current one begins, a date such as 2027-01-08, " +
			"a time such as 2027-01-08T12:00:00Z or in Unix seconds, or a time ago such as -1d")
	}
	return &Bound{At: since1970(at)}, nil
}

func isInRange(t time.Time) bool { return t.Unix() >= 60 && t.Unix() < 1<<33 }

// isFloating reports whether the bound moves with every minute.
func (b Bound) isFloating() bool { return b.Ago > 0 || b.Unit == minute }

// at returns the bound's minute, counted from 1970, in the zone of now. A time ago goes back to its hour where minutes are no longer kept.
func (b Bound) at(now time.Time) time.Duration {
	switch {
	case b.At > 0:
		return b.At.Truncate(time.Minute)
	case !b.Date.IsZero():
		return since1970(calendar.StartOfDay(b.Date.Year(), b.Date.Month(), b.Date.Day(), now.Location()))
	case !b.isFloating():
		start, _ := b.Unit.Period(now)
		return since1970(start)
	}
	at := (since1970(now).Truncate(time.Minute) - b.Ago).Truncate(time.Minute)
	if at < since1970(now)-minutesFor {
		return at.Truncate(time.Hour)
	}
	return at
}

// Rounded says which of the query's bounds that are a time ago stand for an earlier time, or returns "".
func (q Query) Rounded(now time.Duration) string {
	var moved []string
	for i, b := range []*Bound{q.Start, q.End} {
		if b == nil || b.Ago == 0 {
			continue
		}
		if at := b.at(q.inZone(now)); at < (now.Truncate(time.Minute) - b.Ago).Truncate(time.Minute) {
			moved = append(moved, fmt.Sprintf("%s=-%v stands for %s", [...]string{"start", "end"}[i], model.Duration(b.Ago), q.inZone(at).Format(time.RFC3339)))
		}
	}
	if moved == nil {
		return ""
	}
	return "minutes are kept for 6 hours, so " + strings.Join(moved, ", and ")
}

// Until returns where a window ends, counted from 1970, if the latest answer is of the time up to now. It is on a minute,
// or on an hour where minutes are no longer kept. It is not for calendar queries. Its error is an ErrSpan.
func (b Bound) Until(now time.Duration) (time.Duration, error) {
	switch end := b.at(time.Unix(0, 0).Add(now).UTC()); {
	case end <= now-MaxWindow:
		return 0, fmt.Errorf("%w: it ends over 35 days ago", ErrSpan)
	case end >= now-minutesFor || end%time.Hour == 0:
		return end, nil
	}
	return 0, fmt.Errorf("%w: minutes are kept for 6 hours, so give an older end on the hour, in UTC, or for counters a start and an end on quarter-hours", ErrSpan)
}

// Steps returns the time that a history by steps spans, counted from 1970. Each step begins at a multiple of its length.
// Its error is an ErrSpan.
func (q Query) Steps(now time.Duration) (from, to time.Duration, err error) {
	if q.IsCalendar() {
		if q, err = q.withoutCalendar(now); err != nil || q.Window == 0 {
			return 0, 0, err
		}
	}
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
