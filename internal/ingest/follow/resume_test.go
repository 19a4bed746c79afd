package follow

import (
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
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
					before := inode(l.current().info)
					l.restart(0, func() {
						for range rotations {
							want += l.add(l.path, l.numbered(700))
							l.rotate(directives)
							time.Sleep(fileClock)
						}
						want += l.add(l.path, l.numbered(5))
					})
					doubted := rotations > 0 && inode(l.current().info) == before
					if doubted && !strings.Contains(directives, "copytruncate") { // The new log was given the old one's inode.
						archived, err := unzip(fmt.Sprint(l.path, ".", rotations, ".gz"))
						testtool.Must(t, err)
						doubted = l.current().born <= archived.made() // in one tick of the clock, or with no times of birth
						testtool.Must(t, archived.Close())
					}
					l.expect(fmt.Sprint("resumed ", round), want, doubted)
				}
			})
		}
	}
}

// Whether a file system gives an inode out again is its own affair, so the position is made to have the new log's.
func TestALogWithTheOldInodeIsDoubtedUnlessItWasBornAfterTheCopy(t *testing.T) {
	for directives, doubted := range map[string]bool{"create\ncompress": false, "copytruncate": true, "copytruncate\ncompress": true} {
		t.Run(directives, func(t *testing.T) {
			t.Parallel()
			l := newLog(t)
			l.expect("running", l.add(l.path, l.numbered(10)), false)
			p := l.Position(0)
			testtool.Must(t, l.Close())
			var want string
			for range 2 {
				time.Sleep(fileClock)
				want += l.add(l.path, l.numbered(700))
				l.rotate(directives)
			}
			want += l.add(l.path, l.numbered(5))
			info, err := os.Stat(l.path)
			testtool.Must(t, err)
			p.files[len(p.files)-1].inode = inode(info)
			if p.born > 0 {
				p.born -= time.Hour // as if an overlay had copied the log up since it was opened
			}
			l.Log, err = Resume(l.ctx, l.path, p)
			testtool.Must(t, err)
			l.expect("resumed", want, doubted || p.born == 0)
		})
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

// absence is a log's lines and rotations in the hours after a position.
type absence struct {
	*testLog
	now time.Time
	// plain is how many of the latest rotations are not compressed.
	plain, rotations int
	dated            bool
}

// write adds an hour's lines to the log.
func (a *absence) write() (text string) {
	a.now = a.now.Add(time.Hour)
	if text = a.numbered(3); a.dated {
		text = strings.ReplaceAll(text, "line", a.now.Format(time.RFC3339))
	}
	a.add(a.path, text)
	testtool.Must(a.t, os.Chtimes(a.path, a.now, a.now))
	return text
}

func (a *absence) rotation(nth int) string { return fmt.Sprint(a.path, "-", 20270000+nth) }

// pass writes and rotates for some hours, and returns the lines of each. The log keeps its inode, as a new one often gets it again.
func (a *absence) pass(hours int) (texts []string) {
	for range hours {
		texts, a.rotations = append(texts, a.write()), a.rotations+1
		a.run("cp", "-p", a.path, a.rotation(a.rotations))
		testtool.Must(a.t, os.Truncate(a.path, 0))
		if a.rotations > a.plain {
			a.run("gzip", a.rotation(a.rotations-a.plain))
		}
	}
	return texts
}

func TestAFollowerThatIsCatchingUpMayBeKilledAnywhere(t *testing.T) {
	const hours = 5 * maxFiles
	for _, plain := range []int{0, 1, hours} {
		t.Run(fmt.Sprint(plain, " not compressed"), func(t *testing.T) {
			a := absence{testLog: newLog(t), now: time.Now(), plain: plain}
			var texts []string
			a.restart(0, func() { texts = append(a.pass(hours), a.write()) })
			for hour, text := range texts {
				for text != "" {
					c, err := a.Next()
					if err != nil || string(c.Text) != text || hour > 0 && c.Doubt != "" {
						t.Fatalf("hour %d: got %q, want %q (%s, %v)", hour, c.Text, text, c.Doubt, err)
					}
					_, text, _ = strings.Cut(text, "\n")
					a.restart(len(text), func() {})
				}
			}
			a.expect("the end", "", false)
		})
	}
}

// An earlier release's position lists no rotations, and with very many a position lists only some.
func TestArchivesAreReadThoughNoFileHasTheLastLineRead(t *testing.T) {
	for _, cause := range []string{"the log was empty", "its archive has gone"} {
		for _, dated := range []bool{true, false} {
			t.Run(fmt.Sprint(cause, ", dated: ", dated), func(t *testing.T) {
				a, gone := absence{testLog: newLog(t), now: time.Now(), dated: dated}, 1
				if cause == "the log was empty" {
					testtool.Must(t, os.Truncate(a.path, 0))
					a.expect("emptied", "", true)
					gone = 0
				}
				var texts []string
				a.passed.whole = false
				a.restart(0, func() {
					a.add(a.rotation(99), a.now.Add(-time.Hour).Format(time.RFC3339)+" was read, and is compressed only now\n")
					a.run("gzip", a.rotation(99))
					texts = append(a.pass(4), a.write())
					a.run("rm", "-f", a.rotation(gone)+".gz")
				})
				if !dated { // Nothing tells them from the one that was read.
					gone = 4
				}
				a.expect("resumed", strings.Join(texts[gone:], ""), true)
			})
		}
	}
}

func TestArchivesThatCannotBeReadAreDoubted(t *testing.T) {
	l := newLog(t)
	testtool.Must(t, os.Truncate(l.path, 0))
	l.expect("emptied", "", true)
	l.restart(0, func() { l.add(l.path+".1.xz", "\xfd7zXZ") })
	l.expect("resumed", "", true)
}

// A follower does not look at its log while its backlog is full, which may be for days.
func TestAFollowerThatWasHeldUpReadsTheArchivesInBetween(t *testing.T) {
	a, want := absence{testLog: newLog(t), now: time.Now(), dated: true}, ""
	for nth := range 4 {
		want += a.write()
		testtool.Must(t, os.Rename(a.path, a.rotation(nth)))
		a.run("gzip", a.rotation(nth))
	}
	a.expect("the next look", want+a.write(), false)
}

func TestAnArchiveThatWasReadIsNotReadAgainForBeingTheLatest(t *testing.T) {
	l := newLog(t)
	testtool.Must(t, os.Rename(l.path, l.path+".2"))
	l.expect("both", l.add(l.path+".2", "old\n")+l.add(l.path, "new\n"), false)
	l.restart(0, func() {
		later := time.Now().Add(time.Second)
		testtool.Must(t, errors.Join(os.Chtimes(l.path+".2", later, later), os.Rename(l.path, l.path+".1")))
		l.add(l.path, "newest\n")
		l.run("gzip", l.path+".1", l.path+".2")
	})
	l.expect("resumed", "newest\n", false)
}

func TestALinkThatMovesOnDuringARestartIsReadOnce(t *testing.T) {
	for name, link := range map[string]func(from, to string) error{"symbolic": os.Symlink, "hard": os.Link} {
		l := newLog(t)
		l.linkTo(l.path+".20270109", link)
		l.reopen()
		l.expect(name, l.add(l.path, l.numbered(5)), false)
		var want string
		l.restart(0, func() {
			want = l.add(l.path, l.numbered(3))
			l.linkTo(l.path+".20270110", link)
			want += l.add(l.path, l.numbered(7))
		})
		l.expect(name+", resumed", want, false)
		l.restart(0, func() {})
		l.expect(name+", resumed again", l.add(l.path, l.numbered(2)), false)
	}
}

func TestAPositionThatNamesTheLogTwiceIsMended(t *testing.T) {
	l := newLog(t)
	l.linkTo(l.path+".20270109", os.Symlink)
	l.add(l.path, l.numbered(5))
	l.reopen()
	twin, err := open(l.path)
	testtool.Must(t, err)
	twin.place, twin.standing = l.current().place, doubted
	l.files = append([]*file{twin}, l.files...)
	l.restart(0, func() {})
	l.expect("resumed", l.add(l.path, l.numbered(2)), false)
}

func TestRotationsThatAreCompressedLateAreNotReadAgain(t *testing.T) {
	l := newLog(t)
	for range 3 {
		l.expect("running", l.add(l.path, l.numbered(100)), false)
		l.rotate("create")
	}
	l.expect("running", l.add(l.path, l.numbered(100)), false)
	l.reopen()
	var want string
	l.restart(0, func() {
		want = l.add(l.path, l.numbered(20))
		l.rotate("create")
		for nth := 1; nth <= 3; nth++ {
			l.run("gzip", fmt.Sprint(l.path, ".", nth))
			testtool.Must(t, os.Chtimes(fmt.Sprint(l.path, ".", nth, ".gz"), time.Time{}, time.Now().Add(time.Duration(nth)*time.Second)))
		}
		want += l.add(l.path, l.numbered(5))
	})
	l.expect("resumed", want, false)
}

func TestALogThatWasEmptyAtTheStopIsReadFromItsArchiveWithNoTemporaryFolder(t *testing.T) {
	l := newLog(t)
	l.rotate("copytruncate\ncompress")
	l.expect("emptied", "", true)
	var want string
	l.restart(0, func() {
		want = l.add(l.path, l.numbered(20_000))
		l.rotate("copytruncate\ncompress")
		t.Setenv("TMPDIR", l.path+".absent")
	})
	l.expect("resumed", want, true)
}

func TestAnotherWritersLogIsNotCountedAfterARestart(t *testing.T) {
	l := newLog(t)
	others := func() { l.add(l.path+".2", l.numbered(5)); l.add(l.path+".3", l.numbered(5)) }
	others()
	l.reopen()
	l.restart(0, others)
	l.expect("resumed", l.add(l.path, l.numbered(2)), true)
}

func TestTheLongestPositionFitsARequest(t *testing.T) {
	p := Position{Since: time.Now(), born: math.MaxInt64, passed: passed{texts: make([]fingerprint, maxPassed)}}
	p.files = slices.Repeat([]bookmark{{inode: math.MaxUint64, offset: math.MaxInt64, markLength: markBytes}}, keptBookmarks)
	if _, ok := ParsePosition(p.String()); !ok || len(p.String()) >= 2048 {
		t.Errorf("it has %d characters, and readable is %v", len(p.String()), ok)
	}
}

func TestThePositionOfAnEarlierReleaseIsResumed(t *testing.T) {
	l := newLog(t)
	b, err := base64.RawURLEncoding.DecodeString(Position{Since: l.since, files: l.Position(0).files}.String())
	testtool.Must(t, errors.Join(err, l.Close()))
	p, ok := ParsePosition(base64.RawURLEncoding.EncodeToString(b[:len(b)-3])) // It ends with its bookmarks.
	if !ok {
		t.Fatal("the position cannot be read")
	}
	want := l.add(l.path, l.numbered(5))
	l.rotate("nocreate\ncompress")
	want += l.add(l.path, l.numbered(5))
	l.Log, err = Resume(l.ctx, l.path, p)
	testtool.Must(t, err)
	l.expect("resumed", want, inode(l.current().info) == p.files[0].inode)
}

func TestAPositionMayBeTakenJustAfterATruncationThatIsNotYetSeen(t *testing.T) {
	for _, unread := range []string{"", "two\n"} {
		l := newLog(t)
		l.expect("running", l.add(l.path, "one\ntwo\n"), false)
		want := unread + l.add(l.path, l.numbered(5))
		l.rotate("copytruncate")
		want += l.add(l.path, l.numbered(50))
		l.restart(len(unread), func() {})
		l.expect("resumed", want, true)
	}
}

func TestARotationWithOnlyAHeaderHidesNoLaterOne(t *testing.T) {
	const header = "time,path,status\n"
	l := newLog(t)
	l.add(l.path+"-20270101", header)
	l.run("gzip", l.path+"-20270101")
	l.reopen()
	var want string
	l.restart(0, func() {
		testtool.Must(t, os.Rename(l.path, l.path+"-20270102"))
		want = l.add(l.path+"-20270103", header+l.numbered(5)) + l.add(l.path, header+l.numbered(5))
	})
	l.expect("resumed", want, false)
}
