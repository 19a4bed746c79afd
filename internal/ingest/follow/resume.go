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
		s.begin(slices.DeleteFunc(rotations, func(r neighbour) bool { return os.SameFile(r.FileInfo, current.info) }))
		current.place, current.inLine = place{}, false
		last := s.findBookmarks(current)
		marked := len(s.found)
		s.findUnread()
		switch isRotated := len(s.found) > marked; {
		case last != current:
			s.startReplacement(current, ofLog, last != nil)
		case isRotated && ofLog.offset > 0: // The log has stayed in place, so those are another's lines.
			s.dropFrom(marked)
			s.doubt = doubtCopied
		case ofLog.offset > 0, ofLog.unread && current.headBefore(0) == ofLog.head:
		case isRotated, ofLog.unread && current.info.Size() == 0, l.hasEmptyCopy(current):
			s.doubt = doubtTruncated
		}
	})
	current.standing, l.files, l.doubt = seenAsLog, append(s.found, current), s.doubt
	if slices.Contains(s.lost, ofLog) {
		l.unfound = []bookmark{ofLog}
	}
	if s.doubt != doubtTruncated {
		chain(l.files)
	}
	l.noteBystanders()
	return isSteady
}

// startReplacement decides where to read a log from that is not the file of the last one's bookmark.
func (s *search) startReplacement(current *file, b bookmark, isFound bool) {
	switch o := current.outline(); {
	case current.offset > 0: // It has an earlier file's bookmark.
		s.doubt = cmp.Or(s.doubt, doubtAlike)
	case !isFound && b.begins(o), s.isLinkedBack(current): // To read it again would count its lines twice.
		s.doubt = doubtRewritten
		_ = current.skipToEnd(s.buffer) // An error will recur.
	case inode(current.info) == b.inode: // or else a new file has been given its inode
		s.doubt = doubtTruncated
	}
}

// isLinkedBack reports whether the log is a link to a rotation that had been passed.
func (s *search) isLinkedBack(current *file) bool {
	isOld := current.born == 0 || current.born < s.from.born
	return isOld && s.from.passed.hasBeginningOf(current.outline()) &&
		slices.ContainsFunc(s.neighbours(), func(n neighbour) bool { return os.SameFile(n.FileInfo, current.info) })
}
