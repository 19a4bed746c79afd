package faults

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

func TestAWriteThatFitsNowhereIsRefused(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	batches := []*summary.Batch{{Counters: map[string]uint64{"orders": 1}}}
	for i := range uint64(1500) {
		var text strings.Builder
		for j := range uint64(7) {
			fmt.Fprintf(&text, "%x", ident.Mix(i, j, 0))
		}
		labels, err := summary.NewLabels(map[string]string{"id": text.String()})
		testtool.Must(t, err)
		batches = append(batches, &summary.Batch{Labels: labels, Counters: map[string]uint64{"ballast": 1}})
	}
	f, disks := onFillingDisks(t, 1)
	f.until(f.midway(4))
	week, confirmed := f.backdate(0, time.Hour), 1
	write := func(age time.Duration) (r node.Outcome) {
		f.With(0, func(n *node.Node, now clock.Time) {
			w := &node.Write{Write: own.Write{Batches: batches}}
			if age > 0 {
				w.At = now.Wall - age
			}
			var err error
			r, err = n.Write(now, w)
			testtool.Must(t, err)
		})
		return r
	}
	disks[0].fill(0)
	f.Disk(0).Fail(syscall.ENOSPC)
	for i := 0; i < 250 && write(time.Hour+time.Duration(i)*time.Minute).Counted; i++ {
		confirmed++
		f.until(f.Now() + time.Second)
	}
	if write(0).Counted {
		t.Error("it goes on confirming writes")
	}
	disks[0].before = nil
	f.Disk(0).Fail(nil)
	f.until(f.Now() + f.Length)
	f.backdate(0, time.Hour)
	week.Metrics = []string{"orders"}
	f.wantWindow(week, f.all, counts{"orders": confirmed + 1})
}

// The process that stops inside the cut can tell no peer that it has ended, and its log takes nothing.
func TestLaterMinutesAreFinalAfterCleanRestartsOnAFullDisk(t *testing.T) {
	t.Parallel()
	for _, healed := range []time.Duration{3 * time.Second, 8 * time.Second, 13 * time.Second} {
		f, disks := onFillingDisks(t, 5)
		w := &writers{f, map[int64]int{}}
		restart := func() {
			w.ending(3, w.Stop)
			disks[3].crash()
			disks[3].fill(1 << 20)
			w.Start(3, scenario.SameDisk)
			w.writeFor(10 * time.Second)
		}
		w.until(w.midway(4))
		w.Disk(3).Fail(syscall.ENOSPC)
		disks[3].fill(1 << 20)
		heal := w.Cut(scenario.Nodes(3))
		w.writeFor(5 * time.Minute)
		restart()
		heal()
		w.until(w.Now() + healed)
		restart()
		w.Disk(3).Fail(nil)
		disks[3].before = nil
		w.expectFinal(w.writeFor(6*time.Minute)-2*time.Minute, time.Minute, 0)
	}
}

// After the reboot the node has another seat. Only the note on its disk tells that disk from an old copy.
func TestAFullDiskIsAwaitedAfterAPowerCutOnlyIfItIsAnOldCopy(t *testing.T) {
	each(t, map[string]bool{"its own": false, "a snapshot": true}, func(t *testing.T, isOld bool) {
		w := startWriters(t, 0)
		w.writeFor(time.Minute)
		w.Disk(3).Fail(syscall.ENOSPC)
		w.writeFor(time.Minute)
		snapshot := w.Disk(3).Clone()
		w.writeFor(4 * time.Minute)
		if w.CutPower(3); isOld {
			w.Disk(3).Restore(snapshot)
		}
		w.Disk(3).Fail(nil)
		w.Start(3, scenario.SameDisk)
		if r, _ := w.read(w.writeFor(5*time.Minute)-2*time.Minute, time.Minute); r.Final == isOld {
			t.Errorf("a later minute owes %d (final: %v)", r.Window.Owed, r.Final)
		}
	})
}

func TestNothingIsOwedAfterAPowerCutOnAFullDisk(t *testing.T) {
	t.Parallel()
	w := startMidMinute(t, inRegions(t, ordinary, 3, 3))
	w.Disk(4).Fail(syscall.ENOSPC)
	w.writeFor(time.Minute)
	w.CutPower(4)
	w.Disk(4).Fail(nil)
	w.Start(4, scenario.SameDisk)
	if r, _ := w.read(w.writeFor(5*time.Minute)-2*time.Minute, 5*time.Minute); r.Window.Owed > 0 {
		t.Errorf("%d node-epochs stay owed", r.Window.Owed)
	}
}

// The log loses its table of feeders, as it does when the disk has no room for a newer one.
func TestAnEphemeralNodeThatIsBackOnItsFullDiskIsNotWrittenOff(t *testing.T) {
	t.Parallel()
	w := startEphemeral(t, inRegions(t, ordinary, 3, 3), 2*time.Minute)
	w.settle()
	w.Disk(4).Fail(syscall.ENOSPC)
	w.writeFor(time.Minute)
	w.CutPower(4)
	w.Disk(4).Fail(nil)
	testtool.Must(t, w.Disk(4).Dir("log").Remove("feeders.snapshot"))
	w.writeFor(2 * w.s.Epoch)
	w.Start(4, scenario.SameDisk)
	w.expectWrittenOff(w.writeFor(5*time.Minute)-2*time.Minute, 5*time.Minute, 0, 1)
}

// The other process is cut off, and the full disk cannot save that it is awaited.
func TestANamesakeIsStillAwaitedAfterARestartOnAFullDisk(t *testing.T) {
	t.Parallel()
	w, second, _ := startReused(t)
	w.Cut(scenario.Nodes(reused))
	w.Start(second, scenario.EmptyDisk)
	w.until(w.Now() + time.Second)
	w.Disk(second).Fail(syscall.ENOSPC)
	for range 3 {
		w.writeWatching(2 * time.Minute)
		w.Kill(second)
		w.Start(second, scenario.SameDisk)
	}
	w.expectOwed(w.writeWatching(4*time.Minute)-2*time.Minute, 1)
}

// A full disk costs the log its table, so the next process has only the folder's note to tell it that the silence was its own.
func TestTheMinutesOfACutAreFinalAfterARestartOnAFullDisk(t *testing.T) {
	each(t, map[string]bool{"a crash": true, "a stop": false}, func(t *testing.T, crashes bool) {
		f, disks := onFillingDisks(t, 6)
		w, site := &writers{f, map[int64]int{}}, []int{4, 5}
		w.until(w.midway(5))
		from := w.writeFor(time.Minute)
		heal := w.Cut(scenario.Nodes(site...))
		for _, m := range site {
			w.Disk(m).Fail(syscall.ENOSPC)
			disks[m].fill(1 << 20)
		}
		w.writeFor(70 * time.Second)
		for _, m := range site {
			if crashes {
				w.Kill(m)
			} else {
				w.Stop(m)
			}
		}
		w.until(w.Now() + 25*time.Second)
		for _, m := range site {
			disks[m].crash()
			w.Start(m, scenario.SameDisk)
		}
		w.until(w.Now() + 2*time.Second)
		heal()
		for _, m := range site {
			w.Disk(m).Fail(nil)
			disks[m].before = nil
		}
		if awaited := w.openMinutes(from, w.writeFor(5*time.Minute)-2*time.Minute); len(awaited) > 0 {
			t.Errorf("windows still wait for %v", awaited)
		}
	})
}
