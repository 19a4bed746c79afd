package faults

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

var firstSchedule = flag.Uint64("first-schedule", 0, "number of the first random schedule that is judged by receipts")

// turmoil is one random schedule. Its machines are the founders, then some spare ones, and last one that never runs, and keeps a folder that is set aside.
type turmoil struct {
	ledger
	random *rand.Rand
	// used is how many machines have run.
	used int
	// side are the machines beyond the cut.
	side []int
	heal func()
	// swapped is the machine that has two folders, and lone one that runs with no seed but itself. Either may be -1.
	swapped, lone int
	ephemeral     bool
	story         []string
}

const (
	spareMachines = 7
	turmoilSteps  = 8
)

// Whatever happens, no final window lacks an awaited write unless its node is written off, and none changes with no sign.
// Afterwards every minute turns final. That needs an operator only if some node is gone for good, and then only what the agents advise.
func TestRandomSchedulesAreTrueToTheirReceipts(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for number := *firstSchedule; number < *firstSchedule+*schedules; number++ {
		t.Run(fmt.Sprint(number), func(t *testing.T) { playTurmoil(t, number) })
	}
}

func playTurmoil(t *testing.T, number uint64) {
	t.Parallel()
	u := newTurmoil(t, number)
	defer func() { t.Log(strings.Join(u.story, "\n")) }()
	first := u.minuteAgo(0)
	for range turmoilSteps {
		u.step()
		for _, m := range u.some(u.members(), 3) {
			u.judge(m, u.minuteAgo(2*time.Minute))
			u.judge(m, first+time.Duration(u.random.Int64N(int64(u.wall()-first))).Truncate(time.Minute))
		}
	}
	u.wantWaitsToEnd(first, u.calmDown())
}

func newTurmoil(t *testing.T, number uint64) *turmoil {
	random := rand.New(rand.NewPCG(number, 7))
	founders, regions := 3+random.IntN(5), 1+random.IntN(3)
	u := &turmoil{random: random, used: founders, heal: func() {}, swapped: -1, lone: -1, ephemeral: random.IntN(2) == 0}
	s := inRegions(t, scenario.Options{Seed: number}, slices.Concat([]int{founders + spareMachines + 2 - regions}, slices.Repeat([]int{1}, regions-1))...)
	for m := range s.Nodes {
		s.Nodes[m].Region = random.IntN(regions)
		s.Nodes[m].Place = s.Nodes[m].Region
	}
	settings := [][]time.Duration{{2 * time.Minute}, {2 * time.Minute}, {time.Minute, 3 * time.Minute}, {2 * time.Minute, 7 * time.Minute}}[random.IntN(4)]
	u.ledger = openLedger(t, s, span(founders, len(s.Nodes)), func(_ int, cfg *node.Config) {
		cfg.Ephemeral, cfg.ForgetAfter = u.ephemeral, settings[random.IntN(len(settings))]
	})
	var names []string
	for m, n := range s.Nodes {
		names = append(names, fmt.Sprintf("#%d=%s/%s", m, s.RegionName(m), n.Name))
	}
	u.tell("%d founders, ephemeral %v, forget after %v: %v", founders, u.ephemeral, settings, names)
	return u
}

func (u *turmoil) tell(format string, args ...any) {
	u.story = append(u.story, fmt.Sprint(u.Now().Round(time.Second), " ")+fmt.Sprintf(format, args...))
}

// some returns up to so many of some machines.
func (u *turmoil) some(machines []int, most int) []int {
	u.random.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	return machines[:min(most, len(machines))]
}

// any returns one or more of some machines, if there are any.
func (u *turmoil) any(machines []int) []int {
	return u.some(machines, 1+u.random.IntN(max(len(machines), 1)))
}

func (u *turmoil) members() []int { return without(u.running(), u.lone) }

func (u *turmoil) down() []int { return slices.DeleteFunc(span(0, u.used), u.Running) }

func (u *turmoil) shelf() int { return len(u.s.Nodes) - 1 }

// step makes one thing happen, and lets some time pass.
func (u *turmoil) step() {
	u.until(u.Now() + time.Duration(u.random.Int64N(int64(u.s.Epoch))))
	moves := []func(){u.cut, u.cut, u.cut, u.shift, u.shift, u.mend, u.stop, u.stop, u.crash, u.crash, u.start, u.start, u.start, u.add, u.add, u.add, u.startAlone, u.swap}
	hadLone := u.lone >= 0
	moves[u.random.IntN(len(moves))]()
	if hadLone {
		u.joinLone()
	}
	u.run([]time.Duration{10 * time.Second, 30 * time.Second, 90 * time.Second, 4 * time.Minute}[u.random.IntN(4)])
}

func (u *turmoil) part(side []int) {
	u.heal()
	u.side, u.heal = side, u.Cut(scenario.Nodes(side...))
	u.tell("cut off %v", side)
}

func (u *turmoil) cut() { u.part(u.any(span(0, u.shelf()))) }

// shift moves a running node to the other side.
func (u *turmoil) shift() {
	for _, m := range u.some(u.running(), 1) {
		if slices.Contains(u.side, m) && len(u.side) > 1 {
			u.part(without(u.side, m))
		} else {
			u.part(append(without(u.side, m), m))
		}
	}
}

func (u *turmoil) mend() {
	u.heal()
	u.side = nil
	u.tell("heal")
}

// halt stops some machines cleanly, and waits for them to exit.
func (f *fleet) halt(machines ...int) {
	f.stopFor(0, machines)
	for slices.ContainsFunc(machines, f.Running) {
		f.until(f.Now() + time.Second)
	}
}

func (u *turmoil) stop() {
	machines := u.any(u.members())
	u.tell("stop %v", machines)
	u.halt(machines...)
}

func (u *turmoil) crash() {
	machines := u.any(u.members())
	u.tell("crash %v", machines)
	crash(u.fleet, machines)
}

func (u *turmoil) start() {
	machines := u.down()
	if u.random.IntN(2) == 0 {
		machines = u.any(machines)
	}
	u.tell("start %v", machines)
	u.startAll(machines, scenario.SameDisk)
}

func (u *turmoil) add() {
	machines := span(u.used, min(u.used+1+u.random.IntN(4), u.shelf()))
	u.tell("add %v", machines)
	u.startAll(machines, scenario.EmptyDisk)
	u.used += len(machines)
}

// startAlone starts a new node with no seed but itself. It is a fleet of its own, whose receipts bind no other, so it takes no writes.
func (u *turmoil) startAlone() {
	if u.lone >= 0 || u.used == u.shelf() {
		return
	}
	u.lone, u.idle[u.used] = u.used, true
	u.used++
	u.tell("start #%d alone", u.lone)
	u.startSeedless(u.lone, scenario.EmptyDisk)
}

func (f *fleet) startSeedless(machine int, disk scenario.Disk) {
	seeds := f.s.Seeds
	f.s.Seeds = []int{machine}
	f.Start(machine, disk)
	f.s.Seeds = seeds
}

func (u *turmoil) joinLone() {
	u.tell("restart #%d with the fleet's seeds", u.lone)
	u.halt(u.lone)
	u.Start(u.lone, scenario.SameDisk)
	u.idle[u.lone], u.lone = false, -1
}

// swap restarts a node on its other folder, which at first is empty. Seeds on empty folders would found a new fleet, so it is none of those.
func (u *turmoil) swap() {
	for _, m := range u.some(without(u.members(), u.s.Seeds...), 1) {
		if u.swapped < 0 {
			u.swapped = m
		}
		crashes := u.random.IntN(2) == 0
		u.tell("restart #%d on its other folder, after a crash: %v", u.swapped, crashes)
		if crashes {
			u.Kill(u.swapped)
		}
		u.changeFolder()
	}
}

func (u *turmoil) changeFolder() {
	u.halt(u.swapped)
	u.SwapDisks(u.swapped, u.shelf())
	u.Start(u.swapped, scenario.SameDisk)
}

// calmDown ends the faults. In half of the schedules all nodes come back. It returns those that do not,
// which are at most two, since a row has three replicas.
func (u *turmoil) calmDown() (gone []int) {
	if u.mend(); u.lone >= 0 {
		u.joinLone()
	}
	if u.random.IntN(2) == 0 {
		gone = u.some(without(u.down(), append([]int{u.swapped}, u.s.Seeds...)...), 2)
	}
	u.tell("start all but %v", gone)
	u.startAll(without(u.down(), gone...), scenario.SameDisk)
	if u.swapped >= 0 {
		u.run(2 * time.Minute)
		u.tell("restart #%d on its other folder", u.swapped)
		u.changeFolder()
	}
	u.run(3 * time.Minute)
	return gone
}

// wantWaitsToEnd plays an operator who forgets whom the agents name, and demands that all minutes from some end on are then final and whole.
func (u *turmoil) wantWaitsToEnd(first time.Duration, gone []int) {
	var names []string
	for _, m := range gone {
		names = append(names, u.s.RegionName(m)+"/"+u.s.Nodes[m].Name, u.s.RegionName(m)+"/")
	}
	reader, last := u.some(u.running(), 1)[0], u.minuteAgo(2*time.Minute)
	for range 2 { // A side that has no majority may not know of all who are missing.
		commands := u.obeyNoQuorum(reader)
		if commands == nil {
			break
		}
		if u.tell("#%d has no quorum: %v", reader, commands); gone == nil {
			u.t.Error("all nodes are back, and have no quorum")
		}
		u.run(2 * time.Minute)
	}
	for end := first; end <= last && !u.t.Failed(); end += time.Minute {
		v := u.judge(reader, end)
		for tries := 0; !v.final && tries < 2*len(gone); tries++ {
			for _, name := range v.waitingFor {
				if region, node, _ := strings.Cut(name, "/"); slices.Contains(names, name) {
					u.tell("#%d forgets %s: %v", reader, name, u.operate(reader, region, 0, strings.Fields(node)))
				}
			}
			u.run(time.Minute)
			v = u.judge(reader, end)
		}
		if !v.final && !v.isEmpty || len(without(v.short, gone...)) > 0 {
			u.t.Errorf("the wait does not end: #%d has the minute that ended at %v as %+v", reader, u.Now()-(u.wall()-end), v)
		}
	}
}
