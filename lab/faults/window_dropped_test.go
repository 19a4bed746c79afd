package faults

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/past"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

func TestAnImportThatWasDroppedForRoomSaysSoAfterARestart(t *testing.T) {
	t.Parallel()
	s := openImporters(t, time.Minute)
	first := s.ago(60, time.Hour)
	for i := range 48 {
		s.record(i%4, "orders", first+time.Duration(i)*time.Hour, 1)
	}
	s.until(s.Now() + 20*time.Minute)
	for m := range s.disks {
		s.disks[m].Ceiling = (s.disks[m].Capacity() + s.disks[m].Excess()) / 20
	}
	s.until(s.Now() + 5*time.Minute)
	for _, m := range s.all {
		s.Kill(m)
		s.disks[m].Ceiling = 0
	}
	for _, m := range s.all {
		s.Start(m, scenario.SameDisk)
	}
	s.until(s.Now() + 10*time.Minute)
	if r, got, want := s.read(first, first+48*time.Hour, node.Ask{}); got == 0 || got == want || r.Final {
		t.Errorf("the window has %v of %v: %v", got, want, r)
	}
	if r, _, _ := s.read(first, first+2*time.Hour, node.Ask{Step: time.Hour}); len(r.Steps) > 0 || !r.StepsMissing {
		t.Errorf("its first hours have %d steps (%v), and missing is %v", len(r.Steps), r.err, r.StepsMissing)
	}
}

func TestAHistorySaysThatItLacksAStepOfWhichOnlyTheCountsAreLeft(t *testing.T) {
	t.Parallel()
	s := openImporters(t, time.Minute)
	first := s.ago(20, time.Hour)
	s.record(0, "orders", first, 1)
	s.record(1, "orders", first+time.Hour, 1)
	s.until(s.Now() + 20*time.Minute)
	if r, _, _ := s.read(first-time.Hour, first+2*time.Hour, node.Ask{Step: time.Hour}); len(r.Steps) != 2 || r.StepsMissing {
		t.Fatalf("with all its rows it has %d steps (%v), and missing is %v", len(r.Steps), r.err, r.StepsMissing)
	}
	s.evict(func(k settle.Key) bool {
		return time.Duration(k.Start)*time.Second <= first && (k.Level < settle.Block || k.MetricShard != 0)
	})
	if r, _, _ := s.read(first-time.Hour, first+2*time.Hour, node.Ask{Step: time.Hour}); len(r.Steps) != 1 || !r.StepsMissing {
		t.Errorf("it has %d steps (%v), and missing is %v", len(r.Steps), r.err, r.StepsMissing)
	}
}

func TestWholeHoursOfAnOldDayWhoseHoursAreEvictedAreNotFinal(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := openImporters(t, time.Minute)
	day := s.ago(3, 24*time.Hour)
	s.record(0, "orders", day+7*time.Hour, 1)
	s.record(1, "orders", day+20*time.Hour, 10)
	s.until(s.Now() + 5*time.Minute + time.Hour) // Days are made once the hour of the booking has ended.
	for _, m := range s.all {
		s.Kill(m)
	}
	s.until(s.Now() + settle.OpenFor)
	s.evict(func(k settle.Key) bool {
		return k.Span == settle.Hour && time.Duration(k.Start)*time.Second == day+7*time.Hour
	})
	if r, got, want := s.read(day+5*time.Hour, day+24*time.Hour, node.Ask{}); r.Final && got != want {
		t.Errorf("the window is final with %v of %v", got, want)
	}
}

// wantExactOrOpen reads the steps of some time as windows, and as a history. It returns how many windows are final.
func (s *importers) wantExactOrOpen(from, to, step time.Duration) (finals int) {
	s.t.Helper()
	for _, byRegion := range []bool{false, true} {
		for at := from; at < to; at += step {
			r, got, want := s.read(at, at+step, node.Ask{ByRegion: byRegion})
			if isEmpty := errors.Is(r.err, past.ErrNoEpoch) && !errors.Is(r.err, past.ErrDropped); (r.Final || isEmpty) && got != want {
				s.t.Errorf("by region %v, the %v from %v are final with %v of %v: %v", byRegion, step, at-from, got, want, r)
			} else if r.Final && !byRegion {
				finals++
			}
		}
		r, _, want := s.read(from, to, node.Ask{Step: step, ByRegion: byRegion})
		isWhole := r.err == nil && !r.StepsMissing
		for _, one := range r.Steps {
			if m, _ := one.Figures.Metric(summary.Counter, "orders"); m != nil {
				want -= m.Sum()
			}
			isWhole = isWhole && one.Final
		}
		if isWhole && want != 0 {
			s.t.Errorf("by region %v, %d steps of %v lack %v with no sign", byRegion, len(r.Steps), step, want)
		}
	}
	return finals
}

// importHours dates orders to each of some hours, with another metric beside them.
func (s *importers) importHours(first time.Duration, hours int) {
	for i := range hours {
		s.record(i%4, "orders", first+time.Duration(i)*time.Hour, 1)
		s.record((i+1)%4, "refunds", first+time.Duration(i)*time.Hour, 1)
	}
}

func TestAnImportThatPassesTheCeilingKeepsItsNewestHoursAndSaysWhatIsGone(t *testing.T) {
	for _, second := range []time.Duration{5, 55} {
		t.Run(fmt.Sprint("at second ", int(second)), func(t *testing.T) {
			t.Parallel()
			s := openImporters(t, 10*time.Second)
			for m := range s.disks {
				s.disks[m].Ceiling = 40 << 10
			}
			s.until(s.Now() + time.Minute - (s.Open(s.Base())+s.Now())%time.Minute + second*time.Second)
			first := s.ago(3, 24*time.Hour)
			s.importHours(first, 72)
			s.until(s.Now() + 5*time.Minute)
			if finals := s.wantExactOrOpen(first, first+72*time.Hour, 6*time.Hour); finals == 0 || finals == 12 {
				t.Errorf("%d of 12 windows are final", finals)
			}
			s.wantExactOrOpen(first, first+72*time.Hour, 24*time.Hour)
		})
	}
}

func TestOneSmallDiskKeepsNoImportOpen(t *testing.T) {
	for small := range 4 {
		t.Run(fmt.Sprint(small), func(t *testing.T) {
			t.Parallel()
			s := openImporters(t, time.Minute)
			s.disks[small].Ceiling = s.disks[small].Capacity() + s.disks[small].Excess() + 8<<10
			first := s.ago(2, 24*time.Hour)
			s.importHours(first, 48)
			s.until(s.Now() + 8*time.Minute)
			if finals := s.wantExactOrOpen(first, first+48*time.Hour, 12*time.Hour); finals != 4 || s.Status(small).Rows.Evicted == 0 {
				t.Errorf("%d of 4 windows are final, and %d rows are evicted", finals, s.Status(small).Rows.Evicted)
			}
		})
	}
}

func TestWindowsAreExactOrOpenOnceTheOnlyRoomyDiskIsLost(t *testing.T) {
	t.Parallel()
	known.Bug(t, "Among full disks, the loss of the only large one can leave no sign", "are final with", func(t *testing.T) {
		for roomy := range 4 {
			s := openImporters(t, time.Minute)
			for m := range s.disks {
				if m != roomy {
					s.disks[m].Ceiling = 8 << 10
				}
			}
			first := s.ago(2, 24*time.Hour)
			s.importHours(first, 24)
			s.until(s.Now() + 10*time.Minute)
			if r, got, want := s.read(first, first+24*time.Hour, node.Ask{}); got != want {
				known.Errorf(t, "while #%d has its disk the day has %v of %v: %v", roomy, got, want, r)
			}
			s.Kill(roomy)
			s.disks[roomy] = settle.Memory{}
			s.Start(roomy, scenario.SameDisk)
			s.until(s.Now() + 4*time.Minute)
			s.wantExactOrOpen(first, first+24*time.Hour, 24*time.Hour)
			s.wantExactOrOpen(first, first+24*time.Hour, time.Hour)
		}
	})
}

// hasPeerAsRoomy reports whether another node keeps a machine's rows. Those with a quarter of its room leave them to it, which is the known issue above.
func (s *importers) hasPeerAsRoomy(machine int) bool {
	return slices.ContainsFunc(s.all, func(m int) bool { return m != machine && 4*s.disks[m].Ceiling > s.disks[machine].Ceiling })
}

func TestWindowsAreExactOrOpenAtAnyCeilings(t *testing.T) {
	testtool.Long(t)
	for _, seed := range []uint64{2, 3, 4, 12, 15, 16} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, draw := openImporters(t, time.Minute), rand.New(rand.NewPCG(seed, 0))
			ceiling := func() int64 { return 8 << 10 << draw.IntN(5) }
			usual, first, hour := ceiling(), s.ago(2, 24*time.Hour), s.ago(0, time.Hour)
			for m := range s.disks {
				if s.disks[m].Ceiling = usual; draw.IntN(3) == 0 {
					s.disks[m].Ceiling = ceiling()
				}
			}
			for round := range 3 {
				s.until(s.Now() + time.Duration(draw.IntN(60))*time.Second)
				s.importHours(first+time.Duration(draw.IntN(24))*time.Hour, 1+draw.IntN(24))
				now := (s.Open(s.Base()) + s.Now()).Truncate(time.Minute)
				for range 20 {
					s.record(draw.IntN(4), "orders", now-time.Duration(1+draw.IntN(100))*time.Minute, 1)
				}
				s.until(s.Now() + 10*time.Minute)
				for _, m := range s.all[:min(round, 1)*len(s.all)] {
					s.Kill(m)
					if draw.IntN(2) == 0 && s.hasPeerAsRoomy(m) {
						s.disks[m] = settle.Memory{Ceiling: s.disks[m].Ceiling << draw.IntN(4)}
					}
					s.Start(m, scenario.SameDisk)
					s.until(s.Now() + 4*time.Minute)
				}
				s.wantExactOrOpen(first, first+48*time.Hour, 4*time.Hour)
				s.wantExactOrOpen(first, first+48*time.Hour, 24*time.Hour)
				s.wantExactOrOpen(hour-2*time.Hour, now.Truncate(10*time.Minute), 10*time.Minute)
			}
		})
	}
}
