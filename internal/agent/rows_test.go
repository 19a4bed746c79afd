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
