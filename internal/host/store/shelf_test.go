package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

func TestAShelfGivesBackOnlyItsOwnersOwnFiles(t *testing.T) {
	s := Shelf(filepath.Join(t.TempDir(), "shelf"))
	testtool.Must(t, errors.Join(s.Put(7, owner, []byte("a longer first edition")), s.Put(7, owner, state), s.Put(8, owner, nil), s.Remove(8), s.Remove(9)))
	numbers, err := s.Numbers()
	if got, sameKeys, getErr := s.Get(7, owner); !sameKeys || !bytes.Equal(got, state) || !slices.Equal(numbers, []int64{7}) || err != nil || getErr != nil {
		t.Errorf("files %v (%v), of which 7 has %q (%v)", numbers, err, got, getErr)
	}
	stranger := owner
	stranger.Keys = []string{"another"}
	if _, _, err := s.Get(7, stranger); !errors.Is(err, ErrForeign) {
		t.Errorf("under another key: %v", err)
	}
	if born(s.path(7)) == 0 {
		return // This file system cannot tell a copy.
	}
	time.Sleep(50 * time.Millisecond) // A file's birth is as coarse as the kernel's tick.
	copied := Shelf(filepath.Join(t.TempDir(), "shelf"))
	testtool.Must(t, os.CopyFS(string(copied), os.DirFS(string(s))))
	if _, _, err := copied.Get(7, owner); !errors.Is(err, ErrForeign) {
		t.Errorf("from a copy: %v", err)
	}
}
