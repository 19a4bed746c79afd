package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// rotation is a fleet whose nodes keep going in every way, and are all back or replaced within three epochs. So its size is known.
type rotation struct {
	*fleet
	random *rand.Rand
	size   int
	// idle are the running machines to which nothing is happening, and spares those that have yet to replace one.
	idle, spares []int
	// steps are tried every 10 ms until they report that they are done.
	steps []func() (done bool)
	// placeless is until when each machine may have no place, since it has gone on purpose and may not have been counted again.
	placeless map[int]time.Duration
	log       []string
}

const churnSpares = 8

func (f *rotation) note(what string, m int) {
	f.log = append(f.log, fmt.Sprintf("%.3f %s %d", float64(f.Now())/float64(f.Length), what, m))
}

func (f *rotation) epochsOf(choices ...float64) time.Duration {
	return time.Duration(choices[f.random.IntN(len(choices))] * float64(f.Length))
}

func (f *rotation) when(ready func() bool, do func()) {
	f.steps = append(f.steps, func() bool {
		done := ready()
		if done {
			do()
		}
		return done
	})
}

func (f *rotation) after(d time.Duration, do func()) {
	at := f.Now() + d
	f.when(func() bool { return f.Now() >= at }, do)
}

func (f *rotation) release(m int) {
	if f.placeless[m] > f.Now() {
		f.placeless[m] = f.Now() + 4*f.Length
	}
	f.after(300*ms, func() { f.idle = append(f.idle, m) })
}

// follow starts a successor some time after a machine's process has ended, and then goes on.
func (f *rotation) follow(m, successor int, disk scenario.Disk, down time.Duration, then func(int)) {
	f.when(func() bool { return !f.Running(m) }, func() {
		f.after(down, func() {
			f.note(fmt.Sprint("start ", disk), successor)
			f.Start(successor, disk)
			if f.placeless[m] > f.Now() {
				delete(f.placeless, m)
				f.placeless[successor] = clock.Never
			}
			then(successor)
		})
	})
}

func (f *rotation) strike(kind string, m int, down time.Duration) {
	f.note(kind, m)
	if strings.Contains(kind, "stop") || f.placeless[m] > f.Now() {
		f.placeless[m] = clock.Never
	}
	successor, disk, then := m, scenario.SameDisk, f.release
	switch kind {
	case "pause":
		f.Pause(m)
		f.after(down+100*ms, func() { f.note("resume", m); f.Resume(m); f.release(m) })
		return
	case "cut":
		heal := f.Cut(scenario.Nodes(m))
		f.after(down+time.Second, func() { f.note("heal", m); heal(); f.release(m) })
		return
	case "stop twice":
		then = func(int) { f.after(f.epochsOf(0.05, 0.1, 0.3), func() { f.strike("stop", m, down/2) }) }
		fallthrough
	case "stop":
		f.Stop(m)
	case "crash", "lose disk", "old disk":
		disk = map[string]scenario.Disk{"crash": scenario.SameDisk, "lose disk": scenario.EmptyDisk, "old disk": scenario.OldDisk}[kind]
		f.Kill(m)
	default:
		f.placeless[m] = clock.Never
		f.Leave(m)
		if kind == "leave and stop" {
			f.Stop(m)
		}
		if at := slices.IndexFunc(f.spares, func(s int) bool { return f.s.Nodes[s].Region == f.s.Nodes[m].Region }); kind == "replace" && at >= 0 {
			successor, disk = f.spares[at], scenario.EmptyDisk
			f.spares = slices.Delete(f.spares, at, at+1)
		}
	}
	f.follow(m, successor, disk, down, then)
}

// draw plans one fault on up to three machines, soon after the next close or at any time of that epoch.
func (f *rotation) draw(kinds []string) {
	kind, down := kinds[f.random.IntN(len(kinds))], f.epochsOf(0, 0, 0.1, 0.3, 0.7, 1.2, 2.5)
	at := f.Length*3/10 + f.epochsOf(-0.03, -0.005, 0.0005, 0.005, 0.02, 0.04, 0.1, f.random.Float64(), f.random.Float64(), f.random.Float64())
	for range 1 + f.random.IntN(3) {
		if len(f.idle) <= f.size*2/3-1 {
			return
		}
		i := f.random.IntN(len(f.idle))
		m := f.idle[i]
		f.idle = slices.Delete(f.idle, i, i+1)
		f.after(at+f.epochsOf(0, 0.005*f.random.Float64(), 0.2*f.random.Float64()), func() { f.strike(kind, m, down) })
	}
}

func (f *rotation) runTo(end time.Duration) {
	for f.Now() < end {
		if len(f.steps) == 0 {
			f.until(end)
			return
		}
		f.until(min(end, f.Now()+10*ms))
		due := f.steps
		f.steps = nil
		due = slices.DeleteFunc(due, func(step func() bool) bool { return step() })
		f.steps = append(due, f.steps...)
	}
}

// judge demands of every answer for an epoch that it expects the nodes that have a place, and no fewer than #0 does for the same nodes.
func (f *rotation) judge(epoch int64) {
	least, first := f.size, f.Answer(0, epoch)
	for _, until := range f.placeless {
		if until > f.Now() {
			least--
		}
	}
	for m := range f.s.Nodes {
		if slices.Contains(f.idle, m) || m == 0 {
			a := f.Answer(m, epoch)
			if a.Total != nil && a.Expected < least {
				f.t.Errorf("LOW: #%d says %d of %d in epoch %d, want %d", m, a.Total.Counted, a.Expected, epoch, least)
			} else if a.Total != nil && first.Total != nil && a.Total.Digest == first.Total.Digest && a.Expected < min(first.Expected, f.size) {
				f.t.Errorf("FEWER: #%d says %d of %d in epoch %d, and #0 expects %d", m, a.Total.Counted, a.Expected, epoch, first.Expected)
			}
		}
	}
}

// playRotation returns by how many nodes the fleet ends up expecting more than it has.
func playRotation(t *testing.T, seed uint64, kinds ...string) (excess int, log string) {
	random := rand.New(rand.NewPCG(seed, 8))
	sizes := [][]int{{12}, {12}, {8, 6}, {4, 4, 3}}[random.IntN(4)]
	f := &rotation{random: random, placeless: map[int]time.Duration{}}
	for i, size := range sizes {
		f.size, sizes[i] = f.size+size, size+churnSpares/len(sizes)
	}
	s := inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy}, sizes...)
	spared := make([]int, len(sizes))
	for m, n := range slices.Backward(s.Nodes) {
		if spared[n.Region]++; spared[n.Region] <= churnSpares/len(sizes) {
			s.Nodes[m].Spare, f.spares = true, append(f.spares, m)
		}
	}
	f.fleet = startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
	f.idle = without(f.all, 0)
	const first, last, end = 4, 16, 32
	for epoch := int64(first); epoch <= end; epoch++ {
		f.runTo(f.Open(epoch) + f.Length*7/10)
		f.judge(epoch - 2)
		for i := 0; epoch < last && i < 2; i++ {
			f.draw(kinds)
		}
	}
	if a := f.Answer(0, end-2); a.Total != nil {
		excess = a.Expected - f.size
	}
	return excess, strings.Join(f.log, "; ")
}

var restartKinds = []string{"stop", "stop twice", "crash", "lose disk", "old disk", "leave", "leave", "leave and stop", "replace"}

// How far `expected` ends too high is only logged: a node that has missed a goodbye may leave it so.
func TestNodesThatRestartInRandomChurnExpectAsManyAsTheRest(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for fleet := range uint64(12) {
		if excess, log := playRotation(t, fleet+*seed, restartKinds...); t.Failed() || excess < 0 {
			t.Fatalf("fleet %d ends on %+d after %s", fleet, excess, log)
		} else if excess > 0 {
			t.Logf("fleet %d expects %d too many after %s", fleet, excess, log)
		}
	}
}
