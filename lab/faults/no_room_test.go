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
	"peerstat/internal/testtool/known"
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

// The process that stops inside the cut can tell neither its disk nor a peer that it has ended.
func TestLaterMinutesAreFinalAfterCleanRestartsOnAFullDisk(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A minute can stay owed though nothing more is due", `lacks 0 writes, and owes`, func(t *testing.T) {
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
	})
}
