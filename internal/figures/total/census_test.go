package total

import (
	"slices"
	"testing"

	"peerstat/internal/base/wire"
)

func TestTheUnlistedRegionsInATotalOfe10c37fdAreRead(t *testing.T) {
	released := []byte{1, 1, 0, 1, 0, 9, 13, 0, 0, 0, 0, 0, 0, 0, 0, 0, 4, 3, 2, 1}
	want := []Count{{Name: Rest, Expected: 9, Others: Others{Regions: 4, Short: 3, Missing: 2, Cut: 1}}}
	if got := readCountList(wire.NewReader(released), nil, true); !slices.Equal(got, want) {
		t.Errorf("they are read as %+v", got)
	}
}
