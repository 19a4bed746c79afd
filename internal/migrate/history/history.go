// Package history reads the folder in which releases up to 25870f5 saved a file for each final answer. Those are now rows.
package history

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/host/store"
	"peerstat/internal/protocol/recall"
)

// Folder is its name in the data directory.
const Folder = "history"

// Read returns the answers that can be read, and an error if others cannot. The folder stays, for a rollback, until all of them have expired.
func Read(dataDir string, owner store.Owner, epoch time.Duration) (entries []recall.Entry, failure error) {
	dir := filepath.Join(dataDir, Folder)
	info, err := os.Stat(dir)
	if dataDir == "" || err != nil {
		return nil, nil
	}
	files, failure := fs.Glob(os.DirFS(dir), "[0-9]*")
	for _, name := range files {
		path := filepath.Join(dir, name)
		data, err := store.ReadOriginal(path, owner)
		if e, ok := recall.ReadSaved(data, clock.Epochs{Length: epoch}); ok {
			entries = append(entries, e)
		} else if err != nil && !errors.Is(err, store.ErrForeign) {
			failure = fmt.Errorf("%s: %w", path, err)
		}
	}
	kept := time.Duration(recall.Kept(epoch)) * epoch
	time.AfterFunc(kept-time.Since(info.ModTime()), func() {
		for _, name := range append(files, "") {
			_ = os.Remove(filepath.Join(dir, name)) // The next start tries again.
		}
	})
	return entries, failure
}
