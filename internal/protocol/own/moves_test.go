package own_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"peerstat/internal/base/disk/disktest"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/testtool/known"
)

// live has a process ask its replicas, write the next number of "f" with a position and a batch checkpoint, and stop.
func (h *host) live(position string) {
	h.check(nil)
	h.write(count(1), own.Feeder{ID: "f", Sequence: h.book.Latest("f").Sequence + 1, Position: position})
	h.page.Log(&own.Write{BatchCheckpoint: []byte(position), Encoded: h.encoded(&summary.Batch{}, own.Feeder{}).Encoded})
	h.stop()
}

func (h *host) stop() {
	h.stopping = true
	h.settle()
	h.book.Stop()
	h.log.Sync()
	h.stopping = false
}

func (h *host) mayRepeat(epoch int64) bool {
	return h.book.MayRepeat(own.Feeder{ID: "f", Sequence: h.book.Latest("f").Sequence + 1}, epoch)
}

var changes = map[string]func(*host){
	"of region":                func(h *host) { h.region = "s" },
	"of region, with a reboot": func(h *host) { h.region, h.seat = "s", 3 },
	"of name":                  func(h *host) { h.name = "b" },
	"of name, with a reboot":   func(h *host) { h.name, h.seat = "b", 3 },
}

// toAnUnknownMachine is a change of region that nothing tells from an exact clone's start.
func toAnUnknownMachine(h *host) { h.region, h.seat, h.machine = "s", 3, 0 }

// changed returns a node that has read on to "new" under another id, and has its first id again. The disk is from before the change.
func changed(t *testing.T, change func(*host)) (*host, *disktest.Disk) {
	h := newHost(t)
	h.seat, h.machine = 1, 1
	h.start(false)
	h.live("old")
	old := h.disk.Clone()
	change(h)
	h.start(false)
	h.live("new")
	h.region, h.name = "r", "a"
	return h, old
}

func TestAPositionIsNotGivenOnceAnotherIDHasReadOn(t *testing.T) {
	for name, change := range changes {
		for _, isEmpty := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, and an empty disk (%v)", name, isEmpty), func(t *testing.T) {
				h, old := changed(t, change)
				if h.disk = old; isEmpty {
					h.disk = new(disktest.Disk)
				}
				between := h.epoch - 1
				for range 2 {
					h.start(false)
					_, current := h.book.BatchCheckpoints()
					if h.askFor(2*time.Second, nil); h.book.Checking() || h.book.Latest("f").Position != "" || !h.mayRepeat(between) || current > 0 && !h.book.Behind() {
						t.Errorf("it waits, flags nothing, believes its batch checkpoints or goes on from %+v", h.book.Latest("f"))
					}
					h.stop()
				}
				h.start(false)
				h.live("newest")
				h.disk = new(disktest.Disk)
				h.start(false)
				if h.check(nil); h.book.Latest("f").Position != "newest" {
					t.Errorf("a later position is lost: %+v", h.book.Latest("f"))
				}
			})
		}
	}
}

func TestAChangeThatIsUndoneWithItsFolderKeepsThePosition(t *testing.T) {
	all := maps.Clone(changes)
	all["of region and machine"] = toAnUnknownMachine
	for name, change := range all {
		h, _ := changed(t, change)
		for _, next := range []func(){func() {}, func() {}, func() { h.disk = new(disktest.Disk) }} {
			next()
			h.start(false)
			if h.check(nil); h.book.Latest("f").Position != "new" || h.book.MayRepeat(own.Feeder{ID: "f", Sequence: 3}, 0) {
				t.Errorf("after a change %s it flags writes, or the latest is %+v", name, h.book.Latest("f"))
			}
			h.stop()
		}
	}
}

// The process in between may have been the node itself, on a machine that nothing tells from others.
func TestAPossibleCloneCostsItsOriginalNoPosition(t *testing.T) {
	for _, change := range []func(*host){
		func(h *host) { h.name, h.seat, h.machine = "b", 3, 3 },
		toAnUnknownMachine,
	} {
		h, old := changed(t, change)
		h.disk, h.seat, h.machine = old, 1, 1
		h.start(false)
		if h.check(nil); h.book.Latest("f").Position != "old" || !h.mayRepeat(h.epoch-2) {
			t.Errorf("its backlog has no flag, or the latest is %+v", h.book.Latest("f"))
		}
	}
}

func TestAPositionIsNotGivenOnceAnotherIDHasReadOnWithoutTheFolder(t *testing.T) {
	known.Bug(t, "A log counts twice if a change of name or region is made and undone on another folder", `it goes on from "old"`, func(t *testing.T) {
		h, old := changed(t, func(h *host) { h.name, h.disk = "b", new(disktest.Disk) })
		h.disk = old
		h.start(false)
		if h.check(nil); h.book.Latest("f").Position == "old" {
			t.Error(`it goes on from "old"`)
		}
	})
}

// A container that has its own network sees no card with a device, so its machine is zero.
func TestAPositionOutlastsARenameAcrossARebootInAContainer(t *testing.T) {
	known.Limit(t, "In a container, a rename across a reboot drops feeders' positions", `it has no position`, func(t *testing.T) {
		h := newHost(t)
		h.seat = 1
		h.start(false)
		h.live("old")
		h.name, h.seat = "b", 3
		h.start(false)
		h.check(nil)
		if latest := h.book.Latest("f"); latest.Sequence == 0 {
			known.Errorf(t, "nothing tells a follower that it has lost its position")
		} else if latest.Position != "old" {
			t.Error("it has no position")
		}
	})
}

func TestAPositionIsNotGivenOnceAnotherIDHasReadOnOnAnUnknownMachine(t *testing.T) {
	known.Bug(t, "A log counts twice if a change of name or region is made and undone on another folder", `it goes on from "old"`, func(t *testing.T) {
		for _, isEmpty := range []bool{false, true} {
			h, old := changed(t, toAnUnknownMachine)
			if h.disk = old; isEmpty {
				h.disk = new(disktest.Disk)
			}
			between := h.epoch - 1
			for range 2 {
				h.start(false)
				if h.askFor(2*time.Second, nil); h.book.Checking() || !h.mayRepeat(between) {
					known.Errorf(t, "with an empty disk (%v) it waits, or flags nothing", isEmpty)
				}
				if position := h.book.Latest("f").Position; position != "" {
					t.Errorf("it goes on from %q", position)
				}
				h.stop()
			}
		}
	})
}

// The disk is a snapshot, and the node ran on in its former region.
func TestTheReplicasOfAFormerIDAreAskedUntilTheyReply(t *testing.T) {
	h := newHost(t)
	h.live("old")
	old := h.disk.Clone()
	h.start(false)
	h.live("new")
	h.disk, h.region = old, "s"
	h.start(false)
	h.book.Check(func(q settle.Query, done func([]settle.Row, error)) {
		if q.Shard == (settle.Source{ID: ident.Of("r", "a")}).Shard() {
			done(nil, settle.ErrUnreached)
		} else {
			done(nil, nil)
		}
	})
	if h.askFor(time.Minute, nil); h.book.Latest("f").Position != "" || !h.book.Behind() {
		t.Errorf("the log passes for whole, and the latest is %+v", h.book.Latest("f"))
	}
}

// The original has only batch checkpoints, so its first process has never asked its replicas.
func TestACloneBesideARunningOriginalCostsItNothing(t *testing.T) {
	for _, keepsDisk := range []bool{true, false} {
		h := newHost(t)
		h.page.Log(&own.Write{BatchCheckpoint: []byte("a total"), Encoded: h.encoded(&summary.Batch{}, own.Feeder{}).Encoded})
		h.settle()
		clone := &host{t: t, disk: h.disk.Clone(), kept: h.kept, epoch: h.epoch, boot: 100, region: "r", name: "b"}
		clone.start(true)
		clone.live("its own")
		for range 5 {
			h.settle()
		}
		if h.stop(); !keepsDisk {
			h.disk = new(disktest.Disk)
		}
		h.start(false)
		if h.check(nil); h.book.Behind() {
			t.Error("its batch checkpoints pass for old")
		}
		h.expectFate("f", 1, "new")
	}
}

func TestACloneOfAStoppedNodeCostsItNoBacklog(t *testing.T) {
	for name, run := range map[string]func(clone *host){
		"it has feeders of its own": func(clone *host) {
			clone.name = "b"
			clone.start(true)
			clone.live("its own")
		},
		"it is an exact copy in another region, with feeders": func(clone *host) {
			clone.region = "s"
			clone.start(false)
			clone.live("its own")
		},
		"it is an exact copy in another region, and has none": func(clone *host) {
			clone.region = "s"
			clone.start(false)
			clone.check(nil)
			clone.stop()
		},
	} {
		h := newHost(t)
		h.live("old")
		clone := &host{t: t, disk: h.disk.Clone(), kept: h.kept, epoch: h.epoch + 1, boot: 100, region: "r", name: "a"}
		run(clone)
		h.epoch = clone.epoch + 1
		h.start(false)
		if h.check(nil); h.book.Behind() || h.book.Latest("f").Position != "old" {
			t.Errorf("%s: the original's batch checkpoints pass for old (%v), and its latest is %+v", name, h.book.Behind(), h.book.Latest("f"))
		}
	}
}
