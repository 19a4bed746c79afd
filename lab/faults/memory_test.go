package faults

import (
	"fmt"
	"runtime"
	"testing"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// heldAfter returns the bytes of state in each long-lived node after so many epochs. In every epoch one
// of the other nodes is replaced by one with a new name, and every node writes a metric with a new name.
// The checker cannot follow the new names, so counts and sums are checked here.
// Settlement's rows and their index are left out: they grow until the oldest expire, which package settle tests.
func heldAfter(t testing.TB, epochs int64) int {
	const nodes, firstChurning, churning = 7, 3, 3
	names, disks := 0, []*settle.Memory{}
	defer runtime.KeepAlive(&disks)
	s := inRegions(t, ordinary, 4, 3)
	f := startWith(t, s, sim.Options{Unfed: true, Unshared: true, Configure: func(_ int, cfg *node.Config) {
		names++
		cfg.Name = fmt.Sprintf("pod-%08d", names)
		disks = append(disks, new(settle.Memory))
		cfg.Rows = disks[len(disks)-1]
	}})
	lasting := without(f.all, span(firstChurning, firstChurning+churning)...)
	for epoch := int64(1); epoch <= epochs; epoch++ {
		f.until(f.midway(epoch))
		if epoch > 4 {
			a := f.final(epoch-2, lasting)
			if m := a.Total.Summary().Metric(summary.Counter, fmt.Sprintf("job_%08d", epoch-2)); a.Total.Counted != nodes-1 || m.Total().Int64() != nodes-1 {
				t.Fatalf("epoch %d counts %d and sums to %v", epoch-2, a.Total.Counted, m.Total())
			}
		}
		f.restart(firstChurning+int(epoch%churning), scenario.EmptyDisk)
		for _, m := range f.all {
			if _, err := f.Write(m, &summary.Batch{Counters: map[string]uint64{fmt.Sprintf("job_%08d", epoch): 1}}); err != nil {
				t.Fatal(err)
			}
		}
	}
	for _, m := range span(firstChurning, firstChurning+churning) {
		f.Kill(m)
	}
	index := 0
	for _, m := range lasting {
		f.With(m, func(n *node.Node, _ clock.Time) { index += n.Rows().Memory })
	}
	return f.Dismantle() - index/len(lasting)
}

func wantFlatMemory(t testing.TB, early, late int64) {
	before, after := heldAfter(t, early), heldAfter(t, late)
	t.Logf("%d bytes a node after %d epochs, %d after %d", before, early, after, late)
	if after > before+before/10 {
		t.Error("state grew by over a tenth")
	}
}

// This test measures the heap, so it must not be parallel.
func TestMemoryIsFlatUnderChurn(t *testing.T) {
	testtool.Long(t)
	wantFlatMemory(t, 400, 800)
}

// BenchmarkMemoryOver10000Epochs is the same test at full length.
func BenchmarkMemoryOver10000Epochs(b *testing.B) {
	for b.Loop() {
		wantFlatMemory(b, 1000, 10_000)
	}
}
