package endtoend

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

func TestAGaugeIsFlaggedWhileOneOfItsTargetsIsDown(t *testing.T) {
	t.Parallel()
	target := func(queue string, depth int) *httptest.Server {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = fmt.Fprintf(w, "depth{queue=%q} %d\n", queue, depth)
		}))
		t.Cleanup(server.Close)
		return server
	}
	small, large := target("small", 5), target("large", 9000)
	a := countedAgent(t, "--scrape", small.URL, "--scrape", large.URL, "--scrape-gauge", "depth")
	await := func(highest, coverage float64) {
		testtool.Eventually(t, func() (bool, string) {
			answer, _ := a.client.Answer(t.Context(), client.Query{})
			g := answer.Gauges["depth"]
			if g.Max != 9000 && g.Coverage > 0 {
				t.Fatalf("part of the gauge passes for whole: %+v", g)
			}
			return g.Max == highest && g.Coverage == coverage, fmt.Sprintf("the gauge is %+v", g)
		})
	}
	await(9000, 1)
	large.Close()
	await(5, 0)
}

// Each of the four inputs shares a gauge with another. Three set the gauge kept, which loses no label.
func TestGaugesOfTwoInputsThatADroppedLabelMakesOneAreFlagged(t *testing.T) {
	t.Parallel()
	page := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(w, "merged_b{pod=\"scraped\"} 900\nkept 1\n")
	}))
	t.Cleanup(page.Close)
	a, udp := startStatsD(t, 1, "--drop-label", "merged_*:pod", "--scrape", page.URL, "--scrape-gauge", "merged_b,kept")
	testtool.Eventually(t, func() (bool, string) {
		send(t, udp, "merged_a:900|g|#pod:statsd\nkept:1|g")
		_, err := a.client.Record(t.Context(), api.Readings{Labels: map[string]string{"pod": "http"}, Gauges: map[string]float64{"merged_a": 5}})
		testtool.Must(t, err)
		_, err = a.client.Record(t.Context(), api.Readings{Gauges: map[string]float64{"kept": 1}})
		testtool.Must(t, err)
		postOTLP(a.http, fmt.Sprintf(`"name": "merged_b", "gauge": {"dataPoints": [
			{"attributes": [{"key": "pod", "value": {"stringValue": "otlp"}}], "timeUnixNano": "%d", "asInt": 5}]}`, time.Now().UnixNano()))
		answer, _ := a.client.Answer(t.Context(), client.Query{})
		lacksReading := func(name string) bool { return answer.Gauges[name].Incomplete == 1 && answer.Gauges[name].Count == 0 }
		return lacksReading("merged_a") && lacksReading("merged_b") && answer.Gauges["kept"].Coverage == 1, fmt.Sprintf("%+v", answer.Gauges)
	})
}
