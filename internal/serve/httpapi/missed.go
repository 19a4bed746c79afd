package httpapi

// This file gives a stream its events for the epochs that the node missed, as it does while it is paused.

import (
	"context"
	"maps"
	"slices"
	"time"

	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/serve/render"
)

const (
	// missedWait is how long a stream tries for the answers of missed epochs.
	missedWait = 3 * time.Second
	// missedTries is how often it tries for each, once with every new answer.
	missedTries = 30
	// maxMissed is an hour of the usual epochs. A longer gap is more likely a step of the clock.
	maxMissed = 360
	// inFlight is how many epochs' results may come out of order.
	inFlight = 2
)

// heardEpochs are those of which a stream's feed has said anything: all to upTo, and some beyond.
type heardEpochs struct {
	upTo   int64
	beyond map[int64]bool
	// vouched is upTo as of the last answer with figures. The node's clock may have been ahead since.
	vouched int64
}

// passedOver notes a result, and returns the earlier epochs that have ended without one.
// An epoch's first answer comes before the deadline of the one before, and the lack of an answer after it.
func (h *heardEpochs) passedOver(r agent.Result) (missed []int64) {
	ended := r.Epoch - 2
	if r.Total == nil {
		ended++
	}
	switch {
	case r.Total == nil && ended-h.upTo > maxMissed: // Only an answer shows that so much time has passed.
		return nil
	case r.Epoch < h.upTo-inFlight: // The clock has gone back.
		h.upTo = min(h.vouched, ended)
		clear(h.beyond)
	}
	h.beyond[r.Epoch] = true
	for epoch := max(h.upTo, ended-maxMissed) + 1; epoch <= ended; epoch++ {
		if !h.beyond[epoch] {
			missed = append(missed, epoch)
		}
	}
	h.upTo = max(h.upTo, ended)
	if r.Total != nil {
		h.vouched = h.upTo
	}
	maps.DeleteFunc(h.beyond, func(epoch int64, _ bool) bool { return epoch <= h.upTo })
	return missed
}

// missedEpochs fetches a stream's missed epochs in turn, beside its feed, so that no newer answer waits for them.
type missedEpochs struct {
	server *Server
	query  query.Query
	// waiting are yet to be fetched, and owed are those of which the feed has told nothing since.
	waiting []int64
	owed    map[int64]debt
	// failures counts the tries for each epoch that has yet to be read.
	failures map[int64]int
	// fetched brings the pages of the fetch under way. It is nil if there is none.
	fetched chan *missedPage
}

// debt is what a stream owes for an epoch.
type debt uint8

const (
	owesNothing debt = iota
	// owesRevision is an event only if the answer can be read, since the stream has told it once.
	owesRevision
	owesEvent
)

type missedPage struct {
	epoch int64
	page  render.Page
}

func (m *missedEpochs) add(epochs ...int64) {
	for _, epoch := range epochs {
		m.owe(epoch, owesEvent)
	}
}

// recheck has an epoch that has been told read once more.
func (m *missedEpochs) recheck(epoch int64) { m.owe(epoch, owesRevision) }

// retry has the epochs that could not be read tried again, since a new answer shows that peers are within reach.
func (m *missedEpochs) retry() {
	for _, epoch := range slices.Sorted(maps.Keys(m.failures)) {
		m.recheck(epoch)
	}
}

func (m *missedEpochs) owe(epoch int64, d debt) {
	if m.owed[epoch] == owesNothing {
		m.waiting = append(m.waiting, epoch)
	}
	m.owed[epoch] = max(m.owed[epoch], d)
}

// fetch starts on the waiting epochs if it is idle. Whatever comes from the channel must be given to take.
func (m *missedEpochs) fetch(ctx context.Context) <-chan *missedPage {
	if m.fetched != nil || len(m.waiting) == 0 {
		return m.fetched
	}
	epochs, fetched := m.waiting, make(chan *missedPage)
	m.waiting, m.fetched = nil, fetched
	go func() {
		defer close(fetched)
		_ = m.server.tellMissed(ctx, epochs, m.query, func(epoch int64, page render.Page) error { // fails only if the stream has ended
			select {
			case fetched <- &missedPage{epoch, page}:
				return nil
			case <-ctx.Done():
				page.Release()
				return ctx.Err()
			}
		})
	}()
	return fetched
}

// take reports whether a fetched page is still to be told. Nil is the end of a fetch.
func (m *missedEpochs) take(p *missedPage) bool {
	if p == nil {
		m.fetched = nil
		return false
	}
	isRead := p.page.HasFigures() || p.page.Final()
	if m.failures[p.epoch]++; isRead || m.owed[p.epoch] == owesNothing || m.failures[p.epoch] >= missedTries {
		delete(m.failures, p.epoch)
	}
	owed := m.owed[p.epoch] == owesEvent || m.owed[p.epoch] == owesRevision && isRead
	if delete(m.owed, p.epoch); !owed {
		p.page.Release()
	}
	return owed
}

// tellMissed tells each epoch's answer if the node can fetch it soon, and else why there is none.
func (s *Server) tellMissed(ctx context.Context, epochs []int64, q query.Query, tell func(int64, render.Page) error) error {
	soon, cancel := context.WithTimeout(ctx, missedWait)
	defer cancel()
	for _, epoch := range epochs {
		q.Epoch = &epoch
		page, err := s.view.ReadSpared(soon, soon, q)
		if err != nil && s.view.Holds(q) { // The wait bounds only what must be fetched.
			page, err = s.view.ReadSpared(ctx, soon, q)
		}
		if err != nil {
			page = render.Refusal(s.agent.Answer(epoch), err.Error())
		}
		if err := tell(epoch, page); err != nil {
			return err
		}
	}
	return nil
}
