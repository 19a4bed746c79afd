// Package client talks to a Peerstat agent over HTTP. It imports only the standard library and
// package api, which holds the bodies.
//
// A Client is safe for concurrent use. It ignores HTTP_PROXY and its like. It never repeats a write,
// because counters and observations add up. A Feeder does, safely. A call ends with its context, or when the agent has been silent for
// Config.Timeout beyond any wait that was asked for. Errors are an *UnreachableError, a
// *RefusedError, or the context's.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"peerstat/api"
)

// DefaultTimeout is the Timeout of a Config that has none.
const DefaultTimeout = 10 * time.Second

// idleLimit is under the 10 s after which an agent closes a connection that has carried no request.
// Concurrent calls leave such spares, and a write that met the close could not be repeated.
const idleLimit = 5 * time.Second

// continueLimit is how long Offer waits to be asked for its readings. A proxy may never ask.
const continueLimit = time.Second

// maxReply is the largest reply that is read, in bytes. An hour of breakdowns is the largest there is.
const maxReply = 1 << 30

// Config says where an agent is. The zero value is the local agent's default address.
type Config struct {
	// Address is HOST, HOST:PORT or a URL. Without a scheme it is https if TLS is set, and http if not.
	Address string
	// Token is sent with every request, if set.
	Token string
	// TLS replaces the system's settings for https.
	TLS     *tls.Config
	Timeout time.Duration
	// Sync makes each write wait until the agent has synced it to its disk. Only then is a receipt Saved.
	Sync bool
}

// Client is a connection to one agent.
type Client struct {
	base    *url.URL
	token   string
	timeout time.Duration
	// writing is the query of a write.
	writing        url.Values
	skipsNewSeries bool
	http           *http.Client
}

// UnreachableError means that no agent replied. A write may or may not have been taken, unless Unsent is set.
type UnreachableError struct {
	URL string
	Err error
	// Unsent is set by Offer if the readings never left this process, so that it is safe to offer them again.
	Unsent bool
}

func (e *UnreachableError) Error() string {
	return fmt.Sprintf("cannot reach an agent at %s: %v", e.URL, e.Err)
}

func (e *UnreachableError) Unwrap() error { return e.Err }

// RefusedError is an agent's refusal. Nothing of a refused write was taken.
type RefusedError struct {
	StatusCode int
	Reply      api.Error
}

func (e *RefusedError) Error() string { return e.Reply.Message }

// New checks the configuration. It does not contact the agent.
func New(cfg Config) (*Client, error) {
	address := cmp.Or(strings.TrimSpace(cfg.Address), api.DefaultAddress)
	bare := !strings.Contains(address, "://")
	switch {
	case bare && cfg.TLS != nil:
		address = "https://" + address
	case bare:
		address = "http://" + address
	}
	base, err := url.Parse(address)
	if err != nil || base.Host == "" || (base.Scheme != "http" && base.Scheme != "https") {
		return nil, fmt.Errorf("the agent's address %q is not HOST:PORT or an http or https URL", cfg.Address)
	}
	localHost, defaultPort, _ := net.SplitHostPort(api.DefaultAddress)
	host, port := base.Hostname(), base.Port()
	if bare {
		port = cmp.Or(port, defaultPort)
	}
	// An agent's own --http may be a wildcard, which is no address to connect to.
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = localHost
	}
	base.Host = strings.TrimSuffix(net.JoinHostPort(host, port), ":")
	var writing url.Values
	if cfg.Sync {
		writing = url.Values{"sync": {"true"}}
	}
	return &Client{
		base: base, writing: writing, token: cfg.Token, timeout: cmp.Or(cfg.Timeout, DefaultTimeout),
		http: &http.Client{
			Transport: &http.Transport{
				TLSClientConfig: cfg.TLS, // and no Proxy, which would see the token
				IdleConnTimeout: idleLimit, MaxIdleConnsPerHost: 16,
				ExpectContinueTimeout: continueLimit,
			},
			// An agent never redirects, and following would turn a write into a GET.
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}, nil
}

// Close lets go of idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// SkippingNewSeries returns a client of the same agent whose writes have api.SkipNewSeriesHeader. Check Skipped in their receipts.
func (c *Client) SkippingNewSeries() *Client {
	skipping := *c
	skipping.skipsNewSeries = true
	return &skipping
}

// Record writes readings to the open epoch. Their JSON may take up to api.MaxBody bytes.
func (c *Client) Record(ctx context.Context, r api.Readings) (api.Receipt, error) {
	encoded, err := json.Marshal(r)
	if err := cmp.Or(err, checkText(r)); err != nil {
		return api.Receipt{}, c.lose(ctx, err, r)
	}
	return call[api.Receipt](ctx, c, request{route: "readings", query: c.writing, body: encoded})
}

// RecordAll writes readings with different labels in one request. The agent takes all of them or none.
func (c *Client) RecordAll(ctx context.Context, writes []api.Readings) (api.Receipt, error) {
	return c.recordAll(ctx, writes, false)
}

func (c *Client) recordAll(ctx context.Context, writes []api.Readings, firstTry bool) (api.Receipt, error) {
	encoded, err := json.Marshal(append([]api.Readings{}, writes...))
	if err := cmp.Or(err, checkText(writes...)); err != nil {
		return api.Receipt{}, c.lose(ctx, err, writes...)
	}
	return call[api.Receipt](ctx, c, request{route: "readings", query: c.writing, body: encoded, firstTry: firstTry})
}

// RecordJSON is RecordAll for writes that are already encoded.
func (c *Client) RecordJSON(ctx context.Context, body []byte) (api.Receipt, error) {
	return call[api.Receipt](ctx, c, request{route: "readings", query: c.writing, body: body})
}

// Offer is RecordAll for a feeder that keeps what is not taken. At the cost of a round trip, it sends the readings
// only once the agent asks for them. So an agent that is down or stopping gives an error that says they are Unsent.
func (c *Client) Offer(ctx context.Context, writes []api.Readings) (api.Receipt, error) {
	encoded, err := json.Marshal(append([]api.Readings{}, writes...))
	if err := cmp.Or(err, checkText(writes...)); err != nil {
		return api.Receipt{}, c.lose(ctx, err, writes...)
	}
	body := &offer{text: bytes.NewReader(encoded)}
	receipt, err := call[api.Receipt](ctx, c, request{route: "readings", query: c.writing, body: encoded, offer: body})
	if unreachable, ok := errors.AsType[*UnreachableError](err); ok {
		unreachable.Unsent = body.withdraw()
	}
	return receipt, err
}

// checkText refuses text that is not UTF-8. JSON would replace its bad bytes, and so make different texts alike. The agent itself refuses such names.
func checkText(writes ...api.Readings) error {
	for _, w := range writes {
		if f := w.Feeder; f != nil && (!utf8.ValidString(f.ID) || !utf8.ValidString(f.Position)) {
			return fmt.Errorf("the feeder %.80q or its position %.80q is not valid UTF-8; give bytes in hexadecimal", f.ID, f.Position)
		}
		if p := w.Promise; p != nil && !utf8.ValidString(p.Feeder) {
			return fmt.Errorf("the feeder %.80q is not valid UTF-8", p.Feeder)
		}
		for name, value := range w.Labels {
			if !utf8.ValidString(value) {
				return fmt.Errorf("the label %.80q has the value %.80q, which is not valid UTF-8", name, value)
			}
		}
		for name, members := range w.Sets {
			for _, member := range members {
				if !utf8.ValidString(member) {
					return fmt.Errorf("the set %.80q has the member %.80q, which is not valid UTF-8", name, member)
				}
			}
		}
	}
	return nil
}

// lose tells the agent of writes that cannot be sent, as with a NaN, so that their metrics are incomplete. It returns their error.
func (c *Client) lose(ctx context.Context, cause error, writes ...api.Readings) error {
	var lost api.Names
	for _, w := range writes {
		lost.Gauges = slices.AppendSeq(lost.Gauges, maps.Keys(w.Gauges))
		lost.Counters = slices.AppendSeq(lost.Counters, maps.Keys(w.Counters))
		lost.Distributions = slices.AppendSeq(slices.AppendSeq(lost.Distributions, maps.Keys(w.Distributions)), maps.Keys(w.Weighted))
		lost.Sets = slices.AppendSeq(lost.Sets, maps.Keys(w.Sets))
	}
	_, _ = post[api.Receipt](ctx, c, "readings", api.Readings{Incomplete: &lost}) // The caller has an error either way.
	return cause
}

// AwaitExit waits until the agent has stopped, and takes the write token. With the Boot of its receipts,
// a feeder can tell from this whether the writes that are not yet in a final answer outlived the process.
func (c *Client) AwaitExit(ctx context.Context) (api.Exit, error) {
	return call[api.Exit](ctx, c, request{route: "exit", wait: math.MaxInt64 - c.timeout})
}

// Names returns the metrics of the newest answer, with their labels. With a window it returns those of that span up to now.
func (c *Client) Names(ctx context.Context, window time.Duration) (api.Catalog, error) {
	r := Query{Window: window}.request("names")
	r.wait = gathering
	return call[api.Catalog](ctx, c, r)
}

// Status returns the node's account of itself.
func (c *Client) Status(ctx context.Context) (api.Status, error) {
	return call[api.Status](ctx, c, request{route: "status"})
}

// Missing lists the nodes that were counted once and are not now.
func (c *Client) Missing(ctx context.Context) (api.Missing, error) {
	return call[api.Missing](ctx, c, request{route: "missing", wait: gathering})
}

// Leave takes the agent's node out of the network for good.
func (c *Client) Leave(ctx context.Context) (api.Done, error) {
	return call[api.Done](ctx, c, request{route: "leave", body: []byte{}})
}

// Forget makes the network stop expecting the nodes of a region that is gone.
func (c *Client) Forget(ctx context.Context, region string) (api.Done, error) {
	return c.ForgetSome(ctx, api.Forget{Region: region})
}

// ForgetSome is Forget for named nodes, for a part of a region, or for seeds.
func (c *Client) ForgetSome(ctx context.Context, gone api.Forget) (api.Done, error) {
	body, err := json.Marshal(gone)
	if err != nil {
		return api.Done{}, err
	}
	return call[api.Done](ctx, c, request{route: "forget", body: body, wait: gathering})
}

// gathering is the extra time that an agent gets when it must ask its peers.
const gathering = 20 * time.Second

type request struct {
	route string
	query url.Values
	// body makes the request a POST, unless it is nil.
	body []byte
	// offer, if not nil, is read for the body.
	offer *offer
	// firstTry sets api.FirstTryHeader.
	firstTry bool
	// wait is how long the agent may rightly hold the request.
	wait time.Duration
}

func post[Reply, Body any](ctx context.Context, c *Client, route string, body Body) (Reply, error) {
	encoded, err := json.Marshal(body)
	if err != nil {
		return *new(Reply), err
	}
	return call[Reply](ctx, c, request{route: route, body: encoded})
}

func call[Reply any](ctx context.Context, c *Client, r request) (Reply, error) {
	var result Reply
	limited, cancel := context.WithTimeoutCause(ctx, c.timeout+r.wait, fmt.Errorf("no reply in %v", c.timeout+r.wait))
	defer cancel()
	reply, err := c.send(limited, r)
	if err != nil {
		return result, c.unreachable(ctx, err)
	}
	defer func() { _ = reply.Body.Close() }()
	body, err := io.ReadAll(io.LimitReader(reply.Body, maxReply))
	if err != nil {
		return result, c.unreachable(ctx, err)
	}
	if reply.StatusCode != http.StatusOK && !isNotConverged(body) {
		return result, c.refusal(reply.StatusCode, body)
	}
	if err := json.Unmarshal(body, &result); err != nil {
		return result, c.foreign(reply.StatusCode, body)
	}
	return result, nil
}

func (c *Client) send(ctx context.Context, r request) (*http.Response, error) {
	u := c.base.JoinPath("v1", r.route)
	u.RawQuery = r.query.Encode()
	method := http.MethodGet
	if r.body != nil {
		method = http.MethodPost
	}
	req, err := http.NewRequestWithContext(ctx, method, u.String(), bytes.NewReader(r.body))
	if err != nil {
		return nil, err
	}
	if r.body != nil {
		req.Header.Set("Content-Type", "application/json")
	}
	if r.offer != nil {
		req.Header.Set("Expect", "100-continue")
		req.Body, req.GetBody = io.NopCloser(r.offer), nil
	}
	if r.firstTry {
		req.Header.Set(api.FirstTryHeader, "true")
	}
	if c.skipsNewSeries {
		req.Header.Set(api.SkipNewSeriesHeader, "true")
	}
	if c.token != "" {
		req.Header.Set("Authorization", "Bearer "+c.token)
	}
	return c.http.Do(req)
}

func isNotConverged(body []byte) bool {
	var a api.Answer
	return json.Unmarshal(body, &a) == nil && a.Status == api.NotConverged
}

// unreachable wraps a transport's error, unless the caller's context is the cause.
func (c *Client) unreachable(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if wrapped, ok := errors.AsType[*url.Error](err); ok {
		err = wrapped.Err
	}
	return &UnreachableError{URL: c.base.Redacted(), Err: err}
}

func (c *Client) refusal(status int, body []byte) error {
	refused := &RefusedError{StatusCode: status}
	if json.Unmarshal(body, &refused.Reply) != nil || refused.Reply.Message == "" {
		return c.foreign(status, body)
	}
	return refused
}

// foreign is the error for a reply that no agent would give, such as a proxy's.
func (c *Client) foreign(status int, body []byte) error {
	return &UnreachableError{URL: c.base.Redacted(), Err: fmt.Errorf("the reply is HTTP %d with %.80q", status, bytes.TrimSpace(body))}
}
