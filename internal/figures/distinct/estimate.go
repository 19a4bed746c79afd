package distinct

import "math"

const (
	// StandardError is that of a large set's estimate, as a share of the truth: 1.04 over the root of the registers.
	StandardError = 0.0082
	// deviations is how many of those an estimate's bounds allow, and risk is about the chance of more.
	deviations, risk = 5, 5e-7
	// keySpace is one over the chance that two members have the same key. They have the same number of zeros one time in three.
	keySpace = 3 << (precision + restBits)
)

// Estimate is a number of different members.
type Estimate struct {
	Value uint64
	// Error is the standard error of Value, as a share of the truth.
	Error float64
	// Low and High bracket the truth for all but about one in a million sets, unless members are chosen for their hashes.
	Low, High uint64
}

// Estimate returns how many members the sketch stands for. For a large one that takes about half a millisecond.
func (s Sketch) Estimate() Estimate {
	if s.dense {
		const margin = deviations * StandardError
		n := float64(min(s.unpack().Estimate(), math.MaxInt64))
		return Estimate{max(uint64(n), MaxListed+1), StandardError, max(uint64(n/(1+margin)), MaxListed+1), max(uint64(math.Ceil(n/(1-margin))), MaxListed+1)}
	}
	// The keys fall short by the members that share one, whose number is about Poisson.
	n := uint64(s.listed())
	e, mean := Estimate{Value: n, Low: n, High: n}, float64(n*(n+1))/2/keySpace
	for chance := mean; chance > risk; chance *= mean / float64(e.High-n+1) {
		e.High, e.Error = e.High+1, listedError
	}
	return e
}

// listedError is the root of one over twice the keySpace.
const listedError = 0.00005

// AtMost returns the estimate for a set that is known to have no more than n members.
func (e Estimate) AtMost(n uint64) Estimate {
	e.Value, e.Low, e.High = min(e.Value, n), min(e.Low, n), min(e.High, n)
	if e.Low == e.High {
		e.Error = 0
	}
	return e
}
