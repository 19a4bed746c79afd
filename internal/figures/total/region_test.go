package total_test

import (
	"testing"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/total"
)

func TestALaterReleasesCountsInARowArePassedOver(t *testing.T) {
	const counted, idle, later = 5, 2, 1 << 20
	b := wire.AppendBytes(nil, "fra")
	for _, n := range []int{counted<<2 | 2, 1 | later, idle, 300} {
		b = wire.AppendInt(b, n)
	}
	r := wire.NewReader(b)
	if got := total.ReadRegion(r); got != (total.Region{Name: "fra", Counted: counted, Expected: counted, Idle: idle}) || r.Err() != nil || r.Len() != 0 {
		t.Errorf("%+v, %v, and %d bytes are left", got, r.Err(), r.Len())
	}
}
