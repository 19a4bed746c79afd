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

// form is a way to use a roll as a base.
type form struct {
	bases func(base roll.Roll) roll.Bases
	read  func(in *wire.Reader, base roll.Roll) (roll.Roll, error)
}

// partsOf returns two parts that overlap, and have all of a roll.
func partsOf(r roll.Roll) []roll.Named {
	first, second := r[:len(r)*2/3], r[len(r)/2:]
	return []roll.Named{{Name: first.Name(), Keys: first}, {Name: second.Name(), Keys: second}}
}

func halves(r roll.Roll) []roll.Roll { return []roll.Roll{r[:len(r)/2], r[len(r)/2:]} }

var (
	asLast = form{
		func(base roll.Roll) roll.Bases { return roll.Bases{Last: []roll.Roll{base.Nodes()}} },
		func(in *wire.Reader, base roll.Roll) (roll.Roll, error) { return roll.Read(in, nil, base.Nodes()) },
	}
	asParts = form{
		func(base roll.Roll) roll.Bases { return roll.Bases{Parts: partsOf(base)} },
		func(in *wire.Reader, base roll.Roll) (roll.Roll, error) { return roll.Read(in, partsOf(base), nil) },
	}
	asBoth = form{
		func(base roll.Roll) roll.Bases {
			return roll.Bases{Parts: partsOf(base[:len(base)/4]), Last: halves(base.Nodes())}
		},
		func(in *wire.Reader, base roll.Roll) (roll.Roll, error) {
			return roll.Read(in, partsOf(base[:len(base)/4]), base.Nodes())
		},
	}
	forms = []form{asLast, asParts, asBoth}
)

func TestARollIsReadAsWrittenOrRefusedWhateverTheReadersBase(t *testing.T) {
	refused := 0
	for seed := range uint64(15_000) {
		f, r := forms[seed%3], rand.New(rand.NewPCG(seed, 7))
		keys := universe(r, 1<<r.IntN(8))
		base := someOf(r, keys)
		sent := changed(r, base[r.IntN(len(base)/2+1):len(base)-r.IntN(len(base)/2+1)], keys, 1<<r.IntN(5))
		encoded := append(sent.Append(nil, f.bases(base)), 42)
		for i, theirs := range []roll.Roll{base, nil, changed(r, base, keys, 3), someOf(r, keys)} {
			was, in := slices.Clone(theirs), wire.NewReader(encoded)
			got, err := f.read(in, theirs)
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
	if refused < 3000 {
		t.Errorf("only %d wrong bases were refused", refused)
	}
}

func TestAFewChangesTakeAFewBytes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 8))
	base := roll.Of(universe(r, 5000)...).Nodes()
	sent := base[100:4000].Minus(roll.Of(base[200], base[3000])).Plus(roll.Of(base[500] + 2))
	if size, whole := len(sent.Append(nil, asLast.bases(base))), len(sent.Append(nil, roll.Bases{})); size > 40 || whole > 9*len(sent) {
		t.Errorf("%d keys take %d bytes whole, and %d as three changes", len(sent), whole, size)
	}
}

// The least possible are 0.92, 0.31 and 49.2 bits.
func TestBitsForEachNode(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 11))
	var keys, stalled, restarted []roll.Key
	for range 40_000 {
		k := roll.Key(r.Uint64() &^ 1)
		if keys = append(keys, k); r.IntN(3) > 0 {
			stalled = append(stalled, k)
		}
		if draw := r.IntN(200); draw < 4 {
			restarted = append(restarted, k|1)
		} else if draw >= 9 {
			restarted = append(restarted, k)
		}
	}
	all := roll.Of(keys...)
	for name, c := range map[string]struct {
		sent, base roll.Roll
		most       float64
	}{"a third is absent": {roll.Of(stalled...), all, 1.2}, "a few are absent or idle": {roll.Of(restarted...), all, 0.5}, "no base": {all, nil, 51}} {
		if bits := 8 * float64(len(c.sent.Append(nil, asLast.bases(c.base)))) / float64(len(all)); bits > c.most {
			t.Errorf("%s: %.2f bits", name, bits)
		} else {
			t.Logf("%s: %.2f bits", name, bits)
		}
	}
}

func TestARollThatIsCutShortIsRefused(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 9))
	keys := universe(r, 40)
	base := roll.Of(keys[:30]...)
	for _, against := range []roll.Roll{nil, base} {
		encoded := changed(r, base, keys, 6).Append(nil, asBoth.bases(against))
		for size := range encoded {
			if _, err := asBoth.read(wire.NewReader(encoded[:size]), against); !errors.Is(err, wire.ErrMalformed) {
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
		f.Add(changed(r, base, keys, 6).Append(nil, asBoth.bases(base)))
		f.Add(someOf(r, keys).Append(nil, roll.Bases{}))
	}
	f.Add([]byte{4, 5, 0})
	f.Add([]byte{4, 5, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, b []byte) {
		got, err := asBoth.read(wire.NewReader(b), base)
		if err == nil && (!slices.Equal(got, roll.Of(got...)) || len(got) > 2*len(base)+4*len(b)) {
			t.Errorf("read %x", got)
		}
	})
}
