package faults

import (
	"encoding/hex"
	"errors"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/past"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

const oneQuarter = 15 * time.Minute

// tills are shops whose epochs last a minute, with a ledger of what they have sold in each.
type tills struct {
	shops
	disks []settle.Memory
	sold  map[time.Duration]float64
	// opening is the start of the first whole hour, counted from 1970.
	opening time.Duration
}

func openTills(t *testing.T) *tills {
	s := &tills{disks: make([]settle.Memory, 4), sold: map[time.Duration]float64{}}
	s.byShop, s.fleet = true, startWith(t, inRegions(t, scenario.Options{Epoch: time.Minute, Epochs: 900}, 2, 2),
		sim.Options{Unfed: true, Unchecked: true, Configure: func(m int, c *node.Config) { c.Rows = &s.disks[m] }})
	s.opening = s.Open(s.Base()+3).Truncate(time.Hour) + time.Hour
	s.until(s.midway(s.At(s.opening) - s.Base() - 1))
	return s
}

// trade has some machines sell another amount in each minute, and note a latency.
func (s *tills) trade(d time.Duration, machines ...int) {
	for range d / time.Minute {
		epoch := s.At(s.Now()) + 1
		s.until(s.midway(epoch))
		s.sell(uint64(1+epoch%97), false, machines...)
		s.sold[s.Open(s.Base()+epoch)] += float64(len(machines)) * float64(1+epoch%97)
		s.With(machines[0], func(n *node.Node, now clock.Time) {
			_, err := n.Write(now, &node.Write{Write: own.Write{Batches: []*summary.Batch{{Distributions: map[string][]float64{"wait": {1}}}}}})
			testtool.Must(s.t, err)
		})
	}
}

// backdate has a machine sell in a minute that is some time after the opening.
func (s *tills) backdate(machine int, after time.Duration, amount uint64) {
	s.first = s.At(s.opening+after) - s.Base()
	s.sell(amount, true, machine)
	s.sold[s.opening+after] += float64(amount)
}

func (s *tills) between(from, to time.Duration) (ask node.Ask, sum float64) {
	for minute := from; minute < to; minute += time.Minute {
		sum += s.sold[s.opening+minute]
	}
	return node.Ask{End: s.opening + to, Window: to - from, Cuts: true, Once: true}, sum
}

// wantQuarters demands exact and final counters of every run of quarter-hours up to some time after the opening.
func (s *tills) wantQuarters(until time.Duration, countersOnly bool) {
	s.t.Helper()
	for from := time.Duration(0); from < until; from += oneQuarter {
		for to := from + oneQuarter; to <= until; to += oneQuarter {
			ask, sum := s.between(from, to)
			machine := int((from+to)/oneQuarter) % len(s.all)
			r, isCut := s.salesOn(machine, ask), countersOnly && (from%time.Hour != 0 || to%time.Hour != 0)
			wait, _ := r.Figures.Metric(summary.Distribution, "wait")
			if r.err != nil || !r.Final || r.Status != node.Converged || r.Window.Epochs != int((to-from)/time.Minute) || r.Window.CountersOnly != isCut || (wait == nil) != isCut {
				s.t.Fatalf("from %v to %v #%d has %v and %+v; want a final %v", from, to, machine, r, r.Window, sum)
			}
			s.wantEach(machine, ask, sum)
		}
	}
}

// One node is cut off for all of the two hours and until their minutes have expired. Others date writes to them, before and after that.
func TestCountersAreExactByTheQuarterHourThroughACutAndBackfills(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := openTills(t)
	s.trade(20*time.Minute, s.all...)
	heal := s.Cut(scenario.Nodes(3))
	s.trade(100*time.Minute, s.all...)
	s.backdate(0, 14*time.Minute, 1000)
	s.backdate(1, 75*time.Minute, 2000)
	s.until(s.Now() + settle.MinutesFor + 20*time.Minute)

	ask, sum := s.between(0, oneQuarter)
	s.wantFinal(0, ask, sum)
	ask, sum = s.between(oneQuarter, 90*time.Minute)
	if r := s.salesOn(0, ask); r.err != nil || r.Final || r.Window.Owed == 0 || r.least >= sum {
		t.Errorf("inside the cut the window has %v, of %v", r, sum)
	}
	heal()
	for i, minute := range []time.Duration{0, 29, 30, 59, 60, 119} {
		s.backdate(i%2, minute*time.Minute, 10_000<<i)
	}
	s.Kill(1) // Its row is made again from its log.
	s.Start(1, scenario.SameDisk)
	s.until(s.Now() + 8*time.Minute)
	s.wantQuarters(2*time.Hour, true)
	s.until(s.Now() + 2*time.Hour) // The bookings have been rolled into one.
	s.wantQuarters(2*time.Hour, true)

	ask, _ = s.between(oneQuarter, 2*time.Hour)
	if ask.Metrics = []string{"c0", "wait"}; !errors.Is(s.salesOn(0, ask).err, past.ErrCut) {
		t.Errorf("a distribution of part of an hour gives %v", s.salesOn(0, ask))
	}
}

func TestQuarterHoursComeFromMinutesUntilThoseAreEvicted(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := openTills(t)
	s.trade(65*time.Minute, s.all...)
	s.wantQuarters(time.Hour, false)
	for m := range s.disks {
		s.disks[m].Ceiling = s.disks[m].Capacity() + s.disks[m].Excess()
	}
	s.trade(140*time.Minute, s.all...)
	s.wantQuarters(time.Hour, true)
	ask, sum := s.between(oneQuarter, 200*time.Minute)
	s.wantFinal(0, ask, sum)
}

// ac96335f made this row of a backfill. Its counter has 7 in the hour's first quarter, and 7 in the third.
const hourOfLastRelease = "0e000003667261000010020200000017f4c1d3ab01fc050080800202bc018080020100808002021017080105036f6c64010e050003000001"

func TestAnHourOfTheLastReleaseIsReadWholeAndNotCut(t *testing.T) {
	t.Parallel()
	const hour = 1_799_906_400 * time.Second
	encoded, err := hex.DecodeString(hourOfLastRelease)
	testtool.Must(t, err)
	disks := make([]settle.Memory, 2)
	key := settle.Key{Source: settle.Source{ID: ident.Of("fra", "x")}, Period: settle.Period{Start: int64(hour / time.Second), Span: settle.Hour}}
	disks[0].Put(settle.Row{Key: key, Weight: 2, Body: encoded})
	s := openShops(t, func(m int, c *node.Config) { c.Rows = &disks[m] }, 2)
	s.until(s.Now() + 3*time.Minute)
	r := s.salesOn(1, node.Ask{End: hour + 5*oneQuarter, Window: 6 * oneQuarter, Cuts: true, Once: true})
	if m, _ := r.Figures.Metric(summary.Counter, "old"); m == nil || m.Sum() != 14 {
		t.Errorf("a window around the hour has %v and %+v", r, m)
	}
	r = s.salesOn(1, node.Ask{End: hour + time.Hour, Window: 2 * oneQuarter, Cuts: true, Once: true})
	if !errors.Is(r.err, past.ErrCut) || !strings.Contains(r.err.Error(), "earlier release") {
		t.Errorf("half of the hour gives %v", r)
	}
}
