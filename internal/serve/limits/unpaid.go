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

// unpaid counts each key's requests that have passed at a cost of zero, and have not been charged since.
type unpaid struct {
	mu sync.Mutex
	// recent has those from the monotonic time since on, and older those of the span before.
	recent, older map[limit.Subject]int
	since         time.Duration
}

func (u *unpaid) add(now time.Duration, q limit.Question) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.age(now)
	u.recent[limit.Subject{Limit: q.Limit, Key: q.Key}]++
}

// take reports whether a key has such a request, and forgets that.
func (u *unpaid) take(now time.Duration, q limit.Question) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.age(now)
	key := limit.Subject{Limit: q.Limit, Key: q.Key}
	for _, counts := range []map[limit.Subject]int{u.older, u.recent} {
		if counts[key] > 0 {
			if counts[key]--; counts[key] == 0 {
				delete(counts, key)
			}
			return true
		}
	}
	return false
}

func (u *unpaid) age(now time.Duration) {
	if now-u.since > 2*longestReply {
		u.recent = nil
	}
	if u.recent == nil || now-u.since > longestReply || len(u.recent) >= maxUnpaid {
		u.recent, u.older, u.since = map[limit.Subject]int{}, u.recent, now
	}
}
