package own_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/disk/disktest"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
	"peerstat/internal/protocol/wal"
	"peerstat/internal/testtool/known"
)

// fate says what a node does with an undated write.
func fate(b *own.Book, id string, sequence uint64) string {
	named := own.Feeder{ID: id, Sequence: sequence}
	switch seen, err := b.Seen(named); {
	case err != nil:
		return "refused"
	case seen.Taken:
		return "a duplicate"
	case seen.Doubted || b.MayRepeat(named, 0):
		return "flagged"
	}
	return "new"
}

func (h *host) expectFate(id string, sequence uint64, want string) {
	h.t.Helper()
	if got := fate(h.book, id, sequence); got != want {
		h.t.Errorf("write %d of %q is %s, want %s", sequence, id, got, want)
	}
}

// redeploy stops the process cleanly, and starts one on an empty disk that asks its replicas.
func (h *host) redeploy() {
	h.check(nil)
	h.stopping = true
	h.settle()
	h.disk, h.stopping = new(disktest.Disk), false
	h.start(false)
	h.check(nil)
}

func (h *host) runJobs(jobs int, position string) {
	for i := range jobs {
		h.write(count(1), own.Feeder{ID: fmt.Sprint("job", i), Sequence: 1, Position: position})
	}
}

// askFor lets time pass while each read ends with an error, or with none.
func (h *host) askFor(d time.Duration, err error) {
	for range d / time.Second {
		h.check(err)
		h.now.Mono += time.Second
	}
}

func TestAFeederThatHasMadeRoomIsStillKnown(t *testing.T) {
	h := newHost(t)
	h.write(count(1), own.Feeder{ID: "whole", Sequence: 1})
	h.write(count(1), own.Feeder{ID: "gaps", Sequence: 2})
	h.runJobs(3*own.MaxFeeders, "")
	for _, next := range []func(){func() {}, func() { h.start(false) }, h.redeploy, h.redeploy} {
		next()
		h.expectFate("whole", 1, "a duplicate")
		h.expectFate("another", 1, "new")
		for i := range 3 * own.MaxFeeders {
			h.expectFate(fmt.Sprint("job", i), 1, "a duplicate")
		}
		if fate(h.book, "gaps", 1) == "a duplicate" || fate(h.book, "gaps", 2) == "new" {
			t.Error("a feeder's gap is forgotten")
		}
	}
}

func TestAFeederThatIsForgottenAltogetherIsNotTakenForNew(t *testing.T) {
	h := newHost(t)
	h.write(count(1), own.Feeder{ID: "f", Sequence: 1})
	h.settle()
	h.runJobs(11*own.MaxFeeders, "")
	h.expectFate("f", 1, "flagged")
	for range 6 { // The minute's row has its mark.
		h.settle()
	}
	clear(h.kept)
	h.redeploy()
	h.expectFate("f", 1, "flagged")
}

func TestNumbersOutlastTheMarksThatLongPositionsCrowdOut(t *testing.T) {
	for jobs, keepsPositions := range map[int]bool{40: true, 400: false} {
		h, position := newHost(t), strings.Repeat("x", 2000)
		h.runJobs(jobs, position)
		h.redeploy()
		for i := range jobs {
			id := fmt.Sprint("job", i)
			if h.expectFate(id, 1, "a duplicate"); keepsPositions && h.book.Latest(id).Position != position {
				t.Errorf("%s of %d has lost its position", id, jobs)
			}
		}
	}
}

func TestTheDoubtAboutALostLogOutlastsTheProcessThatHadIt(t *testing.T) {
	h := newHost(t)
	h.write(count(1), own.Feeder{ID: "f", Sequence: 1})
	h.disk, h.counted = new(disktest.Disk), h.epoch
	h.start(false)
	if h.askFor(10*time.Minute, settle.ErrUnreached); !h.book.Checking() || h.book.CheckingBatchCheckpoints() {
		t.Error("with the replicas out of reach, named writes must wait, and batch checkpoints must not")
	}
	if h.askFor(2*time.Second, nil); h.book.Checking() {
		t.Fatal("it still waits")
	}
	for _, next := range []func(){h.settle, func() { h.start(false) }, h.redeploy} {
		next()
		h.expectFate("f", 1, "flagged")
	}
	h.epoch += int64(7 * 24 * time.Hour / epochs.Length)
	h.begin()
	h.expectFate("f", 1, "new")
}

func TestASnapshotThatWasBelievedInsideACutIsFlaggedOnceThatHeals(t *testing.T) {
	for _, restored := range []bool{false, true} {
		h := newHost(t)
		h.write(count(1), own.Feeder{ID: "f", Sequence: 1})
		h.settle()
		snapshot := h.disk.Clone()
		h.settle()
		h.write(count(1), own.Feeder{ID: "f", Sequence: 2})
		if h.settle(); restored {
			h.disk = snapshot
		}
		h.start(false)
		h.check(settle.ErrUnreached)
		h.write(count(1), own.Feeder{ID: "f", Sequence: h.book.Latest("f").Sequence + 1})
		h.askFor(time.Minute, nil)
		h.settle()
		if n, _ := h.metric(summary.Counter, "n"); n.Incomplete > 0 != restored {
			t.Errorf("restored (%v): %d nodes are incomplete", restored, n.Incomplete)
		}
	}
}

// startAs is start for a node with another region or name. It closes no page.
func (h *host) startAs(region, name string, isCopy bool, seat uint32) {
	h.log, h.boot = wal.New(h.disk.Dir("log")), h.boot+1
	h.book, _ = own.Open(own.Config{Log: h.log, Region: region, Name: name, Epochs: epochs, IsCopy: isCopy, Seat: seat})
	no := func() bool { return false }
	h.book.Start(own.Host{
		ID: ident.Of(region, name), Boot: h.boot, Seat: seat, Epochs: epochs, Now: &h.now, Names: alone{}, Stopping: no, LacksNodes: no,
		Place: func() body.Place { return body.Place{Region: region} },
	})
	h.begin()
	h.check(nil)
	h.log.Sync()
}

func TestAnotherNodesNumbersSwallowNoWrite(t *testing.T) {
	for _, as := range [][2]string{{"r", "b"}, {"s", "a"}} {
		for _, isCopy := range []bool{false, true} { // A disk's image is no known copy.
			h := newHost(t)
			for sequence := range uint64(5) {
				h.write(count(1), own.Feeder{ID: "f", Sequence: sequence + 1})
			}
			h.settle()
			h.startAs(as[0], as[1], isCopy, 0)
			h.startAs(as[0], as[1], false, 0)
			h.expectFate("f", 5, map[bool]string{false: "a duplicate", true: "flagged"}[isCopy])
			for sequence := range uint64(5) {
				h.expectFate("f", sequence+1, "flagged")
				h.write(count(1), own.Feeder{ID: "f", Sequence: sequence + 1})
				h.expectFate("f", sequence+1, "a duplicate")
			}
		}
	}
}

func TestAPositionMovesToAnotherRegionUnlessTheNodeRanOnInItsFormerOne(t *testing.T) {
	for restored, want := range map[bool]string{false: "new", true: ""} {
		h := newHost(t)
		h.write(count(1), own.Feeder{ID: "f", Sequence: 1, Position: "old"})
		h.settle()
		snapshot := h.disk.Clone()
		h.write(count(1), own.Feeder{ID: "f", Sequence: 2, Position: "new"})
		if h.settle(); restored {
			h.disk = snapshot
		}
		if h.startAs("s", "a", false, 0); h.book.Latest("f").Position != want {
			t.Errorf("restored (%v): the latest is %+v", restored, h.book.Latest("f"))
		}
	}
}

func TestAPositionOutlastsARenameButIsNotGivenToAClone(t *testing.T) {
	for seat, want := range map[uint32]string{1: "here", 3: ""} {
		h := newHost(t)
		h.startAs("r", "a", false, 1)
		h.write(count(1), own.Feeder{ID: "f", Sequence: 1, Position: "here"})
		if h.startAs("r", "b", false, seat); h.book.Latest("f").Position != want {
			t.Errorf("in seat %d the latest is %+v", seat, h.book.Latest("f"))
		}
	}
}

func TestANodeThatKeepsItsSeatKeepsItsNumbers(t *testing.T) {
	for _, as := range [][2]string{{"r", "b"}, {"s", "a"}} {
		h := newHost(t)
		h.startAs("r", "a", false, 1)
		h.runJobs(1, "")
		h.startAs(as[0], as[1], false, 1)
		h.expectFate("job0", 1, "a duplicate")
	}
}

// The bytes are those that e10c37fd left at a stop, after writes 1 and 3 of "f" and 1 of "g".
func TestTheTableAndTheMarksOfTheLastReleaseAreRead(t *testing.T) {
	const table = "\x01a\x01\x02\x01f\xe2]\x05three\x00\x00\x02\x01\x00\x03\x00\x01\x01g\xe2]\x00\x00\x00\x01\x01\x00\x01"
	marks := []body.Mark{
		{Feeder: "f", Epoch: 6001, State: []byte("\x05three\x00\x00\x02\x01\x00\x03\x00")},
		{Feeder: "g", Epoch: 6001, State: []byte("\x00\x00\x00\x01\x01\x00")},
		{Feeder: "\xff", Epoch: 6001},
	}
	for _, keepsDisk := range []bool{true, false} {
		h := newHost(t)
		if key := settle.OwnKey(ident.Of("r", "a"), h.boot, epochs, 6001); keepsDisk {
			h.log.Snapshot("feeders", 0, []byte(table))
			h.log.Sync()
		} else {
			h.disk, h.kept[key] = new(disktest.Disk), settle.Row{Key: key, Weight: 1, Body: body.Marked(nil, 6001, marks).Bytes()}
		}
		h.counted = 6001
		h.start(false)
		if h.check(nil); h.book.Checking() || h.book.Latest("f").Position != "three" {
			t.Errorf("on its disk (%v), the latest is %+v", keepsDisk, h.book.Latest("f"))
		}
		h.expectFate("f", 3, "a duplicate")
		h.expectFate("g", 1, "a duplicate")
		h.expectFate("another", 1, "new")
	}
}

func TestARetryCountsOnceWhereverItsFirstTryIs(t *testing.T) {
	for name, isCutOff := range map[string]bool{"in a log that returns": false, "across a cut": true} {
		t.Run(name, func(t *testing.T) {
			known.Bug(t, "A retry counts twice if its first try cannot be known", "the write counts 2 times", func(t *testing.T) {
				h, named := newHost(t), own.Feeder{ID: "f", Sequence: 1}
				h.settle()
				first, snapshot := h.disk, h.disk.Clone()
				if h.write(count(1), named); isCutOff {
					h.settle()
				}
				h.disk = snapshot
				h.start(false)
				if h.askFor(3*time.Minute, map[bool]error{true: settle.ErrUnreached}[isCutOff]); !h.book.Checking() && fate(h.book, "f", 1) != "a duplicate" {
					h.write(count(1), named)
				}
				h.settle()
				h.disk = first
				h.start(false)
				if h.settle(); h.total() != 1 {
					t.Errorf("the write counts %d times", h.total())
				}
			})
		})
	}
}

// A log is read one row at a time, and each row has only every other number.
func TestNumbersThatAlternateBetweenRowsOutlastACrash(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		for _, closes := range []int{0, 1, 8, 14} {
			h := newHost(t)
			h.epoch += 100
			h.start(false)
			for i := range uint64(400) {
				if named := (own.Feeder{ID: "f", Sequence: i + 1}); i%2 == 0 {
					h.write(count(1), named)
				} else if named.Sequence != 300 {
					h.book.LogLate(6001+6*int64(i%4), h.encoded(count(1), named))
				}
			}
			for range closes {
				h.settle()
			}
			h.log.Sync()
			h.start(isCopy)
			for i := range uint64(400) {
				if got := fate(h.book, "f", i+1); got != map[bool]string{false: "a duplicate", true: "flagged"}[i+1 == 300] {
					t.Fatalf("after %d closes, on a copy (%v), write %d is %s", closes, isCopy, i+1, got)
				}
			}
		}
	}
}
