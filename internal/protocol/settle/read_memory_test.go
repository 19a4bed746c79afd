package settle

import (
	"runtime"
	"testing"
	"weak"

	"peerstat/internal/base/clock"
)

func TestAResultThatIsNoLongerSharedIsFreedThoughItsReadIsStillHeld(t *testing.T) {
	s := &Service{Host: Host{Now: new(clock.Time)}}
	var bodies []weak.Pointer[byte]
	var held []*read // as by their timers
	for range 4 {
		r := &read{waiters: []func([]Row, error){func([]Row, error) {}}}
		s.reads.open, held = append(s.reads.open, r), append(held, r)
		body := make([]byte, maxSharedBytes/2)
		bodies = append(bodies, weak.Make(&body[0]))
		s.finish(r, []Row{{Body: body}}, nil)
	}
	s.expireReads()
	runtime.GC()
	for i, body := range bodies {
		if isKept, want := body.Value() != nil, i >= 2; isKept != want {
			t.Errorf("result %d of 4, of which two fit: kept is %t, want %t", i+1, isKept, want)
		}
	}
	runtime.KeepAlive(held)
	runtime.KeepAlive(s)
}
