package growth

import (
	"encoding/binary"
	"testing"
	"testing/quick"

	"github.com/cespare/xxhash/v2"
)

func TestMixIsTheHashThatSavedTotalsGoBy(t *testing.T) {
	released := func(a, b uint64) uint64 {
		return xxhash.Sum64(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, a), b))
	}
	if err := quick.CheckEqual(Mix, released, nil); err != nil {
		t.Error(err)
	}
}
