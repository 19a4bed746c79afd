package rowstore

import (
	"errors"
	"time"

	"peerstat/internal/protocol/settle"
)

// A node may hold a dozen rows of a minute, each with the same megabytes of labels. Where an hour of those does not fit, they are packed (packs.go).
// be262857 does not see packed rows, so a store packs only when it would otherwise have to evict the last hour's minutes, and while that load lasts.

const (
	// A row is large if it takes over largeCost unpacked.
	largeCost = 64 << 10
	// The rows on disk are packed one at a time, with a rest of packGap after each.
	packGap = 100 * time.Millisecond
	// After a failure to pack, the store leaves it to eviction to make room for packRest.
	packRest = time.Minute
)

// packing is what the store knows of its packs. The store's mu guards it.
type packing struct {
	// labels is nil until the packs have been listed. A row that has one is in no other file, but for an older copy.
	labels map[settle.Key]label
	// unlabelled is packs.unlabelled as of the last write.
	unlabelled int64
	// queue has the rows on disk that are to be packed. None are added before restUntil.
	queue     []settle.Key
	restUntil time.Time
}

func canPack(key settle.Key, cost uint32) bool {
	return key.Span <= settle.Minute && key.Level != settle.Answer && cost > largeCost
}

// Pack implements settle.Store.
func (s *Store) Pack(keys []settle.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) == 0 && s.labels != nil && time.Now().After(s.restUntil) {
		for _, key := range keys {
			if s.labels[key].pack == nil && canPack(key, s.costs[hashOf(key)]) {
				s.queue = append(s.queue, key)
			}
		}
	}
	if len(s.queue) > 0 {
		s.writeIn(0)
	}
	return len(s.queue) > 0 && !s.closed
}

// putNextAgain makes a change of the first row in the queue, so that the write which follows packs it. Its caller holds writing.
func (s *Store) putNextAgain() {
	s.mu.Lock()
	queue := s.queue
	s.mu.Unlock()
	if len(queue) == 0 {
		return
	}
	row, err := s.Get(queue[0])
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.restUntil = time.Now().Add(packRest)
	} else if s.unwritten[row.Key] == nil && s.labels[row.Key].pack == nil {
		s.change(&row, costOf(len(row.Body)))
	}
}

// advanceQueue follows that write, and reports whether the queue has just ended.
func (s *Store) advanceQueue() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) == 0 {
		return false
	}
	s.queue = s.queue[1:]
	return len(s.queue) == 0
}

// isPacking reports whether a large row is to be packed: those on disk are being, or those of its last hour would take half the room unpacked.
func (s *Store) isPacking(key settle.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var unpacked int64
	for _, l := range s.labels {
		if l.key.Start > key.Start-settle.Hour.Seconds() {
			unpacked += int64(costOf(l.length))
		}
	}
	return len(s.queue) > 0 || unpacked > s.ceiling/2
}

// packSome packs those of some changes that should be. It returns the changes for the other files, which delete the packed rows,
// and leave out any that have failed. Its caller holds writing.
func (s *Store) packSome(all changes) (rest changes, failure error) {
	rest = changes{}
	for key, row := range all {
		if !canPack(key, costOf(len(row.Body))) || !s.isPacking(key) {
			rest[key] = row
			continue
		}
		l, err := s.packs.add(row)
		s.mu.Lock()
		if err != nil {
			failure, s.queue, s.restUntil = err, nil, time.Now().Add(packRest)
		} else {
			s.unlabel(key)
			if rest[key], s.labels[key] = (&settle.Row{Key: key}), l; s.unwritten[key] == row {
				s.charge(key, l.cost)
			}
		}
		s.mu.Unlock()
	}
	return rest, failure
}

// unlabel forgets any packed copy of a row. Its caller holds writing and mu.
func (s *Store) unlabel(key settle.Key) {
	if l := s.labels[key]; l.pack != nil {
		delete(s.labels, key)
		s.packs.remove(l)
	}
}

// listPacks finds the packed rows, once all others have been. A crash or a rollback may leave several copies of one, and the heaviest stands.
// Its caller holds writing.
func (s *Store) listPacks() error {
	if s.isListed.Load() || s.unlisted != nil || s.journal == nil {
		return nil
	}
	found, err := s.packs.list()
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	s.mu.Lock()
	s.labels = map[settle.Key]label{}
	s.mu.Unlock()
	for _, l := range found {
		var held uint64
		if s.Cost(l.key) > 0 {
			held = s.Peek(l.key, 0).Weight
		}
		s.mu.Lock()
		if newer := s.unwritten[l.key]; held >= l.weight || newer != nil && (newer.Weight == 0 || newer.Weight >= l.weight) {
			s.packs.remove(l)
		} else {
			s.unlabel(l.key)
			s.waiting -= memoryOf(newer)
			delete(s.unwritten, l.key)
			s.labels[l.key], s.found[l.key] = l, l.weight
			s.charge(l.key, l.cost)
		}
		s.unlabelled = s.packs.unlabelled
		s.mu.Unlock()
	}
	s.isListed.Store(true)
	return err
}
