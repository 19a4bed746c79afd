package body

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"peerstat/internal/figures/summary"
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

func TestBodiesThatTakeMuchMemoryAreAddedUpSooner(t *testing.T) {
	var r summary.Readings
	labels, counters := map[string]string{}, map[string]uint64{}
	for i := range 8 {
		labels[fmt.Sprint("l", i)] = strings.Repeat("v", 250)
	}
	for i := range 1000 {
		counters[fmt.Sprint("c", i)] = 1
	}
	for i := range 4 {
		labels["id"] = fmt.Sprint(i)
		set, _ := summary.NewLabels(labels)
		if err := r.Add(&summary.Batch{Labels: set, Counters: counters}); err != nil {
			t.Fatal(err)
		}
	}
	heavy := Counted(r.Freeze(summary.Origin{}), Place{})
	// A body's count of series shards stands for its rows, and its cutting for the sums that they have been through.
	held, most := 0, 0
	sum, err := fold(make([]settle.Row, 24),
		func(settle.Row) (*Body, error) {
			held++
			most = max(most, held)
			return &Body{period: heavy.period, seriesShards: 1}, nil
		},
		func(parts []*Body) (*Body, error) {
			sum := &Body{period: heavy.period}
			for _, part := range parts {
				sum.seriesShards, sum.cutting = sum.seriesShards+part.seriesShards, max(sum.cutting, part.cutting+1)
			}
			held -= len(parts) - 1
			return sum, nil
		})
	if err != nil || sum.seriesShards != 24 || (most-1)*heavy.held() > heldBytes || sum.cutting > 7 {
		t.Errorf("it adds %d rows in %d steps, and holds %d of %d bytes at once: %v", sum.seriesShards, sum.cutting, most, heavy.held(), err)
	}
}
