package main

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"peerstat/internal/testtool"
)

// One feeder and one StatsD series go on through a restart of their agent, and another of each falls silent.
func TestWhatFallsSilentAcrossARestartIsMissed(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*process){"stop": func(p *process) { p.stop() }, "crash": func(p *process) { p.Kill() }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			n, flags := newNetwork(t, 0), []string{"--name", "fed", "--region", "fra", "--data-dir", dir, "--statsd", "127.0.0.1:0"}
			feed := func(p *process, feeders ...string) int64 {
				statsd, err := net.Dial("udp", p.Await(t, ` statsd=(\S+)\s`))
				testtool.Must(t, err)
				defer statsd.Close()
				epoch := nextEpoch()
				for _, feeder := range feeders {
					p.record(fmt.Sprintf(`{"counters":{"lines":1,"%s":1},"promise":{"feeder":"%[1]s","seconds":2,"otherwise":{"counters":["lines","%[1]s"]}}}`, feeder))
					fmt.Fprintf(statsd, "depth:1|g|#q:%s\n%[1]s_depth:1|g", feeder)
				}
				return epoch
			}
			p := n.start(flags...)
			p.awaitConverged(1)
			for range 3 {
				feed(p, "alive", "gone")
			}
			eventually(t, "both feeders and their series are noted", func() bool {
				feed(p, "alive", "gone")
				promises, _ := os.ReadFile(filepath.Join(dir, "promises", "state"))
				gauges, _ := os.ReadFile(filepath.Join(dir, "statsd-gauges", "state"))
				return bytes.Contains(promises, []byte("gone")) && bytes.Count(gauges, []byte("depth")) == 4
			})
			p.final(feed(p, "alive", "gone"), "")
			end(p)
			p = n.start(flags...)
			var epochs []int64
			for range 11 {
				epochs = append(epochs, feed(p, "alive"))
			}
			// By the third epoch the node is counted, and the silent feeder overdue.
			for i, missed := range map[int]int{2: 1, 10: 0} {
				a := p.final(epochs[i], "")
				got := []int{a.Counters["lines"].Incomplete, a.Gauges["depth"].Incomplete, a.Counters["alive"].Incomplete, a.Gauges["alive_depth"].Incomplete}
				if !slices.Equal(got, []int{missed, missed, 0, 0}) || a.Counters["lines"].Sum.Int64() != 1 {
					t.Errorf("epoch %d after the restart has the flags %v: %+v", i, got, a)
				}
			}
		})
	}
}
