package check

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/lab/scenario"
)

// Three of five nodes restart cleanly, one after another.
func TestOnlyLossesThatComeTogetherExcuseALostQuorum(t *testing.T) {
	for name, c := range map[string]struct {
		gap     time.Duration
		links   []scenario.LinkFault
		excuses bool
	}{
		"at once":             {0, nil, true},
		"far apart":           {2 * time.Minute, nil, false},
		"far apart, in a cut": {2 * time.Minute, []scenario.LinkFault{scenario.Cut(scenario.Nodes(3), scenario.Span{To: time.Hour})}, true},
	} {
		s := &scenario.Scenario{Epoch: 10 * time.Second, Links: c.links}
		rec := &Record{Scenario: s}
		for node := range 5 {
			p := &Process{Node: node, Ended: clock.Never}
			if rec.Processes = append(rec.Processes, p); node < 3 {
				p.Quitting = 2*time.Minute + time.Duration(node)*c.gap
				p.Ended = p.Quitting + time.Second
				rec.Processes = append(rec.Processes, &Process{Node: node, Started: p.Ended + time.Second, Ended: clock.Never})
			}
		}
		if got := (settledCheck{epochCheck: &epochCheck{checker: &checker{s: s, rec: rec}}}).hasLostHalf(); got != c.excuses {
			t.Errorf("%s: it is excused: %v, want %v", name, got, c.excuses)
		}
	}
}
