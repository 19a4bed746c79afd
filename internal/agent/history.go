package agent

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

// oldHistoryName is the folder in which releases up to 25870f5 saved a file for each final answer. Those are now rows.
const oldHistoryName = "history"

// readOldHistory returns the answers in a data directory's old folder. That stays, for a rollback, until all of them have expired.
func (a *Agent) readOldHistory(dataDir string) (entries []recall.Entry) {
	dir := filepath.Join(dataDir, oldHistoryName)
	info, err := os.Stat(dir)
	if dataDir == "" || err != nil {
		return nil
	}
	files, failure := fs.Glob(os.DirFS(dir), "[0-9]*")
	for _, name := range files {
		path := filepath.Join(dir, name)
		data, err := store.ReadOriginal(path, a.owner())
		if e, ok := recall.ReadSaved(data, clock.Epochs{Length: a.cfg.Epoch}); ok {
			entries = append(entries, e)
		} else if err != nil && !errors.Is(err, store.ErrForeign) {
			failure = fmt.Errorf("%s: %w", path, err)
		}
	}
	if failure != nil {
		a.log.Warn("some of the saved history cannot be read, as after a power loss: only peers can give those answers", "error", failure)
	}
	kept := time.Duration(recall.Kept(a.cfg.Epoch)) * a.cfg.Epoch
	time.AfterFunc(kept-time.Since(info.ModTime()), func() {
		for _, name := range append(files, "") {
			_ = os.Remove(filepath.Join(dir, name)) // The next start tries again.
		}
	})
	return entries
}
