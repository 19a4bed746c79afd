package client

import (
	"context"
	"sync/atomic"
	"time"

	"peerstat/api"
)

// freshEpochs is for how long after its close an answer stands for the present. By then the next one is final.
const freshEpochs = 2.5

// View keeps the newest answer to a query in memory, for code on a request's path.
type View struct{ newest atomic.Pointer[api.Answer] }

// NewView watches a query until ctx ends, and reconnects as needed. The query is one that Watch takes.
func (c *Client) NewView(ctx context.Context, q Query) *View {
	v := &View{}
	v.newest.Store(noAnswer("the agent has not been asked yet"))
	go func() {
		for {
			v.newest.Store(noAnswer(v.follow(ctx, c, q).Error()))
			select {
			case <-ctx.Done():
				return
			case <-time.After(time.Second):
			}
		}
	}()
	return v
}

// Load returns the newest answer, at the cost of one atomic load. It is never nil, and must not be changed.
// It is not converged, with a Reason, while the agent is out of reach or has no recent figures.
func (v *View) Load() *api.Answer { return v.newest.Load() }

// follow keeps the view up to date, and returns why it no longer can.
func (v *View) follow(ctx context.Context, c *Client, q Query) error {
	newest, err := c.Answer(ctx, q) // A stream starts with the next answer.
	if err != nil {
		return err
	}
	v.show(newest)
	for a, ended := range c.Watch(ctx, q) {
		if err = ended; err == nil && a.Epoch >= newest.Epoch {
			newest = a
			v.show(a)
		}
	}
	return err
}

func (v *View) show(a api.Answer) {
	v.newest.Store(&a)
	if a.Status != api.NotConverged {
		fresh := time.Duration((freshEpochs*a.EpochSeconds - a.AgeSeconds) * float64(time.Second))
		time.AfterFunc(fresh, func() { v.newest.CompareAndSwap(&a, noAnswer("the agent has given no recent answer")) })
	}
}

func noAnswer(reason string) *api.Answer {
	return &api.Answer{Status: api.NotConverged, Reason: reason}
}
