package dashboard_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"peerstat/client"
	"peerstat/internal/testtool"
)

func TestAFiringAlertIsShownAsText(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	rules := testtool.File(t, `groups: [{name: g, rules: [{alert: Slow, expr: "max by (tenant) (peerstat_fleet_max) > 500", annotations: {summary: "{{ $labels.tenant }} is slow."}}]}]`)
	address, _ := startAgent(t, append(loneAgent(t), "--rules", rules)...)
	feed(t, client.Config{Address: address}, tenant(markupRoute, 1, 3, 900))
	page.do(chromedp.Navigate("http://" + address))
	page.sees("#banner", "Slow is firing. "+markupRoute+" is slow.")
	page.await(`document.images.length === 1`)
	page.picture("alert")
}
