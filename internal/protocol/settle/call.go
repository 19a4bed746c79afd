package settle

import (
	"encoding/binary"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

const (
	// A peer is silent if it takes no part of a request for silence, or for stoppingTries when this node is stopping.
	silence, stoppingTries = 5 * time.Second, 3
	// longestCall ends a call however well it flows.
	longestCall = time.Minute
	// keepAliveGap is how often a node behind NAT probes a peer whose reply it awaits.
	keepAliveGap = 2 * time.Second
	// maxNamed bounds the replicas that a reply lists.
	maxNamed = 16
)

// The flags of a reply.
const (
	declines = 1 << iota // the peer is no replica
	busy                 // it yields, and wants no more until the next beat
)

// probe is a KindRows that asks only whether the receiver would be a replica.
var probe = []byte{0, 0}

// calls are the requests that await their replies. A request and its reply begin with the same two bytes.
type calls struct {
	open   []*call
	lastID uint16
	timers []timer
	// next is when one may be overdue.
	next time.Duration
}

type call struct {
	id       uint16
	to       link.Peer
	bytes    int
	sentAt   time.Duration
	transfer *link.Transfer
	// again sends the request once more. It is set if the reply may follow the acknowledgement, until it has been used.
	again func() *link.Transfer
	// The call fails at until, and also at heardBy unless the peer is taking the request.
	heardBy, until time.Duration
	// done gets the reply, or nil.
	done func(*reply)
}

type timer struct {
	at time.Duration
	do func()
}

// after has the node do something later.
func (s *Service) after(wait time.Duration, do func()) {
	s.calls.timers, s.calls.next = append(s.calls.timers, timer{s.Now.Mono + wait, do}), min(s.calls.next, s.Now.Mono+wait)
}

type reply struct {
	*wire.Reader
	boot  uint32
	flags byte
}

// call sends a request. Once the peer has taken it, its reply may take as long as patience.
func (s *Service) call(to link.Peer, kind link.Kind, body []byte, patience time.Duration, done func(*reply)) *link.Transfer {
	s.calls.lastID = max(s.calls.lastID+1, 1)
	c := &call{id: s.calls.lastID, to: to, bytes: len(body), sentAt: s.Now.Mono, heardBy: s.Now.Mono + s.silence(to), done: done}
	c.until = c.heardBy + patience
	body = append(binary.BigEndian.AppendUint16(make([]byte, 0, 2+len(body)), c.id), body...)
	send := func() *link.Transfer { return s.Link.Deliver(to, kind, body, s.paceOf(body), s.Now.Mono+longestCall) }
	if c.transfer = send(); patience > 0 {
		c.again = send
	}
	s.calls.open, s.calls.next = append(s.calls.open, c), min(s.calls.next, c.heardBy)
	if patience > 0 && !s.Link.Self().Reachable() {
		s.keepAlive(c)
	}
	return c.transfer
}

// askSuccessor repeats the requests that an earlier process of a peer's has taken along. Its successor has the same rows, as a rule.
func (s *Service) askSuccessor(p link.Sender) {
	for _, c := range s.calls.open {
		if c.again != nil && c.transfer.TakenByOtherThan(p) {
			c.transfer, c.again, c.heardBy = c.again(), nil, s.Now.Mono+s.silence(c.to)
			s.calls.next = min(s.calls.next, c.heardBy)
		}
	}
}

// keepAlive shows a peer where to reply for as long as a call is open, since a NAT may change the node's port at any time.
func (s *Service) keepAlive(c *call) {
	s.after(keepAliveGap, func() {
		if slices.Contains(s.calls.open, c) {
			if c.transfer.Acked() {
				s.Link.Send(c.to, link.KindRows, probe)
			}
			s.keepAlive(c)
		}
	})
}

func (s *Service) silence(of link.Peer) time.Duration {
	if !s.stopping {
		return silence
	}
	if of == s.company.joining { // The search for a better goes on meanwhile.
		return 2 * silence
	}
	wait := min(stoppingTries*s.Link.Timeout(of)+4*s.Link.Stretch(), silence)
	if s.isLingering() && slices.Contains(s.company.stayingPeers, of) { // To give it up would be to send all its shards again.
		return max(wait, silence/2)
	}
	return wait
}

func (s *Service) paceOf(body []byte) link.Pace {
	if len(body) > link.MaxBody || s.stopping {
		return link.Bulk
	}
	return link.Steady
}

// stepCalls fails the calls that are overdue. A node that yields, or could pay for few tries, only doubts the peer, since the delay may be its own.
func (s *Service) stepCalls() {
	var failed []*call
	s.calls.next = clock.Never
	s.calls.open = slices.DeleteFunc(s.calls.open, func(c *call) bool {
		t, now := c.transfer, s.Now.Mono
		if now >= c.heardBy && (t.Flowing() || t.Unpaid()) && now < c.until+longestCall {
			c.heardBy = now + s.silence(c.to)
			s.calls.next = min(s.calls.next, c.heardBy)
			return false
		}
		due := c.heardBy
		if t.Acked() {
			due = max(due, c.until)
		}
		if now < due {
			s.calls.next = min(s.calls.next, due)
			return false
		}
		if s.stopping && !t.Acked() || t.Overdue() && !s.yields() {
			s.passOver(c.to)
			s.noteStayingPeer(c.to, false)
		} else if !t.Acked() {
			s.doubt(c.to)
		}
		t.Cancel()
		failed = append(failed, c)
		return true
	})
	timers := s.calls.timers
	s.calls.timers = nil
	for _, t := range timers {
		if wait := t.at - s.Now.Mono; wait > 0 {
			s.after(wait, t.do)
		} else {
			t.do()
		}
	}
	for _, c := range failed {
		c.done(nil)
	}
}

func (s *Service) handleReply(from link.Sender, r *wire.Reader) {
	id, flags := r.Uint16(), r.Byte()
	if r.Err() != nil {
		return
	}
	s.firstPeerAt = min(s.firstPeerAt, s.Now.Mono-uptimeIn(flags))
	// A peer is known by the address at which it was asked, and may reply from another.
	at, asked := slices.IndexFunc(s.calls.open, func(c *call) bool { return c.id == id && c.to.ID == from.ID }), from.Peer
	if at >= 0 {
		asked = s.calls.open[at].to
	}
	if s.noteStayingPeer(asked, flags&declines == 0); flags&declines != 0 {
		s.passOver(asked)
		s.passed[asked].declined = true
	} else {
		delete(s.passed, asked)
	}
	if at >= 0 {
		c := s.calls.open[at]
		c.transfer.Cancel()
		s.calls.open = slices.Delete(s.calls.open, at, at+1)
		if len(s.calls.open)+len(s.calls.timers) == 0 {
			s.calls.next = clock.Never
		}
		c.done(&reply{Reader: r, boot: from.Boot, flags: flags})
	}
}

// replyHead begins the reply to a request.
func (s *Service) replyHead(id uint16) []byte { return s.replyHeadAs(id, s.canKeep()) }

func (s *Service) replyHeadAs(id uint16, keeps bool) []byte {
	flags := uptimeFlags(s.uptime())
	if !keeps {
		flags |= declines
	}
	if s.yields() {
		flags |= busy
	}
	return append(binary.BigEndian.AppendUint16(nil, id), flags)
}

// replyNow answers a request while it is being handled. A short reply travels with the acknowledgement, so the request's retries cover its loss.
func (s *Service) replyNow(to link.Peer, body []byte) {
	if len(body) <= link.MaxBody-link.Envelope {
		s.Link.Send(to, link.KindKept, body)
	} else {
		s.Link.Deliver(to, link.KindKept, body, s.paceOf(body), s.Now.Mono+silence)
	}
}

func appendPeers(b []byte, peers []link.Peer) []byte {
	b = wire.AppendInt(b, len(peers))
	item := make([]byte, 0, 64)
	for _, p := range peers {
		b = wire.AppendBytes(b, p.Append(item))
	}
	return b
}

func readPeers(r *wire.Reader) []link.Peer {
	return readList(r, maxNamed, func() link.Peer {
		item := wire.NewReader(r.Bytes(r.Len()))
		p := link.ReadPeer(item)
		if item.Err() != nil {
			r.Fail("bad peer")
		}
		return p
	})
}

// readList reads a count, and so many items of at least a byte each.
func readList[T any](r *wire.Reader, limit int, read func() T) (list []T) {
	for n := r.Int(min(limit, r.Len())); n > 0 && r.Err() == nil; n-- {
		list = append(list, read())
	}
	return list
}
