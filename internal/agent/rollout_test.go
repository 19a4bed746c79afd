package agent

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"peerstat/internal/host/seal"
	"peerstat/internal/protocol/node"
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

func TestARolloutGoesOnAmongSeedsThatHaveTwoAddressesEach(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	var all []string
	for range 3 {
		address := testtool.LastingAddress(t)
		all = append(all, address, forwardedTo(t, address))
	}
	var agents []*Agent
	for i := range 3 {
		agents = append(agents, start(t, Config{Name: fmt.Sprint(i), Bind: all[2*i], Join: all}))
	}
	awaitCount(t, agents...)
	for _, a := range agents {
		eventually(t, a, "it lets the rollout go on", a.LetsRolloutGoOn)
	}
}

// forwardedTo returns a second address of an agent. Replies go to the sender's own address, so it passes datagrams only one way.
func forwardedTo(t *testing.T, agent string) string {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testtool.Must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	go func() {
		for b := make([]byte, 2048); ; {
			n, err := conn.Read(b)
			if err != nil {
				return
			}
			_, _ = conn.WriteToUDPAddrPort(b[:n], netip.MustParseAddrPort(agent))
		}
	}()
	return conn.LocalAddr().String()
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

// restart ends an agent, and starts it again on its folder with other settings.
func restart(t *testing.T, old *Agent, change func(*Config)) *Agent {
	t.Helper()
	cfg := old.cfg
	change(&cfg)
	end(old)
	a, err := New(t.Context(), cfg)
	testtool.Must(t, err)
	go a.Run(t.Context())
	t.Cleanup(func() { end(a) })
	return a
}

// fleetOnFolders returns agents that count one another and have saved that. The first three are the seeds.
func fleetOnFolders(t *testing.T, size int) (agents []*Agent) {
	t.Helper()
	var all []string
	for range size {
		all = append(all, testtool.LastingAddress(t))
	}
	for i, bind := range all {
		a := start(t, Config{Name: fmt.Sprint(i), Bind: bind, Join: all[:3], DataDir: t.TempDir()})
		t.Cleanup(func() { end(a) })
		agents = append(agents, a)
	}
	awaitCount(t, agents...)
	for _, a := range agents {
		wantOnDisk(t, a, func(n *node.Node) bool { return n.FleetSize() == size })
	}
	return agents
}

// To the two that are restarted, the others' crash is a cut. They are most of the seeds, or none.
func TestABatchThatIsCutOffStopsARollout(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for name, first := range map[string]int{"seeds": 0, "others": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			agents := fleetOnFolders(t, 5)
			for _, a := range agents {
				end(a)
			}
			same := func(*Config) {}
			batch := []*Agent{restart(t, agents[first], same), restart(t, agents[first+1], same)}
			for _, a := range batch {
				eventually(t, a, "it is counted", func() bool { return a.Ready() && a.Latest().Total != nil && !a.HoldsNamedWrites() })
				if a.LetsRolloutGoOn() {
					t.Errorf("it lets the rollout go on with %d of %d nodes", a.Latest().Total.Counted, a.Latest().Expected)
				}
			}
			restart(t, agents[2], same)
			for _, a := range batch {
				eventually(t, a, "it lets the rollout go on with most of the fleet", a.LetsRolloutGoOn)
			}
		})
	}
}

// These are the steps of docs/operating.md.
func TestTheManualsStepsChangeTheEpoch(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	agents := fleetOnFolders(t, 5)
	for i, old := range agents {
		agents[i] = restart(t, old, func(cfg *Config) { cfg.Epoch, cfg.Expect = 2*time.Second, len(agents) })
		if isSeed := i < 3; !isSeed {
			eventually(t, agents[i], "it is ready", agents[i].Ready)
		}
	}
	awaitCount(t, agents...)
}
