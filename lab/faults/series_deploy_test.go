package faults

import (
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/aim"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

func TestARootThatIsStoppingLeavesItsSeriesShardsToTheNext(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	l := startLabelled(t, lossy, 30, 20, 10)
	const epoch = struck + 1
	l.after(epoch, -time.Second)
	root := l.rootsOf(epoch-1, engine.MaxSeriesShards)[0]
	watchers := every(12, without(l.all, root))
	l.watch(watchers)
	l.after(epoch, 100*ms)
	l.Stop(root)
	l.wantSeen(epoch, watchers, l.all)
	if slices.Contains(l.rootsOf(epoch, engine.MaxSeriesShards), root) {
		t.Error("it has made a layer")
	}
}

// By then it is too late for a recount.
func TestAWatchThatBeginsAfterTheRootsDiedReadsFromTheReplicas(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	l := startSharded(t, 1<<20, lossy, 10, 10, 10, 10, 10, 10)
	for epoch := int64(struck); epoch < struck+9; epoch += 3 {
		l.after(epoch, 5*time.Second)
		root := l.rootsOf(epoch, 1)[0]
		l.after(epoch, 8500*ms)
		l.Kill(root)
		watchers := every(13, without(l.all, root))
		l.watch(watchers)
		l.wantSeen(epoch, watchers, l.all)
		l.Start(root, scenario.SameDisk)
		clear(l.seen)
	}
}

// A recount of the same nodes may have other sketches, and streams leave out an answer that is marked as a repeat.
func TestARecountThatComesWithTheDeadlineIsNoRepeat(t *testing.T) {
	t.Parallel()
	l := startSharded(t, 1<<20, scenario.Options{Loss: new(0.0)}, 10, 10)
	const epoch = struck + 1
	l.after(epoch, -time.Second)
	root := l.rootsOf(epoch-1, 1)[0]
	late, watcher := without(l.all, root)[3], without(l.all, root)[12]
	recounted, host := false, l.hosts[watcher]
	outlined := host.Outlined
	host.Outlined = func(o engine.Outline) {
		recounted = recounted || o.Recount > 0
		outlined(o)
	}
	l.watch([]int{watcher})
	l.after(epoch, -100*ms)
	l.Pause(late)
	l.after(epoch, 1500*ms)
	l.Resume(late)
	l.after(epoch, 3*time.Second)
	l.Stop(root)
	// A goodbye starts no recount, but a reader that cannot get the figures does.
	l.With(late, func(*node.Node, clock.Time) {
		l.engines[late].(engine.Sharder).Recount(l.Base()+epoch, engine.SeriesShard(0, 1))
	})
	for !recounted && l.Now() < l.Deadline(epoch) {
		l.until(l.Now() + ms)
	}
	heal := l.Cut(scenario.Nodes(watcher))
	l.until(l.Deadline(epoch))
	heal()
	l.until(l.Deadline(epoch) + 3*time.Second)
	var streamed node.Result
	for _, s := range l.seen[watcher] {
		if s.Epoch == l.Base()+epoch && !s.Repeat {
			streamed = s.Result
		}
	}
	// The first total had a revision, and the recount has none.
	if !recounted || len(streamed.Figures.Layers) != 1 || !whole(streamed, l.all) {
		t.Errorf("recounted: %v; the stream ends on %d layers, and %s", recounted, len(streamed.Figures.Layers), describe(streamed))
	}
}

// deployOnBusyHosts restarts each node once in 45 s, on hosts that are short of CPU. It returns just before half of them stop within 5 s.
func deployOnBusyHosts(t *testing.T, seed uint64, perCore int, stopTakes time.Duration) *fleet {
	o := scenario.Options{Seed: seed, Day: scenario.Lossy, Epochs: 16, CPU: scenario.CPU{Cost: 300 * time.Microsecond, Spike: 1, PerCore: perCore, Batch: true}}
	o.CounterSeries = scenario.UsualSeries
	s := inRegions(t, o, 70, 24, 16, 12, 10, 6, 5, 3, 2, 1, 1)
	const deploy, scaleIn = 5, 11
	deployAndScaleIn(s, s.Calendar().Open(deploy), scaleIn, stopTakes)
	f := start(t, s)
	f.until(f.Open(scaleIn))
	for m := range s.Nodes {
		if !f.Running(m) {
			// The checker reports a slow stop too, if it falls in the last calm epoch. Anything else that is wrong is another fault.
			f.checkExcusing(func(v check.Violation) bool { return v.IsLateness() || strings.Contains(v.String(), "still ran") })
			t.Fatalf("#%d has not restarted", m)
		}
	}
	return f
}

// With 50 nodes on a core that is too rare to show every time.
func TestAStopOnBusyHostsTakesAtMostTwiceAsLong(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "A stop on saturated hosts can take over 6 s", `has not restarted`, untilOneFails(12, func(t *testing.T, seed uint64) {
		deployOnBusyHosts(t, seed, 75, 2*scenario.StopWithin)
	}))
}

func TestWindowsOutliveADeployAndAScaleInOnBusyHosts(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const last = 14
	f := deployOnBusyHosts(t, 0, 50, 2*scenario.StopWithin)
	f.until(f.Deadline(last) + 2*time.Second)
	ended, readers := 0, []int{1, 71, 95, 111, 123}
	ask := node.Ask{Epoch: new(f.Base() + last), Window: (last - 2) * f.Length}
	for _, m := range readers {
		f.With(m, func(n *node.Node, now clock.Time) {
			n.Read(now, ask, func(r node.Result, err error) {
				if err != nil || r.Window == nil || r.Window.MissingEpochs > 0 {
					t.Errorf("#%d has the window %+v: %v %s", m, r.Window, err, r.Reason)
				}
				ended++
			})
		})
	}
	f.until(f.Now() + 25*time.Second)
	if ended < len(readers) {
		t.Errorf("%d reads have ended", ended)
	}
}

// Its parent gives it up for silent, and the node sends nothing, since it has a total that counts it.
func TestAWatcherThatWasDeafToASeriesShardsRevisionHasItBeforeTheNextClose(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	l := startSharded(t, 1<<20, ordinary, 20, 20, 20, 20)
	const epoch = struck + 1
	l.after(epoch, -time.Second)
	root := l.rootsOf(epoch-1, 1)[0]
	leaves := slices.DeleteFunc(slices.Clone(l.all), func(m int) bool { return slices.Index(aim.CastOf(l.s, epoch).Region(m), m) < 10 })
	late, watcher := leaves[0], leaves[slices.IndexFunc(leaves, func(m int) bool { return m >= 20 && m/20 != root/20 })]
	l.watch([]int{watcher})
	l.after(epoch, 150*ms)
	l.Pause(late)
	l.after(epoch, 2500*ms)
	heal := l.Cut(scenario.Nodes(watcher))
	l.Resume(late)
	l.after(epoch, 6700*ms)
	heal()
	wait := l.wantSeen(epoch, []int{watcher}, l.all)
	if wait > 9*time.Second {
		t.Errorf("it waited %v", wait)
	}
}

// A series shard has one parent, and a node whose timers are late is slow to give one up. With short epochs that takes until the freeze.
func TestASeriesShardLacksNobodyAfterAParentStoppedOnALateHost(t *testing.T) {
	testtool.Long(t)
	seeds(t, 10, func(seed uint64) {
		l := startSharded(t, 1<<20, scenario.Options{Seed: seed, Epoch: time.Second, Warmup: 5, Loss: new(0.0)}, 5)
		const epoch = 8
		l.after(epoch, -350*ms)
		root := l.rootsOf(epoch-2, 1)[0]
		rest := without(l.all, root)
		l.Stop(root)
		for at := -300 * ms; at < time.Second; at += 100 * ms {
			l.after(epoch, at)
			for _, m := range rest {
				l.Pause(m)
			}
			l.after(epoch, at+70*ms)
			for _, m := range rest {
				l.Resume(m)
			}
		}
		l.after(epoch, 2*time.Second)
		l.wantRead(epoch, rest, l.all)
	})
}

func TestASeriesShardIsReadByRegionThoughItsRootWasStrained(t *testing.T) {
	t.Parallel()
	l := startSharded(t, 1<<20, scenario.Options{Loss: new(0.0)}, 6, 6, 6, 6, 6, 6, 6, 6)
	const epoch = struck + 1
	l.after(epoch, -2*time.Second)
	root := l.rootsOf(epoch-1, 1)[0]
	for _, from := range []time.Duration{-100 * ms, 200 * ms} {
		l.after(epoch, from)
		l.Pause(root)
		l.after(epoch, from+200*ms)
		l.Resume(root)
	}
	l.after(epoch, 20*time.Second)
	var got node.Result
	l.With(without(l.all, root)[17], func(n *node.Node, now clock.Time) {
		n.Read(now, node.Ask{Epoch: new(l.Base() + epoch), ByRegion: true}, func(r node.Result, _ error) { got = r })
	})
	l.after(epoch, 30*time.Second)
	if !whole(got, l.all) || len(got.Regions) != 8 {
		t.Errorf("the read has %d regions, and %s", len(got.Regions), describe(got))
	}
}

// The layers are fetched side by side, and the first must not pass for the whole when it comes first.
func TestAFirstReadWaitsForTheRevisionsThatItKnowsOf(t *testing.T) {
	t.Parallel()
	l := startSharded(t, 1<<20, scenario.Options{Day: scenario.Lossy}, 10, 10, 10, 10)
	l.after(struck, -100*ms)
	late := without(l.all, l.rootsOf(struck-1, 1)...)[25]
	l.Pause(late)
	l.after(struck, 2*time.Second)
	l.Resume(late)
	l.after(struck, 8*time.Second)
	l.wantRead(struck, l.all, l.all)
}

// latecomerAfterItsMaker restarts a series shard's maker soon after a close, while another node is paused for 0.3 to 0.5 epochs.
// The next root learns only from the headline's revision, which it may itself make late, that the shard lacks a node.
func latecomerAfterItsMaker(length time.Duration) func(t *testing.T, seed uint64) {
	return func(t *testing.T, seed uint64) {
		const epoch = 5
		l := startSharded(t, 1<<20, scenario.Options{Seed: seed, Epoch: length, Warmup: 3, Loss: new(0.0)}, 6)
		l.after(epoch, -length/5)
		root := l.rootsOf(epoch-1, 1)[0]
		late, stop := without(l.all, root)[seed%5], l.Close(epoch)+length/10
		cues := []cue{
			{l.Close(epoch) - 100*ms, func() { l.Pause(late) }},
			{stop, func() { l.Stop(root) }},
			{l.Close(epoch) + length*time.Duration(30+seed%20)/100, func() { l.Resume(late) }},
		}
		for wait := 50 * ms; wait < scenario.StopWithin; wait += 50 * ms { // A start is ignored while the old process runs.
			cues = append(cues, cue{stop + wait, func() { l.Start(root, scenario.SameDisk) }})
		}
		l.perform(cues)
		l.after(epoch+3, 0)
		l.wantRead(epoch, []int{late}, l.all)
	}
}

func TestASeriesShardCountsALatecomerThoughItsMakerHasStopped(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"5 s": 5 * time.Second, "10 s": 10 * time.Second}, func(t *testing.T, length time.Duration) {
		untilOneFails(20, latecomerAfterItsMaker(length))(t)
	})
}

func TestASeriesShardOfAShortEpochAlwaysCountsALatecomer(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	untilOneFails(500, latecomerAfterItsMaker(3*time.Second))(t)
}
