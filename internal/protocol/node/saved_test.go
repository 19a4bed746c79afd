package node_test

import (
	"bytes"
	"os"
	"strings"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/roster"
)

// golden is what node 0 of six saved in epoch 3. Disks outlive releases, so the file is never rewritten.
func golden(t testing.TB) []byte {
	b, err := os.ReadFile("testdata/saved-format-1")
	if err != nil {
		t.Fatal(err)
	}
	return b
}

// restarted returns a network of six whose node 0 has restarted in epoch 4 with no seeds.
func restarted(t testing.TB, saved func(n *network) []byte) *network {
	n := newNetwork(t, 6)
	n.until(4*length + time.Second)
	cfg := config(0)
	cfg.Seed, cfg.Saved = 99, saved(n)
	n.start(cfg, 0)
	return n
}

func TestSavedContactsRejoinWithoutSeeds(t *testing.T) {
	for name, saved := range map[string]func(n *network) []byte{
		"just saved":         func(n *network) []byte { return n.hosts[0].Save() },
		"format 1":           func(*network) []byte { return golden(t) },
		"with a newer field": func(*network) []byte { return append(golden(t), "news"...) },
	} {
		t.Run(name, func(t *testing.T) {
			n := restarted(t, saved)
			if s := n.hosts[0].Status(n.clock()); s.Contacts != 5 || s.Joined || s.Counted {
				t.Errorf("it starts as %+v", s)
			}
			n.write(5)
			n.until(6*length + time.Second)
			n.wantWhole(5)
		})
	}
}

// Node 0 meets only a node with an empty disk, so what they expect comes from the file.
func TestSavedCountsAreExpectedUntilTheyAreTooOld(t *testing.T) {
	for age, expected := range map[time.Duration]int{time.Hour: 6, roster.Memory + time.Hour: 2} {
		n := newNetwork(t, 2)
		n.now, n.flying = age, nil
		cfg := config(0)
		cfg.Saved = golden(t)
		n.start(cfg, 0)
		n.start(config(1), 1, address(0))
		n.until(age + 35*time.Second)
		if a := n.hosts[1].Latest(n.clock()); a.Total == nil || a.Total.Counted != 2 || a.Expected != expected {
			t.Errorf("after %v: %+v", age, a)
		}
	}
}

func TestDamagedStateIsRefused(t *testing.T) {
	whole := golden(t)
	for n := range len(whole) {
		if node.CheckSaved(whole[:n]) == nil {
			t.Errorf("%d of %d bytes are taken", n, len(whole))
		}
	}
	if err := node.CheckSaved(append([]byte{3}, whole[1:]...)); err == nil || !strings.Contains(err.Error(), "format 3") {
		t.Errorf("another format gives %v", err)
	}
}

func FuzzSaved(f *testing.F) {
	f.Add(golden(f))
	f.Fuzz(func(t *testing.T, saved []byte) {
		if node.CheckSaved(saved) != nil {
			return
		}
		// What the agent was told is sound must start a node that runs.
		n, cfg := newNetwork(t, 2), config(0)
		cfg.Saved = bytes.Clone(saved)
		n.start(cfg, 0)
		n.until(22 * time.Second)
		if err := node.CheckSaved(n.hosts[0].Save()); err != nil {
			t.Error(err)
		}
	})
}

// The file is what node 0 of six saved when it stopped in epoch 4, cut off, with plain and labelled readings.
// Node 1 has a copy, as a hand-over target would.
func TestReadingsThatAnEarlierReleaseSavedSettleOnce(t *testing.T) {
	saved, err := os.ReadFile("testdata/saved-format-2")
	if err != nil {
		t.Fatal(err)
	}
	for _, back := range []time.Duration{4*length + 8*time.Second, time.Hour, roster.Memory + time.Hour} {
		n := newNetwork(t, 6)
		n.now, n.flying = back, nil
		for i := range n.hosts {
			cfg := config(i)
			if i < 2 {
				cfg.Saved = saved
			}
			n.start(cfg, i, address(0))
		}
		n.until(back + 2*time.Minute)
		span := min(n.now.Truncate(time.Minute), time.Hour)
		var requests *summary.Metric
		n.hosts[5].Read(n.clock(), node.Ask{End: origin + span, Window: span, Once: true}, func(r node.Result, failure error) {
			requests, _ = r.Figures.Metric(summary.Counter, "requests")
			err = failure
		})
		if n.until(n.now + 10*time.Second); requests == nil || requests.Sum() != 1 {
			t.Errorf("after %v the requests are %+v (%v)", back, requests, err)
		}
	}
}
