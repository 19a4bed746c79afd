package client

import (
	"context"
	"iter"
	"math"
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
			ended := v.follow(func() (api.Answer, error) { return c.Answer(ctx, q) }, c.Watch(ctx, q))
			v.newest.Store(noAnswer(ended.Error()))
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
func (v *View) follow(ask func() (api.Answer, error), watch iter.Seq2[api.Answer, error]) (err error) {
	var clock agentClock
	var newest api.Answer
	askAnew := func() (err error) {
		asked := time.Now()
		if newest, err = ask(); err == nil {
			clock = agentClock{asked, sentAt(newest)}
			v.show(newest, clock.delayOf(newest))
		}
		return err
	}
	if err := askAnew(); err != nil { // A stream starts with the next answer.
		return err
	}
	for a, ended := range watch {
		switch err = ended; {
		case err != nil || a.Epoch < newest.Epoch:
		case sentAt(a) > 0 && math.Abs(clock.now()-sentAt(a)) > a.EpochSeconds: // It has waited, as through a pause, or the clock is unknown or has been set.
			if err := askAnew(); err != nil {
				return err
			}
		default:
			newest = a
			v.show(a, clock.delayOf(a))
		}
	}
	return err
}

// agentClock tells the time by the agent's clock, which may differ from this host's. That read no more than read, in Unix seconds, at asked.
type agentClock struct {
	asked time.Time
	read  float64
}

func (c agentClock) now() float64 { return c.read + time.Since(c.asked).Seconds() }

// sentAt returns what the agent's clock read when it sent an answer, or zero if that does not say.
func sentAt(a api.Answer) float64 {
	if a.AgeSeconds == 0 {
		return 0
	}
	return float64(a.Epoch+1)*a.EpochSeconds + a.AgeSeconds
}

// delayOf returns the most seconds that may have passed since the agent sent an answer.
func (c agentClock) delayOf(a api.Answer) float64 {
	if sentAt(a) == 0 {
		return 0
	}
	return max(c.now()-sentAt(a), 0)
}

// show stores an answer that was sent so many seconds ago, for as long as it is fresh.
func (v *View) show(a api.Answer, delay float64) {
	a.AgeSeconds += delay
	const stale = "the agent has given no recent answer"
	switch fresh := time.Duration((freshEpochs*a.EpochSeconds - a.AgeSeconds) * float64(time.Second)); {
	case a.Status == api.NotConverged:
		v.newest.Store(&a)
	case fresh <= 0:
		v.newest.Store(noAnswer(stale))
	default:
		v.newest.Store(&a)
		time.AfterFunc(fresh, func() { v.newest.CompareAndSwap(&a, noAnswer(stale)) })
	}
}

func noAnswer(reason string) *api.Answer {
	return &api.Answer{Status: api.NotConverged, Reason: reason}
}
