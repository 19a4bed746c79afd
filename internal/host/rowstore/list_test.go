package rowstore

import (
	"maps"
	"os"
	"path/filepath"
	"testing"
)

func TestAFileThatCannotBeReadAtAStartIsReadLater(t *testing.T) {
	filed, journaled := rowOf(1, 0, 2, 10), rowOf(2, 120, 2, 10)
	for _, name := range []string{nameOf(filed.Key), journalName} {
		dir := t.TempDir()
		s, _ := open(t, dir)
		s.Put(filed)
		must(t, s.Sync())
		s.Put(journaled)
		s.Save(nil)
		dir = copyOf(t, dir)
		path, aside := filepath.Join(dir, name), filepath.Join(t.TempDir(), name)
		must(t, os.Rename(path, aside))
		must(t, os.Symlink(path, path)) // Nobody can open a loop.

		s, _ = open(t, dir)
		s.due = true // so that no timer writes
		all := maps.Collect(s.All())
		if _ = s.Sync(); s.IsListed() || len(all) != 1 {
			t.Errorf("without %s, the store passes for whole with %v", name, all)
		}
		if _, err := os.Lstat(path); err != nil {
			t.Errorf("the file was deleted unread: %v", err)
		}
		if name == journalName {
			s.Put(rowOf(2, 120, 1, 10))
		} else {
			s.Put(rowOf(1, 0, 1, 10))
		}
		must(t, os.Rename(aside, path))
		must(t, s.Sync())
		if maps.Insert(all, s.All()); !s.IsListed() || len(all) != 2 || !has(s, filed) || !has(s, journaled) {
			t.Errorf("with %s back, it has %v", name, all)
		}
	}
}

func TestAFolderThatCannotBeListedAtAStartIsListedLater(t *testing.T) {
	filed, journaled, dir := rowOf(1, 0, 2, 10), rowOf(2, 120, 2, 10), t.TempDir()
	s, _ := open(t, dir)
	s.Put(filed)
	must(t, s.Sync())
	s.Put(journaled)
	s.Save(nil)
	aside, dir := copyOf(t, dir), filepath.Join(t.TempDir(), "rows")
	must(t, os.Symlink(dir, dir))

	s, _ = open(t, dir)
	s.due = true // so that no timer writes
	s.Put(rowOf(1, 0, 1, 10))
	s.Put(rowOf(2, 120, 1, 10))
	if s.Sync() == nil || s.IsListed() {
		t.Error("the store passes for whole")
	}
	must(t, os.Remove(dir))
	must(t, os.Rename(aside, dir))
	must(t, s.Sync())
	if all := maps.Collect(s.All()); !s.IsListed() || len(all) != 2 || !has(s, filed) || !has(s, journaled) {
		t.Errorf("with the folder back, it has %v", all)
	}
}
