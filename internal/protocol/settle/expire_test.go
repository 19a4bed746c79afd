package settle

import (
	"slices"
	"testing"
	"time"
)

const hourSeconds = 3600

// halfADayTooMuch backfills a day, and has the ceilings drop its first hours. If it closes, it is by then too old to grow.
func halfADayTooMuch(t *testing.T, closes bool) (*fleet, Period) {
	f := newFleet(t, 31, 3)
	whole := Period{Start: int64((testStart - 2*day) / time.Second)}.In(Day)
	for hour := range int64(24) {
		f.nodes[hour%3].writeLateTo(whole.Start+hour*hourSeconds, 2)
	}
	if f.run(keepLateFor + healsWithin); closes {
		f.skip(OpenFor)
		f.run(healsWithin)
	}
	for _, n := range f.nodes {
		n.store.Ceiling = n.service.measure(nil).of(historyPool.classes...) * 3 / 4
	}
	f.run(healsWithin)
	if first := f.nodes[0].window(whole.Start, whole.Start+hourSeconds); len(first) > 0 {
		t.Fatal("the first hour has not been dropped")
	}
	return f, whole
}

func TestADayGrowsByLateWritesAfterItsFirstHoursWereDropped(t *testing.T) {
	for _, c := range []struct {
		raised       bool
		hour, writes int64
	}{{true, 0, 1}, {true, 0, 40}, {true, 23, 1}, {false, 23, 1}} {
		f, whole := halfADayTooMuch(t, false)
		for _, n := range f.nodes {
			if n.store.Ceiling = 0; c.raised {
				n.crash()
				n.start()
			}
			f.run(healsWithin)
		}
		want := f.nodes[0].window(whole.Start, whole.End())
		for range c.writes {
			want = append(want, uint32(len(f.written)))
			f.nodes[1].writeLateTo(whole.Start+c.hour*hourSeconds, 2)
		}
		f.run(healsWithin)
		if got := f.nodes[0].window(whole.Start, whole.End()); len(want) == int(c.writes) || !slices.Equal(got, want) {
			t.Errorf("%+v: the day has %v; want %v", c, got, want)
		}
	}
}

func TestADayThatCannotGrowOutlastsItsFirstHours(t *testing.T) {
	f, whole := halfADayTooMuch(t, true)
	if got := f.nodes[0].window(whole.Start, whole.End()); len(got) != 24 {
		t.Errorf("the day has only %v", got)
	}
}

// mayBeFinal reports whether nothing in a read of the history forbids that.
func (n *testNode) mayBeFinal(from, to int64) bool {
	n.fleet.t.Helper()
	rows, err := n.read(Query{Shard: TopShard(0), From: from, To: to})
	if err != nil || len(rows) == 0 {
		n.fleet.t.Fatalf("it reads %v (%v)", rows, err)
	}
	return !AnyOneSided(rows) && !AnyDropped(rows)
}

func TestADayWhoseFirstHoursWereDroppedIsNotFinal(t *testing.T) {
	f, whole := halfADayTooMuch(t, false)
	if n := f.nodes[0]; n.mayBeFinal(whole.Start, whole.End()) || !n.mayBeFinal(whole.End()-3*hourSeconds, whole.End()) {
		t.Error("only its last hours may be final")
	}
}

func TestMinutesThatWereDroppedBeforeTheirHourEndedAreNotFinal(t *testing.T) {
	f, first := newFleet(t, 1, 3), int64(testStart/time.Second)
	f.run(30 * time.Minute)
	for i := range int64(60) {
		f.nodes[i%3].writeLateTo(first+20*i, 2)
	}
	if f.run(healsWithin); !f.nodes[0].mayBeFinal(first, first+1200) {
		t.Fatal("with room, the minutes may not be final")
	}
	for _, n := range f.nodes {
		n.store.Ceiling = n.service.measure(nil).of(readMinutes) * 3 / 4
	}
	f.run(2 * healsWithin)
	if got := f.nodes[0].window(first, first+1200); len(got) == len(f.written) || f.nodes[0].mayBeFinal(first, first+1200) {
		t.Errorf("%d of %d writes may be final", len(got), len(f.written))
	}
}
