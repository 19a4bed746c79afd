package query

import (
	"errors"
	"testing"
	"time"

	"peerstat/internal/protocol/settle"
)

func at(t *testing.T, text string) time.Duration {
	t.Helper()
	when, err := time.Parse(time.RFC3339, "2027-"+text+"Z")
	if err != nil {
		t.Fatal(err)
	}
	return time.Duration(when.UnixNano())
}

const present = "03-10T12:34:50"

func TestWhereAWindowEnds(t *testing.T) {
	for end, want := range map[string]string{
		"minute": "03-10T12:34:00", "hour": "03-10T12:00:00", "day": "03-10T00:00:00", "-90m": "03-10T11:04:00", "-1d": "03-09T12:00:00",
		"2027-03-10T11:07:30Z": "03-10T11:07:00", "2027-03-10T13:07:00+02:00": "03-10T11:07:00", "2027-03-01T05:00:00Z": "03-01T05:00:00",
		"1804676820": "03-10T11:07:00", "2027-03-01T05:10:00Z": "", "-36d": "",
	} {
		q, err := Parse("window=1w&end="+end, "end")
		if err != nil {
			t.Fatal(err)
		}
		if got, err := q.End.Until(at(t, present)); want == "" && !errors.Is(err, ErrSpan) || want != "" && got != at(t, want) {
			t.Errorf("%s is %v (%v)", end, time.Unix(0, int64(got)).UTC(), err)
		}
	}
	for _, bad := range []string{"end=minute", "window=1m&end=now", "window=1m&end=0", "window=1m&end=1804676820000", "window=1m&end=minute&epoch=5", "step=90s", "step=1m&settled=false"} {
		if _, err := Parse(bad, "end", "epoch", "step"); err == nil {
			t.Errorf("%s is taken", bad)
		}
	}
}

func TestTheSpanOfAHistoryBySteps(t *testing.T) {
	for raw, want := range map[string][]string{
		"step=1m":                       {"03-10T11:34:00", "03-10T12:34:00"},
		"step=1m&window=6h":             {"03-10T06:34:00", "03-10T12:34:00"},
		"step=5m&window=12m":            {"03-10T12:15:00", "03-10T12:30:00"},
		"step=1m&limit=999999999999999": {"03-10T06:34:00", "03-10T12:34:00"},
		"step=1h&window=2d&limit=3":     {"03-10T09:00:00", "03-10T12:00:00"},
		"step=1h&window=1d&end=day":     {"03-09T00:00:00", "03-10T00:00:00"},
		"step=1d":                       {"02-03T00:00:00", "03-10T00:00:00"},
		"step=100m":                     {"03-10T07:00:00", "03-10T12:00:00"}, // The step before would lack the minutes up to 06:00.
		"step=1m&window=7h":             nil,
		"step=1m&end=day":               nil,
	} {
		q, err := Parse(raw, "step", "end", "limit")
		if err != nil {
			t.Fatal(err)
		}
		if from, to, err := q.Steps(at(t, present)); want == nil && !errors.Is(err, ErrSpan) || want != nil && (from != at(t, want[0]) || to != at(t, want[1])) {
			t.Errorf("%s spans %v to %v (%v)", raw, time.Unix(0, int64(from)).UTC(), time.Unix(0, int64(to)).UTC(), err)
		}
	}
}

func TestQueriesReachAsFarAsRowsAreKept(t *testing.T) {
	if MaxWindow != settle.HistoryFor || minutesFor != settle.MinutesFor {
		t.Fail()
	}
}
