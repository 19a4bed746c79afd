//go:build linux

package agent

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"peerstat/internal/host/store"
	"peerstat/internal/testtool"
)

func TestABequestIsTakenHoweverLateTheDiskFinishedItButNoCopyIs(t *testing.T) {
	for want, file := range map[string]string{"totals": store.FileName, "": stampName} {
		dir := t.TempDir()
		a := prepare(t, Config{Name: "a", Bind: "127.0.0.1:0", DataDir: dir})
		a.mu.Lock()
		a.cfg.Epoch = time.Minute // so that a busy machine does not make the bequest too old
		a.mu.Unlock()
		bequeath(t, a, dir)
		time.Sleep(2 * bequestWait)
		// This moves the change time, as a slow disk does for the state, and a copy for the stamp too.
		testtool.Must(t, os.Chmod(filepath.Join(dir, "feeder", file), 0o400))
		if got := string(a.Inherit("feeder")); got != want {
			t.Errorf("with a later %s the bequest is %q", file, got)
		}
	}
}

func TestTakingABequestDeletesNothingElse(t *testing.T) {
	dir := t.TempDir()
	a := prepare(t, Config{Name: "a", Bind: "127.0.0.1:0", DataDir: dir})
	testtool.Must(t, os.MkdirAll(filepath.Join(dir, "folder", "wal"), 0o700))
	others := []string{filepath.Join(dir, "folder", "wal", "0001"), filepath.Join(dir, "program")}
	for _, path := range others {
		testtool.Must(t, os.WriteFile(path, []byte("kept"), 0o600))
	}
	testtool.Must(t, store.Leave(filepath.Join(dir, "folder"), a.owner(), []byte("totals")))
	a.Inherit("folder")
	a.Inherit("program")
	for _, path := range others {
		if text, err := os.ReadFile(path); string(text) != "kept" {
			t.Errorf("%s has %q: %v", path, text, err)
		}
	}
	if _, err := os.Stat(filepath.Join(dir, "folder", store.FileName)); err == nil {
		t.Error("the bequest could be taken twice")
	}
}

func TestABequestIsNotTakenOnceAnEarlierReleaseHasRun(t *testing.T) {
	// Leave writes a state as 78fb152 does, with no birth.
	for want, save := range map[string]func(string, store.Owner, []byte) error{"totals": store.Save, "": store.Leave} {
		dir := t.TempDir()
		a := prepare(t, Config{Name: "a", Bind: "127.0.0.1:0", DataDir: dir})
		a.mu.Lock()
		a.cfg.Epoch = time.Minute
		a.mu.Unlock()
		bequeath(t, a, dir)
		testtool.Must(t, save(dir, a.owner(), []byte("state")))
		if store.Born(dir) == 0 {
			t.Skip("this file system does not say when a file was made")
		}
		if got := string(a.Inherit("feeder")); got != want {
			t.Errorf("the bequest is %q, not %q", got, want)
		}
	}
}

// The agent cannot tell whether that one has served its senders meanwhile.
func TestABequestIsTakenThoughAnotherNodeHasRunOnTheHost(t *testing.T) {
	dir := t.TempDir()
	a := prepare(t, Config{Name: "a", Bind: "127.0.0.1:0", DataDir: dir})
	a.mu.Lock()
	a.cfg.Epoch = time.Minute
	a.mu.Unlock()
	bequeath(t, a, dir)
	prepare(t, Config{Name: "b", Bind: "127.0.0.1:0", DataDir: t.TempDir()}).Inherit("feeder")
	if got := a.Inherit("feeder"); string(got) != "totals" {
		t.Errorf("the third process inherits %q", got)
	}
}

func bequeath(t *testing.T, a *Agent, dir string) {
	t.Helper()
	a.Bequeath("feeder", []byte("totals"))
	testtool.Eventually(t, func() (bool, string) {
		info, err := os.Stat(filepath.Join(dir, "feeder", store.FileName))
		return err == nil && info.Size() > 0, "the bequest is not written"
	})
}
