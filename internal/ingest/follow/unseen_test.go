package follow

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

// copyTo copies the log, and dates the copy.
func (l *testLog) copyTo(suffix string, at time.Time) {
	l.run("cp", l.path, l.path+suffix)
	testtool.Must(l.t, os.Chtimes(l.path+suffix, at, at))
}

func TestTwoCopiesOfOneLogAreReadOnce(t *testing.T) {
	for _, empty := range []bool{false, true} {
		for _, between := range []int{0, 7} {
			l := newLog(t)
			if empty {
				testtool.Must(t, os.Truncate(l.path, 0))
				l.reopen()
			}
			want := l.add(l.path, l.numbered(3))
			l.copyTo(".20270106", time.Now())
			want += l.add(l.path, l.numbered(between))
			l.copyTo(".1", time.Now().Add(time.Second))
			testtool.Must(t, os.Truncate(l.path, 0))
			l.expect(fmt.Sprint(empty, between), want+l.add(l.path, l.numbered(2)), true)
		}
	}
}

func TestRotationsToOtherNamesBetweenTwoLooksAreDoubted(t *testing.T) {
	for _, format := range []string{"access-2027-01-06T05-40-0%d.000.log", "access.%d.log", "old/access.log.%d"} {
		l := newLog(t)
		folder, rotations := filepath.Dir(l.path), 0
		testtool.Must(t, os.Mkdir(filepath.Join(folder, "old"), 0o700))
		rotate := func() string {
			rotations++
			testtool.Must(t, os.Rename(l.path, filepath.Join(folder, fmt.Sprintf(format, rotations))))
			return l.add(l.path, l.numbered(5))
		}
		if filepath.Dir(format) == "." { // In another folder only the time tells.
			l.looked = l.looked.Add(-time.Minute)
			l.expect(format+" once", rotate(), false)
		}
		l.looked = l.looked.Add(-time.Minute)
		rotate()
		l.expect(format+" twice", rotate(), true)
	}
}

func TestACopyThatIsMadeAtARenameIsNotReadAgain(t *testing.T) {
	for _, of := range []string{"the old log", "an older rotation", "the new log"} {
		l := newLog(t)
		l.add(l.path+".3", l.numbered(9))
		l.add(l.path+".2", l.numbered(9))
		l.reopen()
		copyIf := func(which, suffix string) {
			if which == of {
				l.run("cp", l.path+suffix, l.path+"-20270101")
			}
		}
		want := l.add(l.path, l.numbered(3))
		copyIf("the old log", "")
		copyIf("an older rotation", ".3")
		want += l.add(l.path, l.numbered(3))
		testtool.Must(t, os.Rename(l.path, l.path+".1"))
		want += l.add(l.path, l.numbered(4))
		copyIf("the new log", "")
		l.expect(of, want+l.add(l.path, l.numbered(2)), true)
	}
}
