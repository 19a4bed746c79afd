package settle

import (
	"errors"
	"maps"
	"slices"
	"time"
)

// A row that the store cannot read for now is still held, and still weighs what it did. So whatever needs it fails or waits,
// and no reader takes it for absent. It is tried again at each beat.

// unreadable is those rows.
type unreadable struct {
	keys map[Key]bool
	// since is when there began to be any.
	since    time.Duration
	retrying bool
	// unlistedTo, if not zero, is the time before which the store may have rows that the index lacks.
	unlistedTo int64
}

// misses are the rows that a job did not get from the store: those that are gone, and those that it may yet give.
type misses struct {
	lost, unread []Key
	// flawed are the rows that it did get, and could not use (flawed.go).
	flawed []flaw
	// abandoned is set if some were not even tried.
	abandoned bool
	// kept is the bytes of the large bodies that the job holds (deferred.go).
	kept int
}

func (m *misses) any() bool { return len(m.lost)+len(m.unread) > 0 || m.abandoned }

// get returns the rows of some keys, and notes those that the store does not give.
func (m *misses) get(store Store, keys ...Key) (rows []Row) {
	for _, key := range keys {
		switch row, err := store.Get(key); {
		case err == nil:
			rows = append(rows, row)
		case errors.Is(err, errAbandoned):
			m.abandoned = true
		case errors.Is(err, ErrNoRow):
			m.lost = append(m.lost, key)
		default:
			m.unread = append(m.unread, key)
		}
	}
	return rows
}

func (s *Service) missed(m misses) {
	if m.any() {
		s.dropSubtotals(func(key Key) bool { return slices.Contains(m.lost, key) || slices.Contains(m.unread, key) })
	}
	s.lose(m.lost)
	s.noteFlaws(m.flawed)
	u := &s.unreadable
	for _, key := range m.unread {
		if key.IsSubtotal() {
			continue
		}
		if len(u.keys) == 0 {
			u.keys, u.since = map[Key]bool{}, s.Now.Mono
		}
		if u.keys[key] = true; key.Level == Process && s.Lost != nil {
			s.Lost(key)
		}
	}
}

func (u *unreadable) has(key Key) bool { return u.keys[key] }

func (s *Service) retryUnreadable() {
	u := &s.unreadable
	if len(u.keys) == 0 || u.retrying {
		return
	}
	var again misses
	store, keys := s.Store, slices.SortedFunc(maps.Keys(u.keys), Key.Compare)
	u.retrying = true
	s.Offload(func() {
		keys = slices.DeleteFunc(keys, func(key Key) bool { return again.get(store, key) == nil })
	}, func() {
		u.retrying = false
		s.lose(slices.DeleteFunc(again.lost, func(key Key) bool { return !u.has(key) })) // The others have been replaced meanwhile.
		for _, key := range keys {
			delete(u.keys, key)
		}
	})
}

// listAgain takes the rows that the store has found since the start.
func (s *Service) listAgain() {
	if s.unreadable.unlistedTo == 0 {
		return
	}
	if s.Store.IsListed() {
		s.unreadable.unlistedTo = 0
	}
	for key, weight := range s.Store.All() {
		if !s.subtotals.note(key, weight) {
			s.index(s.shard(key.Shard()), Row{Key: key, Weight: weight})
		}
	}
	if s.unreadable.unlistedTo == 0 {
		s.takeOver()
		s.resumeWarning()
	}
}

// isAiling reports whether the node's store is behind, stuck or unreadable, so that it declines to be a replica.
// Those that take its place may lack rows that it has.
func (s *Service) isAiling() bool {
	isLong := func(since time.Duration) bool { return s.Now.Mono > since+stuckAfter }
	return s.isBehind() || s.summing && isLong(s.summingSince) || s.sender.loading && isLong(s.sender.loadingSince) ||
		len(s.applying.queue) > 0 && isLong(s.applying.since) || len(s.unreadable.keys) > 0 && isLong(s.unreadable.since)
}
