//go:build linux

package agent

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/host/store"
	"peerstat/internal/migrate/history"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/testtool"
)

// end is crash, and waits for the last writes too.
func end(a *Agent) {
	crash(a)
	<-a.saver.ended
}

func digests(a *Agent) map[int64]uint64 {
	digests := map[int64]uint64{}
	for _, answer := range a.History(0) {
		digests[answer.Epoch] = answer.Total.Digest
	}
	return digests
}

// wantHistory starts a lone agent, and waits until it has some answers.
func wantHistory(t *testing.T, cfg Config, want map[int64]uint64) *Agent {
	t.Helper()
	a := start(t, cfg)
	t.Cleanup(func() { end(a) })
	eventually(t, a, "the history is back", func() bool {
		testtool.Must(t, a.Refill(t.Context()))
		got := digests(a)
		maps.DeleteFunc(got, func(epoch int64, _ uint64) bool { return want[epoch] == 0 })
		return maps.Equal(got, want)
	})
	return a
}

// withAnswers returns a lone agent once it has a few final answers.
func withAnswers(t *testing.T) *Agent {
	t.Helper()
	a := start(t, Config{Name: "a", Bind: "127.0.0.1:0", DataDir: t.TempDir()})
	t.Cleanup(func() { end(a) })
	eventually(t, a, "answers are final", func() bool { return len(a.History(0)) >= 3 })
	return a
}

func TestASuccessorHasTheFinalAnswers(t *testing.T) {
	t.Parallel()
	a := withAnswers(t)
	want := digests(a)
	end(a)
	wantHistory(t, a.cfg, want)
}

func TestTheOldFolderOfAnswersBecomesRowsAndGoesAfterItsHour(t *testing.T) {
	t.Parallel()
	a := withAnswers(t)
	answers, want, cfg := a.History(0), map[int64]uint64{}, a.cfg
	end(a)
	cfg.DataDir = t.TempDir()
	old := filepath.Join(cfg.DataDir, history.Folder)
	for i, answer := range answers {
		file := filepath.Join(old, strconv.FormatInt(answer.Epoch, 10))
		testtool.Must(t, store.Save(old, a.owner(), recall.Entry{Total: answer.Total}.Save(clock.Epochs{Length: cfg.Epoch})))
		testtool.Must(t, os.Rename(filepath.Join(old, store.FileName), file))
		if i == 0 { // A damaged file costs only its own answer.
			testtool.Must(t, os.Truncate(file, 40))
		} else {
			want[answer.Epoch] = answer.Total.Digest
		}
	}
	end(wantHistory(t, cfg, want))

	longAgo := time.Now().Add(-2 * time.Hour)
	testtool.Must(t, os.Chtimes(old, longAgo, longAgo))
	next := wantHistory(t, cfg, want)
	eventually(t, next, "the folder goes", func() bool {
		_, err := os.Stat(old)
		return errors.Is(err, os.ErrNotExist)
	})
	end(next)
	wantHistory(t, cfg, want)
}
