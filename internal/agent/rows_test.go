//go:build linux

package agent

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"peerstat/api"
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

// filesIn returns the content of all files in some folders.
func filesIn(t *testing.T, dirs ...string) map[string]string {
	t.Helper()
	files := map[string]string{}
	for _, dir := range dirs {
		testtool.Must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := os.ReadFile(path)
			files[path] = string(content)
			return err
		}))
	}
	return files
}

func TestADataDirectoryThatCouldNotBeReadGivesNoOtherFleetsFolders(t *testing.T) {
	t.Parallel()
	other := withAnswers(t)
	end(other)
	before, cfg := filesIn(t, other.rows.dir, other.writes.path), other.cfg
	cfg.KeyFile = testtool.File(t, seal.NewKey())
	a := startUnreadable(t, cfg)
	if err := a.rows.store.Sync(); err == nil || a.rows.store.IsListed() {
		t.Error("it uses the other fleet's rows")
	}
	eventually(t, a, "the log's fault is another, or gone", func() bool {
		return !slices.ContainsFunc(a.Status().Problems, func(p api.Problem) bool {
			return p.Code == "log_unsaved" && !strings.Contains(p.Message, "restart the agent")
		})
	})
	if end(a); !maps.Equal(filesIn(t, other.rows.dir, other.writes.path), before) {
		t.Error("it has changed the other fleet's files")
	}
}

func TestADataDirectoryThatCouldNotBeReadIsUsedOnceItCan(t *testing.T) {
	t.Parallel()
	first := withAnswers(t)
	end(first)
	a := startUnreadable(t, first.cfg)
	eventually(t, a, "the faults are gone", func() bool { return !hasProblem(a, "log_unsaved") && !hasProblem(a, "rows_unsaved") })
	if !a.rows.store.IsListed() {
		t.Error("its rows are not listed")
	}
}
