package endtoend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	datadog "github.com/DataDog/datadog-go/v5/statsd"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

func TestAStreamIsCountedExactly(t *testing.T) {
	t.Parallel()
	testtool.Timed(t, func(t *testing.T, attempt *testtool.Attempt) {
		a := countedAgent(t)
		const n = 200_000
		var numbers strings.Builder
		for i := range n {
			fmt.Fprintln(&numbers, i%1000)
		}
		answers := a.answersOf(t, func() {
			began, clean := time.Now(), a.command("record", "--stdin", "clean", "--count", "lines")
			clean.Stdin = strings.NewReader(numbers.String())
			out, err := clean.CombinedOutput()
			if attempt.Unstalled(began); err != nil || len(out) > 0 { // A writer that stalls does hold lines back.
				t.Errorf("it ends with %v and %s", err, out)
			}
			untidy := "\ufeff1\r\n\r\n-\r\n  \"2\" \r\n1,5\r\n" + strings.Repeat("7", 800_000) + "\r\nNaN\r\n4\r8"
			a.expect(t, "record --stdin untidy", strings.NewReader(untidy), 1,
				`line 5: "1,5" has a comma`, `line 6: it is longer`, `line 7: "NaN"`, `recorded 4 numbers and skipped 3 lines`)
		})
		if count, sum := observed(answers, "clean"); count != n || sum != n*499.5 || counterTotal(answers, "lines") != n {
			t.Errorf("%d observations with sum %v, and %d counted", count, sum, counterTotal(answers, "lines"))
		}
		if count, sum := observed(answers, "untidy"); count != 4 || sum != 15 {
			t.Errorf("%d untidy observations with sum %v", count, sum)
		}
	})
}

// startFeeder records the lines written to log. It returns once their counter shows, although the log is quiet.
func (a *agent) startFeeder(t *testing.T, name string) (feeder *testtool.Process, log io.WriteCloser) {
	t.Helper()
	cmd := a.command("record", "--stdin", name, "--count", "lines")
	log, err := cmd.StdinPipe()
	testtool.Must(t, err)
	feeder = testtool.Start(t, cmd)
	a.awaitCounter(t, "lines")
	return feeder, log
}

func TestAShortFirstLineIsNotHeldBack(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	_, log := a.startFeeder(t, "ms")
	if count, _ := observed(a.answersOf(t, func() { _, _ = io.WriteString(log, "7\n") }), "ms"); count != 1 {
		t.Errorf("%d observations", count)
	}
}

func TestWhatAPausedAgentMissedIsNotCountedLater(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	a, udp := startStatsD(t, 1)
	feeder, log := a.startFeeder(t, "logged")
	write := func(value int) {
		_, logErr := fmt.Fprintln(log, value)
		_, udpErr := fmt.Fprintf(udp, "timed:%d|ms", value)
		testtool.Must(t, errors.Join(logErr, udpErr))
	}
	answers := a.answersOf(t, func() {
		a.Pause(t)
		for range 10 {
			time.Sleep(100 * time.Millisecond)
			write(1000)
		}
		time.Sleep(2 * time.Second)
		a.Signal(t, syscall.SIGCONT)
		a.awaitCount(t, 1, 1)
		inEpoch(0)
		write(1)
	})
	for i := range answers {
		answers[i].Late = nil // It may have the lines that waited, which no epoch's own figures may.
	}
	for _, name := range []string{"logged", "timed"} {
		if count, sum := observed(answers, name); count != 1 || sum != 1 {
			t.Errorf("%s has %d observations with sum %v", name, count, sum)
		}
	}
	a.expect(t, "status", nil, 0, `statsd_late +10\n`)
	testtool.Must(t, log.Close())
	if code := feeder.ExitCode(t); code != 0 {
		t.Errorf("exit status %d:\n%s", code, feeder.Text())
	}
	a.awaitSettled(t, "lines", 11)
}

// startNginx serves one location, and returns once that answers.
func startNginx(t testing.TB, dir, logging, location string) (server *testtool.Process, get func(path string) error) {
	t.Helper()
	socket := filepath.Join(t.TempDir(), "s")
	config := fmt.Sprintf(`daemon off; master_process off; pid nginx.pid; events {}
		http { client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
		%s server { listen unix:%s; location / { %s } } }`, logging, socket, location)
	testtool.Must(t, os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(config), 0o600))
	server = testtool.Start(t, exec.Command(testtool.Need(t, "nginx"), "-p", dir, "-e", "stderr", "-c", "nginx.conf"))
	browser := http.Client{Transport: &http.Transport{
		MaxIdleConnsPerHost: 100,
		DialContext:         func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", socket) },
	}}
	get = func(path string) error {
		reply, err := browser.Get("http://nginx" + path)
		if err != nil {
			return err
		}
		return reply.Body.Close()
	}
	testtool.Eventually(t, func() (bool, string) { return get("/before-the-feeder") == nil, server.Text() })
	return server, get
}

func TestNginxRecipeWithFollow(t *testing.T) { testNginxRecipe(t, "", true) }

func TestNginxThroughTail(t *testing.T) {
	testNginxRecipe(t, "tail -n 0 -F timed.log | peerstat record --stdin request_ms --field -1 --scale 1000 --count requests", false)
}

// testNginxRecipe runs the manual's recipe, in which only the log's folder is changed, or its log format with another command.
func testNginxRecipe(t *testing.T, command string, rotate bool) {
	t.Parallel()
	manual, err := os.ReadFile("../../../docs/readings.md")
	testtool.Must(t, err)
	dir := t.TempDir()
	recipe := regexp.MustCompile("(?s)```nginx\n(.*?)```.*?```sh\n(.*?)```").FindStringSubmatch(strings.ReplaceAll(string(manual), "/var/log/nginx", dir))

	backend := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/slow" {
			time.Sleep(50 * time.Millisecond)
		}
	}))
	defer backend.Close()
	server, get := startNginx(t, dir, recipe[1], "proxy_pass "+backend.URL+";")

	a := countedAgent(t)
	shell := exec.Command("sh", "-c", cmp.Or(command, recipe[2]))
	shell.Dir = dir
	shell.Env = append(a.command().Env, "PATH="+filepath.Dir(binary)+":"+os.Getenv("PATH"))
	feeder := testtool.Start(t, shell)
	a.awaitCounter(t, "requests")

	const requests = 300
	log := filepath.Join(dir, "timed.log")
	answers := a.answersOf(t, func() {
		before := a.openEpoch(t) - 1
		for i := range requests {
			// As under logrotate, nginx goes on writing to the renamed file for a while.
			if rotate && i == requests/2 {
				testtool.Must(t, os.Rename(log, log+".1"))
			}
			if rotate && i == requests/2+40 {
				server.Signal(t, syscall.SIGUSR1)
			}
			testtool.Must(t, get([]string{"/slow", "/a%20b?c=1,5", "/"}[min(i%30, 2)]))
		}
		testtool.Eventually(t, func() (bool, string) {
			answers, err := a.client.History(t.Context(), client.Query{After: &before})
			return counterTotal(answers, "requests") >= requests, fmt.Sprintf("%d requests are counted: %v", counterTotal(answers, "requests"), err)
		})
	})
	var logged float64
	files, err := filepath.Glob(log + "*")
	testtool.Must(t, err)
	for _, file := range files {
		text, err := os.ReadFile(file)
		testtool.Must(t, err)
		for _, m := range regexp.MustCompile(`(?m)"GET /[^b].* (\S+)$`).FindAllSubmatch(text, -1) {
			seconds, err := strconv.ParseFloat(string(m[1]), 64)
			testtool.Must(t, err)
			logged += seconds * 1000
		}
	}
	count, sum := observed(answers, "request_ms")
	if count != requests || counterTotal(answers, "requests") != requests || math.Abs(sum-logged) > 1e-6 || sum < 450 {
		t.Errorf("%d observations with sum %v; the log has %d with sum %v\n%s", count, sum, requests, logged, feeder.Text())
	}
	if want := `map[/ 200:280 /a b 200:10 /slow 200:10]`; command == "" {
		if got := a.totalsBy(t, answers, "requests", "route", "status"); got != want {
			t.Errorf("by route and status: %s", got)
		}
	}
}

func TestStatsDAddsUpAcrossNodesTagsAndCloses(t *testing.T) {
	t.Parallel()
	a := startAgent(t, "a", "fra", "--statsd", "127.0.0.1:0")
	b := startAgent(t, "b", "ams", "--statsd", "127.0.0.1:0", "--join", a.bind)
	a.awaitCount(t, 2, 2)
	const rounds = 100
	answers := a.answersOf(t, func() {
		for _, node := range []*agent{a, b} {
			c, err := datadog.New(node.Await(t, ` statsd=(\S+)\s`))
			testtool.Must(t, err)
			for i := range rounds {
				tags := []string{fmt.Sprint("route:", i%7)}
				testtool.Must(t, errors.Join(c.Count("requests", 3, tags, 1), c.TimeInMilliseconds("ms", float64(i), tags, 1), c.Flush()))
				time.Sleep(10 * time.Millisecond)
			}
			testtool.Must(t, errors.Join(c.Gauge("depth", 1, []string{"queue:a"}, 1), c.SimpleEvent("title", "text"), c.Close()))
		}
	})
	if count, sum := observed(answers, "ms"); count != 2*rounds || sum != rounds*(rounds-1) || counterTotal(answers, "requests") != 6*rounds {
		t.Errorf("%d observations with sum %v, and %d requests", count, sum, counterTotal(answers, "requests"))
	}
	if got := b.totalsBy(t, answers, "requests", "route"); got != "map[0:90 1:90 2:84 3:84 4:84 5:84 6:84]" {
		t.Errorf("by route: %s", got)
	}
	if !slices.ContainsFunc(answers, func(a api.Answer) bool { return a.Gauges["depth"].Count > 0 }) {
		t.Error("the tagged gauge has no reading")
	}
	a.expect(t, "status", nil, 0, `statsd_unsupported_type +1\n`, `"_e.*only the types`)
}

func TestScrapeRecordsEachEpochsGrowthAndShowsFailures(t *testing.T) {
	t.Parallel()
	testtool.Timed(t, func(t *testing.T, attempt *testtool.Attempt) {
		began := time.Now()
		var scrapes atomic.Int64
		endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			n := scrapes.Add(1)
			_, _ = fmt.Fprintf(w, "load 1.5\ntemp{zone=\"a\"} 1\ntemp{zone=\"b\"} 2\nhits{code=\"200\"} %d\nhits{code=\"500\"} %d\n", 1e6+40*n, 2*n)
		}))
		defer endpoint.Close()
		a := startAgent(t, "edge", "fra", "--scrape", endpoint.URL, "--scrape-gauge", "load,temp,absent", "--scrape-counter", "hits")
		testtool.Eventually(t, func() (bool, string) {
			answers, err := a.client.History(t.Context(), client.Query{})
			attempt.Unstalled(began) // The page grows with each request, so a request that the test holds up changes the truth.
			whole := 0
			for _, answer := range answers {
				hits, ok := answer.Counters["hits"]
				// A first scrape has no growth, nor has one after a gap. One that a busy machine delays has its own, flagged.
				if ok && hits.Incomplete > 0 && hits.Sum.Sign() != 0 && hits.Sum.Int64() != 42 {
					t.Fatalf("growth is misdated: %+v", answer)
				}
				if ok && hits.Incomplete == 0 {
					if whole++; hits.Sum.Int64() != 42 || answer.Gauges["load"].Max != 1.5 || answer.Gauges["temp"].Count != 2 {
						t.Fatalf("wrong figures: %+v", answer)
					}
				}
			}
			return whole >= 3, fmt.Sprint(answers, err)
		})
		a.expect(t, "status", nil, 0, `scrape_selection.*"absent".*no series matches`)
		endpoint.Close()
		testtool.Eventually(t, func() (bool, string) {
			status := a.expect(t, "status", nil, 0)
			return strings.Contains(status, "(scrape_failed): cannot scrape"), status
		})
	})
}
