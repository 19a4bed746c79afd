package query

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
)

var extra = []string{"epoch", "wait", "after", "min_coverage", "coverage_of", "region_counts", "own", "limit"}

func TestQueriesAsPeopleWriteThem(t *testing.T) {
	const want = `[route a,b] true status=~"5..",route!="/" 10 5m0s [250 1000]`
	for _, raw := range []string{
		`by=region,route,"a,b"&match=status=~"5..",route!="/"&top=10&window=5m&le=250,1000`,
		`by=route,+region&by="a,b",route&match={status=~'5..'}&match=route!="/"&top=10&window=300s&le=250&le=1e3&_=1`,
	} {
		q, err := Parse(raw)
		if got := fmt.Sprint(q.By, q.ByRegion, q.Match, q.Top, q.Window, q.Limits); err != nil || got != want {
			t.Errorf("%s: got %s, %v", raw, got, err)
		}
	}
}

var badQueries = map[string]string{
	"by=": "labels", "by=a+b": "commas", "by=le": "exported_le", "top=0&by=a": "from 1", "top=1": "by=", "top=1&by=region": "by=",
	"window=5": "unit", "window=36d": "35d", "window=61m&settled=false": "1h", "window=1m&own=true": "exclude", "le=Inf": "finite", "le=250ms": "number",
	"coverage_of=all": "counted", "match=a=b": "quotes", "tail=p99": "by=", "by=a&sort=slow": "or tail", `match=__name__="m"`: "metric=",
	"le=1" + strings.Repeat(",1", maxNumbers): "too many", "match=" + url.QueryEscape(`a=~"`+strings.Repeat("x{999}", 20)+`"`): "too large",
}

func TestBadQueriesNameTheCause(t *testing.T) {
	for raw, cause := range badQueries {
		if _, err := Parse(raw, extra...); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.40s: got %v, want an error with %q", raw, err, cause)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(`epoch=1&q=0.5,0.99&wait=15s&min_coverage=.9&metric=a,b&by=region,a&limit=3&match=a=~"b"`)
	f.Add("after=2&q=NaN&region_counts=true")
	for raw := range badQueries {
		f.Add(raw)
	}
	f.Fuzz(func(t *testing.T, raw string) {
		q, err := Parse(raw, extra...)
		if err != nil {
			return
		}
		for _, v := range append(q.Quantiles, q.MinCoverage) {
			if !(v >= 0 && v <= 1) {
				t.Fatalf("%q gave %v", raw, v)
			}
		}
		if q.Window < 0 || q.Window > MaxWindow || q.Top < 0 || len(q.By) > maxBy || q.Match.Size() > maxMatchBytes {
			t.Fatalf("%q gave %+v", raw, q)
		}
	})
}
