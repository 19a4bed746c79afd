package agent

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"peerstat/internal/host/store"
	"peerstat/internal/testtool"
)

// It is not parallel, since a process that another test forks would hold the port between two runs.
func TestARenamedAgentKeepsItsFolderThoughItsNewNameHadOne(t *testing.T) {
	home, bind := t.TempDir(), testtool.LastingAddress(t)
	// run leaves a file of the agent's name in its folder, and says that it last ran some time ago.
	run := func(name string, ago time.Duration) (folder string) {
		a := prepare(t, Config{Name: name, Bind: bind, StateHome: home})
		defer a.Close()
		testtool.Must(t, a.saver.save())
		testtool.Must(t, os.WriteFile(filepath.Join(a.saver.dir, name), nil, 0o600))
		testtool.Must(t, os.Chtimes(filepath.Join(a.saver.dir, store.FileName), time.Time{}, time.Now().Add(-ago)))
		return a.saver.dir
	}
	earlier, away := run("b", time.Hour), filepath.Join(t.TempDir(), "b")
	testtool.Must(t, os.Rename(earlier, away))
	run("a", time.Minute)
	testtool.Must(t, os.Rename(away, earlier))
	for range 2 {
		if _, err := os.Stat(filepath.Join(run("b", 0), "a")); err != nil {
			t.Fatalf("the agent has lost the folder that it last ran on: %v", err)
		}
	}
	if folders, _ := os.ReadDir(home); len(folders) != 2 {
		t.Errorf("the folders are %v; want the name's earlier one too", folders)
	}
}
