package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// carriersOf returns the machines in a random order, but first those that made a series shard of an epoch, and then its other parents.
func (f *tenanted) carriersOf(epoch int64) []int {
	weight := map[link.Addr]int{}
	for _, m := range f.all {
		f.With(m, func(n *node.Node, now clock.Time) {
			trace, _ := n.Trace(now, f.Base()+epoch)
			for _, held := range trace.SeriesShards {
				weight[held.Maker], weight[held.Giver.Addr] = 2, max(weight[held.Giver.Addr], 1)
			}
		})
	}
	machines := f.random.Perm(len(f.all))
	slices.SortStableFunc(machines, func(a, b int) int { return weight[f.addressOf(b)] - weight[f.addressOf(a)] })
	return machines
}

func (f *fleet) addressOf(machine int) link.Addr { return link.AddrOf(sim.Address(machine)) }

// restartCleanly stops some machines, and starts each again as soon as it has exited.
func (f *fleet) restartCleanly(machines []int) {
	for _, m := range machines {
		f.Stop(m)
	}
	for left := slices.Clone(machines); len(left) > 0; f.until(f.Now() + 20*ms) {
		left = slices.DeleteFunc(left, func(m int) bool {
			exited := !f.Running(m)
			if exited {
				f.Start(m, scenario.SameDisk)
			}
			return exited
		})
	}
}

// A series shard's maker, a parent in it and one more restart just as it is made.
func TestARestartOfASeriesShardsCarriersLeavesNobodyOut(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	inFleets(t, 12, func(t *testing.T, o scenario.Options) {
		o.Loss = new(0.1 * float64(o.Seed%2))
		f := startTenanted(t, o, 600, 30, [][]int{{3, 3, 3}, {9}, {5, 3, 1}}[o.Seed%3]...)
		const epoch = 5
		f.after(2, -time.Second)
		for _, m := range f.all {
			f.With(m, func(n *node.Node, _ clock.Time) { n.KeepTraces() })
		}
		f.after(epoch, -time.Second)
		machines := f.carriersOf(epoch - 1)
		f.after(epoch, 280*ms+time.Duration(f.random.Int64N(int64(200*ms))))
		f.restartCleanly(machines[:3])
		f.after(epoch+1, 5500*ms)
		if hits, _ := hitsIn(f.readAll(epoch, machines[3]).Figures); hits != f.hits[epoch] {
			t.Errorf("%d of %d confirmed hits are counted", hits, f.hits[epoch])
		}
	})
}
