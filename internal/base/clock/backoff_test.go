package clock

import (
	"math"
	"testing"
	"time"
)

func TestBackoffDoublesUpToItsLongest(t *testing.T) {
	b, wait := Backoff{First: 3, Longest: 25}, time.Duration(0)
	for doublings, want := range []time.Duration{3, 6, 12, 24, 25, 25} {
		if wait = b.Next(wait); wait != want || b.After(doublings) != want {
			t.Errorf("after %d doublings Next gives %d and After %d, want %d", doublings, wait, b.After(doublings), want)
		}
	}
	if fewest, most := b.After(-1), b.After(math.MaxInt); fewest != 3 || most != 25 {
		t.Errorf("it ranges from %d to %d", fewest, most)
	}
}
