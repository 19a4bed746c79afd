package agent

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"peerstat/internal/host/store"
)

// A checkpoint is what a feeder, or the sender of alerts, saves while it runs, for the node's next process. Unlike a stop checkpoint it outlasts a crash,
// and it may be of any age or from a backup. So store only what does little harm if it is stale, such as marking a figure incomplete.

const withoutCheckpoint = "fail to miss a feeder that stays away, or to resolve an alert that it raised inside a cut"

// KeepCheckpoints saves each checkpoint in place of the last, until the channel is closed. It returns soon after ctx ends, however slow the disk is.
func (a *Agent) KeepCheckpoints(ctx context.Context, feeder string, checkpoints <-chan []byte) {
	if a.saver.dir == "" {
		return
	}
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		a.saveCheckpoints(feeder, checkpoints)
	}()
	<-ctx.Done()
	awaitClose(saved, checkpointWait)
}

// saveCheckpoints tries a checkpoint again until it is saved or replaced, since a steady feeder makes no other.
func (a *Agent) saveCheckpoints(feeder string, checkpoints <-chan []byte) {
	var checkpoint []byte
	var retry <-chan time.Time
	for open := true; open; {
		select {
		case next, ok := <-checkpoints:
			if open = ok; ok {
				checkpoint = next
			} else if retry == nil {
				return
			}
		case <-retry:
		}
		retry = nil
		if err := store.Save(filepath.Join(a.saver.dir, feeder), a.owner(), checkpoint); err != nil {
			a.set(true, "state_unsaved", "the checkpoint %q cannot be saved: %v. After a restart this node may %s. Free some space or make --data-dir writable", feeder, err, withoutCheckpoint)
			retry = time.After(saveGap)
		}
	}
}

// LastCheckpoint returns the last checkpoint that an earlier process saved for a feeder, or nil. It may be older than all of today's keys.
func (a *Agent) LastCheckpoint(feeder string) []byte {
	if a.saver.dir == "" {
		return nil
	}
	owner := a.owner()
	owner.Keys = nil
	checkpoint, err := store.Load(filepath.Join(a.saver.dir, feeder), owner, func([]byte) error { return nil })
	const cost = "This process may " + withoutCheckpoint
	switch {
	case errors.Is(err, store.ErrForeign):
		a.log.Warn("this process does not know what the last one was being sent", "feeder", feeder, "error", err)
	case errors.Is(err, store.ErrDamaged):
		a.set(true, "state_damaged", "%v. %s. Check the disk; the notice ends at the next start", err, cost)
	case err != nil:
		a.set(true, "state_unreadable", "the checkpoint %q cannot be read: %v. %s. Check --data-dir and its permissions", feeder, err, cost)
	}
	return checkpoint
}
