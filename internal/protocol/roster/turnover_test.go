package roster

import "testing"

// The region's stops begin with b, in another shard. One newcomer takes its place, and the other came before d stopped.
func TestANewcomerToALargeRegionDoesNotTakeOverFromALaterStop(t *testing.T) {
	first, second := tell(t, "ab"), tell(t, "cd")
	stopsBegan := first.closeOf(first.epoch - 1)
	first.say('b', stopped).pass(1, "ab").pass(11, "a")
	second.pass(1, "cd").say('x', up).say('y', up).pass(3, "cdxy").say('d', stopped).pass(1, "cdxy").pass(7, "cxy")
	region := first.tally(first.epoch, stopsBegan).plus(second.tally(second.epoch, stopsBegan)).net()
	if region.expected != 4 || region.departed != 1 || region.replaced != 1 {
		t.Errorf("the region has %+v", region)
	}
}

func TestALongTurnoverKeepsItsNodesInFewChanges(t *testing.T) {
	var changes []change
	for age := range 300 {
		changes = append(changes, change{2*age + 1, departure, 2}, change{2 * age, arrival, 1})
	}
	all := turnoverOf(changes)
	if departed, stopped := all.pair(); departed != 300 || stopped != 0 || len(all.changes()) > maxChanges+2 {
		t.Errorf("%d changes replace %d departed nodes, and %d stopped", len(all.changes()), departed, stopped)
	}
}
