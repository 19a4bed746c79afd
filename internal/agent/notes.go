package agent

import (
	"context"
	"path/filepath"

	"peerstat/internal/host/store"
)

// A note is what a feeder saves while it runs, for the node's next process. Unlike a bequest it outlasts a crash,
// and it may be of any age or from a backup. So it holds only what is safe to believe wrongly.

// KeepNotes saves each note in place of the last, until the channel is closed. It returns soon after ctx ends, however slow the disk is.
func (a *Agent) KeepNotes(ctx context.Context, feeder string, notes <-chan []byte) {
	if a.keeper.dir == "" {
		return
	}
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		for note := range notes {
			if err := store.Save(filepath.Join(a.keeper.dir, feeder), a.owner(), note); err != nil {
				a.log.Warn("the next process will not know what this one was being sent", "feeder", feeder, "error", err)
			}
		}
	}()
	<-ctx.Done()
	awaitClose(saved, bequestWait)
}

// LastNote returns the last note that an earlier process saved for a feeder, or nil.
func (a *Agent) LastNote(feeder string) []byte {
	if a.keeper.dir == "" {
		return nil
	}
	note, err := store.Load(filepath.Join(a.keeper.dir, feeder), a.owner(), func([]byte) error { return nil })
	if err != nil {
		a.log.Warn("this process does not know what the last one was being sent", "feeder", feeder, "error", err)
	}
	return note
}
