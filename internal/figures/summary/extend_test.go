package summary_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

// bitsOf returns the fleet's summary of some nodes, each of which reports its bit as a counter.
func bitsOf(t *testing.T, random *rand.Rand, from, to int) *summary.Summary {
	t.Helper()
	var leaves []*summary.Summary
	for i := from; i < to; i++ {
		leaves = append(leaves, leaf(t, ident.ID{Node: random.Uint64()}, fmt.Sprint("n", i), &summary.Batch{
			Counters: map[string]uint64{"bit": 1 << i}, Gauges: map[string]float64{"load": random.Float64()},
			Distributions: map[string][]float64{"wait": {random.ExpFloat64(), random.ExpFloat64()}},
		}))
	}
	sum, err := summary.Merge(epoch, ident.Fleet, leaves, summary.Names{})
	testtool.Must(t, err)
	return sum
}

func TestASupplementExtendsOnlyItsOwnBase(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 7))
		versions := []*summary.Summary{bitsOf(t, random, 0, 1+random.IntN(8))}
		for base := versions[0]; base.Counted < 50; base = versions[len(versions)-1] {
			nodes := base.Counted + 1 + random.IntN(8)
			part := summary.Part{Onto: base.Fingerprint, Summary: bitsOf(t, random, base.Counted, nodes)}
			next, err := summary.Extend(base, part)
			testtool.Must(t, err)
			if sum := next.Metric(summary.Counter, "bit").Total(); next.Counted != nodes || sum.Uint64() != 1<<nodes-1 {
				t.Fatalf("seed %d: %d nodes have the sum %b, want %d", seed, next.Counted, sum, nodes)
			}
			// The root has the summaries that it made, and every other node has decoded them.
			theirs, err := summary.Extend(decode(t, base.Append(nil)), summary.Part{Onto: part.Onto, Summary: decode(t, part.Append(nil))})
			if err != nil || !bytes.Equal(theirs.Append(nil), next.Append(nil)) {
				t.Fatalf("seed %d: another node derives other bytes, or error %v", seed, err)
			}
			versions = append(versions, next)
			wantOnlyOnto(t, base, part, versions)
		}
	}
}

func wantOnlyOnto(t *testing.T, base *summary.Summary, part summary.Part, versions []*summary.Summary) {
	t.Helper()
	for _, other := range versions {
		if _, err := summary.Extend(other, part); (err == nil) != (other == base) {
			t.Fatalf("a part that goes onto %d nodes was added to %d with error %v", base.Counted, other.Counted, err)
		}
	}
	stale, elsewhere := *part.Summary, *part.Summary
	stale.Epoch, elsewhere.Prefix = epoch-1, region
	for _, wrong := range []*summary.Summary{&stale, &elsewhere} {
		if _, err := summary.Extend(base, summary.Part{Onto: part.Onto, Summary: wrong}); err == nil {
			t.Fatalf("a supplement of %s in epoch %d was added", wrong.Prefix, wrong.Epoch)
		}
	}
}
