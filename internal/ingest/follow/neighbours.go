package follow

// This file tells the log's rotations from the other files beside it. A name alone proves nothing:
// access.log.2 may be another worker's log, and access.log.20270105 the file that the log is a link to.

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

var (
	// numberedName matches a number or a date that has been added to a name.
	numberedName = regexp.MustCompile(`^[-._][0-9][-._:0-9T]*$`)
	// rotatedName matches those that rotation adds: .1, -20270105, .2027-01-05T10_00 or .1800000000. A port or a process id is none.
	rotatedName = regexp.MustCompile(`^[-._]([0-9]{1,3}($|[^0-9])|2[0-9]{3}[-._]?[0-9]{2}|[0-9]{8})`)
)

// neighbour is a file beside the log that has the log's name and a number.
type neighbour struct {
	path string
	os.FileInfo
}

// unzippedName returns a name without an archive's ending. Only gzip's archives can be read, but any shows that lines were missed.
func unzippedName(name string) string {
	if ending := filepath.Ext(name); slices.Contains([]string{".gz", ".bz2", ".xz", ".zst", ".lz4"}, ending) {
		return strings.TrimSuffix(name, ending)
	}
	return name
}

func (n neighbour) zipped() bool { return unzippedName(n.path) != n.path }

// isBeingMade reports whether it is the archive of one of some files, which were listed with it. Its time is then the present.
func (n neighbour) isBeingMade(listed []neighbour) bool {
	return n.zipped() && slices.ContainsFunc(listed, func(source neighbour) bool { return source.Name() == unzippedName(n.Name()) })
}

// added returns what the neighbour's name adds to the log's.
func (l *Log) added(name string) string {
	added, ok := strings.CutPrefix(unzippedName(name), filepath.Base(l.path))
	if !ok {
		return ""
	}
	return added
}

// neighbours lists them, with the last changed at the end.
func (l *Log) neighbours() (found []neighbour) {
	folder := filepath.Dir(l.path)
	entries, _ := os.ReadDir(folder) // A log can be followed in a folder that cannot be listed.
	for _, entry := range entries {
		if !numberedName.MatchString(l.added(entry.Name())) {
			continue
		}
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
			found = append(found, neighbour{filepath.Join(folder, entry.Name()), info})
		}
	}
	slices.SortStableFunc(found, func(a, b neighbour) int { return a.ModTime().Compare(b.ModTime()) })
	return found
}

func (n neighbour) changedSince(t time.Time) bool {
	return n.Size() > 0 && n.ModTime().After(t.Add(-fileClock))
}

// rotations lists the neighbours that may have had the log's lines since a time, and are not open. A file with two names is listed once.
func (l *Log) rotations(since time.Time) (found []neighbour) {
	for _, n := range l.neighbours() {
		isListed := slices.ContainsFunc(found, func(other neighbour) bool { return os.SameFile(other.FileInfo, n.FileInfo) })
		if n.changedSince(since) && rotatedName.MatchString(l.added(n.Name())) && l.index(n.FileInfo) < 0 && !isListed && !l.isBystander(n) {
			found = append(found, n)
		}
	}
	return found
}

// bystander is a neighbour that was there already when the log was opened or last rotated. What it had then is no news of the log.
type bystander struct {
	neighbour
	// place is where it ended. That tells it from a later file that was given its inode.
	place
}

// noteBystanders takes all the neighbours for bystanders.
func (l *Log) noteBystanders() {
	l.bystanders, l.listed = nil, l.neighbours()
	for _, n := range l.listed {
		if n.zipped() || n.Size() == 0 {
			continue
		}
		if f, err := open(n.path); err == nil {
			l.bystanders = append(l.bystanders, bystander{n, f.end()})
			_ = f.Close() // It was only read.
		}
	}
}

// wasListed reports whether a neighbour has stood under its name beside the log.
func (l *Log) wasListed(n neighbour) bool {
	return slices.ContainsFunc(l.listed, func(m neighbour) bool { return m.path == n.path && os.SameFile(m.FileInfo, n.FileInfo) })
}

func (l *Log) isBystander(n neighbour) bool {
	i := slices.IndexFunc(l.bystanders, func(b bystander) bool { return os.SameFile(b.FileInfo, n.FileInfo) })
	if i < 0 {
		return false
	}
	f, err := open(n.path)
	if err != nil {
		return false
	}
	defer func() { _ = f.Close() }() // It was only read.
	return l.bystanders[i].in(f)
}
