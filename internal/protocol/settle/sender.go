package settle

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/link"
)

const (
	// A request takes rows until it has requestBytes, and a round of requests until they have roundBytes.
	// A stopping node's request may have a whole round's, since the next for that shard waits for the peer's disk.
	requestBytes, roundBytes = 64 << 10, 256 << 10
	// Rounds are paced until the node stops. None begins while maxFlying bytes have yet to reach their peers.
	maxFlying = 1 << 20
	// However long a round is, the next may begin after longestRest.
	longestRest = 30 * time.Second
	// leastCost is what a request is charged at least.
	leastCost = 1 << 10
	// The rates are for small rows, whose cost to a host is in their number. A large one's bytes are charged at one part in largeShare,
	// so that a node whose answers are timely sends them about as fast as the link lets any long message go.
	largeShare = 16
	// The open requests to one peer have at most window rows and offers, with each request counted as requestWeight more.
	// Without that, the retries to a replica that has died exhaust the datagram rate limit. See journal/bugs/requests-to-a-dead-keeper.md.
	window, requestWeight = 640, 32
)

// sender paces the requests of all ties. Those of one round share datagrams.
type sender struct {
	// due is set when some tie may be.
	due bool
	// loading is set while a round's rows are being read. That began at loadingSince.
	loading              bool
	loadingSince, freeAt time.Duration
	// lastPatch is the last that has been made.
	lastPatch *patch
}

type outgoing struct {
	shard *shard
	tie   *tie
	*request
	// first is set if the tie has had no check yet.
	first bool
}

// weight is how much of its peer's window a request takes.
func (q *request) weight() int16 { return int16(requestWeight + len(q.rows) + len(q.offers)) }

// send begins a round if one is due and allowed, and returns when one next will be.
func (s *Service) send() time.Duration {
	p := &s.sender
	if !p.due || p.loading {
		return clock.Never
	}
	if at := max(p.freeAt, s.pausedUntil()); s.Now.Mono < at {
		return at
	}
	flying := 0
	for _, c := range s.calls.open {
		if !c.transfer.Acked() {
			flying += c.bytes
		}
	}
	if flying >= maxFlying {
		return clock.Never
	}
	round, rows := s.planRound()
	if p.due = false; rows == 0 {
		s.dispatch(round, len(round))
		return clock.Never
	}
	var missed misses
	store, loaded, lastPatch := s.Store, 0, p.lastPatch
	p.loading, p.loadingSince = true, s.Now.Mono
	s.Offload(func() {
		loaded, missed = load(store, round)
		for _, o := range round[:loaded] {
			lastPatch = o.encodePatch(store, lastPatch)
		}
	}, func() {
		p.loading, p.lastPatch = false, lastPatch
		s.missed(missed)
		s.dispatch(round, loaded)
	})
	if p.due && !p.loading {
		return p.freeAt
	}
	return clock.Never
}

// planRound returns the requests that are due, and how many rows they have. A tie whose peer's window is full stays due.
func (s *Service) planRound() (round []outgoing, rows int) {
	var due []outgoing
	open := map[link.Peer]int{}
	for _, sh := range s.shards {
		for _, t := range sh.ties {
			if t.busy {
				open[t.Peer] += int(t.weight)
			} else if t.due && (sh.name != AnswersShard || !s.AnswersWait()) {
				due = append(due, outgoing{shard: sh, tie: t, first: !t.checked})
			}
		}
	}
	if !s.stopping { // Otherwise a backlog on a low shard would shut out those above it.
		slices.SortStableFunc(due, func(a, b outgoing) int { return cmp.Compare(b.tie.leftOut, a.tie.leftOut) })
	}
	for _, o := range due {
		t, room := o.tie, maxRows+maxOffers
		if !s.stopping {
			room = window - open[t.Peer] - requestWeight
		}
		if room <= 0 {
			t.leftOut++
			continue
		}
		if t.due, o.request = false, s.plan(o.shard, t, room); o.request == nil {
			t.leftOut = 0
			continue
		}
		t.busy, t.weight = true, o.weight()
		open[t.Peer] += int(t.weight)
		round, rows = append(round, o), rows+len(o.rows)
	}
	return round, rows
}

// load reads the rows of as many requests as make a round, and returns how many those are.
func load(store Store, round []outgoing) (loaded int, missed misses) {
	for total := 0; loaded < len(round) && total < roundBytes; loaded++ {
		q := round[loaded].request
		planned, bytes, limit := q.rows, 0, requestBytes
		if q.flags&stops != 0 {
			limit = roundBytes
		}
		q.rows = nil
		for i, want := range planned {
			if i == q.needed {
				limit = bytes + blindBytes
			}
			got := missed.get(store, want.Key)
			if got == nil {
				continue
			}
			if bytes += len(got[0].Body); bytes <= limit || i < q.needed && len(q.rows) == 0 {
				q.rows = append(q.rows, got[0])
			} else {
				if i >= q.needed { // To offer them now spares a stop the round trip in which a check would find them.
					q.offers = append(q.offers, planned[i:min(len(planned), i+blindOffers, i+maxOffers-len(q.offers))]...)
				}
				break
			}
		}
		if total += bytes; len(q.rows) < len(planned) && !round[loaded].first {
			q.flags &^= checks
		}
	}
	return loaded, missed
}

// dispatch sends the first n requests of a round. The others stay due.
func (s *Service) dispatch(round []outgoing, n int) {
	cost := 0
	for i, o := range round {
		if i >= n || o.tie.cut {
			o.tie.busy, o.tie.due, s.sender.due = false, true, true
			o.tie.leftOut++
			continue
		}
		o.tie.leftOut, o.tie.weight, o.tie.sentAt = 0, o.weight(), s.Now.Mono
		body := o.append(nil, s.process())
		if len(o.rows) > 0 && len(o.rows[0].Body) > largeRow {
			cost, o.tie.sentOpen = cost+max(len(body)/largeShare, largeRow), s.isOpen(o.rows[0].Period)
		} else {
			cost += max(len(body), bytesOf(o.rows), leastCost) // Compression saves the receiver no work.
		}
		s.releaseBodies(o.request)
		o.tie.sending = s.call(o.tie.Peer, link.KindRows, body, o.patience(), func(r *reply) { s.answered(o.shard, o.tie, o.request, r) })
	}
	if s.stopping {
		return
	}
	s.sender.freeAt = s.Now.Mono + min(time.Duration(cost)*time.Second/time.Duration(s.rate()), longestRest)
}

// withdraw ends a tie's request, if the link has yet to deliver it.
func (s *Service) withdraw(t *tie) {
	if t.sending.Flowing() || t.sending.Unpaid() {
		s.abandon(t)
	}
}

// abandon ends a tie's request, and ignores any reply.
func (s *Service) abandon(t *tie) {
	if t.sending != nil {
		t.sending.Cancel()
		s.calls.open = slices.DeleteFunc(s.calls.open, func(c *call) bool { return c.transfer == t.sending })
		t.sending, t.busy = nil, false
	}
}
