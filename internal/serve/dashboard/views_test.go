package dashboard_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/host/seal"
	"peerstat/internal/serve/dashboard"
	"peerstat/internal/testtool"
)

// loneAgent returns the arguments of an agent that is a fleet by itself.
func loneAgent(t *testing.T) []string {
	t.Helper()
	key := testtool.File(t, seal.NewKey())
	return []string{"agent", "--key-file=" + key, "--epoch=1s", "--bind=127.0.0.1:0", "--http=127.0.0.1:0"}
}

func TestANewcomersFirstMinutes(t *testing.T) {
	t.Parallel()
	testtool.Need(t, "curl")
	page := newTab(t, http.StatusBadRequest)
	args := append(loneAgent(t), "--http="+testtool.LastingAddress(t))
	address, kill := startAgent(t, args...)
	page.do(chromedp.Navigate("http://" + address))
	page.sees("#start", "No readings yet")
	page.sees("#status", "converged")
	if out, err := exec.Command("sh", "-c", page.eval(`document.getElementById("start-command").innerText`)).CombinedOutput(); err != nil {
		t.Fatalf("the page's command: %v\n%s", err, out)
	}
	page.sees("#p50 h2", "latency_ms")
	page.await(`start.hidden`)

	// That one reading is now in the past, and a new tab finds it.
	page.sees("#banner", "No readings.")
	page.do(chromedp.Navigate("about:blank"), chromedp.Navigate("http://"+address))
	page.sees("#total h2", "requests")
	page.paints("spread-chart", "violet")

	// The address holds the view, and is followed.
	page.choose("range", "300")
	page.do(chromedp.Reload())
	page.await(`range.value === "300"`)
	page.eval(`location.hash = "spread=gauges/other&range=900&rnage=5"`)
	page.sees("#p50 h2", "other")
	page.sees("#banner", "rnage is none of")
	page.await(`range.value === "900"`)
	page.eval(`history.back()`)
	page.sees("#p50 h2", "latency_ms")
	page.eval(`location.hash = "window=900h"`)
	page.sees("#banner", "up to 35d")
	page.sees("#status", "bad view")
	page.choose("window", "")
	page.sees("#status", "converged")

	// Epochs of another length have other numbers.
	kill()
	page.sees("#banner", "Disconnected.")
	startAgent(t, append(args, "--http="+address, "--epoch=2s")...)
	feed(t, client.Config{Address: address}, api.Readings{Gauges: map[string]float64{"latency_ms": 7}, Counters: map[string]uint64{"requests": 50}})
	page.sees("#banner", "now last 2 s, not 1 s")
	page.sees("#total", "50 in 2 s")
	page.await(`at.max - at.min < 100`)
}

func openWithoutAnAgent(t *testing.T) tab {
	t.Helper()
	page := newTab(t, http.StatusNotFound)
	mux := http.NewServeMux()
	dashboard.Register(mux)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	page.do(chromedp.Navigate(server.URL))
	return page
}

func TestAnAddressWithoutAnAgent(t *testing.T) {
	t.Parallel()
	page := openWithoutAnAgent(t)
	page.sees("#banner", "No agent here.")

	for expression, want := range map[string]string{
		`number(0.99997)`: "0.99997", `number(48123456789)`: "48.12G", `number(-0.003)`: "-0.003", `number(0.1 + 0.2)`: "0.3", `number(999999999)`: "1G",
		`number(99.9999999999999)`: "100", `number(1.5e-9)`: "1.5e-9", `number(-Number.MAX_VALUE)`: "-1.798e308", `percent(0.99997)`: "99.997%",
		`ticks(1e18, 1.7e18)`:             "0 500P 1E 1.5E 2E",
		`ticks(-0.003)`:                   "-0.003 -0.002 -0.001 0",
		`ticks(0.99997, 0.99999)`:         "0.99997 0.99998 0.99999",
		`ticks(1799000000, 1799000040)`:   "1.799G 1.79900001G 1.79900002G 1.79900003G 1.79900004G",
		`ticks(-1.7e308, 1.7e308)`:        "-1.79769e308 -1e308 0 1e308 1.79769e308",
		`timeTicks(1, 3600, 2.5).join()`:  "1800,3600",
		`timeTicks(100, 106, 2.5).join()`: "100,105",
	} {
		page.eval(`window.got = undefined, Promise.all([import("/assets/format.js"), import("/assets/scale.js")]).then(([{number, percent, tickLabels}, {valueTicks, timeTicks}]) => {
			const ticks = (...values) => tickLabels(valueTicks(values)).join(" ");
			got = %s;
		})`, expression)
		page.await(`window.got !== undefined`)
		if got := page.eval(`got`); got != want {
			t.Errorf("%s is %q, want %q", expression, got, want)
		}
	}
}

// A past that comes late changes a chart's figures and not its times.
func TestTheAxisFollowsFiguresThatComeLate(t *testing.T) {
	t.Parallel()
	page := openWithoutAnAgent(t)
	page.eval(`import("/assets/chart.js").then(({Chart}) => {
		window.written = [];
		CanvasRenderingContext2D.prototype.fillText = (text) => written.push(text);
		const chart = new Chart(document.body.appendChild(document.createElement("div")), {height: 140});
		const answers = (value) => [1, 2].map((epoch) => ({status: "converged", epoch, epoch_seconds: 10, value}));
		window.show = (value) => chart.show(answers(value), [{label: "line", colour: "blue", figure: (a) => ({value: a.value})}]);
		show(600);
	})`)
	page.await(`window.written?.includes("600")`)
	page.eval(`show(6000)`)
	page.await(`written.includes("6,000")`)
}

// markupRoute would be an element if a label reached the page as markup, and needs quoting in a filter.
const markupRoute = `<img src=x onerror="alert(1)">\,é`

func feedRoutes(t *testing.T, address string) (stop func()) {
	write := func(route, status string, n uint64, ms ...float64) api.Readings {
		return api.Readings{
			Labels:   map[string]string{"route": route, "http.status": status},
			Counters: map[string]uint64{"hits": n}, Distributions: map[string][]float64{"ms": ms},
		}
	}
	return feed(t, client.Config{Address: address},
		write("/", "200", 48_123_456_789, 10, 20, 30), write(markupRoute, "200", 90, 400), write(markupRoute, "503", 10, 900),
		api.Readings{Counters: map[string]uint64{"lossy": 5}, Incomplete: &api.Names{Counters: []string{"lossy"}}})
}

func TestLabelsOnAPhoneByKeyboard(t *testing.T) {
	t.Parallel()
	page := newTab(t, http.StatusBadRequest)
	address, _ := startAgent(t, loneAgent(t)...)
	feedRoutes(t, address)
	page.do(chromedp.EmulateViewport(390, 800), chromedp.Navigate("http://"+address+"/#counter=counters/hits&le=300"))
	page.sees("#share output", "60%")
	page.press("#by button", "route")
	page.row("counter-groups", "/", "48,123,456,789", "48.12G")
	page.row("spread-groups", markupRoute, "2", "400", "900", "0%")
	page.sees("#spread-chart .u-legend", markupRoute)
	page.paints("counter-chart", "orange")
	page.await(`document.activeElement.textContent === "route" && document.activeElement.ariaPressed === "true" && document.images.length === 1`)

	// Nothing is wider than the screen, and no number is broken or cut off.
	page.await(`document.documentElement.scrollWidth <= 390 && [...document.querySelectorAll("output")].every(o => o.scrollWidth <= o.clientWidth)`)
	page.await(`[...document.querySelectorAll("output, #counter-groups td:not(.text)")].every(e => {
		const range = document.createRange();
		range.selectNodeContents(e);
		return range.getClientRects().length === 1;
	})`)

	page.press("#counter-groups button", markupRoute)
	page.sees("#total", "100 in 1 s")
	page.press("#by button", "http.status")
	page.row("counter-groups", "503", "10", "10", "10%")
	page.enter("match", `"http.status"=~"5.."`)
	page.sees("#total", "10 in 1 s")
	page.enter("match", `route=/`)
	page.sees("#banner", "The agent cannot show this view.")
	page.await(`banner.innerText.includes("label=") && !banner.innerText.includes("shell")`)
	page.await(`!/\d/.test(total.querySelector("output").innerText)`)
	page.enter("match", "")

	page.choose("counter", "counters/lossy")
	page.sees("#total .doubt", "incomplete on 1 node")
	page.sees("#banner", "1 node lost some input of lossy")
	page.sees("#incidents", "Incomplete: lossy")
}

func TestWindowsAndSilentLabelledMetrics(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	address, _ := startAgent(t, loneAgent(t)...)
	stop := feedRoutes(t, address)
	feed(t, client.Config{Address: address}, api.Readings{Gauges: map[string]float64{"up": 1}})
	page.do(chromedp.Navigate("http://" + address + "/#spread=distributions/ms&counter=counters/hits&by=route&window=3s"))
	page.row("counter-groups", markupRoute, "300", "100")
	page.sees("#p99", "over 15 observations")
	page.sees("#epoch", "from ")
	page.press("#break-down", "")
	page.sees("#by-region", "48.12G")

	stop()
	page.sees("#p99", "no node reported ms")
	page.do(chromedp.Navigate("about:blank"), chromedp.Navigate("http://"+address))
	page.sees("#p50 h2", "up")
	page.choose("spread", "more")
	page.choose("spread", "distributions/ms")
	page.sees("#p50 h2", "ms")
	page.paints("spread-chart", "violet")
}

func TestAHistogramShowsItsBrackets(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	address, _ := startAgent(t, loneAgent(t)...)
	agent, err := client.New(client.Config{Address: address})
	testtool.Must(t, err)
	testtool.Eventually(t, func() (bool, string) {
		s, err := agent.Status(t.Context())
		return s.Ready, fmt.Sprint("not ready: ", err)
	})
	reply, err := http.Post("http://"+address+"/v1/metrics", "application/json", strings.NewReader(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [
		{"name": "db_seconds", "histogram": {"aggregationTemporality": 1, "dataPoints": [
			{"count": "100", "explicitBounds": [0.1, 1], "bucketCounts": ["20", "70", "10"]}]}}]}]}]}`))
	testtool.Must(t, err)
	testtool.Must(t, reply.Body.Close())
	var epoch int64
	testtool.Eventually(t, func() (bool, string) {
		answers, err := agent.History(t.Context(), client.Query{})
		for _, a := range answers {
			if len(a.Histograms) > 0 {
				epoch = a.Epoch
			}
		}
		return epoch > 0, fmt.Sprint("no histogram: ", err)
	})
	page.do(chromedp.Navigate(fmt.Sprintf("http://%s/#le=1&at=%d", address, epoch)))
	page.sees("#p50 output", "0.1 to 1")
	page.sees("#p99 output", "≥ 1")
	page.sees("#share output", "90%")
	page.sees("#spread-chart .u-legend", "0.1 to 1")
}
