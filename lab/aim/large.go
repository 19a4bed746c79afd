package aim

import (
	"math/rand/v2"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/lot"
	"peerstat/internal/protocol/rollcall"
	"peerstat/lab/scenario"
)

// One late node makes the whole fleet wait, so a large fleet's wait is set by its rarest faults: clusters that lose both parents at
// a close. The large day gives a small fleet as many of those as LargeFleet nodes have on the real day.
// It lacks their deeper tree, and the worst luck among their single faults. See journal/the-tail.md.

const (
	// LargeFleet is the size that the large day stands for.
	LargeFleet = 400_000
	// usualCell is the mean number of nodes in a cell.
	usualCell = 14
	// On the real day these shares of the nodes crash within nearClose of a close, and are paused across it.
	crashOdds, pauseOdds = 0.01, 0.001
	nearClose            = 500 * time.Millisecond
)

// New is scenario.New, and adds the failures that the large day aims at parents.
func New(o scenario.Options) (*scenario.Scenario, error) {
	s, err := scenario.New(o)
	if err != nil || o.Day != scenario.Large {
		return s, err
	}
	rng := streamOf(o.Seed)
	for epoch := s.Warmup; epoch <= s.Last(); epoch++ {
		cast, clusters := CastOf(s, epoch), (LargeFleet-len(s.Nodes))/usualCell
		for level := range 2 {
			failPairs(s, rng, s.Calendar().Close(epoch), cast.pairs(level), clusters>>(level*rollcall.Default.Stride))
		}
	}
	return s, nil
}

// failPairs fails as many of some pairs of parents around a close as would fail in so many clusters.
func failPairs(s *scenario.Scenario, rng *rand.Rand, closes time.Duration, pairs [][]int, clusters int) {
	within := func(from, to time.Duration) time.Duration { return from + time.Duration(rng.Int64N(int64(to-from))) }
	crash := func(machine int) {
		at, down := closes+within(-nearClose, nearClose), within(s.Epoch/50, s.Epoch/5)
		s.Add(scenario.Restart(machine, at, down, scenario.SameDisk)...)
	}
	for range clusters {
		luck := rng.Float64() / crashOdds
		if luck >= crashOdds+2*pauseOdds || len(pairs) == 0 {
			continue
		}
		pair, first := oneOf(rng, pairs), rng.IntN(2)
		crash(pair[first])
		if luck < crashOdds {
			crash(pair[1-first])
			continue
		}
		from := closes - within(50*time.Millisecond, 100*time.Millisecond)
		s.Add(scenario.Freeze(pair[1-first], scenario.Span{From: from, To: from + within(300*time.Millisecond, 3*time.Second)})...)
	}
}

// pairs returns the two parents of each cluster that is so many levels above the cells, and is only a part of its region.
func (c Cast) pairs(level int) (pairs [][]int) {
	shape, sizes, seen := rollcall.Default, map[uint32]int{}, map[ident.Prefix]bool{}
	for _, r := range c.regions {
		sizes[r.ID] = r.Nodes
	}
	for _, m := range c.machines {
		id := c.ids[m]
		depth := shape.CellDepth(sizes[id.Region]) - level*shape.Stride
		if depth <= ident.RegionDepth || seen[id.Prefix(depth)] {
			continue
		}
		seen[id.Prefix(depth)] = true
		members, spared := c.ranked(id.Prefix(depth)), shape.Spared(lot.Tree{Epoch: c.epoch}, id, depth)
		if len(members) > spared+2 {
			pairs = append(pairs, members[spared:spared+2])
		}
	}
	return pairs
}
