package agent

import (
	"testing"
	"time"
)

func TestLatenessIsTheWorstOfTheLastMinute(t *testing.T) {
	var l lateness
	start := time.Now()
	l.note(start, 2*time.Second)
	for second := 1; second < 200; second++ {
		now := start.Add(time.Duration(second) * time.Second)
		l.note(now, time.Millisecond)
		want := time.Millisecond
		if second < 60 {
			want = 2 * time.Second
		}
		if got := l.worst(now); got != want {
			t.Fatalf("after %d s the lateness is %v; want %v", second, got, want)
		}
	}
	if got := l.worst(start.Add(time.Hour)); got != 0 {
		t.Errorf("after an idle hour the lateness is %v", got)
	}
}
