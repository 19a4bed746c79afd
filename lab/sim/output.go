package sim

import (
	"math"
	"strings"
	"sync"

	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
	"peerstat/lab/check"
)

// Answer is for node.Output.
func (m *machine) Answer(a node.Answer) {
	w := m.shard.world
	m.life.Answers = append(m.life.Answers, check.Answer{
		At: m.shard.now, Epoch: a.Epoch - w.base, Status: check.Status(a.Status.String()),
		Expected: a.Expected, UnreachedSeeds: len(a.UnreachedSeeds) > 0, Final: a.Final, Figures: w.figures.of(a.Total),
		LacksNewcomers: strings.HasPrefix(a.Doubt, node.DoubtNewcomers),
	})
	m.hasConverged = m.hasConverged || a.Status == node.Converged
}

// Problem is for node.Output.
func (m *machine) Problem(p node.Problem) { m.problems = append(m.problems, p) }

// figuresCache decodes each distinct total once, by its digest.
type figuresCache struct{ byDigest sync.Map }

func (c *figuresCache) of(t *total.Total) *check.Figures {
	if t == nil {
		return nil
	}
	f, known := c.byDigest.Load(t.Digest)
	if !known {
		f, _ = c.byDigest.LoadOrStore(t.Digest, figuresOf(t))
	}
	return f.(*check.Figures)
}

func figuresOf(t *total.Total) *check.Figures {
	f := &check.Figures{
		Counted: t.Counted, Fingerprint: t.Fingerprint,
		Gauges: map[string]check.Gauge{}, Counters: map[string]check.Counter{}, Distributions: map[string]check.Gauge{},
	}
	// The averaging engines know no counts by region, and give one row named "*".
	if regions := t.Listed(); len(regions) > 0 && regions[0].Name != "*" {
		f.Regions, f.Abridged = make(map[string]int, len(regions)), t.IsAbridged()
		for _, r := range regions {
			f.Regions[r.Name] = r.Counted
		}
	}
	for _, m := range t.Summary().Metrics {
		switch m.Kind {
		case summary.Counter:
			f.Counters[m.Name] = check.Counter{Count: m.Nodes, Sum: m.Total()}
		case summary.Gauge:
			f.Gauges[m.Name] = gaugeOf(&m)
		case summary.Distribution:
			d := gaugeOf(&m)
			d.Incomplete = m.Incomplete
			f.Distributions[m.Name] = d
		case summary.Set:
			f.Clients = distinctOf(&m)
		}
	}
	return f
}

// spread is a metric or one of its groups.
type spread interface {
	Count() uint64
	Sum() float64
	Mean() float64
	Min() float64
	Max() float64
	Quantile(q float64) summary.Quantile
}

func gaugeOf(m spread) check.Gauge {
	g := check.Gauge{Count: int(m.Count()), Sum: m.Sum(), Mean: m.Mean(), Min: m.Min(), Max: m.Max()}
	for _, q := range check.Quantiles() {
		got := m.Quantile(q)
		if !got.HasValue {
			got.Value = math.NaN()
		}
		g.Quantiles = append(g.Quantiles, check.Quantile{Q: q, Value: got.Value, RankError: got.RankError, Low: got.Low, High: got.High})
	}
	return g
}
