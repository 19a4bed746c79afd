package roster

import (
	"testing"

	"peerstat/internal/testtool/known"
)

// The region's stops begin with b, in another block. One newcomer takes its place, and the other came before d stopped.
func TestANewcomerToALargeRegionDoesNotTakeOverFromALaterStop(t *testing.T) {
	known.Bug(t, "In a region of over 1,024 nodes, a newcomer can hide a later stop", `0 have departed`, func(t *testing.T) {
		first, second := tell(t, "ab"), tell(t, "cd")
		stopsBegan := first.closeOf(first.epoch - 1)
		first.say('b', stopped).pass(1, "ab").pass(11, "a")
		second.pass(1, "cd").say('x', up).say('y', up).pass(3, "cdxy").say('d', stopped).pass(1, "cdxy").pass(7, "cxy")
		region := first.tally(first.epoch, stopsBegan).plus(second.tally(second.epoch, stopsBegan)).net()
		if region.expected != 4 || region.departed+region.replaced != 2 {
			known.Errorf(t, "the region has %+v", region)
		}
		if region.departed != 1 {
			t.Errorf("%d have departed, and %d been replaced", region.departed, region.replaced)
		}
	})
}
