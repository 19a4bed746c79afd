package follow

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"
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

type file struct {
	*os.File
	place
	// info is from the last look. What was added later waits for the next.
	info   os.FileInfo
	active time.Time

	// skipped is how much of an archive's text comes before this file's.
	skipped int64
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
func (f *file) sharesText(other *file) bool { return f.end().in(other) || other.end().in(f) }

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
	return &file{File: f, info: info, active: time.Now()}, nil
}

func (f *file) deleted() bool { return f.info.Sys().(*syscall.Stat_t).Nlink == 0 }

// finished reports whether the file only takes up the disk.
func (f *file) finished() bool { return f.deleted() && time.Since(f.active) > linger }

func (f *file) skipToEnd(buffer []byte) error {
	f.place = place{offset: max(f.info.Size()-MaxLine, 0)}
	_, err := f.lines(buffer)
	return err
}

// lines reads the whole lines after the offset, or a buffer of one that is too long.
// It reads none if the file has been rewritten.
func (f *file) lines(buffer []byte) ([]byte, error) {
	for {
		size, marked := min(f.info.Size()-f.offset, MaxLine), len(f.mark)
		if size <= 0 {
			return nil, nil
		}
		n, err := f.ReadAt(buffer[:marked+int(size)], f.offset-int64(marked))
		if err != nil && !errors.Is(err, io.EOF) || !bytes.HasPrefix(buffer[:n], f.mark) {
			return nil, ignoreEOF(err)
		}
		text := wholeLines(buffer[marked:n])
		if len(text) == 0 {
			return nil, nil
		}
		end := marked + len(text)
		f.offset, f.mark, f.active = f.offset+int64(len(text)), append(f.mark[:0], buffer[max(end-markBytes, 0):end]...), time.Now()
		// A writer that does not append leaves a hole where the log was truncated.
		text = bytes.TrimLeft(text, "\x00")
		if len(text) > 0 {
			return text, nil
		}
	}
}

// wholeLines cuts off an unfinished line, unless that is all there is and it is too long to wait for.
func wholeLines(text []byte) []byte {
	if end := bytes.LastIndexAny(text, "\r\n"); end >= 0 || len(text) < MaxLine {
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
		f.place = place{offset: before.offset + int64(len(wholeLines(text[:shared])))}
		return
	}
}

// unzip returns a deleted temporary file with what an archive has from the start of a mark on.
func unzip(path string, at place) (*file, error) {
	archive, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = archive.Close() }() // It was only read.
	text, err := gzip.NewReader(archive)
	if err != nil {
		return nil, err
	}
	if _, err := io.CopyN(io.Discard, text, at.offset-int64(len(at.mark))); err != nil {
		return nil, err
	}
	rest, err := os.CreateTemp("", "peerstat-follow")
	if err != nil {
		return nil, err
	}
	f := &file{File: rest, place: place{int64(len(at.mark)), at.mark}, skipped: at.offset - int64(len(at.mark))}
	if err = os.Remove(rest.Name()); err == nil {
		_, err = io.Copy(rest, text)
	}
	if err == nil {
		f.info, err = rest.Stat()
	}
	if err != nil {
		return nil, errors.Join(err, rest.Close())
	}
	return f, nil
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
