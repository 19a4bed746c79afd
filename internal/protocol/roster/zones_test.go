package roster

import (
	"fmt"
	"slices"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/total"
)

// sitesNamed returns the rows of whole sites of three nodes.
func sitesNamed(prefix string, n int) (rows []total.Region) {
	for i := range n {
		rows = append(rows, total.Region{Name: fmt.Sprint(prefix, i), Counted: 3, Expected: 3})
	}
	return rows
}

func TestAFleetHasAtMostSixtyFourZones(t *testing.T) {
	for regions, want := range map[int]int{65: 2, 400: 16, 4000: 64, ident.MaxRegions: 64} {
		if got := 1 << zoneDepth(regions); got != want {
			t.Errorf("%d regions form %d zones, want %d", regions, got, want)
		}
	}
}

func TestLeadsAreTheSitesWhoseNamesAreNearestToTheRoots(t *testing.T) {
	city, continent, far := sitesNamed("eu/fra/", 8), sitesNamed("eu/frankenthal/", 40), sitesNamed("us/iad/", 352)
	root, hub := total.Region{Name: "eu/fra/root", Counted: 9, Expected: 9}, city[0]
	city[1].Counted, city[2].Counted, city[2].Expected = 0, 1, 1
	got := appoint(leads{}, root.Name, slices.Concat(far, continent, city, []total.Region{root}), idsOf([]total.Region{hub}))
	var regions []uint32
	for zone, l := range got.list {
		if regions = append(regions, l.region); l.zone != zone {
			t.Errorf("zone %d has the lead of %d", zone, l.zone)
		}
	}
	if want := idsOf(slices.Concat(city[3:], continent[:11])); !slices.Equal(regions, want) {
		t.Errorf("the leads are %x, want %x", regions, want)
	}
}

func TestOnlyTheZoneOfALeadThatIsGoneGetsAnother(t *testing.T) {
	const root = "fra/root"
	rows := slices.Concat(sitesNamed("fra/", 20), sitesNamed("iad/", 380))
	before := appoint(leads{}, root, rows, nil)
	rows[0].Counted = 0
	after := appoint(before, root, rows, nil)
	if !slices.Equal(before.list[1:], after.list[1:]) || after.list[0].region != ident.RegionOf("fra/16") {
		t.Errorf("the leads were %x, and are %x", before.list, after.list)
	}
}

func TestAFleetWithTooFewSitesNearTheRootHasNoLeads(t *testing.T) {
	for root, near := range map[string]int{"fra": 20, "fra/root": 2} {
		if got := appoint(leads{}, root, slices.Concat(sitesNamed("fra/", near), sitesNamed("iad/", 380)), nil); got.list != nil {
			t.Errorf("the leads of %s are %x", root, got.list)
		}
	}
}
