package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/host/seal"
	"peerstat/internal/host/store"
	"peerstat/internal/testtool"
)

func TestKeysRotateWithEveryEpochComplete(t *testing.T) {
	t.Parallel()
	old, next := seal.NewKey(), seal.NewKey()
	n := &network{t: t, key: writeFile(t, old)}
	for range 4 {
		n.add()
	}
	n.settle()
	var epochs []int64
	for step, keys := range [][]string{{old, next}, {next, old}, {next}} {
		testtool.Must(t, os.WriteFile(n.key, []byte(strings.Join(keys, "\r\n")), 0o600))
		for _, half := range [][]*process{n.nodes[:2], n.nodes[2:]} { // an epoch closes with the network half way
			epochs = append(epochs, n.feed())
			for _, p := range half {
				p.Signal(t, syscall.SIGHUP)
				eventually(t, "the keys are reloaded", func() bool { return strings.Count(p.Text(), "keys reloaded") == step+1 })
			}
		}
	}
	n.check(append(epochs, n.feed())...)
	for _, p := range n.nodes {
		if s := p.status(); len(s.Keys) != 1 || s.Drops["wrong_key"] != 0 {
			t.Errorf("keys %v, drops %v", s.Keys, s.Drops)
		}
	}
	n.start("--key-file", writeFile(t, old))
	eventually(t, "the old key is refused", func() bool { return n.nodes[0].status().Drops["wrong_key"] > 0 })
}

func TestABadKeyFileLeavesTheOldKeys(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2).settle()
	good, err := os.ReadFile(n.key)
	testtool.Must(t, err)
	testtool.Must(t, os.WriteFile(n.key, good[:20], 0o600))
	p := n.nodes[1]
	p.Signal(t, syscall.SIGHUP)
	p.saysOnce("key_reload_failed")
	n.check(n.feed())
	testtool.Must(t, os.WriteFile(n.key, good, 0o600))
	p.Signal(t, syscall.SIGHUP)
	eventually(t, "the problem is withdrawn", func() bool { return !p.has("key_reload_failed") })
}

// The node's only way back is its disk, which a start with the wrong key must not spoil.
func TestWrongKeyThenRightKeyOnTheSameDisk(t *testing.T) {
	t.Parallel()
	n, dir, dead := newNetwork(t, 2), t.TempDir(), listenUDP(t).LocalAddr().String()
	identity := []string{"--name", "edge", "--region", "fra", "--data-dir", dir}
	first := n.add(identity...)
	n.settle()
	first.Signal(t, syscall.SIGTERM)
	first.ExitWithin(t, 3*time.Second)

	wrong := n.start(append(identity, "--key-file", writeFile(t, seal.NewKey()))...)
	wrong.saysOnce("state_foreign")
	wrong.saysOnce("no_peers")
	if a := get[api.Answer](wrong, "/v1/answer"); a.Status != api.NotConverged {
		t.Errorf("with the wrong key it answers %+v", a)
	}
	wrong.Signal(t, syscall.SIGTERM)
	wrong.ExitWithin(t, 3*time.Second)

	n.nodes = n.nodes[:2]
	n.add(append(identity, "--join", dead)...)
	n.settle().check(n.feed())
}

func TestAnotherNetworkTakesOverADeadNodesAddress(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{
		"another key":  {"--key-file", writeFile(t, seal.NewKey())},
		"another name": {"--network", "other"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, dir := newNetwork(t, 2), t.TempDir()
			dead := n.add("--name", "edge", "--region", "fra", "--data-dir", dir, "--bind", testtool.LastingAddress(t))
			n.settle()
			eventually(t, "the state is saved", func() bool { _, err := os.Stat(filepath.Join(dir, store.FileName)); return err == nil })
			dead.Kill()
			n.nodes = n.nodes[:2]

			other := &network{t: t, key: n.key}
			squatter := other.add(append(flags, "--name", "edge", "--region", "fra", "--data-dir", dir, "--bind", dead.bind)...)
			other.settle().check(other.feed())
			n.settle().check(n.feed())
			if s := squatter.status(); s.Drops["wrong_key"] == 0 || s.Traffic.ReceivedDatagrams != 0 || s.Latest.Expected != 1 {
				t.Errorf("the squatter's status is %+v", s)
			}
		})
	}
}

func TestASeedSaysWhyItOpensNothing(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	seed := n.nodes[0]
	n.start("--network", "other")
	newer := listenUDP(t)
	to, err := net.ResolveUDPAddr("udp", seed.bind)
	testtool.Must(t, err)
	eventually(t, "the seed notices", func() bool {
		_, err := newer.WriteTo(fmt.Appendf(nil, "%c%100s", seal.Version+1, ""), to)
		testtool.Must(t, err)
		return seed.has("unknown_version")
	})
	seed.saysOnce("unknown_version")
	seed.saysOnce("wrong_key")
	n.add()
	eventually(t, "a true peer ends the suspicion", func() bool { return len(seed.status().Problems) == 0 })
}

// They hear each other, so neither lacks a peer.
func TestTwoNodesWithTheWrongKeySaySo(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 0)
	seeds := []string{testtool.LastingAddress(t), testtool.LastingAddress(t), testtool.LastingAddress(t)}
	odd := []string{"--key-file", writeFile(t, seal.NewKey()), "--join", strings.Join(seeds, ",")}
	first := n.add(append(odd, "--bind", seeds[0])...)
	n.add(odd...)
	eventually(t, "they meet", func() bool { return first.status().Joined })
	n.start("--bind", seeds[1], "--join", seeds[0])
	eventually(t, "the node notices", func() bool { return first.has("wrong_key") })
}

func TestBadStartsNameTheCause(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 0)
	for want, flags := range map[string][]string{
		"peerstat keygen key":      {"--key-file", ""},
		"no such file":             {"--key-file", filepath.Join(t.TempDir(), "absent")},
		"line 1: not a key":        {"--key-file", writeFile(t, "hunter2")},
		"needs a token":            {"--http", "0.0.0.0:0"},
		"at least 16":              {"--token-file", writeFile(t, "short")},
		"go together":              {"--tls-cert", n.key},
		"cannot reach 0.0.0.0":     {"--advertise", "0.0.0.0:7479"},
		"cannot reach ::":          {"--advertise", "[::]:7479"},
		"from 1s to 1h":            {"--epoch", "500ms"},
		"--join: \"7479\" is not":  {"--join", "7479"},
		"address already in use":   {"--bind", listenUDP(t).LocalAddr().String()},
		"printable text":           {"--name", "edge\x1b[2J"},
		"want text or json":        {"--log-format", "xml"},
		"unknown flag: --key_file": {"--key_file", "key"},
	} {
		p := launch(t, nil, n.command(flags...)...)
		if status := p.ExitWithin(t, patience); status == 0 || !strings.Contains(p.Text(), want) {
			t.Errorf("%v: exit status %d, want an error with %q, got %s", flags, status, want, p.Text())
		}
	}
}

func TestFlagsComeFromTheEnvironmentUnlessGiven(t *testing.T) {
	t.Parallel()
	env := []string{"PEERSTAT_KEY_FILE=" + writeFile(t, seal.NewKey()), "PEERSTAT_BIND=127.0.0.1:0", "PEERSTAT_HTTP=http://127.0.0.1:0",
		"PEERSTAT_NAME=ignored", "PEERSTAT_REGION=syd\r", "PEERSTAT_EPOCH=1m"}
	s := launch(t, env, os.Args[0], "agent", "--name", "given").awaitStart().status()
	if s.Name != "given" || s.Region != "syd" || s.EpochSeconds != 60 {
		t.Errorf("the status is %+v", s)
	}
}

func TestAnotherNodesDiskIsStillReportedOnceItHasBeenReplaced(t *testing.T) {
	t.Parallel()
	n, dir := newNetwork(t, 2), t.TempDir()
	first := n.add("--name", "old", "--data-dir", dir)
	n.settle()
	first.Signal(t, syscall.SIGTERM)
	first.ExitWithin(t, 3*time.Second)

	n.nodes = n.nodes[:2]
	second := n.add("--name", "successor", "--data-dir", dir)
	eventually(t, "the state is replaced", func() bool {
		state, _ := os.ReadFile(filepath.Join(dir, store.FileName))
		return strings.Contains(string(state), "successor")
	})
	time.Sleep(100 * time.Millisecond)
	second.saysOnce("state_foreign")
}
