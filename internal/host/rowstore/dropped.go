package rowstore

import (
	"fmt"
	"path/filepath"

	"peerstat/internal/base/disk"
	"peerstat/internal/base/wire"
	"peerstat/internal/host/store"
	"peerstat/internal/protocol/settle"
)

// droppedName is a file of one frame, which is a settle.Dropped. Earlier releases leave it alone.
const droppedName = "dropped"

// Dropped implements settle.Store.
func (s *Store) Dropped() settle.Dropped {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.dropped
}

// NoteDropped implements settle.Store. The next write saves it.
func (s *Store) NoteDropped(more settle.Dropped) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropped = s.dropped.Union(more)
}

// readDropped takes the record that earlier processes left. Its caller holds writing.
func (s *Store) readDropped() error {
	file, err := store.NewDir(s.files.dir).Read(droppedName)
	if store.IsAbsent(err) {
		return nil
	}
	if err != nil {
		return err
	}
	for frame, intact := range disk.AllFrames(file) {
		r := wire.NewReader(frame)
		if found := settle.ReadDropped(r); intact && r.Err() == nil {
			s.NoteDropped(found)
			s.savedDropped = found
			return nil
		}
	}
	return fmt.Errorf("%w: %s no longer says which were dropped for room", ErrDamaged, filepath.Join(s.files.dir, droppedName))
}

// saveDropped writes the record if it has changed. Its caller holds writing.
func (s *Store) saveDropped() error {
	dropped := s.Dropped()
	if dropped.Equal(s.savedDropped) {
		return nil
	}
	err := store.NewDir(s.files.dir).Replace(droppedName, disk.AppendFrame(nil, dropped.Append(nil)))
	if err == nil {
		s.savedDropped = dropped
	}
	return err
}
