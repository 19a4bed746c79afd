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

// turnover is a fleet whose first region goes through random leaves, stops, crashes, cuts and starts. It knows how many nodes are owed a place.
type turnover struct {
	*fleet
	random *rand.Rand
	lives  []life
	// cut are the machines that are cut off from #0, to which nothing happens.
	cut  []int
	heal func()
	log  []string
	// wild adds pauses, old disks, cuts that leave no majority, and several nodes at a time.
	wild bool
}

type life struct {
	// since is when the machine last started, or was joined to the others again.
	since time.Duration
	// owed is set once the others have counted it, until it stops or leaves. Doubtful is set if they may expect it all the same.
	owed, doubtful, ending bool
}

const firstChurner, firstNewcomer, turnoverRegion = 4, 14, 20

func (f *turnover) note(format string, args ...any) {
	f.log = append(f.log, fmt.Sprintf("%.2f ", float64(f.Now())/float64(f.Length))+fmt.Sprintf(format, args...))
}

func (f *turnover) isSettled(m int) bool {
	return f.Running(m) && !f.lives[m].ending && !slices.Contains(f.cut, m) && f.Now() > f.lives[m].since+f.Length*26/10
}

// pass runs on, and demands of each final answer that it expects the nodes that are owed a place.
func (f *turnover) pass(d time.Duration) {
	for end := f.Now() + d; f.Now() < end; {
		f.until(min(end, f.Now()+f.Length/4))
		owed := 0
		for m := range f.lives {
			l := &f.lives[m]
			if l.owed && f.Now() > l.since+4*f.Length {
				owed++
			}
			l.owed = l.owed || f.isSettled(m)
		}
		if a := f.Answer(0, f.At(f.Now()-f.Deadline(0))); a.Total != nil && a.Expected < owed {
			f.t.Fatalf("%d of %d in epoch %d is too LOW, want %d\n%s", a.Total.Counted, a.Expected, a.Epoch-f.Base(), owed, strings.Join(f.log, "; "))
		}
	}
}

func (f *turnover) anyOf(ok func(m int) bool) (machine int, found bool) {
	some := slices.DeleteFunc(span(firstChurner, turnoverRegion), func(m int) bool { return !ok(m) })
	if inside := slices.DeleteFunc(slices.Clone(some), func(m int) bool { return !slices.Contains(f.cut, m) }); len(inside) > 0 && f.random.IntN(2) == 0 {
		some = inside
	}
	if len(some) == 0 {
		return 0, false
	}
	return some[f.random.IntN(len(some))], true
}

func (f *turnover) begin(m int) {
	disk := []scenario.Disk{scenario.SameDisk, scenario.SameDisk, scenario.EmptyDisk}[f.random.IntN(3)]
	if f.wild && f.random.IntN(4) == 0 {
		disk = scenario.OldDisk
	}
	f.note("start %d %v", m, disk)
	f.Start(m, disk)
	f.lives[m].since, f.lives[m].ending, f.lives[m].doubtful = f.Now(), false, true
}

func (f *turnover) end(how string, act func(int)) {
	m, found := f.anyOf(func(m int) bool { return f.Running(m) && !f.lives[m].ending })
	if !found {
		return
	}
	f.note("%s %d", how, m)
	if l := &f.lives[m]; how != "kill" {
		l.owed, l.doubtful = false, !f.isSettled(m)
	}
	f.lives[m].ending = true
	act(m)
	if f.random.IntN(3) == 0 {
		for f.Running(m) {
			f.pass(100 * ms)
		}
		f.begin(m)
	}
}

func (f *turnover) toggleCut() {
	if f.heal != nil {
		f.note("heal")
		f.heal()
		for _, m := range f.cut {
			f.lives[m].since = f.Now()
		}
		f.cut, f.heal = nil, nil
		return
	}
	most := 4
	if f.wild {
		most = 12
	}
	for _, i := range f.random.Perm(turnoverRegion - firstChurner)[:2+f.random.IntN(most)] {
		f.cut = append(f.cut, firstChurner+i)
	}
	f.cut = append(f.cut, span(turnoverRegion, min(turnoverRegion+2*f.random.IntN(2), len(f.lives)))...)
	f.note("cut %v", f.cut)
	f.heal = f.Cut(scenario.Nodes(f.cut...))
	for _, m := range f.cut {
		// Its last summary may be on the other side.
		f.lives[m].doubtful = f.lives[m].doubtful || f.lives[m].ending
	}
}

func (f *turnover) do(op int, cuts bool) {
	switch {
	case op < 1:
		f.end("kill", f.Kill)
	case op < 3:
		f.end("leave", f.Leave)
	case op < 6:
		f.end("stop", f.Stop)
	case op < 10:
		if m, found := f.anyOf(func(m int) bool { return !f.Running(m) }); found {
			f.begin(m)
		}
	case op == 12 && f.wild:
		f.pauseOne()
	case cuts:
		f.toggleCut()
	}
}

func (f *turnover) pauseOne() {
	m, found := f.anyOf(func(m int) bool { return f.Running(m) && !f.lives[m].ending })
	if !found {
		return
	}
	f.note("pause %d", m)
	f.Pause(m)
	f.until(f.Now() + time.Duration(f.random.Float64()*3*float64(f.Length)))
	f.Resume(m)
	f.lives[m].since = f.Now()
}

// playTurnover returns by how many nodes the fleet ends up expecting more than it can have.
func playTurnover(t *testing.T, seed uint64, cuts, wild bool) (excess int, log string) {
	random := rand.New(rand.NewPCG(seed, 7))
	s := inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy}, [][]int{{turnoverRegion}, {turnoverRegion, 6}}[random.IntN(2)]...)
	for _, m := range span(firstNewcomer, turnoverRegion) {
		s.Nodes[m].Spare = true
	}
	f := &turnover{fleet: startWith(t, s, sim.Options{Unfed: true}), random: random, wild: wild, lives: make([]life, len(s.Nodes))}
	f.pass(4 * f.Length)
	f.end("kill", f.Kill)
	for range 6 + random.IntN(14) {
		f.pass(time.Duration(random.Float64() * float64(f.Length) * []float64{0.1, 1, 2}[random.IntN(3)]))
		op, times := random.IntN(13), 1
		if wild && op < 10 {
			times += random.IntN(3)
		}
		for range times {
			f.do(op, cuts)
		}
	}
	if f.pass(time.Duration(random.IntN(4)) * f.Length); f.heal != nil {
		f.toggleCut()
	}
	f.pass(12 * f.Length)
	most := 0
	for _, l := range f.lives {
		if l.owed || l.doubtful {
			most++
		}
	}
	return max(f.Answer(0, f.At(f.Now()-f.Deadline(0))).Expected-most, 0), strings.Join(f.log, "; ")
}

// How far `expected` ends too high is only logged: a cut may leave it so.
func TestRandomTurnoverTakesNoSilentNodesPlace(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for _, fleet := range []uint64{100_088, 100_274, 100_280, 100_498, 1, 2, 3, 4} {
		if excess, log := playTurnover(t, fleet+*seed, true, true); excess > 0 {
			t.Logf("it expects %d too many after %s", excess, log)
		}
	}
}
