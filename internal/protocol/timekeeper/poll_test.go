package timekeeper

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
)

func TestClocksThatAreAsWrongDoNotOverturnAVerdict(t *testing.T) {
	reply := func(name string, ahead time.Duration, vouched bool) (w link.Welcome) {
		w.From.ID, w.Ahead, w.Vouched = ident.Of("fra", name), ahead, vouched
		return w
	}
	for name, c := range map[string]struct {
		later link.Welcome
		wrong bool
	}{
		"a peer on the same machine agrees": {reply("mate", 0, false), true},
		"a vouched peer agrees":             {reply("other", 0, true), false},
		"the same peer takes it back":       {reply("right", 0, false), false},
	} {
		var k evidence
		k.welcomed(clock.Time{}, reply("right", -2*time.Second, true))
		if k.off = k.wrong(0, false); !k.off {
			t.Fatal("a vouched peer is not believed")
		}
		const later = 2 * witnessLasts
		if k.welcomed(clock.Time{Mono: later}, c.later); k.wrong(later, false) != c.wrong {
			t.Errorf("%s: the clock is taken to be wrong: %v", name, !c.wrong)
		}
	}
}
