// Package aim fails the very nodes that an epoch depends on. Anyone can work
// the roles out from the nodes' names, so the promises must hold when just those fail.
package aim

import (
	"math/rand/v2"
	"slices"
	"time"

	"peerstat/lab/scenario"
)

// Role is whom a Strike hits.
type Role string

// The roles.
const (
	Roots Role = "roots"
	// Gateways are the nodes through which one region reaches the roots.
	Gateways Role = "gateways"
	// Region is one region's carriers, and Cell one cell's.
	Region Role = "region"
	Cell   Role = "cell"
	// Best20 is the roots and those that would stand in for them, 20 in all.
	Best20 Role = "best20"
)

// Roles lists the roles.
func Roles() []Role { return []Role{Roots, Gateways, Region, Cell, Best20} }

// Kind is how the nodes fail.
type Kind string

// The kinds.
const (
	Dead   Kind = "dead"
	Paused Kind = "paused"
	// Deaf nodes receive nothing, and what Mute ones send is lost.
	Deaf Kind = "deaf"
	Mute Kind = "mute"
	Slow Kind = "slow"
)

// Kinds lists the kinds.
func Kinds() []Kind { return []Kind{Dead, Paused, Deaf, Mute, Slow} }

// Moments lists times from the close that span an epoch's life, most densely while its first total is made.
func Moments() []time.Duration {
	var moments []time.Duration
	for _, ms := range []time.Duration{
		-5000, -3500, -2000, -1000, -500, -200, -100, 0, 50, 100, 150, 200, 300, 400, 500, 700, 1000, 2000, 3000, 5000, 7000, 9000, 11000, 13000,
	} {
		moments = append(moments, ms*time.Millisecond)
	}
	return moments
}

// Best returns the best n candidates for the fleet: the roots, then those that would be if these were gone, and so on.
func (c Cast) Best(n int) []int {
	var best []int
	for len(best) < n && len(c.machines) > 0 {
		next := c.Roots()
		best, c.machines = append(best, next...), without(c.machines, next)
	}
	return best[:min(n, len(best))]
}

// Holders returns who has a role, and the other nodes that depend on them. Near is a member of the region or cell.
func (c Cast) Holders(role Role, near int) (holders, others []int) {
	members := c.machines
	switch role {
	case Roots:
		holders = c.Roots()
	case Gateways:
		members, holders = c.Region(near), c.Gateways(near)
	case Best20:
		holders = c.Best(20)
	case Region:
		members = c.Region(near)
		holders = c.Carriers(members)
	case Cell:
		members = c.Cell(near)
		holders = c.Carriers(members)
	}
	return holders, without(members, holders)
}

func without(machines, gone []int) []int {
	return slices.DeleteFunc(slices.Clone(machines), func(m int) bool { return slices.Contains(gone, m) })
}

// Strike is the failure of all who have one role in one epoch.
type Strike struct {
	Role Role
	Kind Kind
	// At is the moment, from the close.
	At time.Duration
	// For is how long any but the dead stay failed; zero means until after the deadline.
	For time.Duration
	// Delay is what slow links add each way; zero means scenario.SlowLink.
	Delay time.Duration
	// Near is a machine of the region or cell. It picks the latecomer too.
	Near int
	// Wakes, if not zero, pauses a node that depends on the role from just before the close until so long after it.
	Wakes time.Duration
}

// Add adds the strike to a scenario that has not begun, and returns the machines that fail.
func (k Strike) Add(s *scenario.Scenario, epoch int64) []int {
	victims, others := CastOf(s, epoch).Holders(k.Role, k.Near)
	closes := s.Calendar().Close(epoch)
	during := scenario.Span{From: closes + k.At, To: closes + k.At + k.For}
	if k.For == 0 {
		during.To = s.Calendar().Deadline(epoch) + s.Epoch/10
	}
	hit, everyone := scenario.Nodes(victims...), scenario.Everyone()
	switch k.Kind {
	case Dead:
		for _, m := range victims {
			s.Add(scenario.Event{At: during.From, Action: scenario.Kill, Node: m})
		}
	case Paused:
		for _, m := range victims {
			s.Add(scenario.Freeze(m, during)...)
		}
	case Deaf:
		s.Links = append(s.Links, scenario.LinkFault{During: during, From: everyone, To: hit, OneWay: true, Loss: 1})
	case Mute:
		s.Links = append(s.Links, scenario.LinkFault{During: during, From: hit, To: everyone, OneWay: true, Loss: 1})
	case Slow:
		if k.Delay == 0 {
			k.Delay = scenario.SlowLink
		}
		s.Links = append(s.Links, scenario.LinkFault{During: during, From: hit, To: everyone, Delay: k.Delay})
	}
	if k.Wakes > 0 && len(others) > 0 {
		s.Add(scenario.Freeze(others[k.Near%len(others)], scenario.Span{From: closes - s.Epoch/100, To: closes + k.Wakes})...)
	}
	return victims
}

// Draw fills in what a role, a kind and a moment leave open. A pause lasts 1 to 3 s, or one time in
// four to the end. A slow link adds 600 ms, or one time in four 2 s. A latecomer wakes just after
// the failure, when its part is hardest to place, but no sooner than 1 s and within 5 s of the close.
func (k Strike) Draw(rng *rand.Rand, s *scenario.Scenario, latecomer bool) Strike {
	within := func(from, to time.Duration) time.Duration { return from + time.Duration(rng.Int64N(int64(to-from))) }
	for k.Near = rng.IntN(len(s.Nodes)); s.Nodes[k.Near].Spare; {
		k.Near--
	}
	usual := rng.IntN(4) > 0
	if k.Kind == Paused && usual {
		k.For = within(time.Second, 3*time.Second)
	}
	if k.Kind == Slow && !usual {
		k.Delay = 2 * time.Second
	}
	if latecomer {
		k.Wakes = max(k.At, 900*time.Millisecond) + within(100*time.Millisecond, 500*time.Millisecond)
		if k.Wakes > 5*time.Second {
			k.Wakes = within(time.Second, 5*time.Second)
		}
	}
	return k
}
