package follow

import (
	"compress/gzip"
	"errors"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"peerstat/internal/host/birth"
)

// lookBack is how far before its last read an archive can be read without starting again: a chunk and its mark.
const lookBack = MaxLine + markBytes

// archive gives a gzipped file's text in place, since there may be no folder to unpack it in.
type archive struct {
	*os.File
	size int64
	head []byte
	// text goes on at end. window is what came just before that.
	text   io.Reader
	end    int64
	window []byte
}

// unzip opens an archive, and checks all of it.
func unzip(path string) (*file, error) {
	zipped, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	a := &archive{File: zipped}
	f := &file{source: a}
	if err = a.measure(); err == nil {
		f.info, err = a.Stat()
	}
	if err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return f, nil
}

func unzipped(f io.ReaderAt) (io.Reader, error) {
	return gzip.NewReader(io.NewSectionReader(f, 0, math.MaxInt64))
}

func (a *archive) measure() error {
	text, err := unzipped(a.File)
	if err != nil {
		return err
	}
	if a.head, err = io.ReadAll(io.LimitReader(text, markBytes)); err != nil {
		return err
	}
	rest, err := io.Copy(io.Discard, text)
	a.size = int64(len(a.head)) + rest
	return err
}

// ReadAt is quick at the text's head, and near the last read.
func (a *archive) ReadAt(p []byte, offset int64) (n int, err error) {
	switch end := min(offset+int64(len(p)), a.size); {
	case offset >= end:
	case end <= int64(len(a.head)):
		n = copy(p, a.head[offset:])
	default:
		if err := a.cover(offset, end); err != nil {
			a.text = nil
			return 0, err
		}
		n = copy(p, a.window[offset-a.start():])
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (a *archive) start() int64 { return a.end - int64(len(a.window)) }

// cover moves the window over a part of the text.
func (a *archive) cover(from, to int64) (err error) {
	if a.text == nil || from < a.start() {
		a.end, a.window = 0, a.window[:0]
		a.text, err = unzipped(a.File)
	}
	for err == nil && a.end < to {
		spent := max(min(from, a.end-lookBack)-a.start(), 0)
		kept, more := len(a.window)-int(spent), int(min(to-a.end, MaxLine))
		a.window = slices.Grow(slices.Delete(a.window, 0, int(spent)), more)[:kept+more]
		a.end += int64(more)
		_, err = io.ReadFull(a.text, a.window[kept:])
	}
	return err
}

// Stat gives the size of the text.
func (a *archive) Stat() (os.FileInfo, error) {
	info, err := a.File.Stat()
	return resized{info, a.size}, err
}

type resized struct {
	os.FileInfo
	size int64
}

func (r resized) Size() int64 { return r.size }

func (f *file) isArchive() bool {
	_, is := f.source.(*archive)
	return is
}

// made is born, or for an archive the time of its making, which says nothing of its text's.
func (f *file) made() time.Duration {
	if a, is := f.source.(*archive); is {
		return birth.Of(a.File)
	}
	return f.born
}
