package faults

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// In a fleet's first seconds a node cannot tell that its name is new, and a crash leaves that question in its log.
func TestACrashInAFleetsFirstSecondsHoldsUpNoFeeder(t *testing.T) {
	type life struct{ starts, lasts time.Duration }
	lives := map[string]life{}
	for starts := 50 * ms; starts < 5*time.Second; starts += 700 * ms {
		for _, lasts := range []time.Duration{time.Second, 3 * time.Second, 4970 * ms, 6 * time.Second} {
			lives[fmt.Sprintf("from %v, for %v", starts, lasts)] = life{starts, lasts}
		}
	}
	each(t, lives, func(t *testing.T, c life) {
		s := inRegions(t, scenario.Options{Epochs: 60, Epoch: 5 * time.Second}, 2)
		s.Nodes[0].Spare, s.Nodes[1].Spare = true, true
		f := startWith(t, s, sim.Options{Unfed: true})
		f.until(f.Open(2) + c.starts - 40*ms)
		f.Start(0, scenario.EmptyDisk)
		f.until(f.Open(2) + c.starts)
		f.Start(1, scenario.EmptyDisk)
		f.until(f.Now() + c.lasts - 10*ms)
		f.With(1, func(n *node.Node, now clock.Time) {
			_, _ = n.Write(now, &node.Write{Write: own.Write{BatchCheckpoint: []byte("a running total")}}) // It counts if an epoch has opened.
		})
		f.until(f.Now() + 10*ms)
		f.Kill(1)
		f.Start(1, scenario.SameDisk)
		opens := f.Now().Truncate(f.Length) + f.Length
		if f.latestOf(1, "f"); f.Now() > opens+f.Length {
			t.Errorf("feeders wait until %v after the first epoch opens", f.Now()-opens)
		}
	})
}

// Each process stops cleanly, and the next starts on an empty disk. No feeder calls before the end of the last one's life.
func TestAFeederIsKnownHoweverLateItFirstCalls(t *testing.T) {
	testtool.Long(t)
	each(t, map[string][]time.Duration{
		"after 16 minutes":                {16 * time.Minute},
		"after eight hours":               {8 * time.Hour},
		"after a process that it missed":  {8 * time.Hour, time.Minute},
		"after short ones that it missed": {time.Minute, 14 * time.Minute, 20 * time.Minute},
	}, func(t *testing.T, lives []time.Duration) {
		f := startWith(t, inRegions(t, scenario.Options{Epoch: time.Minute, Epochs: 600}, 4), sim.Options{Unfed: true})
		named := own.Feeder{ID: "f", Sequence: 1, Position: "here"}
		f.until(f.midway(2))
		f.retry(3, named)
		for _, life := range lives {
			f.stop(3)
			f.Start(3, scenario.EmptyDisk)
			f.until(f.Now() + life)
		}
		if latest := f.latestOf(3, "f"); latest != named || !f.retry(3, named) {
			t.Errorf("the retry is taken again, or the latest write is %+v", latest)
		}
	})
}

// The first tries are in a log that the node has left, and may come back to.
func TestEachRetryOfALostWriteIsFlaggedAndTheFlagsEnd(t *testing.T) {
	each(t, map[string]bool{"a crash": true, "a stop": false}, func(t *testing.T, crashes bool) {
		const m = 5
		w := startWriters(t, 0)
		before := w.writeFor(4*time.Minute) - time.Minute
		if w.retry(m, own.Feeder{ID: "f", Sequence: 1}); crashes {
			w.Kill(m)
		} else {
			w.stop(m)
		}
		w.Start(m, scenario.EmptyDisk)
		w.latestOf(m, "f")
		after, sequence := w.writeFor(3*time.Minute)-time.Second, uint64(1)
		send := func(metric string, write node.Write) {
			sequence++
			write.Write = own.Write{Feeder: own.Feeder{ID: "f", Sequence: sequence}, Batches: []*summary.Batch{{Counters: map[string]uint64{metric: 1}}}}
			w.With(m, func(n *node.Node, now clock.Time) {
				if taken, err := n.Write(now, &write); !taken.Counted {
					t.Fatalf("%s gets %+v, %v", metric, taken.Receipt, err)
				}
			})
		}
		send("first", node.Write{})
		send("undated", node.Write{})
		send("dated_before", node.Write{At: before - time.Second})
		send("dated_after", node.Write{At: after})
		send("in_an_epoch", node.Write{Epoch: new(w.Base() + w.At(w.Now()))})
		send("first_try", node.Write{FirstTry: true})
		for range 32 {
			send("more", node.Write{})
		}
		w.writeFor(2 * time.Minute)
		send("later", node.Write{})
		end, flagged := w.writeFor(3*time.Minute)-time.Minute, map[string]bool{}
		for _, window := range [][2]time.Duration{{before, time.Minute}, {end, end - after.Truncate(time.Minute)}} {
			result, _ := w.read(window[0], window[1])
			for metric := range result.Figures.Metrics() {
				flagged[metric.Name] = metric.Incomplete > 0
			}
		}
		for metric, want := range map[string]bool{"undated": crashes, "in_an_epoch": crashes, "dated_before": crashes, "dated_after": false, "first_try": false, "later": false} {
			if got, isThere := flagged[metric]; got != want || !isThere {
				t.Errorf("%s: flagged is %v, want %v (it is there: %v)", metric, got, want, isThere)
			}
		}
	})
}

func TestALeavePassesOnItsFeedersAsAStopDoes(t *testing.T) {
	t.Parallel()
	f := startWith(t, inRegions(t, scenario.Options{Epochs: 60}, 4), sim.Options{Unfed: true})
	named := own.Feeder{ID: "f", Sequence: 1, Position: "here"}
	f.until(f.midway(2))
	f.retry(3, named)
	f.Leave(3)
	f.until(f.midway(7))
	f.Start(3, scenario.EmptyDisk)
	if latest := f.latestOf(3, "f"); latest != named {
		t.Errorf("the latest write is %+v", latest)
	}
}

// A node that starts just after a close is in that epoch's roll, as if an earlier process had run.
func TestANewNodeAwaitsNoPredecessor(t *testing.T) {
	type life struct{ starts, lasts, down time.Duration }
	lives := map[string]life{}
	for _, starts := range []time.Duration{ms, 5 * ms, 20 * ms, 2 * time.Second} {
		lives[fmt.Sprint("from ", starts)] = life{starts: starts}
		for _, lasts := range []time.Duration{time.Second, 4990 * ms, 7 * time.Second} {
			for _, down := range []time.Duration{0, 6 * time.Second} {
				lives[fmt.Sprintf("from %v, for %v, down for %v", starts, lasts, down)] = life{starts, lasts, down}
			}
		}
	}
	each(t, lives, func(t *testing.T, c life) {
		s := inRegions(t, scenario.Options{Epochs: 60, Epoch: 5 * time.Second}, 3, 1)
		s.Nodes[2].Spare = true
		f := startWith(t, s, sim.Options{Unfed: true})
		f.until(f.Open(4) + c.starts)
		if f.Start(2, scenario.EmptyDisk); c.lasts > 0 {
			f.until(f.Now() + c.lasts)
			f.Kill(2)
			f.until(f.Now() + c.down)
			f.Start(2, scenario.SameDisk)
		}
		started := f.Now()
		if f.latestOf(2, "f"); f.Now() > started+2*f.Length {
			t.Errorf("feeders wait for %v", f.Now()-started)
		}
	})
}

func TestARetryIsKnownOnAnEmptyDiskAfterEightHoursAway(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f := startWith(t, inRegions(t, scenario.Options{Epoch: time.Minute, Epochs: 600}, 4), sim.Options{Unfed: true})
	named := own.Feeder{ID: "f", Sequence: 1}
	f.until(f.midway(2))
	f.retry(3, named)
	f.stop(3)
	f.until(f.Now() + 8*time.Hour)
	if f.Start(3, scenario.EmptyDisk); !f.retry(3, named) {
		t.Error("the retry is taken again")
	}
}

// The first try is across a cut, and its retry comes after the feeder's flags have ended.
func TestAWindowWithBothTriesOfALateRetryIsFlagged(t *testing.T) {
	t.Parallel()
	const m = 5
	w := startWriters(t, 0)
	send := func(sequence uint64, metric string) {
		w.With(m, func(n *node.Node, now clock.Time) {
			write := own.Write{Feeder: own.Feeder{ID: "f", Sequence: sequence}, Batches: []*summary.Batch{{Counters: map[string]uint64{metric: 1}}}}
			if taken, err := n.Write(now, &node.Write{Write: write}); !taken.Counted || taken.Duplicate {
				t.Fatalf("write %d gets %+v, %v", sequence, taken, err)
			}
		})
	}
	w.writeFor(2 * time.Minute)
	w.latestOf(m, "f")
	begin, heal := w.writeFor(time.Minute), w.Cut(scenario.Nodes(m))
	for sequence := range uint64(40) {
		send(sequence+1, "early")
	}
	send(41, "late")
	w.writeFor(time.Minute)
	w.Kill(m)
	heal()
	first := w.Disk(m).Clone()
	w.Start(m, scenario.EmptyDisk)
	w.latestOf(m, "f")
	w.writeFor(time.Minute)
	for sequence := range uint64(40) {
		send(sequence+1, "early")
	}
	w.writeFor(2 * time.Minute)
	send(41, "late")
	w.writeFor(time.Minute)
	w.stop(m)
	w.Disk(m).Restore(first)
	w.Start(m, scenario.SameDisk)
	end := w.writeFor(4*time.Minute) - time.Minute
	result, _ := w.read(end, end-begin)
	flagged := map[string]bool{}
	for metric := range result.Figures.Metrics() {
		flagged[metric.Name] = metric.Incomplete > 0
	}
	if !flagged["early"] || !flagged["late"] {
		t.Errorf("the flags are %v", flagged)
	}
}
