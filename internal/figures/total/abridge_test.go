package total_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

// manyRegions returns the full total of regions of 1 to 9 nodes, a tenth of which lack some, and the rows and census that it is made of.
func manyRegions(regions int) (*total.Total, []total.Region, []total.Count) {
	random, head := rand.New(rand.NewPCG(1, uint64(regions))), summary.Head{Epoch: 7}
	var heard []total.Region
	census := []total.Count{{Name: total.Rest, Expected: 5, Falls: 3}}
	for i := range regions {
		c := total.Count{Name: fmt.Sprintf("site%05d", i), Expected: 1 + random.IntN(9)}
		row := total.Region{Name: c.Name, Counted: c.Expected}
		if random.IntN(10) == 0 {
			row.Counted = random.IntN(c.Expected)
			row.Idle = random.IntN(2)
			c.Stopped, c.Departed = c.Expected-row.Present(), 1
		}
		if census = append(census, c); row.Present() > 0 {
			heard, head.Counted, head.Idle = append(heard, row), head.Counted+row.Counted, head.Idle+row.Idle
		}
	}
	return total.NewWithCensus(&summary.Summary{Head: head}, heard, census), heard, census
}

// sumsOf returns all that a total's rows and census say of the fleet.
func sumsOf(t *total.Total) (sums struct{ counted, idle, expected, stopped, departed, regions, missing, short, cut int }) {
	others := total.CountIn(t.Census(), total.Rest).Others
	sums.regions, sums.missing, sums.short, sums.cut = others.Regions+len(t.Listed()), others.Missing, others.Short, t.Cut()
	for _, r := range t.Regions() {
		sums.counted, sums.idle, sums.expected = sums.counted+r.Counted, sums.idle+r.Idle, sums.expected+r.Expected
	}
	for _, r := range t.Listed() {
		if r.Counted == 0 {
			sums.missing++
		} else if r.Counted < r.Expected {
			sums.short++
		}
	}
	for _, c := range t.Census() {
		sums.stopped, sums.departed = sums.stopped+c.Stopped, sums.departed+c.Departed
	}
	return sums
}

func TestAnAbridgedTotalAddsUpToTheFullOneInBoundedBytes(t *testing.T) {
	for _, regions := range []int{65, 400, 10_000} {
		full, _, _ := manyRegions(regions)
		sent, err := total.DecodeFleet(full.Abridge().Bytes())
		if err != nil {
			t.Fatal(err)
		}
		if !sent.IsAbridged() || full.IsAbridged() || len(sent.Bytes()) > 1000 {
			t.Errorf("%d regions: abridged %v, in %d bytes", regions, sent.IsAbridged(), len(sent.Bytes()))
		}
		if sumsOf(sent) != sumsOf(full) || sent.Expected != full.Expected {
			t.Errorf("%d regions: it has %+v, and the full one %+v", regions, sumsOf(sent), sumsOf(full))
		}
		if hubs := sent.Hubs(); len(hubs) != total.MaxHubs || slices.ContainsFunc(hubs, func(r total.Region) bool { return r.Expected < 4 || r.Present() == 0 }) {
			t.Errorf("%d regions: the hubs are %v", regions, hubs)
		}
	}
}

func TestMissingRegionsAreListedBeforeShortOnes(t *testing.T) {
	full, _, _ := manyRegions(600)
	sums, others := sumsOf(full), total.CountIn(full.Abridge().Census(), total.Rest).Others
	if sums.missing == 0 || others.Missing > 0 || others.Short == 0 {
		t.Errorf("of %d missing and %d short regions, it leaves out %+v", sums.missing, sums.short, others)
	}
}

func TestATotalWithNoRestTravelsAsItIs(t *testing.T) {
	full, heard, census := manyRegions(100)
	if plain := total.NewWithCensus(full.Summary(), heard, census[1:]); plain.Abridge() != plain || plain.HasRest() {
		t.Error("it was abridged")
	}
}

func TestListingsRestoreTheFullTotal(t *testing.T) {
	full, heard, census := manyRegions(400)
	first, late := total.AppendListing(nil, heard[:300], census), total.AppendListing(nil, heard[300:], nil)
	if restored, err := full.Abridge().Unabridge([][]byte{first, late}); err != nil || restored.Digest != full.Digest {
		t.Errorf("it differs from the full total: %v", err)
	}
	for name, listings := range map[string][][]byte{"none": nil, "too few": {first}, "one twice": {first, late, late}, "cut": {first, late[:9]}} {
		if _, err := full.Abridge().Unabridge(listings); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}
