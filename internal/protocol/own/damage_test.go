package own_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/own"
	"peerstat/internal/testtool"
)

// damage spoils a byte of a file, or cuts it short.
func (h *host) damage(name string, at func(size int) int, cuts bool) {
	dir := h.disk.Dir("log")
	data, _ := dir.Read(name)
	if i := at(len(data)); cuts {
		data = data[:i]
	} else {
		data[i]++
	}
	if err := dir.Replace(name, data); err != nil {
		h.t.Fatal(err)
	}
	h.isDamaged = true
}

// numbered sends a feeder's writes. Each adds its own power of three, so the total's digits say how often each counts.
type numbered struct {
	*host
	amounts []uint64
}

func (n *numbered) write(times int) {
	for range times {
		if n.amounts = append(n.amounts, 1); len(n.amounts) > 1 {
			n.amounts[len(n.amounts)-1] = 3 * n.amounts[len(n.amounts)-2]
		}
		n.host.write(count(n.amounts[len(n.amounts)-1]), own.Feeder{ID: "f", Sequence: uint64(len(n.amounts)), Position: strconv.Itoa(len(n.amounts))})
	}
}

// run closes some epochs. The node is cut off from one of them on.
func (n *numbered) run(random *rand.Rand, closes, cutAt int) {
	for i := range closes {
		n.cut = i >= cutAt
		n.write(random.IntN(2))
		n.close()
		for n.write(random.IntN(5) / 3 * 2); len(n.jobs) > 0; {
			n.runJob()
		}
		n.log.Sync()
	}
	n.cut = false
}

// retryAll sends every write again, and returns up to which number they were refused.
func (n *numbered) retryAll() (refused int) {
	n.settle()
	n.check(nil)
	for i, amount := range n.amounts {
		named := own.Feeder{ID: "f", Sequence: uint64(i + 1)}
		if seen, err := n.book.Seen(named); err != nil {
			refused = i + 1
		} else if !seen.Taken {
			n.host.write(count(amount), named)
		}
	}
	n.settle()
	return refused
}

func (n *numbered) times() string {
	text := digits(n.total())
	return text + strings.Repeat("0", max(len(n.amounts)-len(text), 0))
}

func TestAfterDamageNoRetryOfALostWriteIsADuplicateAndNoneCountsTwice(t *testing.T) {
	for seed := range uint64(600) {
		n, random := &numbered{host: newHost(t)}, rand.New(rand.NewPCG(seed, 4))
		closes, cutAt := 1+random.IntN(16), random.IntN(16)
		n.run(random, closes, cutAt)
		n.write(random.IntN(4))
		damaged := n.damageSome(random)
		for range 1 + seed%2 {
			n.start(false)
		}
		refused := n.retryAll()
		if times := n.times(); strings.Contains(times, "2") || strings.Contains(times[refused:], "0") || refused > 0 && damaged == nil {
			t.Errorf("seed %d: with %q damaged, %d retries are refused, and the writes count %s times", seed, damaged, refused, times)
		}
	}
}

// A full disk can take the table of feeders, in a block that has room, and not the entries that it lists.
func TestARetryThatIsRefusedAfterACrashOnAFullDiskIsToldWhy(t *testing.T) {
	refusals := 0
	for seed := range uint64(200) {
		n, random, fitted := &numbered{host: newHost(t)}, rand.New(rand.NewPCG(seed, 5)), map[string][]byte{}
		n.run(random, 1+random.IntN(6), math.MaxInt)
		for _, name := range n.rowFiles("") {
			fitted[name], _ = n.disk.Dir("log").Read(name)
		}
		n.run(random, 1+random.IntN(6), math.MaxInt)
		for _, name := range n.rowFiles("") {
			if data, isOld := fitted[name]; isOld {
				n.replace(name, data)
			} else {
				testtool.Must(t, n.disk.Dir("log").Remove(name))
			}
		}
		n.start(false)
		refused := n.retryAll()
		if times := n.times(); strings.Contains(times, "2") || strings.Contains(times[refused:], "0") {
			t.Errorf("seed %d: %d retries are refused, and the writes count %s times", seed, refused, times)
		}
		if _, err := n.book.Seen(own.Feeder{ID: "f", Sequence: 1}); err != nil {
			if refusals++; !strings.Contains(err.Error(), "full disk") {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
	}
	if t.Log(refusals, "refusals"); refusals == 0 {
		t.Error("no retry is refused")
	}
}

func TestTheRetriesOfTheLastWritesCountWhenTheirOnlyCopyIsGone(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		n := &numbered{host: newHost(t)}
		n.write(2)
		n.settle()
		for n.cut = true; len(n.files(".log")) > 0; n.settle() {
			n.write(3)
		}
		if name := n.rowFiles(".snapshot")[0]; isDeleted {
			n.isDamaged = n.disk.Dir("log").Remove(name) == nil
		} else {
			n.damage(name, middle, false)
		}
		n.cut = false
		n.start(false)
		if refused, times := n.retryAll(), n.times(); refused > 0 || strings.Trim(times, "1") != "" {
			t.Errorf("deleted (%v): %d retries are refused, and the writes count %s times", isDeleted, refused, times)
		}
	}
}

func TestAWindowThatLacksADamagedWriteDoesNotPassForWhole(t *testing.T) {
	h := newHost(t)
	h.cut = true
	for range 7 {
		h.write(count(1), own.Feeder{})
		h.book.LogLate(h.epoch, h.encoded(count(1), own.Feeder{}))
		h.settle()
	}
	h.book.LogLate(h.epoch, h.encoded(count(1), own.Feeder{})) // A live one would flag the window by itself.
	h.log.Sync()
	whole, epoch, short := h.disk, h.epoch, 0
	for _, name := range h.rowFiles("") {
		data, _ := whole.Dir("log").Read(name)
		for at := len(data) - 1; at >= 0; at -= 1 + (len(data)-at)/50 {
			h.disk, h.epoch, h.cut = whole.Clone(), epoch, false
			clear(h.kept)
			h.damage(name, func(int) int { return at }, false)
			h.start(false)
			h.settle()
			if n, _ := h.metric(summary.Counter, "n"); n.Sum() < 15 {
				if short++; h.window().Incomplete+h.window().Unheard == 0 {
					t.Fatalf("with byte %d of %s damaged, %v of 15 pass for whole", at, name, n.Sum())
				}
			}
		}
	}
	if short == 0 {
		t.Error("no damage took a write")
	}
}

func TestDamageEarlyInALongBacklogIsFoundAsThatIsRead(t *testing.T) {
	n := &numbered{host: newHost(t)}
	n.cut = true
	n.write(2)
	n.settle()
	n.settle()
	oldest := n.rowFiles(".snapshot")[0]
	for range 300 {
		n.settle()
		n.epoch += 5
	}
	n.write(1)
	n.damage(oldest, middle, false)
	n.cut = false
	n.start(false)
	if refused, times := n.retryAll(), n.times(); refused != 2 || times != "001" {
		t.Errorf("%d retries are refused, and the writes count %s times", refused, times)
	}
}

func middle(size int) int { return size / 2 }

func (h *host) rowFiles(suffix string) []string {
	return slices.DeleteFunc(h.files(suffix), func(name string) bool { return !strings.HasPrefix(name, "00") })
}

func digits(total uint64) (text string) {
	for ; total > 0; total /= 3 {
		text += string(rune('0' + total%3))
	}
	return text
}

// Nobody sends these again, and replicas have an earlier copy of their row.
func TestACrashedEpochOutlastsDamageToItsRow(t *testing.T) {
	flood := &summary.Batch{Distributions: map[string][]float64{"d": make([]float64, 1000)}}
	for name, floods := range map[string]int{"a quiet node": 0, "a flood, whose entries are removed": 3000} {
		h := newHost(t)
		for range 2 {
			for range floods {
				h.write(flood, own.Feeder{})
			}
			h.write(count(1), own.Feeder{})
			h.settle()
		}
		h.write(count(10), own.Feeder{})
		snapshots, logs := h.rowFiles(".snapshot"), 3
		if floods > 0 {
			logs = 1
		}
		if len(snapshots) != min(floods, 1) || len(h.files(".log")) != logs {
			t.Fatalf("%s: the log has %q", name, h.files(""))
		}
		if floods > 0 {
			h.damage(snapshots[0], middle, false)
		} else { // the last checkpoint
			h.damage(h.files(".log")[1], func(size int) int { return size - 1 }, false)
		}
		h.start(false)
		if h.settle(); h.total() != 12 {
			t.Errorf("%s: %d of 12 count", name, h.total())
		}
	}
}

func TestWritesOutlastDamageToTheIdleEpochsBeforeThem(t *testing.T) {
	h := newHost(t)
	for range 4 {
		h.settle()
	}
	dir, name := h.disk.Dir("log"), h.rowFiles(".log")[0]
	idle, _ := dir.Read(name)
	h.write(count(1), own.Feeder{})
	h.log.Sync()
	data, _ := dir.Read(name)
	clear(data[:len(idle)])
	if err := dir.Replace(name, data); err != nil {
		t.Fatal(err)
	}
	h.isDamaged = true
	h.start(false)
	if h.settle(); h.total() != 1 {
		t.Errorf("%d of 1 count", h.total())
	}
}

// A running total would count again from the base in an older one.
func TestNoBatchCheckpointIsCurrentOnceDamageHasTakenALaterOne(t *testing.T) {
	for name, damage := range map[string]func(h *host){
		"a file of writes is cut short": func(h *host) {
			name := h.files(".log")[0]
			data, _ := h.disk.Dir("log").Read(name)
			h.damage(name, func(int) int { return strings.Index(string(data), "last") }, true)
		},
		"a file of batch checkpoints is spoiled": func(h *host) {
			h.start(false)
			h.damage("memos3.snapshot", middle, false)
		},
	} {
		h := newHost(t)
		h.note("first")
		h.start(false)
		h.note("second")
		h.note("last")
		h.settle()
		damage(h)
		for range 2 {
			h.start(false)
			_, current := h.book.BatchCheckpoints()
			if h.check(nil); current > 0 && !h.book.Behind() {
				t.Errorf("%s, and %d batch checkpoints are current", name, current)
			}
			h.settle()
			h.isDamaged = false
		}
	}
}

func (h *host) note(text string) {
	h.page.Log(&own.Write{BatchCheckpoint: []byte(text), Encoded: h.encoded(&summary.Batch{}, own.Feeder{}).Encoded})
	h.log.Flush()
}

func TestAStopsPositionOutlastsDamage(t *testing.T) {
	for seed := range uint64(300) {
		n, random := &numbered{host: newHost(t)}, rand.New(rand.NewPCG(seed, 5))
		n.run(random, random.IntN(16), 16)
		n.write(2)
		n.stopping = true
		n.book.Stop()
		n.settle()
		damaged := n.damageSome(random)
		n.start(false)
		if n.check(nil); n.book.Latest("f").Position != strconv.Itoa(len(n.amounts)) {
			t.Errorf("seed %d: with %q damaged, the latest is %+v", seed, damaged, n.book.Latest("f"))
		}
	}
}

// damageSome damages a third of the files, and returns those.
func (h *host) damageSome(random *rand.Rand) (damaged []string) {
	for _, name := range h.files("") {
		if random.IntN(3) == 0 {
			h.damage(name, random.IntN, random.IntN(3) == 0)
			damaged = append(damaged, name)
		}
	}
	return damaged
}

func TestNoBatchCheckpointOutlastsItsWriteUnnoticed(t *testing.T) {
	for seed := range uint64(500) {
		h, random := newHost(t), rand.New(rand.NewPCG(seed, 6))
		write := func() {
			w := h.encoded(count(1), own.Feeder{})
			w.BatchCheckpoint = []byte("m")
			_ = h.readings.Add(w.Batches...)
			h.page.Log(w)
		}
		h.cut = true
		for range 1 + random.IntN(9) {
			write()
			h.close()
			for write(); len(h.jobs) > 0; {
				h.runJob()
			}
			h.log.Sync()
		}
		damaged := h.damageSome(random)
		h.cut = false
		h.start(false)
		h.start(false)
		batchCheckpoints, _ := h.book.BatchCheckpoints()
		h.settle()
		if lost := h.book.LostWrites(); !lost && uint64(len(batchCheckpoints)) > h.total() || lost && damaged == nil {
			t.Errorf("seed %d: with %q damaged, %d batch checkpoints have %d writes, and lost is %v", seed, damaged, len(batchCheckpoints), h.total(), lost)
		}
		h.now.Mono += time.Hour
		h.settle()
		if h.start(false); h.book.LostWrites() {
			t.Errorf("seed %d: the doubt lasts an hour", seed)
		}
	}
}
