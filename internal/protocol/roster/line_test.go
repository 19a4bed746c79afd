package roster

import (
	"slices"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/total"
)

func TestARevisionBringsADeputyOnlyTheLinesThatItLacks(t *testing.T) {
	g, _ := newPair()
	o, deputy, carrier := g.round(rigEpoch), ident.Of("fra", "deputy"), ident.Of("sin", "carrier")
	var ids []uint32
	for id := range uint32(100) {
		o.lines.list = append(o.lines.list, line{floor: floor{id: id}, row: total.Region{Name: "site"}, next: (id + 1) % 100})
	}
	reports := func(from ident.ID, id uint32) {
		o.noteReporter(from, report{shard: ident.ID{Region: id}.Prefix(ident.RegionDepth)}, false)
	}
	for id := range uint32(90) {
		reports(carrier, id)
		ids = append(ids, id)
	}
	reports(deputy, 0)
	wantLines := func(revises bool, want ...uint32) {
		t.Helper()
		all := reporter{regions: o.reporters[carrier].regions}
		var places []int
		for _, id := range want {
			places = append(places, int(id))
		}
		if got := g.linesFor(o, deputy, revises, true); !slices.Equal(got, o.lines.encode(places, all, deputy.Region)) {
			in := wire.NewReader(got)
			in.Uint32()
			t.Errorf("it gets %d lines, want those of %v", in.Int(100), want)
		}
	}
	wantLines(false, ids...)
	reports(carrier, 95)
	o.lines.list[7].isRevised = true
	wantLines(true, 7, 95)
	wantLines(true, 7, 95) // The last revision may never arrive.
	wantLines(false, append(ids, 95)...)
}
