package follow

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/wire"
)

const (
	positionFormat = 1

	doubtGone     = "the file that was being read has gone, and is not among the log's rotations"
	doubtArchived = "a rotation was compressed before it could be told whether it had been read"
)

// Position is how far a log has been read. It has hashes of the log's text, and none of the text.
type Position struct {
	// Since is a time before which no unread line was written.
	Since time.Time
	// files ends with the one that was the log.
	files []bookmark
}

type bookmark struct {
	inode  uint64
	offset int64
	// mark and head are the hashes of the markLength bytes that end at offset, and of the file's first line or so.
	mark, head uint64
	markLength int
	standing   standing
	// unread is set if the file had more.
	unread bool
}

// headBytes is how much of a file's beginning tells an edited copy from a new log.
const headBytes = 256

func (f *file) inode() uint64 { return f.info.Sys().(*syscall.Stat_t).Ino }

// textBefore returns the n bytes that end at an offset, or those of them that the file has.
func (f *file) textBefore(offset int64, n int) []byte {
	text := make([]byte, min(offset, int64(n)))
	read, _ := f.ReadAt(text, offset-int64(len(text))) // What cannot be read matches nothing.
	return text[:read]
}

func (f *file) headBefore(offset int64) uint64 {
	return xxhash.Sum64(f.textBefore(min(offset, headBytes), headBytes))
}

// Position returns the position before the last chunk's last so many bytes.
func (l *Log) Position(unread int) Position {
	p := Position{Since: l.since}
	for _, f := range l.files {
		at := f.place
		if f == l.lastRead && unread > 0 {
			at.offset -= int64(unread)
			at.mark = f.textBefore(at.offset, markBytes)
		}
		p.files = append(p.files, bookmark{
			inode: f.inode(), offset: f.skipped + at.offset, mark: xxhash.Sum64(at.mark), markLength: len(at.mark),
			head: f.headBefore(at.offset), standing: f.standing, unread: at.offset < f.info.Size(),
		})
	}
	return p
}

// String encodes the position in under 2,048 characters.
func (p Position) String() string {
	files := p.files[max(len(p.files)-4*maxFiles, 0):]
	b := wire.AppendInt(binary.AppendVarint([]byte{positionFormat}, p.Since.UnixMilli()), len(files))
	for _, f := range files {
		b = binary.AppendUvarint(binary.AppendUvarint(b, f.inode), uint64(f.offset))
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, f.mark), f.head)
		b = wire.AppendBool(append(wire.AppendInt(b, f.markLength), byte(f.standing)), f.unread)
	}
	return base64.RawURLEncoding.EncodeToString(b)
}

// ParsePosition reads what String returned.
func ParsePosition(text string) (p Position, ok bool) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	r := wire.NewReader(b)
	format := r.Byte()
	p.Since = time.UnixMilli(r.Varint())
	for range r.Int(4 * maxFiles) {
		p.files = append(p.files, bookmark{
			inode: r.Uvarint(), offset: int64(r.Int(math.MaxInt)), mark: r.Uint64(), head: r.Uint64(),
			markLength: r.Int(markBytes), standing: standing(r.Byte()), unread: r.Bool(),
		})
	}
	return p, err == nil && r.Err() == nil && format == positionFormat && len(p.files) > 0
}

// seek moves a file to a bookmark, and reports whether it has the text that was read last there.
func (f *file) seek(b bookmark) bool {
	at := place{offset: b.offset - f.skipped}
	if at.mark = f.textBefore(at.offset, b.markLength); at.offset > f.info.Size() || xxhash.Sum64(at.mark) != b.mark {
		return false
	}
	f.place, f.standing = at, b.standing
	f.inLine = len(at.mark) > 0 && !bytes.ContainsAny(at.mark[len(at.mark)-1:], "\r\n")
	return true
}

// Resume is Open, but goes on from a position, through whatever rotations have come since.
func Resume(ctx context.Context, path string, p Position) (*Log, error) {
	l := watch(ctx, path)
	current, err := open(path)
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	l.since = p.Since
	var last *file // the one that was the log
	rotations := slices.DeleteFunc(l.neighbours(), func(n neighbour) bool { return !rotatedName.MatchString(l.added(n.Name())) })
	archive := -1 // that has the last file
	for i, b := range p.files {
		wasLog := i == len(p.files)-1
		var at int
		switch last, at = l.find(b, current, rotations, wasLog || b.unread); {
		case last == nil && (wasLog || b.unread):
			l.doubt = doubtGone
		case last != nil && last != current:
			if l.files = append(l.files, last); rotations[at].zipped() && wasLog {
				archive = at
			}
			rotations[at].path = "" // It is taken.
		}
	}
	if last != current {
		l.addRotatedSince(p.Since, rotations, archive, last)
		l.startReplacement(current, p.files[len(p.files)-1], last)
	} else if slices.ContainsFunc(rotations, func(r neighbour) bool { return r.path != "" && !r.zipped() && r.changedSince(p.Since) }) {
		l.doubt = doubtCopied
	}
	current.standing, l.files = seenAsLog, append(l.files, current)
	l.noteBystanders()
	return l, nil
}

// find returns the file that has a bookmark, moved to it, and its index if it is one of the rotations.
// The file of the same inode comes first, then a copy, and then an archive.
func (l *Log) find(b bookmark, current *file, rotations []neighbour, searchArchives bool) (*file, int) {
	for _, sameInode := range []bool{true, false} {
		isIt := func(f *file) bool {
			return (f.inode() == b.inode) == sameInode && (sameInode || b.offset > 0) && f.seek(b)
		}
		if current.offset == 0 && isIt(current) {
			return current, 0
		}
		for i, r := range slices.Backward(rotations) {
			if f, err := open(r.path); err == nil && !r.zipped() && isIt(f) {
				return f, i
			} else if err == nil {
				_ = f.Close() // It was only read.
			}
		}
	}
	for i, r := range rotations {
		if !searchArchives || !r.zipped() || b.offset == 0 || !r.changedSince(l.since.Add(-archiveAge)) {
			continue
		}
		if f, err := unzip(r.path, place{b.offset, make([]byte, b.markLength)}); err == nil && f.seek(b) {
			return f, i
		} else if err == nil {
			_ = f.Close()
		}
	}
	return nil, 0
}

// archiveAge is how long before a position an archive may be dated, and still be searched. It has the time of its last line.
const archiveAge = 24 * time.Hour

// addRotatedSince adds the files that were the log only after a position. An archive's time may be that of
// its making, so it is known to be one of those only if it comes after the archive of the file that was being read.
func (l *Log) addRotatedSince(since time.Time, rotations []neighbour, archive int, last *file) {
	for i, r := range rotations {
		if r.path == "" || !r.changedSince(since) || l.index(r.FileInfo) >= 0 {
			continue
		}
		missed, err := open(r.path)
		if r.zipped() && err == nil {
			if _ = missed.Close(); archive < 0 || i < archive {
				if last == nil || archive < 0 && r.ModTime().After(last.info.ModTime().Add(fileClock)) && !r.isBeingMadeOf(last) {
					l.doubt = doubtArchived
				}
				continue
			}
			missed, err = unzip(r.path, place{})
		}
		if err != nil {
			l.doubt = doubtCopied
			continue
		}
		if missed.standing = guessed; l.skipCopied(missed, l.files) {
			l.doubt = doubtCopied
		}
		l.files = append(l.files, missed)
	}
}

// startReplacement decides where to read a log from that is not the file of a bookmark. That file is last, if it has been found.
func (l *Log) startReplacement(current *file, b bookmark, last *file) {
	switch {
	case last == nil && b.offset > 0 && current.headBefore(b.offset) == b.head: // To read an edited copy again would count its lines twice.
		l.doubt = doubtRewritten
		_ = current.skipToEnd(l.buffer) // An error will recur.
	case current.inode() == b.inode: // or else a new file has been given its inode
		l.doubt = doubtTruncated
	case len(l.files) > 0:
		current.follows = l.files[len(l.files)-1].lastWritten()
	}
}
