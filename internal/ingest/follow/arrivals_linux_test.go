package follow

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"peerstat/internal/testtool"
)

func TestOnlyTheSecondReplacementBetweenTwoLooksIsDoubted(t *testing.T) {
	// link points a name at a new file or folder.
	link := func(l *testLog, name, target string) {
		testtool.Must(t, os.Symlink(target, name+".next"))
		testtool.Must(t, os.Rename(name+".next", name))
		l.add(l.path, "")
	}
	for name, replace := range map[string]func(l *testLog, file string){
		"deleted":          func(_ *testLog, file string) { testtool.Must(t, os.Remove(file)) },
		"compressed":       func(l *testLog, file string) { l.run("gzip", "--suffix", fmt.Sprint("-old", l.written), file) },
		"to a folder each": func(_ *testLog, file string) { testtool.Must(t, os.Rename(file, filepath.Join(t.TempDir(), "log"))) },
		"overwritten": func(l *testLog, file string) {
			empty := filepath.Join(t.TempDir(), "empty")
			l.add(empty, "")
			testtool.Must(t, os.Rename(empty, file))
		},
		"the link is moved":     func(l *testLog, _ string) { link(l, l.path, filepath.Join(t.TempDir(), "log")) },
		"its folder is changed": func(l *testLog, _ string) { link(l, filepath.Dir(l.path), t.TempDir()) },
	} {
		l := newLog(t)
		file, folder := l.path, filepath.Join(t.TempDir(), "current")
		testtool.Must(t, os.Symlink(t.TempDir(), folder))
		l.path = filepath.Join(folder, "linked.log")
		link(l, l.path, file)
		l.reopen()
		for _, times := range []int{1, 2, 1, 3} {
			var want string
			for range times {
				replace(l, file)
				l.add(l.path, "")
				if times == 1 {
					l.expect(name, "", false)
				}
				want = l.add(l.path, l.numbered(100/(times*times)))
			}
			l.expect(fmt.Sprint(name, times), want, times > 1)
		}
	}
}

func TestALogThatCameAndWentIsDoubtedWhateverFollows(t *testing.T) {
	for name, then := range map[string]func(l *testLog) string{
		"nothing":     func(*testLog) string { return "" },
		"a new log":   func(l *testLog) string { return l.add(l.path, l.numbered(5)) },
		"the old log": func(l *testLog) string { testtool.Must(t, os.Rename(l.path+".1", l.path)); return "" },
	} {
		l := newLog(t)
		testtool.Must(t, os.Rename(l.path, l.path+".1"))
		l.add(l.path, l.numbered(5))
		testtool.Must(t, os.Remove(l.path))
		l.expect(name, then(l), true)
	}
}

func TestWhereArrivalsAreNotToldOnlyARotationBesideTheLogIsTrusted(t *testing.T) {
	l := newLog(t)
	clear(l.arrivals.way)
	testtool.Must(t, os.Rename(l.path, l.path+".1"))
	l.expect("beside it", l.add(l.path, l.numbered(5)), false)
	l.expect("elsewhere", l.rotateTo("access.log"), true)
}

func TestALinkThatMovesBeforeItsTargetIsThereIsDoubtedOnlyIfThatHasGone(t *testing.T) {
	for _, target := range []string{"is yet to come", "came and went", "was there and went"} {
		l := newLog(t)
		next := l.path + ".20270107"
		if target == "was there and went" {
			l.add(next, "")
			l.expect(target, "", false)
		}
		testtool.Must(t, os.Symlink(next, l.path+".next"))
		testtool.Must(t, os.Rename(l.path+".next", l.path))
		hasGone := target != "is yet to come"
		if hasGone {
			l.add(l.path, l.numbered(5))
			testtool.Must(t, os.Remove(next))
		}
		l.expect(target, "", hasGone)
		l.add(l.path, "")
		l.expect(target, "", false)
		l.expect(target, l.add(l.path, l.numbered(5)), false)
	}
}

func TestANewLogWithTheSameLinesIsDoubted(t *testing.T) {
	for name, remove := range map[string]func(path string) error{
		"deleted": os.Remove,
		"moved":   func(path string) error { return os.Rename(path, filepath.Join(t.TempDir(), "log")) },
	} {
		for _, lines := range []int{1, 1000} {
			l, same := newLog(t), strings.Repeat("disk full\n", lines)
			testtool.Must(t, remove(l.path))
			l.add(l.path, "")
			l.expect(name, "", false)
			l.expect(name, l.add(l.path, same), false)
			testtool.Must(t, remove(l.path))
			l.add(l.path, same)
			l.expect(name+" and written again", "", true)
			l.expect(name+" and added to", l.add(l.path, same), false)
		}
	}
}
