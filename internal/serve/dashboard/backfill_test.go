package dashboard_test

import (
	"net/url"
	"testing"

	"peerstat/api"
)

func TestABackfilledDaysRateIsOverTheDay(t *testing.T) {
	page, _ := openCanned(t, "window=24h", func(a *api.Answer, _ url.Values) {
		if w := a.Window; w != nil {
			backfilled := hits(10, 86_400)
			backfilled.FilledEpochs = w.Epochs - 3
			a.Status, w.MissingEpochs, a.Counters["hits"] = api.Partial, w.Epochs-3, backfilled
		}
	})
	page.sees("#total", "86,400 in")
	page.says("#total output", "1")
}
