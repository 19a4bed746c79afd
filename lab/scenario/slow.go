package scenario

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
)

// Slowed is Random with every link up to SlowLink slower: steadily, by chance, or some of each. That begins at
// any moment after the warm-up, and lasts to the end in half of the schedules. No other fault slows a link.
func Slowed(seed uint64) *Scenario {
	s := Random(seed)
	rng := s.stream(forSlowness)
	extra := oneOf(rng, between(rng, 0, SlowLink), between(rng, SlowLink/2, SlowLink), SlowLink)
	steady := oneOf(rng, 0, between(rng, 0, extra), extra)
	from := s.Calendar().Close(s.Warmup) + between(rng, 0, 2*s.Epoch)
	s.Bandwidth = UsualBandwidth
	s.Links = append(slices.DeleteFunc(s.Links, func(f LinkFault) bool { return f.Delay > 0 }), LinkFault{
		During: Span{from, oneOf(rng, clock.Never, from+between(rng, time.Second, 3*s.Epoch))},
		From:   Everyone(), To: Everyone(), Delay: steady, Jitter: extra - steady,
	})
	return s
}
