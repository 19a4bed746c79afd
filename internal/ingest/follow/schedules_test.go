package follow

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

var schedules = flag.Uint64("schedules", 210, "how many random schedules to play")

// rotator is one way to rotate a log. It is given the number of the rotation.
type rotator struct {
	name   string
	rotate func(l *testLog, nth int)
}

func rotators() (all []rotator) {
	for _, how := range []string{"create", "nocreate", "copytruncate", "create\nrenamecopy", "create\nextension .log"} {
		for _, zip := range []string{"", "compress", "compress\ndelaycompress"} {
			directives := how + "\n" + zip
			all = append(all, rotator{strings.Join(strings.Fields(directives), " "), func(l *testLog, _ int) { l.rotate(directives) }})
		}
	}
	named := func(l *testLog, format string, nth int) string {
		path := filepath.Join(filepath.Dir(l.path), fmt.Sprintf(format, nth))
		testtool.Must(l.t, os.MkdirAll(filepath.Dir(path), 0o700))
		return path
	}
	renames := func(format string) rotator {
		return rotator{"renamed to " + format, func(l *testLog, nth int) { testtool.Must(l.t, os.Rename(l.path, named(l, format, nth))) }}
	}
	links := func(kind string, link func(from, to string) error, format string) rotator {
		return rotator{kind + " link to " + format, func(l *testLog, nth int) { l.linkTo(named(l, format, nth), link) }}
	}
	return append(all, renames("access-2027-01-09T10-00-00.%03d.log"), renames("access.log.2027%04d"),
		links("symbolic", os.Symlink, "access.log.2027%04d"), links("hard", os.Link, "access.log.2027%04d"),
		links("symbolic", os.Symlink, "days/web-2027%04d.log"),
		rotator{"a link's target is renamed", func(l *testLog, nth int) {
			if target := named(l, "pod/%d.log", 0); nth == 0 {
				l.linkTo(target, os.Symlink)
			} else {
				testtool.Must(l.t, os.Rename(target, named(l, "pod/0.log.20270109-10%04d", nth)))
			}
		}})
}

// schedule plays random writes, rotations and kills, and keeps the accounts.
type schedule struct {
	*testLog
	*rand.Rand
	rotator   rotator
	rotations int
	// counted has each line that has been read, or is from before the start. Those up to judged have been accounted for.
	counted map[int]bool
	judged  int
	story   []string
}

func (s *schedule) say(event ...any) { s.story = append(s.story, fmt.Sprint(event...)) }

func (s *schedule) failf(format string, args ...any) {
	s.t.Fatalf("%s: %s, after: %s", s.rotator.name, fmt.Sprintf(format, args...), strings.Join(s.story, "; "))
}

func (s *schedule) eachFile(visit func(n neighbour)) {
	testtool.Must(s.t, filepath.Walk(filepath.Dir(s.path), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			visit(neighbour{path: path, FileInfo: info})
		}
		return err
	}))
}

func (s *schedule) rotate() {
	s.say("rotate")
	s.rotator.rotate(s.testLog, s.rotations)
	s.rotations++
	s.add(s.path, "")
}

// compressLate is a nightly job, whose archives have the time of their making.
func (s *schedule) compressLate() {
	s.say("compress")
	log, err := os.Stat(s.path)
	testtool.Must(s.t, err)
	s.eachFile(func(n neighbour) {
		if _, err := os.Stat(n.path + ".gz"); err != nil && !n.zipped() && !os.SameFile(n.FileInfo, log) {
			s.run("gzip", n.path)
			testtool.Must(s.t, os.Chtimes(n.path+".gz", time.Time{}, time.Now()))
		}
	})
}

func (s *schedule) change() {
	for range s.IntN(10) {
		switch choice := s.IntN(12); {
		case choice < 6:
			s.add(s.path, s.numbered([]int{1, 3, 40, 700, 8000}[s.IntN(5)]))
			s.say("write to ", s.written)
		case choice < 10:
			s.rotate()
		case choice == 10 && !strings.Contains(s.rotator.name, "compress"):
			s.compressLate()
		default:
			s.say("rest")
			time.Sleep(fileClock + fileClock/2)
		}
	}
}

func (s *schedule) number(line string) int {
	n, err := strconv.Atoi(strings.TrimSpace(strings.TrimPrefix(line, "line ")))
	if err != nil {
		s.failf("%.40q was never written", line)
	}
	return n
}

// readAll reads all that there is, with kills on the way, and returns the doubts.
func (s *schedule) readAll() (doubt string) {
	for s.ended = false; ; {
		c, err := s.Next()
		if errors.Is(err, io.EOF) {
			return doubt
		}
		testtool.Must(s.t, err)
		doubt += c.Doubt
		unread, isKilled := len(c.Text), len(c.Text) > 0 && s.IntN(4) == 0
		killAt := s.IntN(unread + 1)
		for line := range strings.Lines(string(c.Text)) {
			if isKilled && unread <= killAt {
				break
			}
			n := s.number(line)
			if s.counted[n] {
				s.failf("line %d counts twice", n)
			}
			s.counted[n], unread = true, unread-len(line)
		}
		if isKilled {
			s.say("kill")
			s.restart(unread, func() {})
		}
	}
}

func (s *schedule) judge() {
	doubt, onDisk := s.readAll(), map[int]bool{}
	s.say("read ", doubt)
	s.eachFile(func(n neighbour) {
		f, err := n.open()
		testtool.Must(s.t, err)
		defer f.Close()
		for line := range strings.Lines(string(f.textBefore(f.info.Size(), int(f.info.Size())))) {
			if n := s.number(line); n > s.judged {
				onDisk[n] = true
			}
		}
	})
	for ; s.judged < s.written; s.judged++ {
		if n := s.judged + 1; !s.counted[n] && (onDisk[n] || doubt == "") {
			s.failf("line %d is lost, and on disk is %v", n, onDisk[n])
		}
	}
}

func playSchedule(t *testing.T, seed uint64) {
	all, path := rotators(), filepath.Join(t.TempDir(), "access.log")
	s := schedule{testLog: &testLog{t: t, Log: &Log{path: path}}, Rand: rand.New(rand.NewPCG(seed, 0)), rotator: all[seed%uint64(len(all))], counted: map[int]bool{}}
	s.add(path, "")
	s.rotate()
	s.change()
	for ; s.judged < s.written; s.judged++ {
		s.counted[s.judged+1] = true
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var err error
	s.say("open")
	s.Log, err = Open(ctx, path)
	testtool.Must(t, err)
	defer func() { _ = s.Close() }()
	for range 6 {
		if s.IntN(2) == 0 {
			s.say("stop")
			s.restart(0, s.change)
		} else {
			s.change()
		}
		s.judge()
	}
}

// A line that is still on disk counts once, and the loss of any other is reported.
func TestRandomSchedulesOfRotationsAndKills(t *testing.T) {
	testtool.Long(t)
	for seed := range *schedules {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playSchedule(t, seed)
		})
	}
}
