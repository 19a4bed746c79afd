package growth

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// Hash returns the hash of a name and a value. The sum of labels' hashes identifies them in any order.
func Hash(name, value string) uint64 { return Mix(xxhash.Sum64String(name), xxhash.Sum64String(value)) }

// Mix returns the hash of two hashes, or of any two numbers, in that order. It is their xxHash, which saved totals go by, without a trip through memory.
func Mix(a, b uint64) uint64 {
	const prime1, prime2, prime3, prime4, prime5 = 11400714785074694791, 14029467366897019727, 1609587929392839161, 9650029242287828579, 2870177450012600261
	h := bits.RotateLeft64((prime5+16)^bits.RotateLeft64(a*prime2, 31)*prime1, 27)*prime1 + prime4
	h = bits.RotateLeft64(h^bits.RotateLeft64(b*prime2, 31)*prime1, 27)*prime1 + prime4
	h = (h ^ h>>33) * prime2
	h = (h ^ h>>29) * prime3
	return h ^ h>>32
}
