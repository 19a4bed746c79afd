package roster

import (
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/testtool/known"
)

const wideFleet = 30000

// newMaker returns a node of fra, which has 500 nodes, with a floor for the fleet from so many epochs ago.
func newMaker(fleet int, age int64) *rig {
	g, _ := newPair()
	then := g.closeOf(rigEpoch - age)
	g.fleet, g.list[0].dated = floor{Count: total.Count{Name: total.Rest, Expected: fleet}, dated: then, named: then}, then
	return g
}

// hears gives a maker a region's floor and a report of so many names.
func (g *rig) hears(f floor, names tally, known int) {
	o := g.round(rigEpoch)
	f.id = ident.RegionOf(f.Name)
	g.noteOwnFloors(o)
	g.noteFloor(o, f)
	o.reports = withReport(o.reports, report{shard: ident.ID{Region: f.id}.Prefix(ident.RegionDepth), tally: names, known: known}, false)
}

func expectedBy(census []total.Count) int { return revised{counts: census}.expected() }

func TestAnAbsentSiteAddsNothingByAnOutdatedFloor(t *testing.T) {
	for name, f := range map[string]floor{
		"emptied":               {Count: total.Count{Name: "mel"}},
		"raised by a side":      {Count: total.Count{Name: "mel", Expected: 3}, raised: 3},
		"from before it grew":   {Count: total.Count{Name: "mel", Expected: 1}, dated: testEpochs.Close(rigEpoch - 3)},
		"from before it shrank": {Count: total.Count{Name: "mel", Expected: 5}, dated: testEpochs.Close(rigEpoch - 3)},
	} {
		g := newMaker(wideFleet, 1)
		g.hears(f, tally{expected: 3}, 5)
		if got := expectedBy(g.Census(rigEpoch, []total.Region{{Name: "fra", Counted: 500}}, nil)); got != wideFleet {
			t.Errorf("with a floor that is %s, the census expects %d", name, got)
		}
	}
}

func TestAMakerLowersNoFloorThatItsCensusKnowsNothingOf(t *testing.T) {
	heard := []total.Region{{Name: "fra", Counted: 500}}
	t.Run("the floor comes after its first total", func(t *testing.T) {
		g := newMaker(900, 5)
		g.Census(rigEpoch, heard, nil)
		g.round(rigEpoch).hasTotal = true
		g.put(newMaker(wideFleet, 1).fleet)
		if census := g.Census(rigEpoch, heard, nil); expectedBy(census) != wideFleet || census[0].Falls != 0 {
			t.Errorf("the census is %+v", census)
		}
	})
	// A fall would make every node give up the higher floor that this maker has missed.
	t.Run("it has missed a floor, and a node leaves", func(t *testing.T) {
		g := newMaker(900, 5)
		g.hears(floor{Count: total.Count{Name: "mel", Expected: 3}, dated: g.closeOf(rigEpoch - 1)}, tally{expected: 2}, 3)
		if census := g.Census(rigEpoch, append(heard, total.Region{Name: "mel", Counted: 2}), nil); census[0].Falls != 0 {
			t.Errorf("the census is %+v", census)
		}
	})
}

func TestRevisingAnotherNodesTotalTakesNothingFromExpected(t *testing.T) {
	census := []total.Count{{Name: total.Rest, Expected: wideFleet - 10}, {Name: "mel", Expected: 3}, {Name: "sin", Expected: 7}}
	onto := total.NewWithCensus(ofOneNode(1), []total.Region{{Name: "mel", Counted: 1}}, census)
	for name, c := range map[string]struct {
		floor int
		share string
	}{
		"lacks the other sites' floors": {wideFleet, "fra"},
		"has an old floor of the fleet": {900, "fra"},
		"lacks the added site's floor":  {wideFleet, "sin"},
	} {
		shares := []total.Region{{Name: c.share, Counted: 1}}
		more := summary.Part{Onto: onto.Fingerprint, Summary: ofOneNode(2)}
		next, err := onto.Revise(total.Revision{Supplement: more, Regions: shares, Counts: newMaker(c.floor, 1).Recount(onto, false, shares, nil)})
		if err != nil {
			t.Fatal(err)
		}
		if next.Expected != wideFleet || next.Census()[0].Falls != 0 {
			t.Errorf("a node that %s makes the census %+v", name, next.Census())
		}
	}
}

// makes has a maker hold a total of an epoch, which counts all the nodes of some regions.
func (g *rig) makes(epoch int64, heard ...total.Region) *total.Total {
	whole := &summary.Summary{Head: summary.Head{Epoch: epoch, Fingerprint: 1}}
	for _, row := range heard {
		whole.Counted += row.Counted
	}
	t := total.NewWithCensus(whole, heard, g.Census(epoch, heard, nil))
	g.Made(t, t)
	g.Raise(t)
	return t
}

func TestANewSiteThatMissedItsLineIsExpectedOnce(t *testing.T) {
	g, heard := newMaker(600, 2), []total.Region{{Name: "fra", Counted: 500}, {Name: "new", Counted: 1}}
	g.fleet.Lacking, g.fleet.Held = 100, 1
	for _, epoch := range []int64{rigEpoch - 1, rigEpoch} {
		if got := g.makes(epoch, heard...).Expected; got != 601 {
			t.Errorf("epoch %d expects %d", epoch, got)
		}
	}
}

func TestALateRevisionGoesByItsOwnEpochsFloor(t *testing.T) {
	g := newMaker(600, 2)
	onto := g.makes(rigEpoch-1, total.Region{Name: "fra", Counted: 499})
	g.makes(rigEpoch, total.Region{Name: "fra", Counted: 500}, total.Region{Name: "new", Counted: 4})
	for _, c := range g.Recount(onto, true, []total.Region{{Name: "fra", Counted: 1}}, nil) {
		if was := total.CountIn(onto.Census(), c.Name); c.Expected != was.Expected || c.Falls+c.Shrunk > 0 {
			t.Errorf("it turns %+v into %+v", was, c)
		}
	}
}

func ofOneNode(fingerprint uint64) *summary.Summary {
	return &summary.Summary{Head: summary.Head{Epoch: rigEpoch, Counted: 1, Fingerprint: fingerprint}}
}

func TestAStaleReportBringsNoSiteBackInARevision(t *testing.T) {
	g, heard := newMaker(501, 1), []total.Region{{Name: "fra", Counted: 500}}
	site := floor{Count: total.Count{Name: "mel", Expected: 1}, dated: g.closeOf(rigEpoch - 1)}
	g.hears(site, tally{}, 1)
	first := g.Census(rigEpoch, heard, nil)
	g.hears(site, tally{expected: 1}, 1)
	if second := g.census(rigEpoch, heard, nil, revised{first, true}); total.CountIn(first, "mel").Falls != 1 || total.CountIn(second, "mel").Expected > 0 {
		t.Errorf("the census is %+v, and then %+v", first, second)
	}
}

func TestASiteThatWasTakenForNewLosesItsSecondPlace(t *testing.T) {
	for site, want := range map[string]int{"old": 502, "new": 503} {
		g := newMaker(502, 2)
		g.fleet.Lacking, g.fleet.Held = 2, 1
		g.fleet.Fingerprint = (int(ident.RegionOf("fra")) + int(ident.RegionOf("old")) + int(ident.RegionOf("slow"))) % fingerprints
		heard := []total.Region{{Name: "fra", Counted: 500}, {Name: site, Idle: 1}}
		if got := g.makes(rigEpoch-1, heard...).Expected; got != 503 {
			t.Errorf("while the %s site may be a newcomer, %d are expected", site, got)
		}
		if got := g.makes(rigEpoch, heard[0], total.Region{Name: site, Counted: 1}, total.Region{Name: "slow", Idle: 1}).Expected; got < want || site == "old" && got > want {
			t.Errorf("with the %s site and the slow one, %d are expected", site, got)
		}
	}
}

func TestASiteLosesItsSecondPlaceBesideANewcomer(t *testing.T) {
	known.Bug(t, "Among over 64 regions, sites can be expected twice", "503 are expected", func(t *testing.T) {
		g := newMaker(501, 2)
		g.fleet.Lacking, g.fleet.Held = 1, 1
		g.fleet.Fingerprint = (int(ident.RegionOf("fra")) + int(ident.RegionOf("old"))) % fingerprints
		g.makes(rigEpoch-1, total.Region{Name: "fra", Counted: 500}, total.Region{Name: "new", Idle: 1}, total.Region{Name: "old", Idle: 1})
		if got := g.makes(rigEpoch, total.Region{Name: "fra", Counted: 500}, total.Region{Name: "new", Counted: 1}, total.Region{Name: "old", Counted: 1}); got.Expected != 502 {
			t.Errorf("%d are expected", got.Expected)
		}
	})
}

func TestASecondTotalOfAFleetsFirstEpochAddsNoSiteTwice(t *testing.T) {
	for founds, want := range map[bool]int{true: 502, false: 503} {
		g := newMaker(501, 0)
		g.own.wasFounder, g.own.First = founds, rigEpoch+1
		heard := []total.Region{{Name: "fra", Idle: 500}, {Name: "late", Idle: 1}, {Name: "prompt", Idle: 1}}
		if got := expectedBy(g.Census(rigEpoch, heard, nil)); got != want {
			t.Errorf("%d are expected (a founder: %v); want %d", got, founds, want)
		}
	}
}

// The last census named every site. A node that finds the fleet late is counted at once, and was in no earlier total.
func TestNodesThatNoFloorHasHideNoAbsentSite(t *testing.T) {
	for name, before := range map[string]int{"a new site": 0, "a site that has missed its line": 1} {
		g := newMaker(510+before, 1)
		if before > 0 {
			g.hears(floor{Count: total.Count{Name: "mel", Expected: before}, dated: g.closeOf(rigEpoch - 2)}, tally{expected: 3}, 3)
		}
		heard := []total.Region{{Name: "fra", Counted: 500}, {Name: "mel", Counted: 3}}
		if got := expectedBy(g.Census(rigEpoch, heard, nil)); got != 513 {
			t.Errorf("with %s of 3 nodes, and 10 absent ones with no name, %d are expected", name, got)
		}
	}
}

func TestASiteWhoseSummaryWasHandedOverIsExpectedOnce(t *testing.T) {
	for _, row := range []total.Region{{Name: "mel", Counted: 1, Stopping: 1}, {Name: "mel", Counted: 1, Leaving: 1}} {
		if got := expectedBy(newMaker(511, 1).Census(rigEpoch, []total.Region{{Name: "fra", Counted: 500}, row}, nil)); got != 511 {
			t.Errorf("with %+v, %d are expected", row, got)
		}
	}
}

// A fleet that starts slowly may add its second epoch up before its first.
func TestALateTotalOfAFleetsFirstEpochAddsNoSiteTwice(t *testing.T) {
	g := newMaker(502, -1)
	g.own.wasFounder, g.own.First = true, rigEpoch+1
	heard := []total.Region{{Name: "fra", Idle: 500}, {Name: "late", Idle: 1}, {Name: "prompt", Idle: 1}}
	if got := expectedBy(g.Census(rigEpoch, heard, nil)); got != 502 {
		t.Errorf("%d are expected", got)
	}
}
