package main

import (
	"bytes"
	"cmp"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

// One feeder and one StatsD series go on through a restart of their agent, and another of each falls silent.
func TestWhatFallsSilentAcrossARestartIsMissed(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*process){"stop": func(p *process) { p.stop() }, "crash": func(p *process) { p.Kill() }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testtool.Timed(t, func(t *testing.T, attempt *testtool.Attempt) {
				const length = 2 * time.Second // so that a stall of a second skips no epoch
				dir := t.TempDir()
				n, flags := newNetwork(t, 0), []string{"--name", "fed", "--region", "fra", "--epoch", length.String(), "--data-dir", dir, "--statsd", "127.0.0.1:0"}
				epoch := int64(0) // the last that was fed, or 0 for a new process
				feed := func(p *process, feeders ...string) int64 {
					statsd, err := net.Dial("udp", p.Await(t, ` statsd=(\S+)\s`))
					testtool.Must(t, err)
					defer statsd.Close()
					epoch = cmp.Or(epoch, time.Now().UnixNano()/int64(length)) + 1
					opens := time.Unix(0, epoch*int64(length))
					time.Sleep(time.Until(opens) + 20*time.Millisecond)
					for _, feeder := range feeders {
						p.record(fmt.Sprintf(`{"counters":{"lines":1,"%s":1},"promise":{"feeder":"%[1]s","seconds":4,"otherwise":{"counters":["lines","%[1]s"]}}}`, feeder))
						fmt.Fprintf(statsd, "depth:1|g|#q:%s\n%[1]s_depth:1|g", feeder)
					}
					attempt.Before(opens.Add(length * 3 / 4))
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
				p, epoch = n.start(flags...), 0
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
		})
	}
}
