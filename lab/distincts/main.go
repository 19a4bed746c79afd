// Distincts compares HyperLogLog libraries with package distinct, all with 2^14 registers. See journal/distinct-counts.md.
package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"

	apache "github.com/apache/datasketches-go/hll"
	axiom "github.com/axiomhq/hyperloglog"
	"github.com/cespare/xxhash/v2"
	segment "github.com/segmentio/go-hll"

	"peerstat/internal/figures/distinct"
)

// candidate is a library whose sketches are an S.
type candidate[S any] struct {
	empty    func() S
	add      func(S, string)
	merge    func(a, b S) S
	bytes    func(S) []byte
	estimate func(S) float64
}

func main() {
	fmt.Println("sketch\tmembers\tbytes\tencodings in 20 orders\tbias\troot mean square\tworst")
	ofAxiom(axiom.New14).report("axiom")
	ofAxiom(axiom.NewNoSparse).report("axiom dense")
	candidate[apache.HllSketch]{
		empty: func() apache.HllSketch { return must(apache.NewHllSketch(14, apache.TgtHllTypeHll4)) },
		add:   func(s apache.HllSketch, m string) { must(s, s.UpdateString(m)) },
		merge: func(a, b apache.HllSketch) apache.HllSketch {
			u := must(apache.NewUnion(14))
			must(u, u.UpdateSketch(a))
			must(u, u.UpdateSketch(b))
			return must(u.GetResult(apache.TgtHllTypeHll4))
		},
		bytes:    func(s apache.HllSketch) []byte { return must(s.ToCompactSlice()) },
		estimate: func(s apache.HllSketch) float64 { return must(s.GetCompositeEstimate()) }, // as after a merge
	}.report("apache")
	candidate[*segment.Hll]{
		empty: func() *segment.Hll {
			return new(must(segment.NewHll(segment.Settings{Log2m: 14, Regwidth: 5, ExplicitThreshold: segment.AutoExplicitThreshold, SparseEnabled: true})))
		},
		add:      func(s *segment.Hll, m string) { s.AddRaw(xxhash.Sum64String(m)) },
		merge:    func(a, b *segment.Hll) *segment.Hll { return must(a, a.StrictUnion(*b)) },
		bytes:    (*segment.Hll).ToBytes,
		estimate: func(s *segment.Hll) float64 { return float64(s.Cardinality()) },
	}.report("segment")
	candidate[*distinct.Builder]{
		empty:    func() *distinct.Builder { return new(distinct.Builder) },
		add:      (*distinct.Builder).Add,
		merge:    func(a, b *distinct.Builder) *distinct.Builder { a.AddSketch(b.Sketch()); return a },
		bytes:    func(b *distinct.Builder) []byte { return b.Sketch().Append(nil) },
		estimate: func(b *distinct.Builder) float64 { return float64(b.Sketch().Estimate().Value) },
	}.report("distinct")
}

func ofAxiom(empty func() *axiom.Sketch) candidate[*axiom.Sketch] {
	return candidate[*axiom.Sketch]{
		empty:    empty,
		add:      func(s *axiom.Sketch, m string) { s.Insert([]byte(m)) },
		merge:    func(a, b *axiom.Sketch) *axiom.Sketch { return must(a, a.Merge(b)) },
		bytes:    func(s *axiom.Sketch) []byte { return must(s.MarshalBinary()) },
		estimate: func(s *axiom.Sketch) float64 { return float64(s.Estimate()) },
	}
}

func (c candidate[S]) report(name string) {
	const trials = 200
	for _, n := range []int{2, 100, 1000, 7000, 41_000, 300_000} {
		encodings, size := map[string]bool{}, 0
		for order := range uint64(20) {
			b := c.bytes(c.mergeInAnyOrder(n, rand.New(rand.NewPCG(order, 0))))
			encodings[string(b)], size = true, max(size, len(b))
		}
		var sum, squares, worst float64
		for trial := range trials {
			s := c.empty()
			for i := range n {
				c.add(s, member(trial*n+i))
			}
			off := 100 * (c.estimate(s)/float64(n) - 1)
			sum, squares, worst = sum+off, squares+off*off, max(worst, math.Abs(off))
		}
		fmt.Printf("%s\t%d\t%d\t%d\t%+.2f%%\t%.2f%%\t%.2f%%\n", name, n, size, len(encodings), sum/trials, math.Sqrt(squares/trials), worst)
	}
}

// mergeInAnyOrder deals n members to 16 sketches, and merges those in a random tree.
func (c candidate[S]) mergeInAnyOrder(n int, rng *rand.Rand) S {
	parts := make([]S, 16)
	for i := range parts {
		parts[i] = c.empty()
	}
	for _, i := range rng.Perm(n) {
		c.add(parts[rng.IntN(len(parts))], member(i))
	}
	for ; len(parts) > 1; parts = parts[1:] {
		rng.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
		parts[1] = c.merge(parts[1], parts[0])
	}
	return parts[0]
}

func member(i int) string { return "client" + strconv.Itoa(i) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
