package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

// overSlowLinks returns a sharded fleet's traffic in a calm epoch, and in those after all its links have turned slow.
func overSlowLinks(t *testing.T, epochs int64) (calm check.Traffic, slow []check.Traffic) {
	l := startSharded(t, smallSeriesShards, lossy, 16, 9, 5)
	l.after(4, -time.Second)
	l.slowAll(scenario.LinkFault{Delay: scenario.SlowLink})
	l.after(4+epochs, 0)
	traffic := l.Record().Traffic
	return traffic[4], traffic[5 : 5+epochs]
}

// Where every link is slow, no way round the tree is quicker. So series shards have no cause to send their parts over each bridge.
func TestSeriesShardsFloodNothingWhereAllLinksAreSlow(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	calm, slow := overSlowLinks(t, 4)
	for i, epoch := range slow {
		if usual, now := calm.Kinds["offer"], epoch.Kinds["offer"]; now > 20*usual {
			t.Errorf("slow epoch %d took %d bytes of offers, and a calm one %d", i+1, now, usual)
		}
	}
}

// Trouble may change whom a node sends to, but hardly how much.
func TestManySeriesShardsRaiseNoStormWhenTheTreeFails(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "Links that all turn slow take many times the datagrams", `datagrams over slow links`, func(t *testing.T) {
		if calm, slow := overSlowLinks(t, 1); slow[0].Datagrams > 5*calm.Datagrams {
			t.Errorf("an epoch took %d datagrams over slow links, and %d before", slow[0].Datagrams, calm.Datagrams)
		}
	})
}
