package settle

import (
	"maps"
	"slices"
	"testing"
	"time"
)

// processRows returns the weight of each process's row that some running node has.
func (f *fleet) processRows() map[Key]uint64 {
	weights := map[Key]uint64{}
	for _, n := range f.up() {
		for key, weight := range n.store.All() {
			if key.Level == Process {
				weights[key] = max(weights[key], weight)
			}
		}
	}
	return weights
}

// stopInHaste stops some nodes together. Each knows which peers stay, and exits as soon as its rows seem to have other replicas.
func (f *fleet) stopInHaste(nodes ...*testNode) {
	for _, n := range nodes {
		n.service.Pass()
	}
	for _, n := range nodes {
		n.findTargets()
	}
	until := f.now.Mono + 10*time.Second
	for nodes = slices.Clone(nodes); len(nodes) > 0; f.run(time.Millisecond) {
		if f.now.Mono > until {
			f.t.Fatalf("%d nodes have not stopped", len(nodes))
		}
		nodes = slices.DeleteFunc(nodes, func(n *testNode) bool {
			if n.service.Progress() >= SpareCopies {
				n.crash()
			}
			return n.service == nil
		})
	}
}

// A region has all the replicas of its processes' rows. The sums above would hide their loss from a window.
func TestReplicasThatStopOnBusyHostsDoNotRelyOnEachOther(t *testing.T) {
	for name, stop := range map[string]func(f *fleet, region []*testNode){
		"all stop together": func(f *fleet, region []*testNode) { f.stopInHaste(region...) },
		"the others are back on empty disks": func(f *fleet, region []*testNode) {
			for _, n := range region[1:] {
				n.crash()
				n.wipe()
				n.start()
			}
			f.stopInHaste(region[0])
		},
	} {
		for seed := range uint64(8) {
			f := newFleet(t, seed, 3, 4, 4)
			f.epochs(12)
			f.run(3 * time.Minute)
			before := f.processRows()
			for _, n := range f.nodes {
				n.link.NoteTimer(60 * time.Millisecond)
				n.link.NoteTimer(60 * time.Millisecond)
			}
			if stop(f, f.nodes[:3]); !maps.Equal(f.processRows(), before) {
				t.Errorf("%s, seed %d: %d of %d rows are left", name, seed, len(f.processRows()), len(before))
			}
		}
	}
}

// Peers refuse such a minute, so nothing but its hour can show that it is safe.
func TestABusyHostStopsOnceAPeerHasTheHourOfAnOldMinute(t *testing.T) {
	for _, ago := range []time.Duration{0, beat} {
		f := newFleet(t, 27, 3, 3)
		f.epochs(12)
		f.run(3 * time.Minute)
		n := f.nodes[0]
		var hour Key
		for boot := range uint32(4) {
			f.epoch()
			old := OwnKey(n.ID, boot, testEpochs, testEpochs.At(testStart-3*day))
			n.service.Put(Row{Key: old, Weight: 1})
			n.step()
			hour = old.hour()
		}
		f.run(ago)
		n.link.NoteTimer(60 * time.Millisecond)
		n.link.NoteTimer(60 * time.Millisecond)
		began := f.now.Mono
		if f.stopInHaste(n); f.now.Mono > began+time.Second || f.processRows()[hour] == 0 {
			t.Errorf("%v after the write it stops in %v, and leaves an hour of weight %d", ago, f.now.Mono-began, f.processRows()[hour])
		}
	}
}
