package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"peerstat/api"
)

// Decision is an agent's verdict on one request.
type Decision struct {
	Allowed bool
	// A denied request is Over its rate or its quota, and may be tried again after RetryAfter.
	Over       api.Over
	RetryAfter time.Duration
}

// Allow asks whether a key's request is within a limit, and counts it. A denial is no error.
// After an error the caller chooses whether the request passes. It takes the write token.
func (c *Client) Allow(ctx context.Context, limit, key string) (Decision, error) {
	return c.AllowN(ctx, limit, key, 1)
}

// AllowN is Allow for a request that costs as much as so many, which is at least one.
func (c *Client) AllowN(ctx context.Context, limit, key string, cost uint64) (Decision, error) {
	limited, cancel := context.WithTimeoutCause(ctx, c.timeout, fmt.Errorf("no reply in %v", c.timeout))
	defer cancel()
	reply, err := c.send(limited, request{route: "allow", query: url.Values{"limit": {limit}, "key": {key}, "cost": {strconv.FormatUint(cost, 10)}}})
	if err != nil {
		return Decision{}, c.unreachable(ctx, err)
	}
	defer func() { _ = reply.Body.Close() }()
	body, err := io.ReadAll(io.LimitReader(reply.Body, maxReply))
	switch over := api.Over(reply.Header.Get(api.OverHeader)); {
	case err != nil:
		return Decision{}, c.unreachable(ctx, err)
	case reply.StatusCode == http.StatusNoContent:
		return Decision{Allowed: true}, nil
	case reply.StatusCode == http.StatusTooManyRequests && over != "":
		seconds, _ := strconv.Atoi(reply.Header.Get("Retry-After")) // An agent always sends it.
		return Decision{Over: over, RetryAfter: time.Duration(seconds) * time.Second}, nil
	}
	return Decision{}, c.refusal(reply.StatusCode, body)
}

// Limits returns the agent's limits, and the keys that are near or over them across the fleet.
func (c *Client) Limits(ctx context.Context) (api.Limits, error) {
	return call[api.Limits](ctx, c, request{route: "limits"})
}
