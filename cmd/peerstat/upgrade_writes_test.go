package main

import (
	"fmt"
	"os"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

// Datagrams of e10c37fd have this release's format, so a fleet of both is one.
func TestNoWriteIsLostOrDoubledByAnUpgradeFrome10c37fd(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	released, n := releasedBuild(t, "e10c37fd"), newNetwork(t, 0)
	addresses := []string{testtool.LastingAddress(t), testtool.LastingAddress(t), testtool.LastingAddress(t), testtool.LastingAddress(t)}
	var flags [][]string
	for i, address := range addresses {
		flags = append(flags, n.command("--bind", address, "--data-dir", t.TempDir(), "--join", addresses[0]+","+addresses[1])[1:])
		n.nodes = append(n.nodes, launch(t, nil, append([]string{released}, flags[i]...)...).awaitStart())
	}
	n.settle()
	began := time.Now().Truncate(time.Minute).Add(time.Minute)
	time.Sleep(time.Until(began) + time.Second)
	// Each node takes a plain write and a dated one, before its upgrade and after.
	const each = 4
	send := func(p *process, number uint64) (receipt api.Receipt) {
		write, agent := api.Readings{Feeder: &api.Feeder{ID: "f", Sequence: number}, Counters: map[string]uint64{"orders": 1}}, p.goClient()
		if number%2 == 0 {
			write.At = began
		}
		eventually(t, "a write is counted", func() bool {
			receipt, _ = agent.Record(t.Context(), write)
			return receipt.Counted
		})
		return receipt
	}
	for i, old := range n.nodes {
		send(old, 1)
		if send(old, 2); i%2 == 0 {
			old.stop()
		} else {
			eventually(t, "both writes are logged", func() bool { return send(old, 2).Logged })
			old.Kill()
		}
		p := launch(t, nil, append([]string{os.Args[0]}, flags[i]...)...).awaitStart()
		for number := uint64(1); number <= each; number++ {
			if receipt := send(p, number); receipt.Duplicate != (number <= 2) {
				t.Errorf("node %d gives write %d the receipt %+v", i, number, receipt)
			}
		}
		if n.nodes[i] = p; p.has("log_damaged") {
			t.Errorf("node %d takes its log for damaged", i)
		}
		n.settle()
	}
	end, reader := time.Now().Truncate(time.Minute).Add(time.Minute), n.nodes[0].goClient()
	time.Sleep(time.Until(end))
	testtool.Within(t, 3*time.Minute, func() (bool, string) {
		a, err := reader.Answer(t.Context(), client.Query{Window: end.Sub(began), End: client.EndAt(end)})
		if a.Final && sums(a.Counters["orders"]) != fmt.Sprint(each*len(n.nodes), ":") {
			t.Fatalf("the final window has %+v", a.Counters)
		}
		return a.Final, fmt.Sprintf("%+v, %v", a.Window, err)
	})
}
