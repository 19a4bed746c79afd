package distinct_test

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/distinct"
)

func member(i int) string { return "client" + strconv.Itoa(i) }

func sketchOf(from, n int) distinct.Sketch {
	var b distinct.Builder
	for i := range n {
		b.Add(member(from + i))
	}
	return b.Sketch()
}

var sizes = []int{0, 1, 2, 13, 100, 1023, 1024, 1025, 1026, 3000, 20_000, 42_000, 100_000}

func TestEstimatesKeepTheirStatedError(t *testing.T) {
	const trials = 40
	for _, n := range sizes {
		squares := 0.0
		for trial := range trials {
			e := sketchOf(trial*n, n).Estimate()
			if truth := uint64(n); truth < e.Low || truth > e.High || e.Value < e.Low || e.Value > e.High || n <= 13 && e.Low != e.High || n <= 1023 && e.High > truth+2 {
				t.Fatalf("%d members: %+v", n, e)
			}
			off := (float64(e.Value) - float64(n)) / float64(max(n, 1))
			squares += off * off
		}
		if rms := math.Sqrt(squares / trials); rms > 1.2*distinct.StandardError {
			t.Errorf("%d members: the estimates are off by %.4f", n, rms)
		}
	}
}

func TestBytesDependOnlyOnTheMembers(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, n := range sizes {
		want := sketchOf(0, n)
		for range 10 {
			parts := make([]distinct.Builder, 1+rng.IntN(40))
			for _, i := range rng.Perm(n) {
				for range 1 + rng.IntN(2) {
					parts[rng.IntN(1+rng.IntN(len(parts)))].Add(member(i))
				}
			}
			for ; len(parts) > 1; parts = parts[1:] {
				rng.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
				parts[1].AddSketch(distinct.Read(wire.NewReader(parts[0].Sketch().Append(nil))))
			}
			if parts[0].Sketch() != want {
				t.Fatalf("%d members have other bytes in another order", n)
			}
		}
	}
}

// Saved sketches are added to new ones, so neither the hash nor the library's registers may ever change.
func TestTheEncodingIsFixedAndSmall(t *testing.T) {
	for n, want := range map[int]string{
		2: "9 bytes, 1af1d2542a4a", 1024: "4098 bytes, 5c45a9707b78", 1025: "4195 bytes, c4b4687633af", 100_000: "5907 bytes, 0bd44a911ef0",
	} {
		b := sketchOf(0, n).Append(nil)
		if got := fmt.Sprintf("%d bytes, %.6x", len(b), sha256.Sum256(b)); got != want {
			t.Errorf("%d members: %s, want %s", n, got, want)
		}
	}
}

func TestASketchThatIsCutShortIsRefused(t *testing.T) {
	for _, n := range []int{3, 5000} {
		whole := wire.NewReader(sketchOf(0, n).Append(nil))
		head, body := whole.Int(math.MaxInt), whole.Rest()
		for _, b := range [][]byte{append(wire.AppendInt(nil, head), body[1:]...), append(wire.AppendInt(nil, head-2), body...)} {
			r := wire.NewReader(b)
			if distinct.Read(r); r.Err() == nil {
				t.Errorf("%d members: it was read", n)
			}
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(sketchOf(0, 5).Append(nil))
	f.Add(sketchOf(0, 5000).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var b distinct.Builder
		b.Add("one")
		b.AddSketch(distinct.Read(wire.NewReader(data)))
		s := b.Sketch()
		if e := s.Estimate(); distinct.Read(wire.NewReader(s.Append(nil))) != s || e.Low > e.Value || e.Value > e.High {
			t.Errorf("the sum is not a valid sketch: %+v", e)
		}
	})
}

func BenchmarkLargeSketch(b *testing.B) {
	s := sketchOf(0, 1e6)
	var sum distinct.Builder
	sum.AddSketch(s)
	for name, step := range map[string]func(){
		"add": func() { sum.Add("203.0.113.77") }, "merge": func() { sum.AddSketch(s) }, "pack": func() { sum.Sketch() }, "estimate": func() { s.Estimate() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step()
			}
		})
	}
}
