package follow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

// testLog is a log of 500 lines, and a follower that has just opened it.
type testLog struct {
	*Log
	t       *testing.T
	written int
}

func newLog(t *testing.T) *testLog {
	l := &testLog{t: t}
	path := filepath.Join(t.TempDir(), "access.log")
	l.add(path, l.numbered(500))
	// With its context ended, a log gives what it has and does not wait.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var err error
	l.Log, err = Open(ctx, path)
	testtool.Must(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

// numbered returns lines that no other call does.
func (l *testLog) numbered(n int) string {
	var text strings.Builder
	for range n {
		l.written++
		fmt.Fprintln(&text, "line", l.written)
	}
	return text.String()
}

func (l *testLog) add(path, text string) string {
	f, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	testtool.Must(l.t, err)
	_, err = f.WriteString(text)
	testtool.Must(l.t, errors.Join(err, f.Close()))
	return text
}

func (l *testLog) run(program string, args ...string) {
	l.t.Helper()
	if out, err := exec.Command(testtool.Need(l.t, program), args...).CombinedOutput(); err != nil {
		l.t.Fatalf("%s: %v: %s", program, err, out)
	}
}

func (l *testLog) rotate(directives string) {
	l.t.Helper()
	config := filepath.Join(l.t.TempDir(), "config")
	l.add(config, fmt.Sprintf("%s {\nrotate 3\n%s\n}\n", l.path, directives))
	l.run("logrotate", "--force", "--state", config+".state", config)
}

// expect reads all that there is.
func (l *testLog) expect(step, want string, doubted bool) {
	l.t.Helper()
	var got, doubt string
	for l.ended = false; ; {
		c, err := l.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		testtool.Must(l.t, err)
		got, doubt = got+string(c.Text), doubt+c.Doubt
	}
	if got != want || (doubt != "") != doubted {
		l.t.Fatalf("%s: got %d bytes, %.40q, with the doubt %q; want %d, %.40q", step, len(got), got, doubt, len(want), want)
	}
}

func TestEveryNewLineIsReadOnce(t *testing.T) {
	l := newLog(t)
	path, add := l.path, l.add
	long := strings.Repeat("x", 3*MaxLine+5) + "\n"
	for _, step := range []struct {
		name   string
		change func()
		want   string
	}{
		{"start", func() { add(path, "ha") }, ""},
		{"half a line completed", func() { add(path, "lf\nnext") }, "half\n"},
		{"renamed", func() { testtool.Must(t, os.Rename(path, path+".1")); add(path+".1", "\nlate\n") }, "next\nlate\n"},
		{"both written", func() { add(path, "new\n"); add(path+".1", "later\nunfin") }, "later\nnew\n"},
		{"lines do not mix", func() { add(path, "whole\n") }, "whole\n"},
		{"carriage returns", func() { add(path, "a\rb\r") }, "a\rb\r"},
		{"long line", func() { add(path, long) }, long},
		{"an hour later", func() { l.files[0].active = time.Now().Add(-time.Hour) }, ""},
		{"the renamed file is still read", func() { add(path+".1", "ished\nunfin") }, "unfinished\n"},
		{"rename undone", func() { testtool.Must(t, os.Rename(path+".1", path)); add(path, "ished\n") }, "unfinished\n"},
	} {
		step.change()
		l.expect(step.name, step.want, false)
	}
	for range 3 * maxFiles {
		testtool.Must(t, os.Remove(path))
		add(path, "")
		l.expect("deleted", "", false)
		l.expect("begun again", add(path, "b\n"), false)
		if len(l.files) > maxFiles {
			t.Fatalf("%d files are open", len(l.files))
		}
	}
}

func TestAQuietWriterThatNeverReopensItsLogIsStillRead(t *testing.T) {
	l := newLog(t)
	server, err := os.OpenFile(l.path, os.O_APPEND|os.O_WRONLY, 0)
	testtool.Must(t, err)
	defer server.Close()
	for range 2 * maxFiles {
		testtool.Must(t, os.Remove(l.path))
		l.add(l.path, "")
		l.expect("deleted", "", false)
		l.files[0].active = time.Now().Add(-time.Hour)
		l.expect("an hour later", "", false)
	}
	_, err = server.WriteString("late\n")
	testtool.Must(t, err)
	l.expect("written at last", "late\n", false)
}

func TestAWriterThatStaysWithTheOldestFileIsStillRead(t *testing.T) {
	l := newLog(t)
	straggler, err := os.OpenFile(l.path, os.O_APPEND|os.O_WRONLY, 0)
	testtool.Must(t, err)
	defer straggler.Close()
	for range 2 * maxFiles {
		testtool.Must(t, os.Remove(l.path))
		l.add(l.path, "")
		l.expect("deleted", "", false)
		l.expect("the others move on", l.add(l.path, l.numbered(1)), false)
		_, err = straggler.WriteString("late\n")
		testtool.Must(t, err)
		l.expect("one does not", "late\n", false)
	}
}

func TestLogrotate(t *testing.T) {
	for _, directives := range []string{
		"create", "create\ncompress", "create\ncompress\ndelaycompress", "nocreate",
		"copytruncate", "copytruncate\ncompress", "copytruncate\ncompress\ndelaycompress",
	} {
		t.Run(directives, func(t *testing.T) {
			t.Parallel()
			l := newLog(t)
			for _, after := range []int{1, 2000, 3, 10, 700} {
				want := l.add(l.path, l.numbered(70))
				l.rotate(directives)
				want += l.add(l.path, l.numbered(after))
				l.expect(fmt.Sprint(after, " lines after"), want, strings.Contains(directives, "copytruncate"))
			}
		})
	}
}

func TestRotationsBetweenTwoLooks(t *testing.T) {
	for _, directives := range []string{"create", "copytruncate"} {
		l := newLog(t)
		for range 2 { // The second time, nothing has been read of the log.
			want := ""
			for range 2 {
				time.Sleep(fileClock) // Rotated files are ordered by their times.
				want += l.add(l.path, l.numbered(70))
				l.rotate(directives)
			}
			l.expect(directives, want, directives == "copytruncate")
		}
	}
}

func TestACopyOfLinesThatTheLogStillHasIsNotRead(t *testing.T) {
	l := newLog(t)
	l.rotate("copytruncate")
	time.Sleep(fileClock)
	want := l.add(l.path, l.numbered(70))
	l.rotate("copy")
	l.expect("before the second truncation", want, true)
}

func TestAWriterThatDoesNotAppendLeavesAHole(t *testing.T) {
	l := newLog(t)
	l.rotate("copytruncate")
	testtool.Must(t, os.Truncate(l.path, 3*MaxLine+7))
	l.expect("after the hole", l.add(l.path, "a\n"), true)
}

func TestTheLineAfterARunOfZerosIsRead(t *testing.T) {
	l := newLog(t)
	for _, zeros := range []int{minGap, 3000, 3 * MaxLine} {
		for _, torn := range []string{"", "li"} {
			want := l.add(l.path, l.numbered(10))
			l.add(l.path, torn+strings.Repeat("\x00", zeros))
			l.expect(fmt.Sprint(zeros, torn), want+l.add(l.path, l.numbered(10)), true)
		}
	}
	l.expect("a zero in a line's text", l.add(l.path, "a\x00b\n"), false)
}

func TestALogThatIsReplacedByALongerCopy(t *testing.T) {
	l := newLog(t)
	source := filepath.Join(t.TempDir(), "source")
	l.run("cp", l.path, source)
	for range 2 {
		want := l.add(source, l.numbered(5))
		l.run("rsync", source, l.path)
		l.expect("rsync", want, false)
	}
	for _, backup := range []string{"-i", "-i.bak"} {
		want := l.add(l.path, l.numbered(5))
		l.run("sed", backup, "$a more", l.path)
		l.expect("sed "+backup, want+"more\n", false)
	}
	l.run("sed", "-i", "1,10d", l.path)
	l.expect("edited", "", true)
	l.expect("after the edit", l.add(l.path, "next\n"), false)
}

func TestLinesAreNoYoungerThanTheLookBefore(t *testing.T) {
	l := newLog(t)
	l.looked = time.Now().Add(-25 * time.Second)
	l.add(l.path, l.numbered(20_000))
	for c, err := l.Next(); err == nil; c, err = l.Next() {
		if time.Since(c.Since) < 25*time.Second {
			t.Fatalf("%.20q passes for new", c.Text)
		}
	}
}

func TestOnlyAFileCanBeFollowed(t *testing.T) {
	for _, path := range []string{t.TempDir(), filepath.Join(t.TempDir(), "absent")} {
		if _, err := Open(t.Context(), path); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestLinesThatWereArchivedBeforeOpenHaveTheirDate(t *testing.T) {
	l := newLog(t)
	l.run("gzip", "--suffix", ".1.gz", l.path)
	l.add(l.path, "")
	next, err := Open(t.Context(), l.path)
	testtool.Must(t, err)
	defer next.Close()
	if got, want := next.Written(), l.Written(); want.Sub(got).Abs() > time.Second {
		t.Errorf("the last line is dated %v, want %v", got, want)
	}
}

func TestAShortLogThatIsMovedAwayForOneWithTheSameLinesIsDoubted(t *testing.T) {
	const same = "disk full\n"
	for _, isRead := range []bool{true, false} {
		l := newLog(t)
		testtool.Must(t, os.Rename(l.path, l.path+".1"))
		l.add(l.path, "")
		l.expect("rotated", "", false)
		l.add(l.path, same)
		if isRead {
			l.expect("written", same, false)
		}
		l.add(l.path+".next", same)
		testtool.Must(t, os.Rename(l.path, filepath.Join(t.TempDir(), "log")))
		testtool.Must(t, os.Rename(l.path+".next", l.path))
		l.expect("replaced", map[bool]string{false: same}[isRead], true)
	}
}
