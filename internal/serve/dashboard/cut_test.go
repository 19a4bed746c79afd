package dashboard_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/lot"
	"peerstat/internal/testtool"
	"peerstat/lab/fleet/fleettest"
	"peerstat/lab/scenario"
)

func TestAPageOpenedInsideACut(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	page := newTab(t, http.StatusTooManyRequests)
	s := fleettest.Scenario(t, scenario.Options{Seed: 1, Nodes: 12, Epochs: 200, Loss: new(0.0)})
	f := fleettest.Start(t, s)
	// With this many labelled metrics, a node cannot even tell that a name is not among them without asking peers.
	crowd := api.Readings{Labels: map[string]string{"route": "/"}, Counters: map[string]uint64{"hits": 1000}}
	for i := range 300 {
		crowd.Counters[fmt.Sprint("c", i)] = 1
	}
	for node := range 12 {
		feed(t, client.Config{Address: f.URL(node)}, api.Readings{Gauges: map[string]float64{"load": float64(100 + node)}}, crowd)
	}
	testtool.Must(t, f.AwaitFinal(12))
	healthy := f.Base() + 6
	// The last nodes are regions of their own. The series shard's root has all its past, so it would lack nothing inside a cut.
	inside := 11
	for slices.Contains([]int{seriesShardRoot(s, f.Base()), seriesShardRoot(s, f.Base()+f.Epoch()+1)}, s.Nodes[inside].Region) {
		inside--
	}
	f.Cut(scenario.Regions(s.Nodes[inside].Region))
	testtool.Must(t, f.AwaitFinal(f.Epoch()+2))

	page.do(chromedp.Navigate(f.URL(inside) + "/#spread=gauges/load&counter=counters/hits&regions=1"))
	page.sees("#status", "partial")
	page.sees("#incidents", "Nothing counted from")
	page.sees("#banner", "This agent cannot get hits for")
	page.paints("counter-chart", "grey-wash")
	page.row("by-region", s.RegionName(0), fmt.Sprint("0 / ", regionSize(s, s.Nodes[0].Region)))
	page.picture("inside")
	// Every node has the counts and the plain metric, and no chart blames the fleet for what this node cannot fetch.
	page.await(`!incidents.innerText.includes("No answer") && !%s && !%s`, painted("spread-chart", "grey-wash"), painted("counter-chart", "bad-wash"))
	page.eval(`location.hash += "&at=%d"`, healthy)
	page.sees("#spread-chart .u-legend", "111")
	page.sees("#coverage-chart .u-legend", "100%")
	page.sees("#status", "now: partial")

	f.Heal()
	page.sees("#status", "now: converged")
	page.sees("#counter-chart .u-legend", "6,000")
	page.sees("#total output", "6,000")
	page.await(`!banner.innerText.includes("cannot get") && !%s`, painted("counter-chart", "grey-wash"))
	page.press("#now", "")
	page.row("by-region", s.RegionName(0), fmt.Sprintf("%[1]d / %[1]d", regionSize(s, s.Nodes[0].Region)))
}

// seriesShardRoot returns the region that adds up an epoch's only series shard.
func seriesShardRoot(s *scenario.Scenario, epoch int64) int {
	place := func(n scenario.Node) lot.Place {
		tree := lot.Tree{Epoch: epoch, Lane: uint8(engine.SeriesShard(0, 1))}
		return tree.PlaceOf(ident.RegionOf(s.Regions[n.Region]), regionSize(s, n.Region))
	}
	return slices.MinFunc(s.Nodes, func(a, b scenario.Node) int { return place(a).Compare(place(b)) }).Region
}

func regionSize(s *scenario.Scenario, region int) (nodes int) {
	for _, n := range s.Nodes {
		if n.Region == region {
			nodes++
		}
	}
	return nodes
}

func TestLookingBackDoesNotHideThePresent(t *testing.T) {
	t.Parallel()
	page, s, f := openFleet(t)
	far := s.Nodes[11].Region
	size := regionSize(s, far)
	page.press("#break-down", "")
	page.row("by-region", s.Regions[far], fmt.Sprintf("%[1]d / %[1]d", size))
	whole := f.Base() + f.Epoch() - 1
	page.await(`at.max > %d`, whole)

	// The breakdown follows the present by itself.
	f.Cut(scenario.Group{Regions: []int{far}, Nodes: []int{9, 10}})
	page.row("by-region", s.Regions[far], fmt.Sprint("0 / ", size))

	page.eval(`location.hash += "&at=%d"`, whole)
	page.sees("#counted", "100% of 12 expected")
	page.sees("#banner", "That answer is converged.")
	page.sees("#banner", "Now: Partial answer.")
	page.sees("#status.partial", "now: partial")
	page.picture("past")

	page.press("#break-down", "")
	page.await(`!document.getElementById("by-region").checkVisibility()`)
}
