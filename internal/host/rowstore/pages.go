package rowstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"math"
	"sort"

	boltErrors "go.etcd.io/bbolt/errors"
)

// bbolt reads through a map of its file. Go cannot collect garbage while a thread stands in a page fault, so a disk that hangs
// there stops the whole agent, where one that hangs in a system call stops only its caller. So files are read here, by system calls.
// bbolt only writes them, and finds the pages that it needs in the cache (readAhead).
//
// This is version 2 of bbolt's format, in the machine's byte order. An item's position counts from the item.
//
//	page:        id (8) | kind (2) | items (2) | further pages (4) | the items
//	meta:        magic (4) | version (4) | page size (4) | 4 | root (8) | 8 | free list (8) | pages (8) | commit (8) | FNV-1a (8)
//	branch item: position (4) | key's length (4) | child (8)
//	leaf item:   4 | position (4) | key's length (4) | value's length (4)
//	free list:   the pages (8 each), after their number (8) if the items are given as 65,535
//	bucket:      root (8) | 8 | its only leaf, if the root is 0
const (
	headerSize, itemSize, metaSize, bucketSize = 16, 16, 64, 16
	branchKind, leafKind, freeListKind         = 0x01, 0x02, 0x10
	boltMagic, boltVersion                     = 0xED0CDAED, 2
	// maxDepth is far more than any tree has. It ends the search in a damaged one that leads back to itself.
	maxDepth = 16
)

var native = binary.NativeEndian

// errBadPage says that a file is damaged beyond the use of its checksums.
var errBadPage = fmt.Errorf("%w: a page makes no sense", boltErrors.ErrInvalid)

// snapshot is a file as of one commit. Its pages stay as they are until the commit after the next begins.
type snapshot struct {
	file                          io.ReaderAt
	pageSize                      int64
	root, freeList, pages, commit uint64
}

// readSnapshot returns a file's last commit.
func readSnapshot(file io.ReaderAt) (last *snapshot, err error) {
	// Pages 0 and 1 take turns to describe it, and either may be torn.
	for at := int64(0); at <= 64<<10; at = max(2*at, 4<<10) {
		b, err := readAt(file, at+headerSize, metaSize)
		if errors.Is(err, errBadPage) {
			break
		} else if err != nil {
			return nil, err
		}
		s := &snapshot{file, int64(native.Uint32(b[8:])), native.Uint64(b[16:]), native.Uint64(b[32:]), native.Uint64(b[40:]), native.Uint64(b[48:])}
		sum := fnv.New64a()
		sum.Write(b[:56])
		sound := native.Uint32(b) == boltMagic && native.Uint32(b[4:]) == boltVersion && native.Uint64(b[56:]) == sum.Sum64()
		if sound && (at == 0 || at == s.pageSize) && (last == nil || s.commit > last.commit) {
			last = s
		}
		if last != nil && at >= last.pageSize {
			break
		}
	}
	if last == nil {
		return nil, errBadPage
	}
	return last, nil
}

func readAt(file io.ReaderAt, at, size int64) ([]byte, error) {
	b := make([]byte, size)
	n, err := file.ReadAt(b, at)
	if n == len(b) {
		return b, nil
	} else if errors.Is(err, io.EOF) {
		err = errBadPage
	}
	return nil, err
}

// page is a page with those that it runs on into. Only its head has been read, since a leaf may hold several large rows.
type page struct {
	*io.SectionReader
	head  []byte
	kind  uint16
	items []item
	// flawed says that some items have been left out, since they point outside the leaf.
	flawed bool
}

type item struct {
	key      []byte
	child    uint64 // of a branch
	at, size int64  // of a leaf's value
}

func (s *snapshot) page(id uint64) (*page, error) {
	if id < 2 || id >= s.pages {
		return nil, errBadPage
	}
	head, err := readAt(s.file, int64(id)*s.pageSize, s.pageSize)
	if err != nil {
		return nil, err
	}
	length := 1 + uint64(native.Uint32(head[12:]))
	if native.Uint64(head) != id || id+length > s.pages {
		return nil, errBadPage
	}
	return parsePage(io.NewSectionReader(s.file, int64(id)*s.pageSize, int64(length)*s.pageSize), head)
}

func parsePage(whole *io.SectionReader, head []byte) (*page, error) {
	p := &page{SectionReader: whole, head: head, kind: native.Uint16(head[8:])}
	if p.kind == freeListKind {
		return p, nil
	}
	count := int64(native.Uint16(head[10:]))
	if p.kind != leafKind && (p.kind != branchKind || count == 0) {
		return nil, errBadPage
	}
	table, err := p.bytes(headerSize, count*itemSize)
	if err != nil {
		return nil, err
	}
	p.items = make([]item, 0, count)
	for i := range count {
		var it item
		b := table[i*itemSize:]
		if p.kind == leafKind {
			b, it.size = b[4:], int64(native.Uint32(b[12:]))
		} else {
			it.child = native.Uint64(b[8:])
		}
		keyAt, keySize := headerSize+i*itemSize+int64(native.Uint32(b)), int64(native.Uint32(b[4:]))
		if it.at = keyAt + keySize; p.kind == leafKind && it.at+it.size > p.Size() {
			p.flawed = true
			continue
		}
		if it.key, err = p.bytes(keyAt, keySize); err != nil {
			return nil, err
		}
		p.items = append(p.items, it)
	}
	return p, nil
}

// bytes returns a part of the page, which may share the head's memory.
func (p *page) bytes(at, size int64) ([]byte, error) {
	switch {
	case at+size <= int64(len(p.head)):
		return p.head[at : at+size : at+size], nil
	case at+size > p.Size():
		return nil, errBadPage
	}
	return readAt(p, at, size)
}

// placeOf returns which of some items a key belongs under: the last that is not after it, or else the first.
func placeOf(items []item, key []byte) int {
	return max(sort.Search(len(items), func(i int) bool { return bytes.Compare(items[i].key, key) > 0 })-1, 0)
}

// bucket returns the root of a bucket's tree, which is empty if there is no such bucket.
func (s *snapshot) bucket(name []byte) (*page, error) {
	top, err := s.page(s.root)
	if err != nil {
		return nil, err
	}
	b, err := s.get(top, name)
	switch {
	case err != nil || b == nil:
		return &page{SectionReader: io.NewSectionReader(s.file, 0, 0), kind: leafKind}, err
	case len(b) >= bucketSize && native.Uint64(b) != 0:
		return s.page(native.Uint64(b))
	case len(b) < bucketSize+headerSize:
		return nil, errBadPage
	}
	b = b[bucketSize:]
	return parsePage(io.NewSectionReader(bytes.NewReader(b), 0, int64(len(b))), b)
}

// get returns a key's value in a tree, or nil.
func (s *snapshot) get(p *page, key []byte) ([]byte, error) { return s.peek(p, key, math.MaxInt64) }

// peek is get for no more than the first bytes of the value.
func (s *snapshot) peek(p *page, key []byte, most int64) (value []byte, err error) {
	for depth := 0; p.kind == branchKind && depth < maxDepth; depth++ {
		if p, err = s.page(p.items[placeOf(p.items, key)].child); err != nil {
			return nil, err
		}
	}
	if p.kind != leafKind {
		return nil, errBadPage
	}
	if i := placeOf(p.items, key); i < len(p.items) && bytes.Equal(p.items[i].key, key) {
		return p.bytes(p.items[i].at, min(p.items[i].size, most))
	}
	return nil, nil
}

// walk visits the pages of a bucket, with its leaves in order.
func (s *snapshot) walk(bucket []byte, visit func(*page) error) error {
	leaves, err := s.leaves(bucket, visit)
	for i := 0; i < len(leaves) && err == nil; i++ {
		err = s.visitLeaf(leaves[i], visit)
	}
	return err
}

// leaves visits a bucket's root and its branches, and returns the items that lead to its other pages, in order.
func (s *snapshot) leaves(bucket []byte, visit func(*page) error) ([]item, error) {
	root, err := s.bucket(bucket)
	if err != nil {
		return nil, err
	}
	if err := visit(root); err != nil || root.kind == leafKind {
		return nil, err
	}
	level := root.items
	for depth := 0; len(level) > 0 && depth < maxDepth; depth++ {
		var below []item
		for i, it := range level {
			p, err := s.page(it.child)
			switch {
			case err != nil:
				return nil, err
			case i == 0 && p.kind == leafKind: // All leaves are equally deep.
				return level, nil
			case p.kind != branchKind || uint64(len(below)) > s.pages:
				return nil, errBadPage
			}
			if err := visit(p); err != nil {
				return nil, err
			}
			below = append(below, p.items...)
		}
		level = below
	}
	return nil, errBadPage
}

func (s *snapshot) visitLeaf(it item, visit func(*page) error) error {
	p, err := s.page(it.child)
	if err != nil {
		return err
	} else if p.kind != leafKind {
		return errBadPage
	}
	return visit(p)
}

// each calls visit for the keys and values of a bucket, in order.
func (s *snapshot) each(bucket []byte, visit func(key, value []byte) error) error {
	return s.walk(bucket, func(p *page) error {
		for i := 0; p.kind == leafKind && i < len(p.items); i++ {
			value, err := p.bytes(p.items[i].at, p.items[i].size)
			if err == nil {
				err = visit(p.items[i].key, value)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// freePages returns how many pages hold nothing.
func (s *snapshot) freePages() (int64, error) {
	p, err := s.page(s.freeList)
	if err != nil {
		return 0, err
	}
	if count := native.Uint16(p.head[10:]); count < math.MaxUint16 {
		return int64(count), nil
	}
	return int64(native.Uint64(p.head[headerSize:])), nil
}
