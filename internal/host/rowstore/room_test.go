package rowstore

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"peerstat/internal/protocol/settle"
)

func TestAStoreLagsUntilItsDiskHasCaughtUp(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "gone", "rows")
	s, _ := open(t, dir)
	s.due = true // so that no timer writes
	want := func(lag settle.Lag, when string) {
		t.Helper()
		if s.Lag() != lag {
			t.Errorf("%s its lag is %d", when, s.Lag())
		}
	}
	waiting, large := rowOf(0, 0, 1, catchUpBytes), rowOf(1, 0, 1, behindBytes)
	s.Put(waiting)
	want(settle.Prompt, "at first")
	s.waitingSince = s.waitingSince.Add(-settle.PromptWithin)
	s.CatchUp()
	want(settle.Slow, "once a row has waited for long")
	s.Put(large)
	s.Delete(large.Key)
	want(settle.Behind, "with room in memory and none on disk")
	must(t, os.Mkdir(filepath.Dir(dir), 0o700))
	s.CatchUp()
	want(settle.Prompt, "with its disk back")
}

func TestDeletedRowsGiveTheirRoomBack(t *testing.T) {
	dir := t.TempDir()
	s, _ := open(t, dir)
	for minute := range 60 {
		s.Put(rowOf(0, minute, 1, 200_000))
	}
	must(t, s.Sync())
	for minute := range 40 {
		if s.Delete(rowOf(0, minute, 1, 0).Key); minute%5 < 4 {
			continue
		}
		must(t, s.Sync())
		var file syscall.Stat_t
		must(t, syscall.Stat(filesIn(dir)[0], &file))
		if 512*file.Blocks > s.Excess() || len(filesIn(dir)) > 1 {
			t.Fatalf("%v take %d bytes, and %d are counted", filesIn(dir), 512*file.Blocks, s.Excess())
		}
	}
	s.Put(rowOf(0, 39, 1, 200_000))
	must(t, s.Close())
	next, _ := open(t, dir)
	for minute := range 60 {
		if has(next, rowOf(0, minute, 1, 200_000)) != (minute >= 39) {
			t.Errorf("minute %d is lost, or is back", minute)
		}
	}
}

func TestABacklogIsWrittenAPartAtATime(t *testing.T) {
	s, _ := open(t, t.TempDir())
	s.due = true // so that no timer writes
	const rows, size = 12, commitBytes / 4
	for node := range rows {
		s.Put(rowOf(node, 0, 1, size))
	}
	must(t, s.Sync())
	must(t, s.files.read(nameOf(rowOf(0, 0, 1, 0).Key), func(last *snapshot) error {
		if commits := last.commit - 1; commits < rows*size/commitBytes { // A new file's is 1.
			t.Errorf("%d MiB went in %d commits", rows*size>>20, commits)
		}
		return nil
	}))
	for node := range rows {
		if !has(s, rowOf(node, 0, 1, size)) {
			t.Errorf("row %d is lost", node)
		}
	}
}

func TestDamageInTheJournalIsReportedAndCostsOneRow(t *testing.T) {
	dir, first, second := t.TempDir(), rowOf(1, 1, 1, 100), rowOf(2, 1, 1, 100)
	journal := append(changes{first.Key: &first}.frames(), changes{second.Key: &second}.frames()...)
	journal[50] ^= 1
	must(t, os.WriteFile(filepath.Join(dir, journalName), journal, 0o600))
	if s, reported := open(t, dir); has(s, first) || !has(s, second) || !reported.has(ErrDamaged) {
		t.Errorf("the sound row is read: %v, and the damage reported: %v", has(s, second), reported.has(ErrDamaged))
	}
}

// It is not parallel, since the limit is the whole process's.
func TestARowOutlastsAShortageOfDescriptors(t *testing.T) {
	row := rowOf(1, 0, 1, 100)
	s, reports := open(t, t.TempDir())
	s.Put(row)
	must(t, s.Sync())
	var limit syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	_, err := s.Get(row.Key) // It must not wait, or it would hold up other rows and a stop.
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	if !errors.Is(err, syscall.EMFILE) || !reports.has(syscall.EMFILE) {
		t.Errorf("the shortage is hidden: %v", err)
	}
	if !has(s, row) {
		t.Error("the row was given up")
	}
}
