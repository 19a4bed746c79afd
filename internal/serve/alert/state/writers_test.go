package state

import "testing"

func TestAnAlertOutlastsTheSilenceOfItsWriters(t *testing.T) {
	type epoch struct {
		holds          bool
		nodes, writers int
	}
	for name, c := range map[string]struct {
		epochs []epoch
		fires  bool
	}{
		"the slow node recovers":           {[]epoch{{true, 4, 4}, {false, 4, 4}}, false},
		"its writer hangs":                 {[]epoch{{true, 4, 4}, {false, 4, 3}, {false, 4, 3}}, true},
		"all writers hang":                 {[]epoch{{true, 4, 4}, {false, 4, 0}}, true},
		"its writer is back, and is quick": {[]epoch{{true, 4, 4}, {false, 4, 3}, {false, 4, 4}}, false},
		"it hangs after another has":       {[]epoch{{true, 4, 4}, {true, 4, 3}, {true, 4, 4}, {false, 4, 3}}, true},
		"its node is retired":              {[]epoch{{true, 4, 4}, {false, 3, 3}}, false},
		"only some nodes ever write":       {[]epoch{{true, 9, 2}, {false, 9, 2}}, false},
		"nodes without writers join":       {[]epoch{{true, 4, 4}, {false, 9, 4}}, false},
		"one epoch had unusually many":     {[]epoch{{true, 900, 500}, {true, 900, 560}, {false, 900, 505}}, false},
	} {
		s := New()
		for _, e := range c.epochs {
			s.Epoch++
			o := Outcome{Every: 1, Metrics: min(e.writers, 1), Writers: e.writers}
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
