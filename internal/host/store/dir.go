package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/google/renameio/v2"
)

// Dir is a disk.Dir in the file system. It makes its folder when it first writes, but not the folder above, which may have been removed on purpose.
type Dir struct {
	path string
	// tail is the file that was last appended to, kept open.
	tail atomic.Pointer[os.File]
	// opened counts the files that Append has opened, and named those of them whose names are on disk.
	opened, named atomic.Uint64
}

// NewDir returns the folder at a path.
func NewDir(path string) *Dir { return &Dir{path: path} }

// IsAbsent reports whether an error proves that nothing is at a path. After any other, something may be.
func IsAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// List also deletes what a crash left of a Replace, so call it only before the first of those.
func (d *Dir) List() (names []string, err error) {
	files, err := os.ReadDir(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, f := range files {
		if strings.HasPrefix(f.Name(), ".") {
			_ = d.Remove(f.Name()) // It only takes room.
		} else if f.Type().IsRegular() {
			names = append(names, f.Name())
		}
	}
	return names, err
}

// Read returns a file's content.
func (d *Dir) Read(name string) ([]byte, error) { return os.ReadFile(filepath.Join(d.path, name)) }

// Append adds to a file.
func (d *Dir) Append(name string, data []byte) (err error) {
	file := d.tail.Load()
	if file == nil || filepath.Base(file.Name()) != name {
		d.Close()
		if err := d.make(); err != nil {
			return err
		}
		if file, err = os.OpenFile(filepath.Join(d.path, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
			return err
		}
		d.tail.Store(file)
		d.opened.Add(1)
	}
	_, err = file.Write(data)
	return err
}

// Sync makes a file and its name durable.
func (d *Dir) Sync(name string) error {
	opened := d.opened.Load()
	if err := SyncPath(filepath.Join(d.path, name)); err != nil || d.named.Load() == opened {
		return err
	}
	err := SyncPath(d.path)
	if err == nil {
		d.named.Store(opened)
	}
	return err
}

// Replace replaces a file atomically and durably.
func (d *Dir) Replace(name string, data []byte) error {
	if err := d.make(); err != nil {
		return err
	}
	if err := renameio.WriteFile(filepath.Join(d.path, name), data, 0o600, renameio.WithTempDir(d.path)); err != nil {
		return err
	}
	return SyncPath(d.path)
}

// Overwrite writes over a file, or makes it.
func (d *Dir) Overwrite(name string, data []byte) error {
	if err := overwrite(filepath.Join(d.path, name), data); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return d.Replace(name, data)
}

// Remove deletes a file.
func (d *Dir) Remove(name string) error {
	if file := d.tail.Load(); file != nil && filepath.Base(file.Name()) == name && d.tail.CompareAndSwap(file, nil) {
		file.Close()
	}
	if err := os.Remove(filepath.Join(d.path, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Close closes the file that is kept open.
func (d *Dir) Close() {
	if file := d.tail.Swap(nil); file != nil {
		file.Close()
	}
}

func (d *Dir) make() error { return makeFolder(d.path, SyncPath) }

// makeFolder makes a folder unless it is there, and waits until its name is on disk.
func makeFolder(path string, sync func(path string) error) error {
	switch err := os.Mkdir(path, 0o700); {
	case err == nil:
		return sync(filepath.Dir(path))
	case !errors.Is(err, fs.ErrExist):
		return err
	}
	return nil
}

// makeFolders also makes the folders above.
func makeFolders(path string, sync func(path string) error) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) != path {
		return errors.Join(makeFolders(filepath.Dir(path), sync), makeFolder(path, sync))
	}
	return nil
}

// SyncPath waits until a file, or the names in a folder, are on disk.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
