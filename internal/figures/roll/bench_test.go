package roll_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
)

// BenchmarkARegionsRoll times what a root does with a region of 5,000 nodes, of which 2% differ from one roll to the next.
func BenchmarkARegionsRoll(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 2))
	var keys []roll.Key
	for range 5000 {
		keys = append(keys, roll.Key(r.Uint64()&^1))
	}
	all := roll.Of(keys...)
	most := func() roll.Roll { return where(all, func(roll.Key) bool { return r.IntN(50) > 0 }) }
	last, held, in := most(), most(), most()
	bases := roll.Bases{Last: []roll.Roll{last}}
	written := held.Append(nil, bases)
	for name, work := range map[string]func(){
		"Minus": func() { held.Minus(in) },
		"Plus":  func() { held.Plus(in) },
		"Pool": func() {
			pool := held.Pool()
			for part := range slices.Chunk(held, 600) {
				pool.Take(part)
			}
			pool.Left()
		},
		"Append": func() { held.Append(nil, bases) },
		"Read": func() {
			if _, err := roll.Read(wire.NewReader(written), nil, last); err != nil {
				b.Fatal(err)
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}
