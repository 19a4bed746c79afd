package check_test

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

const ms = time.Millisecond

var always = scenario.Span{To: clock.Never}

// revised has everyone answer without process 5 at 300 ms, and with it at the given time.
func (f *fixture) revised(at time.Duration) {
	short, whole := f.figures(f.allBut(5)), f.figures(f.allBut())
	for _, p := range f.Processes {
		p.Answers = []check.Answer{f.answer(closes+300*ms, short), f.answer(closes+at, whole), f.answer(deadline, whole)}
	}
}

func TestFirstAndLag(t *testing.T) {
	for name, c := range map[string]struct {
		befall     func(*fixture, *check.Process)
		revised    time.Duration
		first, lag time.Duration
		tooLate    int
	}{
		"prompt":           {func(*fixture, *check.Process) {}, 2 * time.Second, 2 * time.Second, 0, 0},
		"paused":           {pause(closes-ms, closes+1500*ms), 2 * time.Second, 300 * ms, 500 * ms, 0},
		"slow":             {link(scenario.LinkFault{Delay: 600 * ms}), time.Second, 300 * ms, 400 * ms, 0},
		"cut off":          {link(scenario.LinkFault{Loss: 1, During: scenario.Span{From: opens, To: closes + 6500*ms}}), 7 * time.Second, 300 * ms, 500 * ms, 1},
		"paused when done": {pause(closes+3*time.Second, closes+4*time.Second), time.Second, 300 * ms, 0, 0},
	} {
		f := newFixture(t, 200, false)
		f.revised(c.revised)
		c.befall(f, f.Processes[5])
		if r := f.want(t, ""); r.First.P99 != c.first || r.Lag.P99 != c.lag || r.LateRevisions != c.tooLate {
			t.Errorf("%s: first: %s; lag: %s; %s", name, r.First, r.Lag, r.Oddities)
		}
	}
}

func TestAnOmittedLatecomerMakesTheLagInfinite(t *testing.T) {
	f := newFixture(t, 200, false)
	omit(pause(closes-ms, closes+time.Second))(f)
	if r := f.want(t, check.Convergence); r.First.Max != 300*ms || r.Lag.Median != clock.Never {
		t.Errorf("first: %s; lag: %s", r.First, r.Lag)
	}
}

func TestAFallIsCountedEvenIfItIsExcused(t *testing.T) {
	f := newFixture(t, 200, false)
	omit(func(_ *fixture, p *check.Process) { p.Ended = closes + 50*ms })(f)
	f.firstAnswer(f.figures(f.allBut()))
	if r := f.want(t, ""); r.Falls != 1 {
		t.Error(r.Oddities)
	}
}

func TestACutThatHealsInTimeExcusesNothing(t *testing.T) {
	for heals, connected := range map[time.Duration]int{4900 * ms: 200, 5100 * ms: 199} {
		f := newFixture(t, 200, false)
		hadJoined(f.Processes[5])
		link(scenario.LinkFault{Loss: 1, During: scenario.Span{From: opens, To: closes + heals}})(f, nil)
		if r := check.Epoch(f.Record, epoch); r.Connected != connected {
			t.Errorf("with a heal at %v, %d are connected", heals, r.Connected)
		}
	}
}

func TestACutOffSideIsTimedUntilItCountsAllOfItself(t *testing.T) {
	f := newFixture(t, 200, false)
	f.Scenario.Links = append(f.Scenario.Links, scenario.Cut(scenario.Nodes(5, 6), always))
	f.everyoneAnswers(f.figures(f.allBut(5, 6)))
	f.Processes[5].Answers = []check.Answer{f.answer(closes+time.Second, f.figures([]int{5})), f.answer(closes+2*time.Second, f.figures([]int{5, 6}))}
	f.Processes[6].Answers = []check.Answer{f.answer(closes+time.Second, f.figures([]int{6}))}
	hadJoined(f.Processes[5])
	hadJoined(f.Processes[6])
	if got := check.Epoch(f.Record, epoch).CutOff; got.Pairs != 2 || got.Median != 2*time.Second || got.Infinite != 1 {
		t.Errorf("cut-off side: %s", got)
	}
}

// hadJoined gives the process an answer from before the window.
func hadJoined(p *check.Process) {
	p.Answers = append([]check.Answer{{Epoch: -1, Figures: &check.Figures{Counted: 200}}}, p.Answers...)
}

func TestConnectedMeansAShortChainOfKnownLinks(t *testing.T) {
	for name, c := range map[string]struct {
		tail      []int
		slower    time.Duration
		strangers bool
		connected int
	}{
		"six links":                {[]int{1, 2, 3, 4, 5, 6}, 0, false, 200},
		"six slow links":           {[]int{1, 2, 3, 4, 5, 6}, 600 * ms, false, 200},
		"seven links":              {[]int{1, 2, 3, 4, 5, 6, 7}, 0, false, 199},
		"too slow":                 {[]int{1, 2}, 601 * ms, false, 198},
		"a link between strangers": {[]int{1, 2}, 0, true, 199},
	} {
		for _, contacts := range []bool{c.strangers, true} {
			f := newFixture(t, 200, false)
			f.Scenario.Seeds, f.Scenario.Links = []int{100}, scenario.Tail(always, c.slower, c.tail...)
			if contacts {
				held := make([][]int32, 200)
				for m := range held {
					for other := range int32(m) {
						if !c.strangers || m != 2 {
							held[m] = append(held[m], other)
						}
					}
				}
				f.Contacts = [][][]int32{nil, nil, held}
			}
			if got := check.Epoch(f.Record, epoch).Connected; got != c.connected {
				t.Errorf("%s, with contacts %t: %d are connected, not %d", name, contacts, got, c.connected)
			}
		}
	}
}

func TestACleanStopMustBeCounted(t *testing.T) {
	for killed, want := range map[bool]check.Rule{false: check.HandOver, true: ""} {
		f := newFixture(t, 200, false)
		omit(func(_ *fixture, p *check.Process) {
			p.Quitting, p.Ended, p.Killed = closes-2*time.Second, closes-time.Second, killed
		})(f)
		f.want(t, want)
	}
}

func TestNodeThatStoppedIsExpectedForSixEpochs(t *testing.T) {
	for goneFrom, want := range map[int64]check.Rule{epoch + 5: check.Expectation, epoch + 6: "", epoch + 7: check.Expectation} {
		f := newFixture(t, 200, false)
		for _, p := range f.Processes {
			p.Started = 0
		}
		f.Scenario.Add(scenario.Event{At: opens + time.Second, Action: scenario.Stop, Node: 5})
		f.Processes[5].Quitting, f.Processes[5].Ended = opens+time.Second, opens+2*time.Second
		f.Scenario.Epochs = 7
		f.End = f.Scenario.End()
		for f.epoch = epoch + 1; f.epoch <= f.Scenario.Last(); f.epoch++ {
			a := f.answer(f.Scenario.Calendar().Close(f.epoch)+time.Second, f.figures(f.allBut(5)))
			a.Epoch, a.Final = f.epoch, false
			if f.epoch >= goneFrom {
				a.Expected--
			}
			for _, i := range f.allBut(5) {
				p := f.Processes[i]
				p.Writes, p.Answers = append(p.Writes, check.Write{For: f.epoch, Epoch: f.epoch, Counted: true}), append(p.Answers, a)
			}
		}
		f.want(t, want)
	}
}
