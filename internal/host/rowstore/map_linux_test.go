package rowstore

import (
	"os"
	"strings"
	"testing"

	"go.etcd.io/bbolt"

	"peerstat/internal/testtool/known"
)

// This shows the cause. The effect needs a device that hangs: Go cannot collect garbage while a thread stands in a page fault.
func TestRowsAreReadBySystemCalls(t *testing.T) {
	known.Bug(t, "A disk that hangs under a read of cold rows stops its agent", "is read through a map", func(t *testing.T) {
		s, _ := open(t, t.TempDir())
		row := rowOf(1, 0, 1, 100)
		s.Put(row)
		must(t, s.Sync())
		must(t, s.files.use(nameOf(row.Key), func(*bbolt.DB) error {
			maps, err := os.ReadFile("/proc/self/maps")
			if strings.Contains(string(maps), nameOf(row.Key)) {
				t.Error("the file is read through a map")
			}
			return err
		}))
	})
}
