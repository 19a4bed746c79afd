package rowstore

import (
	"errors"
	"os"
	"path/filepath"
)

// bbolt keeps the pages of deleted rows for later ones, but an old file gets none. So it is rewritten once
// one part in freeShare is free, which is within what costOf allows, unless that is under leastFree bytes.
const freeShare, leastFree = 6, 512 << 10

// errCompacted is how a job has its file replaced by the one at compactPath.
var errCompacted = errors.New("the file has a smaller copy")

func (f *files) compactPath() string { return filepath.Join(f.dir, "compacted.tmp") }

// shrink returns errEmptied for a file with no rows, and errCompacted if it has copied one with many free pages.
// If that fails, the file is as good as before.
func (f *files) shrink(name string, file *os.File) error {
	s, err := readSnapshot(file)
	if err != nil {
		return err
	}
	index, err := s.bucket(weights)
	if err != nil {
		return err
	}
	free, err := s.freePages()
	switch {
	case err != nil:
		return err
	case len(index.items) == 0:
		delete(f.linked, name)
		return errEmptied
	case free*s.pageSize < max(int64(s.pages)*s.pageSize/freeShare, leastFree):
		return nil
	case s.copyTo(f.compactPath()) != nil:
		_ = os.Remove(f.compactPath()) // It may never have been made.
		return nil
	}
	delete(f.linked, name) // so that the folder is synced before the new file is relied on
	return errCompacted
}

// copyTo writes the snapshot's rows to a new file, with its pages full.
func (s *snapshot) copyTo(path string) error {
	smaller, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer smaller.Close()
	var edits []edit
	size := 0
	for _, bucket := range [][]byte{weights, bodies} {
		err := s.each(bucket, func(key, value []byte) (err error) {
			if size >= commitBytes {
				err, edits, size = commit(smaller, edits, 1), nil, 0
			}
			edits, size = append(edits, edit{bucket, key, value}), size+len(key)+len(value)+2*itemSize
			return err
		})
		if err != nil {
			return err
		}
	}
	return commit(smaller, edits, 1)
}
