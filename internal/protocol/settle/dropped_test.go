package settle

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/wire"
)

// restartInTurn restarts each node on its disk, after a change to that.
func (f *fleet) restartInTurn(change func(*testNode)) {
	for _, n := range f.nodes {
		f.stop(n)
		change(n)
		n.start()
		f.run(healsWithin)
	}
}

func TestDroppedHoursOutlastARestartAndTheirWarningEndsWithMoreRoom(t *testing.T) {
	f, whole := halfADayTooMuch(t, false)
	for _, c := range []struct {
		more int64
		room Room
	}{{0, Overfull}, {1 << 30, Roomy}} {
		f.restartInTurn(func(n *testNode) {
			for key := range n.store.All() { // So nothing more is evicted.
				if key.Level < Region {
					n.store.Delete(key)
				}
			}
			n.store.Ceiling += c.more
		})
		for i, n := range f.nodes {
			if n.mayBeFinal(whole.Start, whole.End()) || !n.mayBeFinal(whole.End()-3*hourSeconds, whole.End()) || n.service.Room() != c.room {
				t.Errorf("%+v: on #%d only the last hours may be final, and the room is %v", c, i, n.service.Room())
			}
		}
	}
}

func TestAReadByStepsSaysThatSomeWereDropped(t *testing.T) {
	f, whole := halfADayTooMuch(t, false)
	for hours, want := range map[stretch]bool{{0, 2}: true, {0, 24}: true, {21, 24}: false, {24, 30}: false} {
		for _, n := range f.nodes {
			rows, err := n.read(Query{Shard: TopShard(0), From: whole.Start + hours.from*hourSeconds, To: whole.Start + hours.to*hourSeconds, Step: hourSeconds})
			if err != nil || slices.ContainsFunc(rows, Row.IsAbsent) != want {
				t.Errorf("hours %v have %v (%v)", hours, rows, err)
			}
		}
	}
}

func TestARecordKeepsTheHeavierMarksUntilOnlyTheirWholesAreLeft(t *testing.T) {
	start := Period{Start: int64(testStart / time.Second)}.In(Day).Start
	mark := func(level Level, span Span, weight uint64) Row {
		return Row{Key: Key{Source: Source{Level: level}, Period: Period{start, span}}, Weight: weight}
	}
	all := []Row{mark(Fleet, Minute, 2), mark(Fleet, Hour, 5), mark(History, Day, 9)}
	d := Dropped{marks: all[1:], lastAt: 2, ceiling: 20}.Union(Dropped{marks: []Row{mark(Fleet, Hour, 4), all[0]}, lastAt: 1, ceiling: 10})
	for lapsed, age := range []time.Duration{MinutesFor, MinutesFor + time.Hour, OpenFor, HistoryFor + day} {
		got := d.Union(Dropped{asOf: time.Duration(start)*time.Second + age})
		if want := (Dropped{marks: all[lapsed:], lastAt: 2, ceiling: 20}); !got.Equal(want) || !ReadDropped(wire.NewReader(got.Append(nil))).Equal(want) {
			t.Errorf("after %v the record is %+v", age, got)
		}
	}
}

func TestARecordThatIsFullStillHasEveryMarkedTime(t *testing.T) {
	var marks []Row
	for i := range int64(2 * maxMarks) {
		marks = append(marks, Row{Key: Key{Source{Level: Fleet}, Period{i % 360 * 60, Minute}, Booking(2 + 2*i)}, Weight: 1})
	}
	d := Dropped{}.Union(Dropped{marks: marks})
	times := new(shard).droppedTimes(d.marks)
	if len(d.marks) > maxMarks || !d.Union(Dropped{marks: marks}).Equal(d) || slices.ContainsFunc(marks, func(m Row) bool {
		return !slices.ContainsFunc(times, stretch{m.Start, m.End()}.meets)
	}) {
		t.Errorf("%d marks leave %d, and %d times", len(marks), len(d.marks), len(times))
	}
}

func TestARecordOfTimesWithNoWeightsIsRead(t *testing.T) {
	// The hours up to 7,200, and the minutes from 10,800 to 10,860.
	d := ReadDropped(wire.NewReader([]byte{0xc0, 0x70, 4, 6, 1, 0xe0, 0xa8, 1, 0xd8, 0xa9, 1}))
	if want := []Row{lostHour(Period{}), lostHour(Period{Start: 3600}), lostHour(Period{Start: 10800})}; !d.Equal(Dropped{marks: want, lastAt: 2, ceiling: 3}) {
		t.Errorf("it is %+v", d)
	}
}

func TestDroppedHoursAreNotFinalOnNewDisksOrOnceTheyAreOld(t *testing.T) {
	f, whole := halfADayTooMuch(t, false)
	f.restartInTurn(func(n *testNode) { n.store = &Memory{} })
	for range 2 {
		for i, n := range f.nodes {
			if got := n.window(whole.Start, whole.End()); len(got) == 24 || n.mayBeFinal(whole.Start, whole.End()) {
				t.Errorf("on #%d the day may be final with %d of 24 writes", i, len(got))
			}
		}
		f.skip(OpenFor)
		f.run(healsWithin)
	}
}

func TestWhatOneReplicaDropsIsFinalOnTheOthers(t *testing.T) {
	for small := range 3 {
		f := newFleet(t, 31, 3)
		whole := Period{Start: int64((testStart - 2*day) / time.Second)}.In(Day)
		for hour := range int64(24) {
			f.nodes[hour%3].writeLateTo(whole.Start+hour*hourSeconds, 2)
		}
		f.run(keepLateFor + healsWithin)
		for _, n := range f.nodes { // None is so much roomier that the small one steps down.
			n.store.Ceiling = n.store.bytes
		}
		f.nodes[small].store.Ceiling = f.nodes[small].service.measure(nil).of(historyPool.classes...) * 3 / 4
		f.run(healsWithin)
		if len(f.nodes[(small+1)%3].store.Dropped().marks) == 0 {
			t.Fatalf("#%d has told of no dropped rows", small)
		}
		for i, n := range f.nodes {
			if got := n.window(whole.Start, whole.End()); len(got) != 24 || !n.mayBeFinal(whole.Start, whole.End()) {
				t.Errorf("#%d is small, and on #%d the day has %d writes or is not final", small, i, len(got))
			}
		}
	}
}

func TestADatedWriteThatComesTooLateForTheRoomLeavesItsHourOpen(t *testing.T) {
	for late := range 3 {
		f, whole := halfADayTooMuch(t, false)
		last := whole.End() - hourSeconds
		f.nodes[late].side = 1
		f.nodes[late].writeLateTo(last, 2)
		f.run(time.Minute)
		for _, n := range f.nodes {
			if n.side == 0 {
				n.writeLateTo(last, 2)
			}
		}
		f.run(3 * healsWithin)
		f.nodes[late].side = 0
		f.run(3 * healsWithin)
		for i, n := range f.nodes {
			if got := n.window(last, whole.End()); len(got) != 4 && n.mayBeFinal(last, whole.End()) {
				t.Errorf("#%d was cut off, and on #%d the hour may be final with %v", late, i, got)
			}
		}
	}
}

func TestMinutesThatHaveExpiredAreNotSaidToBeDropped(t *testing.T) {
	f := newFleet(t, 1, 3)
	f.epochs(12)
	f.run(time.Minute)
	f.skip(MinutesFor + 2*time.Hour)
	f.run(keepLateFor + healsWithin)
	if rows, err := f.nodes[0].read(Query{Shard: TopShard(0), From: f.written[0], To: f.written[0] + 120}); err != nil || len(rows) > 0 {
		t.Errorf("they have %v (%v)", rows, err)
	}
}
