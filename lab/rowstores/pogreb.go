//go:build pogreb

package main

import (
	"errors"

	"github.com/akrylysov/pogreb"
	"github.com/akrylysov/pogreb/fs"
)

type hashed struct{ *pogreb.DB }

func open(dir string) (store, error) {
	db, err := pogreb.Open(dir, &pogreb.Options{FileSystem: fs.OS})
	return hashed{db}, err
}

func (s hashed) write(keys, values [][]byte) error {
	for i := range keys {
		if err := s.Put(keys[i], values[i]); err != nil {
			return err
		}
	}
	return s.Sync()
}

func (s hashed) get(key []byte) ([]byte, error) { return s.Get(key) }

func (s hashed) keys(each func([]byte)) error {
	for it := s.Items(); ; {
		key, _, err := it.Next()
		if errors.Is(err, pogreb.ErrIterationDone) {
			return nil
		} else if err != nil {
			return err
		}
		each(key)
	}
}
