package scenario

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"
)

// Catalogue is the labelled series that a fleet reports beside its plain metrics.
type Catalogue struct {
	Metrics []Metric
	Series  []Series
	// Labels are the names of all labels. The first has by far the most values.
	Labels []string
	// Readers are the machines that watch every series.
	Readers []int
	SeriesOptions

	pools []pool
}

// SeriesOptions size a Catalogue.
type SeriesOptions struct {
	// CounterSeries is how many there are, beside a twentieth as many distribution series.
	CounterSeries int
	// PerNode is the other way to ask for series: each node writes so many counter series an epoch, of 50 times
	// as many. There are no distributions, and only a few readers.
	PerNode int
	// Routes is a third way: one distribution with so many routes, which folds if they are over 20,000. Each node reports a twentieth of them.
	Routes int
	// Billed is a fourth: so many series of a CDN's customers by status, in counters of up to 250,000. Each node reports 2,000 of each counter's.
	Billed int
	// FirstReads is how many machines that are no readers read one metric in each epoch.
	FirstReads int
	// SeriesShardBytes, if not zero, is what simulated nodes make a series shard's total come to.
	SeriesShardBytes int
	// AllRead makes every machine a reader, which is what pushing every series to every node comes to.
	// It is off because few nodes of a real fleet read: 200 nodes sent 392 KB each with it, against 143, and waited 1.77 s against 1.81.
	// Turn it on to test the worst demand. See journal/series.md.
	AllRead bool
}

// Metric is a labelled counter or distribution.
type Metric struct {
	Name         string
	Distribution bool
}

// Series is one metric's readings under one set of labels.
type Series struct {
	// Metric indexes Catalogue.Metrics.
	Metric int
	Labels map[string]string
	// scale multiplies its amounts or its observations.
	scale float64
}

// pool is some series of which a node reports so many in each epoch, drawn by Zipf's law.
type pool struct {
	first, take int
	// upTo holds the running sum of the series' weights.
	upTo []float64
	// Of every ten nodes, those from one number up to another report them.
	fromNode, toNode int
}

// Sample is what one node writes to one series in one epoch: an amount or observations.
type Sample struct {
	Series       int
	Amount       uint64
	Observations []float64
}

func (c *Catalogue) addPool(series []Series, take, fromNode, toNode int) {
	p, sum := pool{first: len(c.Series), take: min(take, len(series)), fromNode: fromNode, toNode: toNode}, 0.0
	for rank := range series {
		sum += 1 / float64(rank+1)
		p.upTo = append(p.upTo, sum)
	}
	c.Series, c.pools = append(c.Series, series...), append(c.pools, p)
}

const (
	// UsualSeries is the labelled day's number of counter series.
	UsualSeries = 10_000

	minSeries, maxSeries, mostFirstReads = 100, 100_000, 1000
	// A node reports one in so many of the counter series.
	counterShare = 50
	fewReaders   = 3
	maxBilled    = 1_000_000
)

// AddSeries gives the fleet series in 20 metrics with 2 to 4 labels, unless the options ask for none. A node reports
// a 50th of the counter series and a 25th of the others, and one node in each region reads them all.
// SeriesOptions.PerNode makes a lighter set.
func (s *Scenario) AddSeries(o SeriesOptions) error {
	counters, firstReads := o.CounterSeries, o.FirstReads
	switch {
	case counters == 0 && o.PerNode == 0 && o.Routes == 0 && o.Billed == 0:
		return nil
	case o.Billed != 0 && (counters != 0 || o.PerNode != 0 || o.Routes != 0 || o.Billed < minSeries || o.Billed > maxBilled):
		return fmt.Errorf("billed series must be from %d to %d, with no other series", minSeries, maxBilled)
	case o.Routes != 0 && (counters != 0 || o.PerNode != 0 || o.Routes < minSeries || o.Routes > maxSeries):
		return fmt.Errorf("routes must be from %d to %d, with no other series", minSeries, maxSeries)
	case counters != 0 && o.PerNode != 0:
		return errors.New("give the number of series either for the fleet or per node, not both")
	case o.PerNode < 0 || o.PerNode > maxSeries/counterShare:
		return fmt.Errorf("series per node must be from 1 to %d, not %d", maxSeries/counterShare, o.PerNode)
	case counters != 0 && (counters < minSeries || counters > maxSeries):
		return fmt.Errorf("series must be from %d to %d, not %d", minSeries, maxSeries, counters)
	case o.SeriesShardBytes < 0:
		return fmt.Errorf("a series shard's bytes must not be negative, as %d is", o.SeriesShardBytes)
	case firstReads < 0 || firstReads > mostFirstReads:
		return fmt.Errorf("first reads must be from 0 to %d an epoch, not %d", mostFirstReads, firstReads)
	}
	const counterMetrics, distributionMetrics = 16, 4
	c := &Catalogue{Labels: []string{"route", "status", "method", "tier"}, SeriesOptions: o}
	values := [][]string{nil, {"200", "304", "404", "500", "503"}, {"GET", "PUT"}, {"hot", "cold"}}
	add := func(format string, distribution bool, metrics, count, take int) {
		first := len(c.Metrics)
		for m := range metrics {
			c.Metrics = append(c.Metrics, Metric{fmt.Sprintf(format, m), distribution})
		}
		series := make([]Series, count)
		for rank := range series {
			metric, rest, labels := first+rank%metrics, rank/metrics, map[string]string{}
			for l := 1; l < 2+metric%3; l++ {
				labels[c.Labels[l]], rest = values[l][rest%len(values[l])], rest/len(values[l])
			}
			labels[c.Labels[0]] = fmt.Sprintf("/v1/%08x/%d", uint32(scramble(uint64(rest)+1)), rest)
			series[rank] = Series{metric, labels, 1}
		}
		c.addPool(series, max(take, 1), 0, 10)
	}
	counters += o.PerNode * counterShare
	switch {
	case o.Routes != 0:
		c.addManyRoutes(o.Routes)
	case o.Billed != 0:
		c.addCustomers(o.Billed, values[1])
	default:
		add("edge_%02d_total", false, counterMetrics, counters, counters/counterShare)
	}
	for region := range s.Regions {
		c.Readers = append(c.Readers, slices.IndexFunc(s.Nodes, func(n Node) bool { return n.Region == region }))
	}
	if o.CounterSeries != 0 {
		add("edge_%02d_ms", true, distributionMetrics, counters/20, counters/500)
	} else {
		c.Readers = c.Readers[:min(len(c.Readers), fewReaders)]
	}
	if o.AllRead {
		c.Readers = make([]int, len(s.Nodes))
		for i := range c.Readers {
			c.Readers[i] = i
		}
	}
	s.Labelled = c
	return nil
}

// addCustomers adds counters that have so many series in all.
func (c *Catalogue) addCustomers(n int, statuses []string) {
	const perCounter, perNode = 250_000, 2000
	c.Labels[0] = "customer"
	for ; n > 0; n -= perCounter {
		c.Metrics = append(c.Metrics, Metric{fmt.Sprintf("billed_%d_total", len(c.Metrics)), false})
		series := make([]Series, min(n, perCounter))
		for rank := range series {
			series[rank] = Series{len(c.Metrics) - 1, map[string]string{"customer": fmt.Sprint("c", rank/len(statuses)), "status": statuses[rank%len(statuses)]}, 1}
		}
		c.addPool(series, perNode, 0, 10)
	}
}

// addManyRoutes adds a distribution with so many routes, of which one in 500 is slow.
func (c *Catalogue) addManyRoutes(n int) {
	c.Metrics = append(c.Metrics, Metric{"route_ms", true})
	series := make([]Series, n)
	for rank := range series {
		series[rank] = Series{len(c.Metrics) - 1, map[string]string{"route": fmt.Sprint("/", rank), "status": []string{"200", "503"}[rank%2]}, 1}
		if rank%500 == 499 {
			series[rank].scale = 20
		}
	}
	c.addPool(series, n/20, 0, 10)
}

// AddRoutes gives the fleet a few series that a person can follow: responses by route and status, and their
// times by route. One node in ten runs a canary, which is slower and fails more. The first machine reads them all.
func (s *Scenario) AddRoutes() {
	c := &Catalogue{
		Labels: []string{"route", "status", "version"}, Readers: []int{0},
		Metrics: []Metric{{"responses", false}, {"response_ms", true}},
	}
	add := func(version string, slower, failing float64, fromNode, toNode int) {
		var series []Series
		for i, route := range []string{"/", "/assets", "/search", "/cart"} {
			popular := 1 / float64(i+1)
			for status, share := range []float64{1, 0.03, 0.005 * failing} {
				series = append(series, Series{0, map[string]string{"route": route, "status": []string{"200", "404", "503"}[status], "version": version}, popular * share * 5})
			}
			series = append(series, Series{1, map[string]string{"route": route, "version": version}, slower * []float64{1, 0.4, 3, 1.8}[i]})
		}
		c.addPool(series, len(series), fromNode, toNode)
	}
	add("canary", 2.5, 8, 0, 1)
	add("stable", 1, 1, 1, 10)
	s.Labelled = c
}

// Samples returns what the node writes to labelled series in an epoch.
func (s *Scenario) Samples(node int, epoch int64) (samples []Sample) {
	if s.Labelled == nil {
		return nil
	}
	d, median, ebb := s.roll(forSeries, uint64(node), uint64(epoch)), s.median(node, 0), s.ebbs(epoch)
	for _, p := range s.Labelled.pools {
		if node%10 < p.fromNode || node%10 >= p.toNode {
			continue
		}
		for drawn := make(map[int]bool, p.take); len(drawn) < p.take; {
			i := p.first + sort.SearchFloat64s(p.upTo, d.unit()*p.upTo[len(p.upTo)-1])
			if drawn[i] {
				continue
			}
			drawn[i] = true
			if ebb && i >= ebbSeries {
				continue
			}
			sample, series := Sample{Series: i}, s.Labelled.Series[i]
			switch {
			case s.Labelled.Routes > 0: // So many series have only a reading each.
				sample.Observations = []float64{s.value(d, median*series.scale)}
			case s.Labelled.Metrics[series.Metric].Distribution:
				sample.Observations = s.observe(d, median*series.scale)
			default:
				sample.Amount = 1 + uint64(40*series.scale*d.logNormal(0.8))
			}
			samples = append(samples, sample)
		}
	}
	return samples
}

// FirstRead is one machine's read of a metric that it has not asked for before.
type FirstRead struct {
	At     time.Duration
	Node   int
	Metric string
	By     []string
}

// FirstReads returns the reads of an epoch. They come 0.5 to 0.9 epochs after its close, when it
// has settled. The machines take turns, and on each turn a machine asks for another metric.
func (s *Scenario) FirstReads(epoch int64) (reads []FirstRead) {
	c := s.Labelled
	if c == nil || !s.Measured(epoch) {
		return nil
	}
	for i := range c.FirstReads {
		turn := int(epoch-s.Warmup)*c.FirstReads + i
		const stride = 4_000_037 // a prime above MaxNodes, so that the turns visit every machine
		node, d := turn*stride%len(s.Nodes), s.roll(forFirstRead, uint64(turn), 0)
		if !slices.Contains(c.Readers, node) {
			reads = append(reads, FirstRead{
				At: s.Calendar().Close(epoch) + s.Epoch/2 + d.upTo(s.Epoch*4/10), Node: node,
				Metric: c.Metrics[(node+turn/len(s.Nodes))%len(c.Metrics)].Name,
				By:     [][]string{c.Labels, c.Labels[:1], c.Labels[1:2], c.Labels[1:]}[d.Uint64()%4],
			})
		}
	}
	return reads
}
