package rowstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"go.etcd.io/bbolt"
	boltErrors "go.etcd.io/bbolt/errors"

	"peerstat/internal/base/wire"
	"peerstat/internal/host/store"
	"peerstat/internal/protocol/settle"
)

// A file has two buckets with the same keys, so that a start reads no body. Each value ends with a CRC-32C of the key and itself.
//
//	key:     the period's start (8) | settle.Key
//	weights: weight | the body's length | CRC (4)
//	bodies:  weight | body | CRC (4)
var weights, bodies = []byte("weights"), []byte("bodies")

const (
	suffix = ".rows"
	// A file stays mapped for openFor after its use, since its pages count as the agent's resident memory.
	openFor = 200 * time.Millisecond
)

// ErrDamaged says that rows have been lost. Other nodes send them again, if any has them.
var ErrDamaged = errors.New("saved rows are damaged")

// unreadable are the errors that no later try will mend.
var unreadable = []error{boltErrors.ErrInvalid, boltErrors.ErrVersionMismatch, boltErrors.ErrChecksum, boltErrors.ErrIncompatibleValue}

// nameOf returns the name of a row's file. The rows of one file expire at about the same time.
func nameOf(key settle.Key) string {
	start := time.Unix(key.Start, 0).UTC()
	switch {
	case key.Span <= settle.Minute:
		return start.Format("20060102T15") + "-minutes" + suffix
	case key.Level < settle.Region || key.Level == settle.Group:
		return start.Format("20060102") + "-nodes" + suffix
	}
	return start.Format("20060102") + "-history" + suffix
}

func keyBytes(key settle.Key) []byte {
	return key.Append(binary.BigEndian.AppendUint64(make([]byte, 0, 32), uint64(key.Start)))
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value)
}

func seal(key, value []byte) []byte {
	return binary.BigEndian.AppendUint32(value, checksum(key, value))
}

// unseal returns a reader of a value, which has failed if the value is damaged.
func unseal(key, value []byte) *wire.Reader {
	end := max(len(value)-4, 0)
	r := wire.NewReader(value[:end])
	if len(value) < 4 || binary.BigEndian.Uint32(value[end:]) != checksum(key, value[:end]) {
		r.Fail("bad checksum")
	}
	return r
}

// files is the folder. One call uses it at a time.
type files struct {
	dir string

	mu     sync.Mutex
	open   map[string]*bbolt.DB
	closed bool
	// sound has the files that checkPages has passed.
	sound map[string]bool
}

func newFiles(dir string) *files {
	return &files{dir: dir, open: map[string]*bbolt.DB{}, sound: map[string]bool{}}
}

// use calls job on a file, which it makes if need be. A file that bbolt cannot make sense of is deleted.
func (f *files) use(name string, job func(*bbolt.DB) error) (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return fs.ErrClosed
	}
	path := filepath.Join(f.dir, name)
	// bbolt trusts its pages, and panics or reads past its map on a damaged one.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			delete(f.open, name) // Its locks may be held, so it cannot be closed.
			err = fmt.Errorf("%w: %v", boltErrors.ErrInvalid, cause)
		}
		if slices.ContainsFunc(unreadable, func(cause error) bool { return errors.Is(err, cause) }) {
			f.release(name)
			err = errors.Join(fmt.Errorf("%w: %s has been deleted: %w", ErrDamaged, path, err), os.Truncate(path, 0), os.Remove(path))
		}
	}()
	if f.open[name] == nil {
		if info, err := os.Stat(path); err != nil {
			_ = os.Mkdir(f.dir, 0o700) // Open says why, if the folder is not there now.
		} else if info.Size() > 0 && info.Size() < int64(4*os.Getpagesize()) {
			return boltErrors.ErrInvalid // The disk was full when it was made.
		}
		db, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: time.Second, NoStatistics: true})
		if err != nil {
			return err
		}
		db.AllocSize, f.open[name] = 1<<20, db
		time.AfterFunc(openFor, func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.release(name)
		})
	}
	return job(f.open[name])
}

func (f *files) release(name string) {
	if db := f.open[name]; db != nil {
		db.Close()
		delete(f.open, name)
	}
}

func (f *files) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for name := range f.open {
		f.release(name)
	}
	f.closed = true
}

// scan calls each for every row.
func (f *files) scan(each func(key settle.Key, weight uint64, size int)) (failure error) {
	names, err := os.ReadDir(f.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, file := range names {
		if filepath.Ext(file.Name()) != suffix {
			continue
		}
		failure = errors.Join(failure, f.use(file.Name(), func(db *bbolt.DB) error {
			return db.View(func(tx *bbolt.Tx) error {
				if tx.Bucket(weights) == nil {
					return nil
				}
				return tx.Bucket(weights).ForEach(func(k, v []byte) error {
					r, kr := unseal(k, v), wire.NewReader(k[min(8, len(k)):])
					if key, weight, size := settle.ReadKey(kr), r.Uvarint(), r.Int(1<<30); r.Err() == nil && kr.Err() == nil {
						each(key, weight, size)
					}
					return nil
				})
			})
		}))
	}
	return failure
}

func (f *files) get(key settle.Key) (row settle.Row, err error) {
	k := keyBytes(key)
	err = f.use(nameOf(key), func(db *bbolt.DB) error {
		return db.View(func(tx *bbolt.Tx) error {
			var value []byte
			if b := tx.Bucket(bodies); b != nil {
				value = b.Get(k)
			}
			r := unseal(k, value)
			if weight, body := r.Uvarint(), r.Rest(); r.Err() == nil {
				row = settle.Row{Key: key, Weight: weight, Body: bytes.Clone(body)}
				return nil
			}
			return fmt.Errorf("%w: one is gone from %s", ErrDamaged, db.Path())
		})
	})
	return row, err
}

// write puts rows in their file, and deletes those of no weight. A file that is left empty is deleted.
func (f *files) write(name string, rows []*settle.Row) error {
	slices.SortFunc(rows, func(a, b *settle.Row) int { return a.Compare(b.Key) })
	return f.use(name, func(db *bbolt.DB) error {
		empty := false
		err := db.Update(func(tx *bbolt.Tx) error {
			if !f.sound[name] {
				// A new file outlasts a power cut only once its folder is synced, which bbolt does not do.
				if err := errors.Join(checkPages(tx), store.SyncPath(f.dir)); err != nil {
					return err
				}
				f.sound[name] = true
			}
			index, err := tx.CreateBucketIfNotExists(weights)
			if err != nil {
				return err
			}
			data, err := tx.CreateBucketIfNotExists(bodies)
			for i := 0; i < len(rows) && err == nil; i++ {
				k, weight := keyBytes(rows[i].Key), slices.Clip(binary.AppendUvarint(nil, rows[i].Weight))
				if rows[i].Weight == 0 {
					err = errors.Join(index.Delete(k), data.Delete(k))
				} else {
					err = errors.Join(index.Put(k, seal(k, wire.AppendInt(weight, len(rows[i].Body)))), data.Put(k, seal(k, slices.Concat(weight, rows[i].Body))))
				}
			}
			first, _ := index.Cursor().First()
			empty = first == nil
			return err
		})
		if err == nil && empty {
			path := db.Path()
			f.release(name)
			delete(f.sound, name)
			return os.Remove(path)
		}
		return err
	})
}

// checkPages fails if a page claims to run past the file's end. To rewrite it, bbolt would list up to 2^32 pages as free, and run out of memory.
func checkPages(tx *bbolt.Tx) error {
	for id, end := 2, int(tx.Size())/tx.DB().Info().PageSize; id < end; id++ {
		page, err := tx.Page(id)
		if err != nil {
			return err
		}
		if page.Type != "free" {
			id += page.OverflowCount
		}
		if id >= end {
			return boltErrors.ErrInvalid
		}
	}
	return nil
}
