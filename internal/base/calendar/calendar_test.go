package calendar

import (
	"testing"
	"time"
)

func TestPeriods(t *testing.T) {
	for _, c := range []struct {
		zone           string
		unit           Unit
		at, start, end string
	}{
		{"", Month, "2028-02-29T23:59:59Z", "2028-02-01T00:00:00Z", "2028-03-01T00:00:00Z"},
		{"", Month, "2026-12-01T00:00:00Z", "2026-12-01T00:00:00Z", "2027-01-01T00:00:00Z"},
		{"", Week, "2027-01-03T12:00:00Z", "2026-12-28T00:00:00Z", "2027-01-04T00:00:00Z"},
		{"Asia/Kolkata", Hour, "2027-01-10T10:29:00Z", "2027-01-10T09:30:00Z", "2027-01-10T10:30:00Z"},
		{"Asia/Kolkata", Day, "2027-01-10T18:30:00Z", "2027-01-10T18:30:00Z", "2027-01-11T18:30:00Z"},
		{"Europe/Berlin", Day, "2026-03-29T12:00:00Z", "2026-03-28T23:00:00Z", "2026-03-29T22:00:00Z"},  // 23 hours
		{"America/Havana", Day, "2024-03-10T12:00:00Z", "2024-03-10T05:00:00Z", "2024-03-11T04:00:00Z"}, // no midnight
		{"America/Havana", Day, "2024-11-03T12:00:00Z", "2024-11-03T04:00:00Z", "2024-11-04T05:00:00Z"}, // two midnights
	} {
		zone, err := Zone(c.zone)
		if err != nil {
			t.Fatal(err)
		}
		at, _ := time.Parse(time.RFC3339, c.at)
		start, end := c.unit.Period(at.In(zone))
		if got, want := start.UTC().Format(time.RFC3339)+" to "+end.UTC().Format(time.RFC3339), c.start+" to "+c.end; got != want {
			t.Errorf("the %s of %s in %s is %s, want %s", c.unit, c.at, zone, got, want)
		}
	}
}

func TestPeriodsLeaveNoGap(t *testing.T) {
	// In 2010 St John's put its clocks back at 00:01, and in 2011 Samoa skipped a day.
	for _, name := range []string{"America/St_Johns", "Pacific/Apia", "Australia/Lord_Howe", "America/Sao_Paulo"} {
		zone, _ := Zone(name)
		for _, unit := range []Unit{Hour, Day, Week, Month} {
			at := time.Date(2010, 9, 1, 12, 0, 0, 0, zone)
			for start, end := unit.Period(at); at.Year() < 2012 || at.Month() < 2; at = at.Add(30 * time.Minute) {
				from, to := unit.Period(at)
				same, next := from.Equal(start) && to.Equal(end), from.Equal(end)
				if at.Before(from) || !at.Before(to) || !same && !next {
					t.Fatalf("the %s of %v is %v to %v, after %v to %v", unit, at, from, to, start, end)
				}
				start, end = from, to
			}
		}
	}
}

func TestBadNamesAreRefused(t *testing.T) {
	for _, name := range []string{"Local", "Mars/Olympus", "../etc"} {
		if _, err := Zone(name); err == nil {
			t.Errorf("the zone %q is taken", name)
		}
	}
	if _, err := ParseUnit("fortnight"); err == nil {
		t.Error("a fortnight is taken")
	}
}
