package agent

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/host/store"
	"peerstat/internal/protocol/recall"
)

// historyName is the folder of the data directory that has a file for each final answer.
const historyName = "history"

// fullPause is how long the history stays off a disk that has been full.
const fullPause = 30 * time.Second

// savedHistory keeps the node's history on disk, for when no process that has it is left.
// One goroutine writes it, beside the state's, so it holds up neither gossip nor a stop's readings.
type savedHistory struct {
	agent *Agent
	// shelf is empty if nothing is saved.
	shelf store.Shelf
	// files is what each file holds. That is zero for one which is of no use, or was written under other keys.
	files map[int64]recall.Edition
	// spared has the time until which each file of no use is kept. A wrong key or epoch length may yet be put right.
	spared map[int64]time.Time
	// keys are those that the files were written under.
	keys []string
	// outdated holds a token while the node may have more.
	outdated chan struct{}
	// cleared is when the files were given up for want of room, or nil once they may be written again.
	cleared atomic.Pointer[time.Time]
	ended   chan struct{}
}

func (h *savedHistory) epochs() clock.Epochs { return clock.Epochs{Length: h.agent.cfg.Epoch} }

// load returns what the node's earlier processes saved in a data directory, oldest first.
func (h *savedHistory) load(dir string) (entries []recall.Entry) {
	if dir == "" {
		return nil
	}
	owner := h.agent.owner()
	h.shelf, h.files, h.keys = store.Shelf(filepath.Join(dir, historyName)), map[int64]recall.Edition{}, owner.Keys
	h.spared = map[int64]time.Time{}
	kept := time.Duration(recall.Kept(h.agent.cfg.Epoch)) * h.agent.cfg.Epoch
	epochs, failure := h.shelf.Numbers()
	slices.Sort(epochs)
	for _, epoch := range epochs {
		data, sameKeys, err := h.shelf.Get(epoch, owner)
		h.files[epoch] = recall.Edition{}
		if e, ok := recall.ReadSaved(data, h.epochs()); ok && e.Epoch == epoch {
			entries = append(entries, e)
			if sameKeys {
				h.files[epoch] = e.Edition()
			}
			continue
		}
		h.spared[epoch] = time.Now().Add(kept - h.shelf.Age(epoch))
		if err != nil && !errors.Is(err, store.ErrForeign) {
			failure = fmt.Errorf("%s: epoch %d: %w", h.shelf, epoch, err)
		}
	}
	if failure != nil {
		h.agent.log.Warn("some of the saved history cannot be read, as after a power loss: only peers can give those answers", "error", failure)
	}
	return entries
}

// run saves at the start, when the keys change, at each epoch's deadline, and when the node is done.
func (h *savedHistory) run() {
	defer close(h.ended)
	outdate(h.outdated)
	for last := false; !last && h.shelf != ""; {
		select {
		case <-h.outdated:
		case <-h.agent.done:
			last = true
		}
		if at := h.cleared.Load(); at != nil {
			if time.Since(*at) < fullPause {
				continue
			}
			clear(h.files)
			h.cleared.Store(nil)
		}
		err := h.save()
		if h.makeRoom(err) || h.cleared.Load() != nil {
			continue
		}
		h.agent.set(err != nil, "history_unsaved", "the history cannot be saved: %v. Answers are unaffected, but it is lost if all nodes stop together. Make --data-dir writable", err)
	}
}

// save writes the files that are out of date, the newest first, and then deletes those that the node has dropped.
func (h *savedHistory) save() error {
	var entries []recall.Entry
	h.agent.drive(func(clock.Time) { entries = h.agent.node.Stock() })
	// A node that has dropped everything may have a wrong clock.
	if len(entries) == 0 {
		return nil
	}
	owner, dropped := h.agent.owner(), maps.Clone(h.files)
	if !slices.Equal(owner.Keys, h.keys) {
		h.keys = owner.Keys
		for epoch := range h.files {
			h.files[epoch] = recall.Edition{}
		}
	}
	for _, e := range slices.Backward(entries) {
		delete(dropped, e.Epoch)
		if h.files[e.Epoch] == e.Edition() || h.cleared.Load() != nil {
			continue
		}
		h.files[e.Epoch] = recall.Edition{}
		if err := h.shelf.Put(e.Epoch, owner, e.Save(h.epochs())); err != nil {
			return err
		}
		h.files[e.Epoch] = e.Edition()
	}
	maps.DeleteFunc(h.spared, func(_ int64, until time.Time) bool { return time.Now().After(until) })
	for epoch := range dropped {
		if _, isSpared := h.spared[epoch]; isSpared {
			continue
		}
		if err := h.shelf.Remove(epoch); err != nil {
			return err
		}
		delete(h.files, epoch)
	}
	return nil
}

// makeRoom gives up the saved history for a while if an error says that the disk is full, since the log and the running totals need it more.
// It reports whether it has done so now.
func (h *savedHistory) makeRoom(err error) bool {
	isFull := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
	if !isFull || h.shelf == "" || !h.cleared.CompareAndSwap(nil, new(time.Now())) {
		return false
	}
	h.agent.set(true, "history_unsaved", "the history is not being saved: %v. Answers are unaffected, but it is lost if all nodes stop together. Free some space", errors.Join(err, h.shelf.Clear()))
	return true
}
