//go:build linux

package agent

import (
	"os"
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
	a.keeper.write = func(dir string, owner store.Owner, state []byte) error {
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
	k := &keeper{outdated: make(chan struct{}, 1), expects: 15}
	if k.expect(15); len(k.outdated) > 0 {
		t.Error("it saves though the fleet is as it was")
	}
	if k.expect(13); len(k.outdated) == 0 {
		t.Error("a power loss would bring back the two nodes that have gone")
	}
}

func TestStateIsSavedAsSoonAsTheKeysChange(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	a := inALull(t)
	testtool.Must(t, os.WriteFile(a.cfg.KeyFile, []byte(seal.NewKey()), 0o600))
	a.ReloadKeys()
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
