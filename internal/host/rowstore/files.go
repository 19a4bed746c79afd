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
//
// A large body is followed by spacers, which are in no index.
var weights, bodies = []byte("weights"), []byte("bodies")

const suffix = ".rows"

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
	// linked has the files that have been synced with their folder. Only the writer uses it.
	linked map[string]bool
	// reading is shared by the readers of snapshots. The writer waits for those that there are, before it uses free pages again.
	reading sync.RWMutex

	// mu is held while a file is deleted or replaced.
	mu     sync.Mutex
	closed bool
}

func newFiles(dir string) *files { return &files{dir: dir, linked: map[string]bool{}} }

// errEmptied is how a job has its file deleted.
var errEmptied = errors.New("the file has no rows left")

// use calls job on a file. One that makes no sense is deleted, and a job has failed if another has had its file deleted meanwhile.
func (f *files) use(name string, flag int, job func(*os.File) error) error {
	f.mu.Lock()
	closed, path := f.closed, filepath.Join(f.dir, name)
	f.mu.Unlock()
	if closed {
		return fs.ErrClosed
	}
	file, err := os.OpenFile(path, flag, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	err = job(file)
	damaged := slices.ContainsFunc(unreadable, func(cause error) bool { return errors.Is(err, cause) })
	if flag == os.O_RDONLY && !damaged {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	switch current, unknown := isAt(file, path); {
	case unknown != nil:
		return unknown
	case !current:
		return fmt.Errorf("%w: %s has been deleted", ErrDamaged, path)
	case damaged: // After a panic bbolt still maps it, so only truncating gives its room back.
		return errors.Join(fmt.Errorf("%w: %s has been deleted: %w", ErrDamaged, path, err), os.Truncate(path, 0), os.Remove(path))
	case errors.Is(err, errEmptied):
		return os.Remove(path)
	case errors.Is(err, errCompacted):
		return os.Rename(f.compactPath(), path)
	}
	return err
}

// isAt reports whether a path still leads to an open file.
func isAt(file *os.File, path string) (bool, error) {
	there, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	own, unknown := file.Stat()
	return os.SameFile(own, there), errors.Join(err, unknown)
}

// read calls job on a file's last commit. A file that is empty or gone has no rows, and job is not called.
func (f *files) read(name string, job func(*snapshot) error) error {
	f.reading.RLock()
	defer f.reading.RUnlock()
	err := f.use(name, os.O_RDONLY, func(file *os.File) error {
		s, err := lastCommit(file)
		if s == nil {
			return err
		}
		return job(s)
	})
	if errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}

// lastCommit returns no snapshot of an empty file.
func lastCommit(file *os.File) (*snapshot, error) {
	if info, err := file.Stat(); err != nil || info.Size() == 0 {
		return nil, err
	}
	return readSnapshot(file)
}

func (f *files) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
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
		var skipped error
		err := f.read(name, func(s *snapshot) error {
			return s.each(weights, func(k, v []byte) error {
				r, kr := unseal(k, v), wire.NewReader(k[min(8, len(k)):])
				if key, weight, size := settle.ReadKey(kr), r.Uvarint(), r.Int(1<<30); r.Err() == nil && kr.Err() == nil {
					each(key, weight, size)
				} else {
					skipped = fmt.Errorf("%w: some are gone from %s", ErrDamaged, filepath.Join(f.dir, name))
				}
				return nil
			})
		})
		if failure = errors.Join(failure, skipped, err); err != nil && !errors.Is(err, ErrDamaged) {
			left = append(left, name)
		}
	}
	return left, failure
}

func (f *files) get(key settle.Key) (settle.Row, error) {
	var value []byte
	k := keyBytes(key)
	err := f.read(nameOf(key), func(s *snapshot) error {
		root, err := s.bucket(bodies)
		if err == nil {
			value, err = s.get(root, k)
		}
		if int64(len(value)) < s.pageSize {
			value = bytes.Clone(value) // so that it does not keep its page in memory
		}
		return err
	})
	if err != nil {
		return settle.Row{}, err
	}
	r := unseal(k, value)
	if weight, body := r.Uvarint(), r.Rest(); r.Err() == nil {
		return settle.Row{Key: key, Weight: weight, Body: slices.Clip(body)}, nil
	}
	return settle.Row{}, fmt.Errorf("%w: one is gone from %s", ErrDamaged, filepath.Join(f.dir, nameOf(key)))
}

// peek returns about the first bytes of a row, unchecked. It has no weight if they are not there.
func (f *files) peek(key settle.Key, bytes int) (row settle.Row, err error) {
	err = f.read(nameOf(key), func(s *snapshot) error {
		root, err := s.bucket(bodies)
		if err != nil {
			return err
		}
		value, err := s.peek(root, keyBytes(key), int64(bytes+binary.MaxVarintLen64))
		r := wire.NewReader(value)
		row = settle.Row{Key: key, Weight: r.Uvarint(), Body: r.Rest()}
		return err
	})
	return row, err
}

// write puts rows in their file, and deletes those of no weight. A file that is left empty is deleted. After a failure, some may be done.
func (f *files) write(name string, rows []*settle.Row) (err error) {
	slices.SortFunc(rows, func(a, b *settle.Row) int { return a.Compare(b.Key) })
	deletes := slices.ContainsFunc(rows, func(row *settle.Row) bool { return row.Weight == 0 })
	for len(rows) > 0 && err == nil {
		n, size := 1, memoryOf(rows[0])
		for ; n < len(rows) && size+memoryOf(rows[n]) <= commitBytes; n++ {
			size += memoryOf(rows[n])
		}
		err = f.change(name, func(file *os.File) error {
			if err := commit(file, editsOf(rows[:n]), bbolt.DefaultFillPercent); err != nil || !deletes || n < len(rows) {
				return err
			}
			return f.shrink(name, file)
		})
		rows = rows[n:]
	}
	return err
}

func editsOf(rows []*settle.Row) (edits []edit) {
	for _, row := range rows {
		k := keyBytes(row.Key)
		index, data := edit{bucket: weights, key: k}, edit{bucket: bodies, key: k}
		if row.Weight > 0 {
			index.value = seal(k, wire.AppendInt(binary.AppendUvarint(nil, row.Weight), len(row.Body)))
			data.value = binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64+len(row.Body)+crc32.Size), row.Weight)
			data.value = seal(k, append(data.value, row.Body...))
		}
		edits = append(edits, index, data)
		if row.Weight == 0 || costOf(len(row.Body)) > largeCost {
			edits = append(edits, spacers(k, row.Weight > 0)...)
		}
	}
	return edits
}

// spacers returns the edits that put or delete the keys which follow a large body, and which no row has. bbolt rewrites a leaf
// whole, and splits none of under five keys, so without them each write of a large row would write three of its neighbours again.
func spacers(key []byte, puts bool) (edits []edit) {
	for i := range byte(4) {
		e := edit{bucket: bodies, key: append(slices.Clip(key), i)}
		if puts {
			e.value = []byte{0}
		}
		edits = append(edits, e)
	}
	return edits
}

// change calls job on a file, which it makes if need be. The job may commit once.
func (f *files) change(name string, job func(*os.File) error) error {
	_ = os.Mkdir(f.dir, 0o700) // Opening the file says why, if the folder is not there now.
	f.reading.Lock()
	f.reading.Unlock() //nolint:staticcheck // Later readers get the last commit, whose pages the next leaves alone.
	return f.use(name, os.O_RDWR|os.O_CREATE, func(file *os.File) error {
		info, err := file.Stat()
		// A new file outlasts a power cut only once its folder is synced, which bbolt does not do.
		if err == nil && (info.Size() == 0 || !f.linked[name]) {
			err = store.SyncPath(f.dir)
			f.linked[name] = err == nil
		}
		if err != nil {
			return err
		}
		return job(file)
	})
}
