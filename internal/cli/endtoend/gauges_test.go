package endtoend

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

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
