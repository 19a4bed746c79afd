// Package calendar finds the hours, days, weeks and months of a time zone. It reads no clock.
package calendar

import (
	"fmt"
	"slices"
	"sort"
	"time"
	_ "time/tzdata" // for hosts and images that have no zone files
)

// Unit is a kind of calendar period.
type Unit string

// The units. A week begins on Monday.
const (
	Hour  Unit = "hour"
	Day   Unit = "day"
	Week  Unit = "week"
	Month Unit = "month"
)

// ParseUnit reads a unit's name.
func ParseUnit(name string) (Unit, error) {
	if !slices.Contains([]Unit{Hour, Day, Week, Month}, Unit(name)) {
		return "", fmt.Errorf("%.40q is no calendar period: write hour, day, week or month", name)
	}
	return Unit(name), nil
}

// Zone returns the time zone that has an IANA name. No name means UTC. It refuses "Local", which differs between hosts.
func Zone(name string) (*time.Location, error) {
	zone, err := time.LoadLocation(name)
	if err != nil || zone == time.Local {
		return nil, fmt.Errorf("%.60q is no time zone: write a name such as UTC or Asia/Kolkata", name)
	}
	return zone, nil
}

// Period returns the period that has t, in t's zone, from its first instant up to the first of the next.
// Periods leave no gap and do not overlap, also where the clocks change. An hour that the clocks repeat is two periods.
func (u Unit) Period(t time.Time) (start, end time.Time) {
	if u == Hour {
		return hourOf(t)
	}
	year, month, day := t.Date()
	months, days := 0, 1
	switch u {
	case Week:
		day, days = day-(int(t.Weekday())+6)%7, 7
	case Month:
		day, months, days = 1, 1, 0
	}
	start, end = StartOfDay(year, month, day, t.Location()), StartOfDay(year, month+time.Month(months), day+days, t.Location())
	if !t.Before(end) { // The clocks have gone back across midnight.
		return u.Period(end)
	}
	return start, end
}

func hourOf(t time.Time) (start, end time.Time) {
	offset := offsetAt(t)
	start = t.Add(offset).Truncate(time.Hour).Add(-offset)
	end = start.Add(time.Hour)
	if offsetAt(start) != offset {
		start = changeBetween(start, t)
	}
	if offsetAt(end) != offset {
		end = changeBetween(t, end)
	}
	return start, end
}

// StartOfDay returns the first instant of a date, which it normalises as time.Date does.
// Unlike time.Date it is right where the clocks skip midnight, or show it twice.
func StartOfDay(year int, month time.Month, day int, zone *time.Location) time.Time {
	midnight := time.Date(year, month, day, 0, 0, 0, 0, time.UTC).In(zone)
	eve := midnight.Add(-24 * time.Hour)
	start := midnight.Add(-offsetAt(eve))
	if offsetAt(start) == offsetAt(eve) {
		return start
	}
	change := changeBetween(eve, start)
	if start = midnight.Add(-offsetAt(change)); start.Before(change) {
		return change
	}
	return start
}

func offsetAt(t time.Time) time.Duration {
	_, seconds := t.Zone()
	return time.Duration(seconds) * time.Second
}

// changeBetween returns when the clocks change between two times that have different offsets.
// Time.ZoneBounds is no help: where a zone has a rule for its changes, it also gives the ends of years, and a leap year's a day early.
func changeBetween(from, to time.Time) time.Time {
	from = from.Truncate(time.Second)
	after := func(seconds int) time.Time { return from.Add(time.Duration(seconds) * time.Second) }
	return after(sort.Search(int(to.Sub(from)/time.Second), func(seconds int) bool { return offsetAt(after(seconds)) != offsetAt(from) }))
}
