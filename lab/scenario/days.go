package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"
)

// Day is a standard set of faults.
type Day string

// The days.
const (
	// Ordinary has 0.5% loss and no faults.
	Ordinary Day = "ordinary"
	// Lossy has 10% loss and nothing else.
	Lossy Day = "loss"
	// Bad has 10% loss. Each epoch 2% of the nodes are killed and restarted, half of
	// them within 500 ms of the close. Once in eight epochs, regions holding 5% of the
	// nodes are cut off for two epochs, from within 300 ms of a close.
	Bad Day = "bad"
	// Real is Bad, and: at each close 0.1% of the nodes (at least 2) are paused from just before it
	// for 0.3 to 3 s; 0.1% sit behind links that are 600 ms slower each way; cuts begin and heal
	// at any moment; clocks are up to 50 ms off; and each link carries 100 Mbit/s each way.
	Real Day = "real"
	// Large is Real, to which aim.New adds the failures of parents that a far larger fleet has.
	Large Day = "large"
	// Labelled is Real, with the series that AddSeries makes of UsualSeries.
	Labelled Day = "labelled"
	// Stall has 10% loss and Real's links. At every second close a third of the nodes
	// stall, and they come back over 3 s.
	Stall Day = "stall"
	// Deploy has 10% loss and Real's links, and each node takes 50 small writes an epoch. In each epoch a
	// twentieth of the nodes are stopped cleanly. Half of their successors start at once, and half 3 to 13 s later.
	Deploy Day = "deploy"
	// Starved is Lossy on shared cores, which other work keeps busy for ten seconds. See CPU.
	Starved Day = "starved"
	// Cold is Lossy on shared cores that a calm fleet keeps over half busy. All nodes start within one epoch, at the full cost.
	Cold Day = "cold"
	// Unequal is Cold on cores with more room, but one core in eight is half as fast as the others.
	Unequal Day = "unequal"
	// Queue is Lossy, and all datagrams pass through one queue that is too slow for the burst at a close.
	Queue Day = "queue"
	// Dense is Lossy on hosts whose nodes share eight cores and a link, with the faults of Options.Plan. It is a run of real agents on rented machines.
	Dense Day = "dense"
)

// Usual returns the fleet and the epochs for which a day's figures are given.
// The days on shared cores fill eight. Those that start at the full cost have six epochs to become whole.
func (d Day) Usual() Options {
	o := Options{Day: d, Nodes: 1000, Layout: Uneven, Warmup: 3, Epochs: 5}
	switch d {
	case Large:
		o.Nodes, o.Epochs = 2000, 12
	case Starved:
		o.Nodes, o.Epochs = 8*UsualPerCore, 8
	case Cold, Unequal:
		o.Nodes, o.Layout, o.Warmup, o.Epochs = 8*usualCPU[d].PerCore, Equal, 6, 4
	case Queue:
		o.Nodes, o.Epochs = 200, 6
	case Dense:
		o.Nodes, o.Layout, o.Warmup, o.Epochs = 2500, Packed, 4, int64(len(UsualPlan))
	}
	return o
}

// Days names the days, for people.
const Days = "ordinary, loss, bad, real, large, labelled, stall, deploy, starved, cold, unequal, queue or dense"

// UsualBandwidth is that of the days that limit it.
const UsualBandwidth = 100e6

// queueShare is how many datagrams a second the queue of the Queue day carries for each node.
const queueShare = 30

// Ceilings on what New accepts.
const (
	MaxNodes   = 4_000_000
	MaxEpochs  = 100_000
	MaxMetrics = 1000
)

// Options choose a standard scenario. Zero values mean the default in brackets.
type Options struct {
	Seed   uint64
	Nodes  int
	Day    Day           // [Ordinary]
	Layout Layout        // [Uneven]
	Sites  int           // [the layout's]
	Areas  bool          // names sites by their city, as fra/17
	Epoch  time.Duration // [10 s]
	Warmup int64         // [3]; the processes sit out epoch 0
	Epochs int64         // [5]
	Loss   *float64      // [the day's]
	// NAT is the share of nodes that are behind NAT, where ports change every two minutes. Of half as many regions, all are.
	NAT float64
	// SeriesOptions add labelled series to any day.
	SeriesOptions
	// CPU makes computation take time on any day.
	CPU CPU
	// Plan has a letter for each measured close of the Dense day [UsualPlan]. At . nothing happens. At p, 0.1% of the nodes,
	// but at least 100 or a tenth, pause for 0.3 to 3 s. At k, 2% are also killed within 500 ms of the close, and are back 0.7 to 2.5 s after it.
	Plan string
	// Capacity is as in a Scenario [the day's].
	Capacity int
	// Bandwidth is in bits a second; zero means no limit [the day's].
	Bandwidth *float64
	// Gauges, Counters and Distributions are how many of each a node writes [1, 1 and 0, if all are zero].
	Gauges, Counters, Distributions int
	// Clients is as in a Scenario.
	Clients int
}

// New returns the scenario that the options describe.
func New(o Options) (*Scenario, error) {
	if o.Gauges == 0 && o.Counters == 0 && o.Distributions == 0 {
		o.Gauges, o.Counters = 1, 1
	}
	s := &Scenario{
		Seed: o.Seed, Epoch: cmp.Or(o.Epoch, 10*time.Second),
		Warmup: cmp.Or(o.Warmup, 3), Epochs: cmp.Or(o.Epochs, 5), Values: Latencies,
	}
	day := cmp.Or(o.Day, Ordinary)
	switch day {
	case Ordinary:
		s.Loss = 0.005
	case Lossy, Bad, Starved, Cold, Unequal, Dense:
		s.Loss = 0.1
	case Queue:
		s.Loss, s.Capacity = 0.1, queueShare*o.Nodes
	case Real, Large, Labelled, Stall, Deploy:
		s.Loss, s.Bandwidth = 0.1, UsualBandwidth
	default:
		return nil, fmt.Errorf("unknown day %q: use %s", day, Days)
	}
	s.Capacity = cmp.Or(o.Capacity, s.Capacity)
	if o.Loss != nil {
		s.Loss = *o.Loss
	}
	if o.Bandwidth != nil {
		s.Bandwidth = *o.Bandwidth
	}
	switch {
	case o.Nodes < 1 || o.Nodes > MaxNodes:
		return nil, fmt.Errorf("nodes must be from 1 to %d, not %d", MaxNodes, o.Nodes)
	case o.Sites < 0 || o.Sites > o.Nodes:
		return nil, fmt.Errorf("sites must be from 1 to the number of nodes, not %d", o.Sites)
	case s.Epoch < time.Second || s.Epoch > time.Hour:
		return nil, fmt.Errorf("the epoch must last from 1s to 1h, not %v", s.Epoch)
	case min(s.Epochs, s.Warmup) < 1 || max(s.Epochs, s.Warmup) > MaxEpochs:
		return nil, fmt.Errorf("epochs and warm-up epochs must be from 1 to %d, not %d and %d", MaxEpochs, s.Epochs, s.Warmup)
	case !(s.Loss >= 0 && s.Loss <= 1):
		return nil, fmt.Errorf("loss must be from 0 to 1 (0.1 is 10%%), not %v", s.Loss)
	case !(o.NAT >= 0 && o.NAT <= 1):
		return nil, fmt.Errorf("the share behind NAT must be from 0 to 1, not %v", o.NAT)
	case o.Capacity < 0:
		return nil, fmt.Errorf("the capacity cannot be negative: %d", o.Capacity)
	case s.Bandwidth != 0 && !(s.Bandwidth >= 1000):
		return nil, fmt.Errorf("the bandwidth must be 0, for no limit, or at least 1,000 bit/s, not %v", s.Bandwidth)
	case min(o.Gauges, o.Counters, o.Distributions) < 0 || max(o.Gauges, o.Counters, o.Distributions) > MaxMetrics:
		return nil, fmt.Errorf("gauges, counters and distributions must be from 0 to %d, not %d, %d and %d",
			MaxMetrics, o.Gauges, o.Counters, o.Distributions)
	}
	s.Launch = Span{s.Epoch / 20, s.Epoch * 3 / 20}
	s.Gauges, s.Counters = metricNames("latency_ms", o.Gauges), metricNames("requests", o.Counters)
	s.Distributions = metricNames("wait_ms", o.Distributions)
	s.Clients = o.Clients
	if err := s.lay(cmp.Or(o.Layout, Uneven), o.Nodes, o.Sites); err != nil {
		return nil, err
	}
	if o.Areas {
		s.nameByArea()
	}
	if err := s.setCPU(o.CPU, day); err != nil {
		return nil, err
	}
	if s.CPU != nil && s.CPU.FromStart {
		s.Launch = Span{0, s.Epoch}
	}
	if day == Labelled && o.PerNode == 0 {
		o.CounterSeries = cmp.Or(o.CounterSeries, UsualSeries)
	}
	if err := s.AddSeries(o.SeriesOptions); err != nil {
		return nil, err
	}
	rng := s.stream(forDay)
	s.Seeds = pick(rng, len(s.Nodes), 3)
	if o.NAT > 0 {
		s.Hide(o.NAT, o.NAT/2)
		s.RebindEvery = 2 * time.Minute
	}
	switch day {
	case Bad:
		s.addCrashes(rng)
		s.addCuts(rng, func(closes time.Duration) Span {
			from := closes + between(rng, -300*time.Millisecond, 300*time.Millisecond)
			return Span{from, from + 2*s.Epoch}
		})
	case Real, Large, Labelled:
		s.addCrashes(rng)
		s.addCuts(rng, func(closes time.Duration) Span {
			from := closes + between(rng, -s.Epoch/2, s.Epoch/2)
			return Span{from, from + between(rng, s.Epoch*3/2, s.Epoch*5/2)}
		})
		s.addLatecomers(rng)
	case Stall:
		s.addStalls(rng)
	case Deploy:
		s.addDeploy(rng)
	case Dense:
		s.Launch = Span{0, s.Epoch}
		if err := s.addPlan(rng, cmp.Or(o.Plan, UsualPlan)); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// addCrashes restarts 2% of the nodes in each epoch, from the one before the
// first measured epoch until the run ends.
func (s *Scenario) addCrashes(rng *rand.Rand) {
	near := min(500*time.Millisecond, s.Epoch/4)
	backAt := make(map[int]time.Duration)
	var events []Event
	for epoch := max(s.Warmup-1, 1); s.Calendar().Open(epoch) < s.End(); epoch++ {
		// Rounded at random, so that a small fleet has its share too.
		victims := int(0.02*float64(len(s.Nodes)) + rng.Float64())
		for i := 0; i < victims; {
			at := s.Calendar().Close(epoch) + between(rng, -near, near)
			if (i+int(epoch))%2 == 0 {
				at = s.Calendar().Open(epoch) + between(rng, near, s.Epoch-near)
			}
			node := rng.IntN(len(s.Nodes))
			if at <= backAt[node] && len(s.Nodes) > 1 {
				continue
			}
			down := between(rng, s.Epoch/50, s.Epoch/5)
			backAt[node] = at + down
			if at < s.End() {
				events = append(events, Restart(node, at, down, SameDisk)...)
			}
			i++
		}
	}
	s.Add(events...)
}

// addCuts cuts regions off every eight epochs. The first cut starts at one of
// the first three measured closes, so five epochs see it begin and end.
func (s *Scenario) addCuts(rng *rand.Rand, around func(closes time.Duration) Span) {
	for epoch := s.Warmup + rng.Int64N(3); epoch <= s.Last(); epoch += 8 {
		during := around(s.Calendar().Close(epoch))
		if g := s.twentieth(rng); len(g.Regions)+len(g.Nodes) > 0 {
			s.Links = append(s.Links, Cut(g, during))
		}
	}
}

// twentieth draws places that hold as near to 5% of the nodes as they can without passing it.
func (s *Scenario) twentieth(rng *rand.Rand) Group {
	sizes := make([]int, len(s.places))
	for _, n := range s.Nodes {
		sizes[n.Place]++
	}
	var g Group
	room := len(s.Nodes) / 20
	for _, at := range rng.Perm(len(sizes)) {
		if sizes[at] > room {
			continue
		}
		room -= sizes[at]
		if len(s.Regions) == len(sizes) {
			g.Regions = append(g.Regions, at)
			continue
		}
		for i, n := range s.Nodes {
			if n.Place == at {
				g.Nodes = append(g.Nodes, i)
			}
		}
	}
	return g
}

// pick returns k different numbers below n, or all of them if there are fewer.
func pick(rng *rand.Rand, n, k int) []int { return append([]int(nil), rng.Perm(n)[:min(n, k)]...) }

func between(rng *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(rng.Float64()*float64(high-low))
}
