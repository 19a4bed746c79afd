package statsd

import (
	"hash/maphash"
	"math"
	"math/rand/v2"
)

// maxDebts is how many series' fractions are carried.
const maxDebts = 200_000

// rounder makes whole numbers of sampled counts and weights.
type rounder struct {
	random *rand.Rand
	seed   maphash.Seed
	// debts has what rounding owes to each series, between -1 and 1, by the hash of its identity.
	debts map[uint64]float64
	// epoch is that of the present line, and forgotIn the last in which there was no room, and the debts were forgotten.
	epoch, forgotIn int64
	// isInexact is set by a rounding in that epoch, for the caller to clear.
	isInexact bool
}

func newRounder(seed uint64) rounder {
	return rounder{random: rand.New(rand.NewPCG(seed, 0)), seed: maphash.MakeSeed(), debts: map[uint64]float64{}, forgotIn: math.MinInt64}
}

// round rounds x up or down at random, leaning toward repaying the series' debt. The debt keeps its
// total within 1 of the true one. The chance keeps weights from falling in step with periodic values.
func (r *rounder) round(x float64, s *series) uint64 {
	whole, fraction := math.Modf(x)
	if fraction == 0 {
		return uint64(whole)
	}
	if s.hash == 0 {
		s.hash = maphash.Comparable(r.seed, s.identity)
	}
	debt, known := r.debts[s.hash]
	if !known && len(r.debts) == maxDebts {
		clear(r.debts)
		r.forgotIn = r.epoch
	}
	if debt += fraction; r.random.Float64() < debt {
		debt--
		whole++
	}
	r.debts[s.hash], r.isInexact = debt, r.forgotIn == r.epoch
	return uint64(whole)
}
