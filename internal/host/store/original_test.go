package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

func TestOnlyAnOwnersOriginalFileIsRead(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, FileName)
	testtool.Must(t, Save(dir, owner, state))
	if got, err := ReadOriginal(path, owner); !bytes.Equal(got, state) || err != nil {
		t.Errorf("the file has %q (%v)", got, err)
	}
	stranger := owner
	stranger.Keys = []string{"another"}
	if _, err := ReadOriginal(path, stranger); !errors.Is(err, ErrForeign) {
		t.Errorf("under another key: %v", err)
	}
	if born(path) == 0 {
		return // This file system cannot tell a copy.
	}
	time.Sleep(50 * time.Millisecond) // A file's birth is as coarse as the kernel's tick.
	copied := t.TempDir()
	testtool.Must(t, os.CopyFS(copied, os.DirFS(dir)))
	if _, err := ReadOriginal(filepath.Join(copied, FileName), owner); !errors.Is(err, ErrForeign) {
		t.Errorf("from a copy: %v", err)
	}
	moved := owner
	if moved.Region += "2"; !IsCopy(copied, moved) || IsCopy(dir, moved) {
		t.Error("a node of another region cannot tell the copy from the original")
	}
}
