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
		slices.Sort(want)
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

func TestADayWhoseFirstHoursWereDroppedIsOwed(t *testing.T) {
	f, whole := halfADayTooMuch(t, false)
	if got := f.nodes[0].window(whole.Start, whole.End()); !slices.Contains(got, owed) {
		t.Errorf("the day passes for whole with %v", got)
	}
	if got := f.nodes[0].window(whole.End()-3*hourSeconds, whole.End()); !slices.Equal(got, []uint32{21, 22, 23}) {
		t.Errorf("its last hours have %v", got)
	}
}
