package follow

// This file tells the log's rotations from the other files beside it. A name alone proves nothing:
// access.log.2 may be another worker's log, and access.log.20270105 the file that the log is a link to.

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// dateInName matches the start of 20270105, 2027-01-05T10_00 or 1800000000.
const dateInName = `(2[0-9]{3}[-._]?[0-9]{2}|[0-9]{8})`

// timeInName matches a date with its time of day, and then any zone and word, as in 2027-01-05T10-00-00.000-size.
// A word after a bare day is more likely another log's, and one after a dot is an ending such as .tmp.
const timeInName = `2[0-9]{3}([-._]?[0-9]{2}){2}[-._T]?[0-9]{2}[-._:]?[0-9]{2}[-._:0-9]*(Z|UTC|\+[:0-9]+)?([-_][a-z][-_a-z0-9]*)?`

var (
	// numberedName matches a number or a date that has been added to a name.
	numberedName = regexp.MustCompile(`^[-._]([0-9][-._:0-9T]*|` + timeInName + `)$`)
	// rotatedName matches those that rotation adds: a date, or a number such as .1. A port or a process id is none.
	rotatedName = regexp.MustCompile(`^[-._]([0-9]{1,3}($|[^0-9])|` + dateInName + `)`)
	// rotatedStem matches those that it puts before an extension. access-2.log is more likely another worker's.
	rotatedStem = regexp.MustCompile(`^(\.[0-9]{1,3}$|[-._]` + dateInName + `)`)
	// datedName matches a date at the end of a name, or before its extension.
	datedName = regexp.MustCompile(`[-._](` + dateInName + `[-._:0-9T]*?|` + timeInName + `)(?P<extension>\.[a-z]+)?$`)
)

// neighbour is a file that has the log's name and a number, and is beside it. If the log is a link, the same goes for its target.
type neighbour struct {
	path string
	// isRotation is set if rotation adds such numbers.
	isRotation bool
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

// mayBeHeldOpen reports whether new lines in a rotation may be the log's. If its name does not end in its number, they are more likely another writer's.
func (n neighbour) mayBeHeldOpen() bool { return strings.TrimRight(n.path, "0123456789") != n.path }

// isBeingMade reports whether a neighbour is the archive of one of some files, which were listed with it. It may then be unfinished.
func (l *Log) isBeingMade(n neighbour, listed []neighbour) bool {
	path := unzippedName(n.path)
	i := slices.IndexFunc(listed, func(source neighbour) bool { return source.path == path })
	if i < 0 || !n.zipped() {
		return false
	}
	source, _ := l.outlineOf(listed[i]) // If it has gone, the archive is finished.
	zipped, err := l.outlineOf(n)
	return err != nil || zipped.beginsLike(source)
}

// added returns the number that a name adds to a log's, if it does.
func added(log, name string) string {
	name = unzippedName(name)
	if number, ok := strings.CutPrefix(name, log); ok && numberedName.MatchString(number) {
		return number
	}
	extension := filepath.Ext(log)
	rest, hasStem := strings.CutPrefix(name, strings.TrimSuffix(log, extension))
	if number, ok := strings.CutSuffix(rest, extension); ok && hasStem && numberedName.MatchString(number) && rotatedStem.MatchString(number) {
		return number
	}
	return ""
}

// names returns the log's names by folder: its own, and those of a link's target with and without a date.
func (l *Log) names() map[string][]string {
	path, _ := filepath.Abs(l.path)                        // If that fails, so does opening it.
	folder, _ := filepath.EvalSymlinks(filepath.Dir(path)) // One that has gone has no files.
	names := map[string][]string{folder: {filepath.Base(path)}}
	if target, err := filepath.EvalSymlinks(path); err == nil && target != filepath.Join(folder, filepath.Base(path)) {
		folder, name := filepath.Dir(target), filepath.Base(target)
		names[folder] = append(names[folder], name, datedName.ReplaceAllString(name, "$extension"))
	}
	return names
}

// neighbours lists them, with the last changed at the end.
func (l *Log) neighbours() (found []neighbour) {
	names := l.names()
	for _, folder := range slices.Sorted(maps.Keys(names)) {
		entries, _ := os.ReadDir(folder) // A log can be followed in a folder that cannot be listed.
		for _, entry := range entries {
			number := ""
			for _, name := range names[folder] {
				number = cmp.Or(number, added(name, entry.Name()))
			}
			if number == "" {
				continue
			}
			if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
				found = append(found, neighbour{filepath.Join(folder, entry.Name()), rotatedName.MatchString(number), info})
			}
		}
	}
	slices.SortStableFunc(found, func(a, b neighbour) int { return a.ModTime().Compare(b.ModTime()) })
	return found
}

func (n neighbour) changedSince(t time.Time) bool {
	return n.Size() > 0 && n.ModTime().After(t.Add(-fileClock))
}

// rotationsAmong leaves out the neighbours that are no rotations, are unfinished archives, or are another's second name.
func (l *Log) rotationsAmong(listed []neighbour) (found []neighbour) {
	seen := map[version]bool{}
	for _, n := range listed {
		if n.isRotation && !seen[n.version()] && !l.isBeingMade(n, listed) {
			found, seen[n.version()] = append(found, n), true
		}
	}
	return found
}

// rotations lists those that may have had the log's lines since a time, and are not open.
func (l *Log) rotations(since time.Time) []neighbour {
	return l.newAmong(l.rotationsAmong(l.neighbours()), since)
}

func (l *Log) newAmong(rotations []neighbour, since time.Time) []neighbour {
	return slices.DeleteFunc(rotations, func(n neighbour) bool { return !n.changedSince(since) || l.index(n.FileInfo) >= 0 || l.isBystander(n) })
}

// maxListings is how often the rotations are listed while they are being renamed.
const maxListings = 10

// steadily calls use with the rotations, until they have kept their names through a call. It reports whether they have.
func (l *Log) steadily(use func(rotations []neighbour)) bool {
	listed := l.neighbours()
	for range maxListings {
		use(l.rotationsAmong(listed))
		before := listed
		if listed = l.neighbours(); len(listed) == len(before) && !slices.ContainsFunc(listed, func(n neighbour) bool { return !slices.ContainsFunc(before, n.is) }) {
			return true
		}
	}
	return false
}

// is reports whether both have the same name and inode.
func (n neighbour) is(m neighbour) bool {
	return m.path == n.path && os.SameFile(m.FileInfo, n.FileInfo)
}

// open gives an archive's text, and not its bytes.
func (n neighbour) open() (*file, error) {
	if n.zipped() {
		return unzip(n.path)
	}
	return open(n.path)
}

// isAtPath reports whether a file is still the log, and has not been truncated.
func (l *Log) isAtPath(f *file) bool {
	info, err := os.Stat(l.path)
	return err == nil && os.SameFile(info, f.info) && info.Size() >= f.info.Size() && !f.isRewritten()
}

// bystander is a neighbour that was there already when the log was opened or last rotated. What it had then is no news of the log.
type bystander struct {
	neighbour
	// place is where it ended. That tells it from a later file that was given its inode.
	place
}

// noteBystanders takes all the neighbours for bystanders, unless the log has moved on again.
func (l *Log) noteBystanders() {
	if l.unnoted = !l.list(); l.unnoted {
		return
	}
	l.bystanders = nil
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

// list notes the neighbours, and reports whether it did. If the log has moved on since the last look, some may be unread, so that waits for the next.
func (l *Log) list() bool {
	listed, f := l.neighbours(), l.current()
	passed, isSteady := l.passedNow()
	info, err := f.Stat()
	// Of an unread log, nothing else shows a truncation.
	mayBeTruncated := err != nil || f.offset == 0 && (info.Size() != f.info.Size() || !info.ModTime().Equal(f.info.ModTime()))
	if !isSteady || mayBeTruncated || !l.isAtPath(f) {
		l.folder = nil
		return false
	}
	l.listed, l.passed = listed, passed
	return true
}

// wasListed reports whether a neighbour has stood under its name beside the log.
func (l *Log) wasListed(n neighbour) bool {
	i := slices.IndexFunc(l.listed, n.is)
	if i < 0 {
		return false
	}
	f, err := open(n.path)
	if err != nil {
		return true
	}
	defer func() { _ = f.Close() }() // It was only read.
	return f.born.Nanoseconds() <= l.listed[i].ModTime().UnixNano()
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
