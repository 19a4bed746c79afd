package faults

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

// readAlongAChain returns how many reads by region it made, and how many failed once and twice.
// Every node is connected, and has the whole answer. Most cannot reach a replica directly or through one relay.
func readAlongAChain(t *testing.T, o scenario.Options) (made, once, twice int) {
	t.Helper()
	l := startSharded(t, 1<<20, o, 7, 7, 7, 7, 7, 7, 7)
	l.after(2, 0)
	for _, link := range scenario.Chain(scenario.Span{}, 0, regions(7)...) {
		l.Impair(link)
	}
	type read struct {
		machine int
		epoch   int64
	}
	unanswered := map[read]bool{}
	ask := func(q read) {
		unanswered[q] = true
		l.With(q.machine, func(n *node.Node, now clock.Time) {
			n.Read(now, node.Ask{Epoch: new(l.Base() + q.epoch), ByRegion: true}, func(r node.Result, err error) {
				if err == nil && len(r.Regions) == 7 {
					delete(unanswered, q)
				}
			})
		})
	}
	var reads []read
	for epoch := int64(4); epoch < 12; epoch++ {
		l.after(epoch, 16*time.Second)
		for _, m := range every(4, l.all) {
			reads = append(reads, read{m, epoch})
			ask(read{m, epoch})
		}
	}
	l.after(14, 0)
	once = len(unanswered)
	for _, q := range reads {
		if unanswered[q] {
			ask(q)
		}
	}
	l.after(16, 0)
	return len(reads), once, len(unanswered)
}

func TestAReadAlongAChainSucceedsByItsSecondTry(t *testing.T) {
	testtool.Long(t)
	inFleets(t, 3, func(t *testing.T, o scenario.Options) {
		if reads, _, twice := readAlongAChain(t, o); twice > 0 {
			t.Errorf("%d of %d reads by region failed twice", twice, reads)
		}
	})
}

func TestLabelledMetricsAreReadByRegionAlongAChain(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "A breakdown or a window can need a second try along a chain of regions", `reads by region failed`, untilOneFails(60, func(t *testing.T, seed uint64) {
		if reads, once, _ := readAlongAChain(t, scenario.Options{Day: scenario.Lossy, Seed: seed}); once > 0 {
			t.Errorf("%d of %d reads by region failed", once, reads)
		}
	}))
}
