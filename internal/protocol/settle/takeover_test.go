package settle

import (
	"testing"
	"time"
)

// inherited is a store that an earlier release has left.
type inherited struct{ Store }

func (inherited) TakeOver() bool { return true }

func (n *testNode) upgrade() {
	n.crash()
	n.start()
	host := n.service.Host
	host.Store = inherited{n.store}
	n.service = New(host)
	n.step()
}

func TestSumsThatAnEarlierReleaseLeftShortAreMadeAgain(t *testing.T) {
	for name, misreads := range map[string]func(Key) bool{
		"processes' rows": func(k Key) bool { return k.Level == Process },
		"clusters' sums":  func(k Key) bool { return k.Level == Cluster },
		"groups' sums":    func(k Key) bool { return k.Level == Group },
		"hours":           func(k Key) bool { return k.Span == Hour },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1, 3, 3)
			f.misreads = misreads
			f.epochs(12)
			f.nodes[0].writeLate(2)
			f.nodes[1].writeLateTo(int64((testStart-50*time.Hour)/time.Second), 2)
			f.run(time.Minute)
			f.skip(time.Hour)
			f.run(healsWithin)
			if got := f.nodes[0].window(0, never); len(got) >= len(f.written) {
				t.Fatal("the earlier release has lost nothing")
			}
			f.misreads = nil
			for _, n := range f.nodes {
				n.upgrade()
				f.run(beat)
			}
			f.run(healsWithin)
			f.nodes[0].expect(nil)
			f.skip(48 * time.Hour) // Only hours and days are left.
			f.run(keepLateFor + healsWithin)
			f.nodes[5].expect(nil)
		})
	}
}

func TestAShortDayIsMadeAgainThoughOnlyItsHoursAreLeft(t *testing.T) {
	f := newFleet(t, 1, 3)
	f.epochs(6)
	f.run(time.Minute)
	f.skip(OpenFor + day)
	f.run(keepLateFor + healsWithin)
	for _, n := range f.nodes {
		n.crash()
		for key, weight := range n.store.All() {
			if key.Span == Day {
				n.store.Put(Row{Key: key, Weight: weight})
			}
		}
	}
	for _, n := range f.nodes {
		n.upgrade()
	}
	f.run(healsWithin)
	f.nodes[0].expect(nil)
}
