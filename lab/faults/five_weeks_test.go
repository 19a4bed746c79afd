package faults

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/settle"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// BenchmarkFiveWeeks runs 37 days on four nodes, with epochs of a minute and none skipped.
// Each day one is replaced by a clean stop and an empty disk,
// and on every third another is down or cut off for eight hours. Each day, all the history that is promised must be exact and final.
func BenchmarkFiveWeeks(b *testing.B) {
	const day, nodes = 24 * time.Hour, 4
	for b.Loop() {
		w := &writers{startWith(b, inRegions(b, minutes, 2, 2), sim.Options{Unfed: true, Unchecked: true}), map[int64]int{}}
		w.until(w.midway(5))
		for d := range 37 {
			w.writeFor(time.Hour)
			w.Stop(d % nodes)
			w.writeFor(time.Minute)
			w.Start(d%nodes, scenario.EmptyDisk)
			w.writeFor(time.Hour - time.Minute)
			away, returns := (d+1)%nodes, func() {}
			switch d % 6 {
			case 0:
				w.Kill(away)
				returns = func() { w.Start(away, scenario.SameDisk) }
			case 3:
				returns = w.Cut(scenario.Nodes(away))
			}
			w.writeFor(8 * time.Hour)
			returns()
			end := (w.writeFor(14*time.Hour) - 3*time.Minute).Truncate(time.Hour)
			w.expectFinal(end, min(time.Duration(d+1)*day-2*time.Hour, settle.HistoryFor-2*time.Hour), 0)
			w.With(0, func(n *node.Node, _ clock.Time) { fmt.Printf("day %d: %+v\n", d+1, n.Rows()) })
			if b.Failed() {
				return
			}
		}
	}
}
