package settle

import (
	"slices"
	"testing"

	"peerstat/internal/testtool/known"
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
			if err != nil || slices.ContainsFunc(rows, Row.IsDropped) != want {
				t.Errorf("hours %v have %v (%v)", hours, rows, err)
			}
		}
	}
}

func TestARecordKeepsTheLongestOfEachHoursMinutesWhileTheyCanGrow(t *testing.T) {
	const later = 9 * 24 * hourSeconds
	d := Dropped{hoursTo: 7200, minutes: []stretch{{0, 60}, {later, later + 120}}, lastAt: 2, ceiling: 20}
	got := d.Union(Dropped{hoursTo: 3600, minutes: []stretch{{later - 3600, later}, {later, later + 60}}, lastAt: 1, ceiling: 10})
	if d.minutes = []stretch{{later - 3600, later}, {later, later + 120}}; !got.Equal(d) {
		t.Errorf("the union is %+v", got)
	}
}

func TestDroppedHoursAreNotFinalOnNewDisks(t *testing.T) {
	known.Bug(t, "Time that was dropped for room turns final on new disks", "the day may be final", func(t *testing.T) {
		f, whole := halfADayTooMuch(t, false)
		f.restartInTurn(func(n *testNode) { n.store = &Memory{} })
		if got := f.nodes[0].window(whole.Start, whole.End()); len(got) < 24 && f.nodes[0].mayBeFinal(whole.Start, whole.End()) {
			t.Errorf("the day may be final with %d of 24 writes", len(got))
		}
	})
}
