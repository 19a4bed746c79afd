//go:build !bbolt && !pebble && !pogreb

package main

import (
	"encoding/hex"
	"os"

	"github.com/google/renameio/v2"
)

// files has a file for each row.
type files string

func open(dir string) (store, error) { return files(dir + "/"), nil }

func (s files) write(keys, values [][]byte) error {
	for i := range keys {
		if err := renameio.WriteFile(string(s)+hex.EncodeToString(keys[i]), values[i], 0o600, renameio.WithTempDir(string(s))); err != nil {
			return err
		}
	}
	return nil
}

func (s files) get(key []byte) ([]byte, error) {
	return os.ReadFile(string(s) + hex.EncodeToString(key))
}

func (s files) keys(each func([]byte)) error {
	all, err := os.ReadDir(string(s))
	for _, f := range all {
		each([]byte(f.Name()))
	}
	return err
}

func (files) Close() error { return nil }
