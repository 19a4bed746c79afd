package delta_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"peerstat/internal/base/delta"
)

// list returns those of so many random ids that a test passes.
func list(ids int, has func(i int) bool) (b []byte) {
	rng := rand.New(rand.NewPCG(1, 2))
	for i := range ids {
		if id := fmt.Sprintf("%016x%016x", rng.Uint64(), rng.Uint64()); has(i) {
			b = append(b, id...)
		}
	}
	return b
}

func roundTrip(t testing.TB, target []byte, bases ...[]byte) []byte {
	t.Helper()
	patch := delta.Encode(target, bases...)
	if got, err := delta.Apply(patch, len(target), bases...); err != nil || !bytes.Equal(got, target) {
		t.Fatalf("%d bytes came back as %d others: %v", len(target), len(got), err)
	}
	return patch
}

func TestAPatchCostsAboutWhatItsBasesLack(t *testing.T) {
	const ids = 20_000
	all, thirds, others := list(ids, func(int) bool { return true }), list(ids, func(i int) bool { return i%3 == 0 }), list(ids, func(i int) bool { return i%3 != 0 })
	for _, c := range []struct {
		name    string
		target  []byte
		bases   [][]byte
		lacking int
	}{
		{"no base", all, nil, ids},
		{"the same", all, [][]byte{all}, 0},
		{"a part", thirds, [][]byte{all}, 0},
		{"more", all, [][]byte{others}, ids / 3},
		{"none in common", thirds, [][]byte{others}, ids / 3},
		{"two parts", all, [][]byte{thirds, others}, 0},
		{"after much that is new", slices.Concat(thirds, others), [][]byte{others}, ids / 3},
	} {
		if got, most := len(roundTrip(t, c.target, c.bases...)), 17*c.lacking+2*ids; got > most {
			t.Errorf("%s: %d bytes, and not at most %d", c.name, got, most)
		}
	}
}

func TestAPatchFitsOnlyItsBasesAndItsLimit(t *testing.T) {
	base := list(100, func(int) bool { return true })
	patch, other := roundTrip(t, base, base), slices.Clone(base)
	other[1000]++
	for name, bases := range map[string][][]byte{"none": nil, "another": {other}, "a shorter": {base[:1000]}, "two": {nil, base}} {
		if _, err := delta.Apply(patch, len(base), bases...); !errors.Is(err, delta.ErrMismatch) {
			t.Errorf("with %s: %v", name, err)
		}
	}
	if _, err := delta.Apply(patch, len(base)-1, base); err == nil {
		t.Error("it has passed its limit")
	}
}

func FuzzAnyBytesComeBackAndNoPatchPanics(f *testing.F) {
	base := list(10, func(int) bool { return true })
	f.Add([]byte{}, []byte{}, []byte{})
	f.Add(make([]byte, 100), make([]byte, 12), make([]byte, 50))
	f.Add(delta.Encode(slices.Concat(base[100:], base), base[:200], base[200:]), base[:200], base[200:])
	f.Fuzz(func(t *testing.T, b, first, second []byte) {
		roundTrip(t, slices.Concat(second, b, first), first, second)
		if got, _ := delta.Apply(b, 1<<10, first, second); len(got) > 1<<10 {
			t.Errorf("%d bytes", len(got))
		}
	})
}

func BenchmarkAQuarterOfAMillionIDs(b *testing.B) {
	target, base := list(250_000, func(i int) bool { return i%7 != 0 }), list(250_000, func(i int) bool { return i%5 != 0 })
	patch := roundTrip(b, target, base)
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			delta.Encode(target, base)
		}
	})
	b.Run("apply", func(b *testing.B) {
		for b.Loop() {
			_, _ = delta.Apply(patch, len(target), base)
		}
	})
}
