package alert

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/serve/alert/state"
	"peerstat/internal/testtool"
)

func TestTwoHundredThousandNodesSendOneRequestForEachChange(t *testing.T) {
	testtool.Long(t)
	w := newWorld(t, 200_000)
	w.machines[0].slow = []string{"/a"}
	idle := len(w.bystander().Latest().Total.Lots)
	w.until(13)
	t.Logf("a total has %d bytes of lots, and %d with one alert", idle, len(w.bystander().Latest().Total.Lots))
	w.allSlow()
	w.until(14)
	w.expect("9 firing /a", "14 resolved /a")
	if n := len(w.senders()); n != summary.Winners {
		t.Errorf("%d nodes evaluate", n)
	}
}

func TestABreakStartsForOver(t *testing.T) {
	w := newWorld(t, 9)
	w.allSlow("/a")
	w.until(7)
	w.allSlow()
	w.until(8)
	w.allSlow("/a")
	w.until(30)
	w.expect("15 firing /a")
}

func TestAnAlertOutlivesAllItsSenders(t *testing.T) {
	w := newWorld(t, 60)
	w.allSlow("/a")
	for _, epoch := range []int{5, 12, 20} {
		w.until(epoch)
		for _, m := range w.senders() {
			m.down = true
		}
	}
	w.run(1)
	w.allSlow()
	w.until(60)
	w.expect("9 firing /a", "22 resolved /a")
}

func TestAnAlertWaitsForTheNodeThatItsCauseVanishedWith(t *testing.T) {
	w := newWorld(t, 9)
	slow := w.senders()[0]
	slow.slow = []string{"/a"}
	w.until(12)
	slow.down, slow.slow = true, nil
	w.until(50)
	slow.down = false
	w.until(70)
	w.expect("9 firing /a", "51 resolved /a")
}

func TestAnAlertOutlivesARestartOfTheFleet(t *testing.T) {
	w := newWorld(t, 9)
	w.allSlow("/a")
	for _, epoch := range []int{5, 12} {
		w.until(epoch)
		w.each(func(m *machine) { m.start(m.config) })
	}
	w.until(30)
	w.expect("9 firing /a")
}

func TestAPausedSenderSaysNothingStale(t *testing.T) {
	for _, wakes := range []int{16, 100} {
		w := newWorld(t, 9)
		w.allSlow("/a")
		w.until(11)
		paused := w.senders()[0]
		paused.down = true
		w.run(1)
		w.allSlow()
		w.until(wakes)
		// It first answers for itself alone, while the rule has just begun to hold again.
		paused.down, paused.side = false, "alone"
		w.allSlow("/a")
		w.run(1)
		paused.side = ""
		w.run(20)
		w.expect("9 firing /a", "13 resolved /a", fmt.Sprint(wakes+7, " firing /a"))
	}
}

func TestASideOfOneNodeAlertsAndHandsOverAtTheHeal(t *testing.T) {
	w := newWorld(t, 9)
	lone := w.bystander()
	lone.side = "alone"
	w.until(5)
	lone.slow = []string{"/a"}
	w.until(20)
	w.expect("12 firing /a")
	lone.side = ""
	w.until(25)
	w.expect("21 firing /a")
	if lone.alerts != nil {
		t.Error("the node that was cut off still evaluates")
	}
	lone.slow = nil
	w.until(70)
	w.expect("26 resolved /a")
}

func TestASlowNodeThatIsCutOffHasTheLastWord(t *testing.T) {
	w := newWorld(t, 9)
	lone := w.bystander()
	lone.slow = []string{"/a"}
	w.until(20)
	lone.side = "alone"
	w.until(40)
	w.expect("9 firing /a", "22 firing /a")
}

func TestWhatACutOffSideCouldNotSendIsSentAfterTheHeal(t *testing.T) {
	w := newWorld(t, 9)
	lone := w.bystander()
	lone.side, lone.blocked, lone.slow = "alone", true, []string{"/a"}
	w.until(20)
	lone.slow = nil
	w.until(100)
	lone.side = ""
	w.until(150)
	w.expect("101 resolved /a")
}

func TestNoSideResolvesAnAlertWhoseCauseItCannotSee(t *testing.T) {
	for _, cut := range []string{"sin", "fra"} {
		w := newWorld(t, 9)
		w.machines[2].slow = []string{"/a"} // in sin
		w.until(12)
		w.cut(cut)
		w.until(100)
		w.cut("")
		w.until(120)
		for _, heard := range w.heard {
			if !strings.Contains(heard, "firing") {
				t.Errorf("with %s cut off, the webhook heard %q", cut, w.heard)
			}
		}
		w.heard = nil
		w.allSlow()
		w.until(170)
		w.expect("121 resolved /a")
	}
}

func TestALostRegionHoldsAnAlertForAnHour(t *testing.T) {
	w := newWorld(t, 9)
	w.machines[0].entry.number = 0 // With no sender left, the hour would run from the last note, an epoch earlier.
	w.machines[2].slow = []string{"/a"}
	w.until(12)
	w.each(func(m *machine) { m.down = m.region == "sin" })
	w.until(400)
	w.expect("9 firing /a", "369 firing /a", "373 resolved /a")

	// One that began without the region does not wait for it.
	w.allSlow("/b")
	w.until(410)
	w.allSlow()
	w.until(420)
	w.expect("407 firing /b", "411 resolved /b")
}

func TestThePlacesGoToNodesThatCanDeliver(t *testing.T) {
	w := newWorld(t, 12)
	w.each(func(m *machine) { m.blocked = true })
	w.bystander().blocked = false
	w.allSlow("/a")
	w.until(10)
	if first := w.senders()[0]; !strings.Contains(first.problems["alerts_not_sent"], "502") || len(state.Read(first.entered.All()[0]).Errors) != 1 {
		t.Errorf("the first sender's problems are %q", first.problems)
	}
	w.until(200)
	if len(w.heard) != 1 || w.posts > 12*maxFailures {
		t.Errorf("after %d requests the webhook has heard %q", w.posts, w.heard)
	}
	w.each(func(m *machine) {
		if len(m.problems) > 0 {
			t.Errorf("a problem has stayed: %q", m.problems)
		}
	})
}

func TestADeadReceiverDrawsNoCrowd(t *testing.T) {
	w := newWorld(t, 300)
	w.each(func(m *machine) { m.blocked = true })
	w.allSlow("/a")
	for range 100 {
		w.posts = 0
		if w.run(1); w.posts > 2*summary.Winners || len(w.senders()) > 2*summary.Winners {
			t.Fatalf("%d senders made %d requests in one epoch", len(w.senders()), w.posts)
		}
	}
}

func TestTheOnlyNodeWithRulesSendsEvenIfItIsNotCounted(t *testing.T) {
	for _, mute := range []bool{false, true} {
		w := newWorld(t, 9)
		for _, m := range w.machines[1:] {
			m.use(&Config{})
		}
		w.machines[0].mute = mute
		w.until(10)
		w.allSlow("/a")
		w.until(30)
		w.expect("17 firing /a")
	}
}

func TestARuleThatFailsLeavesItsAlertsAlone(t *testing.T) {
	w := newWorld(t, 9)
	w.allSlow("/a")
	w.until(10)
	w.each(func(m *machine) { m.slow, m.failing = nil, errors.New("no figures") })
	w.until(20)
	if got := w.senders()[0].problems["rules_failed"]; !strings.Contains(got, "rule Slow: no figures") {
		t.Errorf("the problem is %q", got)
	}
	w.each(func(m *machine) { m.failing = nil })
	w.until(30)
	w.expect("9 firing /a", "21 resolved /a")
}

func TestRulesAreEditedNodeByNode(t *testing.T) {
	for _, restart := range []bool{false, true} {
		w := newWorld(t, 9)
		rollOut := func(rules string) {
			config := w.config(rules)
			w.each(func(m *machine) {
				if m.use(config); restart {
					m.start(config)
				}
				w.run(1)
			})
		}
		w.allSlow("/a")
		w.until(12)
		rollOut(strings.Replace(slowRule, "is slow", "is very slow", 1))
		w.until(30)
		w.expect("9 firing /a")
		rollOut("")
		w.until(80)
		w.expect("39 resolved /a")
	}
}

func TestRulesThatFindNoRoomAreStillSent(t *testing.T) {
	w := newWorld(t, summary.MaxLots+1)
	for i, m := range w.machines {
		m.use(w.config(fmt.Sprintf(`{alert: A%d, expr: slow}`, i)))
	}
	w.until(10)
	w.allSlow("/a")
	w.until(30)
	if crowded := w.where(func(m *machine) bool { return m.problems["alert_configs_differ"] != "" }); len(w.heard) != len(w.machines) || len(crowded) != 1 {
		t.Errorf("the webhook has heard %q, and %d nodes report the problem", w.heard, len(crowded))
	}
}

func TestMoreAlertsThanANoteHolds(t *testing.T) {
	w := newWorld(t, 9)
	routes := make([]string, 600)
	for i := range routes {
		routes[i] = fmt.Sprintf("/%016x", rand.Uint64())
	}
	w.allSlow(routes...)
	w.until(5)
	w.senders()[0].down = true
	w.until(10)
	lot := w.bystander().Latest().Total.Lots.All()[0]
	t.Log(len(state.Read(lot).Open), "alerts fit")
	if s := state.Read(lot); len(s.Open) < 50 || len(s.Open)+s.Omitted != len(routes) || len(w.heard) != len(routes) {
		t.Errorf("a note of %d bytes has %d alerts and omits %d, and the webhook has heard %d", len(lot.Note), len(s.Open), s.Omitted, len(w.heard))
	}
}

// Whatever befalls the senders, nothing is said that is false for every node, and the last word is the truth.
func TestRandomFaults(t *testing.T) {
	testtool.Long(t)
	for seed := range uint64(100) {
		random, w := rand.New(rand.NewPCG(seed, 0)), newWorld(t, 12)
		w.each(func(m *machine) { m.entry.number = random.Uint32N(handicap) })
		for round := range 6 {
			want := "resolved"
			if w.allSlow(); round%2 == 0 {
				want = "firing"
				w.allSlow("/a")
			}
			for range random.IntN(50) {
				pool := append(w.senders(), w.machines...)
				switch m := pool[random.IntN(len(pool))]; random.IntN(6) {
				case 0:
					m.down = !m.down
				case 1:
					m.start(m.config)
					m.entry.number = random.Uint32N(handicap)
					m.publish()
				case 2:
					m.side = fmt.Sprint(random.IntN(3))
				case 3:
					w.cut([]string{m.region, ""}[random.IntN(2)])
				case 4:
					m.blocked = !m.blocked
				}
				w.run(random.IntN(3))
			}
			w.each(func(m *machine) { m.down, m.blocked, m.side = false, false, "" })
			w.run(20)
			if all := strings.Join(w.heard, ", "); len(w.heard) == 0 || strings.Count(all, want) != len(w.heard) || len(w.senders()) != summary.Winners {
				t.Fatalf("seed %d, round %d: with %d senders left, the webhook has heard %q, want only %s", seed, round, len(w.senders()), all, want)
			}
			w.heard = nil
		}
	}
}

func TestSendersReportAlertsThatFindNoRoom(t *testing.T) {
	w, routes := newWorld(t, 9), make([]string, 600)
	for i := range routes {
		routes[i] = fmt.Sprint("/", i)
	}
	for _, c := range []struct{ alerts, reporters int }{{20, 0}, {600, summary.Winners}, {20, 0}} {
		w.allSlow(routes[:c.alerts]...)
		w.run(3)
		if got := w.where(func(m *machine) bool { return m.problems["alerts_too_many"] != "" }); len(got) != c.reporters {
			t.Errorf("with %d alerts, %d nodes report the problem", c.alerts, len(got))
		}
	}
}

func TestAWebhooksAlertExpiresOnlyAfterItsRepeatIsOverdue(t *testing.T) {
	w := newWorld(t, 3)
	w.allSlow("/a")
	w.until(10)
	expires, err := http.ParseTime(w.header.Get("Expires"))
	if left := time.Until(expires); err != nil || left <= webhook.repeat+doubtFor || left > 3*time.Hour {
		t.Errorf("the page expires in %v (%v)", left, err)
	}
}
