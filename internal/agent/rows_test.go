//go:build linux

package agent

import (
	"os"
	"testing"

	"peerstat/internal/host/seal"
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
