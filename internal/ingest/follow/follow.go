// Package follow reads the lines that are added to a log, across rotations, or that come down a pipe.
//
// A log is known by its content as well as its file. A server goes on writing to a renamed log until it
// is told to reopen it, so renamed files are read side by side with the new one. After a truncation
// the rest is read from the rotated copy. A replacement that has the lines already read is read
// from where they end. Where lines may have been missed, or their writer holds them back, the chunk says so.
package follow

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"peerstat/internal/ingest/logline"
)

const (
	poll = 50 * time.Millisecond
	// linger is how long a deleted file stays open after its last line, once the writer has moved on.
	linger = 10 * time.Minute
	// creation is how long a new file may be unreadable before that is an error.
	creation = 5 * time.Second
	// maxFiles is the most files that are open at once.
	maxFiles = 8
	// MaxLine is the longest line that is sure to be in one chunk.
	MaxLine = logline.MaxLine
	// maxNew is the largest log that is taken for a new one when it appears.
	maxNew = 64 << 10
)

// Chunk is what a source gives at a time, at least every poll. It is valid until the next.
type Chunk struct {
	// Text is whole lines, or part of one that is longer than MaxLine. It may be empty.
	Text []byte
	// Since is a time before which neither Text nor any later chunk was written.
	Since time.Time
	// Doubt, if not empty, says why lines may have been missed.
	Doubt string
	// Held, if not empty, says what shows that the writer keeps lines in a buffer. Then Since does not hold for them.
	Held string
}

// Log gives a log's new lines. It is not safe for concurrent use.
type Log struct {
	ctx  context.Context
	path string
	// files ends with the one that was last seen at path.
	files []*file
	// lastRead is the one that the last chunk came from.
	lastRead *file
	buffer   []byte
	folder   os.FileInfo
	// arrived is how many files have been put at path since one was last seen there, as far as arrivals tells.
	arrivals *arrivals
	arrived  int
	// bystanders are the files that were beside the log when it was last rotated. unnoted is set while that has yet to be seen.
	bystanders []bystander
	unnoted    bool
	// unfound has the log's bookmark, if no file had that at the start. It may have been in the middle of a rotation.
	unfound []bookmark
	// copiedSince is the Since of the position, if the log was unread at the start and had been copied since then.
	copiedSince time.Time
	// listed are those that were beside it when it was last seen in place.
	listed []neighbour
	// passed is what a position says of them, and outlines saves opening them again.
	passed   passed
	outlines map[version]outline
	// looked is the time of the latest look at the files, and since that of the one before.
	looked, since time.Time
	denied        time.Time
	doubt         string
	writer        writer
	// grown is how many bytes the last look found added.
	grown int64
	// written is what Written returns.
	written time.Time
	// ended is set once the last look has been taken.
	ended bool
}

func watch(ctx context.Context, path string) *Log {
	now := time.Now()
	l := &Log{ctx: ctx, path: path, buffer: make([]byte, markBytes+MaxLine), looked: now, since: now, writer: writer{heard: now}}
	l.arrivals = watchArrivals(path)
	return l
}

// Open starts after the log's last whole line.
func Open(ctx context.Context, path string) (*Log, error) {
	l := watch(ctx, path)
	f, err := open(path)
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	l.files = []*file{f}
	// The writer may still have the file that was rotated last.
	rotations := l.rotations(time.Time{})
	if len(rotations) > 0 {
		l.written = rotations[len(rotations)-1].ModTime()
	}
	if len(rotations) > 0 && rotations[len(rotations)-1].mayBeHeldOpen() {
		if old, err := open(rotations[len(rotations)-1].path); err == nil {
			old.standing, l.files = guessed, []*file{old, f}
			if f.info.Size() == 0 {
				f.follows = old
			}
		}
	}
	for _, f := range l.files {
		if err := f.skipToEnd(l.buffer); err != nil {
			return nil, errors.Join(err, l.Close())
		}
		if f.info.Size() > 0 && f.info.ModTime().After(l.written) {
			l.written = f.info.ModTime()
		}
	}
	l.watchEmptyRotation()
	l.noteBystanders()
	return l, nil
}

// StartIfNew goes back to the first line of a log that has just been opened, if all its lines can be from after a time at which it
// did not exist. One that is longer or older may have come with a disk that was mounted late.
func (l *Log) StartIfNew(absent time.Time) {
	if f := l.current(); (l.files[0] == f || l.files[0].info.Size() == 0) && f.info.Size() <= maxNew && f.info.ModTime().After(absent.Add(-fileClock)) {
		f.place, l.written, l.since = place{}, time.Time{}, absent
	}
}

// Before returns the whole lines among the last so many bytes before the place from which the log is read, across rotations.
func (l *Log) Before(size int) (text []byte) {
	for _, f := range slices.Backward(l.files) {
		room := size - len(text)
		read := f.textBefore(f.offset, room)
		if f.offset > int64(room) {
			return append(read[bytes.IndexAny(read, "\r\n")+1:], text...)
		}
		text = append(read, text...)
	}
	return text
}

// Written returns when the lines that Open passed over were last added to, or zero if there were none.
func (l *Log) Written() time.Time { return l.written }

// Next returns a chunk. Once ctx has ended it gives what the log had by then, and then io.EOF.
func (l *Log) Next() (Chunk, error) {
	text, err := l.read()
	if err == nil && len(text) == 0 {
		if l.ended {
			return Chunk{}, io.EOF
		}
		select {
		case <-l.ctx.Done():
		case <-time.After(time.Until(l.looked.Add(poll))):
		}
		l.ended = l.ctx.Err() != nil
		if err = l.look(); err == nil {
			text, err = l.read()
		}
	}
	c := Chunk{Text: text, Since: l.since, Doubt: l.doubt, Held: l.writer.holds(l.grown, text, l.since)}
	l.doubt, l.grown = "", 0
	return c, err
}

// read takes lines from the oldest file that had any at the last look.
func (l *Log) read() ([]byte, error) {
	for _, f := range l.files {
		if text, err := l.linesOf(f); err != nil || len(text) > 0 {
			l.lastRead = f
			return text, err
		}
	}
	l.closeSpent() // Only now is all read that they had.
	return nil, nil
}

// linesOf returns a file's next lines, without those that may not be whole lines of the log.
func (l *Log) linesOf(f *file) ([]byte, error) {
	for {
		text, err := f.lines(l.buffer)
		if err != nil || len(text) == 0 {
			return nil, err
		}
		if start, end := firstGap(text); start < end {
			if isHole := start == 0 && len(bytes.Trim(f.textBefore(f.offset-int64(end), 1), "\x00")) == 0; !isHole {
				l.doubt = doubtGap
			}
			f.inLine = false
			continue
		}
		if f.inLine {
			end := bytes.IndexAny(text, "\r\n")
			if f.inLine = end < 0; f.inLine {
				continue
			}
			text = text[end+1:]
		} else if f.beginsInsideALine() {
			l.doubt, text = doubtCut, text[bytes.IndexAny(text, "\r\n")+1:]
		}
		f.follows = nil
		if f.standing == doubted {
			l.doubt = f.Name() + doubtGuessed
			if l.current().info.Size() > 0 { // Otherwise the log's writer has most likely not reopened it.
				text = nil
			}
		}
		if len(text) > 0 {
			return text, nil
		}
	}
}

// closeSpent closes the files that the writer has left. Until a later one has lines, it may only be quiet.
func (l *Log) closeSpent() {
	left := false
	for i := len(l.files) - 2; i >= 0; i-- {
		left = left || l.files[i+1].info.Size() > 0
		if left && l.files[i].finished() {
			l.close(i)
		}
	}
	for len(l.files) > maxFiles {
		l.close(slices.Index(l.files, slices.MinFunc(l.files[:len(l.files)-1], byLastUse)))
	}
}

// byLastUse puts first the files that were never written, and then those that have been quiet for longest.
func byLastUse(a, b *file) int {
	return cmp.Or(cmp.Compare(min(a.info.Size(), 1), min(b.info.Size(), 1)), a.active.Compare(b.active))
}

func (l *Log) close(i int) {
	l.passed = l.passed.with(l.files[i].outline())
	_ = l.files[i].Close() // It was only read.
	l.files = slices.Delete(l.files, i, i+1)
}

func (l *Log) current() *file { return l.files[len(l.files)-1] }

// Close closes the log's files.
func (l *Log) Close() (err error) {
	l.arrivals.close()
	for _, f := range l.files {
		err = errors.Join(err, f.Close())
	}
	return err
}
