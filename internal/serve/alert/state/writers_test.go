package state

import (
	"testing"

	"peerstat/internal/testtool/known"
)

func TestAnAlertOutlastsTheSilenceOfItsWriters(t *testing.T) {
	type epoch struct {
		holds          bool
		nodes, writers int
	}
	for name, c := range map[string]struct {
		epochs []epoch
		fires  bool
	}{
		"the slow node recovers":              {[]epoch{{true, 4, 4}, {false, 4, 4}}, false},
		"its writer hangs":                    {[]epoch{{true, 4, 4}, {false, 4, 3}, {false, 4, 3}}, true},
		"all writers hang":                    {[]epoch{{true, 4, 4}, {false, 4, 0}}, true},
		"its writer is back, and is quick":    {[]epoch{{true, 4, 4}, {false, 4, 3}, {false, 4, 4}}, false},
		"it hangs after another has":          {[]epoch{{true, 4, 4}, {true, 4, 3}, {true, 4, 4}, {false, 4, 3}}, true},
		"its node is retired":                 {[]epoch{{true, 4, 4}, {false, 3, 3}}, false},
		"only some nodes ever write":          {[]epoch{{true, 9, 2}, {false, 9, 2}}, false},
		"nodes without writers have joined":   {[]epoch{{true, 4, 4}, {true, 9, 4}, {false, 9, 4}}, false},
		"a writer joins as it hangs":          {[]epoch{{true, 5, 5}, {false, 6, 5}}, true},
		"newcomers write an epoch later":      {[]epoch{{true, 4, 4}, {false, 9, 4}, {false, 9, 9}}, false},
		"a writer joins during the hang":      {[]epoch{{true, 5, 5}, {false, 5, 4}, {false, 6, 4}, {false, 6, 5}}, true},
		"it is back after such a join":        {[]epoch{{true, 5, 5}, {false, 5, 4}, {false, 6, 5}, {false, 6, 6}}, false},
		"it hangs after another has left":     {[]epoch{{true, 5, 5}, {true, 4, 4}, {false, 4, 3}}, true},
		"another node stops during the hang":  {[]epoch{{true, 9, 2}, {false, 9, 1}, {false, 8, 1}}, true},
		"its node is retired during the hang": {[]epoch{{true, 4, 4}, {false, 4, 3}, {false, 3, 3}}, false},
		"it is back after another has left":   {[]epoch{{true, 4, 4}, {false, 4, 3}, {false, 3, 2}, {false, 3, 3}}, false},
		"one epoch had unusually many":        {[]epoch{{true, 900, 500}, {true, 900, 560}, {false, 900, 505}}, false},
	} {
		s := New()
		for _, e := range c.epochs {
			s.Epoch++
			o := Outcome{Every: 1, Writers: func(map[string]string) Writers { return Writers{min(e.writers, 1), e.writers, e.writers} }}
			if e.holds {
				o.Holds = []*Alert{{Labels: map[string]string{"alertname": "Slow"}}}
			}
			s.Apply(1, Side{Nodes: e.nodes, Expected: e.nodes, DoubtFor: 360, Lost: func(int64, int64) int { return 0 }}, o)
		}
		if fires := len(s.Open) > 0; fires != c.fires {
			t.Errorf("if %s, the alert fires: %v", name, fires)
		}
	}
}

func TestEachAlertOfARuleIsHeldForItsOwnWriters(t *testing.T) {
	s := New()
	side := Side{Nodes: 4, Expected: 4, DoubtFor: 360, Lost: func(int64, int64) int { return 0 }}
	apply := func(writers map[string]Writers, holds bool) {
		o := Outcome{Every: 1, Writers: func(labels map[string]string) Writers { return writers[labels["metric"]] }}
		for metric := range writers {
			if holds {
				o.Holds = append(o.Holds, &Alert{Labels: map[string]string{"metric": metric}})
			}
		}
		s.Epoch++
		s.Apply(1, side, o)
	}
	apply(map[string]Writers{"recovers": {1, 4, 4}, "hangs": {1, 4, 4}, "hung in range": {1, 3, 4}, "one of many": {31, 124, 124}}, true)
	apply(map[string]Writers{"recovers": {1, 4, 4}, "hangs": {1, 3, 4}, "hung in range": {1, 3, 3}, "one of many": {31, 123, 123}}, false)
	for _, a := range s.All() {
		if metric := a.Labels["metric"]; a.Firing() == (metric == "recovers") {
			t.Errorf("the alert of the metric that %s fires: %v", metric, a.Firing())
		}
	}
}

func TestAnAlertOfAGroupOutlastsTheSilenceOfItsOwnWriters(t *testing.T) {
	// All four nodes write the metric throughout. The rule holds only in the first epoch.
	type epoch struct{ own, all int }
	for name, c := range map[string]struct {
		epochs []epoch
		fires  bool
	}{
		"it recovers":                   {[]epoch{{2, 6}, {2, 6}}, false},
		"one of its writers hangs":      {[]epoch{{2, 6}, {1, 5}, {1, 5}}, true},
		"its only writer hangs":         {[]epoch{{1, 5}, {0, 4}, {0, 4}}, true},
		"another group's writer hangs":  {[]epoch{{2, 6}, {2, 5}}, false},
		"its writer gets another label": {[]epoch{{1, 5}, {0, 4}, {0, 5}}, false},
		"its writers come and go":       {[]epoch{{4, 8}, {1, 5}, {2, 6}}, false},
	} {
		s := New()
		for i, e := range c.epochs {
			of := func(n int) func(map[string]string) Writers {
				return func(map[string]string) Writers { return Writers{1, n, n} }
			}
			o := Outcome{Every: 1, Writers: of(4), OwnGroup: of(e.own), AllGroups: of(e.all)}
			if s.Epoch++; i == 0 {
				o.Holds = []*Alert{{}}
			}
			s.Apply(1, Side{Nodes: 4, Expected: 4, DoubtFor: 360, Lost: func(int64, int64) int { return 0 }}, o)
		}
		if fires := len(s.Open) > 0; fires != c.fires {
			t.Errorf("if %s, the alert fires: %v", name, fires)
		}
	}
}

func TestAHangAmongFewWritersDoesNotEndItsAlertAsTheFleetChanges(t *testing.T) {
	known.Bug(t, "An alert can end when its writer hangs just as the fleet changes size", "it is resolved", func(t *testing.T) {
		s, holds := New(), []*Alert{{}}
		for _, e := range []struct{ nodes, writers int }{{9, 2}, {8, 1}} {
			s.Epoch++
			o := Outcome{Every: 1, Holds: holds, Writers: func(map[string]string) Writers { return Writers{1, e.writers, e.writers} }}
			s.Apply(1, Side{Nodes: e.nodes, Expected: e.nodes, DoubtFor: 360, Lost: func(int64, int64) int { return 0 }}, o)
			holds = nil
		}
		if len(s.Ended) > 0 {
			t.Error("it is resolved")
		}
	})
}

func TestAHeldAlertOfAGroupOutlastsChangesToOtherNodes(t *testing.T) {
	// The rule holds only in the first epoch, and one of the group's writers hangs in the second.
	type epoch struct{ nodes, own, all int }
	for name, epochs := range map[string][]epoch{
		"a writer of another group restarts": {{4, 1, 5}, {4, 0, 4}, {3, 0, 3}, {4, 0, 3}, {4, 0, 4}},
		"a node with no writer restarts":     {{4, 1, 4}, {4, 0, 3}, {3, 0, 3}, {4, 0, 3}},
		"its other writer restarts":          {{4, 2, 6}, {4, 1, 5}, {3, 0, 3}, {4, 0, 3}, {4, 1, 5}},
		"two nodes restart together":         {{5, 3, 8}, {5, 2, 7}, {3, 2, 5}, {5, 2, 7}},
		"a writer of another group leaves":   {{4, 1, 5}, {4, 0, 4}, {3, 0, 3}},
		"a writer of another group joins":    {{4, 1, 5}, {4, 0, 4}, {5, 0, 5}},
	} {
		s := New()
		apply := func(e epoch, holds ...*Alert) {
			of := func(n int) func(map[string]string) Writers {
				return func(map[string]string) Writers { return Writers{1, n, n} }
			}
			s.Epoch++
			o := Outcome{Every: 1, Holds: holds, Writers: of(e.nodes), OwnGroup: of(e.own), AllGroups: of(e.all)}
			s.Apply(1, Side{Nodes: e.nodes, Expected: e.nodes, DoubtFor: 360, Lost: func(int64, int64) int { return 0 }}, o)
		}
		apply(epochs[0], &Alert{})
		for _, e := range epochs[1:] {
			apply(e)
		}
		if len(s.Open) == 0 {
			t.Errorf("if %s, the alert ends during the hang", name)
		}
		last := epochs[len(epochs)-1]
		if apply(epoch{last.nodes, last.own + 1, last.all + 1}); len(s.Open) > 0 {
			t.Errorf("if %s, the alert outlasts the hang", name)
		}
	}
}

// With one newcomer these are also the counts of a writer that joins as another hangs.
func TestAnAlertEndsAtOnceAsNodesWithoutWritersJoin(t *testing.T) {
	known.Bug(t, "An alert can last an hour if nodes without writers join as it recovers", "it still fires", func(t *testing.T) {
		s, o := New(), Outcome{Every: 1, Holds: []*Alert{{}}, Writers: func(map[string]string) Writers { return Writers{1, 4, 4} }}
		for _, nodes := range []int{4, 9} {
			s.Epoch++
			s.Apply(1, Side{Nodes: nodes, Expected: nodes, DoubtFor: 360, Lost: func(int64, int64) int { return 0 }}, o)
			o.Holds = nil
		}
		if len(s.Open) > 0 {
			t.Error("it still fires")
		}
	})
}
