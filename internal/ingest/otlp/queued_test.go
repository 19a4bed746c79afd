package otlp

import (
	"fmt"
	"math"
	"testing"
)

// The sender counts 10 a second, and keeps its reports in a queue while the agent is away.
func TestReportsThatWaitedOutAnOutageReachTheirOwnMinutes(t *testing.T) {
	const gone, back = 65, 215
	for _, c := range []struct {
		interval, behind int
		isDelta, crashes bool
	}{{2, 0, true, true}, {10, 0, true, true}, {10, 0, false, true}, {2, 0, true, false}, {10, 0, false, false}, {10, 100, true, false}, {2, 100, false, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s := script{}
			var state []byte
			s.do(gone, func(r *rig) {
				r.stop()
				state = r.State()
				r.start()
			})
			s.do(back, func(r *rig) {
				if r.start(); !c.crashes {
					r.Resume(state)
				}
			})
			for at := 1 + c.interval; at < 360; at += c.interval {
				date, arrives := at-c.behind, at
				if gone <= at && at < back+10 {
					arrives = back + 10
				}
				text := oldSum("n", date)
				if c.isDelta {
					text = metric("n", "sum", 1, point(date-c.interval, date, valued(10*c.interval)))
				}
				s.post(arrives, request("a", text))
			}
			s.wantEvenMinutes(t)
		})
	}
}

// The sender collects nothing while it retries, so its next delta spans the outage.
func TestADeltaThatSpansAnOutageReachesItsOwnMinutes(t *testing.T) {
	s := script{}
	delta := func(arrives, from, to int) {
		s.post(arrives, request("a", metric("n", "sum", 1, point(from, to, valued(10*(to-from))))))
	}
	s.do(215, (*rig).start)
	delta(221, 51, 61)
	delta(221, 61, 221)
	for at := 231; at < 360; at += 10 {
		delta(at, at-10, at)
	}
	s.wantEvenMinutes(t)
}

func (s script) wantEvenMinutes(t *testing.T) {
	t.Helper()
	_, minutes := s.playAndSettle(360)
	for _, minute := range minutes[1:5] {
		if math.Abs(minute-600) > 200 {
			t.Fatalf("the minutes have %v", minutes)
		}
	}
}
