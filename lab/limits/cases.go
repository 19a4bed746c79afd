// Package limits measures how closely the fleet holds keys to their rates and quotas, in the simulator or on real agents behind real proxies.
//
// A Trial is one fleet under one fault. Each of its cases is a key of its own, with Poisson arrivals.
package limits

import (
	"math/rand/v2"
	"slices"
	"time"

	"peerstat/lab/scenario"
)

// Fault is what befalls the fleet of a trial.
type Fault string

// The faults.
const (
	Calm Fault = "calm"
	// Restarts kills 2% of the nodes in each epoch, and starts them again a second later.
	Restarts Fault = "restarts"
	// Missed parts every node from all others through the first close, and each fourth after it.
	Missed Fault = "missed"
	// Cut parts the second region from the rest for four minutes, and SiteCut the smallest.
	Cut     Fault = "cut"
	SiteCut Fault = "site-cut"
	// Zipf is a calm fleet with a million keys.
	Zipf Fault = "zipf"
)

// Faults lists them.
var Faults = []Fault{Calm, Restarts, Missed, Cut, SiteCut, Zipf}

// Times are in seconds from the onset of the traffic.
const (
	length, zipfLength = 660, 180
	early              = 120
	cutFrom, cutTo     = 180, 420
	fallAt             = 540
	epoch              = 10 * time.Second
	// slowRate is the limit of the cases that name it.
	slowRate = 1
	// A quota is quotaSeconds of its case's rate, and so runs out in the middle of a cut.
	quotaSeconds = 120
)

// place returns the region of a request at some time.
type place func(f *layout, t int, r *rand.Rand) (machine int)

// layout is the regions' sizes, largest first. Machines are numbered region by region.
type layout struct {
	sizes, first []int
	nodes        int
}

// newLayout spreads nodes over three to seven uneven regions.
func newLayout(nodes int) *layout {
	weights := []int{2000, 1200, 800, 500, 300, 150, 50}
	if nodes < 100 {
		weights = []int{2500, 1667, 834}
	} else if nodes < 1000 {
		weights = []int{2250, 1250, 750, 500, 250}
	}
	l := &layout{nodes: nodes, sizes: []int{nodes}, first: []int{0}}
	for _, w := range weights[1:] {
		l.sizes = append(l.sizes, max(nodes*w/5000, 1))
		l.sizes[0] -= l.sizes[len(l.sizes)-1]
	}
	for i, size := range l.sizes[:len(l.sizes)-1] {
		l.first = append(l.first, l.first[i]+size)
	}
	return l
}

func (l *layout) regionOf(machine int) int {
	at, isFirst := slices.BinarySearch(l.first, machine)
	if isFirst {
		return at
	}
	return at - 1
}

// within loads a region's busiest node three times as much as its idlest.
func (l *layout) within(region int, r *rand.Rand) int {
	u := r.Float64()
	return l.first[region] + int(float64(l.sizes[region])*u*(1+u)/2)
}

func spread(l *layout, _ int, r *rand.Rand) int    { return l.within(l.regionOf(r.IntN(l.nodes)), r) }
func oneNode(*layout, int, *rand.Rand) int         { return 0 }
func oneSite(l *layout, _ int, r *rand.Rand) int   { return l.within(len(l.sizes)-1, r) }
func wandering(l *layout, t int, r *rand.Rand) int { return l.within(t/60%len(l.sizes), r) }

// load is a key's demand at some time, in multiples of its limit.
type load func(t int) float64

func flat(x float64) load { return func(int) float64 { return x } }

func then(x float64, at int, y float64) load {
	return func(t int) float64 {
		if t < at {
			return x
		}
		return y
	}
}

func pulses(t int) float64 { return then(6, 10, 0)(t % 20) }

// workload is one row of the table: a key's traffic, and what it should get.
type workload struct {
	name   string
	fault  Fault
	load   load
	place  place
	isSlow bool
	// isQuota gives the key a quota, and no rate.
	isQuota bool
	goals   []goal
}

var workloads = []workload{
	{name: "6x, spread", fault: Calm, load: flat(6), place: spread, goals: []goal{earlyAtMost(2), later(0.9, 1.1)}},
	{name: "6x, one node", fault: Calm, load: flat(6), place: oneNode, goals: []goal{earlyAtMost(1.25), later(0.9, 1.1)}},
	{name: "1.2x, spread", fault: Calm, load: flat(1.2), place: spread, goals: []goal{later(0.9, 1.1)}},
	{name: "6x, next region each minute", fault: Calm, load: flat(6), place: wandering, goals: []goal{later(0.9, 1.1)}},
	{name: "6x, pulses of 10 s", fault: Calm, load: pulses, place: spread, goals: []goal{later(0.6, 1.2)}},
	{name: "6x, slow", fault: Calm, load: flat(6), place: spread, isSlow: true, goals: []goal{later(0.55, 1.5)}},
	{name: "0.9x, one site", fault: Calm, load: flat(0.9), place: oneSite, goals: []goal{deniedAtMost(0.5, 0)}},
	{name: "0.9x, slow", fault: Calm, load: flat(0.9), place: spread, isSlow: true, goals: []goal{deniedAtMost(6, 0)}},
	{name: "6x, then 0.9x", fault: Calm, load: then(6, fallAt, 0.9), place: spread, goals: []goal{deniedAtMost(20, fallAt)}},
	{name: "quota, spread", fault: Calm, load: flat(0.4), place: spread, isQuota: true, goals: quotaGoals},
	{name: "6x, spread", fault: Restarts, load: flat(6), place: spread, goals: []goal{later(0.85, 1.3)}},
	{name: "0.9x, spread", fault: Restarts, load: flat(0.9), place: spread, goals: []goal{deniedAtMost(1, 0)}},
	{name: "quota, spread", fault: Restarts, load: flat(0.4), place: spread, isQuota: true, goals: quotaGoals},
	{name: "6x, spread", fault: Missed, load: flat(6), place: spread, goals: []goal{earlyAtMost(2.6), later(0.85, 1.15)}},
	{name: "6x, spread", fault: Cut, load: flat(6), place: spread, goals: []goal{later(0.85, 1.25)}},
	{name: "0.9x, spread", fault: Cut, load: flat(0.9), place: spread, goals: []goal{deniedAtMost(1, cutFrom)}},
	{name: "quota, spread", fault: Cut, load: flat(0.4), place: spread, isQuota: true, goals: quotaGoals},
	{name: "6x, spread", fault: SiteCut, load: flat(6), place: spread, goals: []goal{later(0.85, 1.25)}},
	{name: "0.9x, in the cut site", fault: SiteCut, load: flat(0.9), place: oneSite, goals: []goal{deniedAtMost(0.5, cutFrom)}},
	{name: "quota, spread", fault: SiteCut, load: flat(0.4), place: spread, isQuota: true, goals: quotaGoals},
	{name: "quota, in the cut site", fault: SiteCut, load: flat(0.4), place: oneSite, isQuota: true, goals: quotaGoals},
}

// Trial is one run.
type Trial struct {
	Fault Fault
	Nodes int
	Seed  uint64
	// Rates are the limits for a second. Each case is run at each of them.
	Rates []float64
	// Day adds its faults to the trial's. Only the simulator takes any but the ordinary day.
	Day scenario.Day
}

// onset returns when the traffic begins. The seed moves it within an epoch.
func (t Trial) onset() time.Duration { return 4*epoch + time.Duration(t.Seed*3%10)*time.Second }

func (t Trial) seconds() int {
	if t.Fault == Zipf {
		return zipfLength
	}
	return length
}

// scenario returns the trial's fleet and faults.
func (t Trial) scenario(l *layout) (*scenario.Scenario, error) {
	at := func(second int) time.Duration { return t.onset() + time.Duration(second)*time.Second }
	s, err := scenario.New(scenario.Options{Seed: t.Seed, Nodes: t.Nodes, Day: t.Day, Layout: scenario.Equal, Warmup: 4, Epochs: int64(t.seconds()/10 + 1)})
	if err != nil {
		return nil, err
	}
	s.Regions, s.Seeds = s.Regions[:len(l.sizes)], l.first[:3]
	for i := range s.Nodes {
		s.Nodes[i].Region, s.Nodes[i].Place = l.regionOf(i), l.regionOf(i)
	}
	switch t.Fault {
	case Cut:
		s.Links = append(s.Links, scenario.Cut(scenario.Regions(1), scenario.Span{From: at(cutFrom), To: at(cutTo)}))
	case SiteCut:
		s.Links = append(s.Links, scenario.Cut(scenario.Regions(len(l.sizes)-1), scenario.Span{From: at(cutFrom), To: at(cutTo)}))
	case Missed:
		for closes := at(0).Truncate(epoch) + epoch; closes < at(length); closes += 4 * epoch {
			during := scenario.Span{From: closes - epoch/100, To: closes + epoch*7/10}
			s.Links = append(s.Links, scenario.LinkFault{During: during, From: scenario.Everyone(), To: scenario.Everyone(), Loss: 1})
		}
	case Restarts:
		r := rand.New(rand.NewPCG(t.Seed, 2))
		for machine := range t.Nodes {
			for second := 0; second < length; second++ {
				if r.Float64() < 0.002 {
					s.Add(scenario.Restart(machine, at(second)+time.Duration(r.Int64N(int64(time.Second))), time.Second, scenario.SameDisk)...)
					second += 2
				}
			}
		}
	}
	return s, nil
}
