//go:build linux

package agent

import (
	"testing"

	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
)

// The fleet's size stays the same throughout.
func TestStateIsSavedAsSoonAsNodesAreBack(t *testing.T) {
	t.Parallel()
	type fleet struct{ counted, stopping, stopped, voteless int }
	whole := fleet{counted: 5}
	for name, c := range map[string]struct {
		before fleet
		saves  bool
	}{
		"from a stop":            {fleet{counted: 3, stopped: 2}, true},
		"from a brief stop":      {fleet{counted: 5, stopping: 2}, true},
		"from a long silence":    {fleet{counted: 3, voteless: 2}, true},
		"from one missed answer": {fleet{counted: 3}, false},
		"nobody was away":        {whole, false},
	} {
		t.Run(name, func(t *testing.T) {
			a := prepare(t, Config{Name: "a", Bind: "127.0.0.1:0"})
			savesAfter := func(f fleet) bool {
				a.mu.Lock()
				defer a.mu.Unlock()
				a.saver.outdated = make(chan struct{}, 1)
				output{a}.Answer(node.Answer{Final: true, Repeat: true, Total: total.NewWithCensus(
					&summary.Summary{Head: summary.Head{Counted: f.counted}},
					[]total.Region{{Name: "iad", Counted: f.counted, Stopping: f.stopping}},
					[]total.Count{{Name: "iad", Expected: 5, Stopped: f.stopped, Voteless: f.voteless}},
				)})
				return len(a.saver.outdated) > 0
			}
			savesAfter(whole)
			if savesAfter(c.before) {
				t.Error("it saves though nobody is back")
			}
			if saves := savesAfter(whole); saves != c.saves {
				t.Errorf("saves: %v, want %v", saves, c.saves)
			}
		})
	}
}
