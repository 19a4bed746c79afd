package settle

import (
	"slices"
	"time"
)

// A replica replies at once, and writes the rows within seconds. That is safe while their sender has them too, since it checks a replica
// that has restarted. A sender that is to give up its copy needs more: a proof that they are on the replica's disk. Time alone is none.

const (
	// saveWithin is how long a stopping peer waits for the disk, before it is told to try another. A disk that is only slow is
	// often shared, and each further target would slow it more.
	saveWithin = 4 * time.Second
	// maxSaves bounds the jobs that wait for a disk which hangs.
	maxSaves = 256
	// A replica that is Prompt unprovenBeats after it took a row has written it.
	unprovenBeats = 4
)

// proof is what shows that a row is on a peer's disk.
type proof uint8

const (
	noProof proof = iota
	// keptLong: a peer has had it for unprovenBeats, and was then Prompt.
	keptLong
	// savedForStop: a peer has saved it for this node's stop.
	savedForStop
	// handedOver: that peer has joined, so it passes the row on even if it stops next.
	handedOver
)

// IsOnDisk reports whether a process's minute that is Taken would outlast a crash of every node. Until then it must stay in the write log.
func (s *Service) IsOnDisk(minute Key) bool {
	sh := s.held(minute.Shard())
	return !slices.ContainsFunc([]Key{minute, minute.hour()}, func(key Key) bool {
		e := sh.find(key)
		return e != nil && (e.proof == noProof && !s.Store.Saved(key) || sh.isFlawed(key))
	})
}

func (s *Service) isBehind() bool { return s.Store.Lag() >= Behind }

// shed has a node whose disk is Behind drop the unsaved rows that a peer's disk has. That leaves room for its next ones to pass through.
func (s *Service) shed() {
	if !s.isBehind() {
		return
	}
	for _, sh := range s.shards {
		dated := map[Key]bool{} // No later minute can belong to these hours, so theirs go with them.
		for _, e := range sh.rows {
			if e.Level == Process && e.Span == Hour && e.proof != noProof && e.weight < OnTime && e.weight == sh.weightOfMinutes(e.Key) {
				dated[e.Key] = s.goesByTheHour(Key{e.Source, e.In(Minute), e.Booked})
			}
		}
		s.drop(sh, func(e *entry) bool {
			isMadeAgain := e.Level == Process && e.Span == Hour && sh.weightOfMinutes(e.Key) > 0
			return (dated[e.hour()] || e.proof != noProof && e.Level != Answer && !isMadeAgain) && !s.Store.Saved(e.Key)
		})
	}
}

// unsaved returns the keys of a shard's rows that a crash would undo.
func (s *Service) unsaved(sh *shard) (keys []Key) {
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

func (s *Service) countBeat(sh *shard) {
	if s.stopping || sh.name.Level != Cluster && !s.isBehind() { // A stop's beats come early, and other rows need a proof only to be shed.
		return
	}
	for i := range sh.rows {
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
func (q *request) patience() (wait time.Duration) {
	if q.flags&stops != 0 {
		wait += saveWithin
	}
	if q.patch != nil {
		wait += applyWithin
	}
	return wait
}

// prove notes what a reply shows of a row that its sender has. A peer that has yet to join is not relied on to stay.
func (s *Service) prove(e *entry, q *request, a *response) {
	switch {
	case q.flags&stops != 0:
		if e.proof < savedForStop && e.Level != Answer {
			s.company.movedAt = s.Now.Mono
		}
		if e.proof = max(e.proof, savedForStop); q.flags&lastResort == 0 && e.proof != handedOver {
			e.proof, e.safe = handedOver, true
			s.held(q.shard).handOverHourOf(e)
		}
	case a.flags&prompt != 0 && e.unproven == 0:
		e.proof = max(e.proof, keptLong)
	}
}

// handOverHourOf spares a stop the round trips for a process's hour, once peers have all the minutes from which they can make it again.
func (sh *shard) handOverHourOf(minute *entry) {
	hour := sh.find(minute.hour())
	if minute.Level != Process || hour == nil {
		return
	}
	var weight uint64
	for key := range hour.minutes {
		if e := sh.find(key); e != nil && e.proof == handedOver {
			weight += e.weight
		}
	}
	if weight >= hour.weight {
		hour.proof, hour.safe = handedOver, true
	}
}
