package faults

import (
	"testing"
	"time"

	"peerstat/internal/protocol/node"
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
	known.Bug(t, "Evicted hours of over eight days ago are final", "is final with 10 of 11", func(t *testing.T) {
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
	})
}
