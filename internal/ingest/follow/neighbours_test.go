package follow

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"peerstat/internal/testtool"
)

// reopen starts following the log anew.
func (l *testLog) reopen() {
	testtool.Must(l.t, l.Close())
	var err error
	l.Log, err = Open(l.ctx, l.path)
	testtool.Must(l.t, err)
}

// linkTo makes the log a link to a file, which need not exist.
func (l *testLog) linkTo(dated string, link func(from, to string) error) {
	l.add(dated, "")
	testtool.Must(l.t, link(dated, l.path+".next"))
	testtool.Must(l.t, os.Rename(l.path+".next", l.path))
}

func TestALogThatIsALinkToADatedFileIsReadOnce(t *testing.T) {
	for name, link := range map[string]func(from, to string) error{"symbolic": os.Symlink, "hard": os.Link} {
		l := newLog(t)
		l.linkTo(l.path+".20270104", link)
		l.add(l.path, l.numbered(5))
		l.reopen()
		for _, day := range []string{".20270105", ".20270106"} {
			want := l.add(l.path, l.numbered(3))
			l.linkTo(l.path+day, link)
			l.expect(name+day, want+l.add(l.path, l.numbered(7)), false)
			l.expect(name+day+", later", l.add(l.path, l.numbered(2)), false)
		}
	}
}

func TestALinkThatGoesBackToAnOldFileDoesNotCountItsLinesAgain(t *testing.T) {
	l := newLog(t)
	for _, weekday := range []string{".1", ".2", ".3"} {
		l.linkTo(l.path+weekday, os.Symlink)
		l.add(l.path, l.numbered(5))
	}
	l.reopen()
	l.linkTo(l.path+".1", os.Symlink)
	l.expect("a week later", "", true)
	l.expect("its new lines", l.add(l.path, l.numbered(2)), false)
}

func TestAnotherWritersLogIsNeverCounted(t *testing.T) {
	for suffix, looksRotated := range map[string]bool{".8081": false, "-31337": false, ".2": true} {
		for _, rotate := range []string{"rename", "copytruncate"} {
			l := newLog(t)
			other := l.path + suffix
			l.add(other, l.numbered(5))
			l.add(l.path+".3", l.numbered(5))
			l.reopen()
			write := func() string {
				l.add(other, l.numbered(30))
				if looksRotated { // Only one of the two is watched from the start.
					l.add(l.path+".3", l.numbered(30))
				}
				return l.add(l.path, l.numbered(10))
			}
			l.expect(suffix, write(), looksRotated)
			want := write()
			if rotate == "rename" {
				testtool.Must(t, os.Rename(l.path, l.path+".1"))
			} else {
				l.run("cp", l.path, l.path+".1")
				testtool.Must(t, os.Truncate(l.path, 0))
			}
			l.expect(suffix+" after a "+rotate, want+write(), looksRotated || rotate != "rename")
		}
	}
}

func TestAWriterThatHadNotReopenedItsLogAtTheStartIsReadInDoubt(t *testing.T) {
	l := newLog(t)
	testtool.Must(t, os.Rename(l.path, l.path+".1"))
	l.add(l.path, "")
	l.reopen()
	l.expect("the old file", l.add(l.path+".1", l.numbered(3)), true)
	l.expect("the new file", l.add(l.path, l.numbered(3)), false)
}

func TestTheRestOfALineThatARotationCutIsNoLine(t *testing.T) {
	for _, looksBetween := range []bool{false, true} {
		l := newLog(t)
		l.add(l.path, "a request took 150")
		testtool.Must(t, os.Rename(l.path, l.path+".1"))
		l.add(l.path, "")
		if looksBetween {
			l.expect("rotated", "", false)
		}
		l.add(l.path, "7\n")
		l.expect("the rest", l.add(l.path, l.numbered(2)), true)
		l.expect("later", l.add(l.path, l.numbered(2)), false)
	}
}

func TestALogThatAnotherWriterBeginsLaterIsNeverCounted(t *testing.T) {
	l := newLog(t)
	other := l.path + ".2"
	l.add(other, "")
	l.expect("begun", "", false)
	l.add(other, l.numbered(30))
	testtool.Must(t, os.Rename(l.path, l.path+".1"))
	l.expect("rotated", l.add(l.path, l.numbered(3)), false)
}

func TestAnotherWritersLogWithANumberBeforeItsExtensionRaisesNoDoubt(t *testing.T) {
	l := newLog(t)
	other := strings.TrimSuffix(l.path, ".log") + ".1.log"
	l.add(other, l.numbered(5))
	testtool.Must(t, os.Truncate(l.path, 0))
	l.reopen()
	for _, lines := range []int{0, 2, 2} {
		l.add(other, l.numbered(5))
		l.expect("both are written", l.add(l.path, l.numbered(lines)), false)
	}
}

func TestRotationsAreFoundAfterARestartByTheNamesThatRollersGive(t *testing.T) {
	for format, isRotation := range map[string]bool{
		"access-2027-01-09T10-00-0%d.123-size.log": true, "access.log-2027-01-09T10-00-0%d.123-time": true,
		"access-20270109-10000%d-on-reload.log": true, "access.log.2027-01-09T10:00:0%dZ": true, "access_2027-01-09T10:0%d+01:00.log": true,
		"access-2027-01-0%d-errors.log": false, "access.log.20270109-10000%d.tmp": false,
	} {
		l := newLog(t)
		l.expect(format, l.add(l.path, l.numbered(100)), false)
		var want string
		l.restart(0, func() {
			for nth := range 2 {
				rotated := filepath.Join(filepath.Dir(l.path), fmt.Sprintf(format, nth))
				if !isRotation {
					l.add(rotated, l.numbered(5))
					continue
				}
				want += l.add(l.path, l.numbered(75))
				testtool.Must(t, os.Rename(l.path, rotated))
				if l.add(l.path, ""); nth == 1 {
					l.run("gzip", rotated)
				}
			}
			want += l.add(l.path, l.numbered(100))
		})
		l.expect(format+", resumed", want, false)
	}
}
