package load

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
)

const ms = time.Millisecond

func TestRepliesThatAreSteadilyLateShowNoQueue(t *testing.T) {
	for growth, want := range map[time.Duration]bool{0: false, 40 * ms: true} {
		m := New(new(clock.Time), 10*time.Second)
		for i := range 6 {
			m.now.Mono += 100 * ms
			m.NoteReply(ident.ID{Node: uint64(i)}, time.Second+time.Duration(i)*growth)
		}
		if got := m.BehindQueue(); got != want {
			t.Errorf("each reply is %v later than the last, and it sees a queue: %v", growth, got)
		}
	}
}

func TestOnlyASecondPauseMeansThatANodeKeepsPausing(t *testing.T) {
	m := New(new(clock.Time), 10*time.Second)
	for i, c := range []struct {
		late    time.Duration
		want    Pause
		pausing bool
	}{
		{lateBy - 1, Pause{Longest: lateBy - 1}, false},
		{lateBy, Pause{Woke: true, Longest: lateBy}, false},
		{stallAfter, Pause{Woke: true, Stalled: true, Longest: stallAfter}, true},
		{0, Pause{}, true},
		{pausingFor, Pause{Woke: true, Stalled: true, Longest: pausingFor}, false},
	} {
		due := m.now.Mono
		m.now.Mono += c.late
		m.NoteDue(due)
		m.NotePulse(m.now.Mono)
		if got := m.TakePause(); got != c.want || m.KeepsPausing() != c.pausing {
			t.Errorf("run %d: %+v, and it keeps pausing: %t", i, got, m.KeepsPausing())
		}
	}
}
