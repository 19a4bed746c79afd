// Package rowstore keeps settlement's rows on disk.
//
// Changes wait in memory, and one goroutine writes them within seconds, so a disk that is slow to sync holds up nobody.
// They go to a short journal first (journal.go). From there rows move to bbolt files,
// one for each day and kind of row (files.go). Damage then costs one file at most, and
// the room of a day that has expired goes back to the disk. Large minutes that would not fit are packed (packing.go).
package rowstore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/protocol/settle"
)

const (
	// writeAfter is how long a change waits for others to share its sync, and retryAfter how long after a failure.
	writeAfter, retryAfter = time.Second, 5 * time.Second
	// Up to gatherBytes of rows that CanWait do so for gatherFor. As a rule they then share the sync of an epoch's answer.
	gatherFor, gatherBytes = settle.PromptWithin / 2, 64 << 10
	// With so many bytes unwritten, CatchUp waits, the store is settle.Behind, and it is settle.Full.
	catchUpBytes, behindBytes, fullBytes = 8 << 20, 32 << 20, 48 << 20
)

// ErrBehind says that the disk takes rows more slowly than they come, or not at all.
var ErrBehind = fmt.Errorf("%d MiB of rows are waiting for the disk, so further ones are left to other nodes", behindBytes>>20)

// Store is a settle.Store in a folder. It is safe for concurrent use.
type Store struct {
	files   *files
	packs   *packs
	ceiling int64
	report  func(error)
	// writing is held while changes are written, so that they reach the disk in order.
	writing sync.Mutex
	// It guards journal, which is nil until that and the folder have been read, and the files that are unlisted.
	journal  *journal
	isNamed  bool
	unlisted []string
	isListed atomic.Bool
	// signs is set if the journal was found with its signature, or the store has been taken over.
	signs atomic.Bool
	// changed counts the changes. The disk has the first written of them, which writing guards.
	changed atomic.Uint64
	written uint64
	// savedDropped is the record that the disk has. Writing guards it too.
	savedDropped settle.Dropped

	mu sync.Mutex
	// found is what earlier processes left, and All has yet to yield.
	found map[settle.Key]uint64
	// costs has each row's room on disk, by the hash of its key, and cost their sum.
	costs map[uint64]uint32
	cost  int64
	// unwritten are the changes that the disk lacks, and journaled those that only the journal has.
	unwritten, journaled changes
	waiting              int
	due                  bool
	closed               bool
	// gathering is the timer of the write that is due, while all its changes can wait.
	gathering *time.Timer
	// waitingSince is no later than the oldest unwritten change.
	waitingSince time.Time
	// behind lasts until a write succeeds. Otherwise a node with a full disk would be a replica again as soon as it had given its rows away.
	behind  bool
	dropped settle.Dropped
	packing
}

// Open reads the keys of the rows in a folder, which need not exist. The rows may take ceiling bytes there.
// Report is told of every failure, and given nil whenever all changes are on disk. It must not block.
func Open(dir string, ceiling int64, report func(error)) *Store {
	s := &Store{
		files: newFiles(dir), packs: newPacks(dir), ceiling: ceiling, report: report,
		found: map[settle.Key]uint64{}, costs: map[uint64]uint32{}, unwritten: changes{},
	}
	journaled, unread := changes{}, s.nameFiles()
	if s.isNamed {
		var err error
		s.journal, journaled, err = openJournal(dir)
		unread = errors.Join(unread, err)
		s.signs.Store(s.journal != nil && s.journal.isSigned)
	}
	if err := errors.Join(unread, s.listFiles()); err != nil {
		report(err)
	}
	s.journaled = journaled
	for key, row := range journaled {
		s.found[key] = row.Weight
		if s.charge(key, costOf(len(row.Body))); row.Weight == 0 {
			delete(s.found, key)
			s.charge(key, 0)
		}
	}
	if err := s.listPacks(); err != nil {
		report(err)
	}
	return s
}

// costOf returns the most room that a body takes in a file, whose pages may be half full or wait to be used again.
func costOf(size int) uint32 { return uint32(size + size/4 + min(size, 4096) + 320) }

func hashOf(key settle.Key) uint64 { return xxhash.Sum64(key.Append(make([]byte, 0, 32))) }

func (s *Store) charge(key settle.Key, cost uint32) {
	hash := hashOf(key)
	s.cost += int64(cost) - int64(s.costs[hash])
	if s.costs[hash] = cost; cost == 0 {
		delete(s.costs, hash)
	}
}

// Put implements settle.Store.
func (s *Store) Put(row settle.Row) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.change(&row, costOf(len(row.Body))); s.waiting >= behindBytes {
		s.behind = true
		s.report(ErrBehind)
	}
}

// Lag implements settle.Store.
func (s *Store) Lag() settle.Lag {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.waiting >= fullBytes:
		return settle.Full
	case s.behind:
		return settle.Behind
	case s.waiting > 0 && time.Since(s.waitingSince) > settle.PromptWithin:
		return settle.Slow
	}
	return settle.Prompt
}

// CatchUp implements settle.Store.
func (s *Store) CatchUp() {
	s.mu.Lock()
	waiting := s.waiting
	s.mu.Unlock()
	if waiting >= catchUpBytes {
		s.Save(nil)
	}
}

// Delete implements settle.Store.
func (s *Store) Delete(key settle.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.change(&settle.Row{Key: key}, 0)
}

// memoryOf returns what a row takes while it waits. Nil takes nothing.
func memoryOf(row *settle.Row) int {
	if row == nil {
		return 0
	}
	return len(row.Body) + 160
}

func (s *Store) change(row *settle.Row, cost uint32) {
	if cost == 0 && s.costs[hashOf(row.Key)] == 0 {
		return
	}
	if s.charge(row.Key, cost); s.waiting == 0 {
		s.waitingSince = time.Now()
	}
	s.waiting += memoryOf(row) - memoryOf(s.unwritten[row.Key])
	s.unwritten[row.Key] = row
	s.changed.Add(1)
	if row.CanWait() && s.waiting < gatherBytes {
		s.gathering = cmp.Or(s.gathering, s.writeIn(gatherFor))
		return
	}
	if s.gathering != nil && s.gathering.Stop() {
		s.due = false
	}
	s.gathering = nil
	s.writeIn(writeAfter)
}

// writeIn returns nil if a write is due already.
func (s *Store) writeIn(wait time.Duration) *time.Timer {
	if s.due || s.closed {
		return nil
	}
	s.due = true
	return time.AfterFunc(wait, func() {
		s.writing.Lock()
		defer s.writing.Unlock()
		s.putNextAgain()
		failure := s.write(false)
		if s.advanceQueue() && failure == nil { // Only the files give back the room of the rows that are now packed.
			failure = s.write(true)
		}
		s.writeAgain(failure)
	})
}

// locate returns a row if it is in memory, or else its label if it is packed.
func (s *Store) locate(key settle.Key) (row *settle.Row, l label, isHeld bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if row = s.unwritten[key]; row == nil {
		if l = s.labels[key]; l.pack == nil {
			row = s.journaled[key]
		}
	}
	return row, l, s.costs[hashOf(key)] != 0
}

// Get implements settle.Store.
func (s *Store) Get(key settle.Key) (found settle.Row, err error) {
	row, l, isHeld := s.locate(key)
	switch {
	case !isHeld:
		return settle.Row{}, settle.ErrNoRow
	case row != nil:
		return *row, nil
	case l.pack != nil:
		found = settle.Row{Key: key, Weight: l.weight}
		found.Body, err = s.packs.get(l.pack)
	default:
		found, err = s.files.get(key)
	}
	if err == nil {
		return found, nil
	}
	if _, now, _ := s.locate(key); now != l { // It has been packed, or its pack replaced.
		return s.Get(key)
	}
	if s.report(err); errors.Is(err, ErrDamaged) {
		err = settle.ErrNoRow
	}
	return settle.Row{}, err
}

// Peek implements settle.Store.
func (s *Store) Peek(key settle.Key, bytes int) settle.Row {
	row, l, _ := s.locate(key)
	if row != nil {
		return *row
	}
	if l.pack != nil {
		return settle.Row{Key: key, Weight: l.weight, Body: s.packs.brief(l.pack)}
	}
	found, err := s.files.peek(key, bytes)
	if err != nil {
		s.report(err)
	}
	return found
}

// Saved implements settle.Store.
func (s *Store) Saved(key settle.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unwritten[key] == nil && s.costs[hashOf(key)] != 0
}

// Save implements settle.Store.
func (s *Store) Save(keys []settle.Key) bool {
	err := s.writeUpTo(s.changed.Load())
	s.mu.Lock()
	defer s.mu.Unlock()
	return err == nil && !s.closed && !slices.ContainsFunc(keys, func(key settle.Key) bool { return s.costs[hashOf(key)] == 0 })
}

// Capacity implements settle.Store.
func (s *Store) Capacity() int64 { return s.ceiling }

// Size implements settle.Store.
func (s *Store) Size(key settle.Key) int64 {
	if _, l, _ := s.locate(key); l.pack != nil {
		return int64(costOf(l.length))
	}
	return s.Cost(key)
}

// Cost implements settle.Store.
func (s *Store) Cost(key settle.Key) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int64(s.costs[hashOf(key)])
}

// Excess implements settle.Store.
func (s *Store) Excess() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cost + s.unlabelled - s.ceiling
}

// Sync returns once all changes so far are in the files, or some have failed.
func (s *Store) Sync() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.write(true)
}

// Close is Sync for the last time. Later changes stay in memory.
func (s *Store) Close() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	err := s.write(true)
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	if s.files.close(); s.journal != nil {
		s.journal.dir.Close()
	}
	return err
}

// writeUpTo returns once the first so many changes are on disk. Calls that wait together share one sync.
func (s *Store) writeUpTo(changes uint64) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.written >= changes {
		return nil
	}
	return s.write(false)
}

// writeAgain follows a timed write with the next, if any changes are left.
func (s *Store) writeAgain(failure error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch s.due, s.gathering = false, nil; {
	case failure != nil:
		s.writeIn(retryAfter)
	case len(s.queue) > 0:
		s.writeIn(packGap)
	case len(s.unwritten) > 0:
		s.writeIn(writeAfter)
	default:
		s.unwritten = changes{} // A map never shrinks.
	}
}

// write saves the changes so far, in the journal if they fit and may. Its caller holds writing, and only it changes journaled.
func (s *Store) write(toFiles bool) (failure error) {
	unread := errors.Join(s.nameFiles(), s.listFiles(), s.reopenJournal(), s.listPacks())
	if s.journal == nil { // Its older rows would undo those written now.
		s.report(unread)
		return unread
	}
	signs := s.signs.Load()
	s.mu.Lock()
	saved, changed, closed, began := maps.Clone(s.unwritten), s.changed.Load(), s.closed, time.Now()
	s.mu.Unlock()
	if closed {
		return nil
	}
	unread = errors.Join(unread, s.saveDropped()) // A full disk must not hold up the deletions that would make room.
	rest, unpacked := s.packSome(saved)
	left, toFiles := s.journaled, toFiles || len(rest) > 0 && !s.journal.add(rest)
	if toFiles {
		left, failure = s.moveToFiles(rest)
	}
	failure = errors.Join(failure, unpacked)
	if signs && failure == nil {
		s.journal.sign()
	}
	s.mu.Lock()
	if s.journaled = left; !toFiles {
		maps.Copy(s.journaled, rest)
	}
	for key, written := range rest {
		row := saved[key]
		if written == row { // It has not been packed.
			s.unlabel(key)
		}
		if s.unwritten[key] == row {
			s.waiting -= memoryOf(row)
			delete(s.unwritten, key)
		}
	}
	s.unlabelled = s.packs.unlabelled
	s.mu.Unlock()
	unread = errors.Join(unread, s.packs.sweep())
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.report(errors.Join(unread, failure)); failure == nil {
		s.written, s.waitingSince, s.behind = changed, began, s.waiting >= behindBytes
	}
	return failure
}

// moveToFiles writes the journal's changes and some newer ones. It takes out of those any that fail, and returns what the journal still has.
func (s *Store) moveToFiles(newer changes) (left changes, failure error) {
	all, byFile, left := maps.Clone(s.journaled), map[string][]*settle.Row{}, changes{}
	maps.Copy(all, newer)
	for key, row := range all {
		byFile[nameOf(key)] = append(byFile[nameOf(key)], row)
	}
	for name, rows := range byFile {
		err := s.files.write(name, rows)
		failure = errors.Join(failure, err)
		for i := 0; err != nil && i < len(rows); i++ {
			key := rows[i].Key
			if delete(newer, key); s.journaled[key] != nil {
				left[key] = s.journaled[key]
			}
		}
	}
	if err := s.journal.reset(left); err != nil {
		clear(newer)
		return s.journaled, errors.Join(failure, err)
	}
	return left, failure
}
