package alert

import (
	"slices"
	"testing"

	"peerstat/internal/serve/alert/state"
)

// renews reports whether a sender would tell an Alertmanager that any alert fires. That ends one which nobody repeats.
func (w *world) renews() bool {
	return slices.ContainsFunc(w.senders(), func(m *machine) bool {
		next := receiver{protocol: alertmanager}.nextRequest(m.calendar, m.alerts, 0, nil)
		return next != nil && slices.ContainsFunc(next.alerts, (*state.Alert).Firing)
	})
}

func TestAHeldAlertIsRenewedUnlessOthersMayHaveEndedIt(t *testing.T) {
	for name, c := range map[string]struct {
		crashed int
		rules   string
		renewed bool
	}{
		"one node crashes":          {1, slowRule, true},
		"and another rule is added": {1, slowRule + `, {alert: Other, expr: never}`, true},
		"and its rule is deleted":   {1, `{alert: Other, expr: never}`, false},
		"half of them crash":        {3, slowRule, true},
		"most of them crash":        {4, slowRule, false},
	} {
		w := newWorld(t, 6)
		for _, m := range w.machines[:c.crashed] {
			m.slow = []string{"/a"}
		}
		w.until(12)
		for _, m := range w.machines[:c.crashed] {
			m.down = true
		}
		w.until(20)
		config := w.config(c.rules)
		w.each(func(m *machine) { m.use(config) })
		if w.until(100); w.renews() != c.renewed {
			t.Errorf("if %s, the alert is renewed: %v", name, w.renews())
		}
		w.expect("9 firing /a")
		if w.until(400); w.renews() {
			t.Errorf("if %s, the alert is renewed for over an hour", name)
		}
	}
}
