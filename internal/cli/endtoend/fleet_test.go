package endtoend

import (
	"io"
	"math"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/host/seal"
	"peerstat/internal/testtool"
)

// awaitOutput runs a command until its output matches.
func (a *agent) awaitOutput(t *testing.T, args, pattern string) {
	t.Helper()
	testtool.Eventually(t, func() (bool, string) {
		out, _ := a.command(strings.Fields(args)...).CombinedOutput()
		return regexp.MustCompile(pattern).Match(out), "peerstat " + args + " says " + string(out)
	})
}

func TestAMisconfiguredAgentConfirmsNothingAndNamesTheCause(t *testing.T) {
	otherKey := testtool.File(t, seal.NewKey())
	each(t, map[string][3]string{
		"key":   {"--key-file", otherKey, "key"},
		"epoch": {"--epoch", "2s", "--epoch"},
	}, func(t *testing.T, c [3]string) {
		a := startAgent(t, "edge", "fra", "--join", startAgent(t, "seed", "fra").bind, c[0], c[1])
		first := a.openEpoch(t)
		testtool.Eventually(t, func() (bool, string) { return a.openEpoch(t) > first, "the first epoch does not end" })
		a.expect(t, "record hits+=1", nil, 1, "no answer")
		a.awaitOutput(t, "answer", "NOT CONVERGED.*"+c[2])
	})
}

func TestClonesAreExpected(t *testing.T) {
	t.Parallel()
	seed := startAgent(t, "seed", "fra")
	for range 3 {
		startAgent(t, "localhost", "fra", "--join", seed.bind)
	}
	seed.awaitOutput(t, "answer", "only 2 of 4 nodes")
}

func TestSlipsInAnEnvironmentFileStopTheStart(t *testing.T) {
	each(t, map[string]string{"name": "PEERSTAT_JION=127.0.0.1", "comment": "PEERSTAT_REGION=fra  # checked"}, func(t *testing.T, slip string) {
		cmd := (&agent{http: "127.0.0.1:0"}).command("agent", "--key-file", keyFile, "--bind", "127.0.0.1:0")
		cmd.Env = append(cmd.Env, slip)
		if said := testtool.Start(t, cmd).Await(t, `agent started|PEERSTAT_\w+`); !strings.HasPrefix(slip, said) {
			t.Errorf("it says %q", said)
		}
	})
}

func TestRegionsThatDifferInCaseAreAProblem(t *testing.T) {
	t.Parallel()
	startAgent(t, "b", "FRA", "--join", startAgent(t, "a", "fra").bind).awaitOutput(t, "status", "differ only in case")
}

func TestANodeWithNoAnswerForgetsNoRegion(t *testing.T) {
	t.Parallel()
	seed := startAgent(t, "seed", "ams")
	dir := t.TempDir()
	a := startAgent(t, "edge", "fra", "--join", seed.bind, "--data-dir", dir)
	a.awaitCount(t, 2, 2)
	a.Signal(t, os.Interrupt)
	a.ExitCode(t)
	seed.Pause(t)
	startAgent(t, "edge", "fra", "--join", seed.bind, "--data-dir", dir, "--epoch", "1h").expect(t, "forget --region ams", nil, 1, "no answer")
}

func TestAQuantileIsNearAReading(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	var readings []float64
	for i := range 9900 {
		readings = append(readings, 1+49*float64(i)/9900)
	}
	for i := range 100 {
		readings = append(readings, 5000+float64(i))
	}
	receipt, err := a.client.Record(t.Context(), api.Readings{Distributions: map[string][]float64{"ms": readings}})
	testtool.Must(t, err)
	answer, err := a.client.Answer(t.Context(), client.Query{Epoch: &receipt.Epoch, Wait: testtool.Patience, Quantiles: []float64{0.99}})
	testtool.Must(t, err)
	if p99 := answer.Distributions["ms"].Quantiles[0].Value; math.Abs(p99-50) > 1 && math.Abs(p99-5000) > 100 {
		t.Errorf("p99 is %v", p99)
	}
}

func TestOneScrapeHasTheEpochsSinceTheLast(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	a.answersOf(t, func() {
		for range 3 {
			inEpoch(100 * time.Millisecond)
			a.expect(t, "record errors+=7", nil, 0)
		}
	})
	reply, err := http.Get("http://" + a.http + "/metrics/fleet")
	testtool.Must(t, err)
	defer reply.Body.Close()
	if page, _ := io.ReadAll(reply.Body); !strings.Contains(string(page), `{metric="errors"} 21`) {
		t.Error("no series has the 21 errors")
	}
}
