package recall_test

import (
	"fmt"
	"math/big"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
	"peerstat/lab/fleet"
	"peerstat/lab/fleet/fleettest"
	"peerstat/lab/scenario"
)

func TestMain(m *testing.M) { fleettest.Main(m) }

// urlOf never returns an empty address, which would mean the host's default agent.
func urlOf(t testing.TB, f *fleet.Fleet, node int) string {
	t.Helper()
	url := f.URL(node)
	if url == "" {
		t.Fatalf("node %d is not running", node)
	}
	return url
}

func clientOf(t testing.TB, f *fleet.Fleet, node int) *client.Client {
	t.Helper()
	c, err := client.New(client.Config{Address: urlOf(t, f, node)})
	testtool.Must(t, err)
	t.Cleanup(c.Close)
	return c
}

func checkRegions(t testing.TB, a api.Answer) {
	t.Helper()
	counted, requests := 0, new(big.Int)
	for _, r := range a.Regions {
		if counted += r.Counted; r.Counters["requests"].Sum != nil {
			requests.Add(requests, r.Counters["requests"].Sum)
		}
	}
	if want := a.Counters["requests"].Sum; counted != a.Counted || want != nil && requests.Cmp(want) != 0 {
		t.Errorf("epoch %d: the regions have %d nodes and %v requests, and the answer %d and %v (%s)",
			a.Epoch, counted, requests, a.Counted, want, a.RegionsError)
	}
}

func TestOnRealProcesses(t *testing.T) {
	testtool.Long(t)
	const nodes, dead = 12, 7
	s := fleettest.Scenario(t, scenario.Options{Seed: 1, Nodes: nodes, Day: scenario.Lossy, Epochs: 100})
	f := fleettest.Start(t, s)
	fleettest.Check(t, f, 2)
	before, err := clientOf(t, f, 0).History(t.Context(), client.Query{})
	if testtool.Must(t, err); len(before) == 0 {
		t.Fatal("the history is empty")
	}

	for batch := range slices.Chunk([]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, 4) {
		for _, node := range batch {
			f.Stop(node)
		}
		for _, node := range batch {
			for f.PID(node) != 0 {
				testtool.Must(t, f.SleepUntil(f.Now()+10*time.Millisecond))
			}
			testtool.Must(t, f.Revive(node, scenario.EmptyDisk))
		}
		testtool.Must(t, f.SleepUntil(f.Now()+s.Epoch))
	}
	after, err := clientOf(t, f, nodes-1).History(t.Context(), client.Query{ByRegion: true})
	testtool.Must(t, err)
	for _, old := range before {
		if at := slices.IndexFunc(after, func(a api.Answer) bool { return a.Epoch == old.Epoch && a.Fingerprint == old.Fingerprint }); at < 0 {
			t.Errorf("epoch %d is lost", old.Epoch)
		} else {
			checkRegions(t, after[at])
		}
	}

	f.Kill(dead)
	killedIn := f.Epoch()
	fleettest.Check(t, f, killedIn)
	run := func(args ...string) string {
		line := fleettest.Command(t, append(args, "--http", urlOf(t, f, 0))...)
		out, err := exec.CommandContext(t.Context(), line[0], line[1:]...).CombinedOutput()
		if err != nil {
			t.Errorf("%v: %v\n%s", args, err, out)
		}
		return string(out)
	}
	row := fmt.Sprintf(`%s +%s +silent`, s.Nodes[dead].Name, s.Regions[s.Nodes[dead].Region])
	if out := run("missing"); !regexp.MustCompile(row).MatchString(out) || strings.Count(out, " ago)") != 1 {
		t.Errorf("peerstat missing says:\n%s", out)
	}
	// A newer answer may still be revised, and so be partial.
	final := strconv.FormatInt(f.Base()+killedIn, 10)
	if out := run("answer", "--by", "region", "--epoch", final); !strings.Contains(out, s.Regions[s.Nodes[1].Region]) || !strings.Contains(out, s.Regions[s.Nodes[2].Region]) {
		t.Errorf("peerstat answer --by region says:\n%s", out)
	}
}

// BenchmarkProcesses times the queries over HTTP on 1,000 agents at 10% loss. Run it with -benchtime 1x.
func BenchmarkProcesses(b *testing.B) {
	const nodes, dead, epochs = 1000, 30, 10
	s := fleettest.Scenario(b, scenario.Options{Seed: 1, Nodes: nodes, Day: scenario.Lossy, Epoch: 10 * time.Second, Epochs: 100})
	f := fleettest.Start(b, s)
	testtool.Must(b, f.SleepUntil(s.Calendar().Open(epochs)+2*time.Second))
	for i := range dead {
		f.Kill(100 + 29*i)
	}
	testtool.Must(b, f.SleepUntil(s.Calendar().Close(epochs)+2*time.Second))
	timed := func(name string, do func()) {
		start := time.Now()
		do()
		b.ReportMetric(time.Since(start).Seconds(), name+"-s")
	}
	timed("missing", func() {
		m, err := clientOf(b, f, 10).Missing(b.Context())
		if testtool.Must(b, err); len(m.Nodes) != dead {
			b.Errorf("%d of %d are listed", len(m.Nodes), dead)
		}
	})
	timed("breakdown", func() {
		a, err := clientOf(b, f, 11).Answer(b.Context(), client.Query{ByRegion: true})
		testtool.Must(b, err)
		checkRegions(b, a)
	})
	f.Kill(12)
	testtool.Must(b, f.Revive(12, scenario.SameDisk))
	for _, byRegion := range []bool{false, true} {
		timed(map[bool]string{false: "refill", true: "history-by-region"}[byRegion], func() {
			past, err := clientOf(b, f, 12).History(b.Context(), client.Query{ByRegion: byRegion})
			if testtool.Must(b, err); len(past) < epochs-2 {
				b.Errorf("the history has %d answers", len(past))
			}
			for _, a := range past {
				if byRegion {
					checkRegions(b, a)
				}
			}
		})
	}
}
