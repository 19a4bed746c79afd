//go:build linux

package agent

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"peerstat/internal/host/seal"
	"peerstat/internal/host/store"
	"peerstat/internal/testtool"
)

// withSavedHistory returns a lone agent once it has saved a few answers.
func withSavedHistory(t *testing.T) *Agent {
	t.Helper()
	a := start(t, Config{Name: "a", Bind: "127.0.0.1:0", DataDir: t.TempDir()})
	t.Cleanup(func() { end(a) })
	eventually(t, a, "answers are saved", func() bool {
		epochs, _ := a.history.shelf.Numbers()
		return len(epochs) >= 3
	})
	return a
}

// end is crash, and waits for the state's last write too.
func end(a *Agent) {
	crash(a)
	<-a.keeper.ended
}

func digests(a *Agent) map[int64]uint64 {
	digests := map[int64]uint64{}
	for _, answer := range a.History(0) {
		digests[answer.Epoch] = answer.Total.Digest
	}
	return digests
}

func TestASuccessorHasTheSavedAnswersButForADamagedOne(t *testing.T) {
	t.Parallel()
	a := withSavedHistory(t)
	want := digests(a)
	end(a)
	epochs, err := a.history.shelf.Numbers()
	testtool.Must(t, err)
	damaged := slices.Min(epochs)
	testtool.Must(t, os.Truncate(filepath.Join(string(a.history.shelf), strconv.FormatInt(damaged, 10)), 40))
	want[damaged] = 0

	next := start(t, a.cfg)
	t.Cleanup(func() { end(next) })
	eventually(t, next, "the history is back", func() bool {
		testtool.Must(t, next.Refill(t.Context()))
		got := digests(next)
		for epoch, digest := range want {
			if got[epoch] != digest {
				return false
			}
		}
		return true
	})
}

func TestTheSavedHistoryFollowsAKeyThatCameWithARestart(t *testing.T) {
	t.Parallel()
	a := withSavedHistory(t)
	end(a)
	epochs, err := a.history.shelf.Numbers()
	testtool.Must(t, err)
	cfg := a.cfg
	testtool.Must(t, os.WriteFile(cfg.KeyFile, []byte(seal.NewKey()+"\n"+testKey), 0o600))
	next, err := New(t.Context(), cfg)
	testtool.Must(t, err)
	t.Cleanup(next.Close)
	testtool.Must(t, next.history.save())
	rotated := next.owner()
	rotated.Keys = slices.DeleteFunc(slices.Clone(rotated.Keys), func(id string) bool { return slices.Contains(a.owner().Keys, id) })
	for _, epoch := range epochs {
		if _, _, err := next.history.shelf.Get(epoch, rotated); err != nil || len(rotated.Keys) != 1 {
			t.Errorf("with only the keys %v: %v", rotated.Keys, err)
		}
	}
}

func TestAnotherKeysSavedHistoryIsKeptForItsHour(t *testing.T) {
	t.Parallel()
	dir, other := t.TempDir(), store.Owner{Region: "fra", Name: "a", Keys: []string{"another"}}
	shelf, old := store.Shelf(filepath.Join(dir, historyName)), time.Now().Add(-2*time.Hour)
	testtool.Must(t, errors.Join(shelf.Put(1, other, nil), shelf.Put(2, other, nil), os.Chtimes(filepath.Join(string(shelf), "1"), old, old)))
	a := start(t, Config{Name: "a", Bind: "127.0.0.1:0", DataDir: dir})
	t.Cleanup(func() { end(a) })
	has := func(epoch int64) bool {
		epochs, _ := shelf.Numbers()
		return slices.Contains(epochs, epoch)
	}
	eventually(t, a, "the old file goes", func() bool { return !has(1) })
	if end(a); !has(2) {
		t.Error("the recent file has gone too")
	}
}

func TestTheSavedHistoryGivesWayOnAFullDisk(t *testing.T) {
	t.Parallel()
	a := prepare(t, Config{Name: "a", Bind: "127.0.0.1:0", DataDir: t.TempDir()})
	testtool.Must(t, a.history.shelf.Put(1, a.owner(), nil))
	a.keeper.write = func(string, store.Owner, []byte) error {
		if epochs, _ := a.history.shelf.Numbers(); len(epochs) > 0 {
			return syscall.ENOSPC
		}
		return nil
	}
	if err := a.keeper.save(); err != nil || !hasProblem(a, "history_unsaved") {
		t.Errorf("the save ends with %v, and the history's problem is reported: %v", err, hasProblem(a, "history_unsaved"))
	}
}

func TestTheHistoryIsSavedAgainAfterAFullDisk(t *testing.T) {
	t.Parallel()
	a := withSavedHistory(t)
	before, _ := a.history.shelf.Numbers()
	a.history.makeRoom(syscall.ENOSPC)
	a.history.cleared.Store(new(time.Now().Add(-fullPause)))
	eventually(t, a, "the old answers are on disk again", func() bool {
		epochs, _ := a.history.shelf.Numbers()
		return slices.Contains(epochs, slices.Min(before)) && !hasProblem(a, "history_unsaved")
	})
}
