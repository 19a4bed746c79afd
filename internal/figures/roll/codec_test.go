package roll_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
)

// changed returns a roll with up to so many keys of a universe taken out or put in.
func changed(r *rand.Rand, from roll.Roll, keys []roll.Key, most int) roll.Roll {
	for range r.IntN(most + 1) {
		one := roll.Of(keys[r.IntN(len(keys))])
		if from.Holds(one) {
			from = from.Minus(one)
		} else {
			from = from.Plus(one)
		}
	}
	return from
}

func TestARollIsReadAsWrittenOrRefusedWhateverTheReadersBase(t *testing.T) {
	refused := 0
	for seed := range uint64(5000) {
		r := rand.New(rand.NewPCG(seed, 7))
		keys := universe(r, 1<<r.IntN(8))
		base := someOf(r, keys)
		sent := changed(r, base[r.IntN(len(base)/2+1):len(base)-r.IntN(len(base)/2+1)], keys, 1<<r.IntN(5))
		encoded := append(sent.Append(nil, base), 42)
		for i, theirs := range []roll.Roll{base, nil, changed(r, base, keys, 3), someOf(r, keys)} {
			was, in := slices.Clone(theirs), wire.NewReader(encoded)
			got, err := roll.Read(in, theirs)
			switch {
			case i > 0 && errors.Is(err, roll.ErrBase) && got == nil:
				refused++
			case err != nil || !slices.Equal(got, sent):
				t.Fatalf("seed %d, base %d: got %x, error %v; want %x", seed, i, got, err, sent)
			}
			if in.Byte() != 42 || in.Len() > 0 || !slices.Equal(theirs, was) {
				t.Fatalf("seed %d, base %d: the reader is not just past the roll, or the base has changed", seed, i)
			}
		}
	}
	if refused < 1000 {
		t.Errorf("only %d wrong bases were refused", refused)
	}
}

func TestAFewChangesTakeAFewBytes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 8))
	base := roll.Of(universe(r, 5000)...)
	sent := base[100:4000].Minus(roll.Of(base[200], base[3000])).Plus(roll.Of(base[500] + 2))
	if size, whole := len(sent.Append(nil, base)), len(sent.Append(nil, nil)); size > 40 || whole > 9*len(sent) {
		t.Errorf("%d keys take %d bytes whole, and %d as three changes", len(sent), whole, size)
	}
}

func TestARollThatIsCutShortIsRefused(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 9))
	keys := universe(r, 40)
	base := roll.Of(keys[:30]...)
	for _, against := range []roll.Roll{nil, base} {
		encoded := changed(r, base, keys, 6).Append(nil, against)
		for size := range encoded {
			if _, err := roll.Read(wire.NewReader(encoded[:size]), against); !errors.Is(err, wire.ErrMalformed) {
				t.Errorf("%d of %d bytes: error %v", size, len(encoded), err)
			}
		}
	}
}

// Whatever is read must be a roll, since the proof that two are disjoint rests on their order.
func FuzzRead(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 10))
	keys := universe(r, 40)
	base := roll.Of(keys[:30]...)
	for range 10 {
		f.Add(changed(r, base, keys, 6).Append(nil, base))
		f.Add(someOf(r, keys).Append(nil, nil))
	}
	f.Add([]byte{4, 5, 0})
	f.Add([]byte{4, 5, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, b []byte) {
		got, err := roll.Read(wire.NewReader(b), base)
		if err == nil && (!slices.Equal(got, roll.Of(got...)) || len(got) > len(base)+len(b)) {
			t.Errorf("read %x", got)
		}
	})
}
