package alert

import (
	"fmt"
	"testing"

	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool/known"
)

func TestANodeThatPagedAloneAndLostItsDiskIsResolved(t *testing.T) {
	known.Limit(t, "A page from a side that is lost is never resolved", `heard \["12 firing /a"\]`, func(t *testing.T) {
		w := newWorld(t, 9)
		lone := w.bystander()
		lone.side = "alone"
		w.until(5)
		lone.slow = []string{"/a"}
		w.until(20)
		lone.side, lone.slow, lone.answers, lone.disk = "", nil, nil, nil
		lone.start(lone.config)
		if w.until(60); w.lastWord() != "resolved" {
			t.Errorf("the webhook has heard %q", w.heard)
		}
	})
}

func TestEachSetOfRulesHasASenderInALargeFleet(t *testing.T) {
	known.Bug(t, "Past the ceilings of alerts, a page can be late or lost", "heard of 8 sets", func(t *testing.T) {
		w := newWorld(t, 300)
		w.each(func(m *machine) { m.use(new(Config)) })
		for i, m := range w.machines[:summary.MaxLots+1] {
			m.entry.number = handicap / 2
			m.use(w.config(fmt.Sprintf(`{alert: A%d, expr: slow}`, i)))
		}
		w.until(10)
		w.allSlow("/a")
		if w.until(30); len(w.heard) != summary.MaxLots+1 {
			t.Errorf("the webhook has heard of %d sets", len(w.heard))
		}
	})
}

func TestManyPendingAlertsOutliveAllTheirSenders(t *testing.T) {
	known.Bug(t, "Past the ceilings of alerts, a page can be late or lost", `\d+ of 600 have fired`, func(t *testing.T) {
		w, routes := newWorld(t, 9), make([]string, 600)
		for i := range routes {
			routes[i] = fmt.Sprint("/", i)
		}
		w.allSlow(routes...)
		w.until(6)
		for _, m := range w.senders() {
			m.down = true
		}
		if w.until(10); len(w.heard) < len(routes) {
			t.Errorf("%d of %d have fired", len(w.heard), len(routes))
		}
	})
}

func TestAnAlertThatDoesNotNameItsQuietCounterOutlastsAnHour(t *testing.T) {
	known.Limit(t, "An alert that does not name its quiet counter ends after an hour", `after 4\d\d epochs .* the alerts are \[\]`, func(t *testing.T) {
		s := newStage(t, shorthand.Replace(`interval: 5m, rules: [{alert: A, expr: 'min(rate(ALL[1m])) < 5'}]`))
		s.run(31, everyNode(served(1, "/a", "200"), served(100, "/b", "200")))
		s.run(300, everyNode(served(100, "/b", "200")))
		s.want("")
		s.run(100, everyNode(served(100, "/b", "200")))
		s.want("")
	})
}

// The rule holds all along wherever the slow node is counted.
func TestACutOfAllLinksDoesNotStartForOver(t *testing.T) {
	known.Bug(t, "A cut that leaves no majority can start `for` over", `has heard \[\]`, func(t *testing.T) {
		w := newWorld(t, 9)
		config := w.config(`{alert: Slow, expr: 'max_over_time(slow[1m])', for: 2m}`)
		w.each(func(m *machine) { m.use(config) })
		w.until(10)
		w.senders()[2].slow = []string{"/a"}
		w.until(15)
		for i, m := range w.machines {
			m.side = fmt.Sprint(i)
		}
		w.run(2)
		w.each(func(m *machine) { m.side = "" })
		w.until(25)
		w.expect("23 firing /a")
	})
}
