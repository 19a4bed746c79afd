package past_test

import (
	"flag"
	"maps"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// minuteFrom returns the first epoch, from one on, that begins a minute.
func (f *fleet) minuteFrom(epoch int64) int64 {
	n := int64(time.Minute / f.s.Epoch)
	return epoch + (n-(f.Base()+epoch)%n)%n
}

// minutes returns an ask for the whole minutes from one epoch to another.
func (f *fleet) minutes(first, last int64, ask node.Ask) node.Ask {
	ask.End, ask.Window = f.s.Calendar().Close(f.Base()+last), time.Duration(last-first+1)*f.s.Epoch
	return ask
}

// written is everyone, without the epochs in which no write was confirmed.
func (f *fleet) written(first, last int64) truth {
	want := f.everyone(first, last)
	maps.DeleteFunc(want, func(_ int64, machines []int) bool { return machines == nil })
	return want
}

var everyView = []node.Ask{{}, {Metrics: []string{"requests"}}, {Metrics: []string{"hits2", "ms"}, ByRegion: true}, {ByRegion: true}}

func TestBothSidesOfACutOweAndThenHeal(t *testing.T) {
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 1, Nodes: 18, Day: scenario.Lossy}, smallSeriesShards)
	away, first := f.s.Nodes[len(f.all)-1].Region, f.minuteFrom(4)
	near := slices.DeleteFunc(slices.Clone(f.all), func(m int) bool { return f.s.Nodes[m].Region == away })
	readers, last := []int{near[0], len(f.all) - 1}, first+17
	f.after(first+6, 8*second)
	heal := f.Cut(scenario.Regions(away))
	f.after(last, 25*second)
	for _, reader := range readers {
		// The minute before the cut is whole on either side, whichever has its history replicas.
		f.want(reader, 0, f.minutes(first, first+5, node.Ask{Metrics: []string{"requests"}}), f.everyone(first, first+5))
		r, err := f.read(reader, 0, f.minutes(first, last, node.Ask{Metrics: []string{"requests"}}))
		if err != nil || r.Final || r.Window.Owed < 10 || r.Window.Counted >= r.Window.Expected {
			t.Fatalf("inside the cut #%d has %+v, which is final: %v (%v)", reader, r.Window, r.Final, err)
		}
	}
	heal()
	f.runTo(f.Now() + 2*time.Minute)
	for _, reader := range readers {
		for _, ask := range everyView {
			r := f.want(reader, 0, f.minutes(first, last, ask), f.everyone(first, last))
			if w := r.Window; !r.Final || r.Status != node.Converged || w.Owed > 0 || w.Counted != len(f.all) {
				t.Errorf("after the heal #%d has %+v, which is %v and final: %v", reader, w, r.Status, r.Final)
			}
		}
		// Its ends come from live answers, and so does all of it for a reader who says so.
		f.want(reader, last+8, node.Ask{Window: 28 * f.s.Epoch}, f.everyone(first-2, last+8))
		if r, err := f.read(reader, last, node.Ask{Window: 3 * time.Minute, Live: true, Metrics: []string{"requests"}}); err != nil || !r.Final || r.Window.Counted == len(f.all) {
			t.Errorf("the live answers of #%d have changed: %+v (%v)", reader, r.Window, err)
		}
	}
}

func TestACalmWindowIsFinalAtItsDeadlineAndStaysAsItIs(t *testing.T) {
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 5, Nodes: 30, Layout: scenario.World}, smallSeriesShards)
	first := f.minuteFrom(4)
	for last := first + 19; last < first+26; last++ {
		f.runTo(f.s.Calendar().Deadline(last) + second/10)
		for _, epochs := range []int64{6, 8, 20} {
			if r := f.want(int(last-first), last, node.Ask{Window: time.Duration(epochs) * f.s.Epoch}, f.everyone(last-epochs+1, last)); !r.Final || r.Window.Owed > 0 || r.Window.Partial {
				t.Errorf("%+v is final: %v", r.Window, r.Final)
			}
		}
	}
	f.after(first+45, 0)
	f.want(0, first+23, node.Ask{Window: time.Minute}, f.everyone(first+18, first+23))
}

// Its figures are those of the moment at which it began, and those could still be revised.
func TestAReadThatBeganBeforeTheDeadlineIsNotFinal(t *testing.T) {
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 5, Nodes: 12, Layout: scenario.World}, smallSeriesShards)
	last := f.minuteFrom(4) + 5
	readAcross(t, f, last, node.Ask{ByRegion: true, Live: true}, f.s.Calendar().Deadline(last))
	readAcross(t, f, last, node.Ask{ByRegion: true}, f.s.Calendar().Close(last)+time.Minute)
}

// readAcross holds up a read of the minute that ends with an epoch until just after the time from which that is final.
func readAcross(t *testing.T, f *fleet, last int64, ask node.Ask, deadline time.Duration) {
	t.Helper()
	ask = f.minutes(last-5, last, ask)
	f.runTo(deadline - second)
	heal := f.Cut(scenario.Nodes(0))
	var early *node.Result
	f.With(0, func(n *node.Node, now clock.Time) { n.Read(now, ask, func(r node.Result, _ error) { early = &r }) })
	f.runTo(deadline + second/10)
	heal()
	f.runTo(deadline + 5*second)
	if early == nil || early.Window == nil || early.Window.MissingEpochs > 0 || early.Final {
		t.Errorf("the read has ended with %+v", early)
	}
	if r := f.want(0, 0, ask, f.everyone(last-5, last)); !r.Final {
		t.Errorf("a later one has %+v, and is not final", r.Window)
	}
}

func TestAWindowOutlastsAnEpochsReplicas(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(f *fleet, lost int64, reader int){
		"calm": func(*fleet, int64, int) {},
		"they were cut off as the minute ended": func(f *fleet, lost int64, _ int) {
			f.after(lost+3, 14*second)
			defer f.Cut(scenario.Nodes(f.replicas(lost)...))()
			f.after(lost+6, 5*second)
		},
		"the reader was cut off": func(f *fleet, lost int64, reader int) {
			f.after(lost-2, -time.Second)
			defer f.Cut(scenario.Nodes(reader))()
			f.after(lost-1, 6*second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, scenario.Options{Seed: 5, Nodes: 40, Layout: scenario.World}, oneSeriesShard)
			lost := f.apart(3)
			f.spoilt = lost
			replicas := f.replicas(lost)
			reader := slices.IndexFunc(f.all, func(m int) bool { return !slices.Contains(replicas, m) })
			before(f, lost, reader)
			f.after(lost+14, 3*second)
			f.restart(replicas...)
			f.after(lost+15, 3*second)
			if r, _ := f.read(replicas[0], lost, node.Ask{}); r.Total != nil {
				t.Fatal("the epoch is not lost")
			}
			for _, machine := range []int{reader, replicas[0]} {
				f.want(machine, lost+3, node.Ask{Window: time.Minute}, f.everyone(lost-2, lost+3))
			}
		})
	}
}

// Each node holds every epoch, and so has no room for single ones after twelve minutes.
func TestAWindowOutlastsSingleEpochs(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 9, Nodes: 3}, oneSeriesShard)
	alone := f.minuteFrom(6) + 5 // the only epoch of its minute that has series shards
	f.routesIn = func(epoch int64) int { return 700 * int(min(max(epoch+1-alone, 0), 1)) }
	last := alone + 150
	f.spoilt = alone + 2
	f.after(last, 3*second)
	if r, _ := f.read(0, alone+2, node.Ask{}); r.Total != nil {
		t.Fatal("no single epoch has been dropped")
	}
	f.want(0, alone+3, node.Ask{}, f.everyone(alone+3, alone+3))
	f.want(0, last, node.Ask{Metrics: []string{"hits1"}, Window: 26 * time.Minute}, f.everyone(alone-5, last))
}

func TestWritesOfTheEpochOfACrashSettle(t *testing.T) {
	t.Parallel()
	for name, victims := range map[string][]int{"one node": {2}, "all": {0, 1, 2, 3, 4, 5}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, scenario.Options{Seed: 2, Nodes: 6}, smallSeriesShards)
			first := f.minuteFrom(4)
			f.after(first+2, -second)
			for _, m := range victims {
				f.Kill(m)
			}
			f.after(first+3, 7*second)
			for _, m := range victims {
				f.Start(m, scenario.SameDisk)
			}
			f.runTo(f.Now() + 3*time.Minute)
			for _, ask := range everyView {
				if r := f.want(0, 0, f.minutes(first, first+11, ask), f.written(first, first+11)); !r.Final || r.Window.Owed > 0 || r.Status != node.Partial {
					t.Errorf("%+v is %v, and final: %v", r.Window, r.Status, r.Final)
				}
			}
		})
	}
}

func TestACleanStopThatTheFleetMissedIsNotOwedForEver(t *testing.T) {
	t.Parallel()
	for name, victims := range map[string][]int{"inside a cut": {2}, "of the whole fleet": {0, 1, 2, 3, 4}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, scenario.Options{Seed: 2, Nodes: 5}, oneSeriesShard)
			first := f.minuteFrom(4)
			f.after(first+2, -second)
			heal := f.Cut(scenario.Nodes(victims...))
			for _, m := range victims {
				f.Stop(m)
			}
			f.after(first+20, 7*second)
			heal()
			for _, m := range victims {
				f.Start(m, scenario.SameDisk)
				f.runTo(f.Now() + 12*second)
			}
			f.after(first+43, 0)
			r, err := f.read(0, 0, f.minutes(first, first+29, node.Ask{}))
			if err != nil || !r.Final || r.Window.Owed > 0 {
				t.Fatalf("%+v is final: %v (%v)", r.Window, r.Final, err)
			}
			m, _ := r.Figures.Metric(summary.Counter, "hits0")
			f.check("hits0", m, f.everyone(first, first+29), func(int) bool { return true })
		})
	}
}

func TestANodeThatComesBackPaysNoOtherNodesDebt(t *testing.T) {
	t.Parallel()
	for _, how := range []scenario.Action{scenario.Leave, scenario.Stop, scenario.Kill} {
		t.Run(string(how), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, scenario.Options{Seed: 2, Nodes: 7, Layout: scenario.World}, oneSeriesShard)
			f.after(5, 3*second)
			f.Do(scenario.Event{Action: how, Node: 3})
			first := f.minuteFrom(14)
			f.after(first-2, 8*second)
			f.Cut(scenario.Nodes(4))
			f.after(first+12, 3*second)
			f.Start(3, scenario.SameDisk)
			f.after(first+26, 0)
			if r, err := f.read(0, 0, f.minutes(first, first+11, node.Ask{})); err != nil || r.Final || r.Window.Owed != 12 {
				t.Errorf("%+v is final: %v (%v)", r.Window, r.Final, err)
			}
		})
	}
}

func TestMinutesAreNotFinalWhileANodeIsAwayThatIsNoLongerExpected(t *testing.T) {
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 4, Nodes: 5, Layout: scenario.World}, oneSeriesShard)
	f.routesIn = func(int64) int { return 0 }
	f.after(5, 8*second)
	heal := f.Cut(scenario.Nodes(2))
	first := f.minuteFrom(260) // It has aged out by then.
	f.after(first+24, 8*second)
	if r, err := f.read(0, 0, f.minutes(first, first+5, node.Ask{})); err != nil || r.Window.Expected != 4 || r.Final {
		t.Fatalf("inside the cut the minute is %+v, and final: %v (%v)", r.Window, r.Final, err)
	}
	heal()
	f.runTo(f.Now() + 2*time.Minute)
	if r := f.want(0, 0, f.minutes(first, first+5, node.Ask{}), f.everyone(first, first+5)); !r.Final {
		t.Errorf("after the heal it is %+v", r.Window)
	}
}

var nonstop = flag.Bool("nonstop", false, "keep the fleet of TestDaysOfHistory running, but for one restart of all")

// A node is away for three days with writes that no other has. Later every node is replaced.
// To save time, the whole fleet crashes after a quarter of an hour on each day, and starts again on the next.
func TestDaysOfHistory(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const epoch, perDay, days = time.Minute, 1440, 35
	f := newFleet(t, scenario.Options{Seed: 3, Nodes: 4, Epoch: epoch}, oneSeriesShard)
	f.routesIn = func(int64) int { return 2 }
	first := 10 + (perDay-(f.Base()+10)%perDay)%perDay // of the first whole day
	skipTo := func(day int64) {
		t.Log("day", day)
		running := slices.DeleteFunc(slices.Clone(f.all), func(m int) bool { return *nonstop && day != days/2 || !f.Running(m) })
		for _, m := range running {
			f.Kill(m)
		}
		f.after(first+day*perDay-6, epoch/4)
		for _, m := range running {
			f.Start(m, scenario.SameDisk)
		}
		f.after(first+day*perDay+5, epoch/4)
	}
	exact := func(first, last int64) {
		t.Helper()
		for _, ask := range everyView {
			f.want(1, 0, f.minutes(first, last, ask), f.written(first, last))
		}
	}
	f.after(4, epoch/4)
	skipTo(0)
	heal := f.Cut(scenario.Nodes(3))
	f.after(first+8, epoch/4)
	f.Kill(3)
	heal()
	for day := range int64(3) {
		f.runTo(f.Now() + 3*epoch)
		skipTo(day + 1)
	}
	if r, err := f.read(1, 0, f.minutes(first, first+perDay-1, node.Ask{})); err != nil || r.Final || r.Window.Owed == 0 {
		t.Fatalf("while the node is away its day is %+v (%v)", r.Window, err)
	}
	f.Start(3, scenario.SameDisk)
	f.runTo(f.Now() + 2*time.Minute + 2*epoch)
	exact(first, first+perDay-1)
	for _, m := range f.all {
		f.Stop(m)
		f.runTo(f.Now() + epoch)
		f.Start(m, scenario.EmptyDisk)
		f.runTo(f.Now() + 3*epoch)
	}
	for day := int64(4); day <= days; day++ {
		skipTo(day)
	}
	exact(first, first+days*perDay-1)
	exact(first, first+59)

	var steps []node.Result
	ask := f.minutes(first, first+days*perDay-1, node.Ask{Metrics: []string{"hits0"}, Step: time.Hour})
	f.With(2, func(n *node.Node, now clock.Time) { n.Read(now, ask, func(r node.Result, _ error) { steps = r.Steps }) })
	f.runTo(f.Now() + 2*second)
	unread := len(f.written(first, first+days*perDay-1))
	for _, step := range steps {
		want := f.written(step.Window.FirstEpoch-f.Base(), step.Epoch-f.Base())
		m, _ := step.Figures.Metric(summary.Counter, "hits0")
		f.check("hits0", m, want, func(int) bool { return true })
		unread -= len(want)
	}
	if unread != 0 {
		t.Errorf("%d epochs are in none of the %d hours", unread, len(steps))
	}
}

// The reader's own answers say nothing of that time, once it has restarted or an hour has passed.
func TestMinutesFromBeforeTheFleetsStartTurnFinal(t *testing.T) {
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 2, Nodes: 4}, oneSeriesShard)
	f.routesIn = func(int64) int { return 0 }
	last := f.minuteFrom(3) - 1
	f.after(last+2, 3*second)
	for _, m := range f.all {
		f.Kill(m)
	}
	f.after(last+4, 3*second)
	for _, m := range f.all {
		f.Start(m, scenario.SameDisk)
	}
	for _, wait := range []time.Duration{3 * time.Minute, time.Hour} {
		f.runTo(f.Now() + wait)
		for _, minutes := range []int64{2, 5, 24 * 60} {
			for _, ask := range []node.Ask{{}, {ByRegion: true}} {
				if r, err := f.read(1, 0, f.minutes(last+1-6*minutes, last, ask)); err != nil || !r.Final {
					t.Errorf("after %v, %+v is not final (%v)", wait, r.Window, err)
				}
			}
		}
	}
}

// Answers that count every node may still lack writes that came late.
func TestAWindowThatNoHistoryReplicaAnswersIsOwed(t *testing.T) {
	t.Parallel()
	for _, layout := range []scenario.Options{{Seed: 2, Nodes: 24}, {Seed: 2, Nodes: 40, Layout: scenario.World}} {
		f := newFleet(t, layout, oneSeriesShard)
		f.routesIn = func(int64) int { return 0 }
		first, ended, open := f.minuteFrom(4), 0, 0
		f.after(first+24, 8*second)
		for _, reader := range f.all {
			f.Cut(scenario.Nodes(reader))
			f.With(reader, func(n *node.Node, now clock.Time) {
				n.Read(now, f.minutes(first, first+5, node.Ask{Metrics: []string{"requests"}}), func(r node.Result, err error) {
					if ended++; err != nil || r.Final { // It keeps those minutes itself.
						return
					}
					if open++; r.Window.Owed == 0 {
						t.Errorf("#%d counts %d nodes and owes nothing (unsettled: %q)", reader, r.Window.Counted, r.Window.Unsettled)
					}
				})
			})
		}
		if f.runTo(f.Now() + 40*second); ended < len(f.all) || open == 0 {
			t.Errorf("%d reads have ended, and %d are not final", ended, open)
		}
	}
}
