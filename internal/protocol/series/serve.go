package series

import (
	"math/bits"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/link"
)

const (
	// A node serves leastServed readers of a layer. While it has promised under budget bytes in that epoch it serves usuallyServed,
	// so that 50 readers are two hops from the root, or as many as layerBudget pays for. Retries, which
	// have found nobody else, are served up to retryBudget. Parity and headers come on top.
	leastServed, usuallyServed       = 2, 7
	layerBudget, budget, retryBudget = 256 << 10, 1200 << 10, 4 << 20
	// A node that is behind takes on no further reader while it owes maxOwed bytes.
	maxOwed = 500 << 10
	// requestCost is what serving a reader costs besides the figures.
	requestCost = 2 << 10
	// A piece of up to cutAbove is sent as it is, whatever is wanted of it.
	cutAbove = 4 << 10
	// noticeGap is how often a reader is told that its piece is on its way.
	noticeGap = 300 * time.Millisecond
	// maxHops ends a request that goes round in a circle.
	maxHops = 32
	// Ceilings on the readers remembered of a layer, those being served, and an epoch's requests.
	maxReaders, maxClients, maxRequests = 256, 1024, 1 << 14
)

// sharing is what a node knows of the other readers of a layer.
type sharing struct {
	readers []reader
	// turn spreads the requests that are passed on.
	turn    int
	cutting bool
}

type reader struct {
	link.Peer
	mask mask
	// served is set if this node has promised it the layer. Otherwise it has passed its request on.
	served bool
}

// client is a reader that has been promised a piece.
type client struct {
	request
	layer    *layer
	transfer *link.Transfer
	// short is set once it has been sent a piece that fits one datagram. A notice would cost as much as that piece,
	// so it gets none, and gets the piece again if it asks again.
	short bool
	// charged is its share of its epoch's spent.
	charged         int
	since, noticeAt time.Duration
}

// passed is a request that has been sent on, and may have to be sent elsewhere.
type passed struct {
	request
	to       link.Peer
	transfer *link.Transfer
	until    time.Duration
}

func (s *Store) takeRequest(from link.Peer, q request) {
	l := s.find(q.key)
	if l == nil || q.reader == s.self() || q.hops >= maxHops || len(l.shard.epoch.handled) >= maxRequests {
		s.notify(q, false)
		return
	}
	e, id := l.shard.epoch, requestID{q.reader.Addr, q.id, q.hops}
	if _, again := e.handled[id]; again {
		return
	}
	if e.handled == nil {
		e.handled = map[requestID]struct{}{}
	}
	e.handled[id] = struct{}{}
	if l.sharing == nil {
		l.sharing = new(sharing)
	}
	s.route(l, q, from)
}

func (s *Store) notify(q request, coming bool) {
	s.host.Link.Send(q.reader, link.KindComing, notice{q.id, coming}.append(nil))
}

// route serves a request, or passes it to another reader than avoid, or towards the root.
func (s *Store) route(l *layer, q request, avoid link.Peer) {
	holds := l.piece(q.mask) != nil
	if !holds && (q.mode == through || q.mode == shared && s.fetching(l, q.mask) != nil) {
		effort := Follow
		if q.spare {
			effort = Spare
		}
		s.fetch(l, q.mask, through, effort)
	}
	expects := holds || q.mode != held && s.fetching(l, q.mask) != nil
	other, known := l.readerOf(q, avoid)
	switch up := s.upstream(l); {
	case expects && (!known || (q.mode == through || l.affords(q)) && !s.swamped(l, q)):
		s.promise(l, q)
	case known && (expects || q.mode == shared):
		if q.mode == held {
			q.mode = shared
		}
		s.pass(l, q, other)
	case up != s.self() && up != avoid:
		s.pass(l, q, up)
	case l.root != s.self() && l.root != avoid:
		s.pass(l, q, l.root)
	default:
		s.notify(q, false)
	}
}

// cost guesses what a request takes to serve.
func (l *layer) cost(m mask) int {
	size := l.most
	if p := l.piece(m); p != nil {
		size = len(p.message)
	}
	return size*min(bits.OnesCount64(uint64(m)), 4)/4 + requestCost
}

// served counts the readers that have been promised all that a request wants.
func (l *layer) served(q request) (n int) {
	for _, r := range l.readers {
		if r.served && r.mask.covers(q.mask) {
			n++
		}
	}
	return n
}

// swamped reports whether a further reader would only delay those that the node has, who can serve it sooner.
func (s *Store) swamped(l *layer, q request) bool {
	owed := 0
	for _, c := range s.clients {
		owed += c.charged
	}
	return s.host.Link.Behind() && owed > maxOwed && l.served(q) >= leastServed
}

func (l *layer) affords(q request) bool {
	served, cost := l.served(q), l.cost(q.mask)
	spent, cheap := l.shard.epoch.spent+cost, (served+1)*cost <= layerBudget
	return served < leastServed || served < usuallyServed && spent <= budget || cheap && spent <= 2*budget || q.mode == held && spent <= retryBudget
}

// readerOf picks another node that has asked for all that q does: one of the same region if there
// is any, and then one that this node serves if there is any. Those alike take turns.
// A request along the outline's path goes only to one that is served, since any other may be waiting for its sender.
func (l *layer) readerOf(q request, avoid link.Peer) (link.Peer, bool) {
	if l.sharing == nil {
		return link.Peer{}, false
	}
	var best []link.Peer
	bestScore := 0
	for _, r := range l.readers {
		if !r.mask.covers(q.mask) || r.Peer == q.reader || r.Peer == avoid || q.mode == through && !r.served {
			continue
		}
		score := 0
		if r.ID.Region == q.reader.ID.Region {
			score += 2
		}
		if r.served {
			score++
		}
		if score > bestScore {
			best, bestScore = best[:0], score
		}
		if score == bestScore {
			best = append(best, r.Peer)
		}
	}
	l.turn++
	if len(best) == 0 {
		return link.Peer{}, false
	}
	return best[l.turn%len(best)], true
}

func (l *layer) remember(q request, served bool) {
	at := slices.IndexFunc(l.readers, func(r reader) bool { return r.Peer == q.reader && r.mask == q.mask })
	switch {
	case at >= 0:
		l.readers[at].served = l.readers[at].served || served
	case len(l.readers) < maxReaders || served && len(l.readers) < 2*maxReaders:
		l.readers = append(l.readers, reader{q.reader, q.mask, served})
	}
}

func (s *Store) pass(l *layer, q request, to link.Peer) {
	if q.mode == shared {
		l.remember(q, false)
	}
	q.hops++
	t := s.send(to, q)
	if len(s.passed) < maxClients {
		s.passed = append(s.passed, passed{q, to, t, s.now() + maxPromise})
	}
}

// stepPassed finds another way for each request whose next node is silent.
func (s *Store) stepPassed() time.Duration {
	var failed []passed
	s.passed = slices.DeleteFunc(s.passed, func(p passed) bool {
		if p.transfer.Overdue() {
			failed = append(failed, p)
		}
		return p.transfer.Acked() || p.transfer.Overdue() || p.until <= s.now()
	})
	for _, p := range failed {
		l := s.find(p.key)
		if l == nil || l.sharing == nil || p.hops >= maxHops || p.to == l.root {
			s.notify(p.request, false)
			continue
		}
		p.transfer.Cancel()
		l.readers = slices.DeleteFunc(l.readers, func(r reader) bool { return r.Peer == p.to })
		p.mode = held // readers that came later may be waiting for this one
		s.route(l, p.request, p.to)
	}
	return clock.Never // the link wakes the node when a transfer falls overdue
}

// promise takes a reader on.
func (s *Store) promise(l *layer, q request) {
	for _, c := range s.clients {
		// Two requests that come together are a hedge. Later ones are retries, which a slow link brings about.
		if c.layer == l && c.reader == q.reader && c.mask == q.mask && s.now() > c.since+noticeGap {
			c.request, c.noticeAt = q, s.now()
			if c.short {
				// The request pays for a reply, and the link may have nothing left for retries.
				c.transfer.Cancel()
				c.transfer, c.short = nil, false
				s.serve(l)
			}
			return
		}
	}
	if len(s.clients) >= maxClients {
		s.notify(q, false)
		return
	}
	c := &client{request: q, layer: l, charged: l.cost(q.mask), since: s.now(), noticeAt: s.now() + noticeGap}
	l.shard.epoch.spent += c.charged
	l.remember(q, true)
	s.clients = append(s.clients, c)
	s.serve(l)
}

// serve sends a layer's clients what is held of it, cut down to what each wants.
func (s *Store) serve(l *layer) {
	for _, c := range s.clients {
		if c.layer != l || c.transfer != nil {
			continue
		}
		switch p := l.piece(c.mask); {
		case p == nil:
		case p.mask == c.mask || len(p.encoded) <= cutAbove:
			l.shard.epoch.spent += len(p.message) + requestCost - c.charged
			c.charged, c.short = len(p.message)+requestCost, len(p.message) <= link.MaxBody
			c.transfer = s.host.Link.Deliver(c.reader, link.KindLayer, p.message, link.Bulk, c.since+fetchFor)
			if l.whole != nil {
				c.transfer.KeepOrder()
			}
		case !l.cutting:
			s.cut(l, p, c.mask)
		}
	}
}

func (s *Store) cut(l *layer, p *piece, m mask) {
	var smaller *piece
	l.cutting = true
	s.host.Offload(func() {
		if selected, err := p.decode(m); err == nil {
			smaller = newPiece(p.key, m, selected.Append(nil))
		}
	}, func() {
		l.cutting = false
		if smaller == nil {
			s.drop(l, p)
		} else {
			s.hold(l, smaller)
		}
	})
}

// decode returns the piece's metrics that a mask selects.
func (p *piece) decode(m mask) (*summary.Summary, error) {
	decoded, err := summary.Decode(p.encoded)
	if err != nil || m.covers(p.mask) {
		return decoded, err
	}
	return decoded.Select(func(k summary.Key) bool { return m.covers(bucketOf(k.Name)) }), nil
}

// overtaken reports whether a shard's best total is one without the layer.
func (s *Store) overtaken(l *layer) bool { return l.shard.outlined() && !s.current(l) }

func (s *Store) stepClients() time.Duration {
	now, next := s.now(), clock.Never
	s.clients = slices.DeleteFunc(s.clients, func(c *client) bool {
		if !c.transfer.Acked() && s.overtaken(c.layer) {
			// Two roots have made different totals, and the reader will soon want the other.
			c.transfer.Cancel()
			c.layer.shard.epoch.spent -= c.charged / 2
			return true
		}
		return c.transfer.Acked() || now >= c.since+fetchFor ||
			c.transfer == nil && c.layer.piece(c.mask) == nil && s.fetching(c.layer, c.mask) == nil
	})
	for _, c := range s.clients {
		if c.short {
			continue
		}
		if c.noticeAt <= now {
			c.noticeAt = now + noticeGap + s.host.Link.Queueing()
			if !c.transfer.Overdue() {
				s.notify(c.request, true)
			}
		}
		next = min(next, c.noticeAt)
	}
	return next
}
