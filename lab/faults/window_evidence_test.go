package faults

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// shops is a fleet whose writes each add the same to so many counters that every metric shard has some.
type shops struct {
	*fleet
	// first is the first epoch of the minute under test.
	first int64
	// byShop has each machine label its writes.
	byShop bool
}

const shopCounters = 64

func openShops(t *testing.T, configure func(int, *node.Config), regions ...int) shops {
	f := startWith(t, inRegions(t, ordinary, regions...), sim.Options{Unfed: true, Unchecked: true, Configure: configure})
	return shops{fleet: f, first: 12 - f.Base()%6}
}

// sell has a write confirmed. A dated one is for the minute under test.
func (s shops) sell(amount uint64, dated bool, machines ...int) {
	s.t.Helper()
	for _, m := range machines {
		w := &node.Write{Write: own.Write{Batches: []*summary.Batch{{Counters: map[string]uint64{}}}}}
		for i := range shopCounters {
			w.Batches[0].Counters[fmt.Sprint("c", i)] = amount
		}
		if s.byShop {
			w.Batches[0].Labels, _ = summary.NewLabels(map[string]string{"shop": fmt.Sprint(m)}) // It is a valid label.
		}
		if dated {
			w.At = s.Open(s.Base() + s.first)
		}
		s.With(m, func(n *node.Node, now clock.Time) {
			if receipt, err := n.Write(now, w); err != nil || !receipt.Counted {
				s.t.Fatalf("#%d gives %+v (%v)", m, receipt, err)
			}
		})
	}
}

// afterMinute runs until some time after the minute's end.
func (s shops) afterMinute(d time.Duration) { s.until(s.Close(s.first+5) + d) }

func (s shops) minute() node.Ask {
	return node.Ask{End: s.Close(s.Base() + s.first + 5), Window: time.Minute, Once: true}
}

// sales is a read's outcome, with the lowest sum of any counter.
type sales struct {
	node.Result
	least float64
	err   error
}

func (r sales) String() string {
	w := cmp.Or(r.Window, new(node.Window))
	return fmt.Sprintf("%v from %d of %d nodes, %v, owed %d, final: %v (%v)", r.least, w.Counted, w.Expected, r.Status, w.Owed, r.Final, r.err)
}

func (s shops) salesOn(machine int, ask node.Ask) (got sales) {
	done := false
	s.With(machine, func(n *node.Node, now clock.Time) {
		n.Read(now, ask, func(r node.Result, err error) { got.Result, got.err, done = r, err, true })
	})
	for !done {
		s.until(s.Now() + 100*ms)
	}
	for i := range shopCounters {
		m, _ := got.Figures.Metric(summary.Counter, fmt.Sprint("c", i))
		if m == nil {
			return sales{got.Result, 0, got.err}
		}
		if i == 0 || m.Sum() < got.least {
			got.least = m.Sum()
		}
	}
	return got
}

func (s shops) wantFinal(machine int, ask node.Ask, sum float64) {
	s.t.Helper()
	if r := s.salesOn(machine, ask); !r.Final || r.least != sum {
		s.t.Errorf("#%d has %v; want a final %v", machine, r, sum)
	}
}

func (s shops) wantWholeOrOpen(machine int, ask node.Ask, sum float64) {
	s.t.Helper()
	if r := s.salesOn(machine, ask); r.Final && r.least != sum {
		s.t.Errorf("#%d has %v, of %v", machine, r, sum)
	}
}

func TestAMinuteIsNotFinalWithoutItsDatedWrites(t *testing.T) {
	t.Parallel()
	s := openShops(t, nil, 4, 3)
	s.until(s.midway(s.first + 5))
	s.sell(1, false, s.all...)
	s.sell(1000, true, 5)
	asks := []node.Ask{s.minute(), {Epoch: new(s.Base() + s.first + 5), Window: time.Minute}}
	for age := 16 * time.Second; age < time.Minute; age += 10 * time.Second {
		s.afterMinute(age)
		for _, ask := range asks {
			s.wantWholeOrOpen(0, ask, 1007)
		}
	}
	s.afterMinute(61 * time.Second)
	for _, ask := range asks {
		s.wantFinal(0, ask, 1007)
	}
}

func TestACalmMinuteHasItsDatedWritesBeforeItIsFinal(t *testing.T) {
	t.Parallel()
	s := openShops(t, nil, 4, 3)
	s.until(s.midway(s.first))
	s.sell(1, false, s.all...)
	s.sell(1000, true, 5)
	for age := 16 * time.Second; age < time.Minute; age += 4 * time.Second {
		s.afterMinute(age)
		if r := s.salesOn(0, s.minute()); r.least < 7 || age > 40*time.Second && r.least != 1007 || r.Window.Owed > 0 || r.Status != node.Converged {
			t.Errorf("after %v the minute has %v", age, r)
		}
	}
}

const strandedShop = 5

// strandRow cuts off a node once the minute's last answer counts its 1,000, and before its row has left. Another node has a dated write.
func strandRow(t *testing.T, dated uint64) (s shops, heal func()) {
	s = openShops(t, nil, 3, 3)
	return s, s.strand(dated)
}

func (s shops) strand(dated uint64) (heal func()) {
	s.until(s.midway(s.first + 5))
	s.sell(1000, false, strandedShop)
	s.sell(dated, true, 0)
	s.afterMinute(-500 * ms)
	hears := s.Impair(scenario.LinkFault{From: scenario.Everyone(), To: scenario.Nodes(strandedShop), OneWay: true, Loss: 1})
	s.afterMinute(400 * ms)
	joins := s.Cut(scenario.Nodes(strandedShop))
	s.want(s.first+5, []int{0}, 6, 6)
	return func() {
		hears()
		joins()
	}
}

func TestARowThatOnlyALiveAnswerHasIsStillOwed(t *testing.T) {
	each(t, map[string]uint64{"the rows have more": 5000, "the answers have more": 900}, func(t *testing.T, dated uint64) {
		s, heal := strandRow(t, dated)
		for _, age := range []time.Duration{75 * time.Second, 130 * time.Second} {
			s.afterMinute(age)
			if r := s.salesOn(0, s.minute()); r.err != nil || r.Final || r.Window.Owed != 1 || r.Window.Counted != 5 {
				t.Errorf("after %v the minute has %v", age, r)
			}
		}
		heal()
		s.until(s.Now() + 2*time.Minute)
		s.wantFinal(0, s.minute(), float64(1000+dated))
	})
}

func TestTheMinuteInWhichANodeAgesOutIsNotFinal(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for phase := range int64(6) {
		w := startWriters(t, 0)
		w.until(w.midway(5 + phase))
		w.Cut(scenario.Nodes(3))
		w.writeFor(19 * time.Minute)
		for range 24 {
			w.writeFor(10 * time.Second)
			end := (time.Duration(w.Base())*w.s.Epoch + w.Now() - 15*time.Second).Truncate(time.Minute)
			if r, lacks := w.read(end, time.Minute); r.Final {
				t.Errorf("%+v is final, and lacks %d writes", r.Window, lacks)
			}
		}
	}
}

// Three of the eight regions have no replica of any one metric shard.
func TestStandInsForReplicasProveNothing(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"a new hour": 2 * time.Hour, "one that is too old to grow": 9 * 24 * time.Hour}, func(t *testing.T, age time.Duration) {
		s := openShops(t, nil, 2, 2, 2, 2, 2, 2, 2, 2)
		s.until(s.midway(s.first))
		s.sell(1, false, s.all...)
		s.afterMinute(2 * time.Minute)
		for _, m := range s.all {
			s.Kill(m)
		}
		for _, m := range s.all {
			s.StepClock(m, age)
			s.Start(m, scenario.SameDisk)
		}
		s.until(s.Now() + 3*time.Minute)
		ask := node.Ask{End: s.minute().End.Truncate(time.Hour) + time.Hour, Window: time.Hour, Once: true}
		s.wantFinal(0, ask, 16)
		s.cutEveryRegion()
		for _, m := range s.all {
			s.wantWholeOrOpen(m, ask, 16)
		}
	})
}

func (s shops) cutEveryRegion() {
	for region := range s.s.Regions {
		s.Cut(scenario.Regions(region))
	}
	s.until(s.Now() + time.Minute)
}

func TestAFinalMinuteKeepsItsDatedWritesOrReopensInACut(t *testing.T) {
	t.Parallel()
	s := openShops(t, nil, 2, 2, 2, 2, 2, 2, 2, 2)
	s.until(s.midway(s.first))
	s.sell(100, true, 0)
	s.afterMinute(130 * time.Second)
	s.wantFinal(0, s.minute(), 100)
	s.cutEveryRegion()
	for _, m := range s.all {
		s.wantWholeOrOpen(m, s.minute(), 100)
	}
}

func TestAStepWhoseReplicasAreCutOffIsNotLeftOut(t *testing.T) {
	t.Parallel()
	s := openShops(t, nil, 2, 2, 2, 2, 2, 2, 2, 2)
	s.until(s.midway(s.first))
	s.first -= 3 * 360 // The fleet did not run then, so only the writer has rows of its own.
	s.sell(100, true, 0)
	s.until(s.Now() + time.Minute)
	ask := s.minute()
	ask.Step, ask.Window = time.Minute, 3*time.Minute
	if r := s.salesOn(3, ask); len(r.Steps) != 1 {
		t.Fatalf("the whole fleet has %d steps (%v)", len(r.Steps), r.err)
	}
	s.cutEveryRegion()
	for _, m := range s.all {
		if r := s.salesOn(m, ask); r.err == nil && len(r.Steps) == 0 {
			t.Errorf("#%d says that there is no step", m)
		}
	}
}

func TestAMinuteDoesNotShrinkWhenARegionTakesItsRowsAway(t *testing.T) {
	each(t, map[string]time.Duration{"before they have risen": 15300 * ms, "before groups have shared them": 70 * time.Second}, func(t *testing.T, age time.Duration) {
		for region := range 3 {
			s := openShops(t, nil, 3, 3, 3)
			for epoch := range int64(6) {
				s.until(s.midway(s.first + epoch))
				s.sell(1, false, s.all...)
			}
			s.afterMinute(age)
			s.Cut(scenario.Regions(region))
			s.afterMinute(age + 55*time.Second)
			ask := s.minute()
			ask.ByRegion = age > time.Minute
			if r := s.salesOn((3*region+3)%9, ask); r.least != 54 {
				t.Errorf("without region %d the minute has %v", region, r)
			}
		}
	})
}

func TestAMinuteKeepsTheLabelsOfBothViews(t *testing.T) {
	t.Parallel()
	s := openShops(t, nil, 3, 3)
	s.byShop = true
	s.strand(5000)
	s.Kill(strandedShop)
	s.afterMinute(3 * time.Minute)
	if r := s.salesOn(0, s.minute()); r.least != 6000 {
		t.Errorf("the minute has %v", r)
	}
}

func TestAMinuteKeepsWhatAnAnswerCountedThoughItsRowIsLost(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A minute can lack writes that a live answer counted", `the minute has 5000`, func(t *testing.T) {
		s, _ := strandRow(t, 5000)
		s.Kill(strandedShop)
		s.afterMinute(3 * time.Minute)
		r := s.salesOn(0, s.minute())
		if r.Final {
			known.Errorf(t, "it is final")
		}
		if r.least != 6000 {
			t.Errorf("the minute has %v", r)
		}
	})
}

func TestBothSidesOfACutAgreeOnAFinalMinute(t *testing.T) {
	type cut struct {
		nodes int
		// mute is set if #0 still hears the others.
		mute bool
	}
	each(t, map[string]cut{"halves": {2, false}, "a minority": {3, false}, "a node that is not heard": {3, true}}, func(t *testing.T, c cut) {
		s := openShops(t, nil, c.nodes)
		s.until(s.midway(s.first))
		s.sell(1, false, s.all...)
		s.afterMinute(7 * time.Minute)
		heal := s.Impair(scenario.LinkFault{From: scenario.Nodes(0), To: scenario.Everyone(), OneWay: c.mute, Loss: 1})
		s.sell(100, true, 0)
		for range 24 {
			s.until(s.Now() + 5*time.Second)
			if a, b := s.salesOn(0, s.minute()), s.salesOn(1, s.minute()); a.Final && b.Final && a.least != b.least {
				t.Fatalf("the sides have %v, and %v", a, b)
			}
		}
		if c.nodes > 2 {
			s.wantFinal(1, s.minute(), float64(c.nodes))
		}
		heal()
		s.until(s.Now() + time.Minute)
		for _, m := range s.all {
			s.wantFinal(m, s.minute(), float64(c.nodes+100))
		}
	})
}
