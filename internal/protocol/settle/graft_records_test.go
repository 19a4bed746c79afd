package settle

import (
	"testing"
	"time"
)

// Every keeper that is new to a group says that it may have heavier sums, and none has.
func TestNoRecordOfAGraftStaysOnceNothingIsLeftToDo(t *testing.T) {
	f, most := newFleet(t, 1, 3, 4, 4), 0
	records := func() (n int) {
		for _, node := range f.up() {
			for _, g := range node.service.grafts.of {
				if g.held == 0 {
					n++
				}
			}
		}
		return n
	}
	for _, old := range f.up() {
		f.add(old.ID.Region)
		f.stop(old)
		for range 3 {
			f.epoch()
			most = max(most, records())
		}
	}
	f.run(10 * time.Minute)
	if left := records(); most == 0 || left > 0 {
		t.Errorf("there were %d records, and %d are left", most, left)
	}
}
