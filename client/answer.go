package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"mime"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"peerstat/api"
)

const (
	// watchSilence is how long a stream may go without an event or a heartbeat, beyond the timeout.
	watchSilence = 20 * time.Second
	longestEpoch = time.Hour
)

// Query says which answer is wanted, and which of its figures. The zero value asks for the newest.
type Query struct {
	// Epoch asks for one epoch by number.
	Epoch *int64
	// After asks only for newer epochs than this one. Without a Wait, Answer waits up to two and a half epochs for one.
	After *int64
	// Quantiles are from 0 to 1. Without any, the agent gives its default ones.
	Quantiles []float64
	// Metrics keeps only the metrics of these names.
	Metrics []string
	// MinCoverage, from 0 to 1, turns an answer with a metric below it into one that is not converged.
	MinCoverage float64
	// ByRegion adds the breakdown by region, and each gauge's five highest nodes.
	ByRegion bool
	// RegionCounts adds each region's counted and expected nodes, which the node has at hand.
	RegionCounts bool
	// Wait holds the request for up to this long, until there is an answer.
	Wait time.Duration
	// Limit is how many of the newest answers History returns.
	Limit int
}

func (q Query) request(route string) request {
	r := request{route: route, query: url.Values{}, wait: q.Wait}
	if q.Epoch != nil {
		r.query.Set("epoch", strconv.FormatInt(*q.Epoch, 10))
	}
	if q.After != nil {
		r.query.Set("after", strconv.FormatInt(*q.After, 10))
	}
	if len(q.Quantiles) > 0 {
		texts := make([]string, len(q.Quantiles))
		for i, quantile := range q.Quantiles {
			texts[i] = strconv.FormatFloat(quantile, 'g', -1, 64)
		}
		r.query.Set("q", strings.Join(texts, ","))
	}
	r.query["metric"] = q.Metrics
	if q.MinCoverage != 0 {
		r.query.Set("min_coverage", strconv.FormatFloat(q.MinCoverage, 'g', -1, 64))
	}
	if q.ByRegion {
		r.query.Set("by", "region")
		r.wait += gathering
	}
	if q.RegionCounts {
		r.query.Set("region_counts", "true")
	}
	if q.Wait != 0 {
		r.query.Set("wait", q.Wait.String())
	}
	if q.Limit != 0 {
		r.query.Set("limit", strconv.Itoa(q.Limit))
	}
	return r
}

// Answer returns one epoch's answer. "Not converged" is an answer and not an error: check its Status.
func (c *Client) Answer(ctx context.Context, q Query) (api.Answer, error) {
	r := q.request("answer")
	if q.After != nil && q.Wait == 0 {
		r.wait += longestEpoch * 5 / 2
	}
	a, err := call[api.Answer](ctx, c, r)
	if err == nil && a.Status != api.Converged && a.Status != api.Partial && a.Status != api.NotConverged {
		return api.Answer{}, c.unreachable(ctx, errors.New("the reply is not an answer"))
	}
	return a, err
}

// History returns the final answers of the last hour, oldest first.
// It uses the query's After, Quantiles, Metrics, ByRegion and Limit.
func (c *Client) History(ctx context.Context, q Query) ([]api.Answer, error) {
	r := q.request("history")
	r.wait *= 4 // for the many breakdowns
	h, err := call[api.History](ctx, c, r)
	return h.Answers, err
}

// Watch yields each answer as the node gets it, replacements for an epoch included. It uses the
// query's Quantiles, Metrics, MinCoverage and RegionCounts. Unless the caller breaks off, the
// sequence ends with an error; it does not reconnect.
func (c *Client) Watch(ctx context.Context, q Query) iter.Seq2[api.Answer, error] {
	return func(yield func(api.Answer, error) bool) {
		if err := c.watch(ctx, q, func(a api.Answer) bool { return yield(a, nil) }); err != nil {
			yield(api.Answer{}, err)
		}
	}
}

func (c *Client) watch(ctx context.Context, q Query, yield func(api.Answer) bool) error {
	stream, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(c.timeout, func() { cancel(errors.New("it has gone silent")) })
	defer silence.Stop()

	reply, err := c.send(stream, q.request("watch"))
	if err != nil {
		return c.unreachable(ctx, err)
	}
	defer func() { _ = reply.Body.Close() }()
	if media, _, _ := mime.ParseMediaType(reply.Header.Get("Content-Type")); media != "text/event-stream" || reply.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(io.LimitReader(reply.Body, maxEvent))
		return c.refusal(reply.StatusCode, body)
	}
	alive := func() { silence.Reset(c.timeout + watchSilence) }
	for events := newEvents(reply.Body, alive); ; {
		alive()
		data, err := events.next()
		if err == io.EOF {
			err = errors.New("it ended the stream")
		}
		if err != nil {
			return c.unreachable(ctx, err)
		}
		var a api.Answer
		if err := json.Unmarshal(data, &a); err != nil {
			return c.unreachable(ctx, err)
		}
		silence.Stop() // A slow caller is not a silent agent.
		if !yield(a) {
			return nil
		}
	}
}
