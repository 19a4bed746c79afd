package agent

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"peerstat/internal/host/seal"
	"peerstat/internal/host/store"
	"peerstat/internal/testtool"
)

func TestAgentsThatShareAMistakeStopARollout(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for name, mistake := range map[string]func(*Config){
		"nothing": func(*Config) {},
		"key":     func(cfg *Config) { cfg.KeyFile = testtool.File(t, seal.NewKey()) },
		"network": func(cfg *Config) { cfg.Network = "other" },
		"epoch":   func(cfg *Config) { cfg.Epoch = 2 * time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var all []string
			for range 5 {
				all = append(all, testtool.LastingAddress(t))
			}
			var agents []*Agent
			for i, bind := range all {
				agents = append(agents, start(t, Config{Name: fmt.Sprint(i), Bind: bind, Join: all}))
			}
			awaitCount(t, agents...)
			cfg := agents[0].cfg
			mistake(&cfg)
			for i, old := range agents[:2] {
				crash(old)
				cfg.Name, cfg.Bind = old.cfg.Name, old.cfg.Bind
				a, err := New(t.Context(), cfg)
				testtool.Must(t, err)
				go a.Run(t.Context())
				t.Cleanup(func() { crash(a) })
				agents[i] = a
			}
			for _, a := range agents[:2] {
				eventually(t, a, "it is counted", func() bool { return a.Ready() && a.Latest().Total != nil })
				if name == "nothing" {
					eventually(t, a, "it lets the rollout go on", a.LetsRolloutGoOn)
				} else if a.LetsRolloutGoOn() {
					t.Errorf("it lets the rollout go on, and expects %d", a.Latest().Expected)
				}
			}
		})
	}
}

// The disk of one is full at its stop.
func TestAgentsThatRefuseWritesStopARollout(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for range 5 { // On a busy host, the peer that stays may not reply in time.
		if refuseAfterSigningOff(t) {
			return
		}
	}
	t.Fatal("the agents that stop do not sign off")
}

// refuseAfterSigningOff reports whether the agents signed off, so that there was anything to check.
func refuseAfterSigningOff(t *testing.T) bool {
	all := []string{testtool.LastingAddress(t), testtool.LastingAddress(t), testtool.LastingAddress(t)}
	var agents []*Agent
	for i, bind := range all {
		agents = append(agents, prepare(t, Config{Name: fmt.Sprint(i), Bind: bind, Join: all, DataDir: t.TempDir()}))
	}
	var isFull atomic.Bool
	agents[0].keeper.write = func(dir string, owner store.Owner, state []byte) error {
		if isFull.Load() {
			return syscall.ENOSPC
		}
		return store.Save(dir, owner, state)
	}
	end := func(a *Agent) {
		crash(a)
		<-a.keeper.ended
	}
	restart := func(i int) {
		a, err := New(t.Context(), agents[i].cfg)
		testtool.Must(t, err)
		go a.Run(t.Context())
		t.Cleanup(func() { end(a) })
		agents[i] = a
	}
	var stopping sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	for _, a := range agents[:2] {
		stopping.Go(func() { a.Run(ctx) })
	}
	go agents[2].Run(t.Context())
	awaitCount(t, agents...)
	testtool.Must(t, agents[0].keeper.save())
	isFull.Store(true)
	stop()
	stopping.Wait()
	for _, a := range agents {
		end(a)
	}
	if !isClosed(agents[0].keeper.signedOff) || !isClosed(agents[1].keeper.signedOff) {
		return false
	}
	restart(0)
	restart(1)
	awaitCount(t, agents[:2]...)
	for _, a := range agents[:2] {
		// A fleet that is started in order waits for this, and could not take writes before its last node was up.
		eventually(t, a, "it is ready", a.Ready)
		if takes := a.Status().Counted; takes || a.LetsRolloutGoOn() {
			t.Errorf("it takes writes (%v), or lets the rollout go on", takes)
		}
	}
	restart(2)
	for _, a := range agents {
		eventually(t, a, "it lets the rollout go on", a.LetsRolloutGoOn)
	}
	return true
}

func TestASignOffEndsThoughTheDiskStaysFull(t *testing.T) {
	t.Parallel()
	a := prepare(t, Config{Name: "a", Bind: "127.0.0.1:0", DataDir: t.TempDir()})
	a.keeper.write = func(string, store.Owner, []byte) error { return syscall.ENOSPC }
	testtool.Must(t, store.NoteSignOff(a.keeper.dir)) // as if it had since signed on
	go a.Run(t.Context())
	t.Cleanup(func() { crash(a); <-a.keeper.ended })
	if err := a.keeper.save(); err == nil || store.HasSignedOff(a.keeper.dir) {
		t.Errorf("the save gives %v, and a node that is awaited is still signed off on its disk", err)
	}
}

func TestASignOnIsSavedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeeper(new(Agent))
		for _, c := range []struct {
			signedOff bool
			wait      time.Duration
		}{{true, firstSave}, {false, 0}, {false, firstSave}} {
			began := time.Now()
			if k.notePresence(c.signedOff, false); !k.awaitSave(firstSave) || time.Since(began) != c.wait {
				t.Errorf("signed off (%v), it saves after %v, want %v", c.signedOff, time.Since(began), c.wait)
			}
		}
	})
}

func TestARetiredSeedStopsNoRollout(t *testing.T) {
	t.Parallel()
	seed := start(t, Config{Name: "seed", Bind: "127.0.0.1:0"})
	noServer := func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
	a := start(t, Config{
		Name: "a", Bind: "127.0.0.1:0", Join: []string{seed.bind.String(), "retired.invalid"}, Resolver: &net.Resolver{PreferGo: true, Dial: noServer},
	})
	eventually(t, a, "it lets the rollout go on", a.LetsRolloutGoOn)
}
