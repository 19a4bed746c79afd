package agent

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"peerstat/internal/host/seal"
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

func TestARetiredSeedStopsNoRollout(t *testing.T) {
	t.Parallel()
	seed := start(t, Config{Name: "seed", Bind: "127.0.0.1:0"})
	noServer := func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
	a := start(t, Config{
		Name: "a", Bind: "127.0.0.1:0", Join: []string{seed.bind.String(), "retired.invalid"}, Resolver: &net.Resolver{PreferGo: true, Dial: noServer},
	})
	eventually(t, a, "it lets the rollout go on", a.LetsRolloutGoOn)
}
