package agent

// A data directory has a log and a folder of rows for each fleet that has used it. If it cannot be read at a start,
// the agent can only guess which are this fleet's, and touches neither until the disk has borne that out.

import (
	"errors"
	"fmt"
	"sync/atomic"

	"peerstat/internal/base/disk"
	"peerstat/internal/host/store"
)

// folderChoice is one such folder. It is safe for concurrent use.
type folderChoice struct {
	path   string
	find   func() (string, error)
	isSure atomic.Bool
}

// chooseFolder calls find, whose result is a guess if it comes with an error.
func chooseFolder(find func() (string, error)) *folderChoice {
	path, err := find()
	c := &folderChoice{path: path, find: find}
	c.isSure.Store(err == nil)
	return c
}

// check returns nil once the folder may be used.
func (c *folderChoice) check() error {
	if c.isSure.Load() {
		return nil
	}
	path, err := c.find()
	if err != nil {
		return err
	}
	if path != c.path {
		return fmt.Errorf("this fleet's folder is %s, which the start could not tell: restart the agent", path)
	}
	c.isSure.Store(true)
	return nil
}

// do calls use, if the folder may be used.
func (c *folderChoice) do(use func() error) error {
	if err := c.check(); err != nil {
		return err
	}
	return use()
}

func (c *folderChoice) stamp(owner store.Owner) error {
	return c.do(func() error { return store.Stamp(c.path, owner) })
}

// isForeign reports whether a folder has another's stamp. It fails if that cannot be read now.
func isForeign(dir string, owner store.Owner) (bool, error) {
	_, err := store.Load(dir, owner, func([]byte) error { return nil })
	if errors.Is(err, store.ErrForeign) || errors.Is(err, store.ErrDamaged) || store.IsAbsent(err) {
		return errors.Is(err, store.ErrForeign), nil
	}
	return false, err
}

// chosenDir is a disk.Dir whose calls fail while it may not be used.
type chosenDir struct {
	dir    disk.Dir
	choice *folderChoice
}

func (d chosenDir) List() ([]string, error) {
	if err := d.choice.check(); err != nil {
		return nil, err
	}
	return d.dir.List()
}

func (d chosenDir) Read(name string) ([]byte, error) {
	if err := d.choice.check(); err != nil {
		return nil, err
	}
	return d.dir.Read(name)
}

func (d chosenDir) Append(name string, data []byte) error {
	return d.choice.do(func() error { return d.dir.Append(name, data) })
}

func (d chosenDir) Sync(name string) error {
	return d.choice.do(func() error { return d.dir.Sync(name) })
}

func (d chosenDir) Replace(name string, data []byte) error {
	return d.choice.do(func() error { return d.dir.Replace(name, data) })
}

func (d chosenDir) Overwrite(name string, data []byte) error {
	return d.choice.do(func() error { return d.dir.Overwrite(name, data) })
}

func (d chosenDir) Remove(name string) error {
	return d.choice.do(func() error { return d.dir.Remove(name) })
}
