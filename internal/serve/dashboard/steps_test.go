package dashboard_test

import (
	"fmt"
	"net/url"
	"testing"

	"peerstat/api"
)

func TestADaysChartsShowHoursAndFollowTheirHealing(t *testing.T) {
	const hour, empty, short = 3600 / cannedSeconds, 10, 20
	day := func(healed bool) func(*api.Answer, url.Values) {
		return func(a *api.Answer, _ url.Values) {
			switch {
			case a.Window == nil:
			case a.Epoch/hour == empty:
				*a = api.Answer{Status: api.NotConverged}
			case a.Epoch/hour == short && !healed:
				a.Status, a.Counted, a.Window.Owed, a.Final = api.Partial, 5, 40, false
				a.Counters["hits"] = hits(5, 3*3600)
			default:
				a.Counters["hits"] = hits(10, 7*int64(a.Window.Epochs)*cannedSeconds)
			}
		}
	}
	page, agent := openCanned(t, "", day(false))
	page.choose("range", "86400")
	page.says("#counter-chart .u-series:last-child .u-value", "7")
	page.sees("#incidents", "No answer")
	page.press("#incidents button", "5 / 10")
	page.says("#total output", "3")
	page.await("%s.length > 0", requests(fmt.Sprint("end=", (short+1)*3600)))
	page.sees("#banner", "40 epochs of single nodes have yet to come")

	agent.next(day(true))
	page.says("#total output", "7")
	page.await(`!incidents.innerText.includes("Partial") && !banner.innerText.includes("yet to come")`)
}

func TestLongChartsEndWithTheStepThatIsUnderWay(t *testing.T) {
	t.Parallel()
	for seconds, step := range map[string]int64{"86400": 3600, "2592000": 6 * 3600} {
		opened := firstCanned * cannedSeconds / step * step / cannedSeconds
		page, _ := openCanned(t, "range="+seconds, func(a *api.Answer, _ url.Values) {
			if w := a.Window; w != nil && w.FirstEpoch == opened {
				a.Counters["hits"] = hits(10, 9*int64(w.Epochs)*cannedSeconds)
			}
		})
		page.says("#counter-chart .u-series:last-child .u-value", "9")
		page.sees("#charts-note", "is shorter")
	}
}
