package dashboard_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

func TestThrottledAndSpentKeysAreShownAsText(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	config := testtool.File(t, `limits: [{name: api, rate: 1/s}, {name: daily, quota: 5, per: day, tz: `+testtool.MiddayZone()+`}]`)
	address, _ := startAgent(t, append(loneAgent(t), "--config", config)...)
	agent, err := client.New(client.Config{Address: address})
	testtool.Must(t, err)
	defer agent.Close()
	page.do(chromedp.Navigate("http://" + address))
	page.sees("#limits-note", "No key is near its limit.")
	testtool.Eventually(t, func() (bool, string) {
		_, _ = agent.AllowN(t.Context(), "api", markupRoute, 1000) // The page shows whether these were taken.
		_, _ = agent.AllowN(t.Context(), "daily", "acme", 5)
		shown := page.eval(`["#rates", "#quotas"].map((id) => [...document.querySelectorAll(id + " td")].slice(0, 3).map((td) => td.textContent)).join()`)
		return strings.Contains(shown, "api,"+markupRoute+",throttled,daily,acme,spent"), fmt.Sprint("the tables begin with ", shown)
	})
	page.await(`document.images.length === 1`)
	page.picture("limits")
}

func TestKeysThatAreNotListedAreCounted(t *testing.T) {
	t.Parallel()
	daily := api.Limit{Name: "daily", Spent: 132, More: 32, Resets: time.Now(), Rates: []api.KeyRate{}}
	for i := range 100 {
		daily.Quotas = append(daily.Quotas, api.KeyQuota{Key: fmt.Sprint("k", i), Quota: 5, Used: 5})
	}
	page, agent := newTab(t), newCanned(t, script{limits: &api.Limits{Epoch: firstCanned, Limits: []api.Limit{daily}, Versions: []api.LimitsVersion{}}})
	page.do(chromedp.Navigate(agent.url))
	page.sees("#limits-note", "132 keys are spent. The tables leave out 32 keys")
}
