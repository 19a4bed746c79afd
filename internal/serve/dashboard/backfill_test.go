package dashboard_test

import (
	"math/big"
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

// backfilledUntil is a fleet that began in an epoch. Every window has one hit for each of its seconds.
func backfilledUntil(founded int64) func(*api.Answer, url.Values) {
	return func(a *api.Answer, q url.Values) {
		oneASecond(a, q)
		switch w := a.Window; {
		case w == nil && a.Epoch < founded:
			*a = api.Answer{Status: api.NotConverged}
		case w == nil || w.FirstEpoch >= founded:
		case a.Epoch >= founded:
			a.Status, w.MissingEpochs = api.Partial, int(founded-w.FirstEpoch)
		default:
			a.Status, a.Counted, a.Expected, a.Feeding, w.MissingEpochs = api.Partial, 0, 0, new(0), w.Epochs
			a.Counters["hits"] = api.Counter{Sum: big.NewInt(int64(w.Epochs) * cannedSeconds), FilledEpochs: w.Epochs}
		}
	}
}

func TestABackfillRunsOnIntoTheStepThatIsUnderWay(t *testing.T) {
	t.Parallel()
	page, _ := openCanned(t, "range=86400", backfilledUntil(firstCanned-2))
	page.sees("#charts-note", "is shorter")
	page.await(`at.min === "%d"`, epochsInAnHour-1) // The whole steps have come too.
	page.says("#counter-chart .u-series:last-child .u-value", "1")
}

func TestTheTimeBeforeAFleetBeganIsNoIncident(t *testing.T) {
	t.Parallel()
	for name, founded := range map[string]int64{"hours ago": firstCanned - 200, "minutes ago": firstCanned - 10} {
		t.Run(name, func(t *testing.T) {
			fleet := backfilledUntil(founded)
			page, _ := openCanned(t, "range=86400", func(a *api.Answer, q url.Values) {
				if fleet(a, q); a.Window == nil && a.Epoch == firstCanned-5 {
					a.Incomplete = 1
				}
			})
			page.await(`at.min === "%d"`, epochsInAnHour-1)
			page.incidents("Nodes lost input ended")
		})
	}
}
