package rowstore

import (
	"cmp"
	"errors"
	"iter"
	"maps"

	"peerstat/internal/host/store"
	"peerstat/internal/protocol/settle"
)

// A file or a folder that cannot be read at a start may be sound. It is tried again before each write, and until then the store is not IsListed.

// All implements settle.Store.
func (s *Store) All() iter.Seq2[settle.Key, uint64] {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := s.found
	s.found = map[settle.Key]uint64{}
	return maps.All(found)
}

// IsListed implements settle.Store.
func (s *Store) IsListed() bool { return s.isListed.Load() }

// TakeOver implements settle.Store.
func (s *Store) TakeOver() bool { return !s.signs.Swap(true) }

// nameFiles lists the folder and reads its record of dropped rows, until that succeeds. Its caller holds writing.
func (s *Store) nameFiles() (err error) {
	if !s.isNamed {
		if s.unlisted, err = s.files.names(); store.IsAbsent(err) {
			err = nil
		}
		if err == nil {
			err = s.readDropped()
		}
		s.isNamed = err == nil || errors.Is(err, ErrDamaged)
	}
	return err
}

// listFiles finds the rows of the files that are unlisted. Its caller holds writing.
func (s *Store) listFiles() (failure error) {
	s.unlisted, failure = s.files.scan(s.unlisted, func(key settle.Key, weight uint64, size int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if newer := cmp.Or(s.unwritten[key], s.journaled[key]); newer != nil && (newer.Weight == 0 || newer.Weight >= weight) {
			return
		}
		s.found[key], s.waiting = weight, s.waiting-memoryOf(s.unwritten[key])
		delete(s.unwritten, key)
		delete(s.journaled, key)
		s.charge(key, costOf(size))
	})
	return failure
}

// reopenJournal puts the rows of a journal that could not be read before. Its caller holds writing.
func (s *Store) reopenJournal() error {
	if s.journal != nil || !s.isNamed {
		return nil
	}
	j, rows, failure := openJournal(s.files.dir)
	for key, row := range rows {
		held, err := s.Get(key)
		if err != nil && !errors.Is(err, settle.ErrNoRow) {
			return err
		}
		s.mu.Lock()
		if row.Weight > cmp.Or(s.unwritten[key], &held).Weight {
			s.found[key] = row.Weight
			s.change(row, costOf(len(row.Body)))
		}
		s.mu.Unlock()
	}
	if s.journal = j; j != nil && j.isSigned {
		s.signs.Store(true)
	}
	return failure
}
