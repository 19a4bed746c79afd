package roster

import (
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/total"
)

// The maker is a new replica of a site of three, and first hears of one of them as that sits out an epoch.
func TestARestartAbroadIsNoNewcomerToACopyThatLacksItsName(t *testing.T) {
	const size = 3
	restarted := ident.Of("mel", "restarted")
	site, rolls := restarted.Prefix(ident.RegionDepth), roll.Book{{Region: restarted.Region, Roll: roll.Of(roll.KeyOf(restarted, false))}}
	carrier, maker := newPair()
	last := maker.closeOf(rigEpoch - 1)
	for _, g := range []*rig{carrier, maker} {
		g.put(floor{Count: total.Count{Name: "mel", Expected: size}, id: restarted.Region, dated: last, named: last})
		g.followFloors()
	}
	maker.hold(site)
	o := carrier.round(rigEpoch)
	o.reports = withReport(o.reports, report{shard: site, tally: tally{expected: size}, known: size, version: rigEpoch - 1, isHome: true}, false)

	var told Told
	carrier.AppendOffer(nil, maker.self, rigEpoch, nil, &told, false) // The maker's last process took that.
	maker.TakeRider(carrier.host.Link.Self(), rigEpoch, wire.NewReader(carrier.AppendOffer(nil, maker.self, rigEpoch, rolls, &told, false)))
	if c := total.CountIn(maker.Census(rigEpoch, []total.Region{{Name: "mel", Idle: 1}}, rolls), "mel"); c.Expected != size {
		t.Errorf("the site is expected to have %d nodes", c.Expected)
	}
	if c := total.CountIn(maker.Census(rigEpoch+1, []total.Region{{Name: "mel", Counted: 1}}, nil), "mel"); c.Expected != size {
		t.Errorf("in the next epoch, which brings no report, the site is expected to have %d nodes", c.Expected)
	}
}
