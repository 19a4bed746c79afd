//go:build linux

package agent

import (
	"os"
	"path/filepath"
	"testing"

	"peerstat/internal/host/seal"
	"peerstat/internal/host/store"
	"peerstat/internal/testtool"
)

func TestTheSavedHistoryFollowsAKeyThatCameWithARestart(t *testing.T) {
	t.Parallel()
	a := withAnswers(t)
	want, next := digests(a), seal.NewKey()
	end(a)
	for _, keys := range []string{next + "\n" + testKey, next} {
		testtool.Must(t, os.WriteFile(a.cfg.KeyFile, []byte(keys), 0o600))
		end(wantHistory(t, a.cfg, want))
	}
}

func TestTheSavedHistoryFollowsAKeyThatCameWhileTheDiskFailed(t *testing.T) {
	t.Parallel()
	a := withAnswers(t)
	stamp := filepath.Join(a.rows.dir, store.FileName)
	eventually(t, a, "the stamp is blocked", func() bool { return os.RemoveAll(stamp) == nil && os.Mkdir(stamp, 0o700) == nil })
	rotateKey(t, a)
	eventually(t, a, "the fault is reported", func() bool { return hasProblem(a, "log_unsaved") || hasProblem(a, "rows_unsaved") })
	testtool.Must(t, os.Remove(stamp))
	eventually(t, a, "the stamp is written", func() bool {
		_, err := os.Stat(stamp)
		return err == nil
	})
	awaitRekeyedRows(t, a)
}

// startUnreadable starts an agent while its data directory cannot be read, and then mends that.
func startUnreadable(t *testing.T, cfg Config) *Agent {
	t.Helper()
	link := filepath.Join(t.TempDir(), "data")
	testtool.Must(t, os.Symlink(link, link))
	testtool.Must(t, os.Symlink(cfg.DataDir, link+".mended"))
	cfg.DataDir = link
	a := start(t, cfg)
	t.Cleanup(func() { end(a) })
	eventually(t, a, "the fault is reported", func() bool { return hasProblem(a, "log_unsaved") && hasProblem(a, "rows_unsaved") })
	testtool.Must(t, os.Rename(link+".mended", link))
	return a
}

func TestADataDirectoryThatCouldNotBeReadGivesNoOtherFleetsFolders(t *testing.T) {
	t.Parallel()
	other := withAnswers(t)
	end(other)
	cfg := other.cfg
	cfg.KeyFile = testtool.File(t, seal.NewKey())
	a := startUnreadable(t, cfg)
	eventually(t, a, "the faults are gone", func() bool { return !hasProblem(a, "log_unsaved") && !hasProblem(a, "rows_unsaved") })
	if filepath.Base(a.rows.dir) == filepath.Base(other.rows.dir) || filepath.Base(a.writes.path) == filepath.Base(other.writes.path) {
		t.Errorf("it uses the other fleet's folders: %s and %s", a.rows.dir, a.writes.path)
	}
}

func TestADataDirectoryThatCouldNotBeReadIsUsedOnceItCan(t *testing.T) {
	t.Parallel()
	first := withAnswers(t)
	end(first)
	a := startUnreadable(t, first.cfg)
	eventually(t, a, "the faults are gone", func() bool { return !hasProblem(a, "log_unsaved") && !hasProblem(a, "rows_unsaved") })
	if !a.rows.store.IsListed() || filepath.Base(a.rows.dir) != filepath.Base(first.rows.dir) {
		t.Error("its rows are not listed")
	}
}
