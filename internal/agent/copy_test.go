//go:build linux

package agent

import (
	"context"
	"encoding/binary"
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

	state, err := store.Load(cfg.DataDir, a.owner(), node.CheckSaved)
	testtool.Must(t, err)
	_, size := binary.Varint(state[1:])
	hourOld := append(binary.AppendVarint(state[:1:1], time.Now().Add(-time.Hour).Unix()), state[1+size:]...)
	testtool.Must(t, store.Save(cfg.DataDir, a.owner(), hourOld))
	if _, answer = live(); answer.Status != node.Partial || !strings.Contains(answer.Doubt, "copy") {
		t.Errorf("on a backup it says %+v", answer)
	}
}
