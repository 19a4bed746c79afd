package settle

import (
	"testing"

	"peerstat/internal/base/clock"
)

func TestMarksKeepNoMemoryOnceTheyHaveEnded(t *testing.T) {
	s := new(Service)
	s.Now = new(clock.Time)
	key := Key{Source: Source{Level: Region}}
	for key.Start = 0; key.Start < 1000; key.Start++ {
		s.sides.mark(key, followsIn)
	}
	if s.noteSide(); s.sides.memory() == 0 {
		t.Fatal("the marks are gone before their time")
	}
	s.Now.Mono = followsIn
	if s.noteSide(); s.sides.memory() > 0 || len(s.sides.marks) > 0 {
		t.Errorf("%d bytes of marks are left", s.sides.memory())
	}
}
