package rollcall

import (
	"math/rand/v2"
	"testing"
)

// someRank draws from so few digests that ranks often differ only in their marks. A digest fixes the counts.
func someRank(r *rand.Rand) rank {
	digest := r.Uint64N(40)
	if digest == 0 {
		return rank{}
	}
	of := rand.New(rand.NewPCG(digest, 1))
	return rank{
		counted: of.IntN(8), idle: 1 + of.IntN(2), recounts: of.IntN(3), digest: digest,
		sealed: r.IntN(2) == 0, lost: r.IntN(4) == 0,
	}
}

func TestRanksAreInATotalOrder(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 200_000 {
		a, b, c := someRank(r), someRank(r), someRank(r)
		if a == b && a.beats(b) || a != b && a.beats(b) == b.beats(a) {
			t.Fatalf("%+v and %+v are in no order", a, b)
		}
		if a.beats(b) && b.beats(c) && !a.beats(c) {
			t.Fatalf("%+v, %+v and %+v beat each other in a circle", a, b, c)
		}
	}
}

func TestWhichTotalIsHeavier(t *testing.T) {
	for name, c := range map[string]struct{ heavier, lighter rank }{
		"any and none":                        {rank{idle: 1}, rank{}},
		"more nodes":                          {rank{counted: 101}, rank{counted: 100, idle: 50}},
		"more idle nodes":                     {rank{counted: 100, idle: 1}, rank{counted: 100}},
		"a sealed majority and a late fleet":  {rank{counted: 51, sealed: true}, rank{counted: 100}},
		"the fleet and a sealed minority":     {rank{counted: 100}, rank{counted: 49, sealed: true}},
		"a recount that lacks a few":          {rank{counted: 990, recounts: 1}, rank{counted: 1000, lost: true}},
		"a lost total and a recount of half":  {rank{counted: 1000, lost: true}, rank{counted: 500, recounts: 1}},
		"the fleet and a twentieth recounted": {rank{counted: 19}, rank{counted: 1, recounts: maxRecount}},
	} {
		// The digest, which only breaks ties, favours the lighter.
		c.heavier.digest = 1
		if c.lighter.present() > 0 {
			c.lighter.digest = 3
		}
		if !c.heavier.beats(c.lighter) || c.lighter.beats(c.heavier) {
			t.Errorf("%s: %+v does not beat %+v", name, c.heavier, c.lighter)
		}
	}
}

func TestAddingNodesAlwaysMakesATotalHeavier(t *testing.T) {
	for _, a := range []rank{{}, {sealed: true}, {recounts: 1}, {recounts: maxRecount, sealed: true}} {
		for a.counted = 1; a.counted < 8*recountDrop; a.counted++ {
			more := a
			more.counted++
			if !more.beats(a) {
				t.Fatalf("%+v does not beat %+v", more, a)
			}
		}
	}
}
