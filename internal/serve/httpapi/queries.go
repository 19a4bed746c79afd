package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"peerstat/internal/figures/query"
	"peerstat/internal/host/quiet"
)

var defaultQuantiles = []float64{0.5, 0.99}

var readersLimit = fmt.Sprintf("%d MiB for readers' requests", maxReaderBytes>>20)

// readQuery is a local.QueryReader. Patterns take far more to compile than to send, so they take turns at that.
// The query is charged to its connection before the turn ends, and until the request does.
func (s *Server) readQuery(r *http.Request, extra ...string) (query.Query, error) {
	if slices.ContainsFunc(r.URL.Query()["match"], func(text string) bool { return strings.Contains(text, "~") }) {
		if !s.compiles.wait(r.Context(), 1) {
			return query.Query{}, query.ErrBusy
		}
		defer s.compiles.Release(1)
		quiet.WakeMonitor()
	}
	q, err := query.Parse(r.URL.RawQuery, extra...)
	if err == nil && !connOf(r).hold(digestOf(tokenOf(r)), needs(r), q.Size()) {
		return query.Query{}, query.ErrBusy
	}
	return q, err
}

// parse reads a request's query, or else refuses the request.
func (s *Server) parse(w http.ResponseWriter, r *http.Request, extra ...string) (query.Query, bool) {
	q, err := s.readQuery(r, extra...)
	switch {
	case errors.Is(err, query.ErrBusy):
		s.busy(w, readersLimit+", or of time for their patterns")
	case err != nil:
		s.refuse(w, http.StatusBadRequest, "http_bad_request", err.Error())
	default:
		q.SetQuantiles(defaultQuantiles)
	}
	return q, err == nil
}
