package settle

import (
	"slices"
	"time"
)

// The flags of a reply have the sender's uptime above uptimeShift, rounded down to an index of uptimes.
const uptimeShift = 2

// uptimes rise by a second and a ninth at each step, to over an hour.
var uptimes = func() (steps [1 << (8 - uptimeShift)]time.Duration) {
	for i := 1; i < len(steps); i++ {
		steps[i] = steps[i-1] + steps[i-1]/9 + time.Second
	}
	return steps
}()

func (s *Service) uptime() time.Duration { return s.Now.Mono - s.startedAt }

func uptimeFlags(uptime time.Duration) byte {
	above, _ := slices.BinarySearch(uptimes[:], uptime+1)
	return byte(above-1) << uptimeShift
}

func uptimeIn(flags byte) time.Duration { return uptimes[flags>>uptimeShift] }

// aPeerHasRunFor reports whether any process that has replied began at least so long ago.
func (s *Service) aPeerHasRunFor(d time.Duration) bool { return s.firstPeerAt <= s.Now.Mono-d }
