package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

func TestOneCommandRecordsManyMetricsWithTheirOwnLabels(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	answers := a.answersOf(t, func() {
		cmd := a.command("record", "--stdin", "--count-lines", "n[status]", "--sum", "bytes[route=1]=size", "--sum", "busy=rt*1000", "--distribution", "ms=rt*1000")
		cmd.Stdin = strings.NewReader("/a status=200 size=10 rt=0.029\n/a?x status=500 size=5 rt=-\n/b status=200 size=1 rt=1\n")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	})
	n, sum := observed(answers, "ms")
	got := fmt.Sprintln(a.totalsBy(t, answers, "n", "status"), a.totalsBy(t, answers, "bytes", "route"), a.totalsBy(t, answers, "bytes", "status"), counterTotal(answers, "busy"), n, sum)
	if got != "map[200:2 500:1] map[/a:15 /b:1] map[:16] 1029 2 1029\n" {
		t.Errorf("got %s", got)
	}
}

func TestAFieldsDifferentValuesAreCounted(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	answers := a.answersOf(t, func() {
		cmd := a.command("record", "--stdin", "--set", "users=user")
		cmd.Stdin = strings.NewReader("user=ann\nuser=-\nuser=\xff\nuser=\xfe\nuser=ann\nother=1\n")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	})
	if !slices.ContainsFunc(answers, func(a api.Answer) bool { return a.Sets["users"].Distinct == 3 }) {
		t.Errorf("no answer has three users: %+v", answers)
	}
}

func TestBadMetricFlagsNameTheCause(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	for args, want := range map[string]string{
		"--sum bytes":                    "write NAME=FIELD",
		"--sum b=1*x":                    "not a finite number",
		"--sum b=1 --scale 8":            "--scale goes with --field",
		"a --scale 8 --distribution b=1": "a factor of its own",
		"--count-lines n[a":              "NAME[LABEL=FIELD",
		"--sum b=1 --sum b=2":            "different names",
		"--count-lines n[a,a=2]":         "given twice",
	} {
		out, err := a.command(append([]string{"record", "--stdin"}, strings.Fields(args)...)...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%s: %v: %s", args, err, out)
		}
	}
}

// It runs the manual's recipe, in which only the log's folder is changed. The agent starts first, as it may at boot.
func TestAnAgentFollowsNginxFromItsFirstLine(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	manual, err := os.ReadFile("../../../docs/readings.md")
	testtool.Must(t, err)
	dir := t.TempDir()
	recipe := regexp.MustCompile("(?s)```nginx\n(.*?)```.*?```yaml\n(follow:.*?)```").FindStringSubmatch(strings.ReplaceAll(string(manual), "/var/log/nginx", dir))
	a := countedAgent(t, "--config", testtool.File(t, recipe[2]))
	awaitUnread := func(want bool) {
		testtool.Eventually(t, func() (bool, string) {
			status, err := a.client.Status(t.Context())
			return err == nil && strings.Contains(fmt.Sprint(status.Problems), "follow_unread") == want, fmt.Sprint(status.Problems, err)
		})
	}
	awaitUnread(true)
	_, get := startNginx(t, dir, recipe[1], "if ($uri = /gone) { return 404; } return 200 hello;")
	awaitUnread(false)
	for i := range 99 {
		testtool.Must(t, get([]string{"/gone", "/a", "/b"}[i%3]))
	}
	// A window, since on a busy host some lines may only settle.
	a.awaitSettled(t, "requests", 100)
	text, err := os.ReadFile(filepath.Join(dir, "timed.log"))
	testtool.Must(t, err)
	var bytes int64
	for _, m := range regexp.MustCompile(`bytes=(\d+)`).FindAllSubmatch(text, -1) {
		n, _ := strconv.ParseInt(string(m[1]), 10, 64)
		bytes += n
	}
	testtool.Eventually(t, func() (bool, string) { // Each metric settles by itself.
		w, err := a.client.Answer(t.Context(), client.Query{Window: 20 * time.Minute, End: client.EndAt(time.Now().Truncate(time.Minute)), By: []string{"route", "status"}})
		ms := w.Distributions["request_ms"]
		statuses := map[string]int64{}
		for _, g := range w.Counters["requests"].Groups {
			if g.Sum.Sign() != 0 { // A log that is seen before its first line adds a zero with no status.
				statuses[g.Labels["status"]] = g.Sum.Int64()
			}
		}
		got := fmt.Sprint(statuses, len(ms.Groups), ms.Count, w.Counters["sent_bytes"].Sum, w.Sets["visitors"].Distinct)
		return got == fmt.Sprint(map[string]int{"200": 67, "404": 33}, 4, 100, bytes, 1), fmt.Sprintf("statuses, routes, timings, bytes and visitors are %s, with %d bytes in the log: %v", got, bytes, err)
	})
}

// Each line is its own number, so the count and the sum together show that each counts once.
func TestAnAgentsOwnFollowerResumesThroughRestartsReloadsAndRotations(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	path, config, dir := testtool.File(t, ""), testtool.File(t, ""), t.TempDir()
	configure := func(round int) {
		text := fmt.Appendf(nil, "follow: [{path: %s, metrics: [{count-lines: lines}, {sum: sum, label: {round: %d}}]}]", path, round)
		testtool.Must(t, os.WriteFile(config, text, 0o600))
	}
	configure(0)
	stays := startAgent(t, "stays", "fra")
	start := func() *agent {
		return startAgent(t, "edge", "fra", "--join", stays.bind, "--config", config, "--data-dir", dir)
	}
	a, written := start(), int64(0)
	// Once some lines count, this process has a position.
	awaitLines := func() {
		open := a.openEpoch(t)
		testtool.Eventually(t, func() (bool, string) {
			writeNumbers(t, path, &written, 50*time.Millisecond)
			answers, err := stays.client.History(t.Context(), client.Query{After: &open, Metrics: []string{"lines"}})
			return counterTotal(answers, "lines") > 0, fmt.Sprint("no line counts: ", err)
		})
	}
	stays.awaitCounter(t, "lines") // The log is open, so no line comes before its end.
	for round, change := range []string{"kill", "stop", "reload", "new disk", "kill", "reload", "stop", "kill"} {
		writeNumbers(t, path, &written, 1300*time.Millisecond)
		switch change {
		case "reload":
			configure(round)
			a.Signal(t, syscall.SIGHUP)
			continue
		case "kill":
			a.Kill()
		case "new disk":
			awaitLines()
			dir = t.TempDir()
			fallthrough
		default:
			a.Signal(t, syscall.SIGTERM)
			a.ExitCode(t)
		}
		if writeNumbers(t, path, &written, 200*time.Millisecond); round%2 == 1 {
			testtool.Must(t, os.Rename(path, fmt.Sprint(path, ".", round)))
			writeNumbers(t, path, &written, 200*time.Millisecond)
		}
		a = start()
	}
	stays.awaitSettled(t, "lines", written)
	stays.awaitWindow(t, "sum", written*(written+1)/2)
}

// A crash leaves peers no position, and a process on another disk takes 20 s or more to be sure of that.
func TestAKillWhileAPositionIsAwaitedSkipsNoLine(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	path := testtool.File(t, "")
	log, err := os.OpenFile(path, os.O_APPEND|os.O_WRONLY, 0)
	testtool.Must(t, err)
	defer log.Close()
	config := testtool.File(t, fmt.Sprintf("follow: [{path: %s, metrics: [{sum: during, field: 1}, {sum: after, field: 2}]}]", path))
	stays := startAgent(t, "stays", "fra")
	start := func(dir string) *agent {
		return startAgent(t, "edge", "fra", "--join", stays.bind, "--config", config, "--data-dir", dir)
	}
	a := start(t.TempDir())
	stays.awaitCounter(t, "after")
	a.Kill()

	dir, began := t.TempDir(), time.Now()
	a = start(dir)
	a.awaitCount(t, 2, 2)
	stays.answersOf(t, func() { fmt.Fprint(log, strings.Repeat("1 0\n", 3)) })
	a.Kill()

	start(dir)
	var answers []api.Answer
	testtool.Within(t, 3*time.Minute, func() (bool, string) {
		fmt.Fprintln(log, "0 1")
		answers, err = stays.client.History(t.Context(), client.Query{})
		return counterTotal(answers, "after") > 0, fmt.Sprint("no later line counts: ", err)
	})
	got := counterTotal(answers, "during")
	// If the first process died before its rows had left, the wait is two minutes. Lines as old as that reach only windows.
	if got == 0 && time.Since(began) > 2*time.Minute {
		testtool.Within(t, 2*time.Minute, func() (bool, string) {
			window, err := stays.client.Answer(t.Context(), client.Query{Window: 10 * time.Minute})
			got = counterTotal([]api.Answer{window}, "during")
			return got > 0, fmt.Sprint("no window has the lines that were written during the wait: ", err)
		})
	}
	if got != 3 {
		t.Errorf("%d of the 3 lines that were written during the wait count", got)
	}
}
