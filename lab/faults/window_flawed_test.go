package faults

import (
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// garbledRows stores junk for one node's rows of one minute.
type garbledRows struct {
	settle.Store
	picks func(settle.Key) bool
}

func (g garbledRows) Put(row settle.Row) {
	if g.picks(row.Key) {
		row.Body = []byte("junk")
	}
	g.Store.Put(row)
}

// withAnUnusableMinute returns a fleet in which no copy of machine 0's row of some minute can be read, and a read of that minute.
func withAnUnusableMinute(t *testing.T) (*importers, func() sales) {
	s := &importers{disks: make([]settle.Memory, 4)}
	var minute time.Duration
	s.fleet = startWith(t, inRegions(t, scenario.Options{Epoch: 10 * time.Second, Epochs: 900}, 4),
		sim.Options{Unfed: true, Unchecked: true, Configure: func(m int, c *node.Config) {
			c.Rows = garbledRows{&s.disks[m], func(k settle.Key) bool {
				return k.Level == settle.Process && k.Span == settle.Minute && time.Duration(k.Start)*time.Second == minute && k.ID == ident.Of(s.s.RegionName(0), s.s.Nodes[0].Name)
			}}
		}})
	s.until(s.midway(6))
	minute = s.ago(-3, time.Minute)
	s.until(s.Now() + 7*time.Minute)
	return s, func() sales {
		return s.salesOn(1, node.Ask{End: minute + time.Minute, Window: time.Minute, Once: true})
	}
}

func TestARowThatCannotBeReadIsOwedOnce(t *testing.T) {
	t.Parallel()
	_, read := withAnUnusableMinute(t)
	if r := read(); r.Window == nil || r.Final {
		t.Errorf("the minute has %v", r)
	} else if r.Window.Owed != 6 {
		t.Errorf("one node's minute owes %d node-epochs", r.Window.Owed)
	}
}

func TestForgetEndsTheWaitForARowThatCannotBeRead(t *testing.T) {
	t.Parallel()
	known.Bug(t, "`forget` does not end the wait for a row that cannot be read", "is still open", func(t *testing.T) {
		s, read := withAnUnusableMinute(t)
		s.Kill(0)
		s.until(s.Now() + time.Minute)
		testtool.Must(t, s.operate(1, s.s.Regions[0], 0, []string{s.s.Nodes[0].Name}))
		s.until(s.Now() + 5*time.Minute)
		if r := read(); r.Window == nil {
			known.Errorf(t, "the minute has %v", r)
		} else if !r.Final || r.Window.WrittenOff == 0 {
			t.Errorf("the minute is still open: %v", r)
		}
	})
}
