package rowstore

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/settle"
)

const start = 1_800_000_000

func rowOf(node, minute int, weight uint64, size int) settle.Row {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(node), byte(minute), byte(weight)}).Read(body)
	key := settle.Key{Source: settle.Source{ID: ident.ID{Node: uint64(node)}}, Period: settle.Period{Start: start + 60*int64(minute), Span: settle.Minute}}
	return settle.Row{Key: key, Weight: weight, Body: body}
}

// reports keeps a store's failures.
type reports struct {
	mu  sync.Mutex
	all error
}

func (r *reports) take(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.all = errors.Join(r.all, err)
}

func (r *reports) has(err error) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Is(r.all, err)
}

func open(t *testing.T, dir string) (*Store, *reports) {
	r := new(reports)
	s := Open(dir, 0, r.take)
	t.Cleanup(func() { s.Close() })
	return s, r
}

func has(s *Store, row settle.Row) bool {
	got, err := s.Get(row.Key)
	return err == nil && got.Key == row.Key && got.Weight == row.Weight && bytes.Equal(got.Body, row.Body)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func filesIn(dir string) []string {
	names, _ := filepath.Glob(filepath.Join(dir, "*"))
	return names
}

func TestItAgreesWithAMapThroughRestarts(t *testing.T) {
	dir, r, want := filepath.Join(t.TempDir(), "rows"), rand.New(rand.NewPCG(1, 1)), map[settle.Key]settle.Row{}
	s, _ := open(t, dir)
	for i := range 3000 {
		switch row := rowOf(r.IntN(5), r.IntN(150), uint64(1+i), r.IntN(300)); {
		case i%500 == 499:
			excess := s.Excess()
			must(t, s.Close())
			s, _ = open(t, dir)
			if all := maps.Collect(s.All()); !maps.EqualFunc(all, want, func(weight uint64, row settle.Row) bool { return weight == row.Weight }) || s.Excess() != excess {
				t.Fatalf("%d rows of %d came back, taking %d bytes for %d", len(all), len(want), s.Excess(), excess)
			}
		case i%200 == 0:
			must(t, s.Sync())
		case i%3 == 0:
			s.Delete(row.Key)
			delete(want, row.Key)
		case i%3 == 1:
			s.Put(row)
			want[row.Key] = row
		default:
			if _, err := s.Get(row.Key); (err == nil) != (want[row.Key].Weight > 0) || err == nil && !has(s, want[row.Key]) {
				t.Fatalf("step %d gets another row than was put", i)
			}
		}
	}
	for key := range want {
		s.Delete(key)
	}
	must(t, s.Sync())
	if s.Excess() != 0 || len(filesIn(dir)) > 0 {
		t.Errorf("with no rows it counts %d bytes, and has %v", s.Excess(), filesIn(dir))
	}
}

func TestWhatIsSavedOutlastsCrashesAndTornJournals(t *testing.T) {
	dir, r, want := t.TempDir(), rand.New(rand.NewPCG(2, 2)), map[settle.Key]settle.Row{}
	s, _ := open(t, dir)
	for i := range 600 {
		row := rowOf(r.IntN(3), 58+r.IntN(4), 1+r.Uint64N(9), r.IntN(30_000))
		if s.Put(row); i%4 == 0 {
			s.Delete(row.Key)
			delete(want, row.Key)
		} else {
			want[row.Key] = row
		}
		if i%5 == 4 && !s.Save(nil) {
			t.Fatal("the changes are not saved")
		}
		if i%30 < 29 {
			continue
		}
		dir = copyOf(t, dir)
		journal, _ := os.ReadFile(filepath.Join(dir, journalName)) // It may just have moved to the files.
		must(t, os.WriteFile(filepath.Join(dir, journalName), append(journal, changes{row.Key: &row}.frames()[:9]...), 0o600))
		s, _ = open(t, dir)
		if all := maps.Collect(s.All()); !maps.EqualFunc(all, want, func(weight uint64, row settle.Row) bool { return weight == row.Weight && has(s, row) }) {
			t.Fatalf("a crash after step %d leaves other rows than were saved", i)
		}
	}
}

func TestAFileThatFailsKeepsItsRowsInTheJournalAndHoldsUpNoOther(t *testing.T) {
	dir, blocked, other := t.TempDir(), rowOf(1, 1, 1, 10), rowOf(1, 61, 2, 10)
	s, _ := open(t, dir)
	s.Put(blocked)
	s.Put(rowOf(1, 61, 1, 10))
	s.Save(nil)
	must(t, os.Mkdir(filepath.Join(dir, nameOf(blocked.Key)), 0o700))
	if s.Put(other); s.Sync() == nil || !s.Saved(other.Key) {
		t.Fatal("the failure is hidden, or has spread")
	}
	if next, _ := open(t, copyOf(t, dir)); !has(next, blocked) || !has(next, other) {
		t.Error("a crash would have lost a row")
	}
}

func TestPeekReadsOnlyTheStartOfARow(t *testing.T) {
	s, _ := open(t, t.TempDir())
	row := rowOf(1, 1, 300, 1<<20)
	s.Put(row)
	must(t, s.Sync())
	if got := s.Peek(row.Key, 5000); got.Weight != row.Weight || len(got.Body) < 5000 || len(got.Body) > 6000 || !bytes.HasPrefix(row.Body, got.Body) {
		t.Errorf("the row has a weight of %d, and %d bytes came", got.Weight, len(got.Body))
	}
	if got := s.Peek(rowOf(2, 1, 1, 1).Key, 5000); got.Weight != 0 || len(got.Body) > 0 {
		t.Errorf("a row that was never put is %v", got)
	}
}

func TestChangesReachTheDiskByThemselves(t *testing.T) {
	dir, written := t.TempDir(), make(chan error, 1)
	s := Open(dir, 0, func(err error) {
		select {
		case written <- err:
		default:
		}
	})
	defer s.Close()
	s.Put(rowOf(1, 1, 1, 10))
	must(t, <-written)
	if next, _ := open(t, copyOf(t, dir)); !has(next, rowOf(1, 1, 1, 10)) {
		t.Error("a crash would have lost the row")
	}
}

func copyOf(t *testing.T, dir string) string {
	to := filepath.Join(t.TempDir(), "rows")
	must(t, os.CopyFS(to, os.DirFS(dir)))
	return to
}

func TestTheFilesTakeNoMoreThanIsCounted(t *testing.T) {
	for _, size := range []int{100, 3000, 60_000} {
		dir := t.TempDir()
		s, _ := open(t, dir)
		for minute := range 20 {
			for weight := range uint64(2) {
				for node := range 1 + 8000/(size/10+100) {
					s.Put(rowOf(node, minute, 1+weight, size))
				}
				must(t, s.Sync())
			}
		}
		var file syscall.Stat_t
		must(t, syscall.Stat(filesIn(dir)[0], &file))
		if t.Logf("rows of %d bytes take %d%% of what is counted", size, 100*512*file.Blocks/s.Excess()); 512*file.Blocks > s.Excess() {
			t.Fail()
		}
	}
}

func TestDamageNeverGivesAWrongRow(t *testing.T) {
	sound := t.TempDir()
	s, _ := open(t, sound)
	var rows []settle.Row
	for i := range 600 {
		rows = append(rows, rowOf(i%5, i/5, 1, 200))
		s.Put(rows[i])
	}
	must(t, s.Close())
	for seed := range uint64(40) {
		dir, r := copyOf(t, sound), rand.New(rand.NewPCG(seed, 0))
		file, err := os.ReadFile(filesIn(dir)[0])
		must(t, err)
		used := len(bytes.TrimRight(file, "\x00"))
		for range 1 + seed%4 { // The heads of pages are what bbolt goes by.
			file[r.IntN(used/4096)*4096+r.IntN(1<<(4+seed%9))] ^= 1 << r.IntN(8)
		}
		if seed%10 == 9 {
			file = file[:r.IntN(used)]
		}
		must(t, os.WriteFile(filesIn(dir)[0], file, 0o600))
		s, _ := open(t, dir)
		for i, row := range rows {
			if _, err := s.Get(row.Key); err == nil && !has(s, row) || err != nil && i >= 300 {
				t.Fatalf("seed %d: row %d is wrong, or lost though its file is sound", seed, i)
			}
		}
		for try := 0; try == 0 || !has(s, rows[0]); try++ {
			if try == 3 {
				t.Fatalf("seed %d: the rows cannot be put again", seed)
			}
			for _, row := range rows[:300] {
				s.Put(row)
			}
			_ = s.Sync() // It may be the first to find the damage.
		}
	}
}

func TestRowsWaitForADiskThatFailsOrHangs(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "gone", "rows")
	s, reported := open(t, dir)
	first := rowOf(0, 0, 1, 100)
	s.Put(first)
	if s.Sync() == nil || !has(s, first) {
		t.Fatal("a failure is hidden, or loses the row")
	}
	must(t, os.Mkdir(filepath.Dir(dir), 0o700))
	s.files.mu.Lock() // as a write does that hangs
	for node := range 48 {
		if lag := s.Lag(); lag == settle.Full || (lag == settle.Behind) != (node >= 32) {
			t.Errorf("with %d MiB waiting its lag is %d", node, lag)
		}
		s.Put(rowOf(node, 1, 1, 1<<20))
	}
	if s.Lag() != settle.Full || !has(s, first) || !reported.has(ErrBehind) {
		t.Error("what waits has no ceiling, or it is not reported")
	}
	s.files.mu.Unlock()
	must(t, s.Close())
	if next, _ := open(t, dir); !has(next, first) || !has(next, rowOf(20, 1, 1, 1<<20)) || !has(next, rowOf(47, 1, 1, 1<<20)) {
		t.Error("the disk is not used once it is back")
	}
}

func TestSaveOutlastsACrash(t *testing.T) {
	dir, row := t.TempDir(), rowOf(1, 1, 1, 10)
	s, _ := open(t, dir)
	s.writing.Lock()
	s.Put(row)
	if s.Saved(row.Key) {
		t.Error("a row is saved before it is written")
	}
	s.writing.Unlock()
	if !s.Save([]settle.Key{row.Key}) || !s.Saved(row.Key) {
		t.Fatal("the row is not saved")
	}
	if next, _ := open(t, copyOf(t, dir)); !has(next, row) {
		t.Error("a crash would have lost the row")
	}
}

func TestARowThatFindsNoRoomIsNotSavedAndLeavesItsOlderCopy(t *testing.T) {
	dir, older := t.TempDir(), rowOf(1, 1, 1, 10)
	s, _ := open(t, dir)
	s.Put(older)
	must(t, s.Sync())
	s.files.close() // so that every write fails
	s.Put(settle.Row{Key: older.Key, Weight: 2, Body: make([]byte, behindBytes+1)})
	if s.Save([]settle.Key{older.Key}) || s.Saved(older.Key) {
		t.Error("it passes for saved")
	}
	if s.Close() == nil {
		t.Error("the failure is hidden")
	}
	if next, _ := open(t, dir); !has(next, older) {
		t.Error("the older copy is gone")
	}
}

func TestRowsAreReadWhileAWriteWaitsForTheDisk(t *testing.T) {
	s, _ := open(t, t.TempDir())
	rows := []settle.Row{rowOf(1, 0, 1, 100), rowOf(1, 120, 1, 100)}
	for _, row := range rows {
		s.Put(row)
	}
	must(t, s.Sync())
	must(t, s.files.change(nameOf(rows[0].Key), func(file *os.File) error {
		db, err := bbolt.Open(file.Name(), 0o600, nil)
		must(t, err)
		defer db.Close()
		return db.Update(func(*bbolt.Tx) error {
			read := make(chan bool, 1)
			go func() { read <- has(s, rows[0]) && has(s, rows[1]) }()
			select {
			case ok := <-read:
				if !ok {
					return errors.New("a row is missing")
				}
				return nil
			case <-time.After(time.Minute):
				return errors.New("reads wait for the write")
			}
		})
	}))
}

func TestReadersFindEveryRowWhileFilesGrowAndGo(t *testing.T) {
	s, reported := open(t, t.TempDir())
	kept, done := rowOf(0, 0, 1, 5000), make(chan struct{})
	s.Put(kept)
	must(t, s.Sync())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(done)
	for range 3 {
		readers.Go(func() {
			for has(s, kept) {
				select {
				case <-done:
					return
				case <-time.After(100 * time.Microsecond):
				}
			}
			t.Error("the row is missing")
		})
	}
	for node := 1; node < 20; node++ {
		brief := rowOf(node, 120, 1, 100)
		s.Put(rowOf(node, 0, 1, 200<<10))
		s.Put(brief)
		must(t, s.Sync())
		s.Delete(brief.Key)
		must(t, s.Sync())
	}
	if reported.has(ErrDamaged) {
		t.Error("rows are reported as damaged")
	}
}

func TestAWriteFailsIfAReaderFindsItsFileDamaged(t *testing.T) {
	f := newFiles(t.TempDir())
	defer f.close()
	err := f.change("a"+suffix, func(file *os.File) error {
		must(t, commit(file, []edit{{weights, []byte("key"), []byte("value")}}, 1))
		_ = f.read("a"+suffix, func(*snapshot) error { return unreadable[0] }) // The write's result shows it.
		return nil
	})
	if !errors.Is(err, ErrDamaged) {
		t.Errorf("the write ends with %v", err)
	}
}

// On a slow disk each of a stop's requests would otherwise wait for a sync of its own.
func TestASaveThatAnotherHasServedWritesNothing(t *testing.T) {
	s, _ := open(t, t.TempDir())
	first, later := rowOf(1, 1, 1, 10), rowOf(1, 2, 1, 10)
	s.due = true // so that no timer writes
	s.Put(first)
	due := s.changed.Load()
	s.Save(nil)
	s.Put(later)
	if must(t, s.writeUpTo(due)); !s.Saved(first.Key) || s.Saved(later.Key) {
		t.Errorf("its own row is saved: %v, and a later one: %v", s.Saved(first.Key), s.Saved(later.Key))
	}
}
