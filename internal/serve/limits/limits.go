// Package limits serves an agent's rate limits and quotas: decisions over HTTP and Envoy's gRPC, and who is throttled.
package limits

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"peerstat/api"
	"peerstat/internal/agent/local"
	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/limit"
)

// Path is the route of decisions.
const Path = "/v1/allow"

// listedKeys is how many keys of each limit GET /v1/limits names.
const listedKeys = 1000

// Node is the agent whose limits are served.
type Node interface {
	// Gate returns what decides requests, and the time to give it.
	Gate() (*limit.Gate, clock.Time)
	// Limits returns them with up to so many keys of each.
	Limits(keys int) api.Limits
}

// Service decides requests for one agent.
type Service struct {
	node  Node
	envoy envoy
	recorder
}

// Register adds the routes. The decisions of limits that ask for it are written to the sink, until ctx ends.
func Register(ctx context.Context, mux *http.ServeMux, node Node, sink local.Sink) *Service {
	s := &Service{node: node, envoy: envoy{sink: sink}, recorder: recorder{sink: sink, ended: ctx.Done()}}
	mux.HandleFunc(Path, s.allow)
	mux.HandleFunc("POST "+EnvoyPath, s.shouldRateLimit)
	mux.HandleFunc("GET /v1/limits", func(w http.ResponseWriter, _ *http.Request) { reply(w, http.StatusOK, node.Limits(listedKeys)) })
	return s
}

// question is one request for a decision.
type question struct {
	limit, key string
	cost       uint64
}

func (s *Service) decide(q question) (limit.Decision, error) {
	gate, now := s.node.Gate()
	d, err := gate.Allow(now, q.limit, q.key, float64(q.cost))
	if d.Record && q.cost > 0 {
		s.record(q, d.Verdict)
	}
	return d, err
}

// Header values that replies share.
var (
	noStore = []string{"no-store"}
	overs   = map[limit.Verdict][]string{limit.OverRate: {string(api.OverRate)}, limit.OverQuota: {string(api.OverQuota)}}
)

func (s *Service) allow(w http.ResponseWriter, r *http.Request) {
	h := w.Header()
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		h.Set("Allow", http.MethodGet)
		reply(w, http.StatusMethodNotAllowed, api.Error{Message: fmt.Sprintf("%s takes GET, not %.16s", Path, r.Method)})
		return
	}
	d, err := s.decideQuery(r.URL.RawQuery, r.Header[api.KeyHeader])
	switch h["Cache-Control"] = noStore; {
	case errors.Is(err, limit.ErrUnknown):
		reply(w, http.StatusNotFound, api.Error{Message: err.Error()})
	case errors.Is(err, limit.ErrStarting):
		h.Set("Retry-After", "1")
		reply(w, http.StatusServiceUnavailable, api.Error{Message: err.Error()})
	case err != nil:
		reply(w, http.StatusBadRequest, api.Error{Message: err.Error()})
	case d.Verdict == limit.Allowed:
		w.WriteHeader(http.StatusNoContent)
	default: // With a body, nginx would close the connection after each denial.
		h["Retry-After"], h[api.OverHeader] = []string{strconv.FormatInt(wholeSeconds(d.RetryAfter), 10)}, overs[d.Verdict]
		w.WriteHeader(http.StatusTooManyRequests)
	}
}

// AppendReply appends the bytes that allow sends for a decision, but for the date. It returns nil for a request that has an error.
func (s *Service) AppendReply(b []byte, query string, keys []string) []byte {
	const usual = "Cache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n"
	d, err := s.decideQuery(query, keys)
	switch {
	case err != nil:
		return nil
	case d.Verdict == limit.Allowed:
		return append(b, "HTTP/1.1 204 No Content\r\n"+usual+"\r\n"...)
	}
	b = append(b, "HTTP/1.1 429 Too Many Requests\r\n"+usual+"Content-Length: 0\r\n"+api.OverHeader+": "...)
	b = append(append(b, overs[d.Verdict][0]...), "\r\nRetry-After: "...)
	return append(strconv.AppendInt(b, wholeSeconds(d.RetryAfter), 10), "\r\n\r\n"...)
}

func (s *Service) decideQuery(query string, keys []string) (limit.Decision, error) {
	q, err := readQuestion(query, keys)
	if err != nil {
		return limit.Decision{}, err
	}
	return s.decide(q)
}

func wholeSeconds(d time.Duration) int64 { return int64((d + time.Second - 1) / time.Second) }

// readQuestion refuses a parameter that is repeated, since a key that a proxy has not escaped could otherwise choose its limit.
func readQuestion(query string, headers []string) (q question, err error) {
	var values [3]string
	var isGiven [3]bool
	const limitAt, keyAt, costAt = 0, 1, 2
	for pair := range strings.SplitSeq(query, "&") {
		name, value, _ := strings.Cut(pair, "=")
		at := slices.Index([]string{limitAt: "limit", keyAt: "key", costAt: "cost"}, name)
		switch {
		case pair == "":
			continue
		case at < 0:
			return q, fmt.Errorf("%.40q is no parameter of %s: those are limit, key and cost", name, Path)
		case isGiven[at]:
			return q, fmt.Errorf("%s is given twice", name)
		}
		if values[at], err = url.QueryUnescape(value); err != nil {
			return q, fmt.Errorf("%s: %w", name, err)
		}
		isGiven[at] = true
	}
	q = question{values[limitAt], values[keyAt], 1}
	switch {
	case !isGiven[limitAt]:
		return q, errors.New("name the limit, as in " + Path + "?limit=api&key=acme")
	case len(headers) > 1 || len(headers) == 1 && isGiven[keyAt]:
		return q, errors.New("key is given twice")
	case len(headers) == 1:
		q.key = headers[0]
	case !isGiven[keyAt]:
		return q, errors.New("give a key, as key= or in the header " + api.KeyHeader)
	}
	if isGiven[costAt] {
		if q.cost, err = strconv.ParseUint(values[costAt], 10, 64); err != nil || q.cost == 0 || q.cost > limit.MaxAmount {
			return q, errCost
		}
	}
	return q, nil
}

var errCost = errors.New("the cost must be a whole number from 1 to 1e15")

func reply[T any](w http.ResponseWriter, status int, body T) {
	h := w.Header()
	h["Content-Type"], h["Cache-Control"] = []string{"application/json"}, noStore
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // fails only if the client has gone
}
