package summary

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"peerstat/internal/base/ident"
)

func TestTheBoundOnLabelsHoldsAndIsClose(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		names, values, before, after := 1+random.IntN(8), 1<<random.IntN(20), random.IntN(120), random.IntN(120)
		var r Readings
		for range 300 {
			set := map[string]string{}
			for range 1 + random.IntN(names) {
				set[fmt.Sprint("label", strings.Repeat("s", random.IntN(names)))] = fmt.Sprint(strings.Repeat("/", before), random.IntN(values), strings.Repeat("x", after))
			}
			labels, err := NewLabels(set)
			if err == nil {
				err = r.Add(&Batch{Labels: labels, Counters: map[string]uint64{"hits": 0}})
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		s := r.Freeze(Origin{ID: ident.Of("fra", "n"), Name: "n"})
		const head = 100
		labels, most := len(s.Append(nil))-2*len(s.Metrics[0].Series), s.labelsAtMost() // Each series has a shape and a sum.
		if labels > head+most || names == 1 && most > labels+before+(perPair+2)*len(s.Metrics[0].Series) {
			t.Errorf("seed %d: labels of %d bytes are bounded by %d", seed, labels, most)
		}
	}
}
