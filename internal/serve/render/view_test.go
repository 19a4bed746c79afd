package render

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/host/budget"
	"peerstat/internal/testtool"
)

// slowPeers is a source that takes just under gatherLimit to fetch its one result.
type slowPeers struct {
	source
	result agent.Result
}

func (s slowPeers) Answer(int64) agent.Answer { return s.result.Answer }

func (s slowPeers) Read(context.Context, agent.Ask) (agent.Result, error) {
	time.Sleep(gatherLimit - time.Second)
	return s.result, nil
}

func TestAReadsWaitsEndTogether(t *testing.T) {
	a, epoch := withAFinalEpoch(t)
	result, err := a.Read(t.Context(), agent.Ask{Epoch: &epoch, Window: time.Minute})
	testtool.Must(t, err)
	synctest.Test(t, func(t *testing.T) {
		// Two queues let the reader on just before it would give up.
		const wait = queueLimit - time.Second
		v, q := NewView(nil), query.Query{Epoch: &epoch, Window: time.Minute}
		v.agent = slowPeers{result: result}
		release, err := v.gather(t.Context(), q, gatherBytes)
		testtool.Must(t, err)
		time.AfterFunc(wait, release)
		shared := v.Memory.For(budget.Reading)
		testtool.Must(t, shared.Grow(t.Context(), SharedBytes))
		time.AfterFunc(2*wait, shared.Release)

		began := time.Now()
		_, err = v.Read(t.Context(), q)
		if _, unavailable := errors.AsType[*UnavailableError](err); !unavailable || time.Since(began) != 20*time.Second {
			t.Errorf("after %v the error is %v", time.Since(began), err)
		}
		time.Sleep(gatherLimit) // The node finishes the read.
	})
}

// lostReplicas is a source that has an answer, and cannot fetch its labelled metrics.
type lostReplicas struct{ *agent.Agent }

func (lostReplicas) Read(_ context.Context, ask agent.Ask) (r agent.Result, _ error) {
	r.Epoch, r.Final, r.Reason = *ask.Epoch, true, "its replicas are cut off"
	return r, nil
}

func TestAFailedFetchIsNoFinalAnswer(t *testing.T) {
	a, epoch := withAFinalEpoch(t)
	v := NewView(a)
	v.agent = lostReplicas{a}
	page, err := v.Read(t.Context(), query.Query{Epoch: &epoch})
	testtool.Must(t, err)
	defer page.Release()
	if page.HasFigures() || page.Final() {
		t.Errorf("it has figures: %v, and is final: %v", page.HasFigures(), page.Final())
	}
}
