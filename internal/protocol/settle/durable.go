package settle

import "time"

// A keeper replies at once, and writes the rows a moment later. That is safe while their sender has them too, since it checks a keeper
// that has restarted. A sender that is to give up its copy needs more: it is told that the keeper has the rows only once they are on disk.

const (
	// saveWithin is how long a stopping peer waits for the disk, before it is told to try another. A disk that is only slow is
	// often shared, and each further taker would slow it more.
	saveWithin = 4 * time.Second
	// maxSaves bounds the jobs that wait for a disk which hangs.
	maxSaves = 256
	// Within unprovenBeats of taking a row, a keeper has written it or has shown that it crashed.
	unprovenBeats = 4
)

// unsaved returns the keys of a shelf's rows that a crash would undo.
func (s *Service) unsaved(sh *shelf) (keys []Key) {
	for i := range sh.rows {
		if key := sh.rows[i].Key; !s.Store.Saved(key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// save has some rows written now. It calls done once, within saveWithin.
func (s *Service) save(keys []Key, done func(saved bool)) {
	if s.saves >= maxSaves {
		done(false)
		return
	}
	store, saved, told := s.Store, false, false
	tell := func(saved bool) {
		if !told {
			told = true
			done(saved)
		}
	}
	s.saves++
	s.after(saveWithin, func() { tell(false) })
	s.Offload(func() { saved = store.Save(keys) }, func() {
		s.saves--
		tell(saved)
	})
}

func (sh *shelf) countBeat() {
	for i := 0; sh.name.Level == Cluster && i < len(sh.rows); i++ { // Only a process's row must be proven.
		sh.rows[i].unproven = max(sh.rows[i].unproven, 1) - 1
	}
}

// AwaitedUntil returns by when the peers that have taken a stopping node's requests must reply, or zero.
func (s *Service) AwaitedUntil() (until time.Duration) {
	for _, c := range s.calls.open {
		if c.transfer.Acked() && s.passed[c.to] == nil {
			until = max(until, c.until)
		}
	}
	return until
}

// patience returns how long the reply to a request may wait for the disk.
func (q *request) patience() time.Duration {
	if q.flags&stops != 0 {
		return saveWithin
	}
	return 0
}

// provesSaved reports whether the sender may give up what the reply says that the peer has.
func (q *request) provesSaved() bool { return q.flags&(stops|lastResort) == stops }
