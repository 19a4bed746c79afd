package faults

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func oneOf[T any](dice *rand.Rand, list ...T) T { return list[dice.IntN(len(list))] }

// churn is a workload whose names come and go across the headline's limits.
type churn struct {
	dice *rand.Rand
	// names is how many there are of each kind, from offset on. A share of them have labels, and a counter up to series.
	names          [3]int
	labelledShare  float64
	series, offset int
}

func (c *churn) change(epoch int64) {
	d := c.dice
	c.names = [3]int{oneOf(d, 5, 5, 100, 170, 400), oneOf(d, 3, 3, 40), oneOf(d, 2, 2, 30)}
	c.labelledShare, c.series, c.offset = oneOf(d, 0, 0, .02, .3), oneOf(d, 1, 3, 60), oneOf(d, 0, 0, 0, 100, 1000+int(epoch)*7)
}

// batches returns one node's readings of an epoch.
func (c *churn) batches() (batches []*summary.Batch) {
	for kind, names := range c.names {
		for i := range names {
			if c.dice.Float64() < .3 {
				continue
			}
			name, series := fmt.Sprint("m", i+c.offset*min(i/3, 1)), 0
			if c.dice.Float64() < c.labelledShare {
				series = 1 + c.dice.IntN([]int{c.series, 2, 2}[kind])
			}
			for j := range max(series, 1) {
				b := new(summary.Batch)
				if series > 0 {
					b.Labels, _ = summary.NewLabels(map[string]string{"t": fmt.Sprint("t", j*3+c.dice.IntN(3))})
				}
				switch v := 1 + c.dice.IntN(1_000_000); kind {
				case 0:
					b.Counters = map[string]uint64{name: uint64(v)}
				case 1:
					b.Gauges = map[string]float64{name: float64(v)}
				default:
					b.Distributions = map[string][]float64{name: {float64(v)}}
				}
				batches = append(batches, b)
			}
		}
	}
	return batches
}

// A read fails unless its regions add up. Two sums of the same nodes leave different metrics out in about one fleet in a hundred.
func TestRegionsAddUpWhileNamesChurn(t *testing.T) {
	testtool.Long(t)
	seeds := map[string]uint64{"one cut covers another piece's metric": 76, "and within an epoch": 89, "two sums": 94, "two sums again": 175}
	each(t, seeds, func(t *testing.T, seed uint64) {
		const first, last = 5, 22
		dice := rand.New(rand.NewPCG(seed, 5))
		o := scenario.Options{Seed: seed, Epoch: 3 * time.Second, Warmup: 4, Day: oneOf(dice, scenario.Ordinary, scenario.Lossy)}
		f := startWith(t, inRegions(t, o, oneOf(dice, []int{2, 2, 2}, []int{3, 2, 1})...), sim.Options{Unfed: true})
		load, longestPause := churn{dice: dice}, oneOf(dice, 0, 700, 1750)
		for epoch := int64(first); epoch <= last; epoch++ {
			f.until(f.midway(epoch))
			if epoch == first || dice.Float64() < .35 {
				load.change(epoch)
			}
			for _, m := range f.all {
				f.With(m, func(n *node.Node, now clock.Time) {
					if _, err := n.Record(now, nil, load.batches()...); err != nil {
						t.Fatal(err)
					}
				})
			}
			if longestPause > 0 && dice.IntN(2) == 0 {
				m := oneOf(dice, f.all...)
				f.until(f.Close(epoch) + time.Duration(dice.IntN(300)-200)*ms)
				f.Pause(m)
				f.until(f.Now() + time.Duration(dice.IntN(longestPause))*ms)
				f.Resume(m)
			}
		}
		f.until(f.Deadline(last + 1))
		for epoch := int64(first); epoch <= last; epoch++ {
			for _, epochs := range []time.Duration{0, 2, 5} {
				f.ask(oneOf(dice, f.all...), node.Ask{Epoch: new(f.Base() + epoch), Window: epochs * f.Length, ByRegion: true})
			}
		}
	})
}
