package recorder

import (
	"fmt"
	"hash/maphash"
	"slices"
	"sync"

	"peerstat/api"
)

type kind uint8

const (
	counter kind = iota
	gauge
	distribution
	set
)

// metric is one declaration. Its series are told apart by their keys.
type metric struct {
	kind    kind
	name    string
	labels  []string
	stripes *stripes
	// whole is the prefix with no values.
	whole *prefix
	// seed keeps the hashes of equal keys in different metrics apart.
	seed maphash.Seed

	// mu guards levels, the present value of each of a gauge's series.
	mu     sync.Mutex
	levels map[string]*float64

	// recent is the key of a series that has been sent. Only the goroutine that flushes uses it.
	recent string
}

// declare returns the metric of this kind and name. Other labels than before are a bug in the program.
func (r *Recorder) declare(k kind, name string, labels []string) *metric {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range r.metrics {
		if m.kind != k || m.name != name {
			continue
		}
		if !slices.Equal(m.labels, labels) {
			panic(fmt.Sprintf("recorder: %q is declared with the labels %q and %q", name, m.labels, labels))
		}
		return m
	}
	m := &metric{
		kind: k, name: name, labels: slices.Clone(labels), stripes: &r.stripes, seed: maphash.MakeSeed(),
		levels: map[string]*float64{}, recent: string(appendKey(nil, make([]string, len(labels)))),
	}
	m.whole, r.metrics = prefix{metric: m}.with(nil), append(r.metrics, m)
	return m
}

// endEpoch adds what is due once an epoch: a gauge's values, and for an idle counter or set a zero, which keeps the node in its coverage.
func (m *metric) endEpoch(g *readings) {
	if (m.kind == counter || m.kind == set) && len(g.series) == 0 {
		g.of([]byte(m.recent))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for key, level := range m.levels {
		g.of([]byte(key)).values = []float64{*level}
	}
}

func namesOf(metrics ...*metric) (names api.Names) {
	for _, m := range metrics {
		list := [...]*[]string{counter: &names.Counters, gauge: &names.Gauges, distribution: &names.Distributions, set: &names.Sets}[m.kind]
		*list = append(*list, m.name)
	}
	return names
}

func (m *metric) hashOf(key []byte) uint32 { return uint32(maphash.Bytes(m.seed, key)) }

// prefix is a metric with the values of its first labels, as a key.
type prefix struct {
	*metric
	key  []byte
	hash uint32
}

func (p prefix) with(values []string) *prefix {
	p.key = appendKey(slices.Clip(p.key), values)
	p.hash = p.hashOf(p.key)
	return &p
}

// Counter adds up whole numbers. The fleet's answer has each epoch's exact total.
type Counter struct{ m *prefix }

// Counter declares a counter and the names of its labels. Keep the result, since that is quicker than declaring it again.
func (r *Recorder) Counter(name string, labels ...string) Counter {
	return Counter{r.declare(counter, name, labels).whole}
}

// With returns the counter with the values of its first labels given. One that has them all is quicker to add to, so keep it.
func (c Counter) With(values ...string) Counter { return Counter{c.m.with(values)} }

// Add adds n to the series that has these values, one for each label.
func (c Counter) Add(n uint64, values ...string) {
	s := c.m.stripes.lock()
	if i, ok := s.table.find(c.m, values); ok {
		s.table.cells[i].count = plus(s.table.cells[i].count, n)
	}
	c.m.stripes.unlock(s)
}

// Distribution takes observations, such as each request's duration. The fleet's answer has their quantiles.
type Distribution struct{ m *prefix }

// Distribution declares a distribution and the names of its labels.
func (r *Recorder) Distribution(name string, labels ...string) Distribution {
	return Distribution{r.declare(distribution, name, labels).whole}
}

// With is as Counter.With.
func (d Distribution) With(values ...string) Distribution { return Distribution{d.m.with(values)} }

// Observe adds a finite number to the series that has these values. Equal numbers are sent once, so rounded ones cost less.
func (d Distribution) Observe(v float64, values ...string) {
	s := d.m.stripes.lock()
	if i, ok := s.table.find(d.m, values); ok {
		s.table.cells[i].count++
		s.table.observations = append(s.table.observations, observation{i, v})
	}
	d.m.stripes.unlock(s)
}

// Set takes members, such as clients' ids. The fleet's answer estimates how many distinct ones there were.
type Set struct{ m *prefix }

// Set declares a set and the names of its labels.
func (r *Recorder) Set(name string, labels ...string) Set {
	return Set{r.declare(set, name, labels).whole}
}

// Add puts a member, which is UTF-8, in the series that has these values.
func (u Set) Add(member string, values ...string) {
	s := u.m.stripes.lock()
	s.table.find(u.m, values, member)
	u.m.stripes.unlock(s)
}

// Gauge holds a number for each series, and reports it in every epoch until the series is deleted.
type Gauge struct{ m *metric }

// Gauge declares a gauge and the names of its labels. If several processes of a node set it, one label must tell them apart.
func (r *Recorder) Gauge(name string, labels ...string) Gauge {
	return Gauge{r.declare(gauge, name, labels)}
}

// Set gives a finite number to the series that has these values.
func (g Gauge) Set(v float64, values ...string) {
	g.m.mu.Lock()
	defer g.m.mu.Unlock()
	*g.level(values) = v
}

// Add changes the number of the series that has these values. A new series starts at 0.
func (g Gauge) Add(change float64, values ...string) {
	g.m.mu.Lock()
	defer g.m.mu.Unlock()
	*g.level(values) += change
}

// Delete ends the series that has these values.
func (g Gauge) Delete(values ...string) {
	g.m.mu.Lock()
	defer g.m.mu.Unlock()
	delete(g.m.levels, string(appendKey(nil, values)))
}

func (g Gauge) level(values []string) *float64 {
	key := appendKey(make([]byte, 0, 256), values)
	level := g.m.levels[string(key)]
	if level == nil {
		level = new(float64)
		g.m.levels[string(key)] = level
	}
	return level
}
