package summary

import (
	"math"
	"time"

	"peerstat/internal/base/wire"
)

// ClockUnit is the resolution of Clocks.
const ClockUnit = 50 * time.Millisecond

// clocksTag comes before encoded Clocks. No name begins with it, so a region's may follow a summary.
const clocksTag = 1

// Clocks counts nodes by how far their clocks are ahead of one reference, which their fleet agrees on.
// It is a list of an offset, as a signed byte, and a count. Nodes with no offset are left out, so good clocks cost nothing.
type Clocks string

// clockCounts is Clocks unpacked, and indexed by the offset's byte.
type clockCounts [256]int

// ClockOf returns the count of one node.
func ClockOf(ahead time.Duration) Clocks {
	var counts clockCounts
	counts[byte(min(max(ahead.Round(ClockUnit)/ClockUnit, math.MinInt8), math.MaxInt8))] = 1
	return counts.pack()
}

func (counts *clockCounts) add(c Clocks) {
	for r := wire.NewReader([]byte(c)); r.Len() > 0 && r.Err() == nil; {
		at := r.Byte()
		counts[at] = min(counts[at]+r.Int(MaxNodes), MaxNodes)
	}
}

func (counts *clockCounts) pack() Clocks {
	var b []byte
	for at, nodes := range counts {
		if at != 0 && nodes > 0 {
			b = wire.AppendInt(append(b, byte(at)), nodes)
		}
	}
	return Clocks(b)
}

func (c Clocks) plus(other Clocks) Clocks {
	if c == "" || other == "" {
		return c + other
	}
	var counts clockCounts
	counts.add(c)
	counts.add(other)
	return counts.pack()
}

// Median returns the lowest and the highest offset that has no more than half of so many nodes on either side.
func (c Clocks) Median(nodes int) (low, high time.Duration) {
	var counts clockCounts
	counts.add(c)
	counts[0] = nodes
	for _, n := range counts[1:] {
		counts[0] = max(counts[0]-n, 0)
	}
	for offset, below := math.MinInt8, 0; offset <= math.MaxInt8 && 2*below <= nodes; offset++ {
		if 2*below < nodes {
			low = time.Duration(offset) * ClockUnit
		}
		high, below = time.Duration(offset)*ClockUnit, below+counts[byte(offset)]
	}
	return low, high
}
