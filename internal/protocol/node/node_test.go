package node_test

import (
	"errors"
	"net/netip"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
)

func TestABadConfigNamesTheCause(t *testing.T) {
	for word, spoil := range map[string]func(c *node.Config){
		`name ""`:        func(c *node.Config) { c.Name = "" },
		`name "a\nb"`:    func(c *node.Config) { c.Name = "a\nb" },
		`region "fra "`:  func(c *node.Config) { c.Region = "fra " },
		"1 to 253 bytes": func(c *node.Config) { c.Region = strings.Repeat("x", 254) },
		"999ms":          func(c *node.Config) { c.Epoch = 999 * ms },
		"2h0m0s":         func(c *node.Config) { c.Epoch = 2 * time.Hour },
		"0.0.0.0:7479":   func(c *node.Config) { c.Addr = netip.MustParseAddrPort("0.0.0.0:7479") },
		"[::1]:0":        func(c *node.Config) { c.Addr = netip.MustParseAddrPort("[::1]:0") },
		"expected":       func(c *node.Config) { c.Expect = -1 },
	} {
		cfg := config(0)
		spoil(&cfg)
		if _, err := node.New(cfg, clock.Time{Wall: origin}, nil); err == nil || !strings.Contains(err.Error(), word) {
			t.Errorf("want %s in %v", word, err)
		}
	}
}

func TestAReadingBelongsToTheOpenEpochAlone(t *testing.T) {
	n := newNetwork(t, 1)
	h := n.hosts[0]
	record := func(epoch int64, requests uint64) (node.Receipt, error) {
		epoch += base
		return h.Record(n.clock(), &epoch, &summary.Batch{Counters: map[string]uint64{"requests": requests}})
	}
	if r, err := record(0, 100); err != nil || r.Epoch != base || r.Counted || !strings.Contains(r.Reason, "sits out") {
		t.Errorf("in the epoch of its start: %+v, %v", r, err)
	}
	n.until(2*length - 1)
	if r, err := record(1, 1); err != nil || r != (node.Receipt{Epoch: base + 1, Counted: true}) {
		t.Errorf("just before the close: %+v, %v", r, err)
	}
	n.now++
	var wrong *node.WrongEpochError
	if _, err := record(1, 100); !errors.As(err, &wrong) || wrong.Open != base+2 {
		t.Errorf("at the close: %v", err)
	}
	n.until(3*length + time.Second)
	n.wantWhole(1)
	if a := h.Latest(n.clock()); a.Epoch != base+2 || len(a.Total.Summary().Metrics) > 0 {
		t.Errorf("the next epoch has %+v", a.Total.Summary())
	}
}

func TestAnAnswerTurnsFinalAtTheDeadline(t *testing.T) {
	n := newNetwork(t, 3)
	n.write(1)
	for _, step := range []struct {
		at             time.Duration
		figures, final bool
	}{{2*length - 1, false, false}, {2*length + 500*ms, true, false}, {35*time.Second - 1, true, false}, {35 * time.Second, true, true}, {6 * length, true, true}} {
		n.until(step.at)
		if a := n.hosts[1].Answer(n.clock(), base+1); (a.Total != nil) != step.figures || (a.Reason == "") != step.figures || a.Final != step.final {
			t.Errorf("at %v: %+v", step.at, a)
		}
	}
}
