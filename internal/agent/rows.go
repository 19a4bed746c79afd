package agent

import (
	"cmp"
	"errors"
	"maps"
	"os"
	"regexp"
	"slices"
	"time"

	"peerstat/internal/host/rowstore"
	"peerstat/internal/host/store"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

const (
	// DefaultMaxHistory is the most room that settlement's rows take on disk, unless the operator says otherwise.
	DefaultMaxHistory = 1 << 30
	// maxRowsInMemory is their ceiling on a node that has no folder.
	maxRowsInMemory = 32 << 20
)

var rowsFolders = store.FleetFolders{Prefix: "rows-", Numbered: regexp.MustCompile(`^rows-\d{1,9}$`)}

// savedRows is the folder that has this fleet's rows. A start with another key, network or length of epoch gets a new one,
// so that it shows no other fleet's figures, and a mistake that is put right loses none.
type savedRows struct {
	agent *Agent
	// dir is empty, and store nil, if nothing is saved.
	dir   string
	store *rowstore.Store
	// held is the store that the node uses.
	held settle.Store
	// displaces is set if the data directory had other fleets' rows, and none of this one's.
	displaces bool
}

// owner is the fleet. Rows are no one node's, so they outlast a change of name.
func (r *savedRows) owner() store.Owner { return rowsOwner(r.agent.cfg, r.agent.owner().Keys) }

func rowsOwner(cfg Config, keys []string) store.Owner {
	return store.Owner{Network: cfg.Network, Region: "epochs of " + cfg.Epoch.String(), Keys: keys}
}

// open returns the store for a data directory, which may be empty.
func (r *savedRows) open(dataDir string) settle.Store {
	ceiling := cmp.Or(r.agent.cfg.MaxHistory, DefaultMaxHistory)
	if dataDir == "" {
		r.held = &settle.Memory{Ceiling: min(ceiling, maxRowsInMemory)}
		return r.held
	}
	r.dir = r.choose(dataDir)
	r.report(store.Stamp(r.dir, r.owner()))
	for _, second := range rowsFolders.Seconds(dataDir, r.owner(), r.dir) {
		if err := r.absorb(second, ceiling); err != nil {
			r.agent.set(true, "rows_damaged", "%s has more of this fleet's history, which cannot be moved: %v. "+
				"Check the disk, its free space and --data-dir's permissions, and restart", second, err)
		}
	}
	r.store = rowstore.Open(r.dir, ceiling, r.report)
	r.held = r.store
	return r.held
}

// absorb moves the rows of a second folder into the first. Of two copies it keeps the heavier, as replicas do.
func (r *savedRows) absorb(second string, ceiling int64) (err error) {
	into, from := rowstore.Open(r.dir, ceiling, r.report), rowstore.Open(second, ceiling, r.report)
	if !into.IsListed() || !from.IsListed() {
		err = errors.New("not all files can be listed")
	}
	into.NoteDropped(from.Dropped())
	held := maps.Collect(into.All())
	for key, weight := range from.All() {
		if err != nil || weight <= held[key] {
			continue
		}
		row, unread := from.Get(key)
		if unread == nil {
			into.Put(row)
			into.CatchUp()
		} else if !errors.Is(unread, settle.ErrNoRow) { // The store has reported its damage.
			err = unread
		}
		if into.Lag() >= settle.Behind {
			err = rowstore.ErrBehind
		}
	}
	_ = from.Close() // It has nothing new to write.
	if err = errors.Join(err, into.Close()); err != nil {
		return err
	}
	return os.RemoveAll(second)
}

// mayHaveReadings is false only if the disk shows in time that none of some rows has a metric.
func (r *savedRows) mayHaveReadings(keys []settle.Key, limit time.Duration) bool {
	if len(keys) == 0 {
		return false
	}
	found, read := false, make(chan struct{})
	go func() {
		defer close(read)
		found = slices.ContainsFunc(keys, func(key settle.Key) bool {
			row, err := r.held.Get(key)
			return err != nil || body.HasReadings(row.Body)
		})
	}()
	r.agent.awaitInTime(read, limit)
	return !isClosed(read) || found
}

// choose returns this fleet's folder, and deletes those of others whose rows have all expired.
func (r *savedRows) choose(dataDir string) string {
	own, others := rowsFolders.Choose(dataDir, r.owner())
	_, absent := os.Stat(own)
	r.displaces = absent != nil && len(others) > 0
	for _, dir := range others {
		if info, err := os.Stat(dir); err == nil && time.Since(info.ModTime()) >= settle.HistoryFor {
			_ = os.RemoveAll(dir) // The next start tries again.
		}
	}
	return own
}

func (r *savedRows) report(err error) {
	a := r.agent
	if errors.Is(err, rowstore.ErrDamaged) {
		a.set(true, "rows_damaged", "%v. Other nodes send them again, if they have them. Check the disk; the notice ends at the next start", err)
	} else {
		a.set(err != nil, "rows_unsaved", "this node's share of the fleet's history cannot be saved or read: %v. Check --data-dir, its permissions and its free space", err)
	}
}

// close writes what is left, unless the disk takes too long.
func (r *savedRows) close() {
	if r.store == nil {
		return
	}
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		_ = r.store.Close() // It reports its failures.
	}()
	r.agent.awaitInTime(closed, 3*lastSaveLimit)
}
