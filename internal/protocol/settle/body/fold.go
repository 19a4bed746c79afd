package body

import (
	"errors"
	"slices"

	"peerstat/internal/protocol/settle"
)

const (
	// batchBytes is how much is decoded before it is added up. Counters take twenty times as much decoded.
	batchBytes = 256 << 10
	// Three or four rows of over pairBytes in all are added two at a time. Each full row takes about 17 MB while their series are folded.
	pairBytes = 1 << 20
	// heldBytes is the memory of the partial sums that may wait for the next row, unless they are only one.
	heldBytes = 48 << 20
)

var errNoRows = errors.New("there are no rows to add up")

// fold adds up rows in batches. It calls add with the bodies of each, and then with those sums, so no reading is pruned more than a few times.
// Bodies that take much memory are added up sooner. Add may take the series from its parts.
func fold(rows []settle.Row, read func(settle.Row) (*Body, error), add func(parts []*Body) (*Body, error)) (*Body, error) {
	if len(rows) == 0 {
		return nil, errNoRows
	}
	s := partials{read: read, add: add}
	if err := s.push(rows); err != nil {
		return nil, err
	}
	if len(rows) == 1 {
		return add(s.bodies)
	}
	return s.bodies[0], nil
}

// partials are the sums of the rows so far, in their order.
type partials struct {
	read func(settle.Row) (*Body, error)
	add  func([]*Body) (*Body, error)

	bodies []*Body
	// held has each body's memory, and depths through how many sums its readings have gone at most.
	held, depths []int
}

// push adds the sum of some rows.
func (s *partials) push(rows []settle.Row) error {
	if len(rows) == 1 {
		return s.pushRow(rows[0])
	}
	const fanIn = 4
	size, start := 1, len(s.bodies)
	switch bytes := bytesOf(rows); {
	case bytes > pairBytes && len(rows) > 2 && len(rows) <= fanIn:
		size = 2
	case bytes > batchBytes:
		size = (len(rows) + fanIn - 1) / fanIn
	}
	for batch := range slices.Chunk(rows, size) {
		if err := s.push(batch); err != nil {
			return err
		}
	}
	return s.addFrom(start)
}

func (s *partials) pushRow(row settle.Row) error {
	for len(s.bodies) > 1 && s.allHeld() > heldBytes {
		// Those that have been pruned least are added up first.
		from := len(s.bodies) - 2
		for from > 0 && s.depths[from-1] <= s.depths[from] {
			from--
		}
		if err := s.addFrom(from); err != nil {
			return err
		}
	}
	b, err := s.read(row)
	if err == nil {
		s.keep(b, 0)
	}
	return err
}

func (s *partials) allHeld() (bytes int) {
	for _, each := range s.held {
		bytes += each
	}
	return bytes
}

// addFrom replaces the bodies from some place on by their sum, if there are several.
func (s *partials) addFrom(start int) error {
	if len(s.bodies)-start < 2 {
		return nil
	}
	sum, err := s.add(s.bodies[start:])
	if err != nil {
		return err
	}
	depth := slices.Max(s.depths[start:]) + 1
	clear(s.bodies[start:])
	s.bodies, s.held, s.depths = s.bodies[:start], s.held[:start], s.depths[:start]
	s.keep(sum, depth)
	return nil
}

func (s *partials) keep(b *Body, depth int) {
	s.bodies, s.held, s.depths = append(s.bodies, b), append(s.held, b.held()), append(s.depths, depth)
}

func (b *Body) held() int {
	switch {
	case b.window != nil:
		return b.window.Held()
	case b.period != nil:
		return b.period.Held()
	}
	return 0
}
