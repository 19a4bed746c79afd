package scenario

import (
	"slices"
	"time"
)

// SettlingDated is Settling with writes that are dated, into their own minute and into earlier ones, and with many more reads of single minutes.
// In half of these schedules, one site also crashes and returns on empty disks once the other faults have healed.
func SettlingDated(seed uint64) *Scenario {
	s := Settling(seed)
	g, plan := &lasting{storm: storm{s: s, rng: s.stream(forSchedule)}}, s.Settlement
	if plan.Dated = 0.2; seed%2 == 0 {
		g.loseSite(plan.Calm + HealFor)
	}
	plan.Audits = nil
	g.audit()
	for at := 2 * time.Minute; at < plan.Calm+HealFor; at += between(g.rng, 0, 4*time.Second) {
		plan.Audits = append(plan.Audits, Audit{At: at, Node: g.rng.IntN(len(s.Nodes)), Ago: oneOf(g.rng, 0, between(g.rng, 0, at-2*time.Minute)), Minutes: true, Named: true})
	}
	return s
}

// SettlingLabels is SettlingDated with a second label, which two reads in three do not ask for.
// No live answer has a dated write, so such a read merges series in the processes' rows, and none in the answers.
func SettlingLabels(seed uint64) *Scenario {
	s := SettlingDated(seed)
	s.Settlement.Kinds = true
	for i := range s.Settlement.Audits {
		s.Settlement.Audits[i].Coarse = i%3 > 0
	}
	return s
}

// loseSite empties the disks of a minority's region, unless it has a seed or a node of another fault.
func (g *lasting) loseSite(at time.Duration) {
	s := g.s
	for region := range s.Regions {
		var site []int
		for i, n := range s.Nodes {
			if n.Region == region {
				site = append(site, i)
			}
		}
		isSpoken := func(node int) bool {
			return slices.Contains(s.Seeds, node) || slices.ContainsFunc(s.Events, func(e Event) bool { return e.Node == node })
		}
		if site == nil || 2*len(site) >= len(s.Nodes) || slices.ContainsFunc(site, isSpoken) {
			continue
		}
		for _, node := range site {
			s.Add(Restart(node, at, time.Second, EmptyDisk)...)
		}
		s.Add(Freeze(site[0], Span{at + time.Minute, at + time.Minute + time.Millisecond})...) // Writes are dated until the last event.
		return
	}
}

// WriteDate returns how far back a machine dates its write at some time, or zero if it does not.
func (s *Scenario) WriteDate(node int, at time.Duration) time.Duration {
	dice := s.roll(forObservations, ^uint64(node), uint64(at)).unit() / s.Settlement.Dated
	if dice >= 1 || at >= s.Settlement.Calm || at <= s.Calendar().Open(s.Warmup) {
		return 0
	}
	return time.Duration(dice * dice * float64(at-s.Calendar().Open(s.Warmup)))
}
