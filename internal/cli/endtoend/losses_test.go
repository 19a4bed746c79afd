package endtoend

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

// startFollower returns once the counter "lines" shows, with a way to add to the log.
func (a *agent) startFollower(t *testing.T) (follower *testtool.Process, path string, add func(string)) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "access.log")
	log, err := os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	testtool.Must(t, err)
	t.Cleanup(func() { log.Close() })
	follower = testtool.Start(t, a.command("record", "--follow", path, "ms", "--count", "lines"))
	a.awaitCounter(t, "lines")
	return follower, path, func(text string) {
		_, err := log.WriteString(text)
		testtool.Must(t, err)
	}
}

// startStatsD returns an agent once it counts so many nodes, and a socket that sends to its StatsD port.
func startStatsD(t *testing.T, nodes int, flags ...string) (*agent, net.Conn) {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports when a datagram arrived")
	}
	a := startAgent(t, "edge", "fra", append(flags, "--statsd", "127.0.0.1:0")...)
	a.awaitCount(t, nodes, nodes)
	udp, err := net.Dial("udp", a.Await(t, ` statsd=(\S+)\s`))
	testtool.Must(t, err)
	t.Cleanup(func() { udp.Close() })
	return a, udp
}

func send(t *testing.T, udp net.Conn, datagram string) {
	t.Helper()
	_, err := io.WriteString(udp, datagram)
	testtool.Must(t, err)
}

// inEpoch sleeps until a fraction of the next one-second epoch has passed, and returns that epoch.
func inEpoch(fraction time.Duration) int64 { return testtool.NextEpoch(time.Second, fraction) }

// checkWholeOrFlagged fails if an epoch's counter passes for whole with another figure than the true one.
func checkWholeOrFlagged(t *testing.T, answers []api.Answer, name string, truth map[int64]int64) {
	t.Helper()
	for _, a := range answers {
		if c, ok := a.Counters[name]; ok && c.Coverage == 1 && c.Sum.Int64() != truth[a.Epoch] {
			t.Errorf("epoch %d has %v %s at full coverage, and the truth is %d", a.Epoch, c.Sum, name, truth[a.Epoch])
		}
	}
}

func flagged(answers []api.Answer, name string) bool {
	return slices.ContainsFunc(answers, func(a api.Answer) bool { return a.Counters[name].Incomplete > 0 })
}

// A pause begins partway through an epoch. Lines are written before it, in it, and in the epoch in which it ends.
// Epochs last 3 s, so that no short stall moves a line into the last half second, from which it may count in the next.
func pauseWhileWriting(t *testing.T, paused *testtool.Process, write func()) (truth map[int64]int64) {
	first := time.Now().Unix()/3 + 1
	last := first + 3
	time.Sleep(time.Until(time.Unix(3*first, 1e8)))
	write()
	time.Sleep(200 * time.Millisecond)
	paused.Pause(t)
	write()
	time.Sleep(time.Until(time.Unix(3*last, 1e8)))
	write()
	paused.Signal(t, syscall.SIGCONT)
	return map[int64]int64{first: 2, last: 1}
}

func TestAPausedFollowerFlagsWhatItMissedAndSettlesIt(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	a := countedAgent(t, "--epoch", "3s")
	follower, _, add := a.startFollower(t)
	var truth map[int64]int64
	answers := a.answersOf(t, func() {
		truth = pauseWhileWriting(t, follower, func() { add("1\n") })
		inEpoch(0)
	})
	checkWholeOrFlagged(t, answers, "lines", truth)
	live := int64(0)
	for _, answer := range answers {
		if c, ok := answer.Counters["lines"]; ok {
			live += c.Sum.Int64()
		}
	}
	if all := counterTotal(answers, "lines"); live > 1 || all != 3 || !flagged(answers, "lines") {
		t.Errorf("%d lines, %d with the late ones, and flagged is %v", live, all, flagged(answers, "lines"))
	}
	a.awaitSettled(t, "lines", 3)
}

func TestAKilledFollowerLeavesItsEpochFlagged(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	a := countedAgent(t, "--epoch", "3s")
	follower, _, _ := a.startFollower(t)
	answers := a.answersOf(t, func() {
		time.Sleep(time.Until(time.Unix((time.Now().Unix()/3+1)*3, 7e8)))
		follower.Kill()
	})
	if !flagged(answers, "lines") {
		t.Errorf("no epoch is flagged: %+v", answers)
	}
}

func TestAnAgentThatIsPausedAcrossACloseFlagsItsStatsD(t *testing.T) {
	t.Parallel()
	a, udp := startStatsD(t, 1)
	answers := a.answersOf(t, func() {
		inEpoch(100 * time.Millisecond)
		_, before := fmt.Fprint(udp, "hits:1|c")
		time.Sleep(200 * time.Millisecond)
		a.Pause(t)
		_, during := fmt.Fprint(udp, "hits:1|c")
		inEpoch(400 * time.Millisecond)
		a.Signal(t, syscall.SIGCONT)
		testtool.Must(t, errors.Join(before, during))
	})
	if n := counterTotal(answers, "hits"); n > 1 || !flagged(answers, "hits") {
		t.Errorf("%d hits, and flagged is %v", n, flagged(answers, "hits"))
	}
}

func TestEveryLineOnDiskIsCountedUnderCopytruncate(t *testing.T) {
	logrotate := testtool.Need(t, "logrotate")
	t.Parallel()
	a := countedAgent(t)
	follower, path, add := a.startFollower(t)
	config := testtool.File(t, path+" {\nrotate 9\ncopytruncate\n}\n")
	written := 0
	answers := a.answersOf(t, func() {
		for range 5 {
			for range 77 {
				var text strings.Builder
				for range 10 {
					written++
					fmt.Fprintln(&text, written)
				}
				add(text.String())
				time.Sleep(2 * time.Millisecond)
			}
			testtool.Must(t, exec.Command(logrotate, "--force", "--state", config+".state", config).Run())
		}
	})
	if count, sum := observed(answers, "ms"); int(count) != written || int(sum) != written*(written+1)/2 {
		t.Errorf("%d of %d lines, with sum %v\n%s", count, written, sum, follower.Text())
	}
}

func TestASkippedLineIsFlagged(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	const command = "record --stdin ms --field -1 --count "
	answers := a.answersOf(t, func() {
		a.expect(t, command+"whole", strings.NewReader("a rt=0.015\nb urt=\"-\"\n"), 0, `^$`)
		a.expect(t, command+"short", strings.NewReader("a 0.015\nb 0.400, 0.012\n"), 1, "line 2.*upstreams")
	})
	if flagged(answers, "whole") || !flagged(answers, "short") || counterTotal(answers, "whole") != 1 {
		t.Errorf("%+v", answers)
	}
}

// The block is full after the first write, so grep keeps its last lines and all that follow.
func TestLinesThatAPipeHoldsBackAreFlagged(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	shell := exec.Command("sh", "-c", `grep . | "$0" record --stdin ms --count lines`, binary)
	shell.Env = a.command().Env
	log, err := shell.StdinPipe()
	testtool.Must(t, err)
	feeder := testtool.Start(t, shell)
	a.awaitCounter(t, "lines")
	_, err = io.WriteString(log, strings.Repeat("41.7\n", 1000))
	testtool.Must(t, err)
	feeder.Await(t, "whole blocks")
	a.wantFlaggedFromNowOn(t, "lines")
}

func TestLinesThatNginxBuffersAreFlagged(t *testing.T) {
	t.Parallel()
	log := filepath.Join(t.TempDir(), "access.log")
	_, get := startNginx(t, filepath.Dir(log), "access_log "+log+" combined buffer=64k flush=3s;", "return 200;")
	a := countedAgent(t)
	follower := testtool.Start(t, a.command("record", "--follow", log, "--count-lines", "lines"))
	a.awaitCounter(t, "lines")
	testtool.Eventually(t, func() (bool, string) {
		testtool.Must(t, get("/"))
		return strings.Contains(follower.Text(), "dated well before"), "the buffer is not noticed"
	})
	a.wantFlaggedFromNowOn(t, "lines")
}

func (a *agent) wantFlaggedFromNowOn(t *testing.T, counter string) {
	t.Helper()
	for _, answer := range a.answersOf(t, func() { inEpoch(0) })[1:] {
		if c := answer.Counters[counter]; c.Coverage > 0 {
			t.Errorf("epoch %d passes for whole: %+v", answer.Epoch, c)
		}
	}
}

// totalsBy adds up a counter's groups over the epochs of some answers.
func (a *agent) totalsBy(t *testing.T, answers []api.Answer, name string, by ...string) string {
	t.Helper()
	totals := map[string]int64{}
	for _, whole := range answers {
		answer, err := a.client.Answer(t.Context(), client.Query{Epoch: &whole.Epoch, By: by})
		testtool.Must(t, err)
		for _, g := range answer.Counters[name].Groups {
			var values []string
			for _, label := range by {
				values = append(values, g.Labels[label])
			}
			if g.Sum.Sign() > 0 {
				totals[strings.Join(values, " ")] += g.Sum.Int64()
			}
		}
	}
	return fmt.Sprint(totals)
}

func TestStatsDLinesThatWaitAtSIGTERMAreHandedOver(t *testing.T) {
	t.Parallel()
	testtool.Timed(t, func(t *testing.T, attempt *testtool.Attempt) {
		stays := startAgent(t, "stays", "fra")
		a, udp := startStatsD(t, 2, "--join", stays.bind)
		stays.awaitCount(t, 2, 2)
		const datagrams, each = 100, 50
		answers := stays.answersOf(t, func() {
			epoch := inEpoch(100 * time.Millisecond)
			a.Pause(t)
			for range datagrams {
				_, err := fmt.Fprint(udp, strings.Repeat("hits:1|c\n", each))
				testtool.Must(t, err)
			}
			a.Signal(t, syscall.SIGTERM)
			a.Signal(t, syscall.SIGCONT)
			attempt.Before(time.Unix(epoch, 7e8))
			a.ExitCode(t)
		})
		if n := counterTotal(answers, "hits"); n != datagrams*each {
			t.Errorf("%d hits\n%s", n, a.Text())
		}
	})
}
