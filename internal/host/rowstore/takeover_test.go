package rowstore

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAStoreKnowsWhetherAnEarlierReleaseHasWrittenToIt(t *testing.T) {
	dir := t.TempDir()
	s, _ := open(t, dir)
	s.TakeOver()
	for i, save := range []func(){func() { s.Save(nil) }, func() { must(t, s.Sync()) }, func() { must(t, s.Close()) }} {
		s.Put(rowOf(i, 0, 2, 10))
		save()
		if next, _ := open(t, copyOf(t, dir)); next.TakeOver() {
			t.Errorf("after write %d, the store's own folder passes for an earlier release's", i)
		}
	}
	must(t, os.Remove(filepath.Join(dir, journalName))) // as the first write of any earlier release does
	s, _ = open(t, dir)
	must(t, s.Close())
	if s, _ = open(t, dir); !s.TakeOver() || s.TakeOver() {
		t.Error("a folder must be taken over just once, by the first process that asks")
	}
}
