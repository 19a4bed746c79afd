package member

import (
	"testing"
	"time"
)

// missedFloors are those of a node that loses every copy that its peers send.
type missedFloors struct{ Floors }

func (missedFloors) CaughtUp() bool { return false }

func TestANodeDoesNotRestUntilItHasAPeersFloors(t *testing.T) {
	c, _ := newCrowd(12, func(int) int { return 0 })
	j := c.members[5]
	j.floors = missedFloors{j.floors}
	longestGap := func() (longest time.Duration) {
		for range 120 {
			c.run(time.Second)
			longest = max(longest, c.now.Mono-j.lastSwap)
		}
		return longest
	}
	if gap := longestGap(); gap > patience+time.Second {
		t.Errorf("it cannot join, and goes %v without asking", gap)
	}
	j.floors = j
	if gap := longestGap(); gap < watchfulSwap {
		t.Errorf("it has the floors, and still swaps every %v", gap)
	}
}
