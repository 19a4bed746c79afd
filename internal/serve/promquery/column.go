package promquery

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
)

// A column is one series of a grid. It is a storage.Series whose samples are worked out as they are read.
type column struct {
	*grid
	labels          labels.Labels
	place, fallback int
	// unknown makes its samples NaN. With restless, every other one is infinite, since changes takes NaN for a value that stays.
	unknown, restless bool
}

func (c *column) Labels() labels.Labels { return c.labels }

func (c *column) growthIn(frame *share) float64 {
	if v := frame.value(c.place); !math.IsNaN(v) {
		return v
	}
	return orZero(frame.value(c.fallback))
}

func (c *column) Iterator(chunkenc.Iterator) chunkenc.Iterator {
	at := &cursor{column: c}
	if c.counts {
		at.totals = make([]float64, 1, len(c.frames)+1)
		for i, frame := range c.frames {
			at.totals = append(at.totals, at.totals[i]+c.growthIn(frame))
		}
		at.heard, at.written = c.countHeard(), c.countWritten()
	}
	return storage.NewListSeriesIterator(at)
}

// A cursor is a column's list of samples, and also the one that was got last.
type cursor struct {
	chunks.Sample // for the methods that only histograms are asked
	*column
	point
	index int
	// totals are a counter's values before each frame.
	totals []float64
	// heard and written are as countHeard and countWritten return them.
	heard, written []int
}

func (c *cursor) total(p point) float64 {
	before := c.totals[p.frame]
	switch p.fraction {
	case 0:
		return before
	case 1: // Rounding must not put it above the next, which would be a reset.
		return c.totals[p.frame+1]
	}
	return before + p.fraction*(c.totals[p.frame+1]-before)
}

func (c *cursor) Len() int { return len(c.points) }

func (c *cursor) Get(i int) chunks.Sample {
	c.point, c.index = c.points[i], i
	return c
}

func (*cursor) Type() chunkenc.ValueType { return chunkenc.ValFloat }
func (*cursor) ST() int64                { return 0 }
func (c *cursor) T() int64               { return c.t }

// F marks a series as stale where it is absent, so that the engine does not look back to an old value.
func (c *cursor) F() float64 {
	v := math.NaN()
	switch {
	case c.frame == none:
	case c.unknown && c.restless && c.index%2 == 0:
		return math.Inf(1)
	case c.unknown:
		return v
	case c.isUnheard(), c.isUnwritten():
	case c.starts != nil:
		if v = c.total(c.point) - c.total(c.starts[c.index]); c.opens != nil {
			v = max(v-c.lateFromBefore(c.starts[c.index], c.point, c.opens[c.index]), 0)
		}
		v /= c.per
	case c.counts:
		v = c.total(c.point)
	default:
		v = c.frames[c.frame].value(c.place)
	}
	if math.IsNaN(v) {
		return math.Float64frombits(value.StaleNaN)
	}
	return v
}
