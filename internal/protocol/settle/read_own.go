package settle

import (
	"errors"
	"time"
)

const (
	// A node that stops with its keepers leaves its rows with any peer. New keepers have them within returnsIn.
	returnsIn = 4 * beat
	// A read of the node's own shelf is repeated for at most ownReadFor.
	ownReadFor = time.Minute
)

// ownRead is the one ReadOwn that is under way.
type ownRead struct {
	key string
	// unsteady is set if a keeper that it has asked is new, or declines.
	unsteady bool
}

// ReadOwn is Read for what the node's earlier processes left on its own shelf. It reads again while the keepers are
// too new to have been given those rows, and while none answers, unless the node is cut off. One may run at a time.
func (s *Service) ReadOwn(q Query, cutOff func() bool, done func([]Row, error)) {
	until := s.Now.Mono + ownReadFor
	var try func()
	try = func() {
		s.reads.own = ownRead{key: q.key(History)}
		early := s.uptime() < returnsIn
		s.read(q, History, func(rows []Row, err error) {
			again := early && s.reads.own.unsteady && s.aPeerHasRunFor(returnsIn)
			if errors.Is(err, ErrUnreached) || errors.Is(err, errBusy) {
				again = s.Now.Mono < until && !cutOff()
			}
			if s.reads.own = (ownRead{}); again {
				s.after(shareFor, try)
			} else {
				done(rows, err)
			}
		})
	}
	try()
}
