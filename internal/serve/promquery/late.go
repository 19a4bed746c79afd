package promquery

// This file keeps late growth from raising a rule's rate. Live answers have such growth in the epoch in which it came, and not its date.
// It belongs to the epochs that lacked something just before.

import (
	"slices"
	"time"
)

// lateFor is how late growth may be and still be in a live answer.
const lateFor = 5 * time.Minute

func (s *share) lacksNothing() bool {
	return !slices.ContainsFunc(s.doubts, func(d doubt) bool { return d == incomplete || d == short || d == partial || d == thin })
}

// lateFromBefore returns how much of a range's late growth may be from before it. None is once the range has had an epoch that lacked nothing.
// Otherwise the growth is taken to be spread over the longest time that it can be.
func (c *column) lateFromBefore(start, end point, opens int64) (growth float64) {
	for i := start.frame; i < end.frame && !c.frames[i].lacksNothing(); i++ {
		frame := c.frames[i]
		if frame.timely == nil {
			continue
		}
		late := c.growthIn(frame) - c.growthIn(frame.timely)
		if i == start.frame {
			late *= 1 - start.fraction
		}
		growth += late * max(1-float64(max(frame.first-opens, 0))/float64(c.lateEpochs), 0)
	}
	return growth
}
