package faults

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// upheaval is a fleet whose last few machines are newcomers. Each node writes a bit of its own, so that a total spells whom it counts.
type upheaval struct {
	*fleet
	random         *rand.Rand
	members, spare []int
}

// upset stops, crashes and removes some members in an epoch, starts a newcomer, and just after the close pauses one and restarts three.
func (c *upheaval) upset(epoch int64) (paused int) {
	c.until(c.Open(epoch) + 100*ms)
	for _, m := range c.members {
		c.request(m, 1<<m)
	}
	c.random.Shuffle(len(c.members), func(i, j int) { c.members[i], c.members[j] = c.members[j], c.members[i] })
	stops, crashes, leaves, paused := c.members[0], c.members[1], c.members[2], c.members[3]
	c.until(c.Open(epoch) + time.Duration(1+c.random.IntN(5))*time.Second)
	c.Leave(leaves)
	c.Start(c.spare[0], scenario.EmptyDisk)
	c.members[2], c.spare = c.spare[0], c.spare[1:]
	c.restartCleanly([]int{stops})
	c.Kill(crashes)
	c.until(c.Close(epoch) + 200*ms)
	c.Start(crashes, scenario.SameDisk)
	c.until(c.Close(epoch) + time.Second)
	c.Pause(paused)
	c.restartCleanly(c.members[5:8])
	return paused
}

// wantRightList demands that a node lists no node that its answer counts, and each member that it lacks, unless it says that there may be more.
func (c *upheaval) wantRightList(epoch int64, asker int) {
	a := c.latest(asker)
	listed, whole := c.missing(asker, roster.Silent, roster.Late, roster.Restarted, roster.Stopped, roster.Left)
	if a.Total == nil || a.Epoch != c.Base()+epoch || c.latest(asker).Total != a.Total {
		return
	}
	counted := a.Total.Summary().Metric(summary.Counter, "requests").Total()
	for m := range c.s.Nodes {
		isNew := m == c.members[2]
		switch isCounted, isListed := counted.Bit(m) == 1, slices.Contains(listed, m); {
		case isCounted && isListed:
			c.t.Errorf("epoch %d: #%d lists #%d, which is counted", epoch, asker, m)
		case !isCounted && !isListed && whole && !isNew && slices.Contains(c.members, m):
			c.t.Errorf("epoch %d: #%d's whole list %v lacks #%d", epoch, asker, listed, m)
		}
	}
}

func TestTheMissingListFitsTheAnswerThroughChurn(t *testing.T) {
	testtool.Long(t)
	const rounds = 4
	each(t, map[string][]int{"one region": {24}, "small regions": {4, 4, 4, 8}, "tiny regions": {6, 1, 1, 1, 1, 2, 2, 6}}, func(t *testing.T, sizes []int) {
		inFleets(t, 4, func(t *testing.T, o scenario.Options) {
			s := inRegions(t, o, sizes...)
			nodes := len(s.Nodes) - rounds
			for i := range rounds {
				s.Nodes[nodes+i].Spare = true
			}
			f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
			c := upheaval{f, rand.New(rand.NewPCG(o.Seed, 1)), span(0, nodes), span(nodes, nodes+rounds)}
			for round := range int64(rounds) {
				epoch := 4 + 3*round
				paused := c.upset(epoch)
				c.until(c.Close(epoch) + 3500*ms)
				c.wantRightList(epoch, c.members[c.random.IntN(3)])
				c.wantRightList(epoch, c.members[4])
				c.Resume(paused)
			}
		})
	})
}

// So many crash that some lose all their watchers. Newcomers that sit out must not pass for those.
func TestNewcomersDoNotStandForCrashedNodesWhoseNamesAreLost(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	inFleets(t, 8, func(t *testing.T, o scenario.Options) {
		const nodes, stay, newcomers = 40, 16, 8
		s := inRegions(t, o, nodes+newcomers)
		for m := nodes; m < nodes+newcomers; m++ {
			s.Nodes[m].Spare = true
		}
		f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
		f.until(f.Open(5) + 2*time.Second)
		f.startAll(span(nodes, nodes+newcomers), scenario.EmptyDisk)
		f.until(f.Open(5) + 7*time.Second)
		for _, m := range span(stay, nodes) {
			f.Kill(m)
		}
		f.until(f.Close(5) + 6*time.Second)
		if listed, whole := f.missing(0, roster.Silent); whole && len(listed) < nodes-stay {
			t.Errorf("the whole list has %d of %d", len(listed), nodes-stay)
		}
	})
}
