package follow

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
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

func TestRotationsToOtherNamesBetweenTwoLooksAreReadOrDoubted(t *testing.T) {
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
		if between := rotate(); filepath.Dir(format) == "." {
			l.expect(format+" twice", between+rotate(), false)
		} else {
			l.expect(format+" twice", rotate(), true)
		}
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

// rotateTo moves the log to a path in its folder's folder old, and returns the lines of the new log.
func (l *testLog) rotateTo(name string) string {
	path := filepath.Join(filepath.Dir(l.path), "old", name)
	testtool.Must(l.t, os.MkdirAll(filepath.Dir(path), 0o700))
	testtool.Must(l.t, os.Rename(l.path, path))
	return l.add(l.path, l.numbered(5))
}

// In a bubble no time passes between two looks, and every file is newer than both.
func TestQuickRotationsIntoAnotherFolder(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells where an open file has gone")
	}
	synctest.Test(t, func(t *testing.T) {
		l := newLog(t)
		want := l.rotateTo("access.log.1")
		l.expect("once", want, false)
		l.rotateTo("access.log.2")
		l.expect("twice", l.rotateTo("access.log.3"), true)
	})
}

func TestAnotherLogInTheFolderOfRotationsRaisesNoDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLog(t)
		renamed := filepath.Join(filepath.Dir(l.path), "worker1.log")
		testtool.Must(t, os.Rename(l.path, renamed))
		l.path = renamed
		l.reopen()
		want := l.rotateTo("worker1.log.1")
		l.add(filepath.Join(filepath.Dir(l.path), "old", "worker2.log.1"), l.numbered(5))
		l.expect("once", want, false)
	})
}

func TestALogThatCameAndWentWithoutATraceIsDoubted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLog(t)
		l.rotateTo("1/access.log")
		l.expect("twice", l.rotateTo("2/access.log"), true)
	})
}

func TestAnArchiveThatIsBeingMadeIsNoSecondRotation(t *testing.T) {
	for _, name := range []string{"access.log.1", "old/access.log.1", "access-2027-01-06T05-40-01.000.log"} {
		l := newLog(t)
		folder := filepath.Dir(l.path)
		testtool.Must(t, os.Mkdir(filepath.Join(folder, "old"), 0o700))
		want, rotated, now := l.add(l.path, l.numbered(3)), filepath.Join(folder, name), time.Now().Add(time.Second)
		testtool.Must(t, os.Rename(l.path, rotated))
		testtool.Must(t, os.WriteFile(rotated+".gz", []byte{0x1f, 0x8b}, 0o600))
		testtool.Must(t, os.Chtimes(rotated+".gz", now, now))
		l.expect(name, want+l.add(l.path, l.numbered(2)), false)
	}
}

// So does logrotate's renamecopy, if a look comes between its rename and its copy.
func TestACopyOfTheLastLogIsNoTruncationOfTheEmptyOne(t *testing.T) {
	l := newLog(t)
	l.expect("before", l.add(l.path, l.numbered(5)), false)
	testtool.Must(t, os.Rename(l.path, l.path+".tmp"))
	l.add(l.path, "")
	l.expect("renamed", "", false)
	l.run("cp", l.path+".tmp", l.path+".1")
	testtool.Must(t, os.Remove(l.path+".tmp"))
	l.expect("copied", l.add(l.path, l.numbered(2)), true)
	l.expect("after", l.add(l.path, l.numbered(2)), false)
}

func TestARotationBetweenALookAndItsListingIsRead(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		l := newLog(t)
		testtool.Must(t, os.Truncate(l.path, 0))
		l.reopen()
		want := l.add(l.path, l.numbered(5))
		l.rotate("copytruncate")
		want += l.add(l.path, l.numbered(2))
		if l.noteBystanders(); isKilled {
			l.restart(0, func() {})
		}
		l.expect(fmt.Sprint("killed: ", isKilled), want, true)
	}
}

func TestAFollowerMayStartBetweenACopyAndItsTruncation(t *testing.T) {
	l := newLog(t)
	want := l.add(l.path, l.numbered(5))
	l.restart(0, func() { l.copyTo(".1", time.Now().Add(-time.Minute)) })
	testtool.Must(t, os.Truncate(l.path, 0))
	l.expect("truncated", want, true)
}

func TestALogThatIsCopiedBackAfterAStartIsNotReadAgain(t *testing.T) {
	l := newLog(t)
	l.restart(0, func() {
		testtool.Must(t, os.Rename(l.path, l.path+".tmp"))
		l.add(l.path, "")
	})
	l.run("cp", l.path+".tmp", l.path+".1")
	l.expect("copied", l.add(l.path, l.numbered(2)), true)
}

func TestALogThatIsTruncatedBetweenALookAndItsFirstReadIsReadFromItsCopy(t *testing.T) {
	l := newLog(t)
	testtool.Must(t, os.Truncate(l.path, 0))
	l.reopen()
	var want string
	l.restart(0, func() { want = l.add(l.path, l.numbered(5)) })
	l.rotate("copytruncate")
	l.expect("resumed", want+l.add(l.path, l.numbered(9)), true)
}

// emptyLog returns a follower of a log that has long been empty.
func emptyLog(t *testing.T) *testLog {
	l, then := newLog(t), time.Now().Add(-time.Hour)
	testtool.Must(t, errors.Join(os.Truncate(l.path, 0), os.Chtimes(l.path, then, then)))
	l.reopen()
	return l
}

func TestLinesThatAreCopiedAwayFromAnEmptyLogAreMissed(t *testing.T) {
	l := emptyLog(t)
	l.restart(0, func() {})
	l.expect("untouched", "", false)
	l.restart(0, func() {
		l.add(l.path, l.numbered(5))
		testtool.Must(t, os.Truncate(l.path, 0))
	})
	l.expect("truncated", "", true)
	l.restart(0, func() {})
	l.expect("reported", "", false)
}

func TestAFollowerMayStartInsideACopytruncateOfAnUnreadLog(t *testing.T) {
	for _, then := range []string{"truncated", "read", "killed and truncated", "truncated and killed"} {
		l := emptyLog(t)
		var want string
		l.restart(0, func() {
			want = l.add(l.path, l.numbered(5))
			l.copyTo(".1", time.Now())
			time.Sleep(2 * fileClock) // The copy is older than the follower's first look.
		})
		truncate := func() { testtool.Must(t, os.Truncate(l.path, 0)) }
		switch then {
		case "read":
			l.expect("before the truncation", want, true)
			want = ""
			fallthrough
		case "truncated":
			truncate()
		case "killed and truncated":
			l.restart(0, truncate)
		case "truncated and killed":
			truncate()
			l.restart(0, func() {})
		}
		l.expect(then, want+l.add(l.path, l.numbered(2)), true)
		l.restart(0, func() {})
		l.expect(then+", and resumed", l.add(l.path, l.numbered(2)), false)
	}
}

func TestAFollowerMayStartInsideARenamecopy(t *testing.T) {
	l := newLog(t)
	var want string
	l.restart(0, func() {
		want = l.add(l.path, l.numbered(5))
		testtool.Must(t, os.Rename(l.path, l.path+".tmp"))
		l.add(l.path, "")
	})
	l.run("cp", l.path+".tmp", l.path+".1")
	testtool.Must(t, os.Remove(l.path+".tmp"))
	l.expect("copied", want+l.add(l.path, l.numbered(2)), true)
	l.restart(0, func() {})
	want = l.add(l.path, l.numbered(2))
	l.expect("resumed", want, false)
}
