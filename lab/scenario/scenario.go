// Package scenario describes one run of a fleet: where its nodes are, what they
// read, what the network does to their datagrams, and what befalls them.
//
// A scenario is plain data made from a seed, and the same one drives the
// simulator and real processes. Its times count from the origin, the moment at
// which epoch 0 opens by a true clock. The runner picks the origin; scenario
// epochs are numbered from it, and the first processes start during epoch 0.
// Every method is a pure function, safe for concurrent use.
package scenario

import (
	"time"

	"peerstat/internal/base/clock"
)

// Scenario is one run. New and Random build it.
type Scenario struct {
	Seed  uint64
	Epoch time.Duration
	// Warmup epochs come first and are checked for safety only. Epochs more follow and are measured.
	Warmup, Epochs int64

	Regions []string
	Nodes   []Node
	// Seeds are the nodes that every process is told to join.
	Seeds []int
	// Launch is the part of epoch 0 in which the simulator starts the first processes.
	Launch Span

	Gauges, Counters, Distributions []string
	Values                          Values
	// Clients is how many members of ClientSet each write has. Only the simulator writes them.
	Clients int
	// Sparse is the chance that a node has no reading of a given metric in an epoch.
	Sparse float64

	// Labelled is nil if no metric has labels.
	Labelled *Catalogue
	// Settlement is nil unless the scenario tests the settled view.
	Settlement *Settlement
	// LoadEvery, if not zero, is how often each node also adds one to LoadCounter.
	LoadEvery time.Duration
	// Thorough makes the simulator run a node's long jobs late, as the agent does, and read past epochs, windows and regions.
	// Labelled series then come and go, and the checker demands more of a clean stop.
	// It finds faults in late jobs and in reads of the past; how many more was not measured. It is off here because it would redraw the
	// scripted tests, and its reads would add to a benchmark's bytes. Fuzz turns it on. See journal/bugs/what-the-simulator-hid.md.
	Thorough bool

	// Luck redraws what becomes of each datagram, and nothing else. Seed also moves the nodes' readings and the tree.
	Luck uint64
	// Loss is the chance that any datagram is lost, before Links apply.
	Loss  float64
	Links []LinkFault
	// RebindEvery, if not zero, is how often each NAT forgets its mappings and takes new ports.
	RebindEvery time.Duration
	// Bandwidth is the bits a second that each machine's link carries each way; zero means no limit.
	Bandwidth float64
	// Capacity, if not zero, is how many datagrams a second the whole network carries, as when all nodes share one overloaded host.
	// The rest queue, and are lost after two seconds. Only the simulator heeds it, on one core. See journal/congestion.md.
	Capacity int
	// CPU is nil if computation takes no time.
	CPU *CPU
	// Events are sorted by time.
	Events []Event

	places []place
}

// Node is one machine: an address, a place and a disk, running at most one
// process at a time. A clone, or a node that comes back at a new address or in
// a new region, is a second machine with the same name.
type Node struct {
	Name string
	// Region indexes Scenario.Regions.
	Region int
	// Place says where in the world it is. It equals Region unless one region spans the world.
	Place int
	// Skew is how far ahead the machine's wall clock is at first.
	Skew time.Duration
	// Spare machines run nothing until a Start event. The others start in epoch 0.
	Spare bool
	// Hidden machines are behind NAT, with no forwarded port.
	Hidden bool
}

// Span is the time from From up to To.
type Span struct{ From, To time.Duration }

// Has reports whether at lies in the span.
func (s Span) Has(at time.Duration) bool { return s.From <= at && at < s.To }

// Overlaps reports whether the spans share a moment.
func (s Span) Overlaps(o Span) bool { return s.From < o.To && o.From < s.To }

// Calendar returns the scenario's epochs, with times counted from the origin.
func (s *Scenario) Calendar() clock.Epochs { return clock.Epochs{Length: s.Epoch} }

// Base returns the real number of epoch 0 in the simulator. Each seed has its own
// stretch of the calendar in 2027, since lots are drawn from epoch numbers.
func (s *Scenario) Base() int64 {
	const year2027 = 1_800_000_000 * time.Second
	return s.Calendar().At(year2027) + int64(s.Seed%100_000)
}

// Last returns the last measured epoch.
func (s *Scenario) Last() int64 { return s.Warmup + s.Epochs - 1 }

// Measured reports whether the epoch's wait and bytes count.
func (s *Scenario) Measured(epoch int64) bool { return s.Warmup <= epoch && epoch <= s.Last() }

// End returns when the run stops: just after the last measured epoch's deadline.
func (s *Scenario) End() time.Duration { return s.Calendar().Deadline(s.Last()) + s.Epoch/20 }

// RegionName returns the name of the node's region.
func (s *Scenario) RegionName(node int) string { return s.Regions[s.Nodes[node].Region] }

// StartTime returns when a machine that is not spare starts its first process.
func (s *Scenario) StartTime(node int) time.Duration {
	return s.Launch.From + s.roll(forStart, uint64(node), 0).upTo(s.Launch.To-s.Launch.From)
}

// AddSpare adds a spare machine with the node's name and clock in the given
// region, and returns it. In the node's own region it is a clone or a new address.
func (s *Scenario) AddSpare(node, region int) int {
	spare := s.Nodes[node]
	if region != spare.Region {
		spare.Region, spare.Place = region, region
	}
	spare.Spare = true
	s.Nodes = append(s.Nodes, spare)
	return len(s.Nodes) - 1
}
