package summary

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"
	"sort"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/sketch"
)

// ceiling bounds readings that are not known one by one: how many there are, and how many lie above each value.
// It is immutable, and the zero value allows none.
type ceiling struct {
	all    uint64
	stairs []stair // values increase, and counts fall from below all
}

// stair says that at most so many readings lie above a value.
type stair struct {
	value float64
	most  uint64
}

// How many bits after the leading one tell a ceiling's counts apart. A fine one overstates by up to an eighth, and a coarse one by up to twice.
const unrounded, fine, coarse = 64, 3, 0

func (s *spread) above(v float64) (least, most uint64)   { return s.ranks.Above(v) }
func (s *spread) thresholds() iter.Seq2[float64, uint64] { return s.ranks.Thresholds() }

func (h *bucketDigest) above(v float64) (least, most uint64)   { return h.counts.Above(v) }
func (h *bucketDigest) thresholds() iter.Seq2[float64, uint64] { return h.counts.Thresholds() }

// ceiling returns a fine ceiling of the readings.
func (f *Figures) ceiling() ceiling {
	c := ceiling{all: f.weight.lo}
	if f.digest != nil {
		c.stairs = make([]stair, 0, min(f.digest.entries(), 32))
	}
	for value, most := range f.values().thresholds() {
		c.descend(stair{value, most}, fine)
	}
	return c
}

// ceiling is that of the cell's figures. It leaves a short stream as a list, since most of those are about to be folded:
// a list joins another stream for the cost of its own length, and a sketch for that of both.
func (c *cell) ceiling(kind Kind) ceiling {
	const short = 64
	s, isStream := c.collector.(*stream)
	if !isStream || len(s.pending) > short || s.ranks.Len() > 0 || s.packed != nil {
		f := c.figures(kind)
		return f.ceiling()
	}
	sketch.Sort(s.pending)
	bound, above := ceiling{c.amount, make([]stair, 0, len(s.pending))}, c.amount
	for i, o := range s.pending {
		if above -= o.Weight; i+1 == len(s.pending) || s.pending[i+1].Value != o.Value {
			bound.descend(stair{o.Value + 0, above}, fine)
		}
	}
	return bound
}

// descend builds a ceiling from its lowest value up. It leaves out a stair that the precision does not tell from the last.
func (c *ceiling) descend(s stair, precision int) {
	last := c.before(len(c.stairs))
	if shift := max(bits.Len64(last)-1-precision, 0); s.most>>shift < last>>shift {
		c.stairs = append(c.stairs, s)
	}
}

// before returns the bound just below the value of stair i.
func (c ceiling) before(i int) uint64 {
	if i == 0 {
		return c.all
	}
	return c.stairs[i-1].most
}

// above returns the most readings that lie above v.
func (c ceiling) above(v float64) uint64 {
	return c.before(sort.Search(len(c.stairs), func(i int) bool { return c.stairs[i].value > v }))
}

// justBelow returns the number such that a reading is above it if it is v or more.
func justBelow(v float64) float64 { return math.Nextafter(v, math.Inf(-1)) }

// capped returns the ceiling of readings that are also known to be at most n.
func (c ceiling) capped(n uint64) ceiling {
	return ceiling{min(c.all, n), c.stairs[sort.Search(len(c.stairs), func(i int) bool { return c.stairs[i].most < n }):]}
}

// sumCeilings returns the ceiling of all the parts' readings together.
func sumCeilings(precision int, parts ...ceiling) ceiling {
	if len(parts) == 1 {
		return parts[0]
	}
	var sum ceiling
	for _, c := range parts {
		sum.all += c.all
	}
	most := sum.all
	for _, d := range appendDrops(make([]stair, 0, 512), parts) {
		most -= d.most
		sum.descend(stair{d.value, most}, precision)
	}
	return sum
}

// appendDrops appends each value at which the parts' bounds fall, in order, and by how much they do together.
func appendDrops(drops []stair, parts []ceiling) []stair {
	if len(parts) <= 1 {
		for _, c := range parts {
			for i, s := range c.stairs {
				drops = append(drops, stair{s.value, c.before(i) - s.most})
			}
		}
		return drops
	}
	start := len(drops)
	drops = appendDrops(drops, parts[:len(parts)/2])
	middle := len(drops)
	drops = appendDrops(drops, parts[len(parts)/2:])
	end := len(drops)
	for a, b := drops[start:middle], drops[middle:]; len(a)+len(b) > 0; a = a[1:] {
		if len(a) == 0 || len(b) > 0 && b[0].value < a[0].value {
			a, b = b, a
		}
		if last := len(drops) - 1; last >= end && drops[last].value == a[0].value {
			drops[last].most += a[0].most
		} else {
			drops = append(drops, a[0])
		}
	}
	return slices.Delete(drops, start, end)
}

// or returns a ceiling that holds wherever c or other does.
func (c ceiling) or(other ceiling, precision int) ceiling {
	if c.covers(other, ceiling{}) {
		return c
	}
	both := slices.Concat(c.stairs, other.stairs)
	slices.SortFunc(both, func(a, b stair) int { return cmp.Compare(a.value, b.value) })
	either := ceiling{all: max(c.all, other.all)}
	for _, s := range both {
		either.descend(stair{s.value, max(c.above(s.value), other.above(s.value))}, precision)
	}
	return either
}

// orBoth is or for the sum of a and b.
func (c ceiling) orBoth(a, b ceiling, precision int) ceiling {
	if c.covers(a, b) {
		return c
	}
	return c.or(sumCeilings(unrounded, a, b), precision)
}

// covers reports whether c holds for the readings of a and b together.
func (c ceiling) covers(a, b ceiling) bool {
	i, j := 0, 0
	for _, s := range c.stairs {
		for i < len(a.stairs) && a.stairs[i].value <= s.value {
			i++
		}
		for j < len(b.stairs) && b.stairs[j].value <= s.value {
			j++
		}
		if s.most < a.before(i)+b.before(j) {
			return false
		}
	}
	return c.all >= a.all+b.all
}

// share returns the largest share of the readings from some value up, out of all, that those of c and of lost can have together.
// It looks only at the values of c, and pads each tail with a hundredth of all, or lone outliers would outrank whatever makes up the p99.
func (c ceiling) share(lost, all ceiling) (largest float64) {
	for i := range len(c.stairs) + 1 {
		v := math.MaxFloat64 // A histogram's last bucket has no end.
		if i < len(c.stairs) {
			v = justBelow(c.stairs[i].value)
		}
		if n := c.before(i); n > 0 {
			largest = max(largest, float64(n+lost.above(v))/(float64(all.above(v))+float64(all.all)/100))
		}
	}
	return largest
}

func appendStairs(b []byte, stairs []stair) []byte {
	b = wire.AppendInt(b, len(stairs))
	for _, s := range stairs {
		b = binary.AppendUvarint(appendNumber(b, s.value), s.most)
	}
	return b
}

// readCeiling reads the stairs of a ceiling of so many readings.
func readCeiling(r *wire.Reader, all uint64) ceiling {
	c := ceiling{all: all}
	for i := range r.Int(min(r.Len()/2, 64<<fine)) {
		s := stair{readNumber(r, r.Uvarint()), r.Uvarint()}
		if s.most >= c.before(i) || i > 0 && s.value <= c.stairs[i-1].value {
			r.Fail("bad bound on the tail")
			break
		}
		c.stairs = append(c.stairs, s)
	}
	return c
}
