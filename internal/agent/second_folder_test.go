//go:build linux

package agent

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"peerstat/internal/host/seal"
	"peerstat/internal/host/store"
	"peerstat/internal/testtool"
)

func TestTheHistoriesOfTwoKeysAreBothKeptOnceBothKeysAreHeld(t *testing.T) {
	t.Parallel()
	first := withAnswers(t)
	want, cfg, next := digests(first), first.cfg, seal.NewKey()
	end(first)
	testtool.Must(t, os.WriteFile(cfg.KeyFile, []byte(next), 0o600))
	second := start(t, cfg)
	t.Cleanup(func() { end(second) })
	eventually(t, second, "answers are final", func() bool { return len(second.History(0)) >= 3 })
	maps.Copy(want, digests(second))
	end(second)
	<-first.writes.ended
	<-second.writes.ended
	testtool.Must(t, os.WriteFile(cfg.KeyFile, []byte(next+"\n"+testKey), 0o600))
	wantHistory(t, cfg, want)
	for _, pattern := range []string{"rows-*", "log-*"} {
		if folders, err := filepath.Glob(filepath.Join(cfg.DataDir, pattern)); len(folders) != 1 {
			t.Errorf("it has left %q (%v)", folders, err)
		}
	}
}

func TestAnOperatorsLinkToTheLogIsNoSecondLog(t *testing.T) {
	t.Parallel()
	first := withAnswers(t)
	end(first)
	<-first.writes.ended
	link := filepath.Join(first.cfg.DataDir, "log.1")
	testtool.Must(t, os.Symlink(first.writes.path, link))
	if seconds := logFolders.Seconds(first.cfg.DataDir, first.writes.fleet(), first.writes.path); len(seconds) > 0 {
		t.Errorf("%q would be deleted", seconds)
	}
}

func TestAStoppingAgentsFolderIsMarkedUntilItIsFree(t *testing.T) {
	t.Parallel()
	a := prepare(t, Config{Name: "a", Bind: "127.0.0.1:0", DataDir: t.TempDir()})
	release, isMarked := a.saver.release, false
	a.saver.release = func() {
		<-a.saver.ended
		eventually(t, a, "the folder is marked", func() bool { isMarked = store.IsStopping(a.cfg.DataDir); return isMarked })
		release()
	}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	if a.Run(stopped); !isMarked {
		t.Error("the folder was never freed")
	}
	<-a.writes.ended
	eventually(t, a, "the mark is gone", func() bool { return !store.IsStopping(a.cfg.DataDir) })
}
