package endtoend

// These tests run standard senders with their default settings.

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"peerstat/client"
	"peerstat/internal/testtool"
)

func startNodeExporter(t *testing.T, address string) *testtool.Process {
	program := testtool.Need(t, "prometheus-node-exporter")
	return testtool.Start(t, exec.Command(program, "--web.listen-address", address, "--collector.disable-defaults", "--collector.stat", "--collector.cpu"))
}

// Each core adds a second a second to its modes between them, in fractions.
func TestNodeExportersCPUSecondsNeedNoScale(t *testing.T) {
	t.Parallel()
	const epochs = 6
	address := startNodeExporter(t, "127.0.0.1:0").Await(t, `Listening on.* address=(\S+)\s`)
	fs, err := procfs.NewDefaultFS()
	testtool.Must(t, err)
	stat, err := fs.Stat()
	testtool.Must(t, err)
	want := float64(epochs * len(stat.CPU))
	a := countedAgent(t, "--scrape", "http://"+address+"/metrics", "--scrape-counter", "cpu=node_cpu_seconds_total")
	testtool.Eventually(t, func() (bool, string) {
		answer, err := a.client.Answer(t.Context(), client.Query{Window: epochs * time.Second})
		cpu := answer.Counters["cpu"]
		return cpu.Coverage == 1 && math.Abs(float64(cpu.Sum.Int64())-want) <= want/20+1, fmt.Sprintf("want %v seconds, have %v in %+v, %v", want, cpu.Sum, cpu, err)
	})
}

// Half the requests take 400 ms, and client_golang's default bounds beside 300 ms are 250 and 500.
func TestClientGolangsDefaultBucketsSayWhatTheyCannotDecide(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	requests, page := startService(t, build(t, "service"), startAgent(t, "other", "fra").http)
	a := countedAgent(t, "--scrape", page, "--scrape-histogram", "default_seconds")
	testtool.Eventually(t, func() (bool, string) {
		_, err := io.WriteString(requests, "200 0.04 50\n200 0.4 50\n")
		testtool.Must(t, err)
		totals := a.fetch(t, "/metrics/fleet?le=0.3")
		return strings.Contains(totals, `bucket_low="0.25"`) && strings.Contains(totals, `bucket_high="0.5"`), totals
	})
	totals := a.fetch(t, "/metrics/fleet?le=0.3")
	undecided, all := valueIn(t, totals, `peerstat_observations_undecided_total\S*`), valueIn(t, totals, `peerstat_observations_total\S*`)
	// A scrape can fall between the quick requests and the slow ones.
	if undecided == 0 || math.Abs(undecided-all/2) > 50 {
		t.Errorf("%v of %v requests are undecided", undecided, all)
	}
}

// The agent has its default epoch too. An epoch of 1 s is final before a busy host has added up so many series.
func TestTheCollectorsDefaultBatchIsCounted(t *testing.T) {
	t.Parallel()
	const batch, attributes = 8192, 12
	a := countedAgent(t, "--epoch", "10s")
	collector := startCollector(t, a.http, "proto", "")
	points, now := make([]string, batch), time.Now()
	for i := range points {
		pairs := make([]string, attributes)
		for n := range pairs {
			pairs[n] = fmt.Sprintf(`{"key": "some.attribute.%d", "value": {"stringValue": "a usual value %d"}}`, n, i>>n)
		}
		points[i] = fmt.Sprintf(`{"startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": 1, "attributes": [%s]}`,
			now.Add(-time.Second).UnixNano(), now.UnixNano(), strings.Join(pairs, ","))
	}
	metric := `"name": "n", "sum": {"aggregationTemporality": 1, "isMonotonic": true, "dataPoints": [` + strings.Join(points, ",") + "]}"
	if code := postOTLP(collector, metric); code != http.StatusOK {
		t.Fatal(code)
	}
	time.Sleep(15 * time.Second) // The epoch is final no sooner, and perhaps only after 25 of awaitTotal's 30 s.
	a.awaitTotal(t, "n", batch)
}
