package recall

import (
	"math"
	"slices"
)

// Span is the epochs from First to Last.
type Span struct{ First, Last int64 }

// Ever is all epochs.
var Ever = Span{math.MinInt64, math.MaxInt64}

func (s Span) has(epoch int64) bool { return epoch >= s.First && epoch <= s.Last }

// spans is a set of epochs, oldest first.
type spans []Span

func (s spans) has(epoch int64) bool {
	return slices.ContainsFunc(s, func(in Span) bool { return in.has(epoch) })
}

// endWith drops the epochs after last, and adds those from first to last, which may be none.
func (s *spans) endWith(first, last int64) {
	list := slices.DeleteFunc(*s, func(in Span) bool { return in.First > last })
	switch end := len(list) - 1; {
	case end >= 0 && (list[end].Last > last || first <= last && list[end].Last+1 >= first):
		list[end].Last = last
	case first <= last:
		list = append(list, Span{First: first, Last: last})
	}
	*s = list
}

// joinBefore fills the gaps before an epoch, which bounds the set.
func (s *spans) joinBefore(epoch int64) {
	for len(*s) > 1 && (*s)[1].First <= epoch {
		(*s)[1].First = (*s)[0].First
		*s = slices.Delete(*s, 0, 1)
	}
}
