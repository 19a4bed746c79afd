package faults

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

// cue is something that a test does at a time.
type cue struct {
	at time.Duration
	do func()
}

// perform runs through some cues, and writes each epoch's readings on the way.
func (l *labelled) perform(cues []cue) {
	slices.SortStableFunc(cues, func(a, b cue) int { return cmp.Compare(a.at, b.at) })
	for _, c := range cues {
		l.after(0, c.at-l.Close(0))
		c.do()
	}
}

// cleanExits returns the cues of a rolling deploy, a scale-in or a few stops in each epoch from struck to last, with no crash.
// Half of the exits follow a stall, and most come soon after a close or around a deadline.
func (l *labelled) cleanExits(dice *rand.Rand, last int64) (cues []cue) {
	within := func(d time.Duration) time.Duration { return time.Duration(dice.Int64N(int64(d))) }
	add := func(at time.Duration, do func(int), m int) { cues = append(cues, cue{at, func() { do(m) }}) }
	up, busyUntil := slices.Clone(l.all), map[int]time.Duration{}
	for epoch := int64(struck); epoch <= last; epoch++ {
		from := l.Close(epoch) + []time.Duration{0, 0, time.Second, 4500 * ms, within(l.Length)}[dice.IntN(5)]
		spread, forGood := []time.Duration{50 * ms, time.Second, 5 * time.Second}[dice.IntN(3)], dice.IntN(4) == 0
		dice.Shuffle(len(up), func(i, j int) { up[i], up[j] = up[j], up[i] })
		for _, m := range slices.Clone(up[:1+dice.IntN(len(up)/3)]) {
			at := from + within(spread)
			if at-3*time.Second < busyUntil[m] {
				continue
			}
			if dice.IntN(2) == 0 {
				for stall := at - 3*time.Second; stall < at-time.Second; stall += 500 * ms {
					add(stall, l.Pause, m)
					add(stall+400*ms, l.Resume, m)
				}
			}
			switch {
			case !forGood || len(up) <= len(l.all)/2:
				add(at, l.Stop, m)
				disk := []scenario.Disk{scenario.SameDisk, scenario.EmptyDisk}[dice.IntN(2)]
				// A start is ignored while the old process runs.
				for wait := within(3 * time.Second); wait < 6*time.Second; wait += 300 * ms {
					add(at+wait, func(m int) { l.Start(m, disk) }, m)
				}
				busyUntil[m] = at + 6*time.Second
			case dice.IntN(2) == 0:
				add(at, l.Stop, m)
				up = without(up, m)
			default:
				add(at, l.Leave, m)
				up = without(up, m)
			}
		}
	}
	return cues
}

// unreadable returns the epochs from first to last whose labelled metrics a machine cannot read by region, with the reasons.
func (l *labelled) unreadable(machine int, first, last int64) map[int64]string {
	failed, left := map[int64]string{}, last-first+1
	for epoch := first; epoch <= last; epoch++ {
		l.With(machine, func(n *node.Node, now clock.Time) {
			n.Read(now, node.Ask{Epoch: new(l.Base() + epoch), ByRegion: true}, func(r node.Result, err error) {
				left--
				if err != nil {
					failed[epoch] = err.Error()
				} else if r.Total == nil {
					failed[epoch] = r.Reason
				}
			})
		})
	}
	for left > 0 {
		l.until(l.Now() + 100*ms)
	}
	return failed
}

// afterCleanExits returns a fleet of random shape that has been through cleanExits, and two of its running machines.
func afterCleanExits(t *testing.T, o scenario.Options, last int64) (l *labelled, readers []int) {
	dice := rand.New(rand.NewPCG(o.Seed+*seed, 2))
	sizes := [][]int{{8}, {4, 4, 4}, {10, 3, 1, 1}, {6, 5, 4, 3, 2, 2, 1, 1}, {20, 10}}[dice.IntN(5)]
	l = startSharded(t, []int{1 << 20, 4 * smallSeriesShards}[dice.IntN(2)], o, sizes...)
	l.perform(l.cleanExits(dice, last))
	l.after(last+3, 6*time.Second)
	running := slices.DeleteFunc(slices.Clone(l.all), func(m int) bool { return !l.Running(m) })
	return l, []int{running[0], running[len(running)-1]}
}

func TestNoRecordIsLostToCleanExits(t *testing.T) {
	testtool.Long(t)
	inFleets(t, 8, func(t *testing.T, o scenario.Options) {
		const last = 9
		l, readers := afterCleanExits(t, o, last)
		for _, m := range readers {
			if failed := l.unreadable(m, 2, last); len(failed) > 0 {
				t.Errorf("#%d cannot read %v", m, failed)
			}
		}
	})
}

// Hosts stall so much that the records take many seconds to reach the nodes that stay.
func TestStrainedStopsWaitForTheLastCopiesOfTheirRecords(t *testing.T) {
	testtool.Long(t)
	inFleets(t, 6, func(t *testing.T, o scenario.Options) {
		startSharded(t, 4*smallSeriesShards, o, 6, 3, 3).wantRecordsAfterStalledStops(3, 30)
	})
}

func TestStrainedStopsWaitForTheLastCopiesOfLargeBreakdowns(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "A stop on an overloaded host can lose a large breakdown of one epoch", "it cannot read", untilOneFails(6, func(t *testing.T, seed uint64) {
		const first, last = 4, 8
		l := startSharded(t, 1<<20, scenario.Options{Day: scenario.Lossy, Seed: seed}, 2, 2, 2, 2, 2, 2)
		for epoch := int64(first); epoch <= last; epoch++ {
			l.after(epoch, -time.Second)
			for _, m := range every(2, l.all) {
				l.writeLong(m, 600)
			}
		}
		l.wantRecordsAfterStalledStops(first, last)
	}))
}

// wantRecordsAfterStalledStops stops all but two nodes after an epoch, while all run a fifth of the time.
func (l *labelled) wantRecordsAfterStalledStops(first, last int64) {
	l.after(last, 6*time.Second)
	heal := l.Impair(scenario.LinkFault{From: scenario.Everyone(), To: scenario.Everyone(), Delay: 200 * ms})
	for stall := range 50 {
		for _, m := range l.all {
			if stall == 6 && m > 1 {
				l.Stop(m)
			}
			l.Pause(m)
		}
		l.until(l.Now() + 400*ms)
		for _, m := range l.all {
			l.Resume(m)
		}
		l.until(l.Now() + 100*ms)
	}
	heal()
	l.until(l.Now() + 30*time.Second)
	if failed := l.unreadable(0, first, last); len(failed) > 0 {
		l.t.Errorf("it cannot read %v", failed)
	}
}
