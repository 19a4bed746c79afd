package follow

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

// restart replaces the follower by one that resumes from its position, less so many bytes, after a change.
func (l *testLog) restart(unread int, change func()) {
	l.t.Helper()
	position, ok := ParsePosition(l.Position(unread).String())
	testtool.Must(l.t, l.Close())
	if !ok {
		l.t.Fatal("the position cannot be read")
	}
	change()
	var err error
	l.Log, err = Resume(l.ctx, l.path, position)
	testtool.Must(l.t, err)
}

func TestAFollowerResumesThroughRotations(t *testing.T) {
	for _, directives := range []string{"create", "create\ncompress", "create\ncompress\ndelaycompress", "copytruncate", "copytruncate\ncompress"} {
		for rotations := range 4 {
			t.Run(fmt.Sprintf("%d of %q", rotations, directives), func(t *testing.T) {
				t.Parallel()
				l := newLog(t)
				for round := range 3 {
					l.expect("running", l.add(l.path, l.numbered(10)), false)
					time.Sleep(2 * fileClock)
					l.expect("quiet", "", false)
					l.expect("quiet", "", false)
					var want string
					before := l.current().inode()
					l.restart(0, func() {
						for range rotations {
							want += l.add(l.path, l.numbered(700))
							l.rotate(directives)
							time.Sleep(fileClock)
						}
						want += l.add(l.path, l.numbered(5))
					})
					l.expect(fmt.Sprint("resumed ", round), want, rotations > 0 && l.current().inode() == before)
				}
			})
		}
	}
}

func TestAPositionMayBeInsideAChunk(t *testing.T) {
	l := newLog(t)
	l.expect("running", l.add(l.path, "one\ntwo\nthree\n"), false)
	l.restart(len("two\nthree\n"), func() {})
	l.expect("resumed", "two\nthree\n", false)
	l.add(l.path, strings.Repeat("x", MaxLine))
	l.expect("too long", strings.Repeat("x", MaxLine), false)
	l.restart(0, func() { l.add(l.path, "xx\nnext\n") })
	l.expect("after its rest", "next\n", false)
}

func TestAResumedFollowerReadsARenamedLogThatIsStillWritten(t *testing.T) {
	l := newLog(t)
	testtool.Must(t, os.Rename(l.path, l.path+".1"))
	l.expect("both", l.add(l.path+".1", "old\n")+l.add(l.path, "new\n"), false)
	l.restart(0, func() { l.add(l.path+".1", "older\n"); l.add(l.path, "newer\n") })
	l.expect("resumed", "older\nnewer\n", false)
}

func TestAResumedFollowerSaysWhatItCannotFindAndRepeatsNothing(t *testing.T) {
	l := newLog(t)
	replace := func(edit func(string) string) func() {
		return func() {
			text, err := os.ReadFile(l.path)
			testtool.Must(t, err)
			l.add(l.path+"-new", edit(string(text)))
			testtool.Must(t, os.Rename(l.path+"-new", l.path))
		}
	}
	l.restart(0, replace(func(text string) string { return text + "copied\n" }))
	l.expect("a longer copy", "copied\n", false)
	l.restart(0, replace(func(text string) string { return strings.ReplaceAll(text, "line 400\n", "") }))
	l.expect("an edited copy", "", true)
	l.restart(0, replace(func(string) string { return "another\n" }))
	l.expect("another log", "another\n", true)
}
