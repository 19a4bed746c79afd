package endtoend

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/host/seal"
	"peerstat/internal/testtool"
	"peerstat/lab/launch"
)

var binary, keyFile string

var program = flag.String("program", "", "test this peerstat program, such as an earlier release, and not a new build")

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "peerstat-endtoend")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	binary, keyFile = filepath.Join(dir, "peerstat"), filepath.Join(dir, "key")
	_ = flag.Set("test.parallel", "8") // These tests mostly wait for epochs.
	build := exec.Command("go", "build", "-o", binary, "peerstat/cmd/peerstat")
	if flag.Parse(); *program != "" {
		build = exec.Command("cp", *program, binary)
	}
	out, err := build.CombinedOutput()
	if err := errors.Join(err, os.WriteFile(keyFile, []byte(seal.NewKey()), 0o600)); err != nil {
		panic(fmt.Sprint(err, string(out)))
	}
	m.Run()
}

type agent struct {
	*testtool.Process
	http, bind string
	client     *client.Client
}

func startAgent(t testing.TB, name, region string, flags ...string) *agent {
	t.Helper()
	usual := launch.Agent{Name: name, Region: region, KeyFile: keyFile, Epoch: time.Second}.Flags()
	p := testtool.Start(t, launch.Command(0, testtool.Override(slices.Concat([]string{binary, "agent"}, usual, flags))...))
	banner := p.Listening(t)
	a := &agent{Process: p, http: banner.HTTP, bind: banner.Bind}
	var err error
	a.client, err = client.New(client.Config{Address: a.http})
	testtool.Must(t, err)
	return a
}

// countedAgent starts a fleet of one, and returns once an answer counts it.
func countedAgent(t *testing.T, flags ...string) *agent {
	t.Helper()
	a := startAgent(t, "edge", "fra", flags...)
	a.awaitCount(t, 1, 1)
	return a
}

// command addresses the agent through the environment that the agent itself might have.
func (a *agent) command(args ...string) *exec.Cmd {
	cmd := exec.Command(binary, args...)
	cmd.Env = append(os.Environ(), "PEERSTAT_HTTP="+a.http, "PEERSTAT_EPOCH=1s", "PEERSTAT_REGION=fra")
	return cmd
}

// expect runs a command, checks its exit status and that its output matches each pattern, and returns the output.
func (a *agent) expect(t *testing.T, args string, stdin io.Reader, code int, patterns ...string) string {
	t.Helper()
	cmd := a.command(strings.Fields(args)...)
	cmd.Stdin = stdin
	p := testtool.Start(t, cmd)
	if got := p.ExitCode(t); got != code {
		t.Errorf("peerstat %s exited %d, want %d:\n%s", args, got, code, p.Text())
	}
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(p.Text()) {
			t.Errorf("peerstat %s did not print %s:\n%s", args, pattern, p.Text())
		}
	}
	return p.Text()
}

// awaitCount returns once the newest answer has these counts.
func (a *agent) awaitCount(t testing.TB, counted, expected int) {
	t.Helper()
	testtool.Eventually(t, func() (bool, string) {
		answer, err := a.client.Answer(t.Context(), client.Query{})
		return answer.Counted == counted && answer.Expected == expected, fmt.Sprintf("want %d of %d, have %+v, %v", counted, expected, answer, err)
	})
}

// awaitCounter returns once the newest answer has the counter.
func (a *agent) awaitCounter(t *testing.T, name string) {
	t.Helper()
	testtool.Eventually(t, func() (bool, string) {
		answer, err := a.client.Answer(t.Context(), client.Query{})
		return answer.Counters[name].Count > 0, fmt.Sprintf("want the counter %s, have %+v, %v", name, answer, err)
	})
}

func (a *agent) openEpoch(t testing.TB) int64 {
	t.Helper()
	status, err := a.client.Status(t.Context())
	testtool.Must(t, err)
	return status.Epoch
}

// answersOf runs write, and returns the final answers of every epoch that it could have written to.
func (a *agent) answersOf(t *testing.T, write func()) []api.Answer {
	t.Helper()
	first := a.openEpoch(t)
	write()
	last := a.openEpoch(t) + 1
	var answers []api.Answer
	testtool.Eventually(t, func() (bool, string) {
		var err error
		answers, err = a.client.History(t.Context(), client.Query{After: new(first - 1), Quantiles: []float64{0.5, 0.99}})
		return len(answers) > 0 && answers[len(answers)-1].Epoch >= last, fmt.Sprint("no final answer yet: ", err)
	})
	return answers
}

func counterTotal(answers []api.Answer, name string) (total int64) {
	for _, a := range answers {
		if c, ok := a.Counters[name]; ok {
			total += c.Sum.Int64()
		}
		if a.Late != nil {
			total += counterTotal([]api.Answer{{Metrics: *a.Late}}, name)
		}
	}
	return total
}

func observed(answers []api.Answer, name string) (count uint64, sum float64) {
	for _, a := range answers {
		if d, ok := a.Distributions[name]; ok {
			count, sum = count+d.Count, sum+*d.Sum
		}
		if a.Late != nil {
			late, lateSum := observed([]api.Answer{{Metrics: *a.Late}}, name)
			count, sum = count+late, sum+lateSum
		}
	}
	return count, sum
}
