package config

import (
	"fmt"
	"strings"
	"testing"

	"peerstat/internal/protocol/limit"
	"peerstat/internal/testtool"
)

func TestAnOverrideKeepsWhatItDoesNotName(t *testing.T) {
	f, err := Parse("f", []byte(`
limits:
- overrides:
    acme: &gold {rate: 600/m}
    010: {<<: *gold, quota: unlimited}
  name: api
  rate: 50/s
  quota: 1e6
  per: month
  tz: Asia/Kolkata
`))
	testtool.Must(t, err)
	r := f.Limits[0]
	want := fmt.Sprint(limit.Plan{Rate: 50, Quota: 1e6}, map[string]limit.Plan{"acme": {Rate: 10, Quota: 1e6}, "010": {Rate: 10, Quota: limit.Unlimited}})
	if got := fmt.Sprint(r.Plan, r.Overrides); got != want || r.Per != "month" || r.Zone.String() != "Asia/Kolkata" {
		t.Errorf("the limit is %+v", r)
	}
}

func TestABadLimitIsRefusedWithItsLine(t *testing.T) {
	const api = "limits:\n- name: api\n  "
	for text, want := range map[string]string{
		api + "rate: 50":                                  "line 3: rate:",
		api + "rate: 50/h":                                "use a quota",
		api + "rate: -1/s":                                "from 1/m",
		api + "rate: NaN/s":                               "from 1/m",
		api + "rate:":                                     "line 3: rate: the value is missing",
		api + "quota: 1.5":                                "whole number",
		api + "quota: 100/day":                            "its period goes in per",
		api + "quota: 100":                                "add per",
		api + "record: true":                              "needs a rate",
		api + "burst: 5":                                  `line 3: "burst" is no key of a limit`,
		api + "rate: 1/s\n  per: day":                     "no quota",
		api + "quota: 1\n  per: year":                     "line 4: per:",
		api + "quota: 1\n  per: day\n  tz: Local":         "line 5: tz:",
		api + "rate: 1/s\n  overrides: {a: {quota: 5}}":   "add per",
		api + "rate: 1/s\n  overrides: {a: 5/s}":          `line 4: a: want "name: value"`,
		api + "rate: 1/s\n  overrides: {'': {rate: 5/s}}": "the key is empty",
		api + "rate: 1/s\n- {name: api, rate: 2/s}":       "line 4: there is already",
		"limits: [{name: 'a b', rate: 1/s}]":              "letters",
		"limits: [{rate: 1/s}]":                           "name must be",
		"limits: [api]":                                   `want "name: value"`,
		"limits: {api: {rate: 1/s}}":                      "want a list",
	} {
		if _, err := Parse("f", []byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}
