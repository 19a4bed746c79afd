//go:build linux

package agent

import (
	"os"
	"slices"
	"testing"
	"time"

	"peerstat/internal/host/seal"
	"peerstat/internal/host/store"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
)

// lull is the age after which an agent's timed saves are at least that far apart.
const lull = 14 * time.Second

// inALull returns a lone agent that has just saved, and whose timer will not save again for a lull.
func inALull(t *testing.T) *Agent {
	t.Helper()
	a := prepare(t, Config{Name: "a", Bind: "127.0.0.1:0", DataDir: t.TempDir()})
	saved := make(chan struct{}, 1)
	a.saver.write = func(dir string, owner store.Owner, state []byte) error {
		err := store.Save(dir, owner, state)
		if time.Since(a.started) >= lull && len(saved) == 0 {
			saved <- struct{}{}
		}
		return err
	}
	go a.Run(t.Context())
	t.Cleanup(func() { end(a) })
	<-saved
	return a
}

// wantOnDisk demands, before the lull has ended, state that the agent could start from and that passes a test.
func wantOnDisk(t *testing.T, a *Agent, passes func(restarted *node.Node) bool) {
	t.Helper()
	for until := time.Now().Add(lull); ; time.Sleep(50 * time.Millisecond) {
		state, err := store.Load(a.cfg.DataDir, a.owner(), node.CheckSaved)
		if err == nil {
			n, err := node.New(node.Config{
				Name: a.cfg.Name, Region: a.cfg.Region, Addr: a.bind, Epoch: a.cfg.Epoch, Engine: a.cfg.Engine, Saved: state,
			}, a.now(), output{a})
			if testtool.Must(t, err); passes(n) {
				return
			}
		}
		if time.Now().After(until) {
			t.Fatalf("the saved state is out of date: %v", err)
		}
	}
}

func TestStateIsSavedAsSoonAsTheFleetGrows(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	a := inALull(t)
	start(t, Config{Name: "b", Bind: "127.0.0.1:0", Join: []string{a.bind.String()}})
	wantOnDisk(t, a, func(n *node.Node) bool { return n.FleetSize() == 2 })
}

func TestStateIsSavedAsSoonAsTheFleetShrinks(t *testing.T) {
	t.Parallel()
	k := &saver{outdated: make(chan struct{}, 1), expects: 15}
	if k.expect(15); len(k.outdated) > 0 {
		t.Error("it saves though the fleet is as it was")
	}
	if k.expect(13); len(k.outdated) == 0 {
		t.Error("a power loss would bring back the two nodes that have gone")
	}
}

func TestALargeFleetsChurnIsSavedOnceItAddsUp(t *testing.T) {
	t.Parallel()
	k := &saver{outdated: make(chan struct{}, 1), expects: 200_000}
	for nodes := 200_000; nodes <= 200_200; nodes += 50 {
		if k.expect(nodes); len(k.outdated) > 0 {
			t.Fatalf("it saves at %d nodes", nodes)
		}
	}
	if k.expect(200_250); len(k.outdated) == 0 {
		t.Error("it lets the saved size fall ever further behind")
	}
}

func TestStateIsSavedAsSoonAsTheKeysChange(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	a := inALull(t)
	rotateKey(t, a)
	wantOnDisk(t, a, func(n *node.Node) bool { return n.FleetSize() == 1 })
	awaitRekeyedRows(t, a)
}

// awaitRekeyedRows waits for the write that a reload of the keys leaves running.
func awaitRekeyedRows(t *testing.T, a *Agent) {
	t.Helper()
	eventually(t, a, "the rows are the new key's", func() bool {
		_, err := store.Load(a.rows.dir, a.rows.owner(), func([]byte) error { return nil })
		return err == nil
	})
}

func reloadKeys(t *testing.T, a *Agent, keys string) {
	t.Helper()
	testtool.Must(t, os.WriteFile(a.cfg.KeyFile, []byte(keys), 0o600))
	a.ReloadKeys()
}

// rotateKey leaves an agent with only a new key.
func rotateKey(t *testing.T, a *Agent) {
	t.Helper()
	old, err := os.ReadFile(a.cfg.KeyFile)
	testtool.Must(t, err)
	next := seal.NewKey()
	reloadKeys(t, a, string(old)+"\n"+next)
	reloadKeys(t, a, next)
	if hasProblem(a, "key_reload_failed") {
		t.Fatal("the rotation was refused")
	}
}

func TestAReloadTakesNoOtherFleetsKey(t *testing.T) {
	t.Parallel()
	a := prepare(t, Config{Name: "a", Bind: "127.0.0.1:0"})
	before := a.owner().Keys
	reloadKeys(t, a, seal.NewKey())
	if after := a.owner().Keys; !slices.Equal(after, before) || !hasProblem(a, "key_reload_failed") {
		t.Errorf("its keys went from %v to %v, with the problems %v", before, after, a.Status().Problems)
	}
	if reloadKeys(t, a, testKey); hasProblem(a, "key_reload_failed") {
		t.Error("the problem outlasts the mistake")
	}
}

func TestHistoryThatCannotBeUsedIsReported(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for _, key := range []string{testKey, seal.NewKey(), testKey} {
		a := prepare(t, Config{Name: "a", Bind: "127.0.0.1:0", DataDir: dir, KeyFile: testtool.File(t, key)})
		if hasProblem(a, "rows_foreign") != (key != testKey) {
			t.Errorf("with the right key: %v, the problems are %v", key == testKey, a.Status().Problems)
		}
		a.Close()
	}
}

// It is not parallel, since a process that another test forks would hold the port between two runs.
func TestARenamedAgentKeepsItsDefaultFolder(t *testing.T) {
	home, bind := t.TempDir(), testtool.LastingAddress(t)
	old := prepare(t, Config{Name: "old", Bind: bind, StateHome: home})
	testtool.Must(t, os.WriteFile(old.saver.dir+"/kept", nil, 0o600))
	old.Close()
	for _, cfg := range []Config{
		{Name: "on-another-port", Bind: testtool.LastingAddress(t)},
		{Name: "old", Network: "other", Bind: bind},
		{Name: "with-another-key", KeyFile: testtool.File(t, seal.NewKey()), Bind: bind},
		{Name: "renamed", Bind: bind},
	} {
		cfg.StateHome = home
		a := prepare(t, cfg)
		if _, err := os.Stat(a.saver.dir + "/kept"); (err == nil) != (cfg.Name == "renamed") {
			t.Errorf("%s has the old folder: %v", cfg.Name, err == nil)
		}
		a.Close()
	}
}

func TestAReloadDoesNotLeaveTheLogsKeysToTheNextWrite(t *testing.T) {
	t.Parallel()
	a := prepare(t, Config{Name: "a", Bind: "127.0.0.1:0"})
	if rotateKey(t, a); len(a.writes.Urgent) == 0 {
		t.Error("no sync is asked for, so after a crash the log would pass for another fleet's")
	}
}
