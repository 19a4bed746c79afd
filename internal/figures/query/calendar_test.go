package query

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func parseCalendar(raw string) (Query, error) {
	return Parse(raw, "start", "end", "month", "tz", "step", "limit", "epoch", "own")
}

// New York's clocks went forward on the 14th, and Havana's skipped that day's midnight.
const afterTheChange = "03-15T12:34:50"

func TestTheBoundsOfCalendarWindows(t *testing.T) {
	for raw, want := range map[string][2]string{
		"window=1d&end=day&tz=Asia/Kolkata":            {"03-13T18:30", "03-14T18:30"},
		"window=1d&end=day&tz=Asia/Kathmandu":          {"03-13T18:15", "03-14T18:15"},
		"window=1d&end=day&tz=America/New_York":        {"03-14T05:00", "03-15T04:00"},
		"window=1d&end=day&tz=America/Havana":          {"03-14T05:00", "03-15T04:00"},
		"window=1d&start=2027-03-13&tz=America/Havana": {"03-13T05:00", "03-14T05:00"},
		"window=1d&end=day&tz=Pacific/Kiritimati":      {"03-14T10:00", "03-15T10:00"},
		"window=1d&end=day&tz=Etc/GMT+5":               {"03-14T05:00", "03-15T05:00"},
		"window=1h&end=hour&tz=Asia/Kolkata":           {"03-15T11:30", "03-15T12:30"},
		"window=1w&end=week&tz=America/St_Johns":       {"03-08T03:30", "03-15T02:30"},
		"window=1d&end=-4m&tz=Asia/Kolkata":            {"03-14T12:00", "03-15T12:30"},
		"month=this&tz=Asia/Kolkata":                   {"02-28T18:30", "03-15T12:34"},
		"month=2027-03":                                {"03-01T00:00", "03-15T12:34"},
		"start=month&end=day&tz=America/New_York":      {"03-01T05:00", "03-15T04:00"},
		"start=day":             {"03-15T00:00", "03-15T12:34"},
		"start=minute":          {"03-15T12:34", "03-15T12:35"},
		"start=-90m&window=90s": {"03-15T11:04", "03-15T11:06"},
		"start=-1d":             {"03-14T12:00", "03-15T12:34"},
		"start=2027-03-01T09:45:20%2B01:00&end=2027-03-02&tz=UTC": {"03-01T08:45", "03-02T00:00"},
	} {
		q, err := parseCalendar(raw)
		if err != nil {
			t.Fatal(raw, err)
		}
		if from, to, err := q.Bounds(at(t, afterTheChange)); err != nil || from != at(t, want[0]+":00") || to != at(t, want[1]+":00") {
			t.Errorf("%s is from %v to %v (%v); want %v", raw, q.inZone(from).UTC(), q.inZone(to).UTC(), err, want)
		}
	}
	q, _ := parseCalendar("month=last&tz=Asia/Kathmandu")
	if from, to, err := q.Bounds(at(t, "03-02T00:00:00")); err != nil || from != at(t, "01-31T18:15:00") || to != at(t, "02-28T18:15:00") {
		t.Errorf("February is from %v to %v (%v)", q.inZone(from), q.inZone(to), err)
	}
}

func TestBadCalendarWindowsNameTheirCause(t *testing.T) {
	for raw, want := range map[string]string{
		"start=day&tz=Mars/Olympus":                       "want a time zone's name",
		"start=day&tz=Local":                              "want a time zone's name",
		"start=day&tz=../../etc/passwd":                   "want a time zone's name",
		"start=day&tz=":                                   "want a time zone's name",
		"start=soon":                                      "want minute, hour, day, week or month",
		"start=2027-02-30":                                "want minute",
		"start=9999-01-01":                                "want minute",
		"month=13":                                        "want this, last",
		"month=0001-01":                                   "want this, last",
		"month=this&window=1d":                            "month gives both ends",
		"month=this&start=day":                            "month gives both ends",
		"start=day&end=hour&window=1h":                    "give two of them",
		"window=1d&tz=UTC":                                "give it with start, end or month",
		"end=day&tz=UTC":                                  "give it with window or start",
		"start=day&epoch=5":                               "take no epoch",
		"start=day&settled=false":                         "take no epoch",
		"start=2027-03-16":                                "starts in the future, at 2027-03-16T00:00:00Z",
		"month=2027-04":                                   "starts in the future",
		"start=day&end=day":                               "not before its end",
		"month=last":                                      "over 35 days ago",
		"start=2027-03-14T10:20:00Z":                      "on a quarter-hour",
		"start=2027-03-14T10:15:00Z&window=20m":           "on a quarter-hour",
		"window=1d&end=2027-03-15T11:52:00Z&tz=UTC":       "on a quarter-hour",
		"start=day&step=1h&tz=Asia/Kolkata":               "2027-03-14T18:30:00Z is none",
		"step=1h&tz=Asia/Kolkata":                         "leave out tz",
		"start=2027-03-13&step=1m&end=2027-03-14&limit=1": "minutes are kept",
	} {
		q, err := parseCalendar(raw)
		if err == nil {
			if _, _, err = q.Bounds(at(t, afterTheChange)); q.Step > 0 {
				_, _, err = q.Steps(at(t, afterTheChange))
			}
			if !errors.Is(err, ErrSpan) {
				t.Errorf("%s gives %v", raw, err)
			}
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v; want %q", raw, err, want)
		}
	}
}

func TestStepsOfDaysFollowTheZone(t *testing.T) {
	now := at(t, afterTheChange)
	for raw, want := range map[string]struct {
		steps int
		last  time.Duration
	}{
		"step=1d&month=this&tz=America/New_York":            {14, 23 * time.Hour},
		"step=1d&tz=Asia/Kolkata":                           {34, day},
		"step=1d&tz=Asia/Kolkata&limit=3":                   {3, day},
		"step=1w&window=2w&tz=America/New_York":             {2, 7*day - time.Hour},
		"step=1d&start=2027-03-12T01:00:00Z&end=day&tz=UTC": {2, day},
	} {
		q, _ := parseCalendar(raw)
		steps, err := q.LocalSteps(now)
		if err != nil || !q.HasLocalSteps() || len(steps) != want.steps {
			t.Fatalf("%s has %d steps (%v); want %d", raw, len(steps), err, want.steps)
		}
		q, _ = parseCalendar("start=day&tz=" + q.Zone.String())
		midnight, _, _ := q.Bounds(now)
		if from, to, err := steps[len(steps)-1].Bounds(now); err != nil || to != midnight || to-from != want.last {
			t.Errorf("the last step of %s is from %v to %v (%v)", raw, q.inZone(from), q.inZone(to), err)
		}
	}
	q, _ := parseCalendar("step=1h&start=day&tz=America/New_York")
	if from, to, err := q.Steps(now); err != nil || from != at(t, "03-15T04:00:00") || to != at(t, "03-15T12:00:00") {
		t.Errorf("today's hours are from %v to %v (%v)", q.inZone(from), q.inZone(to), err)
	}
}
