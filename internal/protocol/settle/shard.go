package settle

import (
	"math"
	"slices"
	"sort"
	"time"
)

// never is a time, in seconds since 1970, by which every period has ended.
const never = math.MaxInt64

// shard is the index of the rows that a node holds of one Shard. Their bodies are in the store.
type shard struct {
	name Shard
	// rows are in order of key.
	rows []entry
	// first is set while the node takes itself for the primary.
	first bool
	// isLight is set once no row of a sixth has been found large enough to make that heavy (subtotals.go).
	isLight bool
	parting
	// ties are to the replicas that the node gives rows to.
	ties []*tie
	// summed has the weights of the sums that have been tried, where the rows held do not show that.
	summed map[Key]uint64
	// summedTo is the cutoff up to which no sum is left to make. A new row sets it back to its start.
	summedTo int64
	// flaws are those that have been found in the rows held, or in earlier copies of the same weight.
	flaws map[Key]flaw
}

type entry struct {
	Key
	weight uint64
	// unsent has the bit of each tie whose peer lacks the row, and unsure of each whose peer is to be asked.
	unsent, unsure uint8
	// given is set if the row came through Put, and taken once another node has had it.
	given, taken bool
	// entrusted is set if a node that held it has stopped. A process's row is then due at all its replicas (stop.go).
	entrusted bool
	// unproven is for how many more beats a peer's copy may be in its memory alone.
	unproven uint8
	// safe is set once a stopping node knows it to be on a peer's disk.
	safe bool
	// proof is what shows that it is on a peer's disk.
	proof proof
}

// owe has a row go to the peers of some ties. Each replica makes its own answers, so those are only offered.
func (e *entry) owe(bits uint8) {
	if e.Level == Answer {
		e.unsure |= bits
	} else {
		e.unsent |= bits
	}
}

func (sh *shard) memory() int {
	const shardBytes, entryBytes, summedBytes, tieBytes, peerBytes, coveredBytes = 184, 64, 104, 160, 40, 192
	bytes := shardBytes + cap(sh.rows)*entryBytes + len(sh.summed)*summedBytes
	for _, t := range sh.ties {
		bytes += tieBytes + cap(t.named)*peerBytes + (len(t.covered)+7)/8*coveredBytes
	}
	return bytes
}

// copies returns how many replicas a shard has. One with a single replica is a cache, which is rebuilt from below.
func (name Shard) copies() int {
	switch name.Level {
	case Cluster:
		return 3
	case Group, History, Answer:
		return 5
	}
	return 1
}

func (name Shard) compare(other Shard) int {
	return Key{Source: Source(name)}.Compare(Key{Source: Source(other)})
}

func (s *Service) locate(name Shard) (int, bool) {
	return slices.BinarySearchFunc(s.shards, name, func(sh *shard, name Shard) int { return sh.name.compare(name) })
}

// held returns the node's rows of a shard. If it has none, the result is empty and is not kept.
func (s *Service) held(name Shard) *shard {
	if at, ok := s.locate(name); ok {
		return s.shards[at]
	}
	return &shard{name: name}
}

// shard is held, for a caller that will add a row.
func (s *Service) shard(name Shard) *shard {
	at, ok := s.locate(name)
	if !ok {
		// The list is copied, since a caller further up may be going through it.
		s.shards = slices.Insert(slices.Clip(s.shards), at, &shard{name: name})
	}
	return s.shards[at]
}

func (sh *shard) search(key Key) (int, bool) {
	at := sort.Search(len(sh.rows), func(i int) bool {
		e := &sh.rows[i]
		if e.Span == key.Span && e.Start != key.Start { // as in most steps, and far quicker
			return e.Start > key.Start
		}
		return e.Compare(key) >= 0
	})
	return at, at < len(sh.rows) && sh.rows[at].Key == key
}

// runs yields the rows of each span that has any, oldest first.
func (sh *shard) runs(yield func([]entry) bool) {
	for rows := sh.rows; len(rows) > 0; {
		n := sort.Search(len(rows), func(i int) bool { return rows[i].Span > rows[0].Span })
		if !yield(rows[:n]) {
			return
		}
		rows = rows[n:]
	}
}

// find returns a row's entry or nil. It is valid until the shard next changes.
func (sh *shard) find(key Key) *entry {
	if at, ok := sh.search(key); ok {
		return &sh.rows[at]
	}
	return nil
}

// weight returns zero for a row that is not held.
func (sh *shard) weight(key Key) uint64 {
	if e := sh.find(key); e != nil {
		return e.weight
	}
	return 0
}

// soundWeight also returns zero for one of which another copy is sought.
func (sh *shard) soundWeight(key Key) uint64 {
	if sh.isSought(key) {
		return 0
	}
	return sh.weight(key)
}

// replaces is the rule: a row is stored only if it is heavier than the copy held, or as heavy as one that cannot be read.
func (s *Service) replaces(sh *shard, row Row) bool {
	held := sh.weight(row.Key)
	return row.Weight > held || row.Weight == held && s.isUseless(sh, row.Key)
}

// isUseless reports whether any other copy of a row is better than the one held.
func (s *Service) isUseless(sh *shard, key Key) bool {
	return s.unreadable.has(key) || sh.isSought(key)
}

// keep stores a row if it replaces the copy held. It returns the entry if so, or nil.
func (s *Service) keep(sh *shard, row Row) *entry {
	e := s.index(sh, row)
	if e != nil {
		s.Store.Put(row)
	}
	if len(row.Body) >= heavyRow {
		s.subtotals.heavyUntil = s.Now.Mono + heavyLasts
	}
	return e
}

func (s *Service) index(sh *shard, row Row) *entry {
	if !s.replaces(sh, row) {
		return nil
	}
	delete(s.unreadable.keys, row.Key)
	sh.isLight = sh.isLight && row.Body != nil && len(row.Body) < heavyRow
	sh.noteCopy(row)
	s.noteChange(row.Key)
	s.noteLead(row.Key)
	at, ok := sh.search(row.Key)
	if !ok {
		sh.rows = slices.Insert(sh.rows, at, entry{Key: row.Key})
	}
	e := &sh.rows[at]
	e.weight, e.unsent, e.unsure, e.taken, sh.summedTo = row.Weight, 0, 0, false, min(sh.summedTo, row.Start)
	e.unproven, e.safe, e.proof = unprovenBeats, false, noProof
	e.owe(math.MaxUint8)
	return e
}

// drop deletes some of a shard's rows.
func (s *Service) drop(sh *shard, gone func(*entry) bool) {
	kept := 0
	for i := range sh.rows {
		if e := &sh.rows[i]; gone(e) {
			s.Store.Delete(e.Key)
		} else {
			sh.rows[kept] = *e
			kept++
		}
	}
	sh.rows = sh.rows[:kept]
}

// lose forgets rows that the store has lost. Peers send them again, or they are added up anew.
func (s *Service) lose(keys []Key) {
	for _, key := range keys {
		delete(s.unreadable.keys, key)
		sh := s.held(key.Shard())
		if at, ok := sh.search(key); ok {
			sh.rows = slices.Delete(sh.rows, at, at+1)
			s.Store.Delete(key)
			s.seek(sh, key)
		}
	}
}

// seek has a row come again: from a peer, from the log, or from its parts.
func (s *Service) seek(sh *shard, key Key) {
	for _, t := range sh.ties {
		t.agreed = false
	}
	if key.Level == Process && s.Lost != nil {
		s.Lost(key)
	}
	below := s.held(key.below())
	sh.summedTo, below.summed, below.summedTo = 0, nil, 0
}

// below returns the shard whose rows add up to this source.
func (s Source) below() Shard {
	if s.Level == Block {
		s.MetricShard = 0
	}
	return Shard(s)
}

// isOwn reports whether a row is of one of this node's processes.
func (s *Service) isOwn(e *entry) bool {
	return e.Level == Process && (e.given || e.ID == s.Link.Self().ID)
}

// makes reports whether a row is this node's to supply, so that it keeps it even if it is no replica.
func (s *Service) makes(e *entry) bool {
	if e.Level == Process || e.Level > Fleet {
		return s.isOwn(e)
	}
	at, ok := s.locate(e.below())
	return ok && s.shards[at].first
}

// cutoff returns the time by which a period must have ended for a shard's replicas to share it and add it up.
// Each level waits a beat longer than the one below, so that on a calm day each sum is made once.
func (s *Service) cutoff(name Shard) int64 {
	if name == AnswersShard {
		return s.answersCutoff()
	}
	return MinuteOf(s.Epochs, s.Epochs.At(s.Now.Wall-time.Duration(name.Level)*beat)).Start
}

// groupBatch is how many seconds' rows a group's replicas share at once. Meanwhile the shards below have them too.
const groupBatch = 300

// compared returns the cutoff up to which a shard's replicas should have the same rows.
func (s *Service) compared(name Shard) int64 {
	cutoff := s.cutoff(name)
	if name.Level == Group {
		cutoff -= (cutoff + 60*int64(name.ID.Region>>(32-groupBits))) % groupBatch // Groups take turns.
	}
	return cutoff
}
