package scrape

import (
	"fmt"
	"slices"
	"testing"

	"peerstat/internal/testtool/known"
)

// An exporter that cannot reach its backend leaves the backend's metrics out.
func TestAMetricThatLeavesAPageIsMissedForFiveMinutes(t *testing.T) {
	const both, away, missed = "n %d\ng 1", "up 0", "gauge g=0 incomplete; counter n=0 incomplete"
	start := [][2]string{{fmt.Sprintf(both, 100), "gauge g=1; counter n=0 incomplete"}, {fmt.Sprintf(both, 110), "gauge g=1; counter n=10"}}
	gap := slices.Repeat([][2]string{{away, missed}}, 30)
	script{steps: slices.Concat(start, gap, [][2]string{{away, ""}})}.run(t, newRig(t, "g", "n"))
	back := [][2]string{{fmt.Sprintf(both, 150), "gauge g=1; counter n=0 incomplete"}, {fmt.Sprintf(both, 160), "gauge g=1; counter n=10"}}
	script{steps: slices.Concat(start, gap[:3], back)}.run(t, newRig(t, "g", "n"))
}

func TestASeriesThatGrewWhileItsPageLackedItFlagsThoseMinutes(t *testing.T) {
	const other, both = `n{db="a"} 1`, `n{db="a"} 1` + "\n" + `n{db="b"} %d`
	for _, c := range []struct{ last, back, minutes int }{{110, 900, 4}, {110, 110, 0}, {100, 900, 4}} {
		r := newRig(t, "", "n")
		for _, page := range slices.Concat([]string{fmt.Sprintf(both, 100), fmt.Sprintf(both, c.last)}, slices.Repeat([]string{other}, 18), []string{fmt.Sprintf(both, c.back)}) {
			r.step(page)
		}
		if flagged := r.flaggedMinutes(); flagged != c.minutes {
			t.Errorf("a series that goes from 100 to %d, and is back at %d, flags %d minutes, want %d", c.last, c.back, flagged, c.minutes)
		}
	}
}

func TestARestartHidesNoGap(t *testing.T) {
	const other, old = `n{db="a"} 1` + "\n", "\nprocess_start_time_seconds @-900"
	const sinceGap, sinceReturn = "\nprocess_start_time_seconds @15", "\nprocess_start_time_seconds @195"
	for name, c := range map[string]struct {
		beside, gap, back string
		minutes           int
	}{
		"as a metric leaves":        {"", sinceGap, "n 9000" + sinceGap, 4},
		"as a series leaves":        {other, sinceGap, "n 9000" + sinceGap, 4},
		"as a metric returns":       {"", old, "n 9000" + sinceReturn, 4},
		"as a series returns":       {other, old, "n 9000" + sinceReturn, 4},
		"with an old _created":      {other, old, "n 9000\nn_created @-900" + sinceReturn, 4},
		"it stood still":            {other, old, "n 110" + sinceReturn, 0},
		"a new process's first use": {other, sinceGap, "n 3" + sinceGap, 0},
		"a backend's dated total":   {other, old, "n 200000\nn_created @193" + sinceReturn, 4},
		"a first use at the scrape": {other, sinceGap, "n 111\nn_created @200" + sinceGap, 0},
		"a busy first use":          {other, sinceGap, "n 900\nn_created @195" + sinceGap, 0},
	} {
		r := newRig(t, "", "n")
		for _, page := range slices.Concat([]string{"n 100" + old, "n 110" + old}, slices.Repeat([]string{c.gap}, 18), []string{c.back}) {
			r.step(c.beside + page)
		}
		if got := r.flaggedMinutes(); got != c.minutes {
			t.Errorf("%s: %d minutes are flagged, want %d", name, got, c.minutes)
		}
	}
}

// flaggedByGap returns the minutes that are flagged if a page comes twice, another for three minutes, and then a third.
func flaggedByGap(t *testing.T, before, gap, back string) int {
	r := newRig(t, "", "n")
	for _, page := range slices.Concat([]string{before, before}, slices.Repeat([]string{gap}, 18), []string{back}) {
		r.step(page)
	}
	return r.flaggedMinutes()
}

const beforeDeploy, afterDeploy = "\nprocess_start_time_seconds @-900", "\nprocess_start_time_seconds @15"

func TestAFirstUseIsNoGapIfItsMetricBeganAnew(t *testing.T) {
	const after = `n{code="200"} 3` + afterDeploy
	for back, want := range map[string]int{"n 2\n": 0, "n 5000000\n": 4} {
		if got := flaggedByGap(t, "n 1\n"+`n{code="200"} 500`+beforeDeploy, after, back+after); got != want {
			t.Errorf("%q flags %d minutes, want %d", back, got, want)
		}
	}
}

func TestAFirstUseIsNoGapThoughNothingShowsIt(t *testing.T) {
	known.Bug(t, "A series' first use after a deploy can flag the minutes before it", "4 minutes are flagged", func(t *testing.T) {
		if got := flaggedByGap(t, "n 1"+beforeDeploy, afterDeploy, "n 2"+afterDeploy); got != 0 {
			t.Errorf("%d minutes are flagged", got)
		}
	})
}

func TestASeriesThatIsDatedAtEachScrapeHidesNoGap(t *testing.T) {
	r := newRig(t, "", "n")
	for _, page := range slices.Concat([]string{"n 100\nn_created @0", "n 110\nn_created @10"}, slices.Repeat([]string{"up 0"}, 18), []string{"n 900\nn_created @200"}) {
		r.step(page)
	}
	if got := r.flaggedMinutes(); got != 4 {
		t.Errorf("%d minutes are flagged, want 4", got)
	}
}

func (r *rig) flaggedMinutes() (n int) {
	for _, minute := range r.sink.Dated() {
		n += min(minute.Metrics[0].Incomplete, 1)
	}
	return n
}

func TestAMetricThatStoodStillIsMissedUntilFiveMinutesAfterItGrew(t *testing.T) {
	start := [][2]string{{"n 100", "counter n=0 incomplete"}, {"n 110", "counter n=10"}}
	still, gap := [][2]string{{"n 110", "counter n=0"}}, [][2]string{{"up 0", "counter n=0 incomplete"}}
	script{steps: slices.Concat(start, slices.Repeat(still, 9), slices.Repeat(gap, 20), [][2]string{{"up 0", ""}})}.run(t, newRig(t, "", "n"))
}

func TestASeriesThatAPageHidesIsMissedAfterItsFirstEpoch(t *testing.T) {
	known.Bug(t, "A series that a scraped page hides flags only one live answer", `counter n=0"`, func(t *testing.T) {
		const other, both, missed = `n{db="a"} 1`, `n{db="a"} 1` + "\n" + `n{db="b"} `, "counter n=0 incomplete"
		script{steps: [][2]string{{both + "100", missed}, {both + "110", "counter n=10"}, {other, missed}, {other, missed}, {both + "140", missed}}}.run(t, newRig(t, "", "n"))
	})
}
