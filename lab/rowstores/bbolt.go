//go:build bbolt

package main

import (
	"bytes"

	"go.etcd.io/bbolt"
)

type bolt struct{ *bbolt.DB }

var bucket = []byte("rows")

func open(dir string) (store, error) {
	db, err := bbolt.Open(dir+"/rows", 0o600, nil)
	return bolt{db}, err
}

func (s bolt) write(keys, values [][]byte) error {
	return s.Update(func(tx *bbolt.Tx) error {
		b, err := tx.CreateBucketIfNotExists(bucket)
		for i := 0; i < len(keys) && err == nil; i++ {
			err = b.Put(keys[i], values[i])
		}
		return err
	})
}

func (s bolt) get(key []byte) (value []byte, err error) {
	err = s.View(func(tx *bbolt.Tx) error { value = bytes.Clone(tx.Bucket(bucket).Get(key)); return nil })
	return value, err
}

func (s bolt) keys(each func([]byte)) error {
	return s.View(func(tx *bbolt.Tx) error {
		return tx.Bucket(bucket).ForEach(func(k, _ []byte) error { each(k); return nil })
	})
}
