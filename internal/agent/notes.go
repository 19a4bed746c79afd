package agent

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"peerstat/internal/host/store"
)

// A note is what a feeder, or the sender of alerts, saves while it runs, for the node's next process. Unlike a bequest it outlasts a crash,
// and it may be of any age or from a backup. So store only what does little harm if it is stale, such as marking a figure incomplete.

const withoutNote = "fail to miss a feeder that stays away, or to resolve an alert that it raised inside a cut"

// KeepNotes saves each note in place of the last, until the channel is closed. It returns soon after ctx ends, however slow the disk is.
func (a *Agent) KeepNotes(ctx context.Context, feeder string, notes <-chan []byte) {
	if a.keeper.dir == "" {
		return
	}
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		a.saveNotes(feeder, notes)
	}()
	<-ctx.Done()
	awaitClose(saved, bequestWait)
}

// saveNotes tries a note again until it is saved or replaced, since a steady feeder makes no other.
func (a *Agent) saveNotes(feeder string, notes <-chan []byte) {
	var note []byte
	var retry <-chan time.Time
	for open := true; open; {
		select {
		case next, ok := <-notes:
			if open = ok; ok {
				note = next
			} else if retry == nil {
				return
			}
		case <-retry:
		}
		retry = nil
		if err := store.Save(filepath.Join(a.keeper.dir, feeder), a.owner(), note); err != nil {
			a.set(true, "state_unsaved", "the note %q cannot be saved: %v. After a restart this node may %s. Free some space or make --data-dir writable", feeder, err, withoutNote)
			retry = time.After(saveGap)
		}
	}
}

// LastNote returns the last note that an earlier process saved for a feeder, or nil. It may be older than all of today's keys.
func (a *Agent) LastNote(feeder string) []byte {
	if a.keeper.dir == "" {
		return nil
	}
	owner := a.owner()
	owner.Keys = nil
	note, err := store.Load(filepath.Join(a.keeper.dir, feeder), owner, func([]byte) error { return nil })
	const cost = "This process may " + withoutNote
	switch {
	case errors.Is(err, store.ErrForeign):
		a.log.Warn("this process does not know what the last one was being sent", "feeder", feeder, "error", err)
	case errors.Is(err, store.ErrDamaged):
		a.set(true, "state_damaged", "%v. %s. Check the disk; the notice ends at the next start", err, cost)
	case err != nil:
		a.set(true, "state_unreadable", "the note %q cannot be read: %v. %s. Check --data-dir and its permissions", feeder, err, cost)
	}
	return note
}
