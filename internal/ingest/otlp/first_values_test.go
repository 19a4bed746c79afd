package otlp

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// loggedRig keeps what windows would have.
type loggedRig struct {
	*rig
	log *books
	// rejected has the places of the reports whose replies rejected a point.
	rejected []int
	reports  int
}

func newLoggedRig() *loggedRig {
	r := &loggedRig{rig: newRig()}
	r.log = &books{Sink: r.sink}
	r.Receiver = newReceiver(r.cfg, r.log, r.sink.now)
	r.Recover(r.log)
	return r
}

// report sends a request in the next epoch.
func (r *loggedRig) report(instance string, metrics ...string) {
	r.close()
	if reply := r.post(jsonFormat, "", []byte(request(instance, metrics...))); strings.Contains(reply.Body.String(), "rejectedDataPoints") {
		r.rejected = append(r.rejected, r.reports)
	}
	r.reports++
}

func (r *loggedRig) want(t *testing.T, count uint64, rejected ...int) {
	t.Helper()
	for range 3 {
		r.close()
	}
	if r.log.n != count || !slices.Equal(r.rejected, rejected) {
		t.Errorf("it counts %d and rejects in reports %v, want %d and %v", r.log.n, r.rejected, count, rejected)
	}
}

func sumOf(name string, temporality, start, at, value int) string {
	return metric(name, "sum", temporality, point(start, at, fmt.Sprint(`"asInt": `, value)))
}

func TestAFirstRiseFromZeroCountsOrIsRejected(t *testing.T) {
	rises := func(by int) *loggedRig {
		r := newLoggedRig()
		for i, total := range []int{0, 0, 0, by, by, 2 * by} {
			r.report("a", sumOf("n", 2, 10, 18+10*i, total))
		}
		return r
	}
	rises(9000).want(t, 18_000)
	rises(5_000_000).want(t, 5_000_000, 3)
}

// An old total in a first delta has the same bytes, and counts too.
func TestALargeFirstDeltaCounts(t *testing.T) {
	for _, start := range []int{10, 18} {
		r := newLoggedRig()
		r.report("a", sumOf("other", 1, 10, 18, 0), sumOf("n", 1, start, 18, 9e9))
		r.want(t, 9e9)
	}
}

func TestLargeDeltasCountIfTheyAreNotAProcesssFirst(t *testing.T) {
	const busy = 50_000_000
	r := newLoggedRig()
	for i := range 4 {
		r.report("older than the agent", sumOf("n", 1, -2+20*i, 18+20*i, busy))
		r.report(fmt.Sprint("a handler that flushes at once ", i), sumOf("n", 1, 28+20*i, 28+20*i, busy))
	}
	r.want(t, 8*busy)
}

// Some SDKs start a series at its first measurement, and send nothing while they are idle. Each burst then looks like a new process.
func TestBurstsOfBytesInDeltasCount(t *testing.T) {
	r := newLoggedRig()
	var sent uint64
	for i, bytes := range []int{5e6, 100, 100, 9e8, 100} {
		r.report("a", sumOf("n", 1, 10+10*i, 18+10*i, bytes))
		sent += uint64(bytes)
	}
	r.want(t, sent)
}

func TestAJobsOnlyDeltaCounts(t *testing.T) {
	r := newLoggedRig()
	r.close()
	r.post(jsonFormat, "", []byte(strings.Replace(request("true", sumOf("n", 1, 10, 18, 9e9)), "service.instance.id", "peerstat.job", 1)))
	r.want(t, 9e9)
}

func TestAnEqualDeltaIsRejectedUnlessItIsSurelyARetry(t *testing.T) {
	for instance, rejected := range map[string][]int{"a": nil, "": {1}} {
		r := newLoggedRig()
		r.report(instance, sumOf("n", 1, 8, 18, 7))
		r.report(instance, sumOf("n", 1, 8, 18, 7))
		r.want(t, 7, rejected...)
	}
}

func TestAMetricThatIsNewSinceACrashCountsFromZero(t *testing.T) {
	for name, c := range map[string]struct {
		reports int
		dropped []string
		value   int
		want    uint64
	}{
		"new":                                 {2, nil, 100, 100},
		"too large to be new":                 {2, nil, 5e6, 0},
		"dropped until the crash":             {2, []string{"n"}, 100, 0},
		"perhaps in a part of a first report": {1, nil, 100, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newLoggedRig()
			wide := r.cfg
			r.cfg.Rules.Drop = slices.Concat(wide.Rules.Drop, c.dropped)
			for i := range c.reports {
				r.report("a", sumOf("other", 2, 10, 18+10*i, 0))
			}
			r.close()
			at := 28 + 10*c.reports
			for range 2 {
				r.Receiver = newReceiver(wide, r.log, r.sink.now)
				r.Recover(r.log)
				r.report("a", sumOf("n", 2, 10, at, c.value), sumOf("other", 2, 10, at, 0))
			}
			r.want(t, c.want)
		})
	}
}

func TestANewSeriesCountsHoweverItsReportIsSplit(t *testing.T) {
	const newIn = 4
	for _, ownStart := range []bool{false, true} {
		for name, c := range map[string]struct {
			parts [][]string
			later []string
			want  uint64
		}{
			"in one request":         {[][]string{{"503", "200", "404"}}, []string{"503", "200", "404"}, 500},
			"before an old series":   {[][]string{{"503", "200"}, {"404"}}, []string{"503", "200", "404"}, 500},
			"first of three parts":   {[][]string{{"503"}, {"200"}, {"404"}}, []string{"503", "200", "404"}, 500},
			"with another part lost": {[][]string{{"503", "200"}}, []string{"503", "200", "404"}, 500},
			// It cannot be told from that series under new attributes.
			"but not as an old one ends": {[][]string{{"503", "200"}}, []string{"503", "200"}, 0},
			"nor if they take turns":     {[][]string{{"503", "200"}}, []string{"404", "200"}, 0},
		} {
			t.Run(fmt.Sprint(name, ", own start ", ownStart), func(t *testing.T) {
				r := newLoggedRig()
				for i := range 12 {
					parts := [][]string{{"200", "404"}}
					if i == newIn {
						parts = c.parts
					} else if i > newIn {
						parts = [][]string{c.later}
					}
					r.close()
					for _, statuses := range parts {
						var points []string
						for _, status := range statuses {
							start := 10
							if status == "503" && ownStart {
								start = 9 + 10*newIn
							}
							value := map[string]int{"200": 100 * (i + 1), "404": 3, "503": 500}[status]
							points = append(points, point(start, 18+10*i, fmt.Sprintf(`"attributes": [{"key": "status", "value": {"stringValue": %q}}], "asInt": %d`, status, value)))
						}
						r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 2, points...))))
					}
				}
				r.want(t, 1203+c.want)
			})
		}
	}
}

func TestARelabelledTotalCountsOnceWhenAnotherTakesItsAttributes(t *testing.T) {
	r := newLoggedRig()
	for i := range 10 {
		route := func(name string, value int) string {
			return point(10, 18+10*i, fmt.Sprintf(`"attributes": [{"key": "route", "value": {"stringValue": %q}}], "asInt": %d`, name, value))
		}
		points := []string{route("a", 100*(i+1))}
		if i >= 4 {
			points = []string{route("b", 100*(i+1))}
		}
		if i >= 5 {
			points = append(points, route("a", i-4))
		}
		r.report("a", metric("n", "sum", 2, points...))
	}
	for range 3 {
		r.close()
	}
	if r.log.n < 900 || r.log.n > 1005 {
		t.Errorf("it counts %d of 1,005, of which one report's growth cannot be known", r.log.n)
	}
}
