package follow

// This file lists the texts beside the log that are not to be read: they have been, or they are from before the first start.
// A text is known by its beginning and its length, since compression changes its file's name, inode and time.

import (
	"bytes"
	"encoding/binary"
	"io"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// maxPassed is how many texts fit a position.
const maxPassed = 96

// outline is what can be told of a text without reading it all.
type outline struct {
	// head is its first markBytes.
	head []byte
	// size wraps around, as it does in a gzipped file.
	size uint32
}

func (f *file) outline() outline {
	return outline{f.textBefore(min(f.info.Size(), markBytes), markBytes), uint32(f.info.Size())}
}

// beginsLike reports whether either head is the other's beginning, and neither is empty.
func (o outline) beginsLike(other outline) bool {
	n := min(len(o.head), len(other.head))
	return n > 0 && bytes.Equal(o.head[:n], other.head[:n])
}

// version tells a file's content from what it had before.
type version struct {
	inode         uint64
	size, changed int64
}

func (n neighbour) version() version { return version{inode(n), n.Size(), n.ModTime().UnixNano()} }

func (l *Log) outlineOf(n neighbour) (outline, error) {
	if o, ok := l.outlines[n.version()]; ok {
		return o, nil
	}
	f, err := open(n.path)
	if err != nil {
		return outline{}, err
	}
	defer func() { _ = f.Close() }() // It was only read.
	if !n.zipped() {
		return f.outline(), nil
	}
	text, err := unzipped(f)
	if err != nil {
		return outline{}, err
	}
	var size [4]byte
	if _, err := f.ReadAt(size[:], f.info.Size()-int64(len(size))); err != nil {
		return outline{}, err
	}
	head, err := io.ReadAll(io.LimitReader(text, markBytes))
	return outline{head, binary.LittleEndian.Uint32(size[:])}, err
}

// fingerprint stands for the first size bytes of a text.
type fingerprint struct{ head, size uint32 }

func (o outline) upTo(size uint32) fingerprint {
	return fingerprint{uint32(xxhash.Sum64(o.head[:min(uint32(len(o.head)), size)])), size}
}

func (o outline) fingerprint() fingerprint { return o.upTo(o.size) }

// passed is a list of texts, with the latest at the end.
type passed struct {
	texts []fingerprint
	// whole is set if none has been left out. Any other text that turns up beside the log is then new.
	whole bool
}

func (p passed) with(o outline) passed {
	if len(o.head) == 0 || p.has(o) {
		return p
	}
	p.texts = append(slices.Clip(p.texts), o.fingerprint())
	if len(p.texts) > maxPassed {
		p.texts, p.whole = p.texts[1:], false
	}
	return p
}

func (p passed) has(o outline) bool { return slices.Contains(p.texts, o.fingerprint()) }

// hasBeginningOf also knows a text that has grown since.
func (p passed) hasBeginningOf(o outline) bool {
	return slices.ContainsFunc(p.texts, func(t fingerprint) bool { return o.upTo(t.size) == t })
}

// passedNow lists the rotations that are not open, and reports whether they kept their names meanwhile.
func (l *Log) passedNow() (list passed, isSteady bool) {
	isSteady = l.steadily(func(rotations []neighbour) {
		outlines := map[version]outline{}
		list = passed{whole: len(rotations) <= maxPassed}
		for _, r := range rotations[max(len(rotations)-maxPassed, 0):] {
			if l.index(r.FileInfo) >= 0 || r.zipped() && filepath.Ext(r.path) != ".gz" {
				continue
			}
			o, err := l.outlineOf(r)
			if err != nil {
				list.whole = false
				continue
			}
			isRecent := r.changedSince(l.since)
			if !isRecent {
				outlines[r.version()] = o
			}
			if !isRecent || !slices.ContainsFunc(l.files, func(f *file) bool { return f.offset == 0 && o.beginsLike(f.outline()) }) {
				list = list.with(o)
			}
		}
		l.outlines = outlines
	})
	return list, isSteady
}
