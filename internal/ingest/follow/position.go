package follow

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/wire"
)

const (
	positionFormat = 1
	// maxBookmarks is how many a position may have, and keptBookmarks how many it is given. The files before them have been read.
	maxBookmarks  = 4 * maxFiles
	keptBookmarks = 2 * maxFiles
)

// Position is how far a log has been read. It has hashes of the log's text, and none of the text.
type Position struct {
	// Since is a time before which no unread line was written.
	Since time.Time
	// files ends with the one that was the log. Rotations that have not been begun are left out.
	files []bookmark
	// born is that of the file that was the log.
	born time.Duration
	// emptied is when that file was last changed, if it was empty.
	emptied time.Duration
	// passed is the other rotations.
	passed passed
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

// headBefore returns the hash of the beginning of what comes before an offset, or if nothing does, of the first line.
func (f *file) headBefore(offset int64) uint64 {
	n := min(offset, headBytes)
	if n > 0 && n <= int64(len(f.head)) {
		return xxhash.Sum64(f.head[:n])
	}
	text := f.head
	if offset > 0 || len(text) == 0 {
		text = f.textBefore(cmp.Or(n, headBytes), headBytes)
	}
	if offset == 0 {
		text, _, _ = bytes.Cut(text, []byte("\n"))
	}
	return xxhash.Sum64(text)
}

func (f *file) emptied() time.Duration {
	if f.info.Size() > 0 {
		return 0
	}
	return time.Duration(f.info.ModTime().UnixNano())
}

// Position returns the position before the last chunk's last so many bytes.
func (l *Log) Position(unread int) Position {
	p := Position{Since: l.since, born: l.current().born, emptied: l.current().emptied(), passed: l.passed}
	var marked []*file
	for _, f := range l.files {
		at := f.place
		if f == l.lastRead && unread > 0 {
			end := len(f.recent) - unread
			at = place{at.offset - int64(unread), f.recent[max(end-markBytes, 0):end]}
		}
		if f.standing == guessed && at.offset == 0 {
			continue
		}
		marked = append(marked, f)
		p.files = append(p.files, bookmark{
			inode: inode(f.info), offset: at.offset, mark: xxhash.Sum64(at.mark), markLength: len(at.mark),
			head: f.headBefore(at.offset), standing: f.standing, unread: at.offset < f.info.Size(),
		})
	}
	for ; len(p.files) > keptBookmarks; p.files, marked = p.files[1:], marked[1:] {
		p.passed = p.passed.with(marked[0].outline())
	}
	return p
}

// String encodes the position in under 2,048 characters.
func (p Position) String() string {
	b := wire.AppendInt(binary.AppendVarint([]byte{positionFormat}, p.Since.UnixMilli()), len(p.files))
	for _, f := range p.files {
		b = binary.AppendUvarint(binary.AppendUvarint(b, f.inode), uint64(f.offset))
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, f.mark), f.head)
		b = wire.AppendBool(append(wire.AppendInt(b, f.markLength), byte(f.standing)), f.unread)
	}
	b = wire.AppendInt(wire.AppendBool(binary.AppendVarint(b, int64(p.born)), p.passed.whole), len(p.passed.texts))
	for _, t := range p.passed.texts {
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, t.head), t.size)
	}
	if p.emptied != 0 {
		b = binary.AppendVarint(b, int64(p.emptied))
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
	if r.Len() > 0 { // An earlier release's position ends here.
		p.born, p.passed.whole = time.Duration(r.Varint()), r.Bool()
		for range r.Int(maxPassed) {
			p.passed.texts = append(p.passed.texts, fingerprint{r.Uint32(), r.Uint32()})
		}
	}
	if r.Len() > 0 {
		p.emptied = time.Duration(r.Varint())
	}
	return p, err == nil && r.Err() == nil && format == positionFormat && len(p.files) > 0
}

// has reports whether a file has the text that was read last at a bookmark.
func (f *file) has(b bookmark) bool {
	return b.offset <= f.info.Size() && xxhash.Sum64(f.textBefore(b.offset, b.markLength)) == b.mark
}

// seek moves a file to a bookmark that it has.
func (f *file) seek(b bookmark) {
	f.place, f.standing = place{b.offset, f.textBefore(b.offset, b.markLength)}, b.standing
	f.noteHead()
	f.inLine = len(f.mark) > 0 && !bytes.ContainsAny(f.mark[len(f.mark)-1:], "\r\n\x00")
	if b.standing == guessed && !b.unread && f.info.Size() > b.offset {
		f.standing = doubted
	}
}

// begins reports whether a text begins as the bookmark's did, of which something had been read.
func (b bookmark) begins(o outline) bool {
	return b.offset > 0 && xxhash.Sum64(o.head[:min(int64(len(o.head)), b.offset, headBytes)]) == b.head
}
