package rowstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
	boltErrors "go.etcd.io/bbolt/errors"
)

const (
	// allocSize is how far a large file grows beyond its need.
	allocSize = 1 << 20
	// commitBytes is about the most rows in one commit, which has two more copies of them in memory.
	commitBytes = 8 << 20
)

// edit gives a key of a bucket its value, or deletes it if that is nil.
type edit struct{ bucket, key, value []byte }

func (e edit) deletes() bool { return e.value == nil }

// commit makes some edits in a file, all or none, and returns once they are on disk. New pages are filled to a share.
func commit(file *os.File, edits []edit, fill float64) error {
	size := 0
	s, err := lastCommit(file)
	if s != nil {
		size, err = int(s.pages)*int(s.pageSize), s.readAhead(edits)
	}
	if err != nil {
		return err
	}
	for _, e := range edits {
		size += len(e.value)
	}
	// To widen its map during a commit, bbolt would first copy every row of the leaves that it is changing.
	return update(file.Name(), 2*size, edits, fill)
}

// readAhead reads every page that bbolt will use for some edits, and fails if one is damaged. bbolt trusts them:
// to rewrite one that claimed to run past the file's end, it would list up to 2^32 pages as free, and run out of memory.
func (s *snapshot) readAhead(edits []edit) error {
	if _, err := readAt(s.file, int64(s.pages)*s.pageSize-1, 1); err != nil { // The file may have been cut short.
		return err
	}
	for _, id := range []uint64{s.root, s.freeList} {
		p, err := s.page(id)
		if err == nil {
			err = readWhole(p)
		}
		if err != nil {
			return err
		}
	}
	for _, bucket := range [][]byte{weights, bodies} {
		leaves, err := s.leaves(bucket, readWhole)
		if err != nil {
			return err
		}
		for _, leaf := range touched(leaves, bucket, edits) {
			if err := s.visitLeaf(leaf, readWhole); err != nil {
				return err
			}
		}
	}
	return nil
}

// touched returns the leaves of a bucket that some edits use. One that loses a key may be merged with either neighbour.
func touched(leaves []item, bucket []byte, edits []edit) (found []item) {
	used := map[int]bool{}
	for _, e := range edits {
		if i := placeOf(leaves, e.key); bytes.Equal(e.bucket, bucket) {
			if used[i] = true; e.deletes() {
				used[i-1], used[i+1] = true, true
			}
		}
	}
	for i, leaf := range leaves {
		if used[i] {
			found = append(found, leaf)
		}
	}
	return found
}

func readWhole(p *page) error {
	if p.flawed {
		return errBadPage
	}
	_, err := io.Copy(io.Discard, io.NewSectionReader(p, int64(len(p.head)), p.Size()))
	return err
}

// update is the only use of bbolt. Its map lasts no longer than the call, since mapped pages count as resident memory.
func update(path string, mapSize int, edits []edit, fill float64) (err error) {
	// bbolt panics on a damaged page, or reads past its map. It may then hold its locks, and cannot be closed.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", boltErrors.ErrInvalid, cause)
		}
	}()
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: time.Second, NoStatistics: true, InitialMmapSize: mapSize})
	if err != nil {
		return err
	}
	db.AllocSize = allocSize
	err = db.Update(func(tx *bbolt.Tx) error {
		for _, e := range edits {
			b, err := tx.CreateBucketIfNotExists(e.bucket)
			if err != nil {
				return err
			}
			if b.FillPercent = fill; e.deletes() {
				err = b.Delete(e.key)
			} else {
				err = b.Put(e.key, e.value)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return errors.Join(err, db.Close())
}
