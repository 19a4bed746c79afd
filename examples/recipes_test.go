package examples_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/host/seal"
	"peerstat/internal/testtool"
	"peerstat/lab/fleet/fleettest"
	"peerstat/lab/scenario"
)

func TestMain(m *testing.M) { fleettest.Main(m) }

// Agents that have no tokens ignore these.
const readToken, writeToken = "the-readers-of-this-test", "the-feeders-of-this-test"

// blocks returns the code under a heading of the page, which must have just so many blocks.
func blocks(t *testing.T, heading string, want int) (code []string) {
	t.Helper()
	page, err := os.ReadFile("../docs/recipes.md")
	testtool.Must(t, err)
	_, section, _ := strings.Cut(string(page), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, found := range regexp.MustCompile("(?s)```\\w+\n(.*?)```").FindAllStringSubmatch(section, -1) {
		code = append(code, found[1])
	}
	if len(code) != want {
		t.Fatalf("%q has %d blocks, and the test runs %d", heading, len(code), want)
	}
	return code
}

// edit makes the changes that a reader would, each of which must apply.
func edit(t *testing.T, code string, pairs ...string) string {
	t.Helper()
	for pair := range slices.Chunk(pairs, 2) {
		if !strings.Contains(code, pair[0]) {
			t.Fatalf("no %q in %s", pair[0], code)
		}
		code = strings.ReplaceAll(code, pair[0], pair[1])
	}
	return code
}

// shell returns a command that runs code in the repository's root, with peerstat on its path and talking to that address.
func shell(t *testing.T, address, code string, env ...string) *exec.Cmd {
	t.Helper()
	bin := t.TempDir()
	testtool.Must(t, os.Symlink(fleettest.Command(t)[0], filepath.Join(bin, "peerstat")))
	cmd := exec.Command("sh", "-c", code)
	cmd.Dir, cmd.Env = "..", slices.Concat(os.Environ(), env, []string{"PATH=" + bin + ":" + os.Getenv("PATH"), "PEERSTAT_HTTP=" + address})
	return cmd
}

// prints runs code until its output matches every pattern.
func prints(t *testing.T, address, code string, patterns ...string) {
	t.Helper()
	testtool.Eventually(t, func() (bool, string) {
		out, err := shell(t, address, code).CombinedOutput()
		missed := slices.IndexFunc(patterns, func(p string) bool { return !regexp.MustCompile("(?m)" + p).Match(out) })
		return missed < 0, fmt.Sprintf("%s(%v) printed\n%s\nwhich lacks one of %q", code, err, out, patterns)
	})
}

// serve has a node report, five times a second, 100 requests of which 2 fail. They take as long as ms says, unless that is 0.
func serve(t *testing.T, address string, ms *atomic.Int64) {
	t.Helper()
	agent, err := client.New(client.Config{Address: address, Token: writeToken})
	testtool.Must(t, err)
	write := func(tenant, status string, n uint64, took float64) api.Readings {
		return api.Readings{
			Labels: map[string]string{"tenant": tenant, "status": status}, Counters: map[string]uint64{"requests": n},
			Distributions: map[string][]float64{"request_ms": slices.Repeat([]float64{took}, int(n))},
		}
	}
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(200 * time.Millisecond) {
			if took := float64(ms.Load()); took > 0 {
				writes := []api.Readings{write("acme", "200", 58, took), write("acme", "503", 2, took), write("globex", "200", 20, took)}
				for i := range 20 {
					writes = append(writes, write(fmt.Sprint("small-", i), "200", 1, took))
				}
				_, _ = agent.RecordAll(t.Context(), writes) // a failure shows in the figures
			}
		}
	}()
}

func TestQuestions(t *testing.T) {
	t.Parallel()
	testtool.Need(t, "jq")
	key := testtool.File(t, seal.NewKey())
	canary := blocks(t, "Canary against stable", 2)
	var seed, address string
	for i, node := range []struct {
		version string
		ms      int64
	}{{"stable", 40}, {"stable", 40}, {"canary", 900}} {
		env := []string{"PEERSTAT_KEY_FILE=" + key, "PEERSTAT_EPOCH=1s", "PEERSTAT_BIND=127.0.0.1:0", fmt.Sprint("PEERSTAT_NAME=node-", i)}
		if seed != "" {
			env = append(env, "PEERSTAT_JOIN="+seed)
		}
		agent := testtool.Start(t, shell(t, "127.0.0.1:0", edit(t, canary[0], "canary", node.version), env...))
		seed, address = agent.Listening(t).Advertise, agent.Listening(t).HTTP
		var ms atomic.Int64
		ms.Store(node.ms)
		serve(t, address, &ms)
	}
	prints(t, address, canary[1], `^stable .* 40 +40 .* 100%`, `^canary .* 900 +900 .* 0%`)
	gate := edit(t, blocks(t, "A canary gate", 1)[0], "5m", "5s") + "echo $?"
	prints(t, address, edit(t, gate, "canary", "stable"), `\Atrue\n0\n`)
	prints(t, address, gate, `\Afalse\n1\n`)
	prints(t, address, edit(t, blocks(t, "An error ratio", 1)[0], "5m", "5s"), `\A0\.02\n\z`)
	prints(t, address, blocks(t, "Top tenants", 1)[0], `^acme .*\nglobex .*\n(small-.*\n){8}\(other\) `)
}

// startPrometheus runs the recipe's settings, with these agents and a shorter interval, and returns its address.
func startPrometheus(t *testing.T, config, near, far string) string {
	t.Helper()
	dir := t.TempDir()
	rules, err := filepath.Abs("../deploy/prometheus/slo.yml")
	testtool.Must(t, err)
	testtool.Must(t, os.Symlink(rules, filepath.Join(dir, "slo.yml")))
	config = edit(t, config, "15s", "1s", "fra-1:7480", strings.TrimPrefix(near, "http://"), "sin-1:7480", strings.TrimPrefix(far, "http://"))
	testtool.Must(t, os.WriteFile(filepath.Join(dir, "read-token"), []byte(readToken+"\n"), 0o600))
	testtool.Must(t, os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(config), 0o600))
	cmd := exec.Command(testtool.Need(t, "prometheus"), "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0")
	cmd.Dir = dir
	return testtool.Start(t, cmd).Await(t, `Listening on".* address=(\S+)\s`)
}

func TestAlertAndControllerThroughAPartition(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	testtool.Need(t, "promtool")
	f := fleettest.Start(t, fleettest.Scenario(t, scenario.Options{Seed: 2, Nodes: 6, Epochs: 200, Loss: new(0.0), Gauges: 1}))
	const near, far = 0, 5
	var ms [6]atomic.Int64
	for node := range ms {
		ms[node].Store(40)
		serve(t, f.URL(node), &ms[node])
	}
	slo := blocks(t, "An SLO alert", 2)
	alerts := edit(t, slo[1], "localhost:9090", startPrometheus(t, slo[0], f.URL(near), f.URL(far)))
	controller := blocks(t, "A controller that sheds load", 1)[0]
	large, small := testtool.Start(t, shell(t, f.URL(near), controller)), testtool.Start(t, shell(t, f.URL(far), controller))
	large.Await(t, `admit 1.00: (converged), 6 of 6`)
	small.Await(t, `admit 1.00: (converged), 6 of 6`)

	// Two failures in a hundred burn the budget 20 times too fast, and nothing is slow yet.
	prints(t, "", alerts, `\A\s*ALERTS\{.*slo="availability".*\s*\z`)

	// A partition alone sheds nothing. Then the small side slows down, and only it sheds, down to the floor.
	f.Cut(scenario.Nodes(4, far))
	small.Await(t, `admit 1.00: (partial), 2 of 6`)
	ms[4].Store(900)
	ms[far].Store(900)
	small.Await(t, `admit 0.20: (partial), 2 of 6`)
	prints(t, "", alerts, `^ALERTS\{.*slo="latency"`)
	large.Await(t, `admit 1.00: (partial), 4 of 6`)

	// One of its two feeders dies, and the controller holds.
	ms[4].Store(0)
	small.Await(t, `(admit 0.20): no figures: coverage is below`)
	// With its agent gone too, the controller eases off.
	f.Kill(far)
	small.Await(t, `(admit 0.30): no figures`)
	if strings.Contains(large.Text(), "admit 0.") {
		t.Errorf("the healthy side shed load:\n%s", large.Text())
	}
}

func TestAnAutoscalerGetsNoFigureInAPartition(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	testtool.Need(t, "promtool")
	f := fleettest.Start(t, fleettest.Scenario(t, scenario.Options{Seed: 2, Nodes: 3, Epochs: 200, Loss: new(0.0), Gauges: 1}))
	var ms atomic.Int64
	ms.Store(40)
	for node := range 3 {
		serve(t, f.URL(node), &ms)
	}
	trigger := edit(t, blocks(t, "An autoscaler", 1)[0], "http://peerstat:7480", f.URL(0), "[1m]", "[4s]")
	found := regexp.MustCompile(`serverAddress: (.*)\n +query: (.*)`).FindStringSubmatch(trigger)
	ask, rate := fmt.Sprintf("promtool query instant %s '%s'", found[1], found[2]), `^\{\} => 1\d{3}\b`
	prints(t, "", ask, rate)
	f.Cut(scenario.Nodes(2))
	prints(t, "", ask, `server_error.*503`)
	prints(t, "", edit(t, ask, "/safe", ""), `^\{\} => \d`)
	prints(t, f.URL(0), "peerstat answer requests --safe; echo $?", `covers 2 of the 3 nodes`, `^4$`)
	f.Heal()
	prints(t, "", ask, rate)
}

func TestAlertAndControllerWithTokens(t *testing.T) {
	t.Parallel()
	testtool.Need(t, "promtool")
	readers := testtool.File(t, "# for Prometheus\r\n"+readToken+" # and the controller\r\n")
	agent := testtool.Start(t, shell(t, "127.0.0.1:0", "peerstat agent --epoch 1s --bind 127.0.0.1:0",
		"PEERSTAT_KEY_FILE="+testtool.File(t, seal.NewKey()), "PEERSTAT_READ_TOKEN_FILE="+readers, "PEERSTAT_WRITE_TOKEN_FILE="+testtool.File(t, writeToken)))
	address := agent.Listening(t).HTTP
	var ms atomic.Int64
	ms.Store(40)
	serve(t, address, &ms)
	controller := testtool.Start(t, shell(t, address, blocks(t, "A controller that sheds load", 1)[0], "PEERSTAT_TOKEN_FILE="+readers))
	slo := blocks(t, "An SLO alert", 2)
	alerts := edit(t, slo[1], "localhost:9090", startPrometheus(t, slo[0], address, address))
	controller.Await(t, `admit 1.00: (converged), 1 of 1`)
	prints(t, "", alerts, `ALERTS\{.*slo="availability"`)
	prints(t, "", fmt.Sprintf(`promtool query instant http://any:%s@%s/safe 'sum(peerstat_fleet_per_second{metric="requests"})'`, readToken, address), `^\{\} => \d`)
}
