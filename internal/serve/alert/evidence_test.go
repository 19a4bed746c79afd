package alert

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"peerstat/internal/agent"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

// laxRule is slowRule with a limit that nothing reaches.
const laxRule = `{alert: Slow, expr: never, for: 1m}`

// lastWord returns what the webhook heard last, which is "resolved" if it has heard nothing.
func (w *world) lastWord() string {
	if len(w.heard) == 0 {
		return "resolved"
	}
	return strings.Fields(w.heard[len(w.heard)-1])[1]
}

func TestAnAlertThatACutOffNodeKeptIsSentAgain(t *testing.T) {
	w := newWorld(t, 9)
	lone, slow := w.bystander(), w.senders()[0]
	slow.slow = []string{"/a"}
	w.until(12)
	lone.side = "alone"
	w.until(20)
	slow.slow = nil
	w.until(60)
	slow.slow = []string{"/a"}
	w.run(1)
	lone.side = ""
	w.expect("9 firing /a", "21 resolved /a")
	if w.until(67); w.lastWord() != "firing" {
		t.Errorf("the rule has held for its minute again, and the webhook has heard %q", w.heard)
	}
}

func TestRulesThatArePutBackPageAgain(t *testing.T) {
	w := newWorld(t, 9)
	strict, lax := w.config(slowRule), w.config(laxRule)
	w.allSlow("/a")
	w.until(12)
	w.each(func(m *machine) { m.use(lax) })
	w.until(60)
	w.bystander().use(strict)
	w.run(2)
	w.each(func(m *machine) { m.use(strict) })
	w.until(80)
	w.expect("9 firing /a", "13 resolved /a", "67 firing /a")
}

func TestARollingDeployResolvesNothing(t *testing.T) {
	for _, apart := range []int{1, 3} { // in different regions, and in one
		w := newWorld(t, 12)
		w.machines[2*apart].slow = []string{"/a"}
		w.until(12)
		for i := range 4 {
			w.machines[i*apart].idle = true
			w.run(2)
			w.machines[i*apart].idle = false
		}
		w.until(30)
		w.allSlow()
		w.until(40)
		w.expect("9 firing /a", "31 resolved /a")
	}
}

// The stop hands over an epoch in which the node has yet to take its reading.
func TestACleanRestartOfTheSlowNodeResolvesNothing(t *testing.T) {
	w := newWorld(t, 9)
	m := w.bystander()
	m.slow = []string{"/a"}
	w.until(12)
	m.slow, m.stopping = nil, true
	w.run(1)
	m.slow, m.stopping = []string{"/a"}, false
	w.until(30)
	w.expect("9 firing /a")
}

func TestANodeThatIsNoLongerExpectedIsNotLostFromARange(t *testing.T) {
	w := newWorld(t, 12)
	w.until(10)
	seen := w.epoch
	w.machines[11].down = true
	w.run(3)
	lost := func() int { return answers(w.machines[0].answers).lost(seen, seen) }
	whileExpected := lost()
	w.machines = w.machines[:11]
	if w.run(1); whileExpected != 1 || lost() != 0 {
		t.Errorf("%d are lost while it is expected, and %d afterwards", whileExpected, lost())
	}
}

func TestOneNodesReturnDoesNotMakeUpForAnother(t *testing.T) {
	w := newWorld(t, 12)
	away, slow := w.machines[0], w.machines[3]
	away.mute, slow.slow = true, []string{"/a"}
	w.until(20)
	slow.mute = true
	w.until(25)
	away.mute = false
	w.until(40)
	if w.lastWord() != "firing" {
		t.Errorf("the webhook has heard %q", w.heard)
	}
}

func TestNodesThatChangePlacesInOneEpochResolveNothing(t *testing.T) {
	for _, away := range [][]int{{0}, {0, 6}} {
		w := newWorld(t, 15)
		slow := w.machines[3]
		for _, i := range away {
			w.machines[i].down = true
		}
		slow.slow = []string{"/a"}
		w.until(20)
		w.each(func(m *machine) { m.down = m == slow })
		if w.until(30); w.lastWord() != "firing" {
			t.Errorf("the webhook has heard %q", w.heard)
		}
		slow.down, slow.slow = false, nil
		if w.until(35); w.lastWord() != "resolved" {
			t.Errorf("all are back and well, and the webhook has heard %q", w.heard)
		}
	}
}

// The cut heals between the majority's close and the senders' look, so the lone node's answers turn into the majority's.
func TestTheSlowNodesReturnFromACutResolvesNothing(t *testing.T) {
	w := newWorld(t, 9)
	lone, other := w.senders()[0], w.senders()[1]
	lone.slow = []string{"/a"}
	w.until(12)
	lone.side = "alone"
	w.until(17)
	lone.answers[len(lone.answers)-1] = other.Latest()
	lone.side, lone.mute = "", true
	w.run(1)
	lone.mute = false
	if w.until(25); slices.ContainsFunc(w.heard, func(word string) bool { return strings.Contains(word, "resolved") }) {
		t.Errorf("the webhook has heard %q", w.heard)
	}
}

func TestASendersOwnCutRaisesNoPageForTheMajority(t *testing.T) {
	for place := range 3 {
		w := newWorld(t, 12)
		config := w.config(`{alert: Low, expr: '` + lowTraffic + `', for: 20s}, ` + slowRule)
		w.each(func(m *machine) { m.use(config) })
		w.until(10)
		lone := w.senders()[place]
		lone.side = "alone"
		w.run(1)
		lone.side = ""
		w.allSlow("/a")
		w.until(30)
		w.expect("18 firing /a")
	}
}

func TestABreakStartsForOverWhileASenderLeavesTheRuleToOthers(t *testing.T) {
	for place := range 3 {
		w := newWorld(t, 3)
		config := w.config(`{alert: Slow, expr: 'max_over_time(slow[30m])', for: 1m}`)
		w.each(func(m *machine) { m.use(config) })
		w.until(10)
		lone := w.senders()[place]
		lone.side = "alone"
		w.run(2)
		lone.side = ""
		for range 3 {
			w.run(6)
			w.allSlow("/a")
			w.run(3)
			w.allSlow()
		}
		w.until(45)
		w.expect()
		w.allSlow("/a")
		w.until(49)
		w.senders()[0].down = true
		w.until(53)
		w.expect("52 firing /a")
	}
}

// Nobody has better answers if no side had a majority, or if one node alone has the rules.
func TestRulesAreEvaluatedAfterACutThatAllTheirSendersHad(t *testing.T) {
	for _, withRules := range []int{9, 1} {
		w := newWorld(t, 9)
		config := w.config(`{alert: Slow, expr: 'max_over_time(slow[1h])'}`)
		w.each(func(m *machine) { m.use(new(Config)) })
		for _, m := range w.machines[:withRules] {
			m.use(config)
		}
		w.until(10)
		w.each(func(m *machine) { m.side = m.region })
		w.until(15)
		w.each(func(m *machine) { m.side = "" })
		w.allSlow("/a")
		w.until(17)
		w.expect("17 firing /a")
	}
}

func TestARuleOfTheSameNameComesAndGoes(t *testing.T) {
	w := newWorld(t, 9)
	w.allSlow("/a")
	for _, rules := range []string{slowRule, laxRule + "," + slowRule, slowRule + "," + laxRule, slowRule} {
		config := w.config(rules)
		w.each(func(m *machine) { m.use(config) })
		w.run(10)
	}
	w.allSlow()
	w.run(5)
	w.expect("9 firing /a", "43 resolved /a")
}

func TestOtherRulesDoNotEndAnAlertWhoseSenderIsAway(t *testing.T) {
	for _, rule := range []string{laxRule, `{alert: Other, expr: never}`} {
		w := newWorld(t, 300)
		for _, m := range w.machines[1:] {
			m.use(&Config{})
		}
		only := w.machines[0]
		w.allSlow("/a")
		w.until(12)
		w.machines[1].use(w.config(rule))
		w.until(20)
		only.stopping = true
		w.run(1)
		only.stopping, only.down = false, true
		w.until(30)
		only.down = false
		only.start(only.config)
		w.until(40)
		w.allSlow()
		w.until(50)
		w.expect("9 firing /a", "41 resolved /a")
	}
}

func TestACanaryEndsTheAlertsOfTheRulesThatItReplaced(t *testing.T) {
	w := newWorld(t, 9)
	lax := w.config(laxRule)
	w.bystander().use(lax)
	w.allSlow("/a")
	w.until(12)
	w.each(func(m *machine) {
		m.start(lax)
		w.run(1)
	})
	w.until(40)
	if len(w.heard) != 2 || w.lastWord() != "resolved" {
		t.Errorf("the webhook has heard %q", w.heard)
	}
}

func TestAnAlertThatOtherRulesResolveIsSentAgain(t *testing.T) {
	w := newWorld(t, 9)
	w.bystander().use(w.config(`{alert: Slow, expr: slow, for: 1m, keep_firing_for: 10m}`))
	w.allSlow("/a")
	w.until(12)
	w.allSlow()
	w.until(80)
	w.expect("9 firing /a", "9 firing /a", "13 resolved /a", "14 firing /a", "73 resolved /a")
}

func TestANodeThatPagedAloneEndsThatAfterARestartOrAPause(t *testing.T) {
	for _, restarts := range []bool{true, false} {
		w := newWorld(t, 9)
		lone := w.bystander()
		lone.side = "alone"
		w.until(5)
		lone.slow = []string{"/a"}
		w.until(20)
		lone.down, lone.slow = true, nil
		w.until(60)
		if lone.down, lone.side = false, ""; restarts {
			lone.answers = nil
			lone.start(lone.config)
		}
		lone.entry.number = handicap - 1 // It is no sender.
		lone.publish()
		w.until(100)
		lone.start(lone.config)
		w.until(110)
		w.expect("12 firing /a", "62 resolved /a")
	}
}

// Faults here outlast the senders' memory, and go on while the truth changes.
func TestTheLastWordIsTheTruthAfterLongFaults(t *testing.T) {
	testtool.Long(t)
	for seed := range uint64(60) {
		random, w := rand.New(rand.NewPCG(seed, 1)), newWorld(t, 9)
		configs := []*Config{w.config(slowRule), w.config(laxRule), w.config(laxRule + "," + slowRule)}
		draw := func(m *machine) {
			m.entry.number = random.Uint32N(handicap)
			m.publish()
		}
		w.each(draw)
		w.run(3)
		for round := range 3 {
			for range random.IntN(12) {
				pool := append(w.senders(), w.machines...)
				slices.SortFunc(pool, func(a, b *machine) int { return slices.Index(w.machines, a) - slices.Index(w.machines, b) })
				switch m, config := pool[random.IntN(len(pool))], configs[random.IntN(len(configs))]; random.IntN(8) {
				case 0:
					m.down = !m.down
				case 1:
					m.start(m.config)
					draw(m)
				case 2:
					m.side = fmt.Sprint(random.IntN(2))
				case 3:
					w.cut([]string{m.region, ""}[random.IntN(2)])
				case 4:
					m.use(config)
				case 5:
					w.each(func(m *machine) { m.use(config) })
				case 6:
					w.allSlow()
				case 7:
					w.allSlow("/a")
				}
				w.run([]int{2, 3, 8, 40}[random.IntN(4)])
			}
			want := []string{"resolved", "firing"}[random.IntN(2)]
			if w.allSlow(); want == "firing" {
				w.allSlow("/a")
			}
			w.each(func(m *machine) { m.down, m.side = false, ""; m.use(configs[0]) })
			if w.run(25); w.lastWord() != want {
				t.Errorf("seed %d, round %d: by epoch %d the webhook has heard %q, want %s last", seed, round, w.epoch-firstEpoch, w.heard, want)
				break
			}
		}
	}
}

// Seven nodes of nine crash and start again in every epoch.
func TestAlertsGoOnWhileMostNodesKeepRestarting(t *testing.T) {
	w := newWorld(t, 9)
	w.machines[8].slow = []string{"/a"}
	w.until(12)
	w.expect("9 firing /a")
	for _, m := range w.machines[2:] {
		m.idle, m.slow = true, nil
	}
	w.machines[0].slow = []string{"/b"}
	w.until(40)
	if heard := fmt.Sprint(w.heard); !strings.Contains(heard, "firing /b") || strings.Contains(heard, "resolved") {
		t.Errorf("the webhook has heard %s", heard)
	}
}

func TestARestartOfMostNodesRaisesNothing(t *testing.T) {
	w := newWorld(t, 9)
	config := w.config(`{alert: Low, expr: slow}`)
	w.each(func(m *machine) { m.use(config) })
	w.until(10)
	for _, m := range w.machines[2:] {
		m.idle = true
	}
	w.allSlow("low traffic")
	w.run(2)
	w.each(func(m *machine) { m.idle, m.slow = false, nil })
	w.run(5)
	w.expect()
}

func TestAPageFromAClockThatWasAheadIsResolved(t *testing.T) {
	for name, isAhead := range map[string]func(*machine) bool{
		"on a cut-off site": func(m *machine) bool { return m.region == "sin" },
		"on all nodes":      func(*machine) bool { return true },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 9)
			w.until(10)
			w.each(func(m *machine) { m.down = !isAhead(m) })
			w.epoch += 360
			w.allSlow("/a")
			w.run(15)
			w.epoch -= 360
			w.each(func(m *machine) {
				m.down, m.slow, m.idle = false, nil, isAhead(m) // A step of the clock counts as a restart.
				m.answers = slices.DeleteFunc(m.answers, func(a agent.Answer) bool { return a.Epoch > w.epoch })
			})
			w.run(1)
			w.each(func(m *machine) { m.idle = false })
			if w.run(15); w.lastWord() != "resolved" || len(w.heard) > 1+summary.Winners {
				t.Errorf("the webhook has heard %q", w.heard)
			}
		})
	}
}
