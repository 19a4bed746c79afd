package ledger

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

const (
	first int64 = 180_000_017
	hour  int64 = 360
)

var epochs = clock.Epochs{Length: 10 * time.Second}

// see gives the ledger an epoch's total, made by a root with the same ledger.
func see(l *Ledger, epoch int64, heard ...total.Region) *total.Total {
	s := &summary.Summary{Head: summary.Head{Epoch: epoch}}
	for _, r := range heard {
		s.Counted, s.Idle = s.Counted+r.Counted, s.Idle+r.Idle
	}
	t := total.New(s, l.Complete(heard))
	l.Raise(t)
	l.Advance(epoch+1, t)
	l.Age(t)
	return t
}

func counted(name string, n int) total.Region { return total.Region{Name: name, Counted: n} }

func merged(ledgers ...*Ledger) *Ledger {
	sum := New(epochs)
	for _, l := range ledgers {
		sum.read(wire.NewReader(l.Save(nil)), epochs.Open(first+hour))
		sum.Advance(max(sum.closed, l.closed), nil)
	}
	return sum
}

func randomLedger(rng *rand.Rand) *Ledger {
	l := New(epochs)
	for epoch := first; epoch < first+rng.Int64N(60); epoch++ {
		r := counted(fmt.Sprint("region", rng.IntN(3)), 1+rng.IntN(4))
		r.Leaving, r.Stopping, r.Starting = rng.IntN(2), rng.IntN(2), rng.IntN(2)
		if rng.IntN(4) == 0 {
			l.Lower(r.Name, rng.IntN(2), epochs.Close(epoch))
		} else {
			see(l, epoch, r)
		}
	}
	return l
}

func TestMergingIsCommutativeAssociativeAndIdempotent(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		a, b, c := randomLedger(rng), randomLedger(rng), randomLedger(rng)
		for law, pair := range map[string][2]*Ledger{
			"idempotent":  {a, merged(a, a)},
			"commutative": {merged(a, b), merged(b, a)},
			"associative": {merged(merged(a, b), c), merged(a, merged(b, c))},
		} {
			if x, y := pair[0], pair[1]; !bytes.Equal(x.append(nil, nil), y.append(nil, nil)) || x.Digest() != y.Digest() || x.Fleet() != y.Fleet() {
				t.Fatalf("not %s: %+v and %+v", law, x.rows, y.rows)
			}
		}
	}
}

func TestAFallOutlivesOldCopiesAndOldTotals(t *testing.T) {
	for name, fall := range map[string]func(l *Ledger){
		"leave":  func(l *Ledger) { see(l, first+1, counted("ams", 9), total.Region{Name: "fra", Counted: 3, Leaving: 3}) },
		"forget": func(l *Ledger) { l.Lower("fra", 0, epochs.Close(first+1)) },
	} {
		l := New(epochs)
		oldTotal := see(l, first, counted("ams", 9), counted("fra", 3))
		oldCopy := merged(l)
		fall(l)
		l.Raise(oldTotal)
		var emptied []uint32
		oldCopy.emptied = func(region uint32) { emptied = append(emptied, region) }
		oldCopy.read(wire.NewReader(l.Save(nil)), epochs.Close(first+1))
		oldCopy.Advance(first+2, nil)
		if !slices.Equal(emptied, []uint32{ident.RegionOf("fra")}) {
			t.Errorf("%s: the old copy reports %v", name, emptied)
		}
		l = merged(l, oldCopy, New(epochs))
		if l.Fleet() != 9 || len(l.Regions()) != 1 {
			t.Errorf("%s: %+v", name, l.rows)
		}
		see(l, first+3, counted("ams", 9), counted("fra", 1))
		if l.Expected("fra") != 1 {
			t.Errorf("%s: the region cannot come back: %+v", name, l.rows)
		}
	}
}

func TestAgeing(t *testing.T) {
	for name, c := range map[string]struct {
		heard    []total.Region
		every    int64
		ams, fra int
	}{
		"a reachable region under a majority": {[]total.Region{counted("ams", 8), counted("fra", 1)}, 1, 8, 1},
		"an unreachable region":               {[]total.Region{counted("ams", 8)}, 1, 8, 4},
		"exactly half":                        {[]total.Region{counted("ams", 6), counted("fra", 1)}, 1, 10, 4},
		"nodes that sit out":                  {[]total.Region{{Name: "ams", Counted: 8, Idle: 2}, counted("fra", 4)}, 1, 10, 4},
		"epochs with no answer":               {[]total.Region{counted("ams", 8), counted("fra", 1)}, 2, 10, 4},
	} {
		// The hour starts at every phase of the ageing period.
		for start := first; start < first+hour; start += 7 {
			l := New(epochs)
			see(l, start, counted("ams", 10), counted("fra", 4))
			for after := c.every; after <= hour; after += c.every {
				see(l, start+after, c.heard...)
				if after < hour/4 && l.Fleet() != 14 {
					t.Fatalf("%s: nodes aged out after %d epochs", name, after)
				}
			}
			if l.Expected("ams") != c.ams || l.Expected("fra") != c.fra {
				t.Fatalf("%s: after an hour: %+v", name, l.rows)
			}
		}
	}
}

func TestRegionsHaveACeilingAndEmptiedOnesExpire(t *testing.T) {
	l := New(epochs)
	for i := range ident.MaxRegions + 10 {
		see(l, first, counted(fmt.Sprint(i), 1))
	}
	if len(l.rows) != ident.MaxRegions || len(l.Complete([]total.Region{counted("new", 1)})) > ident.MaxRegions {
		t.Errorf("there are %d rows", len(l.rows))
	}
	if l.Refusal("1") != "" || !strings.Contains(l.Refusal("new"), "1024 regions") {
		t.Errorf("a full ledger says %q and %q", l.Refusal("1"), l.Refusal("new"))
	}
	l = New(epochs)
	see(l, first, counted("ams", 1), counted("fra", 1))
	l.Lower("fra", 0, epochs.Close(first))
	later := New(epochs)
	later.Restore(wire.NewReader(l.Save(nil)), epochs.Close(first+2)+Memory)
	if len(later.rows) != 1 || len(later.departed) != 0 {
		t.Errorf("a forgotten region is kept for ever: %+v, %+v", later.rows, later.departed)
	}
}

func FuzzMerge(f *testing.F) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 4 {
		f.Add(randomLedger(rng).Save(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		l := New(epochs)
		see(l, first, counted("region0", 3))
		l.read(wire.NewReader(b), epochs.Open(first))
		if l.Fleet() < 0 || len(l.rows) > ident.MaxRegions || merged(l).Digest() != l.Digest() {
			t.Errorf("took %+v", l.rows)
		}
	})
}

// Each script has one row of "fra" for each epoch, after one in which it has 10 nodes beside 3 in "ams". Its last row repeats.
func TestCleanStops(t *testing.T) {
	type rows = []total.Region
	for name, c := range map[string]struct {
		script rows
		// expected is for the epochs from that of the first row.
		expected []int
	}{
		"most of the fleet stops": {rows{{Counted: 10, Stopping: 9}, {Counted: 1}}, []int{10, 10, 10, 10, 10, 10, 1, 1}},
		"in two waves":            {rows{{Counted: 10, Stopping: 7}, {Counted: 3, Stopping: 3}, {}}, []int{10, 10, 10, 10, 10, 10, 3, 0}},
		"a restart, while two others are cut off": {
			rows{{Counted: 8, Stopping: 1}, {Counted: 7, Idle: 1}, {Counted: 8, Starting: 1}, {Counted: 8}}, []int{10, 10, 10, 10, 10, 10, 10, 10},
		},
		"one start cancels one stop": {
			rows{{Counted: 8, Stopping: 1}, {Counted: 7, Stopping: 1}, {Counted: 7, Starting: 1}, {Counted: 7}},
			[]int{10, 10, 10, 10, 10, 10, 10, 9, 9},
		},
		"blue and green at once": {
			rows{{Counted: 10, Idle: 10, Stopping: 10}, {Counted: 10, Starting: 10}, {Counted: 10}}, []int{20, 10, 10, 10, 10, 10, 10, 10},
		},
		"a stop that only a minority saw": {rows{{Counted: 3, Stopping: 2}, {Counted: 8}}, []int{10, 10, 10, 10, 10, 10, 10, 10}},
		"a minority cannot know who is back": {
			rows{{Counted: 10, Stopping: 1}, {Counted: 2}, {Counted: 2}, {Counted: 2}, {Counted: 2}, {Counted: 2}, {Counted: 2}, {Counted: 9}},
			[]int{10, 10, 10, 10, 10, 10, 10, 10, 9},
		},
	} {
		l := New(epochs)
		see(l, first, counted("ams", 3), counted("fra", 10))
		var got []int
		for i := range c.expected {
			fra := c.script[min(i, len(c.script)-1)]
			fra.Name = "fra"
			got = append(got, see(l, first+1+int64(i), counted("ams", 3), fra).Expected-3)
		}
		if !slices.Equal(got, c.expected) {
			t.Errorf("%s: got %v, want %v", name, got, c.expected)
		}
	}
}

func TestSavedStopsAreNotApplied(t *testing.T) {
	l, restarted := New(epochs), New(epochs)
	see(l, first, total.Region{Name: "fra", Counted: 10, Stopping: 2, Leaving: 1})
	restarted.Restore(wire.NewReader(l.Save(nil)), epochs.Close(first))
	for epoch := first + 1; epoch < first+10; epoch++ {
		see(restarted, epoch, counted("fra", 7))
	}
	if restarted.Fleet() != 9 {
		t.Errorf("%d are expected", restarted.Fleet())
	}
}

func TestARevisionAfterTheNextCloseStillCounts(t *testing.T) {
	l := New(epochs)
	see(l, first, counted("fra", 10))
	see(l, first+1, counted("fra", 9))
	l.Raise(total.New(&summary.Summary{Head: summary.Head{Epoch: first + 1, Counted: 10}}, []total.Region{{Name: "fra", Counted: 10, Leaving: 1}}))
	if l.Fleet() != 9 {
		t.Errorf("%d are expected", l.Fleet())
	}
}

func TestDepartedRegionsCostNothingAndStayDeparted(t *testing.T) {
	l := New(epochs)
	see(l, first, counted("ams", 3), counted("0", 1))
	old := merged(l)
	for i := range 2000 {
		see(l, first, counted(fmt.Sprint(i), 1))
		l.Lower(fmt.Sprint(i), 0, epochs.Close(first+1))
	}
	if size := len(l.append(nil, nil)); size > 20 || l.Refusal("new") != "" {
		t.Errorf("the ledger takes %d bytes, and says %q", size, l.Refusal("new"))
	}
	outdated, _ := l.read(wire.NewReader(old.append(nil, nil)), epochs.Close(first+2))
	old.read(wire.NewReader(l.append(nil, outdated)), epochs.Close(first+2))
	if l.Fleet() != 3 || old.Digest() != l.Digest() {
		t.Errorf("after an exchange they have %+v and %+v", l.rows, old.rows)
	}
}

func TestOfTwoNamesWithOneHashTheSecondIsRefused(t *testing.T) {
	names := map[uint32]string{}
	var older, newer string
	for i := 0; older == ""; i++ {
		newer = fmt.Sprint("site-", i)
		older, names[ident.RegionOf(newer)] = names[ident.RegionOf(newer)], newer
	}
	l, other := New(epochs), New(epochs)
	see(l, first, counted(older, 5))
	see(other, first, counted(newer, 1))
	for _, both := range []*Ledger{merged(l, other), merged(other, l)} {
		if both.Fleet() != 5 || both.Refusal(older) != "" || !strings.Contains(both.Refusal(newer), older) {
			t.Errorf("%+v says %q", both.rows, both.Refusal(newer))
		}
	}
}

func TestNodesThatAgedOutInASlowUpgradeStayExpected(t *testing.T) {
	l := New(epochs)
	for _, saved := range []row{{name: "fra", nodes: 10}, {name: "fra", nodes: 6, date: epochs.Close(first).Milliseconds()}} {
		l.RestoreFormat1(wire.NewReader(saved.appendCount([]byte{1})), epochs.Close(first))
	}
	if l.Fleet() != 10 || !l.Seeded() {
		t.Errorf("%d are expected", l.Fleet())
	}
}
