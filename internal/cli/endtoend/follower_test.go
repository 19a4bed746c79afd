package endtoend

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

// Each line is its own number, so the count and the sum together show that each counts once.
func TestARollingRestartLosesNoLineOfALog(t *testing.T) {
	t.Parallel()
	stays := startAgent(t, "stays", "fra")
	a := startAgent(t, "edge", "fra", "--join", stays.bind, "--http", testtool.LastingAddress(t))
	stays.awaitCount(t, 2, 2)
	follower, _, add := a.startFollower(t)
	written, truth := 0, map[int64]int64{}
	writeFor := func(d time.Duration) {
		for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
			written++
			truth[time.Now().Unix()]++
			add(fmt.Sprintln(written))
		}
	}
	answers := stays.answersOf(t, func() {
		for _, down := range []time.Duration{0, 300 * time.Millisecond, 2500 * time.Millisecond} {
			writeFor(1300 * time.Millisecond)
			a.Signal(t, syscall.SIGTERM)
			writeFor(100*time.Millisecond + down)
			a.ExitCode(t)
			a = startAgent(t, "edge", "fra", "--join", stays.bind, "--http", a.http)
			testtool.Eventually(t, func() (bool, string) {
				writeFor(100 * time.Millisecond)
				status, err := a.client.Status(t.Context())
				return status.Ready, fmt.Sprint("the agent is not ready: ", err)
			})
		}
	})
	if count, sum := observed(answers, "ms"); int(count) != written || int(sum) != written*(written+1)/2 {
		t.Errorf("%d of %d lines, with sum %v\n%s", count, written, sum, follower.Text())
	}
	for _, answer := range answers {
		// A line that is written within half a second of a close may count after it.
		c, ok := answer.Counters["lines"]
		if ok && c.Sum.Int64() > truth[answer.Epoch]+100 {
			t.Errorf("epoch %d has %v lines, and %d were written in it", answer.Epoch, c.Sum, truth[answer.Epoch])
		}
	}
	follower.Signal(t, syscall.SIGTERM)
	if code := follower.ExitCode(t); code != 0 {
		t.Errorf("exit status %d:\n%s", code, follower.Text())
	}
}

func TestLinesThatWaitOutACrashCountLateAndFlagged(t *testing.T) {
	t.Parallel()
	a := countedAgent(t, "--http", testtool.LastingAddress(t))
	feeder, log := a.startFeeder(t, "ms")
	a.Kill()
	feeder.Await(t, "numbers are being kept")
	_, _ = io.WriteString(log, "1000\n")
	log.Close()
	time.Sleep(time.Second) // the outage's length
	a = startAgent(t, "edge", "fra", "--http", a.http, "--epoch", "2s")
	answers := a.answersOf(t, func() {
		if code := feeder.ExitCode(t); code != 0 {
			t.Errorf("exit status %d:\n%s", code, feeder.Text())
		}
	})
	if count, sum := observed(answers, "ms"); count != 1 || sum != 1000 || !flagged(answers, "lines") {
		t.Errorf("%d observations with sum %v, and flagged is %v", count, sum, flagged(answers, "lines"))
	}
}

func TestAFeederThatIsStoppedWithLinesInHandReportsThem(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	follower, _, add := a.startFollower(t)
	a.answersOf(t, func() { add("1\n2\n") })
	a.Kill()
	follower.Await(t, "numbers are being kept")
	add("1000\n")
	follower.Signal(t, syscall.SIGTERM)
	if code := follower.ExitCode(t); code != 5 || !strings.Contains(follower.Text(), "recorded 2 numbers; the rest of the log is left for the next run") {
		t.Errorf("exit status %d:\n%s", code, follower.Text())
	}
}

func TestAFollowerNeedsOnlyTheWriteToken(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for _, name := range []string{"read", "write"} {
		testtool.Must(t, os.WriteFile(filepath.Join(dir, name), []byte(name+"-token-of-this-test"), 0o600))
	}
	a := startAgent(t, "edge", "fra", "--read-token-file", filepath.Join(dir, "read"), "--write-token-file", filepath.Join(dir, "write"))
	var err error
	a.client, err = client.New(client.Config{Address: a.http, Token: "read-token-of-this-test"})
	testtool.Must(t, err)
	a.awaitCount(t, 1, 1)
	answers := a.answersOf(t, func() {
		a.expect(t, "record --stdin ms --token-file "+filepath.Join(dir, "write"), strings.NewReader("7\n"), 0, `^$`)
	})
	if count, _ := observed(answers, "ms"); count != 1 {
		t.Errorf("%d observations", count)
	}
}

// The follower is killed, and another feeder keeps the counter in the answer.
func TestAKilledFollowerIsMissedUntilItsSuccessorStarts(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	follower, path, _ := a.startFollower(t)
	a.startFollower(t)
	time.Sleep(time.Second) // for both to make their promises
	killed := time.Now().Unix() + 1
	follower.Kill()
	inEpoch(0)
	for _, answer := range a.answersOf(t, func() { inEpoch(0) }) {
		if c := answer.Counters["lines"]; answer.Epoch < killed+5 && c.Coverage > 0 {
			t.Errorf("epoch %d passes for whole: %+v", answer.Epoch, c)
		}
	}
	testtool.Start(t, a.command("record", "--follow", path, "ms", "--count", "lines"))
	testtool.Eventually(t, func() (bool, string) {
		answer, err := a.client.Answer(t.Context(), client.Query{})
		return answer.Counters["lines"].Coverage == 1, fmt.Sprint(answer, err)
	})
}

func TestAFollowerThatLeftALineOutFails(t *testing.T) {
	t.Parallel()
	follower, path, add := countedAgent(t).startFollower(t)
	add("15")
	testtool.Must(t, os.Rename(path, path+".1"))
	testtool.Must(t, os.WriteFile(path, []byte("07\n"), 0o600))
	follower.Await(t, "rotated inside a line")
	follower.Signal(t, syscall.SIGTERM)
	if code := follower.ExitWithin(t, time.Minute); code != 1 || !strings.Contains(follower.Text(), "; lines may have been missed") {
		t.Errorf("it ends with %d and %s", code, follower.Text())
	}
}

// With epochs of 5 s, a confirmed line is in no final answer for at least 7 s.
func TestAFollowerFailsIfItsAgentEndedWithLinesInHand(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		signal     syscall.Signal
		peer, back bool
		says       string
	}{
		"crash":           {syscall.SIGKILL, true, true, "crashed"},
		"crash_same_disk": {syscall.SIGKILL, true, true, ""},
		"crash_for_good":  {syscall.SIGKILL, false, false, "crashed"},
		"lone_stop":       {syscall.SIGTERM, false, false, "stopped with no peer"},
		"stop":            {syscall.SIGTERM, true, true, ""},
		"stop_for_good":   {syscall.SIGTERM, true, false, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			flags, nodes := []string{"--epoch", "5s", "--http", testtool.LastingAddress(t)}, 1
			if name == "crash_same_disk" {
				flags = append(flags, "--data-dir", t.TempDir())
			}
			if c.peer {
				flags, nodes = append(flags, "--join", startAgent(t, "stays", "fra", "--epoch", "5s").bind), 2
			}
			a := startAgent(t, "edge", "fra", flags...)
			a.awaitCount(t, nodes, nodes)
			feeder, log := a.startFeeder(t, "ms")
			testtool.Eventually(t, func() (bool, string) {
				_, _ = io.WriteString(log, "1000\n")
				answer, err := a.client.Answer(t.Context(), client.Query{})
				return answer.Distributions["ms"].Count > 0, fmt.Sprint("no answer has a line: ", err)
			})
			_, _ = io.WriteString(log, "1000\n") // After a slow read, the others may be final.
			time.Sleep(500 * time.Millisecond)   // in which the agent takes the last line
			a.Signal(t, c.signal)
			a.ExitWithin(t, time.Minute)
			if c.back {
				startAgent(t, "edge", "fra", flags...)
			}
			log.Close()
			limit := testtool.Patience
			if name == "crash" { // A follower that has seen the gap asks the new agent what it has, which may take two minutes on an empty disk.
				limit += 2 * time.Minute
			}
			if code := feeder.ExitWithin(t, limit); (code == 0) != (c.says == "") || !strings.Contains(feeder.Text(), c.says) {
				t.Errorf("exit status %d:\n%s", code, feeder.Text())
			}
		})
	}
}

func TestALineSettlesThoughItsAgentSleptThroughItsEpoch(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const length = 3 * time.Second
	stays := startAgent(t, "stays", "fra", "--epoch", "3s")
	startAgent(t, "third", "fra", "--epoch", "3s", "--join", stays.bind)
	a := startAgent(t, "edge", "fra", "--epoch", "3s", "--join", stays.bind)
	a.awaitCount(t, 3, 3)
	feeder, log := a.startFeeder(t, "ms")
	time.Sleep(time.Until(time.Now().Truncate(length).Add(length + 200*time.Millisecond)))
	_, _ = io.WriteString(log, "1000\n")
	time.Sleep(time.Second) // in which the agent takes the line
	a.Pause(t)
	time.Sleep(5 * length / 2)
	a.Signal(t, syscall.SIGCONT)
	stays.awaitSettled(t, "lines", 1)
	log.Close()
	if code := feeder.ExitCode(t); code != 0 {
		t.Errorf("exit status %d:\n%s", code, feeder.Text())
	}
}

// The promise of the follower that is killed lasts across the close, and its successor takes it over before the next.
func TestALineBetweenTwoFollowersCountsAcrossAClose(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	follower, path, add := a.startFollower(t)
	a.answersOf(t, func() { add("1\n") })
	answers := a.answersOf(t, func() {
		inEpoch(900 * time.Millisecond)
		follower.Kill()
		add("2\n")
		time.Sleep(200 * time.Millisecond)
		testtool.Start(t, a.command("record", "--follow", path, "ms", "--count", "lines"))
		testtool.Eventually(t, func() (bool, string) {
			answers, err := a.client.History(t.Context(), client.Query{})
			return counterTotal(answers, "lines") >= 2, fmt.Sprint("the line is in no answer: ", err)
		})
	})
	if count, sum := observed(answers, "ms"); count != 1 || sum != 2 {
		t.Errorf("%d lines counted, with the sum %v", count, sum)
	}
}

// To the follower, the proxy is an agent that is paused early in an epoch, wakes just before the close, and replies after it.
func TestAWriteThatWasHeldUpRenewsNoPromiseAcrossTheClose(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: a.http})
	adders, held := make(chan func(string), 1), make(chan int64, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		opens := time.Now().Truncate(time.Second)
		isEarly := func() bool { return time.Since(opens) < 400*time.Millisecond }
		if len(adders) == 0 || r.Method != http.MethodPost || !isEarly() {
			forward.ServeHTTP(w, r)
			return
		}
		add := <-adders
		add("1\n")
		if isEarly() {
			held <- opens.Unix()
		} else {
			adders <- add
		}
		time.Sleep(time.Until(opens.Add(900 * time.Millisecond)))
		forward.ServeHTTP(w, r) // The reply stays in a buffer.
		time.Sleep(time.Until(opens.Add(1100 * time.Millisecond)))
	}))
	t.Cleanup(proxy.Close)
	through := *a
	through.http = strings.TrimPrefix(proxy.URL, "http://")
	_, _, add := through.startFollower(t)
	truth := map[int64]int64{}
	answers := a.answersOf(t, func() {
		adders <- add
		testtool.Eventually(t, func() (bool, string) { return len(held) > 0, "no write has been held" })
		truth[<-held] = 1
	})
	checkWholeOrFlagged(t, slices.DeleteFunc(answers, func(a api.Answer) bool { return truth[a.Epoch] == 0 }), "lines", truth)
}
