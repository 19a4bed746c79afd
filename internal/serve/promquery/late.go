package promquery

// This file keeps late growth from raising a rule's rate. Live answers have such growth in the epoch in which it came, and not its date.
// It belongs to the epochs that lacked something just before.

import "time"

// lateFor is how late growth may be and still be in a live answer.
const lateFor = 5 * time.Minute

// lateFromBefore returns how much of a range's late growth may be from before it. None is if an earlier epoch of the range lacked fewer nodes
// than the gap did. Otherwise the growth is taken to be spread over the longest time that it can be.
func (c *column) lateFromBefore(start, end point, opens int64) (growth float64) {
	var least, last int
	for i := start.frame; i < end.frame; i++ {
		frame := c.frames[i]
		if i == start.frame {
			least = frame.lacks
		}
		if frame.timely != nil && least > 0 && least >= max(frame.lacks, last) {
			late := c.growthIn(frame) - c.growthIn(frame.timely)
			if i == start.frame {
				late *= 1 - start.fraction
			}
			growth += late * max(1-float64(max(frame.first-opens, 0))/float64(c.lateEpochs), 0)
		}
		least, last = min(least, frame.lacks), frame.lacks
	}
	return growth
}
