package otlp

import "iter"

// hashSet is a set of well-mixed numbers. Unlike a map's, its memory can be fetched ahead for many of them at once. The zero value is empty.
type hashSet struct {
	// slots are a power of two, and at most half full. 0 is an empty one.
	slots   []uint64
	n       int
	hasZero bool
}

// slot returns where a hash is, or else would go.
func (s *hashSet) slot(hash uint64) *uint64 {
	for at, mask := hash, uint64(len(s.slots)-1); ; at++ {
		if slot := &s.slots[at&mask]; *slot == hash || *slot == 0 {
			return slot
		}
	}
}

func (s *hashSet) has(hash uint64) bool {
	if hash == 0 {
		return s.hasZero
	}
	return s.slots != nil && *s.slot(hash) != 0
}

// add reports whether the hash is new.
func (s *hashSet) add(hash uint64) bool {
	if s.has(hash) {
		return false
	}
	s.grow(1)
	*s.slot(hash), s.n, s.hasZero = hash, s.n+1, s.hasZero || hash == 0
	return true
}

// grow makes room for so many more.
func (s *hashSet) grow(more int) {
	old, size := s.slots, max(len(s.slots), 2)
	for size < 2*(s.n+more) {
		size *= 2
	}
	if size > len(old) {
		s.slots = make([]uint64, size)
		for _, hash := range old {
			if hash != 0 {
				*s.slot(hash) = hash
			}
		}
	}
}

// first returns the slot at which the search for a hash begins.
func (s *hashSet) first(hash uint64) uint64 {
	if s.slots == nil {
		return 0
	}
	return s.slots[hash&uint64(len(s.slots)-1)]
}

func (s *hashSet) all() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, hash := range s.slots {
			if hash != 0 && !yield(hash) {
				return
			}
		}
		if s.hasZero {
			yield(0)
		}
	}
}
