package faults

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/histogram"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

var ceilingDraws = flag.Int("ceilings", 1, "how many runs to draw of each shape of request at the ceilings")

// A shape returns the requests of one run, which are at or around some ceiling.
type shape func(r *rand.Rand) (requests [][]*summary.Batch)

func around(r *rand.Rand, ceiling int) int { return ceiling - 1 + r.IntN(3) }

func noise(r *rand.Rand, length int) string {
	text := make([]byte, length)
	for i := range text {
		text[i] = byte('a' + r.IntN(26))
	}
	return string(text)
}

// longLabels returns a set that no other is like, whose names and values take up to so many bytes.
func longLabels(r *rand.Rand, bytes int) summary.Labels {
	values := map[string]string{}
	for ; bytes > 1; bytes -= summary.MaxLabelValue {
		values[string(rune('a'+len(values)))] = noise(r, min(bytes, summary.MaxLabelValue)-1)
	}
	labels, err := summary.NewLabels(values)
	if err != nil {
		panic(err)
	}
	return labels
}

func countersNamed(prefix string, n int, amount uint64) map[string]uint64 {
	counters := map[string]uint64{}
	for i := range n {
		counters[fmt.Sprint(prefix, i)] = amount
	}
	return counters
}

var shapes = map[string]shape{
	"the same names": func(r *rand.Rand) (requests [][]*summary.Batch) {
		for _, n := range []int{summary.Counter.NodeLimit(), around(r, summary.Counter.NodeLimit()), summary.Counter.NodeLimit()} {
			requests = append(requests, []*summary.Batch{{Counters: countersNamed("m", n, 1+r.Uint64N(9))}})
		}
		return requests
	},
	"new names": func(r *rand.Rand) (requests [][]*summary.Batch) {
		for range 1 + summary.Counter.DatedLimit()/summary.Counter.NodeLimit() {
			prefix := noise(r, 1+r.IntN(summary.MaxName-4))
			requests = append(requests, []*summary.Batch{{Counters: countersNamed(prefix, summary.Counter.NodeLimit(), 1)}})
		}
		return requests
	},
	"long labels on many metrics": func(r *rand.Rand) [][]*summary.Batch {
		bytes, counters := summary.MaxLabelBytes-r.IntN(300), map[string]uint64{}
		for i := 0; len(counters) < summary.MetricShards; i++ {
			if name := fmt.Sprint("m", i); summary.ShardOf(name, summary.MetricShards) == len(counters) {
				counters[name] = 1
			}
		}
		var request []*summary.Batch
		for range 2_400_000 / bytes { // Each of the 16 metric shards has them all.
			request = append(request, &summary.Batch{Labels: longLabels(r, bytes), Counters: counters})
		}
		return [][]*summary.Batch{request}
	},
	"more labels than a row holds": func(r *rand.Rand) (requests [][]*summary.Batch) {
		metrics := 400 + r.IntN(500) // None is large by itself.
		for range 9 {
			var request []*summary.Batch
			for i := range 950 {
				request = append(request, &summary.Batch{Labels: longLabels(r, summary.MaxLabelBytes), Counters: map[string]uint64{fmt.Sprint("m", i%metrics): 1}})
			}
			requests = append(requests, request)
		}
		return requests
	},
	"the largest amounts": func(r *rand.Rand) (requests [][]*summary.Batch) {
		for range 4 {
			weighted := map[string][]summary.Observation{}
			for i := range around(r, summary.Distribution.NodeLimit()) {
				weighted[fmt.Sprint("d", i)] = []summary.Observation{{Value: math.MaxFloat64, Weight: summary.MaxObservations - 1}, {Value: -math.SmallestNonzeroFloat64, Weight: 1}}
			}
			requests = append(requests, []*summary.Batch{{Counters: countersNamed("m", 3, math.MaxInt64), Weighted: weighted}})
		}
		return requests
	},
	"the largest digests": func(r *rand.Rand) (requests [][]*summary.Batch) {
		for range 3 {
			values, members := make([]float64, 1+r.IntN(100_000)), make([]string, 1+r.IntN(50_000))
			for i := range values {
				values[i] = math.Ldexp(r.NormFloat64(), r.IntN(2000)-1000)
			}
			for i := range members {
				members[i] = noise(r, 8)
			}
			bounds := slices.Compact(slices.Sorted(slices.Values(values[:min(len(values), histogram.MaxBoundaries)])))
			buckets, _ := histogram.Explicit(bounds, slices.Repeat([]uint64{1}, len(bounds)+1)) // They rise.
			requests = append(requests, []*summary.Batch{{
				Labels: longLabels(r, r.IntN(summary.MaxLabelBytes)), Distributions: map[string][]float64{strings.Repeat("d", summary.MaxName): values},
				Histograms: map[string]summary.Bucketed{"h": {Histogram: buckets}}, Sets: map[string][]string{"s": members},
			}})
		}
		return requests
	},
}

// totals has the sum of each counter, and the number of readings of each distribution and histogram.
type totals map[summary.Key]*big.Int

func (t totals) note(request []*summary.Batch) {
	add := func(kind summary.Kind, name string, amount uint64) {
		key, sum := summary.Key{Kind: kind, Name: name}, new(big.Int).SetUint64(amount)
		if t[key] != nil {
			sum.Add(sum, t[key])
		}
		t[key] = sum
	}
	for _, b := range request {
		for name, amount := range b.Counters {
			add(summary.Counter, name, amount)
		}
		for name, values := range b.Distributions {
			add(summary.Distribution, name, uint64(len(values)))
		}
		for name, h := range b.Histograms {
			add(summary.Histogram, name, h.Histogram.Count())
		}
		for name, observations := range b.Weighted {
			for _, o := range observations {
				add(summary.Distribution, name, o.Weight)
			}
		}
	}
}

// offer sends a request until the node takes it or refuses it for a ceiling. As an agent does, it checks a dated one by itself first.
func (f *fleet) offer(machine int, request []*summary.Batch, at time.Duration) (isTaken bool) {
	f.t.Helper()
	for limit := f.Now() + time.Minute; f.Now() < limit; f.until(f.Now() + 100*ms) {
		var taken node.Outcome
		var err error
		if at != 0 {
			err = new(summary.Readings).Add(request...)
		}
		if err == nil {
			f.With(machine, func(n *node.Node, now clock.Time) {
				taken, err = n.Write(now, &node.Write{Write: own.Write{Batches: request}, At: at})
			})
		}
		if errors.Is(err, summary.ErrLimit) || errors.Is(err, summary.ErrOverflow) {
			return false
		}
		if testtool.Must(f.t, err); taken.Counted {
			f.until(f.Now() + ms)
			testtool.Must(f.t, taken.Ticket.Written.Err())
			return true
		}
	}
	f.t.Fatalf("#%d takes no request", machine)
	return false
}

// wantTotals reads some of the metrics in a window, which must be final.
func (f *fleet) wantTotals(machine int, ask node.Ask, want totals) {
	f.t.Helper()
	keys := slices.SortedFunc(maps.Keys(want), func(a, b summary.Key) int { return strings.Compare(a.Name, b.Name) })
	var sample []summary.Key
	for some := range slices.Chunk(keys, 1+len(keys)/40) {
		sample, ask.Metrics = append(sample, some[0]), append(ask.Metrics, some[0].Name)
	}
	ask.Labels, ask.Once = []string{"none"}, true
	got := shops{fleet: f}.salesOn(machine, ask)
	if got.err != nil || !got.Final {
		f.t.Errorf("the window of %v is %v", ask.Window, got)
	}
	for _, key := range sample {
		m, _ := got.Figures.Metric(key.Kind, key.Name)
		if m == nil {
			f.t.Fatalf("the window of %v lacks %v", ask.Window, key)
		}
		total := new(big.Int).SetUint64(m.Count())
		if key.Kind == summary.Counter {
			total = m.Total()
		}
		if total.Cmp(want[key]) != 0 {
			f.t.Fatalf("the window of %v has %v of %v, and %v were confirmed", ask.Window, total, key, want[key])
		}
	}
}

// Each run draws the length of epochs, how its writer ends, and whether its requests have no date or are spread over some past time.
func TestWhateverIsConfirmedAtTheCeilingsIsKept(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	datings := []struct {
		name      string
		ago, span time.Duration
	}{{"undated", 0, 0}, {"in a past minute", 10 * time.Minute, time.Minute}, {"in an old hour", 10 * time.Hour, time.Hour}}
	for i, name := range slices.Sorted(maps.Keys(shapes)) {
		for draw := range *ceilingDraws * len(datings) {
			dating, r := datings[draw%len(datings)], rand.New(rand.NewPCG(*seed, uint64(i<<16+draw)))
			epoch := []time.Duration{time.Second, 2 * time.Second, 10 * time.Second, time.Minute}[(i+draw+int(*seed))%4]
			ending := []string{"no fault", "a crash", "a stop"}[(i+draw+draw/len(datings))%3]
			t.Run(fmt.Sprintf("%s, %s, epochs of %v, %s", name, dating.name, epoch, ending), func(t *testing.T) {
				f := startWith(t, inRegions(t, scenario.Options{Epoch: epoch}, 3), sim.Options{Unfed: true, Unchecked: true})
				wall := func() time.Duration { return f.Open(f.Base()) + f.Now() }
				f.until(f.midway(3) + 2*time.Minute)
				first, span := (wall() - dating.ago).Truncate(max(dating.span, time.Minute)), dating.span
				want, requests := totals{}, shapes[name](r)
				for nth, request := range requests {
					var at time.Duration
					if dating.ago > 0 {
						at = first + (span-time.Second)*time.Duration(nth)/time.Duration(max(len(requests)-1, 1))
					} else if nth > 0 && r.IntN(3) == 0 {
						f.until(f.Now() + epoch)
					}
					if f.offer(0, request, at) {
						want.note(request)
					}
				}
				if len(want) == 0 {
					t.Fatal("every request was refused")
				}
				if dating.ago == 0 {
					span = wall().Truncate(time.Minute) + time.Minute - first
				}
				switch ending {
				case "a crash":
					f.restart(0, scenario.SameDisk)
				case "a stop":
					f.Stop(0)
					if f.until(f.Now() + node.StopLimit + time.Second); f.Running(0) {
						t.Fatal("the stop has not ended")
					}
					f.Start(0, scenario.SameDisk)
				}
				f.until(f.Now() + 5*time.Minute)
				f.wantTotals(1, node.Ask{End: first + span, Window: span}, want)
				if epoch >= 10*time.Second { // Its hour is added up.
					end := (first + span - 1).Truncate(time.Hour) + time.Hour
					f.until(f.Now() + 80*time.Minute)
					f.wantTotals(2, node.Ask{End: end, Window: end - first.Truncate(time.Hour)}, want)
				}
			})
		}
	}
}
