package follow

import (
	"strings"
	"testing"
	"time"
)

func TestSignsOfABuffer(t *testing.T) {
	start := time.Date(2027, 1, 5, 10, 0, 0, 0, time.UTC)
	dated := func(layout string, seconds ...int) (text string) {
		for _, s := range seconds {
			text += start.Add(time.Duration(s)*time.Second).In(time.FixedZone("", 3600)).Format(layout) + " 41.7\n"
		}
		return text
	}
	const common = "[02/Jan/2006:15:04:05 -0700]"
	type step struct {
		second     int
		text, sign string
	}
	for name, steps := range map[string][]step{
		"prompt after a silence":    {{9, dated(common, 8, 9, 9), ""}, {20, "", ""}},
		"one slow request":          {{9, dated(common, 2, 9), ""}},
		"slow requests, no silence": {{1, "1\n", ""}, {2, "1\n", ""}, {3, dated(common, 0, 0), ""}},
		"dates of another day":      {{9, dated(common, -90000, -90000), ""}},
		"JSON":                      {{9, dated(`{"t":"`+time.RFC3339Nano+`"}`, 2, 3), heldDates}},
		"HAProxy's slow requests":   {{9, dated("[02/Jan/2006:15:04:05.000 -0700] web app/s1 0/0/0/7000/7000 200", 2, 2), ""}, {20, "", ""}},
		"HAProxy's slow handshakes": {{9, dated("[02/Jan/2006:15:04:05.000 -0700] web/1: Timeout", 2, 2), ""}},
		"HAProxy behind a buffer":   {{9, dated("[02/Jan/2006:15:04:05.000 -0700] web app/s1 0/0/+15 200", 2, 2), heldDates}},
		"flushed every 5 s, until the buffer is turned off": {
			{5, dated(common, 1, 2, 4), heldDates}, {5, dated(common, 5), heldDates}, {8, "", heldDates},
			{11, dated(common, 6), heldDates}, {12, dated(common, 12), ""},
		},
		"blocks": {
			{1, strings.Repeat("7\n", block/2), ""}, {1, "", ""}, {2, "", heldBlocks}, {9, "", heldBlocks}, {9, "7\n", ""}, {20, "", ""},
		},
		"a burst that is no block": {{1, strings.Repeat("7\n", block+1), ""}, {9, "", ""}},
	} {
		w := writer{heard: start}
		for i, s := range steps {
			if got := w.holds(int64(len(s.text)), []byte(s.text), start.Add(time.Duration(s.second)*time.Second)); got != s.sign {
				t.Errorf("%s, step %d: got %q, want %q", name, i, got, s.sign)
			}
		}
	}
}

func TestADatesZoneIsObeyedInEverySpelling(t *testing.T) {
	want := time.Date(2027, 1, 9, 10, 0, 0, 0, time.UTC)
	for _, clock := range []string{
		"12:00:00,000+02:00", "12:00:00,000 +0200", "12:00:00.000+02", "12:00:00 GMT+0200", "12:00:00 UTC +02:00",
		"18:00:00 GMT+8", "06:30:00 UTC-3:30", "10:00:00,000Z", "10:00:00 UTC", "10:00:00.000 GMT", "10:00:00 +0000 UTC",
	} {
		at := DateOf([]byte("[2027-01-09 " + clock + "] served"))
		if isLocal := at.Location() == time.Local && !strings.Contains(clock, "+"); !at.Equal(want) || isLocal {
			t.Errorf("%s is read as %v, in %v", clock, at, at.Location())
		}
	}
}
