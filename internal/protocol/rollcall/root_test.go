package rollcall

import (
	"testing"
	"time"
)

// A lost total's roll is forgotten, so every part is pending when a seal makes that total good again.
func TestAShardThatIsLostAndThenSealedIsNotAddedToItself(t *testing.T) {
	f := settled(t, 7, 2*time.Second)
	for _, p := range f.processes {
		if r := p.round(secondEpoch, testLanes[1]); r.isMaker() {
			r.lose()
			r.mark(true, false)
			p.step()
		}
	}
	f.until(f.now.Mono + 3*time.Second)
	f.wantWhole(secondEpoch)
}
