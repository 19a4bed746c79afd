package load

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
)

// epochWith plays an epoch with the node's own timers and a reply from each peer, and returns the verdict.
func (m *Meter) epochWith(timers []time.Duration, peers ...time.Duration) bool {
	m.now.Mono += m.epoch
	for _, late := range timers {
		m.NoteTimer(late)
	}
	for i, theirs := range peers {
		m.NotePeerTimer(ident.ID{Node: uint64(i)}, theirs)
	}
	return m.JudgeOutlier()
}

func always(late time.Duration) []time.Duration { return []time.Duration{late, late, late} }

func TestOnlyANodeThatIsFarLaterThanHealthyPeersIsAnOutlier(t *testing.T) {
	for name, c := range map[string]struct {
		timers, peers []time.Duration
		want          bool
	}{
		"a slow host":                 {always(600 * ms), []time.Duration{100 * ms, 0}, true},
		"half of the peers share it":  {always(600 * ms), []time.Duration{100 * ms, 700 * ms, 50 * ms, 900 * ms}, true},
		"equally busy hosts":          {always(300 * ms), always(150 * ms), false},
		"a parent on saturated hosts": {always(maxDelay), always(400 * ms), false},
		"few peers are healthy":       {always(time.Second), append(append(always(time.Second), always(time.Second)...), 0, 0), false},
		"one peer":                    {always(time.Second), []time.Duration{0}, false},
		"one pause":                   {[]time.Duration{0, 3 * time.Second, 0}, always(0), false},
	} {
		if got := New(new(clock.Time), 10*time.Second).epochWith(c.timers, c.peers...); got != c.want {
			t.Errorf("%s: an outlier: %t", name, got)
		}
	}
}

func TestAnOutlierStaysOneUntilItsHostHasRecovered(t *testing.T) {
	m := New(new(clock.Time), 10*time.Second)
	m.epochWith(always(time.Second), always(50*ms)...)
	for epoch := range 2 * outlierLasts {
		if !m.epochWith(always(200*ms), always(50*ms)...) {
			t.Fatalf("with less work it came back after %d epochs", epoch)
		}
	}
	epochs := 0
	for epochs <= outlierLasts && m.epochWith(always(50*ms), always(50*ms)...) {
		epochs++
	}
	if epochs != outlierLasts {
		t.Errorf("on time it stayed one for %d epochs", epochs)
	}
}
