package otlp

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

// agents are receivers on one clock, whose epochs are merged as a fleet's are.
type agents []*rig

func newAgents(n int) (all agents) {
	for range n {
		all = append(all, newRig())
	}
	return all
}

func (all agents) send(t *testing.T, to int, at time.Duration, body string) {
	t.Helper()
	all[to].clock = at
	if reply := all[to].post(jsonFormat, "", []byte(body)); reply.Code != http.StatusOK {
		t.Fatal(reply)
	}
}

// close ends an epoch on every agent, and returns the fleet's summary.
func (all agents) close(t *testing.T, epoch int) *summary.Summary {
	var leaves []*summary.Summary
	for i, r := range all {
		r.clock = time.Duration(epoch)*epochLength + 9*time.Second
		r.close()
		r.last.Prefix = ident.Of("test", fmt.Sprint(i)).Prefix(ident.LeafDepth)
		leaf, err := summary.Decode(r.last.Append(nil))
		testtool.Must(t, err)
		leaves = append(leaves, leaf)
	}
	fleet, err := summary.Merge(leaves[0].Epoch, ident.Fleet, leaves, summary.Names{})
	testtool.Must(t, err)
	return fleet
}

// steady is a process that counts 10 a second, observes 10 a second, and holds a gauge at 100.
type steady struct {
	id      string
	began   time.Duration
	isDelta bool
}

// report is the one that follows the report at last.
func (p steady) report(last, at time.Duration) string {
	start, temporality := p.began, 2
	if p.isDelta {
		start, temporality = last, 1
	}
	times := fmt.Sprintf(`"startTimeUnixNano": "%d", "timeUnixNano": "%d"`, begin*time.Second+start, begin*time.Second+at)
	n := (at - start) / (100 * time.Millisecond)
	return request(p.id,
		metric("n", "sum", temporality, fmt.Sprintf(`{%s, "asInt": %d}`, times, n)),
		metric("h", "histogram", temporality, fmt.Sprintf(`{%s, "count": %d, "sum": %[2]d, "explicitBounds": [5], "bucketCounts": [%[2]d, 0]}`, times, n)),
		metric("g", "gauge", 0, fmt.Sprintf(`{%s, "asInt": 100}`, times)))
}

func amountOf(m *summary.Metric) float64 {
	if m.Kind.Plain() == summary.Histogram {
		return float64(m.Count())
	}
	return m.Sum()
}

// Each metric gains 100 an epoch. No epoch may have more without a flag, and the epochs may not add up to more unless one has a flag.
func TestAProcessThatReachesSeveralAgentsCountsOnceOrIsFlagged(t *testing.T) {
	const epochs = 40
	for name, route := range map[string]func(report, agents int, r *rand.Rand) int{
		"in turn":                 func(k, n int, _ *rand.Rand) int { return k % n },
		"at random":               func(_, n int, r *rand.Rand) int { return r.IntN(n) },
		"moves every five":        func(k, n int, _ *rand.Rand) int { return k / 5 % n },
		"moves after the first":   func(k, _ int, _ *rand.Rand) int { return min(k, 1) },
		"moves after the second":  func(k, _ int, _ *rand.Rand) int { return min(k/2, 1) },
		"strays once":             func(k, _ int, _ *rand.Rand) int { return max(1-(k-3)*(k-3), 0) },
		"sends everything to two": nil,
	} {
		for _, n := range []int{2, 3, 7} {
			for _, interval := range []time.Duration{2 * time.Second, epochLength, 25 * time.Second, time.Minute} {
				for _, p := range []steady{{id: "a"}, {}, {id: "a", isDelta: true}, {id: "a", began: -time.Hour}} {
					t.Run(fmt.Sprintf("%s/%d agents/%v/%+v", name, n, interval, p), func(t *testing.T) {
						if n > 2 {
							testtool.Long(t)
						}
						all, random := newAgents(n), rand.New(rand.NewPCG(uint64(n), uint64(interval)))
						last, k := 1234*time.Millisecond, 0
						p.began += last
						sums, flagged := map[summary.Key]float64{}, map[summary.Key]bool{}
						for epoch := range epochs + 10 {
							for at := last + interval; epoch < epochs && at < time.Duration(epoch+1)*epochLength; at += interval {
								if route == nil {
									all.send(t, 0, at, p.report(last, at))
									all.send(t, 1, at, p.report(last, at))
								} else {
									all.send(t, route(k, n, random), at, p.report(last, at))
								}
								last, k = at, k+1
							}
							for _, m := range all.close(t, epoch).Metrics {
								if m.Kind.IsLate() {
									sums[summary.Key{Kind: m.Kind.Plain(), Name: m.Name}] += amountOf(&m)
									continue
								}
								if amountOf(&m) > 106 && m.Incomplete == 0 {
									t.Errorf("epoch %d has %v of %s for 100, and no flag", epoch, amountOf(&m), m.Key)
								}
								if epoch < epochs { // After that, the sender's silence is flagged.
									flagged[m.Key] = flagged[m.Key] || m.Incomplete > 0
								}
								sums[m.Key] += amountOf(&m)
							}
						}
						sent := float64(time.Duration(k) * interval / (100 * time.Millisecond))
						for key, sum := range sums {
							if key.Kind != summary.Gauge && sum != sent && !flagged[key] {
								t.Errorf("the epochs have %v of %s for %v, and no flag", sum, key, sent)
							}
						}
					})
				}
			}
		}
	}
}

func TestLikeProcessesOnDifferentAgentsAreNotFlagged(t *testing.T) {
	for name, processes := range map[string][2]steady{
		"their own ids":                    {{id: "a", began: 1234 * time.Millisecond}, {id: "b", began: 1234 * time.Millisecond}},
		"no ids":                           {{began: 1234 * time.Millisecond}, {began: 1235 * time.Millisecond}},
		"no ids, and one second of boot":   {{began: time.Second}, {began: time.Second}},
		"the address of a Collector's job": {{id: "localhost:9100", began: time.Second}, {id: "localhost:9100", began: time.Second}},
		"deltas":                           {{began: 1234 * time.Millisecond, isDelta: true}, {began: 1235 * time.Millisecond, isDelta: true}},
	} {
		all := newAgents(2)
		for epoch := 1; epoch < 8; epoch++ {
			if epoch == 1 {
				all.close(t, 0)
			}
			for i, p := range processes {
				at := p.began + time.Duration(epoch)*epochLength
				all.send(t, i, at, p.report(at-epochLength, at))
			}
			fleet := all.close(t, epoch)
			for _, m := range fleet.Metrics {
				if len(fleet.Metrics) != 3 || amountOf(&m) != 200 || m.Incomplete > 0 {
					t.Errorf("with %s, epoch %d has %v of %s, and %d incomplete nodes", name, epoch, amountOf(&m), m.Key, m.Incomplete)
				}
			}
		}
	}
}

func TestAGaugeWithNoStartTimeIsKnownByItsID(t *testing.T) {
	all := newAgents(2)
	for epoch := range 6 {
		at := 10*epoch + 5
		all.send(t, epoch%2, time.Duration(at)*time.Second, strings.Replace(
			request("a", metric("g", "gauge", 0, point(0, at, `"asInt": 100`))), `"startTimeUnixNano"`, `"other"`, 1))
		if m := all.close(t, epoch).Metric(summary.Gauge, "g"); m.Sum() != 100 && m.Incomplete == 0 {
			t.Errorf("epoch %d has %v for 100, and no flag", epoch, m.Sum())
		}
	}
}
