package store

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

// Shelf is a folder of numbered files, each in the state's envelope. It is for data that peers hold too, so it does not
// wait for the disk, and a file that is damaged, foreign or a copy is passed over.
type Shelf string

func (s Shelf) path(number int64) string {
	return filepath.Join(string(s), strconv.FormatInt(number, 10))
}

// Numbers lists the files, in no order.
func (s Shelf) Numbers() (numbers []int64, err error) {
	files, err := os.ReadDir(string(s))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, f := range files {
		if number, err := strconv.ParseInt(f.Name(), 10, 64); err == nil && f.Type().IsRegular() {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// Put makes or replaces a file.
func (s Shelf) Put(number int64, owner Owner, data []byte) error {
	// A data directory that has been removed is not made again.
	if err := os.Mkdir(string(s), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	file, err := os.OpenFile(s.path(number), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(encodeBorn(owner, data, born(file.Name())))
	return errors.Join(err, file.Close())
}

// Get returns what owner put in a file, and whether that was under the keys that it has now.
func (s Shelf) Get(number int64, owner Owner) (data []byte, sameKeys bool, err error) {
	file, err := read(s.path(number))
	if err != nil {
		return nil, false, err
	}
	data, said, err := decodeBorn(file, owner)
	if err == nil && isCopy(s.path(number), said) {
		return nil, false, ErrForeign
	}
	return data, bytes.HasPrefix(file, header(owner)), err
}

// Age returns how long ago a file was written, or zero if that is not known or lies ahead.
func (s Shelf) Age(number int64) time.Duration {
	info, err := os.Stat(s.path(number))
	if err != nil {
		return 0
	}
	return max(time.Since(info.ModTime()), 0)
}

// Remove deletes a file, if it is there.
func (s Shelf) Remove(number int64) error {
	if err := os.Remove(s.path(number)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Clear deletes all the files.
func (s Shelf) Clear() error {
	numbers, err := s.Numbers()
	for _, number := range numbers {
		err = errors.Join(err, s.Remove(number))
	}
	return err
}
