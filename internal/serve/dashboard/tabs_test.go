package dashboard_test

import (
	"fmt"
	"net/url"
	"testing"

	"github.com/chromedp/chromedp"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

// A browser has six connections to one agent, and each tab's stream would hold one for good.
func TestMoreTabsThanConnections(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	first, agent := openCanned(t, "window=1000s", nil)
	tabs := []tab{first}
	for len(tabs) < 7 {
		tabs[len(tabs)-1].sees("#total", "500 in 1,000 s")
		ctx, closeTab := chromedp.NewContext(first.ctx)
		t.Cleanup(closeTab)
		page := tab{t, ctx}
		page.do(chromedp.Navigate(agent.url + "/#counter=counters/hits&window=1000s"))
		tabs = append(tabs, page)
	}
	agent.next(func(a *api.Answer, _ url.Values) { a.Counters["hits"] = hits(10, 700) })
	for _, page := range tabs {
		page.sees("#total", "700 in 1,000 s")
	}
}

func TestAMomentGivenAsATime(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	address, _ := startAgent(t, loneAgent(t)...)
	feed(t, client.Config{Address: address}, api.Readings{Gauges: map[string]float64{"load": 3}})
	page.do(chromedp.Navigate("http://" + address))
	page.says("#p50 output", "3")
	// With epochs of 1 s, the second is beyond any date.
	for _, at := range []string{"1799000000000", "179900000000000"} {
		page.eval(`location.hash = "at=%s"`, at)
		page.sees("#banner", fmt.Sprintf("Epoch %s is still to come.", at))
		page.says("#p50 output", "–")
	}
	page.press("#now", "")
	page.says("#p50 output", "3")
}

func TestAReadingThatCameWhileTheLinkWasDown(t *testing.T) {
	t.Parallel()
	fedAt := func(epoch int64) func(*api.Answer, url.Values) {
		return func(a *api.Answer, _ url.Values) {
			if a.Epoch != epoch {
				a.Feeding, a.Counters = new(0), nil
			}
		}
	}
	page, agent := newTab(t), newCanned(t, script{answer: fedAt(0)})
	page.do(chromedp.Navigate(agent.url))
	page.sees("#start", "No readings yet")
	agent.change(func(s *script) { s.down = true })
	page.sees("#banner", "Disconnected.")
	agent.change(func(s *script) {
		*s = script{epoch: firstCanned + 6, answer: fedAt(firstCanned + 1), names: api.Catalog{Counters: map[string][]string{"hits": {}}}}
	})
	page.sees("#total h2", "hits")
	page.await(`start.hidden`)
}

func TestAPickerStaysOpenWhenItFindsAMetric(t *testing.T) {
	t.Parallel()
	page, agent := newTab(t), newCanned(t, script{names: api.Catalog{Counters: map[string][]string{"hits": {}}}})
	page.do(chromedp.Navigate(agent.url + "/#spread=gauges/load"))
	page.sees("#total", "500 in")
	agent.change(func(s *script) { s.epoch, s.names.Counters = s.epoch+1, map[string][]string{"errors": {}} })
	page.sees("#epoch", fmt.Sprint("epoch ", firstCanned+1))
	page.do(chromedp.Click(chromedp.CSS("#counter")))
	page.await(`[...counter.options].some(o => o.text === "errors")`)
	page.await(`document.activeElement === counter && counter.matches(":open")`)
}

func TestANameCannotReverseText(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	const value, spelt = "a\u202egnp.exe", `a\u202egnp.exe`
	address, _ := startAgent(t, loneAgent(t)...)
	feed(t, client.Config{Address: address}, tenant(value, 7, 1, 5), tenant("other", 100, 1, 5))
	page.do(chromedp.Navigate("http://" + address + "/#by=tenant"))
	page.row("counter-groups", spelt, "7")
	page.sees("#counter-chart .u-legend", spelt)
	page.press("#counter-groups button", spelt)
	page.sees("#total", "7 in 1 s")
	page.eval(`location.hash += "&spread=gauges/%%E2%%80%%AEx"`)
	page.sees("#p50 h2", `\u202ex`)
	page.await(`!(document.body.textContent + match.value).includes("\u202e")`)
}
