package check

import (
	"cmp"
	"math"
	"math/big"
	"slices"
	"sort"

	"peerstat/lab/scenario"
)

// readings is what was written in one epoch, by metric.
type readings struct {
	*epochCheck
	// Gauges and distributions are sorted by value.
	gauges, distributions [][]reading[float64]
	counters              [][]reading[uint64]
}

type reading[T any] struct {
	process int
	value   T
}

// gatherReadings takes the writes that were accepted for this epoch while it was
// truly open. An answer that holds any other is wrong.
func (e *epochCheck) gatherReadings() *readings {
	r := &readings{
		epochCheck: e, gauges: make([][]reading[float64], len(e.s.Gauges)),
		distributions: make([][]reading[float64], len(e.s.Distributions)), counters: make([][]reading[uint64], len(e.s.Counters)),
	}
	for i, p := range e.rec.Processes {
		if !e.confirmed(i) {
			continue
		}
		for m := range r.gauges {
			if v, ok := e.s.Gauge(p.Node, e.epoch, m); ok {
				r.gauges[m] = append(r.gauges[m], reading[float64]{i, v})
			}
		}
		for m := range r.distributions {
			for _, v := range e.s.Observations(p.Node, e.epoch, m) {
				r.distributions[m] = append(r.distributions[m], reading[float64]{i, v})
			}
		}
		for m := range r.counters {
			if v, ok := e.s.Counter(p.Node, e.epoch, m); ok {
				r.counters[m] = append(r.counters[m], reading[uint64]{i, v})
			}
		}
	}
	for _, all := range slices.Concat(r.gauges, r.distributions) {
		slices.SortFunc(all, func(a, b reading[float64]) int { return cmp.Compare(a.value, b.value) })
	}
	return r
}

// confirmed reports whether the process said that it would count what was written for this epoch.
func (e *epochCheck) confirmed(process int) bool {
	return e.ran(process) && slices.Contains(e.rec.Processes[process].Writes, Write{For: e.epoch, Epoch: e.epoch, Counted: true})
}

// truth is the right answer for one set of processes.
type truth struct {
	counted               int
	regions               map[string]int
	gauges, distributions map[string]sample
	counters              map[string]Counter
	clients               clients
}

// sample is one gauge's readings, or one distribution's.
type sample struct {
	sorted []float64
	// lost is what rounding has taken from sum, by Neumaier's method. size is the sum of the absolute values.
	sum, lost, size float64
}

func (r *readings) truthOf(members set) *truth {
	t := &truth{counted: members.size(), regions: map[string]int{}, counters: map[string]Counter{}, clients: r.clientsOf(members)}
	t.gauges, t.distributions = samples(r.s.Gauges, r.gauges, members), samples(r.s.Distributions, r.distributions, members)
	for i := range members.all() {
		t.regions[r.s.RegionName(r.rec.Processes[i].Node)]++
	}
	for m, name := range r.s.Counters {
		c, term := Counter{Sum: new(big.Int)}, new(big.Int)
		for _, rd := range r.counters[m] {
			if members.has(rd.process) {
				c.Count++
				c.Sum.Add(c.Sum, term.SetUint64(rd.value))
			}
		}
		t.counters[name] = c
	}
	if r.s.LoadEvery > 0 {
		nodes, sum := 0, uint64(0)
		for i := range members.all() {
			if n := r.rec.Processes[i].Load[r.epoch]; n > 0 {
				nodes, sum = nodes+1, sum+n
			}
		}
		t.counters[scenario.LoadCounter] = Counter{nodes, new(big.Int).SetUint64(sum)}
	}
	return t
}

// samples picks the members' readings out of each metric's.
func samples(names []string, all [][]reading[float64], members set) map[string]sample {
	picked := make(map[string]sample, len(names))
	for m, name := range names {
		picked[name] = sampleOf(all[m], members)
	}
	return picked
}

func sampleOf(sorted []reading[float64], members set) sample {
	g := sample{sorted: make([]float64, 0, len(sorted))}
	for _, rd := range sorted {
		if members.has(rd.process) {
			g.add(rd.value)
		}
	}
	return g
}

// add adds a reading, which is no lower than any so far.
func (g *sample) add(value float64) {
	g.sorted = append(g.sorted, value)
	g.size += math.Abs(value)
	large, small := g.sum, value
	if math.Abs(large) < math.Abs(small) {
		large, small = small, large
	}
	g.sum = large + small
	g.lost += large - g.sum + small
}

// total is the exact sum but for one rounding.
func (g sample) total() float64 { return g.sum + g.lost }

// rankError returns the least e for which value is the q quantile within e.
func (g sample) rankError(q, value float64) float64 {
	if math.IsNaN(value) {
		return 1
	}
	n := float64(len(g.sorted))
	below := sort.SearchFloat64s(g.sorted, value)
	atOrBelow := sort.Search(len(g.sorted), func(i int) bool { return g.sorted[i] > value })
	return max(float64(below)/n-q, q-float64(atOrBelow)/n, 0)
}

// bounds returns the lowest and highest values that are exactly the q quantile.
func (g sample) bounds(q float64) (low, high float64) {
	const fuzz = 1e-9 // q×n is a whole number more often than floating point shows
	rank, last := q*float64(len(g.sorted)), len(g.sorted)-1
	return g.sorted[max(int(math.Ceil(rank-fuzz))-1, 0)], g.sorted[min(int(rank+fuzz), last)]
}

// figures returns the truth in the form of an answer.
func (t *truth) figures() *Figures {
	f := &Figures{Counted: t.counted, Regions: t.regions, Gauges: map[string]Gauge{}, Counters: t.counters}
	for name, g := range t.gauges {
		n := len(g.sorted)
		if n == 0 {
			continue
		}
		out := Gauge{Count: n, Sum: g.total(), Mean: g.total() / float64(n), Min: g.sorted[0], Max: g.sorted[n-1]}
		for _, q := range Quantiles() {
			low, high := g.bounds(q)
			out.Quantiles = append(out.Quantiles, Quantile{Q: q, Value: low, Low: low, High: high})
		}
		f.Gauges[name] = out
	}
	return f
}

// near reports whether v is within 1% of some reading.
func (g sample) near(v float64) bool {
	i := sort.SearchFloat64s(g.sorted, v)
	return slices.ContainsFunc(g.sorted[max(i-1, 0):min(i+1, len(g.sorted))], func(reading float64) bool {
		return 100*math.Abs(v-reading) <= math.Abs(reading)
	})
}
