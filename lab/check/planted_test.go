package check_test

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

// misreport plants one wrong first answer on one node. Every final answer stays right.
func misreport(spoil func(f *check.Figures, g *check.Gauge)) func(*fixture) {
	return func(f *fixture) {
		figures := f.figures(f.allBut())
		g := figures.Gauges["latency_ms"]
		spoil(figures, &g)
		figures.Gauges["latency_ms"] = g
		f.firstAnswer(figures)
	}
}

// omit plants something that befalls process 5, and has every answer leave it out.
func omit(befall func(f *fixture, p *check.Process)) func(*fixture) {
	return func(f *fixture) {
		f.everyoneAnswers(f.figures(f.allBut(5)))
		befall(f, f.Processes[5])
	}
}

func link(fault scenario.LinkFault) func(*fixture, *check.Process) {
	return func(f *fixture, _ *check.Process) {
		fault.From = scenario.Nodes(5)
		if fault.To.Nodes == nil {
			fault.To = scenario.Everyone()
		}
		if fault.During.To == 0 {
			fault.During.To = clock.Never
		}
		f.Scenario.Links = append(f.Scenario.Links, fault)
	}
}

func pause(from, to time.Duration) func(*fixture, *check.Process) {
	return func(_ *fixture, p *check.Process) { p.Pauses = []scenario.Span{{From: from, To: to}} }
}

// wakeLate has process 5 sleep through the deadline, refuse, and then give final figures that lack some processes.
func wakeLate(finalRefusal bool, lacking ...int) func(*fixture) {
	return omit(func(f *fixture, p *check.Process) {
		pause(closes-time.Second, deadline+time.Second)(f, p)
		late := f.answer(deadline+3*time.Second, f.figures(f.allBut(lacking...)))
		late.Final = true
		p.Answers = []check.Answer{{At: deadline + 2*time.Second, Epoch: epoch, Status: check.NotConverged, Final: finalRefusal}, late}
	})
}

func TestPlantedFaults(t *testing.T) {
	const median = 4 // its index in check.Quantiles
	const pass = check.Rule("")
	cases := []struct {
		name  string
		want  check.Rule
		plant func(f *fixture)
	}{
		{"nothing", pass, func(*fixture) {}},
		{"total off by one", check.ExactlyOnce, misreport(func(f *check.Figures, _ *check.Gauge) {
			f.Counters["requests"].Sum.Add(f.Counters["requests"].Sum, big.NewInt(1))
		})},
		{"counter missing", check.ExactlyOnce, misreport(func(f *check.Figures, _ *check.Gauge) { f.Counters = nil })},
		{"invented metric", check.ExactlyOnce, misreport(func(f *check.Figures, g *check.Gauge) { f.Gauges["other"] = *g })},
		{"count off by one", check.ExactlyOnce, misreport(func(f *check.Figures, _ *check.Gauge) { f.Counted-- })},
		{"gauge short of a reading", check.ExactlyOnce, misreport(func(_ *check.Figures, g *check.Gauge) { g.Count-- })},
		{"sum off by a billionth", check.ExactlyOnce, misreport(func(_ *check.Figures, g *check.Gauge) { g.Sum *= 1 + 1e-9 })},
		{"mean not a number", check.ExactlyOnce, misreport(func(_ *check.Figures, g *check.Gauge) { g.Mean = math.NaN() })},
		{"wrong maximum", check.ExactlyOnce, misreport(func(_ *check.Figures, g *check.Gauge) { g.Max++ })},
		{"median outside its stated bound", check.RankError, misreport(func(_ *check.Figures, g *check.Gauge) { g.Quantiles[median].Q = 0.507 })},
		{"stated bound above 1%", check.RankError, misreport(func(_ *check.Figures, g *check.Gauge) { g.Quantiles[median].RankError = 0.011 })},
		{"maximum near no reading", check.NearReading, misreport(func(_ *check.Figures, g *check.Gauge) {
			g.Quantiles[median] = check.Quantile{Q: 1, Value: 2 * g.Max, Low: g.Max, High: 2 * g.Max}
		})},
		{"bracket misses", check.RankError, misreport(func(_ *check.Figures, g *check.Gauge) { g.Quantiles[median].High = g.Min })},
		{"unknown fingerprint", check.Unattributed, misreport(func(f *check.Figures, _ *check.Gauge) { f.Fingerprint++ })},
		{"reading from the wrong window", check.ExactlyOnce, func(f *fixture) { f.Processes[5].Writes[0].For = epoch - 1 }},
		{"clones both counted", check.ExactlyOnce, func(f *fixture) {
			f.start(f.Scenario.AddSpare(5, f.Scenario.Nodes[5].Region), 2*time.Second)
			f.everyoneAnswers(f.figures(f.allBut(7)))
		}},
		{"one clone counted", pass, func(f *fixture) {
			f.start(f.Scenario.AddSpare(5, f.Scenario.Nodes[5].Region), 2*time.Second)
			f.everyoneAnswers(f.figures(f.allBut(5)))
		}},
		{"counted in the epoch it started in", check.SitOut, func(f *fixture) { f.Processes[5].Started = opens + 20*time.Millisecond }},

		{"figures with not converged", check.NoFigures, func(f *fixture) { f.Processes[3].Answers[0].Status = check.NotConverged }},
		{"no answer", check.Convergence, func(f *fixture) { f.Processes[3].Answers = nil }},
		{"answer after the deadline", check.Convergence, func(f *fixture) {
			f.Processes[3].Answers = []check.Answer{f.answer(deadline+time.Second, f.figures(f.allBut()))}
		}},
		{"two right answers that differ", check.Convergence, func(f *fixture) {
			other := f.figures(f.allBut())
			other.Gauges["latency_ms"].Quantiles[median].RankError = 0.002
			f.Processes[3].Answers = []check.Answer{f.answer(closes+time.Second, other)}
		}},
		{"healthy node omitted", check.Convergence, omit(func(*fixture, *check.Process) {})},
		{"dead node omitted", pass, omit(func(_ *fixture, p *check.Process) { p.Ended = closes + time.Second })},
		{"omitted though back in 4 s", check.Convergence, omit(pause(closes-time.Second, closes+4*time.Second))},
		{"omitted and back in 6 s", pass, omit(pause(closes-time.Second, closes+6*time.Second))},
		{"omitted behind 600 ms", check.Convergence, omit(link(scenario.LinkFault{Delay: 600 * time.Millisecond}))},
		{"omitted behind 3 s", pass, omit(link(scenario.LinkFault{Delay: 3 * time.Second}))},
		{"omitted when cut off", pass, omit(link(scenario.LinkFault{Loss: 1}))},
		{"omitted when it cannot send", pass, omit(link(scenario.LinkFault{Loss: 1, OneWay: true}))},
		{"omitted after a heal", check.Convergence, omit(link(scenario.LinkFault{Loss: 1, During: scenario.Span{To: opens}}))},
		{"omitted though it reaches a third", check.Convergence, omit(link(scenario.LinkFault{Loss: 1, To: scenario.Nodes(0, 1, 2)}))},
		{"omitted in a large outage", check.Resilience, omit(func(f *fixture, _ *check.Process) {
			for _, p := range f.Processes[100:140] {
				p.Ended = closes + time.Second
			}
		})},

		{"expected below counted", check.Expectation, func(f *fixture) { f.Processes[3].Answers[0].Expected-- }},
		{"partial with everyone counted", check.Expectation, func(f *fixture) { f.Processes[3].Answers[0].Status = check.Partial }},
		{"minority believes it is the whole", check.Expectation, func(f *fixture) {
			f.Scenario.Links = append(f.Scenario.Links, scenario.Cut(scenario.Nodes(3), scenario.Span{From: opens, To: deadline}))
			earlier, alone := f.answer(11*time.Second, f.figures(f.allBut())), f.answer(closes+time.Second, f.figures([]int{3}))
			earlier.Epoch, alone.Expected, alone.Status = 0, 1, check.Converged
			f.Processes[3].Answers = []check.Answer{earlier, alone}
		}},
		{"final answer changes", check.Finality, func(f *fixture) {
			f.Processes[3].Answers = append(f.Processes[3].Answers, f.answer(deadline+time.Millisecond, f.figures(f.allBut(5))))
		}},
		{"a stalled node fetches the answer", pass, wakeLate(false, 5)},
		{"a stalled node makes an answer of its own", check.Finality, wakeLate(false, 5, 6)},
		{"a stalled node's final refusal gives way", check.Finality, wakeLate(true, 5)},
		{"final too soon", check.Finality, func(f *fixture) { f.Processes[3].Answers[0].Final = true }},
		{"a latecomer is added", pass, func(f *fixture) { f.firstAnswer(f.figures(f.allBut(5))) }},
		{"a replacement drops a healthy node", check.Replacement, func(f *fixture) {
			f.Processes[0].Answers[0].Figures = f.figures(f.allBut(5))
			f.firstAnswer(f.figures(f.allBut()))
		}},
		{"a replacement drops a dead node", pass, omit(func(f *fixture, p *check.Process) {
			p.Ended = closes + 50*time.Millisecond
			f.firstAnswer(f.figures(f.allBut()))
		})},
	}
	for _, c := range cases {
		for _, blind := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/blind=%t", c.name, blind), func(t *testing.T) {
				t.Parallel()
				f := newFixture(t, 200, blind)
				c.plant(f)
				f.want(t, c.want)
			})
		}
	}
}

func TestNodeCountedTwiceInPlaceOfAnother(t *testing.T) {
	for blind, want := range map[bool]check.Rule{false: check.ExactlyOnce, true: check.Unattributed} {
		f := newFixture(t, 200, blind)
		f.firstAnswer(f.figures(append(f.allBut(5), 6)))
		f.want(t, want)
	}
}

func TestFalseWitnessIsNotBelieved(t *testing.T) {
	f := newFixture(t, 200, false)
	everyone, forged := f.figures(f.allBut()), f.figures(f.allBut())
	forged.Fingerprint++
	f.Merges[forged.Fingerprint] = f.Merges[everyone.Fingerprint]
	f.firstAnswer(forged)
	f.want(t, check.Unattributed)
}

func TestSearchFindsAbsenteesAmongAThousand(t *testing.T) {
	cases := map[string]func(f *fixture) []int{
		"five strangers":             func(*fixture) []int { return []int{3, 90, 250, 600, 900} },
		"four in the largest region": func(*fixture) []int { return []int{3, 40, 90, 150} },
		"a cluster and a stranger": func(f *fixture) []int {
			region := slices.DeleteFunc(f.allBut(), func(i int) bool { return f.id(i).Region != f.id(0).Region })
			slices.SortFunc(region, func(a, b int) int { return f.id(a).Compare(f.id(b)) })
			return append(region[30:50], 700)
		},
		"half of twenty killed, and two strangers": func(f *fixture) []int {
			absent := []int{7, 333}
			for i := 0; i < 1000; i += 50 {
				f.Processes[i+1].Ended = closes + 100*time.Millisecond
				if i%100 == 0 {
					absent = append(absent, i+1)
				}
			}
			return absent
		},
		"all but three": func(f *fixture) []int { return f.allBut(0, 17, 500) },
	}
	for name, absent := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 1000, true)
			f.firstAnswer(f.figures(f.allBut(absent(f)...)))
			f.want(t, "")
		})
	}
}

func TestWaitIsToTheAnswerThatANodeEndsWith(t *testing.T) {
	f := newFixture(t, 200, false)
	short := f.figures(f.allBut(5))
	for i, late := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second} {
		p := f.Processes[i]
		p.Answers[0].At = closes + late
		p.Answers = slices.Insert(p.Answers, 0, f.answer(closes, short))
	}
	w := f.want(t, "").Wait
	// The slowest 1% of 200 pairs are the last two, so the 198th is at the border.
	if w.Median != 300*time.Millisecond || w.P99 != time.Second || w.Max != 3*time.Second || w.WorstRegion != "iad" || w.Infinite != 0 {
		t.Errorf("wait is %+v", w)
	}

	f.everyoneAnswers(short)
	if w := check.Run(f.Record).Wait; w.Median != clock.Never || w.Infinite != 200 || w.Settled != 300*time.Millisecond {
		t.Errorf("with a connected node omitted, wait is %+v", w)
	}
}

func TestBytesAreThoseAfterMeasuredCloses(t *testing.T) {
	f := newFixture(t, 4, false)
	idle := check.Traffic{Sent: []int64{9e6, 0, 0, 0}}
	f.Traffic = []check.Traffic{idle, idle, idle, {Sent: []int64{100, 200, 300, 1000}, CrossRegion: 400}, idle}
	if b := f.want(t, "").Bytes; b.Mean != 400 || b.Busiest != 1000 || b.CrossRegion != 100 {
		t.Errorf("bytes are %+v", b)
	}
}

func TestNodeThatLeftIsNotExpectedTwoEpochsOn(t *testing.T) {
	for expected, want := range map[int]check.Rule{199: "", 200: check.Expectation} {
		f := newFixture(t, 200, false)
		f.Scenario.Add(scenario.Event{At: opens + time.Second, Action: scenario.Leave, Node: 5})
		f.Processes[5].Quitting, f.Processes[5].Ended = opens+time.Second, closes+time.Second
		f.Scenario.Epochs = 3
		f.End = f.Scenario.End()
		for f.epoch = epoch + 1; f.epoch <= f.Scenario.Last(); f.epoch++ {
			figures := f.figures(f.allBut(5))
			for _, i := range f.allBut(5) {
				p := f.Processes[i]
				p.Writes = append(p.Writes, check.Write{For: f.epoch, Epoch: f.epoch, Counted: true})
				p.Answers = append(p.Answers, check.Answer{
					At: f.Scenario.Calendar().Close(f.epoch) + 6*time.Second, Epoch: f.epoch, Status: check.Converged, Expected: expected, Figures: figures,
				})
			}
		}
		f.want(t, want)
	}
}

func TestAnEmptyLabelledDistributionMustBeFlagged(t *testing.T) {
	for incomplete, rule := range []check.Rule{check.ExactlyOnce, ""} {
		f := newFixture(t, 10, false)
		f.Scenario.Labelled = &scenario.Catalogue{Metrics: []scenario.Metric{{Name: "response_ms", Distribution: true}}}
		figures := f.figures(f.allBut())
		figures.Distributions = map[string]check.Gauge{"response_ms": {Incomplete: incomplete}}
		f.everyoneAnswers(figures)
		f.want(t, rule)
	}
}

func TestOnlyNewNodesExcuseAnAnswerThatLacksNewcomers(t *testing.T) {
	for name, areNew := range map[string]bool{"new nodes": true, "old nodes": false} {
		t.Run(name, func(t *testing.T) {
			f, killed := newFixture(t, 21, false), []int{5, 6}
			f.Scenario.Epochs = 4
			f.End, f.epoch = f.Scenario.End(), epoch+3
			epochs := f.Scenario.Calendar()
			for _, p := range f.Processes {
				p.Writes = append(p.Writes, check.Write{For: f.epoch, Epoch: f.epoch, Counted: true})
			}
			a := f.answer(epochs.Close(f.epoch)+time.Second, f.figures(f.allBut(killed...)))
			a.Epoch, a.Final, a.Status, a.LacksNewcomers = f.epoch, false, check.Partial, true
			f.Processes[0].Answers = append(f.Processes[0].Answers, a)
			for _, i := range killed {
				p := f.Processes[i]
				if p.Ended, p.Killed = epochs.Close(f.epoch)-time.Second, true; areNew {
					p.Answers = nil
				}
			}
			if found := breaks(f.Record, check.Expectation); found == areNew {
				t.Errorf("the flag is refused (%v), among %v", found, check.Run(f.Record).Violations)
			}
		})
	}
}

func TestOnlyASideThatIsStillApartMayLackNewcomers(t *testing.T) {
	for name, c := range map[string]struct {
		healsIn int64
		counts  []int
		want    check.Rule
	}{
		"apart":          {epoch + 2, []int{5}, ""},
		"has met a peer": {epoch + 2, []int{5, 6}, check.Expectation},
		"healed before":  {epoch + 1, []int{5}, check.Expectation},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 200, false)
			f.Scenario.Epochs = 3
			f.End = f.Scenario.End()
			epochs := f.Scenario.Calendar()
			link(scenario.LinkFault{Loss: 1, During: scenario.Span{From: closes + 200*time.Millisecond, To: epochs.Close(c.healsIn) - 20*time.Millisecond}})(f, nil)
			f.everyoneAnswers(f.figures(f.allBut(5)))
			f.Processes[5].Answers = []check.Answer{f.answer(closes+100*time.Millisecond, f.figures([]int{5, 6}))}
			for f.epoch = epoch + 1; f.epoch <= epoch+2; f.epoch++ {
				give := func(process int, after time.Duration, figures *check.Figures, expected int) {
					a := f.answer(epochs.Close(f.epoch)+after, figures)
					a.Epoch, a.Final, a.Expected = f.epoch, false, expected
					f.Processes[process].Answers = append(f.Processes[process].Answers, a)
				}
				for _, p := range f.Processes {
					p.Writes = append(p.Writes, check.Write{For: f.epoch, Epoch: f.epoch, Counted: true})
				}
				if f.epoch == epoch+2 {
					give(5, 0, f.figures(c.counts), 198)
				}
				side := f.allBut(5)
				if f.epoch >= c.healsIn {
					side = f.allBut()
				}
				whole := f.figures(side)
				for _, i := range side {
					give(i, time.Second, whole, 200)
				}
			}
			f.want(t, c.want)
		})
	}
}
