package endtoend

import (
	"math"
	"slices"
	"testing"

	"peerstat/api"
)

func TestReadingsThatNeverLeaveTheirWriterAreFlagged(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	answers := a.answersOf(t, func() {
		a.expect(t, "record beside=1 negative+=-5", nil, 2, "whole number")
		a.expect(t, "record lowered-=5", nil, 2, "cannot go down")
		a.expect(t, "record mislabelled=1 --label q", nil, 2, "NAME=VALUE")
		if _, err := a.client.Record(t.Context(), api.Readings{Gauges: map[string]float64{"nan": math.NaN()}}); err == nil {
			t.Error("NaN was taken")
		}
	})
	for _, name := range []string{"beside", "negative", "lowered", "mislabelled", "nan"} {
		if !slices.ContainsFunc(answers, func(a api.Answer) bool { return a.Gauges[name].Incomplete+a.Counters[name].Incomplete > 0 }) {
			t.Errorf("%s is not flagged: %+v", name, answers)
		}
	}
}

func TestAWriteThatIsTooLargeTakesTheNodeOutOfItsMetricsCoverage(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	a.startFeeder(t, "ms")
	answers := a.answersOf(t, func() {
		if _, err := a.client.Record(t.Context(), api.Readings{Distributions: map[string][]float64{"ms": make([]float64, api.MaxBody/2)}}); err == nil {
			t.Error("it was taken")
		}
	})
	i := slices.IndexFunc(answers, func(a api.Answer) bool { return a.Incomplete > 0 })
	if i < 0 || answers[i].Counters["lines"].Incomplete != 1 || answers[i].Counters["lines"].Coverage != 0 {
		t.Errorf("the answers are %+v", answers)
	}
}
