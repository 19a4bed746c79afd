package rowstore

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/settle"
)

const labelBytes = 100 << 10

// labelledRow has one of some sets of labels, and a few figures of its own.
func labelledRow(node, minute int, weight uint64, labels int) settle.Row {
	row := rowOf(node, minute, weight, 100)
	row.Body = slices.Concat(rowOf(200+labels, 0, 0, labelBytes).Body, row.Body)
	return row
}

func bytesIn(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(_ string, file fs.DirEntry, _ error) error {
		if info, err := file.Info(); err == nil && !file.IsDir() {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}

func packsIn(dir string) []string {
	names, _ := filepath.Glob(filepath.Join(dir, packsFolder, "*"+packSuffix))
	return names
}

// packed returns a store that has been told to pack the rows that it was given, and has done so.
func packed(t *testing.T, dir string, ceiling int64, rows ...settle.Row) (*Store, *reports) {
	r, keys := new(reports), []settle.Key{}
	s := Open(dir, ceiling, r.take)
	t.Cleanup(func() { s.Close() })
	for _, row := range rows {
		s.Put(row)
		keys = append(keys, row.Key)
	}
	must(t, s.Sync())
	if len(packsIn(dir)) > 0 {
		t.Fatal("it has packed rows unasked")
	}
	for s.Pack(keys) {
		time.Sleep(10 * time.Millisecond)
	}
	must(t, s.Sync())
	return s, r
}

func TestAnHourOfLargeMinutesFitsOnceTheyArePacked(t *testing.T) {
	const ceiling = 8 * labelBytes
	dir, rows := t.TempDir(), []settle.Row{}
	for minute := range 60 {
		rows = append(rows, labelledRow(0, minute, 1, minute%2))
	}
	s, _ := packed(t, dir, ceiling, rows[:8]...)
	for _, row := range rows[8:] {
		s.Put(row)
	}
	must(t, s.Close())
	next := Open(dir, ceiling, func(error) {})
	defer next.Close()
	if s.Excess() > 0 || next.Excess() != s.Excess() || bytesIn(dir) > ceiling+s.Excess() {
		t.Errorf("it is %d bytes over its ceiling, and %d after a restart, with %d on disk", s.Excess(), next.Excess(), bytesIn(dir))
	}
	for _, row := range rows {
		if !has(next, row) || next.Size(row.Key) < labelBytes {
			t.Fatalf("%+v is lost, or has the size %d", row.Key, next.Size(row.Key))
		}
	}
	hour, later := labelledRow(0, 0, 1, 0), labelledRow(0, 120, 1, 0)
	hour.Span = settle.Hour
	next.Put(hour)
	next.Put(later)
	must(t, next.Sync())
	for _, row := range []settle.Row{hour, later} {
		if _, err := next.files.get(row.Key); err != nil {
			t.Errorf("be262857 would not find %+v: %v", row.Key, err)
		}
	}
}

func TestPackedRowsAgreeWithAMapThroughCrashes(t *testing.T) {
	dir, r, want := t.TempDir(), rand.New(rand.NewPCG(3, 3)), map[settle.Key]settle.Row{}
	anchor := labelledRow(9, 0, 1, 0) // It keeps the store packing.
	s, _ := packed(t, dir, 0, anchor)
	want[anchor.Key] = anchor
	for i := range 190 {
		row := labelledRow(r.IntN(3), r.IntN(3), uint64(1+r.IntN(200)), r.IntN(3))
		switch r.IntN(6) {
		case 0:
			row.Body = row.Body[labelBytes:]
		case 1:
			row.Body = slices.Concat(row.Body, labelledRow(0, 0, 0, r.IntN(5)).Body)
		case 2:
			row.Body = slices.Concat(row.Body, rowOf(r.IntN(2), 0, 0, labelBytes/5).Body)
		}
		if r.IntN(4) == 0 {
			s.Delete(row.Key)
			delete(want, row.Key)
		} else {
			s.Put(row)
			want[row.Key] = row
		}
		if i%3 == 0 && !s.Save(nil) {
			t.Fatal("it cannot save")
		}
		if i%60 == 0 {
			excess := s.Excess()
			s.writing.Lock()
			s.mu.Lock()
			s.closed = true
			s.mu.Unlock()
			s.writing.Unlock()
			s, _ = open(t, dir)
			if all := maps.Collect(s.All()); !maps.EqualFunc(all, want, func(weight uint64, row settle.Row) bool { return weight == row.Weight }) || s.Excess() != excess {
				t.Fatalf("%d rows of %d came back, taking %d bytes for %d", len(all), len(want), s.Excess(), excess)
			}
		}
		for _, row := range want {
			if !has(s, row) {
				t.Fatalf("step %d gets another row than was put", i)
			}
		}
	}
	for key := range want {
		s.Delete(key)
	}
	if must(t, s.Sync()); s.Excess() != 0 || bytesIn(dir) > 0 {
		t.Errorf("with no rows it counts %d bytes, and has %d", s.Excess(), bytesIn(dir))
	}
}

func TestADamagedBaseLosesOnlyTheRowsThatNeedIt(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"deleted":     os.Remove,
		"overwritten": func(path string) error { return os.WriteFile(path, rowOf(0, 0, 0, labelBytes).Body, 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			dir, base, patch, other := t.TempDir(), labelledRow(0, 0, 1, 0), labelledRow(0, 1, 1, 0), labelledRow(0, 2, 1, 1)
			s, reported := packed(t, dir, 0, base, patch, other)
			s.packs.reading.Lock()
			clear(s.packs.cached)
			s.packs.reading.Unlock()
			must(t, damage(filepath.Join(dir, packsFolder, s.labels[base.Key].pack.name())))
			if _, err := s.Get(patch.Key); !errors.Is(err, settle.ErrNoRow) || !reported.has(ErrDamaged) || !has(s, other) {
				t.Errorf("a row that needs it gives %v, or the damage is not reported, or another is lost", err)
			}
			s.Put(patch)
			must(t, s.Close())
			if next, _ := open(t, dir); !has(next, patch) || !has(next, other) {
				t.Error("a row that was sent again, or one that had no need of it, is lost")
			}
		})
	}
}

func TestAfterARollbackTheHeavierCopyStands(t *testing.T) {
	dir, aside := t.TempDir(), filepath.Join(t.TempDir(), packsFolder)
	s, _ := packed(t, dir, 0, labelledRow(0, 0, 5, 0), labelledRow(0, 1, 5, 0), labelledRow(0, 2, 5, 0))
	must(t, s.Close())
	must(t, os.Rename(filepath.Join(dir, packsFolder), aside))
	earlier, _ := open(t, dir)
	earlier.Put(labelledRow(0, 0, 6, 0))
	earlier.Put(labelledRow(0, 1, 4, 0))
	must(t, earlier.Close())
	must(t, os.Rename(aside, filepath.Join(dir, packsFolder)))
	s, _ = open(t, dir)
	all := maps.Collect(s.All())
	for minute, weight := range []uint64{6, 5, 5} {
		if row := labelledRow(0, minute, weight, 0); !has(s, row) || all[row.Key] != weight {
			t.Errorf("minute %d does not weigh %d", minute, weight)
		}
	}
}

func TestAPackedRowsBriefIsReadWithoutItsBase(t *testing.T) {
	dir, row := t.TempDir(), labelledRow(0, 1, 1, 0)
	row.Body = settle.JoinBrief([]byte("brief"), row.Body)
	base := labelledRow(0, 0, 1, 0)
	s, _ := packed(t, dir, 0, base, row)
	must(t, os.Remove(filepath.Join(dir, packsFolder, s.labels[base.Key].pack.name())))
	if brief, _ := settle.CutBrief(s.Peek(row.Key, 100).Body); string(brief) != "brief" {
		t.Errorf("its brief is %q", brief)
	}
}

func TestAStoreThatCannotPackLeavesItToEviction(t *testing.T) {
	dir, row := t.TempDir(), labelledRow(0, 0, 1, 0)
	must(t, os.WriteFile(filepath.Join(dir, packsFolder), nil, 0o600))
	if s, _ := packed(t, dir, 0, row); !has(s, row) {
		t.Error("the row is lost")
	}
}

func TestReadersFindEveryRowWhileItIsPackedAndReplaced(t *testing.T) {
	dir, row := t.TempDir(), labelledRow(0, 0, 1, 0)
	s, _ := open(t, dir)
	s.Put(row)
	must(t, s.Sync())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for s.Pack([]settle.Key{row.Key}) {
			time.Sleep(time.Millisecond)
		}
		for weight := range uint64(30) {
			s.Put(labelledRow(0, 0, 2+weight, int(weight)))
			s.Save(nil)
		}
	}()
	for {
		if _, err := s.Get(row.Key); err != nil {
			t.Error(err)
		}
		select {
		case <-done:
			return
		default:
		}
	}
}

func TestALargeRowIsWrittenWithoutItsNeighbours(t *testing.T) {
	s, _ := open(t, t.TempDir())
	for i := range 40 {
		s.Put(rowOf(i%8, i/8%3, uint64(1+i), 100+i%4*labelBytes))
		must(t, s.Sync())
	}
	must(t, s.files.read(nameOf(rowOf(0, 0, 1, 0).Key), func(last *snapshot) error {
		return last.walk(bodies, func(p *page) error {
			if large := slices.DeleteFunc(slices.Clone(p.items), func(it item) bool { return it.size < labelBytes }); len(large) > 1 {
				t.Errorf("a leaf has %d large rows", len(large))
			}
			return nil
		})
	}))
}
