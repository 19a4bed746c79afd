package client

import (
	"context"
	"net/url"
	"strconv"

	"peerstat/api"
)

// Trace returns the node's part in a recent epoch. If epoch is nil, that is the newest which has had time to settle.
func (c *Client) Trace(ctx context.Context, epoch *int64) (api.Trace, error) {
	query := url.Values{}
	if epoch != nil {
		query.Set("epoch", strconv.FormatInt(*epoch, 10))
	}
	return call[api.Trace](ctx, c, request{route: "trace", query: query})
}

// Peers lists the node's parents, children and contacts.
func (c *Client) Peers(ctx context.Context) (api.Peers, error) {
	return call[api.Peers](ctx, c, request{route: "peers"})
}
