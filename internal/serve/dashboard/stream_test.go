package dashboard_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/serve/dashboard"
	"peerstat/internal/testtool"
)

// A program that follows the HTTP API with a plain EventSource gets whole answers, and resumes by itself.
func TestABrowsersEventSourceOutlastsARestart(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	args := append(loneAgent(t), "--http="+testtool.LastingAddress(t))
	address, kill := startAgent(t, args...)
	const name = `data:é"\n😀`
	feed(t, client.Config{Address: address}, api.Readings{Gauges: map[string]float64{name: 7}})
	page.do(chromedp.Navigate("http://" + address))
	page.eval(`(() => {
		window.opened = 0;
		window.answers = [];
		const source = new EventSource("/v1/watch");
		source.onopen = () => opened++;
		source.onmessage = (event) => answers.push({...JSON.parse(event.data), stream: opened});
	})()`)
	heard := `answers.some(a => a.stream === %d && a.gauges?.[%q]?.max === 7)`
	page.await(heard, 1, name)
	kill()
	startAgent(t, append(args, "--http="+address)...)
	page.await(heard, 2, name)
}

// A stream does not replay, so what the page held before it lost one may have been replaced.
func TestAnAnswerReplacedWhileDisconnectedIsFetched(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	var counted atomic.Int64
	counted.Store(9)
	answer := func() []byte {
		text, _ := json.Marshal(api.Answer{Status: api.Converged, Epoch: 100, EpochSeconds: 3600, Counted: int(counted.Load()), Expected: 10})
		return text
	}
	cut := make(chan struct{})
	page.do(chromedp.Navigate(mockAgent(t, answer, cut)))
	page.sees("#counted", "90% of 10 expected")
	counted.Store(10)
	cut <- struct{}{}
	page.sees("#counted", "100% of 10 expected")
}

// mockAgent returns the address of an agent with one answer and a silent stream, which a value on cut ends.
func mockAgent(t *testing.T, answer func() []byte, cut <-chan struct{}) string {
	t.Helper()
	mux := http.NewServeMux()
	dashboard.Register(mux)
	mux.HandleFunc("/v1/status", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"epoch_seconds":3600}`) })
	mux.HandleFunc("/v1/names", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{}`) })
	mux.HandleFunc("/v1/missing", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"nodes":[]}`) })
	mux.HandleFunc("/v1/members", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"members":[]}`) })
	mux.HandleFunc("/v1/history", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"answers":[]}`) })
	mux.HandleFunc("/v1/answer", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, "%s", answer()) })
	mux.HandleFunc("/v1/watch", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/event-stream")
		fmt.Fprint(w, ": heartbeat\n\n")
		w.(http.Flusher).Flush()
		select {
		case <-cut:
		case <-r.Context().Done():
		case <-t.Context().Done():
		}
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}
