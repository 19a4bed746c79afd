package faults

import (
	"errors"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/past"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// importers is a new fleet that takes dated writes, with a ledger of its orders.
type importers struct {
	shops
	disks  []settle.Memory
	orders map[time.Duration]float64
}

func openImporters(t *testing.T, epoch time.Duration) *importers {
	s := &importers{disks: make([]settle.Memory, 4), orders: map[time.Duration]float64{}}
	s.fleet = startWith(t, inRegions(t, scenario.Options{Epoch: epoch, Epochs: 900}, 2, 2),
		sim.Options{Unfed: true, Unchecked: true, Configure: func(m int, c *node.Config) { c.Rows = &s.disks[m] }})
	s.until(s.midway(6))
	return s
}

// ago returns the start of an hour or a day, counted from 1970.
func (s *importers) ago(n, span time.Duration) time.Duration {
	return s.Open(s.Base()).Truncate(span) - n*span
}

func (s *importers) record(machine int, metric string, at time.Duration, amount uint64) {
	s.With(machine, func(n *node.Node, now clock.Time) {
		w := &node.Write{At: at, Write: own.Write{Batches: []*summary.Batch{{Counters: map[string]uint64{metric: amount}}}}}
		if receipt, err := n.Write(now, w); err != nil || !receipt.Counted {
			s.t.Fatalf("#%d gives %+v (%v)", machine, receipt, err)
		}
	})
	if metric == "orders" {
		s.orders[at] += float64(amount)
	}
}

// evict takes some rows from every disk, and restarts the fleet, so that no node knows of that.
func (s *importers) evict(goes func(settle.Key) bool) {
	for _, m := range s.all {
		s.Kill(m)
		for key := range s.disks[m].All() {
			if goes(key) {
				s.disks[m].Delete(key)
			}
		}
	}
	for _, m := range s.all {
		s.Start(m, scenario.SameDisk)
	}
	s.until(s.Now() + 3*time.Minute)
}

// read returns the orders of a window, and those that it should have.
func (s *importers) read(from, to time.Duration, ask node.Ask) (r sales, got, want float64) {
	ask.End, ask.Window, ask.Metrics, ask.Once = to, to-from, []string{"orders"}, true
	r = s.salesOn(int(from/time.Minute)%len(s.all), ask)
	if m, _ := r.Figures.Metric(summary.Counter, "orders"); m != nil {
		got = m.Sum()
	}
	for at, amount := range s.orders {
		if from <= at && at < to {
			want += amount
		}
	}
	return r, got, want
}

func TestAWindowOfEvictedMinutesIsExactOrRefused(t *testing.T) {
	for name, c := range map[string]struct{ goneFrom, goneTo time.Duration }{
		"none":                     {},
		"the oldest":               {0, 20 * time.Minute},
		"all":                      {0, time.Hour},
		"one that was never given": {37 * time.Minute, 38 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := openImporters(t, 10*time.Second)
			hour := s.ago(3, time.Hour)
			for i := range 12 {
				s.record(i%4, "orders", hour+time.Duration(5*i+2)*time.Minute, 1<<i)
				s.record(i%4, "refunds", hour+time.Duration(5*i+4)*time.Minute, 1) // So each hour outweighs its minutes of orders.
			}
			s.until(s.Now() + 3*time.Minute)
			s.evict(func(k settle.Key) bool {
				at := time.Duration(k.Start)*time.Second - hour
				return k.Span == settle.Minute && c.goneFrom <= at && at < c.goneTo
			})
			bounds := []time.Duration{0, 10, 15, 30, 35, 45, 50, 60}
			for i, from := range bounds {
				for _, to := range bounds[i+1:] {
					for _, ask := range []node.Ask{{Cuts: true}, {Cuts: true, ByRegion: true}, {}, {ByRegion: true}} {
						r, got, want := s.read(hour+from*time.Minute, hour+to*time.Minute, ask)
						switch mustHave := c.goneTo == 0 || to-from == 60 || ask.Cuts && from%15+to%15 == 0; {
						case r.err == nil && r.Final && got == want:
						case mustHave, ask.Cuts && !errors.Is(r.err, past.ErrCut), r.err == nil && r.Final:
							t.Errorf("minutes %d to %d with %+v have %v of %v: %v", from, to, ask, got, want, r)
						}
					}
				}
			}
		})
	}
}

func TestADayWhoseHoursAreEvictedIsNotCut(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := openImporters(t, 10*time.Second)
	day := s.ago(3, 24*time.Hour)
	s.record(0, "orders", day+7*time.Hour, 1)
	s.record(1, "orders", day+20*time.Hour, 10)
	s.until(s.Now() + 3*time.Minute + time.Hour) // Days are made once the hour of the booking has ended.
	s.evict(func(k settle.Key) bool {
		return k.Span == settle.Hour && time.Duration(k.Start)*time.Second == day+7*time.Hour
	})
	if r, got, want := s.read(day+5*time.Hour+30*time.Minute, day+24*time.Hour, node.Ask{Cuts: true}); !errors.Is(r.err, past.ErrCut) {
		t.Errorf("a part of the day has %v of %v: %v", got, want, r)
	}
	if r, got, want := s.read(day-30*time.Minute, day+24*time.Hour, node.Ask{Cuts: true}); got != want {
		t.Errorf("all of it has %v of %v: %v", got, want, r)
	}
}

func TestADatedWriteIsInTheWindowsOfItsDateAtAnyEpochLength(t *testing.T) {
	for epoch, unit := range map[time.Duration]time.Duration{7 * time.Second: time.Minute, 59 * time.Second: time.Minute, 7 * time.Minute: oneQuarter} {
		t.Run(epoch.String(), func(t *testing.T) {
			t.Parallel()
			s := openImporters(t, epoch)
			bounds := []time.Duration{s.ago(2, time.Hour) + unit, s.ago(2, 24*time.Hour), s.ago(3, 24*time.Hour)}
			for i, at := range bounds {
				s.record(0, "orders", at, 1<<(2*i))
				s.record(1, "orders", at-time.Millisecond, 2<<(2*i))
			}
			s.until(s.Now() + 3*time.Minute + 3*epoch)
			for i, at := range bounds {
				length := []time.Duration{unit, oneQuarter, 24 * time.Hour}[i]
				for _, from := range []time.Duration{at - length, at} {
					if r, got, want := s.read(from, from+length, node.Ask{Cuts: true}); got != want {
						t.Errorf("%v from %v have %v of %v: %v", length, time.Unix(0, int64(from)).UTC(), got, want, r)
					}
				}
			}
		})
	}
}

func TestADatedWriteDoesNotMakeEvictedMinutesPassForKept(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := openImporters(t, time.Minute)
	hour := s.ago(-2, time.Hour)
	s.until(hour + 2*time.Hour - s.Open(s.Base()))
	s.evict(func(k settle.Key) bool {
		return k.Span <= settle.Minute && time.Duration(k.Start)*time.Second < hour+12*time.Minute
	})
	s.record(0, "orders", hour+time.Minute, 1)
	s.until(s.Now() + 3*time.Minute)
	if r, _, _ := s.read(hour+10*time.Minute, hour+time.Hour, node.Ask{Cuts: true}); !errors.Is(r.err, past.ErrCut) {
		t.Errorf("a window that starts in them has %v", r)
	}
}
