package dashboard_test

import (
	"fmt"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"peerstat/api"
)

// incidents returns once the list has these troubles, the newest first, each with whether it lasts.
func (b tab) incidents(want string) {
	b.t.Helper()
	b.await(`[...incidents.tBodies[0].rows].map(r => r.cells[2].textContent + (r.cells[1].textContent === "now" ? " lasts" : " ended")).join("; ") === %q`, want)
}

func TestAnIncidentLastsUntilItIsSeenToEnd(t *testing.T) {
	t.Parallel()
	// The metric has so many reporters in each epoch after the first. With -1 there is no answer.
	reporters := []int{10, 3, 0, -1, 0, 10}
	fleet := func(a *api.Answer, _ url.Values) {
		switch n := reporters[max(a.Epoch-firstCanned, 0)]; n {
		case -1:
			a.Status, a.Reason = api.NotConverged, "gossip has not settled"
		case 0:
			delete(a.Counters, "hits")
		default:
			a.Counters["hits"] = hits(n, int64(50*n))
		}
	}
	const scarce = "Reported by under 90% of nodes: hits"
	page, agent := openCanned(t, "range=900", fleet)
	page.sees("#incidents-note", "None since")
	agent.next(fleet)
	page.incidents(scarce + " lasts")
	agent.next(fleet)
	page.sees("#banner", "No counted node has reported hits since")
	page.incidents(scarce + " lasts")
	page.picture("no-reporter")
	agent.next(fleet)
	page.incidents("No answer lasts; " + scarce + " lasts")
	agent.next(fleet)
	page.incidents("No answer ended; " + scarce + " lasts")
	agent.next(fleet)
	page.incidents("No answer ended; " + scarce + " ended")
	page.await(`banner.hidden`)
}

func TestAWindowOverAnOutageThatHasEnded(t *testing.T) {
	t.Parallel()
	// sin was cut off for five of the window's ten epochs. Each node counts 100 an epoch.
	fleet := func(a *api.Answer, q url.Values) {
		a.RegionCounts = map[string]int{"fra": 7, "sin": 3}
		sin := api.Region{Name: "sin", Expected: 3}
		if a.Window != nil || a.Epoch > firstCanned-9 && a.Epoch <= firstCanned-4 {
			a.Status, a.Counted, a.MissingRegions, a.RegionCounts = api.Partial, 7, []api.Region{sin}, map[string]int{"fra": 7}
		}
		if q.Has("by") {
			of := func(nodes int, sum int64) api.Metrics {
				counter := hits(nodes, sum)
				counter.Coverage = min(float64(nodes), 1)
				return api.Metrics{Counters: map[string]api.Counter{"hits": counter}}
			}
			a.Regions = []api.RegionAnswer{{Region: api.Region{Name: "fra", Counted: 7, Expected: 7}, Metrics: of(7, 7000)}, {Region: sin, Metrics: of(0, 1500)}}
		}
	}
	page, agent := openCanned(t, "window=1000s&regions=1", fleet)
	page.row("by-region", "sin", "0 / 3", "–", "–", "1.5", "nothing counted in 5 of 10 epochs, so its rate is too low")
	page.row("by-region", "fra", "7 / 7", "–", "–", "7", "")
	page.says("#regions li.whole:last-child span", "3 / 3")
	page.says("#regions li.whole:last-child small", "0 / 3 earlier in the window")
	page.picture("now")

	page.do(chromedp.Navigate(fmt.Sprint(agent.url, "/#counter=counters/hits&window=1000s&at=", firstCanned-2)))
	page.sees("#regions-note", "at their fewest in the window up to")
	page.says("#regions li.absent span", "0 / 3")
}

func TestAWindowOverAScaleOutNamesItsWorstEpoch(t *testing.T) {
	t.Parallel()
	page, _ := openCanned(t, "window=1000s", func(a *api.Answer, _ url.Values) {
		a.Counted, a.Expected = 24, 24
		switch {
		case a.Window != nil: // It has the counts of the epoch with the fewest nodes.
			a.Status, a.Counted, a.Expected = api.Partial, 12, 12
		case a.Epoch < firstCanned-5:
			a.Counted, a.Expected = 12, 12
		case a.Epoch == firstCanned-5:
			a.Status, a.Counted = api.Partial, 15
		}
		counter := hits(a.Counted, 500)
		counter.Coverage = float64(a.Counted) / float64(a.Expected)
		a.Feeding, a.Counters["hits"] = &a.Counted, counter
	})
	page.sees("#banner", "Partial answer. These figures cover as few as 15 of 24 nodes, at ")
	page.says("#counted output", "15")
	page.sees("#counted", "of 24 expected")
	page.await(`!document.body.innerText.includes("12 of 12")`)
	page.picture("scale-out")
}

// The agent is canned, since a real one that stalls gives the page notices, which move it too.
func TestSortingTheGroupsKeepsThePlaceAndTheFocus(t *testing.T) {
	t.Parallel()
	spread := func(count int, ms float64) api.Spread {
		return api.Spread{Count: uint64(count), Nodes: 10, Coverage: 1, Quantiles: []api.Quantile{{Q: 0.5, Value: ms, Low: ms, High: ms}, {Q: 0.99, Value: ms, Low: ms, High: ms}}}
	}
	answer := func(a *api.Answer, q url.Values) {
		ms := spread(3000, 20)
		for i := 0; i < 31 && q.Has("by"); i++ {
			name, group := fmt.Sprintf("t%02d", i), spread(100-i, float64(10+i))
			if i == 30 {
				name, group = "slow", spread(1, 9000)
			}
			group.Labels = map[string]string{"tenant": name}
			ms.Groups = append(ms.Groups, group)
		}
		if q.Get("sort") == "p99" {
			slices.Reverse(ms.Groups)
		}
		ms.Groups = ms.Groups[:min(len(ms.Groups), int(number(q, "top", 31)))]
		a.Distributions = map[string]api.Spread{"ms": ms}
		time.Sleep(30 * time.Millisecond) // so that frames are drawn while the page waits
	}
	page, agent := openCanned(t, "spread=distributions/ms&by=tenant", answer)
	page.sees("#spread-groups tbody tr:first-child", "slow")
	page.sees("#spread-chart .u-legend", "slow")
	page.eval(`(heaviest.scrollIntoView({block: "start"}), scrollBy(0, -200))`)
	// Each frame notes how far the button has moved on the screen.
	page.eval(`(top => {
		window.moved = 0;
		const look = () => { moved = Math.max(moved, Math.abs(heaviest.getBoundingClientRect().top - top)); requestAnimationFrame(look); };
		look();
	})(heaviest.getBoundingClientRect().top)`)
	for _, step := range [][2]string{{"heaviest", "t00"}, {"slowest", "slow"}} {
		page.press("#"+step[0], "")
		page.sees("#spread-groups tbody tr:first-child", step[1])
		agent.next(answer)
		s, _ := agent.now()
		page.await(`at.max === "%d"`, s.epoch)
		if got := page.eval(`[document.activeElement.id, moved < 30 || moved]`); got != step[0]+",true" {
			t.Errorf("after pressing %s, the focus and whether the button stayed in place are %s", step[0], got)
		}
	}
	page.picture("sorted")
}

func TestAnEpochWithoutTheMetricLeavesTheGroupsInPlace(t *testing.T) {
	page, agent := openCanned(t, "by=tenant", nil)
	page.says("#total output", "5")
	agent.next(func(a *api.Answer, _ url.Values) { clear(a.Counters) })
	page.sees("#total", "no node reported")
	page.await(`groups.checkVisibility() && groups.style.minHeight !== ""`)
}
