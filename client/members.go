package client

import (
	"context"
	"net/url"
	"strconv"

	"peerstat/api"
)

// Members returns one page of the fleet's nodes.
func (c *Client) Members(ctx context.Context, q api.MembersQuery) (api.Members, error) {
	values := url.Values{}
	for name, value := range map[string]string{"region": q.Region, "state": q.State, "version": q.Version, "page": q.Page} {
		if value != "" {
			values.Set(name, value)
		}
	}
	for name, isSet := range map[string]bool{"health": q.Health, "problems": q.Problems} {
		if isSet {
			values.Set(name, "true")
		}
	}
	if q.Limit != 0 {
		values.Set("limit", strconv.Itoa(q.Limit))
	}
	return call[api.Members](ctx, c, request{route: "members", query: values, wait: gathering})
}

// AllMembers returns the pages from q's on as one. They may be of different epochs, and the result names the last.
// Its Health is that of the page which heard from the fewest nodes.
func (c *Client) AllMembers(ctx context.Context, q api.MembersQuery) (api.Members, error) {
	all := api.Members{Members: []api.Member{}}
	for {
		page, err := c.Members(ctx, q)
		if err != nil {
			return api.Members{}, err
		}
		all.Epoch, all.Members, all.Truncated = page.Epoch, append(all.Members, page.Members...), all.Truncated || page.Truncated
		if all.Health == nil || page.Health != nil && page.Health.Unheard >= all.Health.Unheard {
			all.Health = page.Health
		}
		if q.Page = page.Next; q.Page == "" {
			return all, nil
		}
	}
}
