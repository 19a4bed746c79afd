package rowstore

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/bbolt"

	"peerstat/internal/protocol/settle"
)

// Go cannot collect garbage while a thread stands in a page fault, so a disk that hung under a map would stop the agent.
func TestRowsAreReadBySystemCalls(t *testing.T) {
	s, _ := open(t, t.TempDir())
	row := rowOf(1, 0, 1, 100)
	s.Put(row)
	must(t, s.Sync())
	listed := 0
	_, err := s.files.scan([]string{nameOf(row.Key)}, func(settle.Key, uint64, int) {
		listed++
		found := has(s, row)
		mapped, err := os.ReadFile("/proc/self/maps")
		if err != nil {
			t.Skip("this system has no /proc")
		}
		if !found || strings.Contains(string(mapped), s.files.dir) {
			t.Error("the row is missing, or its file is read through a map")
		}
	})
	if must(t, err); listed != 1 {
		t.Errorf("%d rows are listed", listed)
	}
}

// cache is a file, and a copy that has only the pages which have been read.
type cache struct{ file, read []byte }

func (c cache) ReadAt(b []byte, at int64) (int, error) {
	n, err := bytes.NewReader(c.file).ReadAt(b, at)
	size := os.Getpagesize()
	from, to := int(at)/size*size, (int(at)+n+size-1)/size*size
	copy(c.read[from:to], c.file[from:to])
	return n, err
}

// randomEdits puts or deletes a few runs of rows, some of them large.
func randomEdits(r *rand.Rand, step int) []edit {
	var rows []*settle.Row
	for range 1 + r.IntN(4) {
		first, stride, weight := r.IntN(1500), 1+r.IntN(3), uint64(1+step)*uint64(r.IntN(2))
		for i := range 1 << r.IntN(10) {
			row := rowOf(first+i*stride, 0, weight, []int{10, 300, 900, 900, 6000}[r.IntN(5)])
			rows = append(rows, &row)
		}
	}
	return editsOf(rows)
}

// bbolt gets a file in which every page is blank unless it was read ahead. What it writes there must make the real file right.
func TestAWriteTouchesOnlyPagesThatWereReadAhead(t *testing.T) {
	path, r := filepath.Join(t.TempDir(), "a"+suffix), rand.New(rand.NewPCG(3, 3))
	must(t, update(path, 0, nil, 1))
	want, unread, size := map[string]map[string]string{string(weights): {}, string(bodies): {}}, 0, os.Getpagesize()
	for step := range 80 {
		file, err := os.ReadFile(path)
		must(t, err)
		c, edits := cache{file, make([]byte, len(file))}, randomEdits(r, step)
		s, err := readSnapshot(c)
		must(t, err)
		must(t, s.readAhead(edits))
		must(t, os.WriteFile(path, c.read, 0o600))
		must(t, update(path, 0, edits, bbolt.DefaultFillPercent))
		written, err := os.ReadFile(path)
		must(t, err)
		for at := 0; at < len(file); at += size {
			if page := written[at : at+size]; bytes.Equal(page, c.read[at:at+size]) && !bytes.Equal(page, file[at:at+size]) {
				unread += copy(page, file[at:at+size]) / size
			}
		}
		must(t, os.WriteFile(path, written, 0o600))
		for _, e := range edits {
			if want[string(e.bucket)][string(e.key)] = string(e.value); e.deletes() {
				delete(want[string(e.bucket)], string(e.key))
			}
		}
		checkContents(t, written, path, want)
	}
	if unread == 0 {
		t.Error("whole files are read ahead")
	}
}

// checkContents fails unless bbolt finds a file sound, and a snapshot finds the wanted values in it.
func checkContents(t *testing.T, file []byte, path string, want map[string]map[string]string) {
	t.Helper()
	s, err := readSnapshot(bytes.NewReader(file))
	must(t, err)
	for bucket, values := range want {
		found := map[string]string{}
		must(t, s.each([]byte(bucket), func(key, value []byte) error {
			found[string(key)] = string(value)
			return nil
		}))
		if !maps.Equal(found, values) {
			t.Fatalf("%s has other values than were put", bucket)
		}
		root, err := s.bucket([]byte(bucket))
		must(t, err)
		for keys := range slices.Chunk(slices.Sorted(maps.Keys(values)), 20) {
			if value, err := s.get(root, []byte(keys[0])); err != nil || string(value) != values[keys[0]] {
				t.Fatalf("%s lacks %x: %v", bucket, keys[0], err)
			}
		}
	}
	db, err := bbolt.Open(path, 0o600, nil)
	must(t, err)
	defer db.Close()
	must(t, db.View(func(tx *bbolt.Tx) error { return <-tx.Check() }))
	if free, err := s.freePages(); err != nil || free != int64(db.Stats().FreePageN) {
		t.Fatalf("%d pages are free, of bbolt's %d: %v", free, db.Stats().FreePageN, err)
	}
}

func TestABranchThatLeadsToItselfIsDamage(t *testing.T) {
	s, reported := open(t, t.TempDir())
	for node := range 50 {
		s.Put(rowOf(node, 0, 1, 1000))
	}
	must(t, s.Sync())
	path := filesIn(s.files.dir)[0]
	file, err := os.ReadFile(path)
	must(t, err)
	last, err := readSnapshot(bytes.NewReader(file))
	must(t, err)
	root, err := last.bucket(bodies)
	must(t, err)
	_, at, _ := root.Outer()
	copy(file[at+headerSize+8:], root.head[:8])
	must(t, os.WriteFile(path, file, 0o600))
	if has(s, rowOf(0, 0, 1, 1000)) || !reported.has(ErrDamaged) || len(filesIn(s.files.dir)) > 0 {
		t.Error("the damage is not found")
	}
}
