package settle

import (
	"slices"
	"testing"
	"time"
)

func (f *fleet) restart() {
	for _, n := range f.up() {
		n.crash()
		n.start()
	}
}

// withClocksAhead has all clocks wrong by 60 days while do runs, and then expects every write.
func (f *fleet) withClocksAhead(do func()) {
	f.now.Wall += 60 * day
	do()
	f.now.Wall -= 60 * day
	f.restart()
	f.run(healsWithin)
	f.up()[0].expect(nil)
}

func fleetWithOldWrites(t *testing.T) *fleet {
	f := newFleet(t, 10, 3, 3)
	f.epochs(6)
	f.skip(time.Hour)
	f.run(time.Minute)
	f.skip(12 * day)
	f.idle(keepLateFor + 2*time.Minute)
	return f
}

// idle has each node put rows with no writes for a while.
func (f *fleet) idle(span time.Duration) {
	for range span / time.Minute {
		f.run(time.Minute)
		for _, n := range f.up() {
			n.service.Put(Row{Key: OwnKey(n.ID, n.boot, testEpochs, testEpochs.At(f.now.Wall)-1), Weight: OnTime, Body: []byte{}})
		}
	}
}

func TestTheHistoryOutlastsARestartAfterAnHourOfWrongClocks(t *testing.T) {
	f := fleetWithOldWrites(t)
	f.withClocksAhead(func() {
		f.idle(65 * time.Minute)
		f.restart()
		f.run(keepLateFor + time.Minute)
	})
}

func TestTheHistoryOutlastsARestartAfterABackfillByWrongClocks(t *testing.T) {
	f := fleetWithOldWrites(t)
	f.withClocksAhead(func() {
		for _, n := range f.nodes {
			for ago := range time.Duration(20) {
				key := OwnKey(n.ID, n.boot+1, testEpochs, testEpochs.At(f.now.Wall-(ago+1)*time.Hour))
				n.service.Put(Row{Key: key, Weight: 1, Body: []byte{}})
			}
		}
		f.idle(3 * time.Minute)
		f.restart()
		f.run(keepLateFor + time.Minute)
	})
}

func TestAYoungFleetKeepsItsMinutesThoughItStartsWithWrongClocks(t *testing.T) {
	f := newFleet(t, 10, 3, 3)
	f.epochs(12)
	f.run(healsWithin)
	f.withClocksAhead(func() {
		f.restart()
		f.run(keepLateFor + time.Minute)
	})
}

func TestTheHistoryOutlastsNewDisksWhileTheClocksAreWrong(t *testing.T) {
	f := fleetWithOldWrites(t)
	f.withClocksAhead(func() {
		for _, n := range f.nodes {
			f.stop(n)
			n.store = &Memory{}
			n.start()
			f.run(time.Minute)
		}
	})
}

func TestRowsAgeFromBeforeAJumpUntilTheyWouldAllHaveGone(t *testing.T) {
	const start, jumped = testStart, testStart + 60*day
	hoursFrom := func(first time.Duration, count int) (periods []Period) {
		for i := range int64(count) {
			periods = append(periods, Period{Start: int64(first/time.Second) + i*3600, Span: Hour})
		}
		return periods
	}
	old := hoursFrom(start, 1)
	for name, c := range map[string]struct {
		periods    []Period
		wall, want time.Duration
	}{
		"no rows":                  {nil, start, 0},
		"an outage of a week":      {slices.Concat(old, hoursFrom(start+LateFor, 1)), start + LateFor + time.Hour, start + LateFor},
		"a clock that is not set":  {old, 0, start},
		"parts of two hours":       {slices.Concat(old, hoursFrom(jumped, 2)), jumped + 2*time.Hour, start},
		"three whole hours":        {slices.Concat(old, hoursFrom(jumped, 5)), jumped + 5*time.Hour, start + 300*time.Hour},
		"time to catch up":         {slices.Concat(old, hoursFrom(start+9*day, 5)), start + 10*day, start + 9*day + 4*time.Hour},
		"time for the old to go":   {slices.Concat(old, hoursFrom(jumped, 12)), jumped + day, jumped + 11*time.Hour},
		"clocks that are back now": {slices.Concat(old, hoursFrom(jumped, 1)), start + time.Hour, start},
	} {
		heaviest := map[Period]uint64{}
		for _, p := range c.periods {
			heaviest[p] = OnTime
		}
		if got := agedTo(heaviest, c.wall); got != c.want {
			t.Errorf("%s: rows age from %v after the start, want %v", name, got-start, c.want-start)
		}
	}
}

func TestReplicasOfTheHistoryDoNotAgeItAsANodeThatWasAwayDoes(t *testing.T) {
	f := newFleet(t, 10, 3)
	away := f.nodes[0]
	f.epochs(6)
	f.skip(time.Hour)
	f.run(time.Minute)
	away.crash()
	for range 20 {
		f.skip(day)
		f.epochs(6)
		f.run(time.Minute)
	}
	away.start()
	f.run(healsWithin)
	for _, n := range f.nodes {
		if lag := n.service.lag(); (lag > 0) != (n == away) {
			t.Errorf("%v ages its rows %d hours behind", n.Addr, lag)
		}
	}
}
