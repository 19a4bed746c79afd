package agent

import (
	"errors"
	"os"
	"regexp"
	"runtime"
	"sync/atomic"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/disk"
	"peerstat/internal/host/store"
	"peerstat/internal/host/udp"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/wal"
)

const (
	// A receipt waits logWait for the disk to take its write, or syncWait if it is to say that the write is saved.
	logWait, syncWait = 500 * time.Millisecond, 5 * time.Second
	// rowWait is how long a row waits for its writes to be synced before it is sent.
	rowWait = time.Second
)

var logFolders = store.FleetFolders{Prefix: "log-", Numbered: regexp.MustCompile(`^log(\.\d+)?$`), Link: "log"}

// writeLog does the log's work on disk. One goroutine writes and another syncs, so a receipt waits for no sync that it did not ask for.
type writeLog struct {
	*wal.Log
	agent *Agent
	// path is empty if nothing is logged.
	path string
	dir  *store.Dir
	// files is dir as the log sees it. Tests put faults between.
	files struct{ disk.Dir }
	// rekeyed holds a token while the folders of the log and of the rows may name the wrong keys.
	rekeyed chan struct{}
	// stalled is set from when a receipt has waited in vain until the disk has taken that write.
	stalled atomic.Bool
	ended   chan struct{}
	// These are what Agent.BatchCheckpoints and Agent.LostWrites return.
	lostWrites              bool
	batchCheckpoints        [][]byte
	currentBatchCheckpoints int
}

// fleet is whose rows the log has. Any node of that fleet may deliver them, and no other. Rows number their epochs, so the length is part of it.
func (l *writeLog) fleet() store.Owner {
	owner := l.agent.owner()
	return store.Owner{Network: owner.Network, Name: l.agent.cfg.Epoch.String(), Keys: owner.Keys}
}

// open recovers what earlier processes logged in a data directory, which may be empty.
func (l *writeLog) open(a *Agent, dataDir string, isCopy bool) *own.Book {
	l.Log, l.agent, l.rekeyed, l.ended = wal.New(nil), a, make(chan struct{}, 1), make(chan struct{})
	if dataDir == "" {
		return nil
	}
	// A log of another network, key or epoch length stays as it is, since that may yet be put right.
	l.path, _ = logFolders.Choose(dataDir, l.fleet())
	l.dir = store.NewDir(l.path)
	l.files.Dir, l.Log = l.dir, wal.New(&l.files)
	book, err := own.Open(own.Config{
		Log: l.Log, Region: a.cfg.Region, Name: a.cfg.Name, Epochs: clock.Epochs{Length: a.cfg.Epoch}, IsCopy: isCopy,
		Seat: udp.Seat(a.bind), Machine: udp.Machine(a.bind),
		AwaitSync: func(t wal.Ticket) { _ = l.awaitSynced(t, rowWait) }, // The row goes either way.
		Report:    l.reportDamage,
	})
	for _, second := range logFolders.Seconds(dataDir, l.fleet(), l.path) {
		isWhole, failure := book.Absorb(wal.New(store.NewDir(second)))
		if err = errors.Join(err, failure); isWhole {
			_ = os.RemoveAll(second) // The next start tries again.
		}
	}
	if err != nil {
		l.reportDamage(err)
	}
	l.batchCheckpoints, l.currentBatchCheckpoints = book.BatchCheckpoints()
	l.lostWrites = book.LostWrites()
	outdate(l.rekeyed)
	l.Hurry() // so that the folder says whose it is before it has a row
	return book
}

func (l *writeLog) reportDamage(err error) {
	l.agent.set(true, "log_damaged", "some of the write log cannot be read: %v. Windows lack those of its writes that no peer had taken. "+
		"A file that is not damaged is tried again, and windows wait for it unless you delete it. Check the disk and --data-dir's permissions; the notice ends at the next start", err)
}

// run returns once the node is done, and all is synced.
func (l *writeLog) run() {
	defer close(l.ended)
	if l.path == "" {
		return
	}
	done := l.agent.done
	go func() {
		for {
			select {
			case <-l.Unflushed:
				runtime.Gosched() // Requests that are ready to run then share this write.
				l.Flush()
				l.stalled.Store(false)
			case <-done:
				return
			}
		}
	}()
	for last := false; !last; l.sync() {
		l.awaitWork()
		last = isClosed(done)
	}
	l.dir.Close()
}

// awaitWork returns when the next sync is due.
func (l *writeLog) awaitWork() {
	var stopping <-chan struct{}
	var gathered, tidy <-chan time.Time
	for unsynced, untidy := l.Unsynced, l.Untidy; ; stopping = l.agent.stopping {
		select {
		case <-unsynced:
			unsynced, gathered = nil, time.After(wal.SyncEvery)
			continue
		case <-untidy:
			untidy, tidy = nil, time.After(wal.TidyAfter(l.agent.cfg.Epoch))
			continue
		case <-gathered:
		case <-tidy:
		case <-stopping:
		case <-l.Urgent:
		case <-l.agent.done:
		}
		return
	}
}

func (l *writeLog) sync() {
	hung := time.AfterFunc(syncWait, func() { l.report(wal.ErrSlow) })
	l.Sync()
	hung.Stop()
	err := l.Fault()
	if len(l.rekeyed) > 0 {
		<-l.rekeyed
		rows := &l.agent.rows
		if failure := errors.Join(store.Stamp(l.path, l.fleet()), store.Stamp(rows.dir, rows.owner())); failure != nil {
			err = errors.Join(err, failure)
			outdate(l.rekeyed)
		}
	}
	l.report(err)
}

func (l *writeLog) report(err error) {
	l.agent.set(err != nil, "log_unsaved", "writes are not being logged: %v. They still count, but a crash would lose those of the open epoch. "+
		"Free some space, or check --data-dir and its disk", err)
}

// awaitWritten returns nil once a write would outlast the process, or else why that is not sure.
func (l *writeLog) awaitWritten(t wal.Ticket) error {
	if !l.stalled.Load() {
		awaitClose(t.Written.Done(), logWait)
	}
	err := t.Written.Err()
	if errors.Is(err, wal.ErrSlow) && !l.stalled.Swap(true) {
		outdate(l.Unflushed) // That flush may have just ended.
	}
	return err
}

// awaitSynced is awaitWritten for a power cut.
func (l *writeLog) awaitSynced(t wal.Ticket, limit time.Duration) error {
	if !isClosed(t.Synced.Done()) {
		l.Hurry()
		awaitClose(t.Synced.Done(), limit)
	}
	if err := t.Written.Err(); err != nil {
		return err
	}
	return t.Synced.Err()
}
