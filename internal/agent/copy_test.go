//go:build linux

package agent

import (
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"peerstat/internal/host/store"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
)

func TestAnAgentDoubtsStateThatIsOlderThanItsFile(t *testing.T) {
	t.Parallel()
	cfg := Config{Name: "a", Bind: "127.0.0.1:0", DataDir: t.TempDir()}
	live := func() (a *Agent, answer node.Answer) {
		a = prepare(t, cfg)
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			a.Run(ctx)
		}()
		eventually(t, a, "it answers", func() bool {
			answer = a.Latest().Answer
			return answer.Total != nil
		})
		stop()
		<-ended
		end(a) // A stop does not wait long for a slow disk.
		return a, answer
	}
	live()
	if store.Born(cfg.DataDir) == 0 {
		t.Skip("this file system does not say when a file was made")
	}
	a, answer := live()
	if answer.Status != node.Converged {
		t.Fatalf("on its own state it says %+v", answer)
	}

	// This backup is made at once, and later moved into place.
	path := filepath.Join(cfg.DataDir, store.FileName)
	file, err := os.ReadFile(path)
	testtool.Must(t, err)
	time.Sleep(20 * time.Millisecond) // Birth times go by the kernel's tick.
	testtool.Must(t, os.WriteFile(path+".bak", file, 0o600))
	testtool.Must(t, os.Rename(path, path+".own"))
	testtool.Must(t, os.Rename(path+".bak", path))
	if _, answer = live(); answer.Status != node.Partial || !strings.Contains(answer.Doubt, "copy") {
		t.Errorf("on a cold backup it says %+v", answer)
	}
	testtool.Must(t, os.Rename(path+".own", path))

	state, err := store.Load(cfg.DataDir, a.owner(), node.CheckSaved)
	testtool.Must(t, err)
	_, size := binary.Varint(state[1:])
	hourOld := append(binary.AppendVarint(state[:1:1], time.Now().Add(-time.Hour).Unix()), state[1+size:]...)
	testtool.Must(t, store.Save(cfg.DataDir, a.owner(), hourOld))
	if _, answer = live(); answer.Status != node.Converged {
		t.Errorf("after a save that waited an hour for its disk it says %+v", answer)
	}
	testtool.Must(t, store.Leave(cfg.DataDir, a.owner(), hourOld)) // That file states no birth.
	if _, answer = live(); answer.Status != node.Partial || !strings.Contains(answer.Doubt, "copy") {
		t.Errorf("on a backup it says %+v", answer)
	}
}
