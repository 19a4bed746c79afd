package dashboard_test

import (
	"fmt"
	"math/big"
	"net/url"
	"testing"

	"github.com/chromedp/chromedp"

	"peerstat/api"
)

const epochsInAnHour = 3600 / cannedSeconds

// oneASecond gives every answer a total of one for each of its seconds.
func oneASecond(a *api.Answer, _ url.Values) {
	epochs := 1
	if a.Window != nil {
		epochs = a.Window.Epochs
	}
	a.Counters["hits"] = hits(10, int64(epochs)*cannedSeconds)
}

// timeOf returns an expression for the page's words for the opening of an epoch.
func timeOf(epoch int64) string {
	return fmt.Sprintf(`new Date(%d).toLocaleTimeString("en", {timeStyle: "medium", hourCycle: "h23"})`, epoch*cannedSeconds*1000)
}

// clickChart clicks the counter's chart at a share of its width.
func (b tab) clickChart(share float64) {
	b.t.Helper()
	b.eval(`(over => over.onclick({offsetX: over.clientWidth * %v}))(document.querySelector("#counter-chart .u-over"))`, share)
}

func TestAMetricThatHasBeenSilentForHoursCanBePickedInALongView(t *testing.T) {
	t.Parallel()
	older := &api.Catalog{Counters: map[string][]string{"hits": {}, "retired": {}}}
	page, agent := newTab(t), newCanned(t, script{names: api.Catalog{Counters: map[string][]string{"hits": {}}, Gauges: map[string][]string{"g": {}}}, olderNames: older})
	page.do(chromedp.Navigate(agent.url))
	page.says("#total output", "5")
	page.choose("range", "2592000")
	page.eval(`counter.dispatchEvent(new Event("pointerdown"))`)
	page.choose("counter", "counters/retired")
}

func TestALongViewListsAnOutageOfTheLastHourThatHasHealed(t *testing.T) {
	t.Parallel()
	const began, ended = firstCanned - 33, firstCanned - 31 // in the last whole step
	page, _ := openCanned(t, "range=86400", func(a *api.Answer, _ url.Values) {
		if a.Window == nil && a.Epoch >= began && a.Epoch <= ended {
			a.Status, a.Counted = api.Partial, 7
		}
	})
	page.incidents("Partial answer ended")
	page.await(`(cells => cells[0].textContent.endsWith(%s) && cells[1].textContent.endsWith(%s))(incidents.tBodies[0].rows[0].cells)`, timeOf(began+1), timeOf(ended+1))
}

func TestAStepIsDatedAndShadedOverItsOwnTime(t *testing.T) {
	t.Parallel()
	const short = 10 * epochsInAnHour
	page, _ := openCanned(t, "range=86400", func(a *api.Answer, q url.Values) {
		if oneASecond(a, q); a.Window != nil && a.Window.FirstEpoch == short {
			a.Status, a.Counted = api.Partial, 7
		}
	})
	page.incidents("Partial answer ended")
	page.await(`(cells => cells[0].textContent.endsWith(%s) && cells[1].textContent.endsWith(%s))(incidents.tBodies[0].rows[0].cells)`, timeOf(short), timeOf(short+epochsInAnHour))

	// The canned agent's steps begin at epoch 0, and its charts end within an epoch of the present.
	page.await(`(() => {
		const canvas = document.querySelector("#counter-chart canvas"), over = document.querySelector("#counter-chart .u-over");
		const rgb = parseInt(getComputedStyle(document.body).getPropertyValue("--warn-wash").slice(1), 16);
		const copy = new OffscreenCanvas(canvas.width, canvas.height).getContext("2d");
		copy.drawImage(canvas, 0, 0);
		const row = copy.getImageData(over.offsetLeft, over.offsetTop + over.clientHeight * 0.9, over.clientWidth, 1).data;
		const shaded = Array.from({length: over.clientWidth}, (_, x) => (row[4*x] << 16 | row[4*x+1] << 8 | row[4*x+2]) === rgb);
		const epochAt = (x) => x / over.clientWidth * %d;
		return Math.abs(epochAt(shaded.indexOf(true)) - %d) < 4 && Math.abs(epochAt(shaded.lastIndexOf(true)) - %d) < 4;
	})()`, firstCanned+1, short, short+epochsInAnHour)
	page.clickChart(float64(short+4) / firstCanned)
	page.sees("#banner", "That answer is partial")
}

func TestANodeThatAgesOutIsSaidNotToHaveReturned(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		counted, expected, departed int
		want                        string
	}{
		"it ages out":        {9, 9, 0, "1 node never came back, and is no longer expected ended; Partial answer ended"},
		"it returns":         {10, 10, 0, "Partial answer ended"},
		"it stopped cleanly": {9, 9, 1, "1 node stopped and not replaced lasts; Partial answer ended"},
	} {
		t.Run(name, func(t *testing.T) {
			page, _ := openCanned(t, "", func(a *api.Answer, _ url.Values) {
				if a.Epoch > firstCanned-10 {
					a.Counted, a.Expected, a.Departed = c.counted, c.expected, c.departed
				} else if a.Epoch > firstCanned-20 {
					a.Status, a.Counted = api.Partial, 9
				}
			})
			page.incidents(c.want)
		})
	}
}

func TestABackfilledPointSaysWhatItIs(t *testing.T) {
	t.Parallel()
	page, _ := openCanned(t, fmt.Sprint("range=86400&window=1h&at=", 5*epochsInAnHour-1), func(a *api.Answer, _ url.Values) {
		if w := a.Window; w != nil {
			a.Status, a.Counted, a.Expected, a.Feeding, w.MissingEpochs = api.Partial, 0, 0, new(0), w.Epochs
			a.Counters["hits"] = api.Counter{Sum: big.NewInt(7200)}
		}
	})
	page.sees("#total", "7,200 in 3,600 s")
	page.sees("#counted", "dated writes alone")
	page.sees("#banner", "only the writes that are dated to them")
	page.await(`!/NaN|left out|lacks \d|at least 0/.test(document.body.innerText)`)
}

func TestTheStepThatIsUnderWayOpensAsItself(t *testing.T) {
	t.Parallel()
	const sixHours = 6 * 3600
	minutes := ((firstCanned+1)*cannedSeconds - 1) % sixHours / 60
	for name, open := range map[string]func(tab){
		"by a click": func(page tab) { page.clickChart(0.99) },
		"by the slider": func(page tab) {
			page.eval(`Object.assign(at, {value: at.max - at.step}).dispatchEvent(new Event("change"))`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			page, _ := openCanned(t, "range=2592000", oneASecond)
			page.sees("#charts-note", "is shorter")
			open(page)
			page.await(`location.hash.includes("window=%dm") && location.hash.includes("at=")`, minutes)
		})
	}
}

func TestAYoungFleetsMonthHasShorterSteps(t *testing.T) {
	t.Parallel()
	const founded = firstCanned - 4*epochsInAnHour
	page, _ := openCanned(t, "range=2592000", func(a *api.Answer, q url.Values) {
		if oneASecond(a, q); a.Epoch < founded {
			a.Status = api.NotConverged
		}
	})
	page.await("%s.length > 0", requests("step=3600s"))
	page.await(`at.step === "%d"`, epochsInAnHour)
}

func TestAnOldPointKeepsItsFiguresUnderTheHoursChart(t *testing.T) {
	t.Parallel()
	page, _ := openCanned(t, fmt.Sprint("range=86400&window=1h&at=", 5*epochsInAnHour-1), func(a *api.Answer, q url.Values) {
		if oneASecond(a, q); q.Has("epoch") && a.Epoch < firstCanned-epochsInAnHour {
			*a = api.Answer{Status: api.NotConverged, Reason: "that epoch is too old"}
		}
	})
	page.sees("#total", "3,600 in")
	page.choose("range", "3600")
	page.sees("#charts-note", "live answers. Those over")
	page.await(`%s.every(name => !name.includes("epoch=%d"))`, requests("v1/answer"), 5*epochsInAnHour-1)
	page.sees("#total", "3,600 in")
}

// The last hour's live answers begin within a step.
func TestAnOutageIsListedOnceOnEitherSideOfTheLastHoursStart(t *testing.T) {
	t.Parallel()
	const lately, earlier = firstCanned - 31, firstCanned - 50
	for _, seconds := range []string{"86400", "2592000"} {
		t.Run(seconds, func(t *testing.T) {
			page, agent := openCanned(t, "range="+seconds, func(a *api.Answer, _ url.Values) {
				has := func(epoch int64) bool {
					return a.Epoch == epoch || a.Window != nil && a.Window.FirstEpoch <= epoch && epoch <= a.Epoch
				}
				if has(lately) {
					a.Status, a.Counted = api.Partial, 7
				}
				if has(earlier) {
					a.Incomplete = 1
				}
			})
			page.incidents("Partial answer ended; Nodes lost input ended")
			page.await(`incidents.tBodies[0].rows[0].cells[0].textContent.endsWith(%s)`, timeOf(lately+1))

			agent.change(func(s *script) { s.epoch, s.cutOff = s.epoch+1, true })
			page.await(`performance.getEntriesByType("resource").filter(r => r.responseStatus === 503).length >= 3`) // the steps, the open one and the part
			page.sees("#banner", "no replica is in reach")
			page.incidents("Partial answer ended; Nodes lost input ended")
		})
	}
}

func TestLongChartsKeepTheirStepsInACut(t *testing.T) {
	t.Parallel()
	page, agent := openCanned(t, "range=86400", oneASecond)
	const hasAll = `at.min === "%d"`
	page.await(hasAll, epochsInAnHour-1)
	agent.change(func(s *script) { s.epoch, s.cutOff = s.epoch+1, true })
	page.sees("#banner", "no replica is in reach")
	page.await(`(over => (over.onclick({offsetX: 0}), location.hash.includes("at=") && new URLSearchParams(location.hash).get("at") < 200))(document.querySelector("#counter-chart .u-over"))`)
}

func TestAChartTakesAClickDuringWhichTheMouseMoves(t *testing.T) {
	t.Parallel()
	page, _ := openCanned(t, "", nil)
	page.sees("#incidents-note", "None since")
	// In one task, so that the page cannot move meanwhile.
	page.eval(`(over => {
		const {left, top} = over.getBoundingClientRect();
		for (const [type, x] of [["mouseenter", 50], ["mousemove", 50], ["mousedown", 50], ["mousemove", 51], ["mouseup", 51], ["click", 51]]) {
			over.dispatchEvent(new MouseEvent(type, {bubbles: true, clientX: left + x, clientY: top + 20, movementX: 1}));
		}
	})(document.querySelector("#counter-chart .u-over"))`)
	page.sees("#banner", "You are looking at")
}
