package rowstore

import (
	"os"
	"path/filepath"
	"testing"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/settle"
)

func TestTheRecordOfDroppedRowsIsSavedWithTheirDeletion(t *testing.T) {
	dir, row := t.TempDir(), rowOf(1, 0, 2, 10)
	dropped := settle.ReadDropped(wire.NewReader([]byte{2, 4, 6, 1, 8, 10}))
	s, _ := open(t, dir)
	s.Put(row)
	must(t, s.Sync())
	s.NoteDropped(dropped)
	s.Delete(row.Key)
	s.Save(nil)
	dir = copyOf(t, dir)
	if s, _ = open(t, dir); has(s, row) || !s.Dropped().Equal(dropped) || dropped.Equal(settle.Dropped{}) {
		t.Fatalf("after a crash the record is %+v", s.Dropped())
	}
	must(t, s.Close())

	path := filepath.Join(dir, droppedName)
	must(t, os.Rename(path, path+".away"))
	must(t, os.Mkdir(path, 0o700))
	if s, _ = open(t, dir); s.IsListed() {
		t.Error("a record that cannot be read passes for none")
	}
	must(t, os.Remove(path))
	must(t, os.Rename(path+".away", path))
	if must(t, s.Close()); !s.IsListed() || !s.Dropped().Equal(dropped) {
		t.Errorf("once it can be read, the record is %+v", s.Dropped())
	}

	must(t, os.WriteFile(path, []byte("not a record of dropped rows"), 0o600))
	if s, reports := open(t, dir); !s.IsListed() || !reports.has(ErrDamaged) {
		t.Error("a damaged record must be reported, and keep no rows from use")
	}
}
