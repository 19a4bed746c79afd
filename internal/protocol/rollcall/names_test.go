package rollcall

import (
	"fmt"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

func TestAnAbridgedTotalAdmitsOnlyWhatItProvablyLacks(t *testing.T) {
	census := []total.Count{{Name: total.Rest}, {Name: "missing", Expected: 1}}
	var heard []total.Region
	for i := range 100 {
		heard = append(heard, total.Region{Name: fmt.Sprintf("site%03d", i), Counted: 1 + i/90})
		census = append(census, total.Count{Name: heard[i].Name, Expected: heard[i].Counted})
	}
	sent := total.NewWithCensus(&summary.Summary{Head: summary.Head{Counted: 110}}, heard, census).Abridge()
	admits := func(known names, region string) bool {
		return (&version{names: known}).admits(&pile{region: ident.RegionOf(region)}, roll.Roll{2})
	}

	known := namesIn(sent)
	if admits(known, "site000") || admits(known, "new") || admits(known, sent.Hubs()[0].Name) || !admits(known, "missing") {
		t.Error("its rows prove only that the missing region has no node in it")
	}
	known.byRegion[ident.RegionOf("new")] = 0
	if !admits(known.after(sent, sent.Hubs()[:1]), "new") {
		t.Error("a revision of a hub has voided another region's name")
	}
	known.all = true
	revised := known.after(sent, []total.Region{{Name: total.Rest, Counted: 1}})
	if admits(revised, "new") || admits(revised, "newer") || !admits(revised, "missing") {
		t.Error("a revision of the rest may have added to any region that has no row, and to no other")
	}
}
