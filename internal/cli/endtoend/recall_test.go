package endtoend

import (
	"fmt"
	"testing"

	"peerstat/internal/testtool"
)

func TestAnswerByRegion(t *testing.T) {
	t.Parallel()
	a, b, c := startFleet(t)
	watch := testtool.Start(t, c.command("answer", "--watch", "--by", "region"))
	watch.Await(t, "nodes counted")
	epoch := inOneEpoch(t, a, func() {
		a.expect(t, "record latency_ms=10 requests+=1", nil, 0)
		b.expect(t, "record latency_ms=90 requests+=2", nil, 0)
		c.expect(t, "record latency_ms=40", nil, 0)
	})
	watch.Await(t, `edge-b +fra +90\nedge-c +ams +40\nedge-a +fra +10\n`)
	c.expect(t, fmt.Sprint("answer --by region --epoch ", epoch), nil, 0,
		`ams +1 node +100% +40 `, `\(all\) +3 nodes +100% +40 `, `ams +no readings`, `fra +2 nodes +100% +3 `)
}

func TestMissingNamesASilentNode(t *testing.T) {
	t.Parallel()
	a, b, _ := startFleet(t)
	a.expect(t, "missing", nil, 0, "No node is missing")
	b.Kill()
	a.awaitCount(t, 2, 3)
	a.expect(t, "missing", nil, 0, `edge-b +fra +silent +\d{4}-.* ago`)
}
