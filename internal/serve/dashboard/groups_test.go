package dashboard_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"peerstat/api"
	"peerstat/client"
)

// tenant returns one tenant's hits, and so many times of one length.
func tenant(name string, hits uint64, times int, ms float64) api.Readings {
	w := api.Readings{Labels: map[string]string{"tenant": name}, Counters: map[string]uint64{"hits": hits}, Distributions: map[string][]float64{}}
	for range times {
		w.Distributions["ms"] = append(w.Distributions["ms"], ms)
	}
	return w
}

func TestASlowButLightGroup(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	address, _ := startAgent(t, loneAgent(t)...)
	// The two charts have some tenants in common, in other places.
	writes := []api.Readings{tenant(markupRoute, 1, 1, 9000)}
	for i := range 30 {
		writes = append(writes, tenant(fmt.Sprintf("t%02d", i), uint64(1000-10*max(i-25, 25-i)), 50, float64(10+i)))
	}
	feed(t, client.Config{Address: address}, writes...)
	page.do(chromedp.Navigate("http://" + address + "/#by=tenant"))
	page.sees("#spread-groups tbody tr:first-child", markupRoute)
	page.sees("#spread-chart .u-legend", markupRoute)
	page.sees("#spread-other", "rank lower by p99")
	page.await(`document.images.length === 1`)

	// Groups and colours go one to one, over both charts and both tables.
	const oneToOne = `(() => {
		const lines = [...document.querySelectorAll(":is(#spread-chart, #counter-chart) .u-series:not(:first-child)")]
			.map(row => [row.querySelector(".u-label").textContent, getComputedStyle(row.querySelector(".u-marker")).borderTopColor]);
		const swatches = [...document.querySelectorAll(".swatch[style]")].map(s => [s.parentElement.textContent, getComputedStyle(s).backgroundColor]);
		const distinct = (of) => new Set([...lines, ...swatches].map(of)).size;
		return lines.length === 12 && distinct(String) === %d && distinct(p => p[0]) === distinct(String) && distinct(p => p[1]) === distinct(String);
	})()`
	page.await(oneToOne, 9)
	page.picture("slowest")

	page.press("#heaviest", "")
	page.sees("#spread-groups tbody tr:first-child", "t00")
	page.sees("#spread-other", "A slow one may be among them")
	page.await(oneToOne, 12)
}

// foldingAgent returns the address of an agent with so many heavier and slower tenants that the one named slow is folded.
// Its epochs are long, since a write that outlasts its epoch is refused.
func foldingAgent(t *testing.T) string {
	t.Helper()
	address, _ := startAgent(t, append(loneAgent(t), "--epoch=5s")...)
	writes := []api.Readings{tenant("slow", 1, 1, 9000)}
	for i := range 19_000 {
		writes = append(writes, tenant(fmt.Sprint("t", i), 1, 2+200/(i+1), 10))
	}
	for i := range 1100 {
		writes = append(writes, tenant(fmt.Sprint("s", i), 1, 2, 9500))
	}
	feed(t, client.Config{Address: address}, writes...)
	return "http://" + address
}

func TestFoldingIsOwnedUpTo(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	page.do(chromedp.Navigate(foldingAgent(t) + "/#by=tenant"))
	page.sees("#spread-other", "a slow one may be missing from this table. No other group has over 0.")
	page.picture("folded")
}
