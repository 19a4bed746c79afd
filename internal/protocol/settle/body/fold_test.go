package body

import (
	"slices"
	"testing"

	"peerstat/internal/protocol/settle"
)

func TestFullRowsAreAddedTwoAtATime(t *testing.T) {
	for _, c := range []struct {
		rows, bytes int
		sums        []int
	}{{3, pairBytes / 4, []int{3}}, {2, pairBytes, []int{2}}, {3, pairBytes / 2, []int{2, 2}}, {4, pairBytes / 2, []int{2, 2, 2}}} {
		var sums []int
		read := 0
		_, err := fold(slices.Repeat([]settle.Row{{Body: make([]byte, c.bytes)}}, c.rows),
			func(settle.Row) (*Body, error) { read++; return new(Body), nil },
			func(parts []*Body) (*Body, error) { sums = append(sums, len(parts)); return new(Body), nil })
		if err != nil || read != c.rows || !slices.Equal(sums, c.sums) {
			t.Errorf("of %d rows of %d bytes it reads %d, in sums of %v: %v", c.rows, c.bytes, read, sums, err)
		}
	}
}
