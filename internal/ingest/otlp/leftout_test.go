package otlp

import (
	"fmt"
	"testing"
)

// playGauge has a process report every 30 s. The function gives the values of the ith report's series by name, and starts says how they are dated.
// Each epoch must have the sum of the newest report, or be flagged.
func playGauge(t *testing.T, starts string, restarts int, values func(i int) map[string]int) {
	t.Helper()
	s, sums := script{}, map[int]float64{}
	s.report("a", 33, 400, 30, func(at int) []string {
		var points []string
		for name, value := range values(at / 30) {
			start := map[string]int{"none": at, "process": 3, "last report": at - 30}[starts]
			text := point(start, at, valued(value, "job", name))
			if name == "web" && starts == "none" { // Each point is dated by itself.
				text = fmt.Sprintf(`{"timeUnixNano": "%d000000007", %s}`, begin+at, valued(value, "job", name))
			}
			points, sums[at/30] = append(points, text), sums[at/30]+float64(value)
		}
		return []string{metric("g", "gauge", 0, points...)}
	})
	s.restart(restarts, func(*Config) {})
	s.play(400).each(60, "g", func(opens int, value float64, flagged bool) {
		if !flagged && value != sums[opens/30] {
			t.Errorf("at %d s g is %v with no flag, want %v", opens, value, sums[opens/30])
		}
	})
}

func TestAGaugesSeriesThatComesAndGoesIsFlaggedWhileItIsLeftOut(t *testing.T) {
	for _, starts := range []string{"none", "process", "last report"} {
		for _, every := range []int{2, 3} {
			for _, restarts := range []int{245, 275, 305, 999} {
				t.Run(fmt.Sprintln(starts, every, restarts), func(t *testing.T) {
					playGauge(t, starts, restarts, func(i int) map[string]int {
						if i%every == 0 {
							return map[string]int{"web": 10, "cron": 1000}
						}
						return map[string]int{"web": 10}
					})
				})
			}
		}
	}
}

func TestAProcessesGaugeSeriesThatTakeTurnsDoNotAddUp(t *testing.T) {
	for _, names := range []int{2, 100} {
		playGauge(t, "process", 999, func(i int) map[string]int { return map[string]int{fmt.Sprint(i % names): 10} })
	}
}

func TestWorkersWithGaugeSeriesOfTheirOwnLeaveNoneOut(t *testing.T) {
	s := script{}
	for _, start := range []int{2, 19} {
		s.report("", start+30, 400, 30, func(at int) []string {
			return []string{metric("g", "gauge", 0, point(start, at, valued(7, "pid", fmt.Sprint(start))))}
		})
	}
	s.restart(205, func(*Config) {})
	s.play(400).wantRight(t, 230, "g", 14)
}

func TestAGaugeWhosePartsAreDatedApartLeavesNoneOut(t *testing.T) {
	s := script{}
	for part := range 3 {
		s.report("a", 33+part, 400, 30, func(at int) []string {
			return []string{metric("g", "gauge", 0, point(3, at, valued(10, "disk", fmt.Sprint(part))))}
		})
	}
	s.play(400).wantRight(t, 70, "g", 30)
}
