package follow

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	// maxLinks is how many links are followed on the way to the log, as in the kernel.
	maxLinks = 40
	arrival  = unix.IN_CREATE | unix.IN_MOVED_TO
	// The kernel merges an event with an equal one before it. So the departure between two arrivals is asked for too:
	// that of the name, or the fall in the link count of a file that is overwritten.
	departure = unix.IN_DELETE | unix.IN_MOVED_FROM | unix.IN_ATTRIB
)

// arrivals counts the files that are put at a path. A look sees only the last of them, but inotify reports each.
// One that cannot be watched, as on NFS or past the limit of watches, is not counted.
type arrivals struct {
	fd   int
	path string
	// way is each name that leads to the file: its own, its folders', and those of the links' targets.
	way     map[entry]bool
	watches map[int]bool
	// gap is the name at which the way ends, if nothing has that name.
	gap entry
	// created is set if the last to come was made under its name, and not moved there.
	created bool
	buffer  [16 << 10]byte
}

// entry is a name in a watched folder.
type entry struct {
	watch int
	name  string
}

func watchArrivals(path string) *arrivals {
	a := &arrivals{}
	// If either fails, so does every later call, and nothing is counted.
	a.fd, _ = unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	a.path, _ = filepath.Abs(path)
	a.watch()
	return a
}

// watch follows the way that the path takes now.
func (a *arrivals) watch() {
	before := a.watches
	a.way, a.watches, a.gap = map[entry]bool{}, map[int]bool{}, entry{}
	for paths, links := []string{a.path}, 0; len(paths) > 0 && links < maxLinks; paths = paths[1:] {
		for p := paths[0]; p != filepath.Dir(p); p = filepath.Dir(p) {
			folder, _ := filepath.EvalSymlinks(filepath.Dir(p)) // One that has gone cannot be watched.
			name := entry{a.add(folder), filepath.Base(p)}
			a.way[name] = true
			a.add(p)
			target, err := os.Readlink(p)
			if errors.Is(err, os.ErrNotExist) && name.watch >= 0 {
				a.gap = name
			}
			if err == nil {
				if !filepath.IsAbs(target) {
					target = filepath.Join(folder, target)
				}
				paths, links = append(paths, target), links+1
			}
		}
	}
	for watch := range before {
		if !a.watches[watch] {
			_, _ = unix.InotifyRmWatch(a.fd, uint32(watch)) // It may have gone with its file.
		}
	}
}

// add returns the number of a path's watch, or one that no event has.
func (a *arrivals) add(path string) int {
	watch, _ := unix.InotifyAddWatch(a.fd, path, arrival|departure|unix.IN_DONT_FOLLOW)
	a.watches[watch] = true
	return watch
}

// count returns how many have come since the last call. If the kernel's queue has overflowed, that is taken to be several.
func (a *arrivals) count() (n int) {
	touched, watched := map[entry]bool{}, a.watches
	for more := a.read(touched); more > 0; more = a.read(touched) {
		n += more
		a.watch()
	}
	if n > 0 && watched[a.gap.watch] && !touched[a.gap] { // The last was a link to a name that no file has had meanwhile.
		n--
	}
	return n
}

// read takes the events that wait, notes their names, and returns how many are arrivals on the way.
func (a *arrivals) read(touched map[entry]bool) (n int) {
	for {
		size, err := unix.Read(a.fd, a.buffer[:])
		if err != nil {
			return n
		}
		for events := a.buffer[:size]; len(events) > 0; {
			var event unix.InotifyEvent
			head, _ := binary.Decode(events, binary.NativeEndian, &event) // The kernel gives whole events.
			name := entry{int(event.Wd), string(bytes.TrimRight(events[head:][:event.Len], "\x00"))}
			touched[name] = true
			switch {
			case event.Mask&unix.IN_Q_OVERFLOW != 0:
				n += math.MaxInt16
			case event.Mask&arrival != 0 && a.way[name]:
				n, a.created = n+1, event.Mask&unix.IN_CREATE != 0
			}
			events = events[head+int(event.Len):]
		}
	}
}

func (a *arrivals) close() { _ = unix.Close(a.fd) } // It was only read.
