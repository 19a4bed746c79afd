package otlp

import (
	"fmt"
	"slices"
	"testing"
)

// withStatus returns the point of a total that has grown at a rate since a time. Its attribute's value is given as JSON.
func withStatus(value string, start, since, at, rate int) string {
	return point(start, at, fmt.Sprintf(`"asInt": %d, "attributes": [{"key": "status", "value": {%s}}]`, rate*(at-since), value))
}

// inAnyOrder returns a sum whose points change places from one report to the next.
func inAnyOrder(turn int, points ...string) []string {
	if turn%2 == 1 {
		slices.Reverse(points)
	}
	return []string{metric("n", "sum", 2, points...)}
}

const asNumber, asText = `"intValue": "200"`, `"stringValue": "200"`

func TestSeriesThatDifferOnlyInTypeAllCount(t *testing.T) {
	for _, twins := range [][2]string{
		{asNumber, asText}, {asNumber, `"doubleValue": 200`}, {`"boolValue": true`, `"stringValue": "true"`}, {``, `"stringValue": ""`},
		{`"arrayValue": {"values": [{` + asNumber + `}]}`, `"arrayValue": {"values": [{"doubleValue": 200}]}`},
	} {
		for _, rate := range []int{3, 5} {
			for _, start := range []int{3, 4} {
				t.Run(fmt.Sprint(twins, rate, start), func(t *testing.T) {
					s := script{}
					s.report("a", 63, 600, 60, func(at int) []string {
						return inAnyOrder(at/60, withStatus(twins[0], 3, 3, at, rate), withStatus(twins[1], start, 3, at, 10-rate))
					})
					s.restartFromDisk(301, false)
					epochs := s.play(600)
					epochs.wantRightOrFlagged(t, 60, "n", 100)
					epochs.wantRight(t, 320, "n", 100)
					if total := epochs.total("n"); total != 5400 {
						t.Errorf("the epochs add up to %v", total)
					}
				})
			}
		}
	}
}

func TestATwinThatAppearsLaterTakesNoOtherTotal(t *testing.T) {
	for turn := range 2 {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(turn, restarts), func(t *testing.T) {
				s := script{}
				s.report("a", 63, 183, 60, func(at int) []string { return inAnyOrder(0, withStatus(asNumber, 3, 3, at, 10)) })
				s.report("a", 243, 1500, 60, func(at int) []string {
					return inAnyOrder(turn+at/60, withStatus(asNumber, 3, 3, at, 10), withStatus(asText, 3, 183, at, 10))
				})
				if restarts {
					s.restartFromDisk(241, false)
				}
				epochs := s.play(1500)
				epochs.wantNeverAbove(t, "n", 200)
				epochs.wantRightOrFlagged(t, 240, "n", 200)
				epochs.wantRight(t, map[bool]int{false: 240, true: 1440}[restarts], "n", 200)
			})
		}
	}
}

func TestSeriesThatNothingTellsApartAreFlaggedInEveryEpoch(t *testing.T) {
	for name, reports := range map[string]func(at int) [][]string{
		"unequal totals": func(at int) [][]string {
			return [][]string{inAnyOrder(0, withStatus(asText, 3, 3, at, 3), withStatus(asText, 3, 3, at, 7))}
		},
		"equal totals": func(at int) [][]string {
			return [][]string{inAnyOrder(0, withStatus(asText, 3, 3, at, 5), withStatus(asText, 3, 3, at, 5))}
		},
		"two requests": func(at int) [][]string {
			return [][]string{inAnyOrder(0, withStatus(asText, 3, 3, at, 3)), inAnyOrder(0, withStatus(asText, 3, 3, at, 7))}
		},
		"gauges": func(at int) [][]string {
			return [][]string{{metric("n", "gauge", 0, point(3, at, valued(50)), point(3, at, valued(50)))}}
		},
		"observed gauges of two types": func(at int) [][]string {
			return [][]string{{metric("n", "gauge", 0, withStatus(asText, at, at-1, at, 50), withStatus(asNumber, at, at-1, at, 50))}}
		},
		"gauges of two types": func(at int) [][]string {
			return [][]string{{metric("n", "gauge", 0, withStatus(asText, 3, at-1, at, 50), withStatus(asNumber, 3, at-1, at, 50))}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := script{}
			for at := 63; at < 400; at += 60 {
				for i, metrics := range reports(at) {
					s.post(at+i, request("a", metrics...))
				}
			}
			from := 60
			if name == "observed gauges of two types" { // With no start time, its first report may be a job's only one.
				from = 120
			}
			s.play(400).wantRightOrFlagged(t, from, "n", 100)
		})
	}
}

func TestADeltaOfUnknownStartIsFlaggedUntilTheNextReport(t *testing.T) {
	for _, interval := range []int{3, 30, 60, 200} {
		t.Run(fmt.Sprint(interval), func(t *testing.T) {
			first, s := 20+interval, withOtherService(700)
			s.report("a", first, 700, interval, func(at int) []string {
				start := map[bool]int{true: at, false: at - interval}[at == first]
				return []string{metric("n", "sum", 1, point(start, at, valued(10*interval))), metric("other", "sum", 1, point(at-interval, at, valued(interval)))}
			})
			epochs := s.play(700)
			epochs.wantRightOrFlagged(t, first/10*10, "n", 200)
			epochs.wantRight(t, 500, "n", 200)
		})
	}
}

// An SDK dates a series so if its first event comes in the millisecond of the report.
func TestASingleEventOfUnknownStartIsNotFlagged(t *testing.T) {
	s := withOtherService(100)
	s.post(35, request("a", metric("n", "sum", 1, point(35, 35, valued(1)))))
	s.play(100).wantRight(t, 10, "n", 100)
}

func TestAHandlerThatFlushesAtOnceIsSoonWhole(t *testing.T) {
	s := script{}
	s.report("a", 1, 200, 1, func(at int) []string { return []string{metric("n", "sum", 1, point(at, at, valued(5)))} })
	s.play(200).wantRight(t, 20, "n", 50)
}

func TestTheFirstDeltasOfWorkersThatOnlyObserveAreFlagged(t *testing.T) {
	s := withOtherService(200)
	for first := 65; first < 69; first++ {
		s.post(first, request("", metric("n", "sum", 1, point(first, first, valued(600)))))
	}
	s.play(120).wantRightOrFlagged(t, 60, "n", 500)
}
