package scenario

import (
	"slices"
	"time"
)

// NATTimeout is how long a NAT keeps an idle mapping.
const NATTimeout = 30 * time.Second

// Hide puts machines behind NAT: a share of those that are no seeds, and in a share of the regions that have no seed, all.
func (s *Scenario) Hide(nodes, regions float64) {
	for i := range s.Nodes {
		n := &s.Nodes[i]
		hasSeed := slices.ContainsFunc(s.Seeds, func(seed int) bool { return s.Nodes[seed].Region == n.Region })
		whole := !hasSeed && s.roll(forNAT, 0, uint64(n.Region)).chance(regions)
		n.Hidden = whole || !slices.Contains(s.Seeds, i) && s.roll(forNAT, 1, uint64(i)).chance(nodes)
	}
}

// Mapping numbers a hidden machine's outside ports. When it changes, the NAT has forgotten all the earlier ones.
func (s *Scenario) Mapping(node int, at time.Duration) int {
	if s.RebindEvery == 0 {
		return 0
	}
	return int((at + s.roll(forNAT, 2, uint64(node)).upTo(s.RebindEvery)) / s.RebindEvery)
}

// BehindNAT is Random with about four machines in five behind NAT, and whole regions too. In most schedules their ports change.
func BehindNAT(seed uint64) *Scenario { return Random(seed).hideSome() }

// SettlingBehindNAT is the same for Settling.
func SettlingBehindNAT(seed uint64) *Scenario { return Settling(seed).hideSome() }

func (s *Scenario) hideSome() *Scenario {
	rng := s.stream(forNAT)
	s.Hide(oneOf(rng, 0.5, 0.8, 0.8), oneOf(rng, 0, 0.5, 0.5, 1))
	s.RebindEvery = oneOf(rng, 0, 25*time.Second, 2*time.Minute)
	return s
}
