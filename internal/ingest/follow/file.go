package follow

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"peerstat/internal/host/birth"
)

// markBytes is how much of what was read last tells a log from another.
const markBytes = 4 << 10

// place is how far a log has been read.
type place struct {
	offset int64
	// mark is the text that ends at offset.
	mark []byte
}

// in reports whether a file has the text that was read last, at the same offset.
func (p place) in(f io.ReaderAt) bool {
	found := make([]byte, len(p.mark))
	n, _ := f.ReadAt(found, p.offset-int64(len(p.mark)))
	return bytes.Equal(found[:n], p.mark)
}

// source is an open file, or the text of an archive.
type source interface {
	io.ReaderAt
	io.Closer
	Name() string
	Stat() (os.FileInfo, error)
}

type file struct {
	source
	place
	// info is from the last look. What was added later waits for the next.
	info   os.FileInfo
	active time.Time

	// head is the text's first headBytes or fewer, and recent the last chunk with the mark before it, in the log's buffer.
	// A position is made from those, since the file may have been truncated meanwhile.
	head, recent []byte
	// born tells the file from a later one that is given its inode. It is zero where the system does not say.
	born time.Duration
	// inLine is set while the place is inside a line that is too long, whose rest is left out.
	inLine bool

	standing standing
	// follows is the file that was the log before this one, until this one's first line has been read.
	follows *file
	// moved is set while another file is the log, and writtenSinceMoved once this one has grown after that was seen.
	moved, writtenSinceMoved bool
}

// standing is how sure it is that a file's lines are the log's.
type standing uint8

const (
	seenAsLog standing = iota
	// guessed is taken for a rotation by its name and its time.
	guessed
	// doubted was guessed, and has grown since, as another writer's log would.
	doubted
)

// lastWritten returns the file, or if it is empty the one that it follows.
func (f *file) lastWritten() *file {
	if f.info.Size() == 0 {
		return f.follows
	}
	return f
}

// beginsInsideALine reports whether the file's first line may be the rest of one that the file before it, which has been read, leaves unfinished.
// It is not if that one's writer has stayed with it.
func (f *file) beginsInsideALine() bool {
	last := f.follows
	if last == nil || last.offset >= last.info.Size() {
		return false
	}
	return !last.writtenSinceMoved || last.info.ModTime().Before(f.info.ModTime())
}

// end returns the place at which the file ends.
func (f *file) end() place {
	mark := make([]byte, min(f.info.Size(), markBytes))
	_, _ = f.ReadAt(mark, f.info.Size()-int64(len(mark))) // What cannot be read matches nothing.
	return place{f.info.Size(), mark}
}

// sharesText reports whether either file is the other's beginning.
func (f *file) sharesText(other *file) bool {
	return f.outline().beginsLike(other.outline()) && (f.end().in(other) || other.end().in(f))
}

// textBefore returns the n bytes that end at an offset, or those of them that the file has.
func (f *file) textBefore(offset int64, n int) []byte {
	text := make([]byte, min(offset, int64(n)))
	read, _ := f.ReadAt(text, offset-int64(len(text))) // What cannot be read matches nothing.
	return text[:read]
}

func inode(info os.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func open(path string) (*file, error) {
	// Opening a pipe would block, so look first.
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file", path)
	}
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	opened := &file{source: f, info: info, born: birth.Of(f), active: time.Now()}
	opened.noteHead()
	return opened, nil
}

func (f *file) noteHead() { f.head = f.textBefore(headBytes, headBytes) }

// isRewritten reports whether the file has lost the text that was read last, or if none has been, the head that it was seen with.
func (f *file) isRewritten() bool {
	if f.offset == 0 {
		return !place{int64(len(f.head)), f.head}.in(f)
	}
	return !f.in(f)
}

func (f *file) deleted() bool { return f.info.Sys().(*syscall.Stat_t).Nlink == 0 }

// finished reports whether the file can get no more lines, or only takes up the disk.
func (f *file) finished() bool { return f.isArchive() || f.deleted() && time.Since(f.active) > linger }

func (f *file) skipToEnd(buffer []byte) error {
	f.place = place{offset: max(f.info.Size()-MaxLine, 0)}
	_, err := f.lines(buffer)
	return err
}

// lines reads the whole lines after the offset, or a buffer of one that is too long, or up to the end of a gap.
// It reads none if the file has been rewritten.
func (f *file) lines(buffer []byte) ([]byte, error) {
	size, marked := min(f.info.Size()-f.offset, MaxLine), len(f.mark)
	if size <= 0 {
		return nil, nil
	}
	head := f.head
	if len(head) < headBytes || f.offset == 0 {
		head = f.textBefore(headBytes, headBytes)
	}
	n, err := f.ReadAt(buffer[:marked+int(size)], f.offset-int64(marked))
	if err != nil && !errors.Is(err, io.EOF) || !bytes.HasPrefix(buffer[:n], f.mark) || f.offset == 0 && f.isRewritten() {
		return nil, ignoreEOF(err)
	}
	start, end := firstGap(buffer[marked:n])
	text := wholeLines(buffer[marked:][:start])
	if len(text) == 0 && start < end {
		text = buffer[marked:][:end]
	}
	if len(text) == 0 {
		return nil, nil
	}
	end = marked + len(text)
	f.head, f.recent = head, buffer[:end]
	f.offset, f.mark, f.active = f.offset+int64(len(text)), append(f.mark[:0], buffer[max(end-markBytes, 0):end]...), time.Now()
	return text, nil
}

// minGap is how many zero bytes inside a line are no part of its text.
const minGap = 8

// firstGap finds a run of zeros that nobody wrote, or else gives the text's end twice.
// A power cut leaves one, and so does a writer that does not append, after a truncation.
func firstGap(text []byte) (start, end int) {
	for {
		next := bytes.IndexByte(text[end:], 0)
		if next < 0 {
			return len(text), len(text)
		}
		start = end + next
		end = len(text) - len(bytes.TrimLeft(text[start:], "\x00"))
		if start == 0 || text[start-1] == '\n' || end-start >= minGap {
			return start, end
		}
	}
}

// GzipMagic begins gzipped data.
const GzipMagic = "\x1f\x8b\x08"

// wholeLines cuts off an unfinished line, unless that is all there is and it is too long to wait for, or is gzipped and so may never end.
func wholeLines(text []byte) []byte {
	if end := bytes.LastIndexAny(text, "\r\n"); end >= 0 || len(text) < MaxLine && !bytes.HasPrefix(text, []byte(GzipMagic)) {
		return text[:end+1]
	}
	return text
}

// skipShared moves past the text that another file has at the same place.
func (f *file) skipShared(other *file, buffer []byte) {
	for {
		before := place{f.offset, bytes.Clone(f.mark)}
		text, _ := f.lines(buffer) // An error will recur.
		theirs := make([]byte, len(text))
		n, _ := other.ReadAt(theirs, before.offset)
		if len(text) > 0 && bytes.Equal(text, theirs[:n]) {
			continue
		}
		shared := 0
		for shared < n && text[shared] == theirs[shared] {
			shared++
		}
		f.offset = before.offset + int64(len(wholeLines(text[:shared])))
		f.mark = f.textBefore(f.offset, markBytes)
		return
	}
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
