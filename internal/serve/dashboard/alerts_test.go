package dashboard_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"peerstat/api"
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

func TestABadFilterHidesNoAlert(t *testing.T) {
	t.Parallel()
	firing := func(name string) *api.Alerts {
		return &api.Alerts{Firing: []api.Alert{{Labels: map[string]string{"alertname": name}, FiredAt: time.Now()}}}
	}
	page, agent := newTab(t, http.StatusBadRequest), newCanned(t, script{alerts: firing("Slow"), badFilter: "typo"})
	page.do(chromedp.Navigate(agent.url + "/#counter=counters/hits&match=typo"))
	page.sees("#banner", "The agent cannot show this view.")
	page.sees("#banner", "Slow is firing.")
	agent.change(func(s *script) { s.alerts = firing("Down") })
	page.sees("#banner", "Down is firing.")
	// The page no longer knows.
	agent.change(func(s *script) { s.down = true })
	page.await(`!banner.innerText.includes("is firing")`)
}
