package roster

import (
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

// Behind an overloaded root, a latecomer's short offer overtakes the long one that has its site's report.
func TestAPartThatOvertakesItsSitesReportAddsNothingToExpected(t *testing.T) {
	const fleet = 30000
	for _, lacking := range []int{0, 1} {
		for _, row := range []total.Region{{Name: "mel", Counted: 1}, {Name: "mel", Idle: 1}} {
			carrier, maker := newPair()
			last, late := maker.closeOf(rigEpoch-1), ident.Of("mel", "late")
			for _, g := range []*rig{carrier, maker} {
				g.fleet = floor{Count: total.Count{Name: total.Rest, Expected: fleet, Lacking: lacking}, dated: last, named: last}
				g.list[0].dated = last
			}
			o := carrier.round(rigEpoch)
			carrier.noteFloor(o, floor{Count: total.Count{Name: "mel", Expected: 3}, id: late.Region, dated: last, named: last})
			o.reports = withReport(o.reports, report{shard: late.Prefix(ident.RegionDepth)}, false)

			var told Told
			rolls := roll.Book{{Region: late.Region, Roll: roll.Of(roll.KeyOf(late, row.Counted > 0))}}
			carrier.AppendOffer(nil, maker.self, rigEpoch, nil, &told, false)
			second := carrier.AppendOffer(nil, maker.self, rigEpoch, rolls, &told, false)
			maker.TakeRider(carrier.host.Link.Self(), rigEpoch, wire.NewReader(second))

			expected := 0
			for _, c := range maker.Census(rigEpoch, []total.Region{row}, rolls) {
				expected += c.Expected
			}
			if expected != fleet {
				t.Errorf("with %+v, and %d places that had no region, the census expects %d", row, lacking, expected)
			}
		}
	}
}

// The total is that of a small side, and names sites whose floors only its maker had.
func TestRevisingAnotherNodesTotalAddsNothingToExpected(t *testing.T) {
	const fleet, newcomers = 30000, 2
	g, _ := newPair()
	last := g.closeOf(rigEpoch - 1)
	g.fleet, g.list[0].dated = floor{Count: total.Count{Name: total.Rest, Expected: fleet}, dated: last, named: last}, last
	census := []total.Count{{Name: total.Rest, Expected: fleet - 10}, {Name: "mel", Expected: 3}, {Name: "new", Expected: newcomers}, {Name: "sin", Expected: 7}}
	onto := total.NewWithCensus(&summary.Summary{Head: summary.Head{Epoch: rigEpoch, Counted: 1}}, []total.Region{{Name: "mel", Counted: 1}, {Name: "new", Idle: newcomers}}, census)

	counts, expected := map[string]int{}, 0
	for _, c := range append(census, g.Recount(onto, false, []total.Region{{Name: "fra", Counted: 1}}, nil)...) {
		expected, counts[c.Name] = expected+c.Expected-counts[c.Name], c.Expected
	}
	if expected != fleet+newcomers || counts["fra"] != 500 {
		t.Errorf("the revised total expects %d: %v", expected, counts)
	}
}

// The carrier had the total from a third node, and passed it on before the root's copy brought the zone's lines.
func TestANodeWhoseNeighboursLackItsLineGetsItFromTheGiver(t *testing.T) {
	head, carrier := newPair()
	head.host.Contacts.Remove(head.self.Prefix(ident.RegionDepth))
	for _, g := range []*rig{head, carrier} {
		g.fleet = floor{Count: total.Count{Name: total.Rest, Expected: 30000}}
		g.round(rigEpoch).hasMajority = true
	}
	own := total.Count{Name: "fra", Expected: 500}
	carrier.round(rigEpoch).lines.list = []line{{floor: floor{Count: own, id: head.self.Region}, row: wholeRow(own), next: 1}}
	head.GivenBy(rigEpoch, carrier.host.Link.Self())
	head.run(2 * time.Second)
	if _, found := head.round(rigEpoch).coming.find(head.self.Region); !found {
		t.Error("the head has not been sent its line")
	}
}
