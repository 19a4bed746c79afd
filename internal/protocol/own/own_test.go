package own_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/disk/disktest"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
	"peerstat/internal/protocol/wal"
)

var (
	epochs  = clock.Epochs{Length: 10 * time.Second}
	errFull = errors.New("no space left")
)

// host stands in for a node, its agent and its replicas.
type host struct {
	t    *testing.T
	disk *disktest.Disk
	// kept is what the replicas have. They hear nothing while cut is set.
	kept     map[settle.Key]settle.Row
	cut      bool
	stopping bool
	// lostBefore is the time, in seconds, before which no row reaches them.
	lostBefore int64
	// lacksNodes is set while some other node is down.
	lacksNodes bool
	// counted is the last epoch in which the next process's roster knows that the node was counted.
	counted int64
	// ran is the last in which it has seen a process of the name run.
	ran int64
	// isDamaged is set once a start may find a file to be damaged.
	isDamaged bool
	// unreadable, if not empty, ends the names of the files that cannot be read.
	unreadable string
	// refusesAppends is set while the disk has room only to replace files.
	refusesAppends bool
	// second, if not nil, has another log that the next process absorbs.
	second *disktest.Disk
	// The next process has this region, name, seat and machine.
	region, name  string
	seat, machine uint32

	now      clock.Time
	boot     uint32
	log      *wal.Log
	book     *own.Book
	jobs     []func()
	epoch    int64
	page     *own.Page
	readings *summary.Readings
}

// alone is the roster of a fleet of one.
type alone struct{ counted, ran int64 }

func (alone) Knows(int64) bool { return true }

func (alone) Copied() bool { return false }

func (a alone) Predecessor() (int64, bool) { return a.counted, true }

func (a alone) RanBefore(int64) bool { return a.counted > 0 }

func (a alone) Earlier(time.Duration) roster.Earlier {
	return roster.Earlier{Exists: a.ran > 0, Ran: a.ran, IsSure: true}
}

func (alone) Vacant(int64, ident.Ranges) (ident.Ranges, bool) {
	return ident.Ranges{{}}.Minus(ident.Of("r", "a").Range()), false
}

func newHost(t *testing.T) *host {
	h := &host{t: t, disk: new(disktest.Disk), kept: map[settle.Key]settle.Row{}, epoch: 6000, region: "r", name: "a"}
	h.start(false)
	return h
}

// start ends any process where it stands, and starts one in the next epoch.
func (h *host) start(isCopy bool) {
	log := wal.New(faultyDir{h.disk.Dir("log"), h})
	book, err := own.Open(own.Config{
		Log: log, Region: h.region, Name: h.name, Epochs: epochs, IsCopy: isCopy, Seat: h.seat, Machine: h.machine, AwaitSync: func(wal.Ticket) { log.Sync() },
	})
	if err != nil && (!h.isDamaged || !errors.Is(err, wal.ErrDamaged)) && !errors.Is(err, errUnreadable) {
		h.t.Fatal(err)
	}
	if h.second != nil {
		if isWhole, err := book.Absorb(wal.New(h.second.Dir("log"))); !isWhole || err != nil {
			h.t.Fatal(err)
		}
	}
	h.log, h.book, h.jobs, h.boot = log, book, nil, h.boot+1
	book.Start(own.Host{
		ID: ident.Of(h.region, h.name), Boot: h.boot, Seat: h.seat, Epochs: epochs, Now: &h.now,
		Place:      func() body.Place { return body.Place{Region: h.region, Expected: 1, ExpectedHere: 1} },
		Stopping:   func() bool { return h.stopping },
		IsLast:     func(int64) bool { return h.stopping },
		Leaves:     func() bool { return false },
		Offload:    func(job, done func()) { h.jobs = append(h.jobs, job, done) },
		Names:      alone{h.counted, h.ran},
		LacksNodes: func() bool { return h.lacksNodes },
		HasRoom:    func() bool { return true },
		IsOnDisk:   func(settle.Key) bool { return true },
		Put: func(r settle.Row) {
			if !h.cut && r.Start >= h.lostBefore {
				if r.Weight > h.kept[r.Key].Weight {
					h.kept[r.Key] = r
				}
				book.Taken(r.Key, r.Weight)
			}
		},
	})
	h.begin()
	log.Sync()
}

func (h *host) begin() {
	h.epoch, h.now.Mono = h.epoch+1, h.now.Mono+epochs.Length
	h.page, h.readings = h.book.Begin(h.epoch), new(summary.Readings)
}

// close ends the open epoch, and leaves the work on it to be done.
func (h *host) close() {
	leaf := h.readings.Freeze(summary.Origin{ID: ident.Of(h.region, h.name), Name: h.name, Boot: h.boot, Epoch: h.epoch})
	h.page.Close(func() *summary.Summary { return leaf })
	h.begin()
	h.book.Step()
}

func (h *host) runJob() {
	if len(h.jobs) > 0 {
		next := h.jobs[0]
		h.jobs = h.jobs[1:]
		next()
	}
}

// settle closes an epoch, and does all the work that is left.
func (h *host) settle() {
	h.book.Mend(h.readKept)
	for h.close(); len(h.jobs) > 0; {
		h.runJob()
	}
	h.log.Sync()
}

func (h *host) encoded(b *summary.Batch, f own.Feeder) *own.Write {
	w := &own.Write{Batches: []*summary.Batch{b}, Feeder: f}
	if err := w.Encode(nil); err != nil {
		h.t.Fatal(err)
	}
	return w
}

func (h *host) write(b *summary.Batch, f own.Feeder) wal.Ticket {
	if err := h.readings.Add(b); err != nil {
		h.t.Fatal(err)
	}
	defer h.log.Flush()
	return h.page.Log(h.encoded(b, f))
}

func count(n uint64) *summary.Batch { return &summary.Batch{Counters: map[string]uint64{"n": n}} }

// window adds up all that the replicas have.
func (h *host) window() *summary.Window {
	var parts []*body.Body
	for _, r := range h.kept {
		b, err := body.Decode(r.Body)
		if err != nil {
			h.t.Fatal(err)
		}
		parts = append(parts, b)
	}
	all, err := body.Sum(parts...)
	if err != nil {
		h.t.Fatal(err)
	}
	// The accounts come first, and then the period.
	encoded := wire.NewReader(all.Bytes())
	encoded.Bytes(encoded.Len())
	period, err := summary.DecodePeriod(encoded.Rest())
	if err != nil {
		h.t.Fatal(err)
	}
	first, last := all.Span()
	window, err := summary.Settle(first, last, period, nil)
	if err != nil {
		h.t.Fatal(err)
	}
	return window.Window
}

// metric returns a metric of the window, or nil, and how many node-epochs that has.
func (h *host) metric(kind summary.Kind, name string) (*summary.Metric, int64) {
	window := h.window()
	for _, s := range window.Summaries(ident.Fleet) {
		if m := s.Metric(kind, name); m != nil {
			return m, window.NodeEpochs
		}
	}
	return nil, window.NodeEpochs
}

func (h *host) total() uint64 {
	if m, _ := h.metric(summary.Counter, "n"); m != nil {
		return m.Total().Uint64()
	}
	return 0
}

func (h *host) files(suffix string) []string {
	names, _ := h.disk.Dir("log").List()
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

// Each write adds its own power of three, so the total's digits say how often each was counted.
func TestRandomFaultsLoseNoLoggedWriteAndDoubleNone(t *testing.T) {
	const writes = 38
	for seed := range uint64(500) {
		h, random := newHost(t), rand.New(rand.NewPCG(seed, 1))
		var tickets []wal.Ticket
		// A write is owed if its ticket promised that it outlasts the faults since, or if a replica has had it.
		mayBeLost := map[int]bool{}
		since, unsynced, hasFailed := 0, 0, false
		crash := func(powerCut bool) {
			for i := since; i < len(tickets); i++ {
				mayBeLost[i] = tickets[i].Written.Err() != nil
			}
			for i := unsynced; i < len(tickets) && powerCut; i++ {
				mayBeLost[i] = mayBeLost[i] || tickets[i].Synced.Err() != nil
			}
			if powerCut {
				h.disk.PowerCut(random.Uint64())
				unsynced = len(tickets)
			}
			if len(h.kept) > 0 && !hasFailed {
				for i, rest := 0, h.total(); rest > 0; i, rest = i+1, rest/3 {
					mayBeLost[i] = mayBeLost[i] && rest%3 == 0
				}
			}
			since = len(tickets)
			h.start(false)
		}
		var old *disktest.Disk
		for amount := uint64(1); len(tickets) < writes; {
			switch n := random.IntN(100); {
			case n < 25:
				tickets, amount = append(tickets, h.write(count(amount), own.Feeder{})), 3*amount
			case n < 30:
				tickets, amount = append(tickets, h.book.LogLate(h.epoch-random.Int64N(12), h.encoded(count(amount), own.Feeder{}))), 3*amount
				h.log.Flush()
			case n < 50:
				h.close()
			case n < 78:
				h.runJob()
			case n < 86:
				h.log.Sync()
			case n < 92:
				crash(n%2 == 0)
			case n < 94:
				h.cut = !h.cut
			case n < 95 && seed%2 == 0:
				h.disk.Fail(errFull)
				hasFailed = true
			case n < 99:
				h.disk.Fail(nil)
			default:
				old = h.disk.Clone()
			}
		}
		h.disk.Fail(nil)
		h.cut = false
		crash(false)
		h.settle()
		whole := h.total()
		for i, rest := 0, whole; i < writes; i, rest = i+1, rest/3 {
			if times := rest % 3; times == 2 || times == 0 && !mayBeLost[i] {
				t.Fatalf("seed %d: write %d is counted %d times", seed, i, times)
			}
		}
		if old != nil && !hasFailed {
			h.disk = old
			h.start(true)
			h.settle()
			for i, rest, before := 0, h.total(), whole; i < writes; i, rest, before = i+1, rest/3, before/3 {
				if rest%3 == 2 || rest%3 == 0 && !mayBeLost[i] {
					t.Fatalf("seed %d: after an old disk, write %d is counted %d times, and was %d", seed, i, rest%3, before%3)
				}
			}
		}
	}
}

func TestACrashedEpochHasEveryKindOfReadingAndIsIncomplete(t *testing.T) {
	h := newHost(t)
	labels, _ := summary.NewLabels(map[string]string{"route": "/a"})
	many := make([]float64, 5000)
	for i := range many {
		many[i] = float64(i + 1)
	}
	h.write(&summary.Batch{Gauges: map[string]float64{"g": 1}, Distributions: map[string][]float64{"d": many}}, own.Feeder{})
	h.write(&summary.Batch{Gauges: map[string]float64{"g": 7}, Weighted: map[string][]summary.Observation{"d": {{Value: 0.5, Weight: 4}}}}, own.Feeder{})
	h.write(&summary.Batch{Labels: labels, Counters: map[string]uint64{"n": 3}}, own.Feeder{})
	h.start(false)
	h.settle()
	g, nodeEpochs := h.metric(summary.Gauge, "g")
	d, _ := h.metric(summary.Distribution, "d")
	n, _ := h.metric(summary.Counter, "n")
	if g.Count() != 1 || g.Max() != 7 || d.Count() != 5004 || d.Sum() != 2+5000*5001/2 || nodeEpochs != 2 {
		t.Errorf("%d gauges up to %v, %d observations that add up to %v, and %d node-epochs", g.Count(), g.Max(), d.Count(), d.Sum(), nodeEpochs)
	}
	if len(n.Series) != 1 || n.Series[0].Labels != labels || n.Sum() != 3 || n.Incomplete != 1 {
		t.Errorf("the counter is %+v", n)
	}
}

func TestTheLogIsTrimmedOnlyOnceItsRowsAreTaken(t *testing.T) {
	h := newHost(t)
	h.cut = true
	for range 59 {
		h.write(count(1), own.Feeder{})
		h.settle()
	}
	if entries, rows := h.files(".log"), h.files(".snapshot"); len(entries) > 0 || len(rows) != 10+4 {
		t.Fatalf("ten minutes that nobody took left %q and %q", entries, rows)
	}
	h.cut = false
	h.start(false)
	for range 20 {
		h.settle()
	}
	if total, rows := h.total(), h.files(".snapshot"); total != 59 || len(rows) > 3+4 {
		t.Errorf("%d of 59 writes arrived, and the log still has %q", total, rows)
	}
}

func TestAFullDiskIsUsedAgainOnceItHasRoom(t *testing.T) {
	h := newHost(t)
	h.disk.Fail(errFull)
	for range 3 {
		if ticket := h.write(count(1), own.Feeder{}); !errors.Is(ticket.Written.Err(), errFull) {
			t.Fatalf("a write to a full disk got %v", ticket.Written.Err())
		}
		h.log.Sync()
	}
	if files := h.files(".log"); !errors.Is(h.log.Fault(), errFull) || len(files) > 0 {
		t.Errorf("the log reports %v, and left %q", h.log.Fault(), files)
	}
	h.disk.Fail(nil)
	ticket := h.write(count(10), own.Feeder{})
	if h.log.Sync(); ticket.Written.Err() != nil || ticket.Synced.Err() != nil || h.log.Fault() != nil {
		t.Errorf("with room again: %v, %v, %v", ticket.Written.Err(), ticket.Synced.Err(), h.log.Fault())
	}
	h.cut = true
	h.settle()
	h.cut = false
	h.start(false)
	if h.settle(); h.total() != 13 {
		t.Errorf("the close saved %d of 13", h.total())
	}
}

func TestAMinuteThatComesAgainKeepsBothItsRows(t *testing.T) {
	h := newHost(t)
	first := h.epoch
	for range 2 {
		for range 8 {
			h.write(count(1), own.Feeder{})
			h.settle()
		}
		h.epoch = first - 1
		h.page.CloseUncounted(func() *summary.Summary { return summary.Idle(ident.ID{}, first) }, false)
		h.begin()
	}
	if _, nodeEpochs := h.metric(summary.Counter, "n"); h.total() != 16 || nodeEpochs != 8 {
		t.Errorf("%d of 16 writes, in %d of 8 node-epochs", h.total(), nodeEpochs)
	}
}

func TestHeldWritesSettleOnlyIfTheClockProvesRight(t *testing.T) {
	h := newHost(t)
	h.book.Hold(h.epoch, h.encoded(count(1), own.Feeder{}))
	h.book.Discard()
	h.book.Hold(h.epoch, h.encoded(&summary.Batch{Counters: map[string]uint64{"n": 10}, Gauges: map[string]float64{"g": 1}}, own.Feeder{}))
	h.book.Date()
	h.settle()
	if gauge, _ := h.metric(summary.Gauge, "g"); h.total() != 10 || gauge != nil {
		t.Errorf("a total of %d, and the gauge %v", h.total(), gauge)
	}
}

func (h *host) expectSeen(sequence uint64, taken, doubted bool) {
	h.t.Helper()
	if seen, err := h.book.Seen(own.Feeder{ID: "f", Sequence: sequence}); err != nil || seen.Taken != taken || seen.Doubted != doubted {
		h.t.Errorf("write %d is %+v, %v; want taken %v and doubted %v", sequence, seen, err, taken, doubted)
	}
}

func TestAFeedersWritesAreKnownThroughCrashesAndTrimming(t *testing.T) {
	h := newHost(t)
	h.expectSeen(1, false, false)
	h.expectSeen(2, false, true)
	for _, sequence := range []uint64{1, 4, 2} {
		h.write(count(1), own.Feeder{ID: "f", Sequence: sequence, Position: strings.Repeat("x", int(sequence))})
	}
	h.expectSeen(3, false, false)
	for range 2 {
		h.start(false)
		h.expectSeen(2, true, false)
		h.expectSeen(3, false, true)
		if latest := h.book.Latest("f"); latest.Sequence != 4 || latest.Position != "xxxx" {
			t.Errorf("the latest is %+v", latest)
		}
		for range 20 {
			h.settle()
		}
	}
	h.write(count(1), own.Feeder{ID: "f", Sequence: 5, Position: "y"})
	h.book.Stop()
	h.log.Sync()
	old := h.disk.Clone()
	h.start(false)
	h.expectSeen(6, false, false)
	h.start(false)
	h.expectSeen(6, false, true)

	h.disk = old
	h.start(true)
	h.expectSeen(5, true, false)
	h.expectSeen(6, false, true)
	if latest := h.book.Latest("f"); latest.Position != "" {
		t.Errorf("a copy gives the position %q", latest.Position)
	}
}

func TestAPositionThatTheDiskCouldNotKeepUpIsNotGiven(t *testing.T) {
	h := newHost(t)
	h.write(count(1), own.Feeder{ID: "f", Sequence: 1, Position: "old"})
	h.disk.Fail(errFull)
	h.write(count(1), own.Feeder{ID: "f", Sequence: 2, Position: "new"})
	h.settle()
	h.disk.Fail(nil)
	h.start(false)
	if latest := h.book.Latest("f"); latest.Position != "" {
		t.Errorf("the position is %q, though replicas have a later write", latest.Position)
	}
}

func TestANumberThatIsTooOldToTellIsRefused(t *testing.T) {
	h := newHost(t)
	for sequence := uint64(2); sequence <= 100; sequence += 2 {
		h.write(count(1), own.Feeder{ID: "f", Sequence: sequence})
	}
	h.expectSeen(98, true, false)
	h.expectSeen(99, false, false)
	if _, err := h.book.Seen(own.Feeder{ID: "f", Sequence: 4}); err == nil || !strings.Contains(err.Error(), "is at sequence number 100") {
		t.Errorf("got %v", err)
	}
}

func TestARestartOwesNothingForItsDowntime(t *testing.T) {
	for _, crash := range []bool{true, false} {
		h := newHost(t)
		h.settle()
		if !crash {
			h.book.Stop()
			h.log.Sync()
		}
		h.epoch += 20
		h.start(false)
		h.settle()
		if w := h.window(); w.NodeEpochs != 2 || w.Missing != 21 || w.Unheard != 0 {
			t.Errorf("after a crash (%v): %+v", crash, w.Census)
		}
	}
}

func TestBatchCheckpointsOutlastTheirEntriesAndACopysAreNeverCurrent(t *testing.T) {
	h := newHost(t)
	note := func(text string) {
		h.page.Log(&own.Write{BatchCheckpoint: []byte(text), Encoded: h.encoded(&summary.Batch{}, own.Feeder{}).Encoded})
		h.log.Flush()
	}
	restart := func(isCopy bool, want string, wantCurrent int) {
		t.Helper()
		h.start(isCopy)
		if all, current := h.book.BatchCheckpoints(); string(slices.Concat(all...)) != want || current != wantCurrent {
			t.Errorf("got %q with %d current, want %q with %d", all, current, want, wantCurrent)
		}
	}
	note("a")
	h.settle()
	note("b")
	restart(false, "ab", 2)
	restart(false, "ab", 2)
	restart(true, "ab", 0)
	restart(false, "ab", 0)
	note("c")
	restart(false, "abc", 1)
	for range 70 {
		h.settle()
	}
	restart(false, "", 0)
}

// check has the book ask its replicas, who fail with any error that is given.
func (h *host) check(err error) {
	h.book.WantCheck()
	h.book.Check(func(_ settle.Query, done func([]settle.Row, error)) {
		if err != nil {
			done(nil, err)
		} else {
			done(slices.Collect(maps.Values(h.kept)), nil)
		}
	})
}

func TestOnAnEmptyDiskAWriteIsKnownOrElseDoubted(t *testing.T) {
	h := newHost(t)
	h.write(count(1), own.Feeder{ID: "f", Sequence: 1})
	h.book.LogLate(h.epoch-5000, h.encoded(count(1), own.Feeder{ID: "f", Sequence: 2}))
	h.settle()
	h.disk = new(disktest.Disk)
	h.start(false)
	h.check(settle.ErrUnreached)
	h.expectSeen(1, false, true)
	h.start(false)
	h.check(nil)
	h.expectSeen(1, true, false)
	h.expectSeen(2, true, false)
	h.expectSeen(3, false, true)
}

// It was told to begin again, by a process that reached no replica. Its old numbers must not make its new writes pass for retries.
func TestAFeedersLatestNumbersReplaceItsOlderOnes(t *testing.T) {
	h := newHost(t)
	for sequence := range uint64(5) {
		h.write(count(1), own.Feeder{ID: "f", Sequence: sequence + 1})
	}
	h.settle()
	first := h.disk
	h.disk = new(disktest.Disk)
	h.start(false)
	h.write(count(1), own.Feeder{ID: "f", Sequence: 1})
	h.settle()
	h.disk = first
	h.start(false)
	h.check(nil)
	h.expectSeen(2, false, true)
}

func TestBatchCheckpointsAreBehindOnlyIfAnotherFolderHasLaterOnes(t *testing.T) {
	for _, elsewhere := range []bool{false, true} {
		h := newHost(t)
		note := func() {
			h.page.Log(&own.Write{BatchCheckpoint: []byte("a"), Encoded: h.encoded(&summary.Batch{}, own.Feeder{}).Encoded})
			h.settle()
		}
		note()
		first := h.disk
		if elsewhere {
			h.disk = new(disktest.Disk)
		}
		h.start(false)
		note()
		h.disk = first
		h.start(false)
		if h.check(nil); h.book.Behind() != elsewhere {
			t.Errorf("behind is %v, want %v", h.book.Behind(), elsewhere)
		}
		h.settle()
		h.start(false)
		if _, current := h.book.BatchCheckpoints(); (current == 0) != elsewhere {
			t.Errorf("the next process has %d current batch checkpoints, after another folder: %v", current, elsewhere)
		}
	}
}

func TestAProcessThatTookNoWritePassesOnWhatCrashedOnesTook(t *testing.T) {
	h := newHost(t)
	h.write(count(1), own.Feeder{ID: "f", Sequence: 1})
	h.write(count(1), own.Feeder{ID: "g", Sequence: 1, Position: "here"})
	h.start(false)
	h.start(false)
	h.check(nil)
	h.stopping = true
	h.settle()
	h.disk, h.stopping = new(disktest.Disk), false
	h.start(false)
	h.check(nil)
	if h.expectSeen(1, true, false); h.book.Latest("g").Position != "here" {
		t.Errorf("the latest is %+v", h.book.Latest("g"))
	}
}

func (alone) Fates() []roster.Fate { return nil }

func (a alone) VacantAround(_ ident.ID, epoch int64, earlier ident.Ranges) (ident.Ranges, bool) {
	return a.Vacant(epoch, earlier)
}
