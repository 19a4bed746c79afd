package calendar

import (
	"archive/zip"
	"go/build"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

// everyZone returns each zone by the rules that are built into the program, and by the host's.
func everyZone(t *testing.T) (zones []*time.Location) {
	t.Helper()
	builtIn, err := zip.OpenReader(filepath.Join(build.Default.GOROOT, "lib", "time", "zoneinfo.zip")) // time/tzdata is made from it.
	testtool.Must(t, err)
	defer func() { testtool.Must(t, builtIn.Close()) }()
	seen := map[string]bool{}
	for _, file := range builtIn.File {
		rules, err := fs.ReadFile(builtIn, file.Name)
		testtool.Must(t, err)
		if seen[string(rules)] {
			continue // another name of the same zone
		}
		seen[string(rules)] = true
		own, err := time.LoadLocationFromTZData(file.Name, rules)
		testtool.Must(t, err)
		hosts, err := Zone(file.Name)
		testtool.Must(t, err)
		zones = append(zones, own, hosts)
	}
	return zones
}

func TestPeriodsOfEveryZoneFollowItsClocks(t *testing.T) {
	const week = 7 * 24 * time.Hour
	for _, zone := range everyZone(t) {
		for from := time.Date(2024, 1, 1, 0, 0, 0, 0, zone); from.Year() <= 2045; from = from.Add(week) {
			to := from.Add(week)
			_, before := from.Zone()
			if _, after := to.Zone(); before == after && from.Year() == to.Year() {
				continue
			}
			for _, unit := range []Unit{Day, Week, Month} {
				checkPeriods(t, unit, from, to)
			}
			if before%3600 != 0 { // Other zones' hours are those of UTC.
				checkPeriods(t, Hour, from, to)
			}
		}
	}
}

// checkPeriods follows the periods between two times. Each must end where the next begins, and just where the zone's clocks turn.
func checkPeriods(t *testing.T, unit Unit, from, to time.Time) {
	t.Helper()
	reading := func(at time.Time) [3]int {
		_, offset := at.Zone()
		year, week := at.ISOWeek()
		switch unit {
		case Hour:
			return [3]int{at.YearDay(), at.Hour(), offset}
		case Day:
			return [3]int{at.YearDay()}
		case Week:
			return [3]int{year, week}
		}
		return [3]int{int(at.Month())}
	}
	for at, _ := unit.Period(from); at.Before(to); {
		start, end := unit.Period(at)
		last := end.Add(-time.Second)
		if again, _ := unit.Period(last); !start.Equal(at) || !end.After(at) || !again.Equal(at) || reading(last) != reading(at) || reading(end) == reading(at) {
			t.Fatalf("in %v the %s of %v is %v to %v, and its last second's starts at %v", at.Location(), unit, at, start, end, again)
		}
		at = end
	}
}
