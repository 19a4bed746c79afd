package faults

import (
	"testing"
	"time"

	"peerstat/internal/protocol/settle"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// A lasting node is cut off, takes awaited writes and ages out. Later the history's replicas are cut off too, and their stand-ins lack the rows that say so.
func TestANodeThatHasAgedOutIsAwaitedWhileTheHistoryIsOutOfReach(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	inFleets(t, 3, func(t *testing.T, o scenario.Options) {
		const away = 15
		l := openLedger(t, inRegions(t, o, 3, 3, 3, 3, 2, 2), nil, forgetting(false, time.Minute))
		l.Cut(scenario.Nodes(away))
		l.run(20 * time.Minute)
		var replicas []int
		for m := range away {
			rows := 0
			for key := range l.Rows(m) {
				if key.Shard() == settle.TopShard(0) {
					rows++
				}
			}
			if rows > 10 {
				replicas = append(replicas, m)
			}
		}
		end, rest := l.minuteAgo(2*time.Minute), without(span(0, away), replicas...)
		l.Cut(scenario.Nodes(replicas...))
		for i, until := 0, l.Now()+150*time.Second; l.Now() < until; i++ {
			l.until(l.Now() + 300*ms)
			l.judge(rest[i%len(rest)], end)
		}
	})
}
