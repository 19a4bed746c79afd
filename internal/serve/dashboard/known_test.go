package dashboard_test

import (
	"net/url"
	"testing"

	"peerstat/api"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
)

func TestABackfilledDaysRateIsOverTheDay(t *testing.T) {
	testtool.Need(t, "chromium")
	known.Bug(t, "A backfilled window's rate is too high", `the rate is 288,`, func(t *testing.T) {
		page, _ := openCanned(t, "window=24h", func(a *api.Answer, _ url.Values) {
			if a.Window != nil {
				a.Status, a.Window.MissingEpochs, a.Counters["hits"] = api.Partial, a.Window.Epochs-3, hits(10, 86_400)
			}
		})
		page.sees("#total", "86,400 in")
		if got := page.eval(`document.querySelector("#total output").innerText`); got != "1" {
			t.Errorf("the rate is %s, want 1", got)
		}
	})
}
