package body_test

import (
	"slices"
	"testing"

	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

func lateRow(boot int) settle.Row {
	return settle.Row{Key: settle.Key{Source: settle.Source{Boot: uint32(boot)}, Period: minute}, Weight: 2, Body: body.Uncounted(leaf(0, first), "fra").Bytes()}
}

func sumAt(level settle.Level, rows ...settle.Row) settle.Row {
	sum := settle.Row{Key: settle.Key{Source: settle.Source{Level: level}, Period: minute}, Body: must(figures.Add(rows))}
	for _, row := range rows {
		sum.Weight += row.Weight
	}
	return sum
}

func TestAGraftIsTheSumOfAllTheParts(t *testing.T) {
	own := ownRow(1, minute)
	own.Weight = settle.OnTime
	regionOf := func(slice int, rows ...settle.Row) settle.Row {
		block := sumAt(settle.Block, sumAt(settle.Cluster, rows...))
		block.Body = must(figures.Split(block.Body))[slice]
		region := sumAt(settle.Region, block)
		region.Slice = uint8(slice)
		return region
	}
	for _, slice := range []int{0, errors} {
		got, want := must(figures.Graft(regionOf(slice, own, lateRow(1)), []settle.Row{lateRow(2)})), regionOf(slice, own, lateRow(1), lateRow(2))
		if names, all := figures.Late(got); got.Weight != want.Weight || !slices.Equal(got.Body, want.Body) || len(names) != 2 || !all {
			t.Errorf("slice %d names %v, and is\n%+v\nwhere the parts make\n%+v", slice, names, got, want)
		}
	}
}

func TestASumThatMayHaveUnnamedLateRowsSaysSo(t *testing.T) {
	var many []settle.Row
	for boot := range 4097 {
		many = append(many, lateRow(boot))
	}
	unnamed := lateRow(1) // It is the cluster's sum of that row, as e10c37fd makes it.
	unnamed.Level = settle.Cluster
	for name, sum := range map[string]settle.Row{
		"too many":           sumAt(settle.Block, sumAt(settle.Cluster, many...)),
		"an earlier release": sumAt(settle.Block, unnamed, sumAt(settle.Cluster, lateRow(2))),
	} {
		if _, all := figures.Late(sum); all {
			t.Errorf("%s: the sum is said to name them all", name)
		}
	}
}
