package follow

import (
	"bytes"
	"cmp"
	"slices"
)

const (
	doubtGone       = "the file that was being read has gone, and is not among the log's rotations"
	doubtArchived   = "a rotation was compressed before it could be told whether it had been read"
	doubtUnsteady   = "the log was being rotated all the while that its rotations were searched"
	doubtUnreadable = "a rotation cannot be read: "
)

// search finds the bytes that come after a position, among a log's rotations. It goes by their text, whatever their names, links and compression:
//
//   - A text that has a bookmark is read from there.
//   - One that had been passed, or whose file has not changed since, is not read.
//   - Any other is new, and is read but for what it shares with another file that is.
type search struct {
	*Log
	from Position
	// open is the files that are read in any case. The last is the log.
	open []*file

	// left is the rotations that have not been found to have a bookmark.
	left []*candidate
	// found is the files to read, in order, each moved to its place.
	found []*file
	// lost is the bookmarks that no file has.
	lost []bookmark
	// copies counts the plain files that have changed, and have a text that had been passed.
	copies int
	doubt  string
}

// candidate is a rotation. Its outline is empty if it cannot be read.
type candidate struct {
	neighbour
	outline outline
}

// begin starts the search, or starts it again.
func (s *search) begin(rotations []neighbour) {
	s.dropFrom(0)
	s.left, s.lost, s.copies, s.doubt = nil, slices.Clip(s.unfound), 0, ""
	for _, r := range rotations {
		o, _ := s.outlineOf(r) // An error will recur, if the file matters.
		s.left = append(s.left, &candidate{r, o})
	}
}

func (s *search) dropFrom(i int) {
	for _, f := range s.found[i:] {
		_ = f.Close() // It was only read.
	}
	s.found = s.found[:i]
}

// findBookmarks gives each bookmark to one file, and returns the one that was the log. That may be current, which may be nil.
func (s *search) findBookmarks(current *file) (last *file) {
	var begun []*file
	for i, b := range slices.Backward(s.from.files) {
		wasLog := i == len(s.from.files)-1
		f := s.find(b, current, wasLog)
		if wasLog {
			last = f
		}
		if f == nil {
			if s.lost = append(s.lost, b); wasLog || b.unread {
				s.doubt = doubtGone
			}
			continue
		}
		if b.offset >= f.offset {
			f.seek(b)
		}
		if f != current {
			s.skipCopied(f, slices.Concat(begun, s.open[:len(s.open)-1]))
			s.found = slices.Insert(s.found, 0, f)
		}
		if b.offset > 0 {
			begun = append(begun, f)
		}
	}
	return last
}

// find returns the file that has a bookmark. The file of the same inode comes first, and then the latest copy.
func (s *search) find(b bookmark, current *file, wasLog bool) *file {
	isSame := func(f *file) bool {
		// Any file has a bookmark at its start. And none that had a bookmark was made after the log, but for a copy.
		isLater := s.from.born != 0 && f.born > s.from.born && (b.offset == 0 || f == current && !wasLog)
		return inode(f.info) == b.inode && !isLater && f.has(b)
	}
	if current != nil && isSame(current) {
		return current
	}
	if f := s.take(func(c *candidate) bool { return inode(c) == b.inode && !c.zipped() }, isSame); f != nil || b.offset == 0 {
		return f
	}
	if current != nil && wasLog && current.has(b) {
		return current
	}
	for _, isPassed := range []bool{false, true} {
		mayHave := func(c *candidate) bool {
			// The head is no test of a recent file: an earlier release may have hashed it after a truncation.
			isRecent, mayHaveMore := c.changedSince(s.from.Since), wasLog || b.unread
			return s.from.passed.has(c.outline) == isPassed && (isRecent && mayHaveMore || (isRecent || mayHaveMore) && b.begins(c.outline))
		}
		if f := s.take(mayHave, func(f *file) bool { return f.has(b) }); f != nil {
			return f
		}
	}
	return nil
}

// take returns the latest rotation that passes two tests, of which the second needs it opened.
func (s *search) take(may func(*candidate) bool, is func(*file) bool) *file {
	for i, c := range slices.Backward(s.left) {
		if !may(c) {
			continue
		}
		if f, err := c.open(); err == nil && is(f) {
			s.left = slices.Delete(s.left, i, i+1)
			return f
		} else if err == nil {
			_ = f.Close() // It was only read.
		}
	}
	return nil
}

// findUnread adds the rotations that are new.
func (s *search) findUnread() {
	mayGrow := s.withoutHeaders()
	for _, c := range s.left {
		switch {
		case !c.changedSince(s.from.Since):
		case s.from.passed.has(c.outline):
			if !c.zipped() {
				s.copies++
			}
		case mayGrow.hasBeginningOf(c.outline):
			s.doubt = c.path + doubtGuessed
		case slices.ContainsFunc(s.lost, func(b bookmark) bool { return b.begins(c.outline) }): // an edited copy
			s.doubt = doubtRewritten
		default:
			s.add(c)
		}
	}
}

// withoutHeaders returns the passed texts, less the short ones that are still there as they were. Every file of a log may begin so.
func (s *search) withoutHeaders() passed {
	texts := slices.Clone(s.from.passed.texts)
	isShort := func(t fingerprint) bool { return t.size < markBytes }
	if !slices.ContainsFunc(texts, isShort) {
		return s.from.passed
	}
	for _, n := range s.neighbours() {
		if n.Size() >= markBytes {
			continue
		}
		if o, err := s.outlineOf(n); err == nil {
			texts = slices.DeleteFunc(texts, func(t fingerprint) bool { return isShort(t) && t == o.fingerprint() })
		}
	}
	return passed{texts: texts}
}

func (s *search) add(c *candidate) {
	if c.zipped() && !s.from.passed.whole && !s.isDatedLater(c) { // An archive's time may be that of its making.
		s.doubt = doubtArchived
		return
	}
	f, err := c.open()
	if err != nil {
		s.doubt = doubtUnreadable + c.path + ": " + err.Error()
		return
	}
	s.skipCopied(f, slices.Concat(s.open, s.found))
	f.standing, s.found = guessed, append(s.found, f)
}

// isDatedLater reports whether a rotation's first line is dated after the position.
func (s *search) isDatedLater(c *candidate) bool {
	first, _, _ := bytes.Cut(c.outline.head, []byte("\n"))
	at := DateOf(first)
	return !at.Before(s.from.Since) && !at.After(c.ModTime().Add(dateUnit))
}

// skipCopied moves a file past the text that one of some others has too. If the log's lines are all alike, it may be no copy.
func (s *search) skipCopied(f *file, others []*file) {
	for _, other := range others {
		if f.offset < f.info.Size() && f.sharesText(other) {
			f.skipShared(other, s.buffer)
			s.doubt = cmp.Or(s.doubt, doubtCopied)
		}
	}
}
