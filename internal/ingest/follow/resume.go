package follow

import (
	"bytes"
	"cmp"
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
	// maxBookmarks is how many fit a position. The files before them have been read.
	maxBookmarks = 4 * maxFiles

	doubtGone     = "the file that was being read has gone, and is not among the log's rotations"
	doubtArchived = "a rotation was compressed before it could be told whether it had been read"
)

// Position is how far a log has been read. It has hashes of the log's text, and none of the text.
type Position struct {
	// Since is a time before which no unread line was written.
	Since time.Time
	// files ends with the one that was the log. Rotations that have not been begun are left out, and found again by their time.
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

// headBefore returns the hash of the beginning of what comes before an offset, or if nothing does, of the first line.
func (f *file) headBefore(offset int64) uint64 {
	text := f.textBefore(min(cmp.Or(offset, headBytes), headBytes), headBytes)
	if offset == 0 {
		text, _, _ = bytes.Cut(text, []byte("\n"))
	}
	return xxhash.Sum64(text)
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
		if f.standing == guessed && f.skipped+at.offset == 0 {
			continue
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
	files := p.files[max(len(p.files)-maxBookmarks, 0):]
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
	for range r.Int(maxBookmarks) {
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

// skipIfRead moves a file to its end, if one of some bookmarks is there.
func (f *file) skipIfRead(bookmarks []bookmark) {
	for _, b := range bookmarks {
		if b.offset == f.info.Size() && f.seek(b) {
			return
		}
	}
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
	reached, lastBegun, ofLog := progress{}, p.lastBegun(), p.files[len(p.files)-1]
	taken := 0 // the latest rotation that has a bookmark. They lose their paths.
	for i, b := range p.files {
		wasLog := i == len(p.files)-1
		var at int
		switch last, at = l.find(b, current, rotations, i == lastBegun || b.unread); {
		case last == nil && (wasLog || b.unread):
			l.doubt = doubtGone
		case last != nil && last != current:
			if l.files = append(l.files, last); i == lastBegun {
				reached = progress{last, at, rotations[at].zipped()}
			}
			rotations[at].path, taken = "", max(taken, at)
		}
	}
	for i := 0; i < taken && len(p.files) >= maxBookmarks; i++ {
		rotations[i].path = ""
	}
	switch found := len(l.files); {
	case last != current:
		l.addRotatedSince(p, rotations, reached)
		l.startReplacement(current, ofLog, last)
	case ofLog.offset == 0: // Any log begins so, and a later one may have its inode.
		l.addRotatedSince(p, rotations, reached, current)
		if len(l.files) > found && (!ofLog.unread || current.headBefore(0) != ofLog.head) {
			l.doubt = doubtTruncated
		}
	case slices.ContainsFunc(rotations, func(r neighbour) bool { return r.path != "" && !r.zipped() && r.changedSince(p.Since) }):
		l.doubt = doubtCopied
	}
	current.standing, l.files = seenAsLog, append(l.files, current)
	l.noteBystanders()
	return l, nil
}

// lastBegun returns the index of the last file of which anything was read, or -1.
func (p Position) lastBegun() int {
	i := len(p.files) - 1
	for i >= 0 && p.files[i].offset == 0 {
		i--
	}
	return i
}

// progress is that file and its index, if it has been found among the rotations.
type progress struct {
	file   *file
	at     int
	zipped bool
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

// addRotatedSince adds the files that were the log only after a position, but for what they have copied from the others.
// An archive's time may be that of its making. So it is one of them only if it comes after the archive that was reached, or by its dates.
func (l *Log) addRotatedSince(p Position, rotations []neighbour, reached progress, others ...*file) {
	for i, r := range rotations {
		var missed *file
		var err error
		switch last := reached.file; {
		case r.path == "" || !r.changedSince(p.Since) || l.index(r.FileInfo) >= 0:
			continue
		case !r.zipped():
			missed, err = open(r.path)
		case r.isBeingMade(rotations):
			continue
		case reached.zipped && i > reached.at:
			if missed, err = unzip(r.path, place{}); err == nil { // A writer may have stayed with an earlier file for longer.
				missed.skipIfRead(p.files[:p.lastBegun()])
			}
		case reached.zipped, last != nil && !r.ModTime().After(last.info.ModTime().Add(fileClock)):
			continue
		default:
			if missed = p.unzipLater(r); missed == nil {
				l.doubt = doubtArchived
				continue
			}
		}
		if err != nil {
			l.doubt = doubtCopied
			continue
		}
		if missed.standing = guessed; l.skipCopied(missed, slices.Concat(l.files, others)) {
			l.doubt = doubtCopied
		}
		l.files = append(l.files, missed)
	}
}

// unzipLater returns an archive's text if its first line is dated after the position, and has not been read. Otherwise it returns nil.
func (p Position) unzipLater(archive neighbour) *file {
	f, err := unzip(archive.path, place{})
	if err != nil {
		return nil
	}
	first, _, _ := bytes.Cut(f.textBefore(markBytes, markBytes), []byte("\n"))
	isBegun := slices.ContainsFunc(p.files, func(b bookmark) bool { return b.offset > 0 && f.headBefore(b.offset) == b.head })
	if at := DateOf(first); isBegun || at.Before(p.Since) || at.After(archive.ModTime().Add(dateUnit)) {
		_ = f.Close() // It is a temporary copy.
		return nil
	}
	return f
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
