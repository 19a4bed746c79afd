package dashboard_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"peerstat/api"
)

// openCanned opens a view of the counter hits on a canned agent.
func openCanned(t *testing.T, view string, answer func(*api.Answer, url.Values)) (tab, *canned) {
	t.Helper()
	page, agent := newTab(t), newCanned(t, script{answer: answer})
	page.do(chromedp.Navigate(agent.url + "/#counter=counters/hits&" + view))
	return page, agent
}

// says returns once an element's whole text is this.
func (b tab) says(selector, text string) {
	b.t.Helper()
	b.await(`document.querySelector(%q)?.innerText === %q`, selector, text)
}

// windows answers with 100 hits for each epoch that a window has. The tiles' lacks some epochs, and a breakdown's others.
func windows(tilesLack, breakdownLacks int) func(*api.Answer, url.Values) {
	return func(a *api.Answer, q url.Values) {
		if a.Window == nil {
			return
		}
		a.Window.MissingEpochs = tilesLack
		if q.Has("by") {
			a.Window.MissingEpochs = breakdownLacks
		}
		if a.Window.MissingEpochs > 0 {
			a.Status = api.Partial
		}
		a.Counters["hits"] = hits(10, int64(100*(a.Window.Epochs-a.Window.MissingEpochs)))
		if q.Has("by") {
			a.Regions = []api.RegionAnswer{{Region: api.Region{Name: "fra", Counted: 10, Expected: 10}, Metrics: a.Metrics}}
		}
	}
}

func TestABreakdownThatLacksEpochsSaysSoAndIsFetchedAgain(t *testing.T) {
	t.Parallel()
	// A tenth of this window is four epochs, so it would not be renewed in the next.
	page, agent := openCanned(t, "window=1h&regions=1", windows(0, 25))
	page.sees("#breakdown-note", "It lacks 25 of 36 epochs.")
	agent.next(windows(0, 0))
	page.sees("#breakdown-note", "The converged window")
}

func TestAPastWindowThatLacksEpochsIsFetchedAgain(t *testing.T) {
	t.Parallel()
	page, agent := openCanned(t, fmt.Sprint("window=1000s&regions=1&at=", firstCanned-5), windows(7, 7))
	page.sees("#total", "300 in 300 s")
	page.sees("#breakdown-note", "The partial window")
	agent.next(windows(2, 2))
	page.sees("#total", "800 in 800 s")
	page.sees("#total .doubt", "lacks 2 of 10 epochs")
	page.sees("#breakdown-note", "lacks 2 of 10 epochs")
	agent.next(windows(0, 0))
	page.sees("#total", "1,000 in 1,000 s")
	page.sees("#breakdown-note", "The converged window")
}

func TestAWindowThatIsNotRenewedIsBlanked(t *testing.T) {
	t.Parallel()
	page, agent := openCanned(t, "window=1000s", nil)
	page.sees("#total", "500 in 1,000 s")
	// It is a second short of three epochs old when it comes, and no other follows.
	agent.next(func(a *api.Answer, _ url.Values) {
		if a.Window != nil {
			a.AgeSeconds = 3*cannedSeconds - 1
		}
	})
	page.says("#total output", "–")
	page.sees("#banner", "has not yet given a recent window")
	page.says("#status.good", "now: converged")
}

func TestAMetricWhoseFeedersDied(t *testing.T) {
	t.Parallel()
	reportedBy := func(nodes int, p99 float64) func(*api.Answer, url.Values) {
		return func(a *api.Answer, q url.Values) {
			a.Counters["hits"] = hits(nodes, int64(50*nodes))
			a.Distributions = map[string]api.Spread{"ms": {
				Count: uint64(5 * nodes), Nodes: nodes, Coverage: float64(nodes) / 10,
				Quantiles: []api.Quantile{{Q: 0.5, Value: 9, Low: 9, High: 9}, {Q: 0.99, Value: p99, Low: p99, High: p99}},
				Shares:    []api.Share{{Le: 900, Share: 1, Low: 1, High: 1}},
			}}
			if q.Has("by") {
				a.Regions = []api.RegionAnswer{{Region: api.Region{Name: "fra", Counted: 10, Expected: 10}, Metrics: a.Metrics}}
			}
		}
	}
	page, agent := openCanned(t, "spread=distributions/ms&le=900&regions=1", reportedBy(10, 800))
	page.says("#p99 output", "800")
	page.row("by-region", "fra")
	page.await(`banner.hidden && !document.querySelector(".doubt")`)

	agent.next(reportedBy(1, 20))
	page.says("#p99 output", "20")
	for _, place := range []string{"#p99", "#share", "#total", "#by-region"} {
		page.sees(place+" .doubt", "reported by only 1 of 10 nodes")
	}
	page.sees("#banner", "1 of 10 counted nodes reported ms since")
	page.sees("#incidents", "Reported by under 90% of nodes: ms")
	page.sees("#incidents", "Reported by under 90% of nodes: hits")
	page.paints("spread-chart", "warn-wash")
	page.picture("dead-feeders")
}

func TestACounterFromNoNodeHasNoFigure(t *testing.T) {
	t.Parallel()
	total := func(nodes int) func(*api.Answer, url.Values) {
		return func(a *api.Answer, q url.Values) {
			a.Counters["hits"] = hits(nodes, 0)
			if q.Has("by") {
				a.Regions = []api.RegionAnswer{{Region: api.Region{Name: "fra", Counted: 10, Expected: 10}, Metrics: a.Metrics}}
			}
		}
	}
	page, agent := openCanned(t, "regions=1", total(10))
	page.says("#total output", "0")
	page.row("by-region", "fra", "10 / 10", "–", "–", "0")
	agent.next(total(0))
	page.says("#total output", "–")
	page.row("by-region", "fra", "10 / 10", "–", "–", "–")
	page.says("#counter-chart .u-series:last-child .u-value", "–")
}

func TestAFilterOnAFoldedValue(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	page.do(chromedp.Navigate(foldingAgent(t) + `/#spread=distributions/ms&le=300&match=tenant="slow"`))
	page.sees("#p99", "over 0 to ")
	page.says("#p99 output", "unknown")
	page.says("#share output", "0% to 100%")
}

func TestWithAWindowTheBadgeIsAboutThePresent(t *testing.T) {
	t.Parallel()
	// The region was missing before the charts' five minutes, and within the window.
	const lostAt = firstCanned - 8
	fleet := func(window, present api.AnswerStatus) func(*api.Answer, url.Values) {
		return func(a *api.Answer, _ url.Values) {
			switch {
			case a.Window != nil:
				a.Status, a.Counted = window, 9
			case a.Epoch == lostAt:
				a.Counted, a.MissingRegions = 9, []api.Region{{Name: "sin", Expected: 1}}
			case !a.Final:
				a.Status = present
			}
		}
	}
	page, agent := openCanned(t, "window=1000s&range=300", fleet(api.Partial, api.Converged))
	page.sees("#banner", "Partial answer.")
	page.says("#status.good", "now: converged")

	agent.next(fleet(api.Converged, api.Partial))
	page.says("#status.partial", "now: partial")
	page.sees("#banner", "Now: Partial answer.")
	page.sees("#banner .lost", "In some of the epochs, nothing is counted from sin.")
	page.picture("window")
}

func TestEpochsThatTheAgentCannotGetAreNotCalledUnanswered(t *testing.T) {
	t.Parallel()
	const lacked = firstCanned - 5
	page, agent := newTab(t), newCanned(t, script{
		lacks: []map[string]int64{{"first_epoch": lacked, "last_epoch": lacked}},
		answer: func(a *api.Answer, _ url.Values) {
			if a.Epoch == lacked {
				a.Status = api.NotConverged
			}
		},
	})
	page.do(chromedp.Navigate(agent.url + "/#counter=counters/hits"))
	page.sees("#incidents", "Not fetched")
	page.paints("coverage-chart", "grey-wash")
	agent.next(nil)
	page.sees("#incidents-note", "None since")
}

// An epoch's first answer may be revised to count many more nodes, as at the end of a cut.
func TestABetterPresentDoesNotFetchAWholeHistoryAgain(t *testing.T) {
	t.Parallel()
	counting := func(nodes int) func(*api.Answer, url.Values) {
		return func(a *api.Answer, _ url.Values) {
			if a.Epoch == firstCanned {
				a.Counted = nodes
			} else if a.Epoch < firstCanned-5 {
				a.Status = api.NotConverged // the fleet is young
			}
		}
	}
	page, agent := openCanned(t, "", counting(8))
	page.await(`at.min == %d`, firstCanned-5)
	page.sees("#counted", "80% of 10")
	page.eval(`(real => { window.asked = []; window.fetch = (url, options) => (asked.push(url.pathname), real(url, options)); })(fetch)`)
	agent.change(func(s *script) { s.answer = counting(10) })
	page.sees("#counted", "100% of 10")
	if asked := page.eval(`asked`); strings.Contains(asked, "history") {
		t.Errorf("the page asked for %s", asked)
	}
}

// The fleet shrank to the four nodes whose feeders lived, so the window's fewest reporters and fewest nodes agree.
func TestDeadFeedersInAWindowOverAShrinkingFleet(t *testing.T) {
	t.Parallel()
	covering := func(share float64) func(*api.Answer, url.Values) {
		return func(a *api.Answer, q url.Values) {
			counter := hits(4, 400)
			counter.Coverage = 1
			if a.Window != nil {
				counter.Coverage = share
			}
			a.Counted, a.Expected, a.Counters["hits"] = 4, 4, counter
			if q.Has("by") {
				a.Regions = []api.RegionAnswer{{Region: api.Region{Name: "fra", Counted: 4, Expected: 4}, Metrics: a.Metrics}}
			}
		}
	}
	page, agent := openCanned(t, "window=1000s&regions=1", covering(0.4))
	for _, place := range []string{"#total .doubt", "#by-region .doubt", "#banner"} {
		page.sees(place, "as few as 40% of the nodes")
	}
	agent.next(covering(1))
	page.await(`banner.hidden && !document.querySelector("#total .doubt, #by-region .doubt")`)
}
