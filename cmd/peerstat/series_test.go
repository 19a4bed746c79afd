package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/testtool"
)

const testRoutes = 3000

// feedRoutes writes enough series to every node for several series shards, in each of so many epochs in a row, and returns the last.
// Node i adds i+1 to each.
func (n *network) feedRoutes(epochs int) int64 {
	n.t.Helper()
	bodies := make([]string, len(n.nodes))
	for i := range bodies {
		writes := []string{`{"counters":{"plain":1}}`}
		for r := range testRoutes {
			writes = append(writes, fmt.Sprintf(`{"labels":{"route":"/%x/%080d"},"counters":{"hits%d":%d}}`, r*7919, r, r%4, i+1))
		}
		bodies[i] = "[" + strings.Join(writes, ",") + "]"
	}
	return testtool.InEpochs(n.t, time.Second, epochs, func(_ int, epoch int64) {
		var writers sync.WaitGroup // On a busy machine one after another would outlast the epoch.
		for i, p := range n.nodes {
			writers.Go(func() {
				if code, text := p.do("POST", "/v1/readings", bodies[i]); code != 200 || !strings.Contains(text, `"counted":true`) {
					n.t.Errorf("writing to epoch %d: %d %s", epoch, code, text)
				}
			})
		}
		if writers.Wait(); n.t.Failed() {
			n.t.FailNow()
		}
	})
}

func wantRoutes(t *testing.T, a api.Answer, metric string, each int) {
	t.Helper()
	c := a.Counters[metric]
	if len(c.Groups) != testRoutes/4 || c.Sum.String() != fmt.Sprint(each*testRoutes/4) {
		t.Fatalf("epoch %d, %s: %d groups and a sum of %v; %s %s", a.Epoch, metric, len(c.Groups), c.Sum, a.Status, a.Reason)
	}
	for _, g := range c.Groups {
		if g.Sum.String() != fmt.Sprint(each) {
			t.Fatalf("epoch %d, %s%v is %v, not %d", a.Epoch, metric, g.Labels, g.Sum, each)
		}
	}
}

func TestLabelledSeriesAreReadOnAnyNode(t *testing.T) {
	n := newNetwork(t, 5).settle()
	events := n.nodes[1].watch("?by=route")
	epoch := n.feedRoutes(2)
	for a := range events {
		if a.Epoch == epoch && !slices.ContainsFunc(slices.Collect(maps.Values(a.Counters)), func(c api.Counter) bool { return c.Count < 5 }) {
			for m := range 4 {
				wantRoutes(t, a, fmt.Sprint("hits", m), 15)
			}
			break
		}
	}
	for i, p := range n.nodes {
		metric := fmt.Sprint("hits", i%4)
		wantRoutes(t, p.final(epoch, "&by=route&metric="+metric), metric, 15)
	}

	// A node that stops hands over its series too.
	epoch = n.feedRoutes(1)
	n.nodes[4].Signal(t, syscall.SIGTERM)
	wantRoutes(t, n.nodes[2].final(epoch, "&by=route&metric=hits2"), "hits2", 15)
}
