package endtoend

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

// awaitSettled returns a window of the last whole minutes, once the present minute is in it and a counter has its total there.
// Its end moves on with the clock, since a feeder that is still catching up writes to a later minute.
func (a *agent) awaitSettled(t *testing.T, counter string, want int64) api.Answer {
	t.Helper()
	time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute)))
	return a.awaitWindow(t, counter, want)
}

func (a *agent) awaitWindow(t *testing.T, counter string, want int64) (window api.Answer) {
	t.Helper()
	testtool.Within(t, 2*time.Minute, func() (bool, string) {
		time.Sleep(time.Second)
		var err error
		window, err = a.client.Answer(t.Context(), client.Query{Window: 20 * time.Minute, End: client.EndAt(time.Now().Truncate(time.Minute))})
		got := counterTotal([]api.Answer{window}, counter)
		if got > want {
			t.Fatalf("the window has %d %s, and only %d were written", got, counter, want)
		}
		return got == want, fmt.Sprintf("the window has %d of %d %s: %v", got, want, counter, err)
	})
	return window
}

func hit(feeder *api.Feeder) api.Readings {
	return api.Readings{Counters: map[string]uint64{"hits": 1}, Feeder: feeder}
}

func TestAFeedersWritesCountOnceThroughKills(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	stays := startAgent(t, "stays", "fra")
	flags := []string{"--join", stays.bind, "--http", testtool.LastingAddress(t), "--data-dir", t.TempDir()}
	a := startAgent(t, "edge", "fra", flags...)
	var writers sync.WaitGroup
	var confirmed atomic.Int64
	writing, stop := context.WithCancel(t.Context())
	for _, sync := range []bool{false, false, true} {
		c, err := client.New(client.Config{Address: a.http, Sync: sync})
		testtool.Must(t, err)
		writers.Go(func() {
			for feeder := c.NewFeeder(""); writing.Err() == nil; {
				receipt, err := feeder.Record(t.Context(), hit(nil))
				if err != nil || !receipt.Counted || receipt.Saved && !sync {
					t.Errorf("got %+v, %v", receipt, err)
					return
				}
				confirmed.Add(1)
			}
		})
	}
	for kill := range 6 {
		before := confirmed.Load()
		testtool.Eventually(t, func() (bool, string) { return confirmed.Load() > before+10, "no write is taken" })
		time.Sleep(time.Duration(kill) * 370 * time.Millisecond)
		a.Kill()
		a = startAgent(t, "edge", "fra", flags...)
	}
	stop()
	writers.Wait()
	stays.awaitSettled(t, "hits", confirmed.Load())
}

// writeNumbers adds a line to a log every 2 ms for a while. Each is its own number.
func writeNumbers(t *testing.T, path string, written *int64, d time.Duration) {
	log, err := os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	testtool.Must(t, err)
	defer log.Close()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		*written++
		fmt.Fprintln(log, *written)
	}
}

// Each line is its own number, so the count and the sum together show that each counts once.
func TestAFollowerResumesThroughKillsAndRotations(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	flags := []string{"--http", testtool.LastingAddress(t), "--data-dir", t.TempDir()}
	a := countedAgent(t, flags...)
	follower, path, _ := a.startFollower(t)
	written := int64(0)
	writeFor := func(d time.Duration) { writeNumbers(t, path, &written, d) }
	for round := range 6 {
		writeFor(1300 * time.Millisecond)
		if round%3 == 2 {
			a.Kill()
			writeFor(200 * time.Millisecond)
		}
		follower.Kill()
		writeFor(300 * time.Millisecond)
		if round%2 == 1 {
			testtool.Must(t, os.Rename(path, fmt.Sprint(path, ".", round)))
			writeFor(300 * time.Millisecond)
		}
		if round%3 == 2 {
			a = startAgent(t, "edge", "fra", flags...)
		}
		follower = testtool.Start(t, a.command("record", "--follow", path, "ms", "--count", "lines"))
	}
	window := a.awaitSettled(t, "lines", written)
	if _, sum := observed([]api.Answer{window}, "ms"); int64(sum) != written*(written+1)/2 {
		t.Errorf("%d lines add up to %v", written, sum)
	}
}

// The agent sits out the minute's last epoch, so the lines that waited for it count in the next minute.
func TestABacklogThatCrossesTheEndOfAMinuteCountsOnce(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	testtool.Timed(t, func(t *testing.T, attempt *testtool.Attempt) {
		flags := []string{"--http", testtool.LastingAddress(t), "--data-dir", t.TempDir()}
		a := countedAgent(t, flags...)
		follower, path, add := a.startFollower(t)
		end := time.Now().Add(3 * time.Second).Truncate(time.Minute).Add(time.Minute)
		time.Sleep(time.Until(end) - 2*time.Second)
		a.Kill()
		follower.Kill()
		add("1\n2\n3\n")
		time.Sleep(time.Until(end) - time.Second)
		a = startAgent(t, "edge", "fra", flags...)
		attempt.Before(end)
		testtool.Start(t, a.command("record", "--follow", path, "ms", "--count", "lines"))
		if window := a.awaitSettled(t, "lines", 3); !flagged([]api.Answer{window}, "lines") {
			t.Errorf("the lines are in another minute than their own, with no flag: %+v", window.Counters)
		}
	})
}

func TestStatsDInTheEpochOfAStartOnlySettles(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const length = 10 * time.Second
	time.Sleep(time.Until(time.Now().Truncate(length).Add(length)))
	a := startAgent(t, "edge", "fra", "--epoch", "10s", "--statsd", "127.0.0.1:0")
	udp, err := net.Dial("udp", a.Await(t, ` statsd=(\S+)\s`))
	testtool.Must(t, err)
	defer udp.Close()
	send(t, udp, "hits:7|c\nload:1|g")
	refused, err := a.client.Record(t.Context(), hit(nil))
	if err != nil || refused.Counted || refused.Logged {
		t.Fatalf("a write in the epoch of the start got %+v, %v", refused, err)
	}
	a.awaitCount(t, 1, 1)
	window := a.awaitSettled(t, "hits", 7)
	answers, _ := a.client.History(t.Context(), client.Query{})
	// A stall across a later close may name the gauge, as incomplete and with no reading.
	if window.Gauges["load"].Count != 0 || counterTotal(answers, "hits") != 0 {
		t.Errorf("the window has the gauges %v, and the answers have %d hits", window.Gauges, counterTotal(answers, "hits"))
	}
}

func TestADatedWriteReachesItsOwnMinuteAndNoAnswer(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	a, write := countedAgent(t), hit(nil)
	write.At = time.Now()
	time.Sleep(time.Until(write.At.Truncate(time.Minute).Add(time.Minute + 5*time.Second)))
	answers := a.answersOf(t, func() {
		if receipt, err := a.client.Record(t.Context(), write); err != nil || !receipt.Counted || receipt.Epoch != write.At.Unix() {
			t.Errorf("got %+v, %v", receipt, err)
		}
	})
	a.awaitSettled(t, "hits", 1)
	minute, err := a.client.Answer(t.Context(), client.Query{Window: time.Minute, End: client.EndAt(write.At.Add(time.Minute))})
	if counterTotal([]api.Answer{minute}, "hits") != 1 || counterTotal(answers, "hits") != 0 {
		t.Errorf("its minute has %v, %v, and the answers have %d", minute.Counters, err, counterTotal(answers, "hits"))
	}
}

func TestAReceiptSaysWhatTheDiskHas(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	a := countedAgent(t, "--data-dir", dir)
	syncing, err := client.New(client.Config{Address: a.http, Sync: true})
	testtool.Must(t, err)
	await := func(c *client.Client, logged, saved bool) {
		t.Helper()
		testtool.Eventually(t, func() (bool, string) {
			r, err := c.Record(t.Context(), hit(nil))
			if err != nil || !r.Counted || r.Saved && c != syncing {
				t.Fatalf("got %+v, %v", r, err)
			}
			return r.Logged == logged && r.Saved == saved && (r.Disk == "") == logged, fmt.Sprintf("got %+v", r)
		})
	}
	awaitProblem := func(want bool) {
		t.Helper()
		testtool.Eventually(t, func() (bool, string) {
			status, err := a.client.Status(t.Context())
			return strings.Contains(fmt.Sprint(status.Problems), "log_unsaved") == want, fmt.Sprint(status.Problems, err)
		})
	}
	await(a.client, true, false)
	await(syncing, true, true)

	log := testtool.Only(t, dir, "log-*")
	testtool.Eventually(t, func() (bool, string) { // The agent may make the folder again in between.
		err := errors.Join(os.RemoveAll(log), os.WriteFile(log, nil, 0o600))
		return err == nil, fmt.Sprint(err)
	})
	await(syncing, false, false)
	awaitProblem(true)
	testtool.Must(t, os.Remove(log))
	await(syncing, true, true)
	awaitProblem(false)

	await(countedAgent(t, "--data-dir", "").client, false, false)
}

func TestANumberedWriteIsTakenOnceThroughACrash(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	a := countedAgent(t, "--data-dir", dir)
	expect := func(sequence uint64, duplicate bool) {
		t.Helper()
		r, err := a.client.Record(t.Context(), hit(&api.Feeder{ID: "job", Sequence: sequence, Position: fmt.Sprint("row ", sequence)}))
		if err != nil || !r.Counted || r.Duplicate != duplicate {
			t.Errorf("write %d got %+v, %v", sequence, r, err)
		}
	}
	answers := a.answersOf(t, func() {
		expect(1, false)
		expect(3, false)
		expect(1, true)
		expect(2, false)
		expect(3, true)
	})
	if n := counterTotal(answers, "hits"); n != 3 || flagged(answers, "hits") {
		t.Errorf("%d hits, and flagged is %v", n, flagged(answers, "hits"))
	}
	a.Signal(t, syscall.SIGKILL)
	a.ExitCode(t)
	a = startAgent(t, "edge", "fra", "--data-dir", dir)
	expect(3, true)
	if position, err := a.client.NewFeeder("job").Position(t.Context()); position != "row 3" {
		t.Errorf("the position is %q, %v", position, err)
	}
}

func TestARetryToAnAgentOnAnEmptyDiskCountsOnce(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	stays := countedAgent(t)
	answers := stays.answersOf(t, func() {
		for range 2 {
			a := startAgent(t, "pod", "fra", "--join", stays.bind, "--data-dir", t.TempDir())
			testtool.Eventually(t, func() (bool, string) {
				receipt, err := a.client.Record(t.Context(), hit(&api.Feeder{ID: "job", Sequence: 7}))
				return receipt.Counted, fmt.Sprint(receipt, err)
			})
			a.Signal(t, syscall.SIGTERM)
			a.ExitCode(t)
		}
	})
	if n := counterTotal(answers, "hits"); n != 1 {
		t.Errorf("the write counts %d times", n)
	}
}

func TestBadFeedersAndDatesNameTheCause(t *testing.T) {
	t.Parallel()
	a, now := countedAgent(t), time.Now()
	for want, writes := range map[string][]api.Readings{
		`needs a "sequence"`: {hit(&api.Feeder{ID: "a"})},
		"needs an id":        {hit(&api.Feeder{Sequence: 1})},
		"another feeder":     {hit(&api.Feeder{ID: "a", Sequence: 1}), hit(&api.Feeder{ID: "a", Sequence: 2})},
		"another time":       {{At: now}, {At: now.Add(-time.Hour)}},
		"not both":           {{At: now, Epoch: new(int64(1))}},
		"cannot have gauges": {{At: now, Gauges: map[string]float64{"g": 1}}},
		"last six days":      {{At: now.Add(-7 * 24 * time.Hour)}},
		"agent's clock":      {{At: now.Add(time.Hour)}},
	} {
		_, err := a.client.RecordAll(t.Context(), writes)
		if refused, ok := errors.AsType[*client.RefusedError](err); !ok || refused.StatusCode != http.StatusBadRequest || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
