package growth

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/histogram"
	"peerstat/internal/figures/summary"
)

// Codec writes fields, or reads them back, so that one list of the fields serves for both.
type Codec struct {
	// Out is what has been written.
	Out []byte
	// In is what is being read, or nil.
	In *wire.Reader

	// These are used again from field to field.
	pairs   []summary.Label
	encoded []byte
}

// Number carries a whole number.
func Number[T ~int8 | ~uint8 | ~uint16 | ~int | ~int64 | ~uint64](c *Codec, v *T) {
	if c.In == nil {
		c.Out = binary.AppendVarint(c.Out, int64(*v))
	} else {
		*v = T(c.In.Varint())
	}
}

// Times carries times and spans.
func (c *Codec) Times(times ...*time.Duration) {
	for _, t := range times {
		Number(c, t)
	}
}

// Floats carries numbers exactly.
func (c *Codec) Floats(floats ...*float64) {
	for _, f := range floats {
		bits := math.Float64bits(*f)
		Number(c, &bits)
		*f = math.Float64frombits(bits)
	}
}

// Flags carries booleans.
func (c *Codec) Flags(flags ...*bool) {
	for _, f := range flags {
		if c.In == nil {
			c.Out = wire.AppendBool(c.Out, *f)
		} else {
			*f = c.In.Bool()
		}
	}
}

// Text carries a string.
func (c *Codec) Text(text *string) {
	if c.In == nil {
		c.Out = wire.AppendBytes(c.Out, *text)
	} else {
		*text = string(c.In.Bytes(c.In.Len()))
	}
}

// Key carries a metric's key.
func (c *Codec) Key(key *summary.Key) {
	Number(c, &key.Kind)
	c.Text(&key.Name)
}

// Labels carries a series' labels.
func (c *Codec) Labels(labels *summary.Labels) {
	c.pairs = c.pairs[:0]
	for name, value := range labels.All() {
		c.pairs = append(c.pairs, summary.Label{Name: name, Value: value})
	}
	List(c, &c.pairs, func(l *summary.Label) {
		c.Text(&l.Name)
		c.Text(&l.Value)
	})
	if c.In != nil {
		var err error
		*labels, err = summary.LabelsOf(c.pairs)
		c.fail(err)
	}
}

// Total carries some growth.
func (c *Codec) Total(t *Total) {
	c.Floats(&t.Value, &t.Sum)
	c.buckets(&t.Buckets)
}

func (c *Codec) buckets(h *histogram.Packed) {
	if c.In == nil {
		c.encoded = h.Unpack().Append(c.encoded[:0])
		c.Out = wire.AppendBytes(c.Out, c.encoded)
		return
	}
	decoded, _, err := histogram.DecodeUnpruned(c.In.Bytes(c.In.Len()))
	*h = decoded.Pack()
	c.fail(err)
}

func (c *Codec) fail(err error) {
	if err != nil {
		c.In.Fail(err.Error())
	}
}

// List carries a slice, whose items each take at least a byte.
func List[T any](c *Codec, list *[]T, carry func(*T)) {
	if c.In == nil {
		c.Out = wire.AppendInt(c.Out, len(*list))
	} else {
		*list = make([]T, c.In.Int(c.In.Len()))
	}
	for i := range *list {
		carry(&(*list)[i])
	}
}

// Carry writes the table, or reads it into an empty one.
func (t *Table) Carry(c *Codec) {
	type entry struct {
		id uint64
		*series
	}
	entries := make([]entry, 0, len(t.series))
	for id, s := range t.series {
		entries = append(entries, entry{id, s})
	}
	List(c, &entries, func(e *entry) {
		if c.In != nil {
			e.series = new(series)
		}
		Number(c, &e.id)
		e.carry(c)
		if c.In != nil {
			t.series[e.id], t.size = e.series, t.size+e.size()
		}
	})
	List(c, &t.forgotten.bits, func(word *uint64) { Number(c, word) })
	c.Times(&t.forgotten.seen)
	if len(t.forgotten.bits) != filterWords {
		t.forgotten.bits = nil
	}
}

func (s *series) carry(c *Codec) {
	c.Key(&s.key)
	c.Floats(&s.Value, &s.Sum, &s.Unbucketed, &s.high, &s.grew, &s.base)
	c.buckets(&s.Buckets)
	c.Times(&s.start, &s.newest, &s.at, &s.seen)
	Number(c, &s.Scale)
	Number(c, &s.doubt)
	Number(c, &s.strikes)
	Number(c, &s.trial)
}

// Carry writes the fractions that are owed, or reads them into a new rounder.
func (r *Rounder) Carry(c *Codec) {
	names := slices.Collect(maps.Keys(r.counters))
	List(c, &names, func(name *string) {
		c.Text(name)
		counter := r.carryOf(*name)
		total, claims := counter.total, slices.Clone(counter.queue)
		c.Floats(&total)
		List(c, (*[]*claim)(&claims), func(one **claim) {
			if c.In != nil {
				*one = new(claim)
			}
			c.Labels(&(*one).labels)
			c.Floats(&(*one).owed)
			if c.In != nil {
				counter.owe(r.claimOf(counter, (*one).labels), (*one).owed)
			}
		})
		counter.total = total
		if c.In != nil && !(math.Abs(total) <= 1) {
			c.In.Fail("a counter is owed more than a fraction")
		}
	})
}
