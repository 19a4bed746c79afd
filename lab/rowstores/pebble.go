//go:build pebble

package main

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

type lsm struct{ *pebble.DB }

func open(dir string) (store, error) {
	db, err := pebble.Open(dir, &pebble.Options{CacheSize: 1 << 20, MemTableSize: 1 << 20})
	return lsm{db}, err
}

func (s lsm) write(keys, values [][]byte) error {
	b := s.NewBatch()
	for i := range keys {
		_ = b.Set(keys[i], values[i], nil)
	}
	return b.Commit(pebble.Sync)
}

func (s lsm) get(key []byte) ([]byte, error) {
	value, held, err := s.Get(key)
	if err != nil {
		return nil, err
	}
	defer held.Close()
	return bytes.Clone(value), nil
}

func (s lsm) keys(each func([]byte)) error {
	it, err := s.NewIter(nil)
	if err != nil {
		return err
	}
	for it.First(); it.Valid(); it.Next() {
		each(it.Key())
	}
	return it.Close()
}
