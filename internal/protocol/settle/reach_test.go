package settle

import (
	"testing"
	"time"
)

func TestTheHistoryReachesAboutAsFarAsTheNodeSays(t *testing.T) {
	f := newFleet(t, 36, 3)
	first := f.nodes[0]
	var hours []int64
	writeHours := func(n int) {
		for range n {
			f.skip(time.Hour - f.now.Wall%time.Hour)
			hours = append(hours, int64(f.now.Wall/time.Second))
			f.busyMinutes(1, 100, func() {})
			f.run(time.Minute)
		}
	}
	writeHours(3)
	for ceiling, want := range map[int64]time.Duration{1: 0, 1 << 40: HistoryFor} {
		if first.store.Ceiling = ceiling; first.service.Reach() != want {
			t.Errorf("with a ceiling of %d it reaches %v", ceiling, first.service.Reach())
		}
	}
	for _, n := range f.nodes {
		n.store.Ceiling = 100_000
	}
	said := int(first.service.Reach() / time.Hour)
	writeHours(2 * said)
	kept := 0
	for _, hour := range hours {
		if len(first.window(hour, hour+Hour.Seconds())) == 300 {
			kept++
		}
	}
	if t.Logf("it says %d hours, and keeps %d", said, kept); said < 5 || kept < said*4/5 || kept > said*3/2 {
		t.Fail()
	}
}
