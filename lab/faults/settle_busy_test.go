package faults

import (
	"strconv"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// Every node's timers are late in every epoch, but the live answers are prompt.
func TestWindowsHealOnHostsThatStayBusy(t *testing.T) {
	t.Parallel()
	const series, cutFor = 3000, 12
	f := startWith(t, inRegions(t, scenario.Options{}, 5, 2, 1), sim.Options{Unfed: true, Unchecked: true})
	var batches []*summary.Batch
	for i := range uint64(series) {
		labels, err := summary.NewLabels(map[string]string{"customer": strconv.FormatUint(i*0x9e3779b97f4a7c15, 10)})
		testtool.Must(t, err)
		batches = append(batches, &summary.Batch{Labels: labels, Counters: map[string]uint64{"calls": 1}})
	}
	first := 4 + (6-(f.Base()+4)%6)%6
	stutter := func(epoch int64) {
		for at := f.Open(epoch) + 4*time.Second; at < f.Close(epoch); at += 250 * ms {
			f.until(at)
			for _, m := range f.all {
				f.Pause(m)
			}
			f.until(at + 200*ms)
			for _, m := range f.all {
				f.Resume(m)
			}
		}
	}
	f.until(f.Open(first))
	heal := f.Cut(scenario.Regions(0))
	for epoch := first; epoch < first+cutFor; epoch++ {
		f.until(f.Open(epoch) + 3*time.Second)
		for _, m := range f.all {
			if receipt, err := f.Write(m, batches[0]); err != nil || !receipt.Counted {
				t.Fatalf("#%d: %+v, %v", m, receipt, err)
			}
			f.With(m, func(n *node.Node, now clock.Time) {
				_, err := n.Record(now, nil, batches[1:]...)
				testtool.Must(t, err)
			})
		}
		stutter(epoch)
	}
	heal()
	for epoch := range int64(2 * time.Minute / f.Length) {
		stutter(first + cutFor + epoch)
	}
	var got int64
	f.With(0, func(n *node.Node, now clock.Time) {
		n.Read(now, node.Ask{Labels: []string{""}, Window: cutFor * f.Length, End: f.Open(f.Base() + first + cutFor)}, func(r node.Result, _ error) {
			if m, _ := r.Figures.Metric(summary.Counter, "calls"); m != nil && m.Series == nil {
				got = m.Total().Int64()
			}
		})
	})
	if f.until(f.Now() + 10*time.Second); got != int64(len(f.all)*series*cutFor) {
		t.Errorf("the window has %d calls of %d", got, len(f.all)*series*cutFor)
	}
}
