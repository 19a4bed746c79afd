package rowstore

import (
	"errors"
	"os"
	"path/filepath"

	"go.etcd.io/bbolt"
)

// bbolt keeps the pages of deleted rows for later ones, but an old file gets none. So it is rewritten once
// one part in freeShare is free, which is within what costOf allows, unless that is under leastFree bytes.
const freeShare, leastFree = 6, 512 << 10

// errCompacted is how a job has its file replaced by the one at compactPath.
var errCompacted = errors.New("the file has a smaller copy")

func (f *files) compactPath() string { return filepath.Join(f.dir, "compacted.tmp") }

// compact copies a file that has many free pages, and reports whether the copy is on disk. If that fails, the file is as good as before.
func (f *files) compact(db *bbolt.DB) (copied bool) {
	var size, used int64
	err := db.View(func(tx *bbolt.Tx) error {
		size = tx.Size()
		return tx.ForEach(func(_ []byte, b *bbolt.Bucket) error {
			stats := b.Stats()
			used += int64(stats.BranchAlloc + stats.LeafAlloc)
			return nil
		})
	})
	if err != nil || size-used < max(size/freeShare, leastFree) {
		return false
	}
	defer func() {
		if !copied {
			_ = os.Remove(f.compactPath()) // It may never have been made.
		}
	}()
	fresh := func(name string, flag int, mode os.FileMode) (*os.File, error) {
		return os.OpenFile(name, flag|os.O_TRUNC, mode)
	}
	smaller, err := bbolt.Open(f.compactPath(), 0o600, &bbolt.Options{NoSync: true, NoStatistics: true, OpenFile: fresh})
	if err != nil {
		return false
	}
	defer smaller.Close()
	smaller.AllocSize = db.AllocSize
	return bbolt.Compact(smaller, db, int64(db.AllocSize)) == nil && smaller.Sync() == nil
}
