package limit

import (
	"fmt"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

// The codes of the problems that a service reports.
const (
	ProblemDiffer = "limits_differ"
	ProblemFull   = "limits_full"
)

// A message of over pacedAbove bytes yields to all others.
const pacedAbove = 8 << 10

// Host is what a node lends its service.
type Host struct {
	Name   string
	Boot   uint32
	Epochs clock.Epochs
	// Now is current during every call to the service.
	Now  *clock.Time
	Link *link.Endpoint
	// Giver returns the peer that brought the newest total, unless this node made that.
	Giver func() (link.Peer, bool)
	// Senior returns a peer above this node that has the same total, if this node made it and another did too.
	Senior func() (link.Peer, bool)
	// Contact returns any live peer.
	Contact func() (link.Peer, bool)
	// Alone reports whether the node is a network by itself, and Stopping whether its process is about to end.
	Alone, Stopping func() bool
	// Problem shows a problem, or withdraws it if the message is empty.
	Problem func(code, message string)
}

// Service is one node's part in the fleet's limits. It is not safe for concurrent use.
type Service struct {
	Host
	gate *Gate
	// version is the checksum of the node's rules, or zero if it only relays.
	version uint32
	// open is the epoch that the gate is counting. The rounds are of the one before.
	open int64
	// side is the newest answer's, which first came at sideAt.
	side   Side
	sideAt time.Duration
	// list is the one in force.
	list *list

	up   upward
	down downward
}

// NewService returns the service of a gate.
func NewService(h Host, g *Gate) *Service {
	s := &Service{Host: h, gate: g, open: h.Epochs.At(h.Now.Wall), list: &list{}}
	s.up = upward{pile: map[Subject]*count{}, receipts: map[receipt]int64{}, calledIn: s.open}
	s.waitForLedger(h.Now.Mono + catchUpWait)
	return s
}

// Gate returns the service's gate.
func (s *Service) Gate() *Gate { return s.gate }

// Use replaces the node's rules. It keeps them, and the caller has checked them.
func (s *Service) Use(rules []Rule) {
	if s.version == 0 && len(rules) > 0 && !s.isCurrent() {
		s.waitForLedger(s.Now.Mono + catchUpWait)
		s.gate.setCaughtUp(false)
	}
	s.gate.use(rules)
	s.version = s.gate.version
	s.diagnose()
}

// Answered takes each answer that the node shows.
func (s *Service) Answered(side Side) {
	if side.Epoch < s.side.Epoch {
		return
	}
	if side.Epoch > s.side.Epoch {
		s.sideAt = s.Now.Mono
	} else if s.side.Partial && !side.Partial {
		s.up.wholeAfter = s.Now.Mono - s.sideAt
	}
	if s.version != 0 && side.Epoch == s.down.currentIn+1 {
		s.down.currentIn++
	}
	s.side = side
	s.advance(side.Epoch)
}

// advance closes the gate's epoch when the node's clock says so, or a peer whose clock is a little ahead has closed it.
func (s *Service) advance(closed int64) {
	open := s.Epochs.At(s.Now.Wall)
	if closed == open {
		open++
	}
	if open <= s.open && open >= s.open-1 {
		return
	}
	if s.side.Epoch >= open { // The clock has gone back.
		s.side = Side{}
	}
	s.closeEpoch(open)
	s.down.children, s.down.isBehind, s.down.referrals = nil, false, 0
	if age := open - 1 - s.list.epoch; s.list.epoch != 0 && (age > staleEpochs || age < 0) {
		s.enforce(&list{}, false)
	}
}

// isAnswered reports whether the epoch that last closed has an answer.
func (s *Service) isAnswered() bool { return s.side.Epoch == s.open-1 }

// Step does what is due, and returns when more will be.
func (s *Service) Step() time.Duration {
	s.advance(0)
	next := s.stepDeliveries()
	if s.Stopping() {
		return min(next, s.handOver())
	}
	if s.down.catchUpBy != 0 && (s.Now.Mono >= s.down.givesUpAt() || s.Alone()) {
		s.caughtUp()
	}
	if s.isAnswered() {
		next = min(next, s.stepRound())
	}
	return min(next, s.stepAsking())
}

// Handle takes a message of link.KindLimits.
func (s *Service) Handle(from link.Sender, body []byte) error {
	r := wire.NewReader(body)
	switch r.Byte() {
	case formReport:
		return s.takeReport(from, r)
	case formList:
		return s.takeList(from.Peer, r)
	case formAsk:
		return s.takeAsk(from.Peer, r)
	case formState:
		return s.takeState(from.Peer, r)
	case formReferral:
		return s.takeReferral(r)
	}
	return link.ErrKind
}

// part returns a share of an epoch, but at most what that is of 10 s.
func (s *Service) part(share float64) time.Duration {
	return time.Duration(share * float64(min(s.Epochs.Length, 10*time.Second)))
}

func (s *Service) deliver(to link.Peer, body []byte, within time.Duration) *link.Transfer {
	pace := link.Steady // Spare copies would slow the live answer behind a shared queue.
	if len(body) > pacedAbove {
		pace = link.Bulk
	}
	return s.Link.Deliver(to, link.KindLimits, body, pace, s.Now.Mono+within)
}

// diagnose reports what the list in force shows to be wrong.
func (s *Service) diagnose() {
	var differ, full string
	same, others := 0, versions(nil)
	for _, v := range s.list.versions {
		if v.Checksum == s.version {
			same = v.Nodes
		} else {
			others = append(others, v)
		}
	}
	if s.version != 0 && len(s.list.versions) > 1 {
		differ = fmt.Sprintf("this node's limits are those of %d of %d nodes, and others, such as %q, have different ones. "+
			"Where they differ a key may get the higher. Give all the same, and send SIGHUP", same, s.list.versions.nodes(), others[0].Example)
	}
	if s.version != 0 && s.list.omitted > 0 {
		full = fmt.Sprintf("the fleet has no room for %d keys that are near or over their limits, so each node limits those by itself. "+
			"It holds %d keys to their rates, and about %d to their quotas. Use fewer keys or higher limits", s.list.omitted, MaxListed, maxKeys)
	}
	s.Problem(ProblemDiffer, differ)
	s.Problem(ProblemFull, full)
}
