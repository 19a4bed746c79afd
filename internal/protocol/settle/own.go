package settle

import (
	"slices"
	"time"

	"peerstat/internal/protocol/link"
)

// A process's newest row has the only copy of a closed epoch, so it does not wait for a keeper that may have failed.
// It leaves by leastPhase, and goes to all its keepers if none has taken it ownPatience later.
const ownPatience = time.Second

// ReturnsIn is how long the rows that a stop has left with any peer may take to reach their keepers.
const ReturnsIn = 4 * beat

// Release has the node's own rows leave now. It is for when the live answer no longer needs the link: at the close
// they would double the wait on busy hosts.
func (s *Service) Release() {
	if at, ok := s.locate(Source{ID: s.Link.Self().ID}.Shelf()); ok && !s.stopping && s.Joined() && !s.Link.Strained() {
		s.offer(s.shelves[at])
	}
}

// watchOwn sees to it that a row of the epoch that has just closed leaves in time. A strained node sends only one that fits a datagram, to one keeper,
// and none while its live answers are late.
func (s *Service) watchOwn(row Row) {
	key, weight := row.Key, row.Weight
	if key.Period != MinuteOf(s.Epochs, s.Epochs.At(s.Now.Wall)-1) {
		return
	}
	if s.newest = (Key{}); len(row.Body) <= link.MaxBody {
		s.newest = key
	}
	for _, wait := range []time.Duration{leastPhase, leastPhase + ownPatience} {
		s.after(wait, func() {
			sh := s.held(key.Shelf())
			if e := sh.find(key); e == nil || e.taken || e.weight != weight || s.stopping || !s.Joined() {
				return
			}
			if !s.Link.Strained() && slices.ContainsFunc(sh.ties, func(t *tie) bool { return t.busy }) {
				sh.hedgedUntil = s.Now.Mono + beat/2
			}
			s.elect(sh)
		})
	}
}
