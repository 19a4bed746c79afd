package agent

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"peerstat/api"
	"peerstat/internal/base/disk"
	"peerstat/internal/base/disk/disktest"
	"peerstat/internal/host/seal"
	"peerstat/internal/host/store"
	"peerstat/internal/protocol/wal"
	"peerstat/internal/testtool"
)

// hungDir takes no entry until it is released.
type hungDir struct {
	disk.Dir
	released chan struct{}
}

func (d hungDir) Append(name string, data []byte) error {
	<-d.released
	return d.Dir.Append(name, data)
}

func TestAHungDiskHoldsUpOneReceiptAndIsUsedAgain(t *testing.T) {
	t.Parallel()
	a, dir := &Agent{notices: newNotices(slog.New(slog.DiscardHandler)), done: make(chan struct{})}, hungDir{new(disktest.Disk).Dir("log"), make(chan struct{})}
	l := &writeLog{Log: wal.New(dir), agent: a, path: "log", dir: store.NewDir("log"), ended: make(chan struct{})}
	go l.run()
	defer close(a.done)
	number := uint64(0)
	write := func(size int, sync bool) api.Receipt {
		number++
		return Pending{api.Receipt{Counted: true}, l.Append("s", number, make([]byte, size)), l, false, false}.Receipt(sync)
	}
	// If each waited its half second, these would take longer than any test may.
	for range 10_000 {
		if r := write(4<<10, false); !r.Counted || r.Logged || r.Disk == "" {
			t.Fatalf("got %+v", r)
		}
	}
	if err := l.Append("s", number+1).Written; !isClosed(err.Done()) || !errors.Is(err.Err(), wal.ErrSlow) {
		t.Error("40 MB wait for the disk, and there is still room")
	}
	close(dir.released)
	testtool.Eventually(t, func() (bool, string) {
		return write(1, true).Saved && write(1, false).Logged, "the disk is not used again"
	})
}

// countingDir counts syncs.
type countingDir struct {
	disk.Dir
	syncs *atomic.Int32
}

func (d countingDir) Sync(name string) error {
	d.syncs.Add(1)
	return d.Dir.Sync(name)
}

func TestACheckpointWaitsHalfAnEpochForASyncButHoldsUpNoEntry(t *testing.T) {
	for _, epoch := range []time.Duration{2 * time.Second, 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			a := &Agent{notices: newNotices(slog.New(slog.DiscardHandler)), cfg: Config{Epoch: epoch}, done: make(chan struct{})}
			dir := countingDir{new(disktest.Disk).Dir("log"), new(atomic.Int32)}
			l := &writeLog{Log: wal.New(dir), agent: a, path: "log", dir: store.NewDir("log"), ended: make(chan struct{})}
			go l.run()
			defer close(a.done)
			want := func(after time.Duration, syncs int32) {
				t.Helper()
				time.Sleep(after)
				if synctest.Wait(); dir.syncs.Load() != syncs {
					t.Errorf("with epochs of %v there have been %d syncs, want %d", epoch, dir.syncs.Load(), syncs)
				}
			}
			l.Checkpoint("s", 1, []byte("row"))
			want(epoch/2-1, 0)
			want(1, 1)

			l.Checkpoint("s", 2, []byte("row"))
			want(time.Millisecond, 1)
			entry := l.Append("s", 3, []byte("write"))
			want(wal.SyncEvery, 3) // one for each file
			testtool.Must(t, entry.Synced.Err())
			want(epoch, 3)
		})
	}
}

func TestTheLogOfAnotherFleetIsLeftAlone(t *testing.T) {
	t.Parallel()
	dir, key := t.TempDir(), testtool.File(t, seal.NewKey())
	logOf := func(name, key string) string {
		a := runStoppable(t, Config{Name: name, DataDir: dir, KeyFile: key}, nil)
		end(a.Agent)
		_, err := os.Stat(filepath.Join(a.writes.path, store.FileName))
		testtool.Must(t, err)
		return a.writes.path
	}
	first, other, renamed := logOf("a", key), logOf("a", testtool.File(t, seal.NewKey())), logOf("renamed", key)
	if logs, _ := filepath.Glob(filepath.Join(dir, "log-*")); first == other || first != renamed || len(logs) != 2 {
		t.Errorf("a fleet logs to %s and then to %s, another to %s, and %q are left", first, renamed, other, logs)
	}
}
