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

func TestAStopCheckpointIsTakenHoweverLateTheDiskFinishedItButNoCopyIs(t *testing.T) {
	for want, file := range map[string]string{"totals": store.FileName, "": stampName} {
		dir := t.TempDir()
		a := prepare(t, Config{Name: "a", Bind: "127.0.0.1:0", DataDir: dir})
		a.mu.Lock()
		a.cfg.Epoch = time.Minute // so that a busy machine does not make the stop checkpoint too old
		a.mu.Unlock()
		saveAtStop(t, a, dir)
		time.Sleep(2 * checkpointWait)
		// This moves the change time, as a slow disk does for the state, and a copy for the stamp too.
		testtool.Must(t, os.Chmod(filepath.Join(dir, "feeder", file), 0o400))
		if got := string(a.TakeStopCheckpoint("feeder")); got != want {
			t.Errorf("with a later %s the stop checkpoint is %q", file, got)
		}
	}
}

func TestTakingAStopCheckpointDeletesNothingElse(t *testing.T) {
	dir := t.TempDir()
	a := prepare(t, Config{Name: "a", Bind: "127.0.0.1:0", DataDir: dir})
	testtool.Must(t, os.MkdirAll(filepath.Join(dir, "folder", "wal"), 0o700))
	others := []string{filepath.Join(dir, "folder", "wal", "0001"), filepath.Join(dir, "program")}
	for _, path := range others {
		testtool.Must(t, os.WriteFile(path, []byte("kept"), 0o600))
	}
	testtool.Must(t, store.Leave(filepath.Join(dir, "folder"), a.owner(), []byte("totals")))
	a.TakeStopCheckpoint("folder")
	a.TakeStopCheckpoint("program")
	for _, path := range others {
		if text, err := os.ReadFile(path); string(text) != "kept" {
			t.Errorf("%s has %q: %v", path, text, err)
		}
	}
	if _, err := os.Stat(filepath.Join(dir, "folder", store.FileName)); err == nil {
		t.Error("the stop checkpoint could be taken twice")
	}
}

func TestAStopCheckpointIsNotTakenOnceAnEarlierReleaseHasRun(t *testing.T) {
	// Leave writes a state as 78fb152 does, with no birth.
	for want, save := range map[string]func(string, store.Owner, []byte) error{"totals": store.Save, "": store.Leave} {
		dir := t.TempDir()
		a := prepare(t, Config{Name: "a", Bind: "127.0.0.1:0", DataDir: dir})
		a.mu.Lock()
		a.cfg.Epoch = time.Minute
		a.mu.Unlock()
		saveAtStop(t, a, dir)
		testtool.Must(t, save(dir, a.owner(), []byte("state")))
		if store.Born(dir) == 0 {
			t.Skip("this file system does not say when a file was made")
		}
		if got := string(a.TakeStopCheckpoint("feeder")); got != want {
			t.Errorf("the stop checkpoint is %q, not %q", got, want)
		}
	}
}

// The agent cannot tell whether that one has served its senders meanwhile.
func TestAStopCheckpointIsTakenThoughAnotherNodeHasRunOnTheHost(t *testing.T) {
	dir := t.TempDir()
	a := prepare(t, Config{Name: "a", Bind: "127.0.0.1:0", DataDir: dir})
	a.mu.Lock()
	a.cfg.Epoch = time.Minute
	a.mu.Unlock()
	saveAtStop(t, a, dir)
	prepare(t, Config{Name: "b", Bind: "127.0.0.1:0", DataDir: t.TempDir()}).TakeStopCheckpoint("feeder")
	if got := a.TakeStopCheckpoint("feeder"); string(got) != "totals" {
		t.Errorf("the third process inherits %q", got)
	}
}

func saveAtStop(t *testing.T, a *Agent, dir string) {
	t.Helper()
	a.SaveStopCheckpoint("feeder", []byte("totals"))
	testtool.Eventually(t, func() (bool, string) {
		info, err := os.Stat(filepath.Join(dir, "feeder", store.FileName))
		return err == nil && info.Size() > 0, "the stop checkpoint is not written"
	})
}
