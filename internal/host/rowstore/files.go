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

// files is the folder. One call writes at a time, and any may read meanwhile: a busy disk can take a minute to sync.
type files struct {
	dir string
	// sound has the files that checkPages has passed. Only the writer uses it.
	sound map[string]bool

	mu     sync.Mutex
	open   map[string]*file
	closed bool
}

// file is one opening of a file. The mutex of files guards its counts and flags.
type file struct {
	path string
	once sync.Once
	db   *bbolt.DB
	err  error

	users int
	// expired is set once the last user is to close it. One that has panicked may hold its locks, and cannot be closed.
	expired, panicked, damaged bool
}

func newFiles(dir string) *files {
	return &files{dir: dir, open: map[string]*file{}, sound: map[string]bool{}}
}

// errEmptied is how a job has its file deleted.
var errEmptied = errors.New("the file has no rows left")

// use calls job on a file, which it makes if need be. A file that bbolt cannot make sense of is deleted.
func (f *files) use(name string, job func(*bbolt.DB) error) (err error) {
	h := f.acquire(filepath.Join(f.dir, name))
	if h == nil {
		return fs.ErrClosed
	}
	// bbolt trusts its pages, and panics or reads past its map on a damaged one.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		cause := recover()
		if cause != nil {
			err = fmt.Errorf("%w: %v", boltErrors.ErrInvalid, cause)
		}
		err = f.release(h, err, cause != nil)
	}()
	if h.once.Do(h.openDB); h.err != nil {
		return h.err
	}
	return job(h.db)
}

func (h *file) openDB() {
	h.err = boltErrors.ErrInvalid
	if info, err := os.Stat(h.path); err != nil {
		_ = os.Mkdir(filepath.Dir(h.path), 0o700) // Open says why, if the folder is not there now.
	} else if info.Size() > 0 && info.Size() < int64(4*os.Getpagesize()) {
		return // The disk was full when it was made.
	}
	if h.db, h.err = bbolt.Open(h.path, 0o600, &bbolt.Options{Timeout: time.Second, NoStatistics: true}); h.err == nil {
		h.db.AllocSize = 1 << 20
	}
}

// acquire returns nil once the folder is closed.
func (f *files) acquire(path string) *file {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return nil
	}
	h := f.open[path]
	if h == nil {
		h = &file{path: path}
		f.open[path] = h
		time.AfterFunc(openFor, func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.expire(h)
		})
	}
	h.users++
	return h
}

// release takes a job's result, and returns that of its use. A write has failed if a reader has had its file deleted meanwhile.
func (f *files) release(h *file, err error, panicked bool) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	h.users, h.panicked = h.users-1, h.panicked || panicked
	switch {
	case h.damaged:
		err = fmt.Errorf("%w: %s has been deleted", ErrDamaged, h.path)
	case f.open[h.path] != h: // The path may be a newer file's.
	case errors.Is(err, errEmptied):
		delete(f.open, h.path)
		h.expired, err = true, os.Remove(h.path)
	case errors.Is(err, errCompacted):
		delete(f.open, h.path)
		h.expired, err = true, os.Rename(f.compactPath(), h.path)
	case slices.ContainsFunc(unreadable, func(cause error) bool { return errors.Is(err, cause) }):
		delete(f.open, h.path)
		h.expired, h.damaged = true, true
		err = errors.Join(fmt.Errorf("%w: %s has been deleted: %w", ErrDamaged, h.path, err), os.Truncate(h.path, 0), os.Remove(h.path))
	}
	if h.expired || h.err != nil {
		f.expire(h)
	}
	return err
}

// expire closes a file now, or has its last user do so.
func (f *files) expire(h *file) {
	if h.expired = true; h.users > 0 {
		return
	}
	if h.db != nil && !h.panicked {
		h.db.Close()
	}
	if f.open[h.path] == h {
		delete(f.open, h.path)
	}
}

func (f *files) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, h := range f.open {
		f.expire(h)
	}
	f.closed = true
}

// names lists the files that earlier processes left.
func (f *files) names() (names []string, err error) {
	entries, err := os.ReadDir(f.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	_ = os.Remove(f.compactPath()) // There is one only after a crash.
	for _, file := range entries {
		if filepath.Ext(file.Name()) == suffix {
			names = append(names, file.Name())
		}
	}
	return names, nil
}

// scan calls each for every row of some files, and returns those that may yet be read.
func (f *files) scan(names []string, each func(key settle.Key, weight uint64, size int)) (left []string, failure error) {
	for _, name := range names {
		err := f.use(name, func(db *bbolt.DB) error {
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
		})
		if failure = errors.Join(failure, err); err != nil && !errors.Is(err, ErrDamaged) {
			left = append(left, name)
		}
	}
	return left, failure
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
			delete(f.sound, name)
			return errEmptied
		}
		if err == nil && slices.ContainsFunc(rows, func(row *settle.Row) bool { return row.Weight == 0 }) && f.compact(db) {
			delete(f.sound, name) // so that the folder is synced before the new file is relied on
			return errCompacted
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
