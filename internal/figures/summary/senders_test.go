package summary_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
)

// withSenders returns the leaves of nodes in 20 regions. Each has some processes of its own, and those that shared gives it.
func withSenders(t *testing.T, r *rand.Rand, nodes, own int, shared func(node int) []uint64) (leaves []*summary.Summary) {
	for node := range nodes {
		marks := shared(node)
		for range own {
			marks = append(marks, r.Uint64())
		}
		b := &summary.Batch{
			Counters: map[string]uint64{"n": 1, "other": 1},
			Senders:  map[summary.Key][]uint64{{Kind: summary.Counter, Name: "n"}: marks, {Kind: summary.Counter, Name: "none"}: marks},
		}
		leaves = append(leaves, leaf(t, ident.Of(fmt.Sprint(node%20), fmt.Sprint(node)), "", b))
	}
	return leaves
}

func TestOnlyTheNodesThatShareASenderAreIncomplete(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, sharing := range []int{1, 2, 15} {
		mark := r.Uint64()
		// A region has 63 other processes, which is the most that leaves none of them out.
		fleet := tree{TB: t}.fleet(withSenders(t, r, 20*21, 3, func(node int) []uint64 {
			if node < sharing {
				return []uint64{mark, mark}
			}
			return nil
		}))
		want := sharing * min(sharing-1, 1)
		n, other := fleet.Metric(summary.Counter, "n"), fleet.Metric(summary.Counter, "other")
		if n.Incomplete != want || n.Whole() != n.Nodes-want || n.HasSharedSender() != (want > 0) || other.Incomplete > 0 || len(fleet.Metrics) != 2 {
			t.Errorf("with a sender on %d nodes, %d are incomplete and %d whole, in %d metrics", sharing, n.Incomplete, n.Whole(), len(fleet.Metrics))
		}
		later := *fleet
		later.Epoch++
		window, err := summary.Over(fleet, &later)
		testtool.Must(t, err)
		if m := window.Metric(summary.Counter, "n"); m.Incomplete != want || m.HasSharedSender() != (want > 0) {
			t.Errorf("with a sender on %d nodes, a window has %d incomplete", sharing, m.Incomplete)
		}
	}
}

func TestABalancedServiceIsFoundAmongManyProcesses(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	balanced := make([]uint64, 4000)
	for i := range balanced {
		balanced[i] = r.Uint64()
	}
	// One process in six goes to two regions, so only the last merge can find it.
	for _, size := range []int{0, 2} {
		fleet := tree{TB: t}.fleet(withSenders(t, r, 4000, 5, func(node int) []uint64 {
			return []uint64{balanced[node], balanced[(node+1)%4000]}[:size]
		}))
		if m := fleet.Metric(summary.Counter, "n"); (m.Incomplete > 0) != (size > 0) || len(fleet.Append(nil)) > 200 {
			t.Errorf("with %d shared senders a node, %d are incomplete, in %d bytes", size, m.Incomplete, len(fleet.Append(nil)))
		}
	}
}

func TestOneStraySenderIsFoundAmongManyProcesses(t *testing.T) {
	known.Bug(t, "One OTLP process among thousands can count on two agents with no flag", "is not flagged", func(t *testing.T) {
		r := rand.New(rand.NewPCG(5, 6))
		stray := r.Uint64()
		fleet := tree{TB: t}.fleet(withSenders(t, r, 1000, 5, func(node int) []uint64 { return []uint64{stray}[:min(max(2-node, 0), 1)] }))
		if fleet.Metric(summary.Counter, "n").Incomplete == 0 {
			t.Error("a process that reports to two regions is not flagged")
		}
	})
}

// No live answer has both nodes, as in a cut.
func TestSettledRowsFindASenderOnTwoNodes(t *testing.T) {
	for _, shared := range []uint64{0, 1} {
		var rows []*summary.Period
		for node := range uint64(3) {
			for e := range int64(2) {
				b := &summary.Batch{Counters: map[string]uint64{"n": 1}}
				b.Senders = map[summary.Key][]uint64{{Kind: summary.Counter, Name: "n"}: {max(node, shared)<<40 | uint64(e)<<32}}
				own := leaf(t, ident.Of("r", fmt.Sprint(node)), "", b)
				own.Epoch += e
				rows = append(rows, summary.Counted(own, summary.Expectation{Nodes: 3}))
			}
		}
		m := metricOf(t, settle(t, epoch, epoch+1, addPeriods(t, rows...), nil), summary.Counter, "n")
		if m.Incomplete != 2*int(shared) || m.Whole() != 3-m.Incomplete || m.HasSharedSender() != (shared > 0) {
			t.Errorf("with %d shared senders, %d nodes are incomplete and %d whole", shared, m.Incomplete, m.Whole())
		}
	}
}
