package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// schism is a fleet with one cut that never heals. Nodes change sides, restart and join within a few epochs of each other.
type schism struct {
	*turmoil
	founders int
	// wiped is how many nodes have lost their disks.
	wiped int
}

func TestNoScheduleMakesBothSidesOfACutQuorums(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for number := *firstSchedule; number < *firstSchedule+*schedules; number++ {
		t.Run(fmt.Sprint(number), func(t *testing.T) { playSchism(t, number) })
	}
}

// In the first two, one node carried two totals across the cut. In the third, votes woke before a witness had said that they had ended.
// In the last, the votes of stopping nodes counted on both sides.
func TestSchedulesThatOnceMadeTwoQuorums(t *testing.T) {
	t.Parallel()
	for _, number := range []uint64{76, 595, 434, 2166} {
		t.Run(fmt.Sprint(number), func(t *testing.T) { playSchism(t, number) })
	}
}

func playSchism(t *testing.T, number uint64) {
	t.Parallel()
	c := newSchism(t, number)
	defer func() { t.Log(strings.Join(c.story, "\n")) }()
	moves := []func(){c.shiftOver, c.shiftOver, c.grow, c.restart, c.restart, c.restart, c.restart, c.stopOne, c.impair}
	c.grow()
	for range 3 {
		c.pause()
		for range 1 + c.random.IntN(3) {
			moves[c.random.IntN(len(moves))]()
		}
	}
	c.until(c.Now() + 2*time.Minute)
	if c.isAwaitedOn(true) && c.isAwaitedOn(false) {
		t.Error("both sides are quorums")
	}
}

func newSchism(t *testing.T, number uint64) *schism {
	random := rand.New(rand.NewPCG(number, 11))
	founders := 3 + random.IntN(5)
	sizes := [][]int{{founders + spareMachines}, {2, founders + spareMachines - 2}}[random.IntN(2)]
	c := &schism{turmoil: &turmoil{random: random, used: founders, heal: func() {}, lone: -1}, founders: founders}
	c.ledger = openLedgerWith(t, inRegions(t, scenario.Options{Seed: number}, sizes...), span(founders, founders+spareMachines),
		sim.Options{SavesVotes: true, Configure: forgetting(true, time.Minute)})
	c.tell("%d founders, in regions of %v machines", founders, sizes)
	c.pause()
	c.part(c.some(span(0, founders), 1+random.IntN(founders/2)))
	return c
}

func (c *schism) pause() {
	most := []time.Duration{c.s.Epoch, 3 * c.s.Epoch, 7 * c.s.Epoch, 12 * c.s.Epoch}[c.random.IntN(4)]
	c.until(c.Now() + time.Duration(c.random.Int64N(int64(most))))
}

func (c *schism) on(isBeyond bool) []int {
	return slices.DeleteFunc(c.running(), func(m int) bool { return slices.Contains(c.side, m) != isBeyond })
}

// isAwaitedOn reports whether any node of a side says that windows wait for it. By now only a quorum's may.
func (c *schism) isAwaitedOn(isBeyond bool) bool {
	return slices.ContainsFunc(c.on(isBeyond), func(m int) bool { return c.hasJoined(m) && c.isAwaited(m) })
}

// hasJoined reports whether a machine knows the fleet.
func (c *schism) hasJoined(machine int) bool {
	a := c.Answer(machine, c.At(c.Now())-2)
	return a.Total != nil && len(a.UnreachedSeeds) == 0
}

// shiftOver mostly moves a node to the side that began as the smaller.
func (c *schism) shiftOver() {
	if c.random.IntN(4) == 0 {
		c.shift()
	} else {
		c.part(slices.Concat(c.side, c.some(c.on(false), 1)))
	}
}

func (c *schism) grow() {
	machines := span(c.used, min(c.used+1+c.random.IntN(3), c.shelf()))
	if c.used += len(machines); c.random.IntN(4) == 0 {
		c.part(slices.Concat(c.side, machines))
	}
	c.tell("add %v", machines)
	c.startAmongPeers(machines, scenario.EmptyDisk)
}

// startAmongPeers gives each machine seeds that know the fleet, of its own side if it can. Seeds on empty disks would found a new fleet.
func (c *schism) startAmongPeers(machines []int, disk scenario.Disk) {
	for _, m := range machines {
		isBeyond := slices.Contains(c.side, m)
		c.s.Seeds = span(0, c.founders)
		if disk == scenario.EmptyDisk {
			c.s.Seeds = slices.DeleteFunc(c.on(isBeyond), func(peer int) bool { return !c.hasJoined(peer) })
		}
		if len(c.s.Seeds) == 0 {
			c.s.Seeds = []int{c.shelf()}
		}
		c.Start(m, disk)
	}
}

// restart stops or crashes some nodes, and starts them on either side. Fewer than half of the founders lose their disks.
func (c *schism) restart() {
	machines, crashes, disk := c.some(c.on(c.random.IntN(3) == 0), 1+c.random.IntN(2)), c.random.IntN(2) == 0, scenario.SameDisk
	if c.random.IntN(2) == 0 && 2*(c.wiped+len(machines)) < c.founders {
		disk, c.wiped = scenario.EmptyDisk, c.wiped+len(machines)
	}
	if c.tell("restart %v after a crash: %v, on an empty disk: %v", machines, crashes, disk == scenario.EmptyDisk); crashes {
		crash(c.fleet, machines)
	} else {
		c.halt(machines...)
	}
	if c.random.IntN(3) > 0 {
		c.part(slices.Concat(without(c.side, machines...), machines))
	}
	c.startAmongPeers(machines, disk)
}

func (c *schism) stopOne() {
	machines := c.some(c.running(), 1)
	c.tell("stop %v", machines)
	c.halt(machines...)
}

// impair makes some nodes deaf, mute or hard to reach for a while.
func (c *schism) impair() {
	some := scenario.Nodes(c.some(c.running(), 1+c.random.IntN(2))...)
	fault := []scenario.LinkFault{
		{From: some.Others(), To: some, OneWay: true, Loss: 1}, {From: some, To: some.Others(), OneWay: true, Loss: 1}, {From: some, To: some.Others(), Loss: 0.7},
	}[c.random.IntN(3)]
	c.tell("loss of %v from %v to %v, one way: %v", fault.Loss, fault.From, fault.To, fault.OneWay)
	defer c.Impair(fault)()
	c.until(c.Now() + time.Duration(c.random.Int64N(int64(7*c.s.Epoch))))
}
