package settle

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A row is flawed if the store gives it back, but it cannot be decoded, or added to the others of its sum. It is never taken for an empty one:
//
//   - A read that needs it fails, so another replica is asked.
//   - A sum has a stand-in in its place, which says that its nodes owe that period, so no window of it is final.
//     The stand-in weighs one less, so a sum that has the row replaces that one.
//   - The node keeps it, and reports it. Once for each weight it seeks another copy: from peers, from its log, or by adding it up anew.

// MalformedError is how Figures names a row that it cannot decode.
type MalformedError struct {
	Key   Key
	Cause error
}

func (e *MalformedError) Error() string { return fmt.Sprint("a row is malformed: ", e.Cause) }

type flaw struct {
	version
	// hash is that of the body in which it was found.
	hash  uint64
	state flawState
}

func flawOf(row Row, state flawState) flaw {
	return flaw{version{row.Key, row.Weight}, xxhash.Sum64(row.Body), state}
}

type flawState uint8

const (
	// replaced: another copy has come, in which no flaw has been found.
	replaced flawState = iota
	// sought: the copy held is flawed. Checks leave it out, so that peers offer theirs.
	sought
	// lasting: the next copy was no better.
	lasting
)

func (sh *shard) isFlawed(key Key) bool { return sh.flaws[key].state != replaced }
func (sh *shard) isSought(key Key) bool { return sh.flaws[key].state == sought }

func (sh *shard) setFlaw(f flaw) {
	if sh.flaws == nil {
		sh.flaws = map[Key]flaw{}
	}
	sh.flaws[f.Key] = f
}

// noteFlaws is given those that a job has found. Their rows may have been replaced meanwhile.
func (s *Service) noteFlaws(found []flaw) {
	for _, f := range found {
		sh := s.held(f.Shard())
		switch known := sh.flaws[f.Key]; {
		case sh.weight(f.Key) != f.weight:
		case known.weight != f.weight:
			sh.setFlaw(f)
			s.seek(sh, f.Key)
		case known.state == replaced && known.hash != f.hash:
			f.state = lasting
			sh.setFlaw(f)
		}
	}
}

// noteCopy is told of each row that is stored. If it differs from a flawed one, the sums that have a stand-in for that are due again.
func (sh *shard) noteCopy(row Row) {
	f := sh.flaws[row.Key]
	if f.state == replaced {
		return
	}
	if f.state = lasting; f != flawOf(row, lasting) {
		f.state, sh.summed = replaced, nil
	}
	sh.setFlaw(f)
}

// Flawed returns the keys of the flawed rows that the node holds, in order.
func (s *Service) Flawed() (keys []Key) {
	for _, sh := range s.shards {
		for key := range sh.flaws {
			if sh.isFlawed(key) {
				keys = append(keys, key)
			}
		}
	}
	slices.SortFunc(keys, Key.Compare)
	return keys
}

func (sh *shard) forgetFlaws() {
	maps.DeleteFunc(sh.flaws, func(key Key, f flaw) bool { return sh.weight(key) != f.weight })
}

// standIn returns what takes the place of a flawed row.
func standIn(row Row, figures Figures) Row {
	return Row{Key: row.Key, Weight: max(row.Weight, 2) - 1, Body: figures.Owing(row.Key)}
}

// blame returns the place of the row that an error names, or else of the largest. It leaves out those that are known to be flawed, and returns -1 if all are.
func (m *misses) blame(rows []Row, err error) int {
	blamed := -1
	malformed, isNamed := errors.AsType[*MalformedError](err)
	for i, row := range rows {
		isKnown := slices.ContainsFunc(m.flawed, func(known flaw) bool { return known.Key == row.Key })
		if !isKnown && (isNamed && row.Key == malformed.Key || !isNamed && (blamed < 0 || row.Size() > rows[blamed].Size())) {
			blamed = i
		}
	}
	if blamed < 0 {
		return blamed
	}
	if row := rows[blamed]; row.IsSubtotal() { // It is only a cache.
		m.lost = append(m.lost, row.Key)
	} else if !row.IsDeferred() {
		m.flawed = append(m.flawed, flawOf(row, sought))
	} else if loaded, err := row.Loaded(); err == nil {
		row.Body = append(slices.Clip(row.Body), loaded.Body...) // after its members
		m.flawed = append(m.flawed, flawOf(row, sought))
	}
	return blamed
}
