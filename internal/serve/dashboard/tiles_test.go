package dashboard_test

import (
	"encoding/json"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
	"peerstat/lab/fleet/fleettest"
)

func TestALimitAsPeopleTypeIt(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	address, _ := startAgent(t, loneAgent(t)...)
	feed(t, client.Config{Address: address}, api.Readings{Distributions: map[string][]float64{"ms": {0.1, 0.4, 500, 900, 2000}}})
	page.do(chromedp.Navigate("http://" + address + "/#le=1,000"))
	page.sees("#share output", "80%")
	for _, c := range [][3]string{
		{"0.25", "ms up to 0.25", "20%"}, {"1 000.5", "ms up to 1,000.5", "80%"}, {"1,000,000", "ms up to 1,000,000", "100%"},
		{"6e2", "ms up to 600", "60%"}, {"−1", "ms up to -1", "0%"},
		{"0,300", "“0,300” is not a number", "–"}, {"1,5", "“1,5” is not a number", "–"}, {"300,1000", "“300,1000” is not a number", "–"},
		{"300ms", "“300ms” is not a number", "–"}, {"<img>", "“<img>” is not a number", "–"},
	} {
		page.enter("le", c[0])
		page.sees("#share", c[1])
		page.await(`share.querySelector("output").textContent === %q`, c[2])
		page.sees("#p99 output", "2,000")
	}
}

func TestAMetricThatBeginsAfterThePageLoaded(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	address, _ := startAgent(t, loneAgent(t)...)
	labels := map[string]string{"route": "/"}
	feed(t, client.Config{Address: address}, api.Readings{Labels: labels, Gauges: map[string]float64{"load": 3}})
	page.do(chromedp.Navigate("http://" + address))
	page.sees("#p50 output", "3")
	page.sees("#total", "no counter was listed at")
	feed(t, client.Config{Address: address}, api.Readings{Labels: labels, Counters: map[string]uint64{"hits": 12}})
	page.sees("#total", "12 in 1 s from 1 node")
}

func TestAWindowsTotalNamesItsFewestNodes(t *testing.T) {
	t.Parallel()
	page, _, f := openFleet(t)
	page.choose("window", "1m")
	f.Kill(5)
	page.sees("#counted", "Fewest nodes counted")
	page.eval(`location.hash = "spread=gauges/load&counter=counters/hits&window=4s"`)
	page.sees("#total", "from at least 11 nodes in each epoch")
}

// No fault makes labelled metrics short on cue, so this agent is a mock.
func TestLabelledMetricsFromFewerNodes(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	answer, err := json.Marshal(api.Answer{Status: api.Partial, Epoch: 100, EpochSeconds: 3600, Counted: 10, Expected: 10, LabelledCounted: 6})
	testtool.Must(t, err)
	page.do(chromedp.Navigate(mockAgent(t, func() []byte { return answer }, nil) + "/#counter=counters/errors"))
	page.sees("#status", "partial")
	page.sees("#banner", "These figures cover 6 of 10 nodes")
	page.sees("#total", "none of 6 nodes reported errors")
	page.sees("#incidents", "6 / 10")
}

func TestTheDemosPageAgreesWithItsRows(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	line := fleettest.Command(t, "demo", "--nodes=12", "--loss=0", "--epoch=2s", "--seed=1")
	demo := testtool.Start(t, exec.Command(line[0], line[1:]...))
	page.do(chromedp.Navigate(demo.Await(t, `dashboard +(http\S+)\s`)))
	gauge, counter := demo.Await(t, `quantiles of the gauge (\w+)\W`), demo.Await(t, `total of the counter (\w+)\W`)
	page.sees("#p99 h2", "p99 of "+gauge)
	page.sees("#total h2", counter+" per second")

	// The tiles and the header are drawn together, so these are of one epoch.
	page.sees("#counted", "100% of 12 expected")
	page.sees("#p99", "over 12 nodes")
	shown := strings.Fields(page.eval(`[epoch.innerText.split(" ")[1], ...[p50, p99].map(t => t.querySelector("output").innerText), total.querySelector("p").innerText.split(" ")[0]]
		.join(" ").replaceAll(",", "")`))
	row := strings.Fields(demo.Await(t, shown[0]+` +all +converged +12 \(12\) +(\S+ \S+ +\S+ \S+ +\d+) `))
	for i, name := range []string{"p50", "p99", "total"} {
		onPage, pageErr := strconv.ParseFloat(shown[1+i], 64)
		inRow, rowErr := strconv.ParseFloat(row[2*i], 64)
		// A row has one decimal, and a tile four digits.
		if slack := 0.051 + inRow/2000; pageErr != nil || rowErr != nil || onPage < inRow-slack || onPage > inRow+slack || name == "total" && onPage != inRow {
			t.Errorf("%s is %s on the page and %s in the row", name, shown[1+i], row[2*i])
		}
	}

	page.do(chromedp.Navigate(demo.Await(t, `by version +(http\S+)\s`)))
	page.sees("#spread-groups tbody tr:first-child", "canary")
}
