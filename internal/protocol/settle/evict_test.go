package settle

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"
)

// busyMinutes has each node put minutes whose rows have so many writes.
func (f *fleet) busyMinutes(minutes, writes int, each func()) {
	for range minutes {
		f.run(time.Minute - f.now.Wall%time.Minute)
		for _, n := range f.up() {
			row := Row{Key: OwnKey(n.ID, n.boot, testEpochs, testEpochs.At(f.now.Wall)-1), Weight: OnTime}
			for range writes {
				row.Body, f.written = binary.BigEndian.AppendUint32(row.Body, uint32(len(f.written))), append(f.written, row.Start)
			}
			n.log[row.Key] = row
			n.service.Put(row)
			n.step()
		}
		each()
	}
}

// fleetWithDays has five days of small hours, and returns how many writes those have.
func fleetWithDays(t *testing.T, ceiling int64) (f *fleet, old int) {
	f = newFleet(t, 32, 3)
	for range 20 {
		f.epochs(6)
		f.run(time.Minute)
		f.skip(6*time.Hour - f.now.Wall%time.Hour)
	}
	f.run(keepLateFor + time.Minute)
	for _, n := range f.nodes {
		n.store.Ceiling = ceiling
	}
	return f, len(f.written)
}

// hoursAreSmall has a sum of minutes take little room, as one of the same series does.
type hoursAreSmall struct{ *Memory }

func (s hoursAreSmall) Size(key Key) int64 {
	if key.Span > Minute {
		return s.Memory.Size(key) / 60
	}
	return s.Memory.Size(key)
}

func (s hoursAreSmall) Cost(key Key) int64 { return s.Size(key) }

func (s hoursAreSmall) Excess() int64 {
	bytes := -s.Ceiling
	for key := range s.rows {
		bytes += s.Size(key)
	}
	return bytes
}

func TestMinutesThatAnHourHasAreEvictedBeforeOlderDays(t *testing.T) {
	f, _ := fleetWithDays(t, 60_000)
	for _, n := range f.nodes {
		n.service.Store = hoursAreSmall{n.store}
	}
	f.busyMinutes(200, 10, func() {})
	f.run(healsWithin)
	for _, n := range f.nodes {
		if s := n.service; s.Status().Evicted == 0 || s.Store.Excess() > 0 || s.Room() != Roomy {
			t.Errorf("%d rows are evicted, %d bytes are over, and the room is %v", s.Status().Evicted, s.Store.Excess(), s.Room())
		}
	}
	f.nodes[0].expect(nil)
	end := f.written[len(f.written)-1] + 60
	if got := f.nodes[0].window(end-55*60, end); len(got) != 55*30 {
		t.Errorf("the last 55 minutes have %d writes", len(got))
	}
}

// The month begins at 18:30 in Kolkata, and at 05:00 in New York.
func TestTheHoursAroundAMonthsStartOutlastOtherOldHours(t *testing.T) {
	f := newFleet(t, 35, 3)
	february := time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC).Unix()
	var hours []int64
	for _, hour := range []int64{-30, -6, 5, 30} {
		hours = append(hours, february+hour*Hour.Seconds())
		f.skip(time.Duration(hours[len(hours)-1])*time.Second - f.now.Wall)
		f.busyMinutes(1, 100, func() {})
		f.run(time.Minute)
	}
	f.skip(10 * day)
	f.run(keepLateFor + time.Minute)
	wantWrites := func(want ...int) {
		t.Helper()
		for i, hour := range hours {
			if got := len(f.nodes[0].window(hour, hour+Hour.Seconds())); got != want[i] {
				t.Errorf("hour %d has %d writes; want %d", i, got, want[i])
			}
		}
		f.nodes[0].expect(nil)
	}
	shrinkTo := func(kept ...class) {
		for _, n := range f.nodes {
			n.store.Ceiling = n.service.measure(nil).of(kept...)
		}
		f.run(time.Minute)
	}
	shrinkTo(readDays, monthEnds)
	wantWrites(0, 300, 300, 0)
	shrinkTo(readDays)
	wantWrites(0, 0, 0, 0)
}

func TestAFloodOfMinutesEvictsNoOlderDayAndIsReportedFirst(t *testing.T) {
	f, old := fleetWithDays(t, 100_000)
	n, rooms := f.nodes[0], []Room{}
	f.busyMinutes(45, 300, func() { rooms = append(rooms, n.service.Room()) })
	f.run(healsWithin)
	if rooms = slices.Compact(rooms); !slices.Equal(rooms, []Room{Roomy, NearlyFull, Overfull}) || n.store.Excess() > 0 {
		t.Errorf("the room was %v, and %d bytes are over", rooms, n.store.Excess())
	}
	lastMinutes := uint32(len(f.written) - 5*3*300)
	n.expect(func(write uint32) bool { return write >= uint32(old) && write < lastMinutes })
}

func TestAMinuteThatPeersHaveNoRoomForIsTakenWithItsHour(t *testing.T) {
	f := newFleet(t, 33, 3)
	late := f.nodes[0]
	f.epochs(6)
	late.side = 1
	f.epochs(12)
	f.skip(2 * time.Hour)
	f.run(time.Minute)
	for _, n := range f.nodes[1:] {
		n.store.Ceiling = n.store.bytes * 3 / 4
	}
	f.run(time.Minute)
	for _, n := range f.nodes[1:] {
		n.store.Ceiling = 0
	}
	late.side = 0
	f.run(healsWithin)
	if f.nodes[1].expect(nil); len(late.log) > 0 {
		t.Errorf("%d rows are not reported as taken", len(late.log))
	}
}

func TestASteadyBackfillDoesNotHoldUpEviction(t *testing.T) {
	f := newFleet(t, 34, 3)
	f.busyMinutes(30, 100, func() {})
	f.skip(2 * time.Hour)
	f.run(time.Minute)
	for second := range 90 {
		for i, n := range f.nodes {
			if second == 30 {
				n.store.Ceiling = n.store.bytes * 4 / 5
			}
			n.writeLateTo(f.written[0]+int64(i)*25*60, 2)
			n.writeLateTo(f.written[0], 2)
			n.step()
		}
		f.run(time.Second)
	}
	for _, n := range f.nodes {
		if n.store.Excess() > n.store.Ceiling/50 {
			t.Errorf("%d bytes are over a ceiling of %d", n.store.Excess(), n.store.Ceiling)
		}
	}
	f.run(healsWithin)
	f.nodes[0].expect(nil)
}
