package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/testtool"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

// cutOffWait is how long nodes may wait that reach few others.
const cutOffWait = 2 * time.Second

// fromEpoch3 is when the network has its shape.
var fromEpoch3 = scenario.Span{From: 30 * time.Second, To: clock.Never}

func regions(n int) (groups []scenario.Group) {
	for region := range n {
		groups = append(groups, scenario.Regions(region))
	}
	return groups
}

// wantAllCounted runs enough epochs for the lot to put carriers everywhere, and demands that each counts all the machines.
func (f *fleet) wantAllCounted(epochs int64) *check.Report {
	f.t.Helper()
	for epoch := int64(3); epoch < 3+epochs; epoch++ {
		f.wantWhole(epoch, f.all)
	}
	r := f.check()
	if r.Falls > 0 {
		f.t.Error(r.Oddities)
	}
	return r
}

func TestChainsStarsAndGateways(t *testing.T) {
	testtool.Long(t)
	type shape struct {
		sizes []int
		links []scenario.LinkFault
	}
	each(t, map[string]shape{
		"five regions in a chain":        {[]int{12, 12, 12, 12, 12}, scenario.Chain(fromEpoch3, 0, regions(5)...)},
		"seven regions in a slow chain":  {[]int{5, 5, 5, 5, 5, 5, 5}, scenario.Chain(fromEpoch3, scenario.SlowLink, regions(7)...)},
		"seven nodes in a chain":         {[]int{7}, scenario.Tail(fromEpoch3, 0, 0, 1, 2, 3, 4, 5)},
		"seven nodes in a slow chain":    {[]int{7}, scenario.Tail(fromEpoch3, scenario.SlowLink, 0, 1, 2, 3, 4, 5)},
		"a tail of four nodes":           {[]int{30, 10}, scenario.Tail(fromEpoch3, 0, 36, 37, 38, 39)},
		"a region behind a gateway":      {[]int{60, 40, 30}, scenario.Gateway(fromEpoch3, 0, 2, 70)},
		"a star around a seed":           {[]int{20, 10, 10}, scenario.Star(fromEpoch3, scenario.Nodes(0))},
		"a star around a region of five": {[]int{20, 10, 5}, scenario.Star(fromEpoch3, scenario.Regions(2))},
	}, func(t *testing.T, c shape) {
		s := inRegions(t, scenario.Options{Loss: new(0.0)}, c.sizes...)
		s.Links = slices.Clone(c.links)
		start(t, s).wantAllCounted(12)
	})
}

func TestANodeWithOneWorkingLinkIsCountedQuickly(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]bool{"to a contact at home": true, "to a contact abroad": false}, func(t *testing.T, atHome bool) {
		const lonely = 50
		f := start(t, inRegions(t, ordinary, 80, 40, 19))
		f.until(fromEpoch3.From)
		contacts := f.Contacts(lonely)
		peer := contacts[slices.IndexFunc(contacts, func(m int32) bool { return m > 2 && (m < 80) == atHome })]
		f.Impair(scenario.LinkFault{From: scenario.Nodes(lonely), To: scenario.Nodes(int(peer)).Others(), Loss: 1})
		if r := f.wantAllCounted(6); r.Wait.Max > cutOffWait {
			t.Errorf("wait: %s", r.Wait)
		}
	})
}

func TestASiteThatIsCutOffSoonCountsAllOfItself(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"as the window opens": -10 * time.Second, "at the close": 0}, func(t *testing.T, at time.Duration) {
		s := plan(t, scenario.Options{Nodes: 400, Layout: scenario.Equal, Day: scenario.Lossy, Epochs: 2})
		s.Links = append(s.Links, scenario.Cut(scenario.Regions(1, 5, 10, 13, 17), scenario.Span{From: s.Calendar().Close(3) + at, To: clock.Never}))
		if r := play(t, s); r.CutOff.Pairs != 100 || r.CutOff.P99 > cutOffWait {
			t.Errorf("cut-off side: %s", r.CutOff)
		}
	})
}
