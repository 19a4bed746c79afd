package store

import (
	"errors"
	"os"
	"path/filepath"
)

// Stamp says whose a folder is. If it fails, call it again.
// A full disk has no room for a new file, so then the old one is written over, lest a restart take the folder for another's.
func Stamp(dir string, owner Owner) error {
	err := Save(dir, owner, nil)
	if err != nil && overwrite(filepath.Join(dir, FileName), encode(owner, nil)) == nil {
		return nil
	}
	return err
}

func overwrite(path string, data []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if _, err = f.Write(data); err == nil {
		err = f.Truncate(int64(len(data)))
	}
	return errors.Join(err, f.Sync(), f.Close())
}
