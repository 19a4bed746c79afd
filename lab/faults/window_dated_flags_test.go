package faults

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
)

func TestAFlagAtAPastDateTakesItsNodeOutOfTheWhole(t *testing.T) {
	flagged := []summary.Key{{Kind: summary.Counter, Name: "c0"}}
	each(t, map[string]bool{"a stated one": false, "a refusal's": true}, func(t *testing.T, isRefusal bool) {
		s := openShops(t, nil, 3)
		for epoch := range int64(6) {
			s.until(s.midway(s.first + epoch))
			s.sell(1, false, s.all...)
		}
		s.afterMinute(15 * time.Second)
		s.With(0, func(n *node.Node, now clock.Time) {
			if at := s.Open(s.Base() + s.first); isRefusal {
				n.FlagRefused(now, at, &summary.Batch{Refused: append(flagged, summary.Key{Kind: summary.Counter, Name: "slip"})})
			} else if taken, err := n.Write(now, &node.Write{Write: own.Write{Batches: []*summary.Batch{{Missing: flagged}}}, At: at}); !taken.Counted {
				t.Fatal(taken, err)
			}
		})
		s.afterMinute(3 * time.Minute)
		got := s.salesOn(1, s.minute()).Figures
		for name, whole := range map[string]int{"c0": 2, "c1": 3} {
			if m, _ := got.Metric(summary.Counter, name); m.Whole() != whole || m.Incomplete != 3-whole {
				t.Errorf("%s is whole on %d nodes and incomplete on %d; want %d and %d", name, m.Whole(), m.Incomplete, whole, 3-whole)
			}
		}
		if m, _ := got.Metric(summary.Counter, "slip"); m != nil {
			t.Error("a name that no write had is in the window")
		}
	})
}
