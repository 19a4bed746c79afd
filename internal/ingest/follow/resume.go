package follow

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
)

// Resume is Open, but goes on from a position, through whatever rotations have come since.
func Resume(ctx context.Context, path string, p Position) (*Log, error) {
	for tries := 1; ; tries++ {
		l := watch(ctx, path)
		current, err := open(path)
		if err != nil {
			return nil, errors.Join(err, l.Close())
		}
		end := current.end()
		isSteady := l.resume(p, current) && l.isAtPath(current) && end.in(current)
		if !isSteady {
			l.doubt = doubtUnsteady
		}
		if _, err := os.Stat(path); isSteady || err != nil || tries == maxListings {
			return l, nil
		}
		_ = l.Close() // It was only read.
	}
}

// resume opens the files that have unread lines, and reports whether the rotations kept their names meanwhile.
func (l *Log) resume(p Position, current *file) bool {
	l.since, l.passed = p.Since, p.passed
	s, ofLog := search{Log: l, from: p, open: []*file{current}}, p.files[len(p.files)-1]
	isSteady := l.steadily(func(rotations []neighbour) {
		rotations = slices.DeleteFunc(rotations, func(r neighbour) bool { return os.SameFile(r.FileInfo, current.info) })
		rotations = append(rotations, l.setAside(ofLog)...)
		run := func(mayBeMarked *file) (last *file, marked int) {
			s.begin(rotations)
			current.place, current.inLine = place{}, false
			last = s.findBookmarks(mayBeMarked)
			marked = len(s.found)
			s.findUnread()
			return last, marked
		}
		last, marked := run(current)
		// Every file of a log may begin with one header. So a little text proves nothing, if a new rotation has it too and goes on otherwise.
		goesOnOtherwise := func(f *file) bool { return f.has(ofLog) && !f.end().in(current) }
		if last == current && ofLog.offset > 0 && ofLog.offset < markBytes && slices.ContainsFunc(s.found[marked:], goesOnOtherwise) {
			last, marked = run(nil)
		}
		switch isRotated := len(s.found) > marked; {
		case last != current:
			s.startReplacement(current, ofLog, last)
		case isRotated && ofLog.offset > 0: // The log has stayed in place, so those are another's lines.
			s.dropFrom(marked)
			s.doubt = doubtCopied
		case ofLog.offset > 0, ofLog.unread && current.headBefore(0) == ofLog.head:
		case isRotated, (ofLog.unread || p.emptied != 0 && p.emptied != current.emptied()) && current.info.Size() == 0, l.hasEmptyCopy(current):
			s.doubt = doubtTruncated
		}
		s.dropCopiesOf(current, marked)
	})
	current.standing, l.files, l.doubt = seenAsLog, append(s.found, current), s.doubt
	if slices.Contains(s.lost, ofLog) {
		l.unfound = []bookmark{ofLog}
	}
	if s.doubt != doubtTruncated {
		chain(l.files)
	}
	l.watchEmptyRotation()
	// One that was made between two logs was the log too, so what its writer adds is no other's. That may have the last two.
	for _, f := range l.files[max(len(l.files)-3, 0):] {
		if p.born > 0 && p.born < f.born && f.born <= current.born {
			f.standing = seenAsLog
		}
	}
	l.noteBystanders()
	return isSteady
}

// setAside returns a bookmark's file if it has the name under which logrotate's renamecopy keeps it, until it has been copied.
func (l *Log) setAside(b bookmark) []neighbour {
	path := l.path + ".tmp"
	if info, err := os.Stat(path); err == nil && inode(info) == b.inode {
		return []neighbour{{path, true, info}}
	}
	return nil
}

// dropCopiesOf leaves out the found files, after the first so many, whose text is all in a log that is unread.
// They have not been read, and are looked for again if the log is truncated first.
func (s *search) dropCopiesOf(log *file, after int) {
	for i := len(s.found) - 1; i >= after && log.offset == 0; i-- {
		if f := s.found[i]; f.sharesText(log) && f.info.Size() <= log.info.Size() {
			_ = f.Close() // It was only read.
			s.found, s.copiedSince = slices.Delete(s.found, i, i+1), s.from.Since
		}
	}
}

// watchEmptyRotation opens the last rotation that has no text yet, since the writer may still have it.
func (l *Log) watchEmptyRotation() {
	empty := slices.DeleteFunc(l.rotationsAmong(l.neighbours()), func(r neighbour) bool { return r.Size() > 0 || !r.mayBeHeldOpen() })
	if len(empty) == 0 || l.index(empty[len(empty)-1].FileInfo) >= 0 {
		return
	}
	if f, err := open(empty[len(empty)-1].path); err == nil {
		f.standing, l.files = guessed, slices.Insert(l.files, len(l.files)-1, f)
	}
}

// startReplacement decides where to read a log from that is not the file of the last one's bookmark. The file that has that, if any, is found.
func (s *search) startReplacement(current *file, b bookmark, found *file) {
	switch o := current.outline(); {
	case current.offset > 0: // It has an earlier file's bookmark.
		s.doubt = cmp.Or(s.doubt, doubtAlike)
	case found == nil && b.begins(o), s.isLinkedBack(current): // To read it again would count its lines twice.
		s.doubt = doubtRewritten
		_ = current.skipToEnd(s.buffer) // An error will recur.
	case inode(current.info) == b.inode && !s.hasFreedInode(current, found):
		s.doubt = doubtTruncated
	}
}

// hasFreedInode reports whether the log is a new file with the inode of the last, which was deleted once it had been copied.
// A later birth alone is no proof, since an overlay gives one to a file of its image at the first write.
func (s *search) hasFreedInode(current, copied *file) bool {
	return copied != nil && s.from.born != 0 && copied.made() > s.from.born && current.born > copied.made()
}

// isLinkedBack reports whether the log is a link to a rotation that had been passed.
func (s *search) isLinkedBack(current *file) bool {
	isOld := current.born == 0 || current.born < s.from.born
	return isOld && s.from.passed.hasBeginningOf(current.outline()) &&
		slices.ContainsFunc(s.neighbours(), func(n neighbour) bool { return os.SameFile(n.FileInfo, current.info) })
}
