package query

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"peerstat/internal/base/calendar"
)

// A quarter of an hour is the finest time by which counters are kept for all of MaxWindow. Every zone's days begin on one.
const quarter = 15 * time.Minute

// Month is a calendar month. The zero value is the current one.
type Month struct {
	// Of has its year and month, unless it is zero. Ago then counts back from the current month.
	Of  time.Time
	Ago int
}

func parseMonth(text string) (*Month, error) {
	if ago, ok := map[string]int{"this": 0, "last": 1}[text]; ok {
		return &Month{Ago: ago}, nil
	}
	of, err := time.Parse("2006-01", text)
	if err != nil || !isInRange(of) {
		return nil, errors.New("want this, last, or a month such as 2027-01")
	}
	return &Month{Of: of}, nil
}

// bounds returns the month's start, and its end or that of the latest whole minute.
func (m Month) bounds(now time.Time) (from, to time.Duration) {
	year, month, _ := cmp.Or(m.Of, now).Date()
	start, end := calendar.Month.Period(calendar.StartOfDay(year, month-time.Month(m.Ago), 1, now.Location()))
	return since1970(start), min(since1970(end), since1970(now).Truncate(time.Minute))
}

func since1970(t time.Time) time.Duration { return time.Duration(t.Unix()) * time.Second }

func (q Query) inZone(t time.Duration) time.Time {
	return time.Unix(0, 0).Add(t).In(cmp.Or(q.Zone, time.UTC))
}

// IsCalendar reports whether the query has a start, a month or a zone. Its window then has just the time that it names.
func (q Query) IsCalendar() bool { return q.Start != nil || q.Month != nil || q.Zone != nil }

func (q Query) checkCalendar() error {
	switch {
	case !q.IsCalendar():
	case q.Month != nil && (q.Start != nil || q.End != nil || q.Window > 0):
		return errors.New("month gives both ends of a window: leave out start, end and window")
	case q.Start != nil && q.End != nil && q.Window > 0:
		return errors.New("start, end and window exclude each other: give two of them")
	case q.Start == nil && q.Month == nil && q.End == nil && q.Step == 0:
		return errors.New("tz says when days and months begin: give it with start, end or month, as in start=day")
	case q.Epoch != nil || q.After != nil || q.Live || q.HeldOnly || q.Own:
		return errors.New("start, month and tz ask for whole minutes of the settled view, so they take no epoch, after, own, held_only or settled=false")
	}
	return nil
}

// Bounds returns the time that a calendar query spans, counted from 1970, if the latest answer is of the time up to now.
// Both ends are on a minute, or on a quarter-hour where minutes are no longer kept. Its error is an ErrSpan.
func (q Query) Bounds(now time.Duration) (from, to time.Duration, err error) {
	at, end := q.inZone(now), cmp.Or(q.End, &Bound{Unit: minute})
	switch {
	case q.Month != nil:
		from, to = q.Month.bounds(at)
	case q.Start == nil:
		to = end.at(at)
		from = q.moved(to, -q.Window)
		if from < now-minutesFor && end.isFloating() {
			from = from.Truncate(time.Hour)
		}
	case q.Window > 0:
		from = q.Start.at(at)
		to = q.moved(from, q.Window)
	default:
		from, to = q.Start.at(at), end.at(at)
	}
	if q.End == nil && to <= from { // It is about to have its first minute.
		to = from + time.Minute
	}
	show := func(t time.Duration) string { return q.inZone(t).Format(time.RFC3339) }
	switch {
	case from > now+time.Minute:
		err = fmt.Errorf("it starts in the future, at %s, and the newest figures are of %s", show(from), show(now))
	case to <= from:
		err = fmt.Errorf("it starts at %s, which is not before its end at %s", show(from), show(to))
	case from < now-MaxWindow:
		err = fmt.Errorf("it starts at %s, which is over 35 days ago", show(from))
	case from < now-minutesFor && from%quarter != 0 || to < now-minutesFor && to%quarter != 0:
		err = errors.New("minutes are kept for 6 hours, so give an older start or end on a quarter-hour")
	default:
		return from, to, nil
	}
	return 0, 0, fmt.Errorf("%w: %w", ErrSpan, err)
}

// moved returns the minute that is some time before or after another. Whole days are the zone's, which may have 23 or 25 hours.
func (q Query) moved(from, by time.Duration) time.Duration {
	if by%day != 0 {
		whole := (by.Abs() + time.Minute - 1).Truncate(time.Minute)
		return from + whole*time.Duration(cmp.Compare(by, 0))
	}
	t, days := q.inZone(from), int(by/day)
	if start, _ := calendar.Day.Period(t); start.Equal(t) {
		return since1970(calendar.StartOfDay(t.Year(), t.Month(), t.Day()+days, t.Location()))
	}
	return since1970(t.AddDate(0, 0, days))
}

// Between returns the query of one window, with fixed ends. It stays a calendar query.
func (q Query) Between(from, to time.Duration) Query {
	q.Start, q.End, q.Month, q.Window, q.Step = &Bound{At: from}, &Bound{At: to}, nil, 0, 0
	return q
}

// HasLocalSteps reports whether a history's steps are days of a calendar, and not multiples of their length since 1970.
func (q Query) HasLocalSteps() bool { return q.IsCalendar() && q.Step%day == 0 }

// LocalSteps returns the windows of such a history, oldest first. They are the whole ones from the first midnight on. Its error is an ErrSpan.
func (q Query) LocalSteps(now time.Duration) (steps []Query, err error) {
	if q.Start == nil && q.Month == nil {
		if q.End = cmp.Or(q.End, &Bound{Unit: calendar.Day}); q.Window == 0 {
			_, oldest := calendar.Day.Period(q.inZone(now - MaxWindow))
			q.Start = &Bound{At: since1970(oldest)}
		}
	}
	from, to, err := q.Bounds(now)
	if err != nil {
		return nil, err
	}
	for from = q.midnightFrom(from); q.moved(from, q.Step) <= min(to, now); from = q.moved(from, q.Step) {
		steps = append(steps, q.Between(from, q.moved(from, q.Step)))
	}
	if q.Limit > 0 {
		steps = steps[max(len(steps)-q.Limit, 0):]
	}
	return steps, nil
}

// Remainders returns the windows that the whole steps of a history leave of the time from its start or in its month, before them and after them.
// Either may be nil. Its error is an ErrSpan.
func (q Query) Remainders(now time.Duration) (before, after *Query, err error) {
	if q.Start == nil && q.Month == nil {
		return nil, nil, nil
	}
	from, to, err := q.Bounds(now)
	to = min(to, now.Truncate(time.Minute))
	first, last := from, max(to.Truncate(q.Step), from)
	if q.HasLocalSteps() {
		first = min(q.midnightFrom(from), to)
		for last = first; q.moved(last, q.Step) <= to; {
			last = q.moved(last, q.Step)
		}
	}
	if from < first {
		before = new(q.Between(from, first))
	}
	if from <= last && last < to {
		after = new(q.Between(last, to))
	}
	return before, after, err
}

// midnightFrom returns the first start of a day from a time on.
func (q Query) midnightFrom(t time.Duration) time.Duration {
	_, midnight := calendar.Day.Period(q.inZone(t - time.Second))
	return since1970(midnight)
}

// withoutCalendar returns a calendar query of shorter steps as one with only a window and an end. Its error is an ErrSpan.
func (q Query) withoutCalendar(now time.Duration) (Query, error) {
	if q.Start == nil && q.Month == nil && q.Window == 0 {
		return q, fmt.Errorf("%w: steps that are not whole days begin by UTC, so leave out tz, or give step=1d", ErrSpan)
	}
	from, to, err := q.Bounds(now)
	if err == nil && from%q.Step != 0 && (q.Start != nil || q.Month != nil || q.End != nil) {
		err = fmt.Errorf("%w: steps that are not whole days begin at multiples of their length in UTC, and %s is none",
			ErrSpan, q.inZone(from).UTC().Format(time.RFC3339))
	}
	to = max(min(to, now).Truncate(q.Step), from)
	q.Start, q.Month, q.Zone, q.End, q.Window = nil, nil, nil, &Bound{At: to}, to-from
	return q, err
}
