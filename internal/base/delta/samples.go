package delta

import "slices"

// One place in 2^sampleBits is sampled.
const sampleBits = 10

// Samples are hashes of some of the places in a body, chosen by their content. So two bodies have about the same share of samples
// in common as of runs, which tells a good base without reading it.
type Samples []uint32

// Sample returns a body's.
func Sample(body []byte) (s Samples) {
	for at := 0; at+keyBytes <= len(body); at++ {
		if hash := hashAt(body, at); hash>>(64-sampleBits) == 0 && !slices.Contains(s[max(len(s)-8, 0):], uint32(hash>>16)) {
			s = append(s, uint32(hash>>16))
		}
	}
	slices.Sort(s)
	return slices.Clone(slices.Compact(s))
}

// Minus returns those that a base lacks.
func (s Samples) Minus(base Samples) (rest Samples) {
	for _, hash := range s {
		for len(base) > 0 && base[0] < hash {
			base = base[1:]
		}
		if len(base) == 0 || base[0] != hash {
			rest = append(rest, hash)
		}
	}
	return rest
}
