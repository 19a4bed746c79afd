package endtoend

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

// startFleet starts two nodes in fra and one in ams, and waits until all are counted.
func startFleet(t *testing.T) (a, b, c *agent) {
	a = startAgent(t, "edge-a", "fra")
	b = startAgent(t, "edge-b", "fra", "--join", a.bind, "--http", testtool.LastingAddress(t)) // a test calls it once it has gone
	c = startAgent(t, "edge-c", "ams", "--join", a.bind)
	a.awaitCount(t, 3, 3)
	return a, b, c
}

// inOneEpoch runs write at the start of an epoch, until it ends in the same one, and returns that epoch.
func inOneEpoch(t *testing.T, a *agent, write func()) (epoch int64) {
	testtool.Eventually(t, func() (bool, string) {
		for epoch = a.openEpoch(t) + 1; a.openEpoch(t) < epoch; {
			time.Sleep(5 * time.Millisecond)
		}
		write()
		return a.openEpoch(t) == epoch, "the writes never fitted in one epoch"
	})
	return epoch
}

func TestRecordThenAnswer(t *testing.T) {
	t.Parallel()
	a, b, c := startFleet(t)
	watch := testtool.Start(t, c.command("answer", "--watch", "--json"))
	epoch := inOneEpoch(t, a, func() {
		a.expect(t, "record latency_ms=10 requests+=9223372036854775807", nil, 0, `^$`)
		b.expect(t, "record latency_ms=5 latency_ms=20 requests+=9223372036854775807", nil, 0)
		c.expect(t, "record latency_ms=41.7 requests+=1 requests+=2 rare=1", nil, 0)
		c.expect(t, "record --stdin request_ms", strings.NewReader("1\n2\n3\n4\n5\n"), 0)
	})
	watch.Await(t, fmt.Sprintf(`"epoch":%d,.*"counted":3,`, epoch))
	ask := fmt.Sprint("answer --epoch ", epoch)
	c.expect(t, ask+" -q p50,100%", nil, 0, `converged: 3 of 3 nodes counted \(100%\)`, `COVERAGE +p50 +p100 `,
		`latency_ms +3 nodes +100% +20 +41.7 `, `request_ms +5 observations +33.3% +3 +5 `, `requests +3 nodes +100% +18,446,744,073,709,551,617 `)
	c.expect(t, ask+" --min-coverage 90%", nil, 4, `NOT CONVERGED: .*(rare|request_ms)`)
	c.expect(t, ask+" --min-coverage 90% latency_ms", nil, 0)

	var answer api.Answer
	testtool.Must(t, json.Unmarshal([]byte(c.expect(t, ask+" --json", nil, 0)), &answer))
	if got := answer.Counters["requests"].Sum.String(); got != "18446744073709551617" {
		t.Errorf("the total in JSON is %s", got)
	}
	watch.Signal(t, os.Interrupt)
	if code := watch.ExitCode(t); code != 0 {
		t.Errorf("an interrupted watch exited %d", code)
	}
}

func TestALostRegionIsPartialUntilForgottenAndALeaverIsNotMissed(t *testing.T) {
	t.Parallel()
	a, b, c := startFleet(t)
	c.Kill()
	a.awaitCount(t, 2, 3)
	a.expect(t, "answer", nil, 3, `PARTIAL: only 2 of 3 nodes counted \(66.6%\)`, `Missing regions: ams \(0 of 1\)`)
	a.expect(t, "forget", nil, 2, "--region") // although PEERSTAT_REGION is set
	a.expect(t, "forget --region ams", nil, 0)
	a.awaitCount(t, 2, 2)
	b.expect(t, "leave", nil, 0)
	if code := b.ExitCode(t); code != 0 {
		t.Errorf("the agent that left exited %d", code)
	}
	a.awaitCount(t, 1, 1)
	b.expect(t, "answer", nil, 5, "cannot reach an agent.*--http")
}

func TestANodeThatReachesNoPeerSaysWhy(t *testing.T) {
	t.Parallel()
	deaf, err := net.ListenPacket("udp", "127.0.0.1:0")
	testtool.Must(t, err)
	defer deaf.Close()
	a := startAgent(t, "edge", "fra", "--join", deaf.LocalAddr().String())
	a.expect(t, "answer --wait 3s", nil, 4, `NOT CONVERGED: .*(peer|seed)`)
	a.expect(t, "status", nil, 0, `NOT CONVERGED: .*(peer|seed)`, `Ready +no`, `Seeds +`+deaf.LocalAddr().String())
}

func TestRecordSaysWhenTheNodeSitsOut(t *testing.T) {
	t.Parallel()
	a := startAgent(t, "edge", "fra", "--epoch", "1h")
	a.expect(t, "record a=1", nil, 1, "sitting out")
	a.expect(t, "record --stdin a", strings.NewReader("1\n"), 1, "sitting out", "lost 1 number")
}

func TestUsageErrors(t *testing.T) {
	t.Parallel()
	a := startAgent(t, "edge", "fra")
	for args, want := range map[string]string{
		"anwser": "answer", "answer --nonsense": "--help", "answer -q 99": "p99", "answer --match status=503": "quotes",
		"answer --epoch -1": "epoch", "answer --watch --epoch 1": "--watch", "answer --min-coverage 95": "95%", "status now": "now",
		"record": "GAUGE=NUMBER", "record a = 1": "no spaces", "record a=1,5": "comma", "record a=Inf": "finite", "record a-=1": "go down",
		"record a+=1.5": "whole", "record a+=9223372036854775808": "2.63", "record --stdin": "one name", "record a=1 --scale 2": "--stdin",
	} {
		a.expect(t, args, nil, 2, want)
	}
}

func TestTokenAndTLS(t *testing.T) {
	t.Parallel()
	token, ca := filepath.Join(t.TempDir(), "token"), filepath.Join(t.TempDir(), "ca.pem")
	testtool.Must(t, os.WriteFile(token, []byte("\ufeff0123456789abcdef0123456789abcdef\r\n"), 0o600))
	a := startAgent(t, "edge", "fra", "--token-file", token)
	front := httptest.NewTLSServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: a.http}))
	defer front.Close()
	testtool.Must(t, os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: front.Certificate().Raw}), 0o600))

	a.expect(t, "status", nil, 1, "give the token with --token-file")
	a.expect(t, "status --http "+front.URL, nil, 5, "--tls-ca")
	a.expect(t, "status --token-file "+token+" --tls-ca "+ca+" --http "+front.Listener.Addr().String(), nil, 0, "edge in region fra")
}

func TestMetricsAreChosenByNameOrByList(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	epoch := inOneEpoch(t, a, func() { a.expect(t, "record in,out=1 in=2 idle=3", nil, 0) })
	ask := fmt.Sprint("answer --wait 5s --epoch ", epoch)
	for args, want := range map[string]string{
		" --min-coverage 1 in,out":   `ERROR\nin,out .*\n$`,
		" --min-coverage 1 in, idle": `ERROR\nidle .*\nin .*\n$`,
		" in,absent,":                `ERROR\nin .*\n\nThis answer has no metric named absent.\n$`,
	} {
		a.expect(t, ask+args, nil, 0, want)
	}
	answer, err := a.client.Answer(t.Context(), client.Query{Epoch: &epoch, Metrics: []string{"in,"}, MinCoverage: 1})
	if err != nil || len(answer.Gauges) != 1 {
		t.Errorf("a list that ends in a comma gave %+v, %v", answer, err)
	}
}
