package limits

// This file tells a cost that Envoy reports after a reply from one that it asks about before a request. The calls are alike,
// but Envoy asks with a cost of zero before each request that it charges afterwards.

import (
	"sync"
	"time"

	"peerstat/internal/protocol/limit"
)

// A request is remembered for at least longestReply, unless maxUnpaid other keys have had one since.
const longestReply, maxUnpaid = 10 * time.Minute, 1 << 15

// A key's requests are remembered in up to maxBatches, each of those that passed alike within batchSpan.
const maxBatches, batchSpan = 32, 5 * time.Second

// unpaid has each key's requests that have passed at a cost of zero, and have not been charged since. The oldest come first.
type unpaid struct {
	mu sync.Mutex
	// recent has those from the monotonic time since on, and older those of the span before.
	recent, older map[limit.Subject][]batch
	since         time.Duration
}

// batch is so many requests, with the time and the limit.Decision's Pass of the first.
type batch struct {
	requests int
	at       time.Duration
	pass     float64
}

func (u *unpaid) add(now time.Duration, q limit.Question, pass float64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.age(now)
	key := limit.Subject{Limit: q.Limit, Key: q.Key}
	batches := u.recent[key]
	if last := len(batches) - 1; last >= 0 && (batches[last].pass == pass && now-batches[last].at < batchSpan || last+1 == maxBatches) {
		batches[last].requests++
	} else {
		u.recent[key] = append(batches, batch{1, now, pass})
	}
}

// take returns a question as the charge of its key's oldest such request, if there is one, and forgets that.
func (u *unpaid) take(now time.Duration, q limit.Question) limit.Question {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.age(now)
	key := limit.Subject{Limit: q.Limit, Key: q.Key}
	for _, span := range []map[limit.Subject][]batch{u.older, u.recent} {
		if batches := span[key]; len(batches) > 0 {
			q.IsServed, q.Pass, q.Waited = true, batches[0].pass, now-batches[0].at
			if batches[0].requests--; batches[0].requests == 0 {
				span[key] = batches[1:]
			}
			if len(span[key]) == 0 {
				delete(span, key)
			}
			break
		}
	}
	return q
}

func (u *unpaid) age(now time.Duration) {
	if now-u.since > 2*longestReply {
		u.recent = nil
	}
	if u.recent == nil || now-u.since > longestReply || len(u.recent) >= maxUnpaid {
		u.recent, u.older, u.since = map[limit.Subject][]batch{}, u.recent, now
	}
}
