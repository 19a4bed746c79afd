package agent

import (
	"os"
	"path/filepath"
	"time"

	"peerstat/internal/host/store"
)

// LastSaved returns when the node's state was last saved, or zero if there is none.
// Before Run, that is a time at which an earlier process ran.
func (a *Agent) LastSaved() time.Time {
	if a.saver.dir == "" {
		return time.Time{}
	}
	file, err := os.Stat(filepath.Join(a.saver.dir, store.FileName))
	if err != nil {
		return time.Time{}
	}
	return file.ModTime()
}
