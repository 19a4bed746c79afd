package recorder

import (
	"bufio"
	"cmp"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// Handler returns next, with each request counted in http_requests by method, route and status, and timed in
// http_request_ms by route. The route is the path of the pattern that matched, so next should be an http.ServeMux or be served by one.
// A request whose handler panics has the status 500.
func (r *Recorder) Handler(next http.Handler) http.Handler {
	requests, durations := r.Counter("http_requests", "method", "route", "status"), r.Distribution("http_request_ms", "route")
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		reply, start, status := &statusWriter{ResponseWriter: w}, time.Now(), http.StatusInternalServerError
		defer func() {
			route := req.Pattern[max(strings.IndexByte(req.Pattern, '/'), 0):]
			if req.Method == http.MethodConnect && status == http.StatusTemporaryRedirect {
				route = "" // A ServeMux that redirects this method gives the client's own path as the pattern.
			}
			requests.Add(1, methodOf(req), route, strconv.Itoa(status))
			durations.Observe(float64(time.Since(start).Microseconds())/1000, route)
		}()
		next.ServeHTTP(reply, req)
		status = cmp.Or(reply.status, http.StatusOK)
	})
}

// methodOf keeps clients from inventing series.
func methodOf(req *http.Request) string {
	switch req.Method {
	case http.MethodGet, http.MethodHead, http.MethodPost, http.MethodPut, http.MethodPatch,
		http.MethodDelete, http.MethodConnect, http.MethodOptions, http.MethodTrace:
		return req.Method
	}
	return "other"
}

// statusWriter notes a reply's status. It has the methods that handlers look for by type, as for streams and WebSockets.
type statusWriter struct {
	http.ResponseWriter
	status int
}

func (w *statusWriter) note(status int) { w.status = cmp.Or(w.status, status) }

func (w *statusWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *statusWriter) WriteHeader(status int) {
	if status >= http.StatusOK || status == http.StatusSwitchingProtocols {
		w.note(status)
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *statusWriter) Write(p []byte) (int, error) {
	w.note(http.StatusOK)
	return w.ResponseWriter.Write(p)
}

func (w *statusWriter) ReadFrom(r io.Reader) (int64, error) {
	n, err := io.Copy(w.ResponseWriter, r)
	if n > 0 {
		w.note(http.StatusOK)
	}
	return n, err
}

func (w *statusWriter) FlushError() error {
	w.note(http.StatusOK)
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w *statusWriter) Flush() { _ = w.FlushError() } // The next write fails too.

func (w *statusWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffered, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err == nil {
		w.note(http.StatusSwitchingProtocols)
	}
	return conn, buffered, err
}
