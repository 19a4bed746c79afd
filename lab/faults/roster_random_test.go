package faults

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

var (
	schedules = flag.Uint64("schedules", 12, "how many random schedules test the expected count; one alone logs each census")
	flurry    = flag.Int("flurry", 0, "how many more faults end each of them, in quick succession")
)

// agesAfter is the fleet's --forget-after, in epochs.
const agesAfter = 14

// named is what is true of one name. Its numbers are epochs.
type named struct {
	name   string
	region int
	// firstSure and lastSure are the first and last in which #0's side has surely known it to be up.
	// The other side of the last cut knows only of beforeCut.
	firstSure, lastSure, beforeCut int64
	// ended is that of its last process's stop or leave, or zero. isHeard is set if #0's side has surely heard of that.
	ended         int64
	left, isHeard bool
	// lastUp is the last epoch in which it ran, and missed is how many of a majority's totals have had its region and not it since.
	lastUp int64
	missed int
	// ranApart is set if it last ran beyond a cut. The wait begins again whenever word of that comes.
	ranApart bool
	// restarted is the epoch in which it last began again, or zero.
	restarted int64
	// hasCrashed is set once a process has ended unheard, and isReused if another then starts without its log.
	hasCrashed, isReused bool
	// lostIn is the last epoch in which no node had the name from before that, on #0's side and beyond the cut.
	lostIn [2]int64
}

// truth is a fleet that goes through random faults, and knows by name which nodes must be expected and which may be.
// Nothing befalls #0, whose answers are judged.
type truth struct {
	*fleet
	random *rand.Rand
	names  []*named
	// on is each machine's name, and since when it has been running and in reach.
	on    []*named
	since []time.Duration
	cut   []int
	heal  func()
	// judged is the last epoch whose answer has been checked. Those up to healed may be the other side's, and up to amnesia one's that knew nothing.
	judged, healed, amnesia int64
	// amnesiacs is the size of that side. An answer that counts more is not its own.
	amnesiacs int
	log       []string
}

func (f *truth) note(format string, args ...any) {
	f.log = append(f.log, fmt.Sprintf("%.2f ", float64(f.Now())/float64(f.Length))+fmt.Sprintf(format, args...))
}

func (f *truth) rename(m, region int) {
	f.on[m] = &named{name: fmt.Sprint("pod-", len(f.names)), region: region, firstSure: math.MaxInt64, lastSure: math.MinInt64, beforeCut: math.MinInt64}
	f.names = append(f.names, f.on[m])
}

func (f *truth) isUp(m int) bool { return f.Running(m) && f.on[m].ended == 0 }

func (f *truth) isSure(m int) bool {
	return f.isUp(m) && !slices.Contains(f.cut, m) && f.Now() > f.since[m]+f.Length*26/10
}

func (f *truth) count(region int, is func(*named) bool) (n int) {
	for _, o := range f.names {
		if o.region == region && is(o) {
			n++
		}
	}
	return n
}

func (f *truth) running(region int) int {
	return f.count(region, func(o *named) bool { m := slices.Index(f.on, o); return m >= 0 && f.isUp(m) })
}

// least is the nodes that have neither ended nor had time to age out, and the recent stops that no newcomer can have replaced.
func (f *truth) least(region int) int {
	if f.judged <= f.amnesia && f.Answer(0, f.judged).Total.Counted <= f.amnesiacs {
		return 0
	}
	from := f.judged - roster.StopEpochs + 2
	owed := f.count(region, func(o *named) bool {
		seen := o.lastSure
		if f.judged <= f.healed {
			seen = o.beforeCut
		}
		return o.ended == 0 && o.firstSure <= f.judged && seen > f.judged-agesAfter
	})
	stops := f.count(region, func(o *named) bool { return o.ended >= from && o.isHeard && !o.left })
	return owed + max(stops-f.count(region, func(o *named) bool { return o.firstSure >= from-1 }), 0)
}

// most is all the names but those that are known to have ended.
func (f *truth) most(region int) int {
	return f.count(region, func(o *named) bool { return !o.isHeard })
}

func (f *truth) ever(region int) int { return f.count(region, func(*named) bool { return true }) }

// lately is all the names but those whose time is up. The other side of a cut may not know that.
func (f *truth) lately(region int) int {
	return f.count(region, func(o *named) bool {
		switch {
		case f.judged <= f.healed || o.ranApart:
			return true
		case o.isHeard && o.left:
			return f.judged <= o.ended+1
		case o.isHeard:
			return o.missed <= roster.StopEpochs
		}
		return o.missed <= agesAfter+2
	})
}

// countMisses takes the last final answer.
func (f *truth) countMisses() {
	a := f.Answer(0, f.judged)
	for _, o := range f.names {
		if o.lastUp >= f.judged {
			o.missed = 0
		} else if f.judged > f.healed && total.Majority(a.Total.Counted, a.Expected) && total.RowIn(a.Total.Regions(), f.s.Regions[o.region]).Counted > 0 {
			o.missed++
		}
	}
}

// judge holds each region's count in the last final answer between two bounds.
func (f *truth) judge(least, most func(region int) int) {
	a := f.Answer(0, f.judged)
	if a.Total == nil {
		f.t.Fatalf("epoch %d has no answer\n%s", f.judged, strings.Join(f.log, "; "))
	}
	if *schedules == 1 {
		f.t.Logf("epoch %d counts %d of %d: %v", f.judged, a.Total.Counted, a.Expected, a.Total.Census())
	}
	if a.Total.HasRest() && len(f.s.Regions) > total.AllListed {
		f.judgeSum(a, least, most)
		return
	}
	short := a.Total.Expected - a.Expected // The node's own floors may make up for its maker.
	for region, name := range f.s.Regions {
		got := total.RowIn(a.Total.Regions(), name).Expected
		if short += max(least(region)-got, 0); short > 0 || got > max(most(region), f.excused(0, a, region)) {
			f.t.Fatalf("epoch %d expects %d in region %d, want %d to %d\n%+v\n%s",
				f.judged, got, region, least(region), most(region), a.Total.Census(), strings.Join(f.log, "; "))
		}
	}
}

// judgeOthers demands that no side expects a node twice.
func (f *truth) judgeOthers() {
	for m := range f.on {
		if !f.Running(m) || f.since[m] > f.Now() {
			continue
		}
		if a := f.Answer(m, f.judged); a.Total != nil && !a.Total.HasRest() {
			for region, name := range f.s.Regions {
				if got, most := total.CountIn(a.Total.Census(), name).Expected, f.ever(region); got > max(most, f.excused(m, a, region)) {
					f.t.Fatalf("epoch %d: #%d expects %d in region %d, which has had %d names\n%+v\n%s", f.judged, m, got, region, most, a.Total.Census(), strings.Join(f.log, "; "))
				}
			}
		}
	}
}

// judgeSum is judge for an answer that lists only some regions.
func (f *truth) judgeSum(a node.Answer, least, most func(region int) int) {
	from, to := 0, 0
	for region := range f.s.Regions {
		from, to = from+least(region), to+most(region)
	}
	if a.Expected < from || a.Expected > to {
		f.t.Fatalf("epoch %d expects %d, want %d to %d\n%+v\n%s", f.judged, a.Expected, from, to, a.Total.Census()[0], strings.Join(f.log, "; "))
	}
}

func (f *truth) pass(epochs float64) {
	for end := f.Now() + time.Duration(epochs*float64(f.Length)); f.Now() < end; {
		for m, o := range f.on {
			if f.Running(m) {
				o.lastUp, o.missed, o.ranApart = f.At(f.Now()+f.Length/4), 0, slices.Contains(f.cut, m)
			}
		}
		f.noteLostNames()
		f.until(min(end, f.Now()+f.Length/4))
		for m, o := range f.on {
			if seen := f.At(f.Now() - f.Length*3/2); f.isSure(m) {
				if o.firstSure, o.lastSure = min(o.firstSure, seen), seen; f.heal == nil && f.judged > f.healed {
					o.beforeCut = seen
				}
			}
		}
		if f.Now() > f.Deadline(f.judged+1) {
			f.judged++
			f.judge(f.least, f.lately)
			f.judgeOthers()
			f.countMisses()
		}
	}
}

// some returns one machine, a few of a region or all of it, as far as they qualify.
func (f *truth) some(qualifies func(m int) bool) []int {
	region := f.random.IntN(len(f.s.Regions))
	if len(f.s.Regions) > total.AllListed {
		// Many sites at once, or some of one of the larger.
		isAny := f.random.IntN(2) == 0
		list := slices.DeleteFunc(f.random.Perm(len(f.on)), func(m int) bool { return m == 0 || !isAny && f.s.Nodes[m].Region != region%3 || !qualifies(m) })
		return list[:min(len(list), oneOf(f.random, 1, 3, 12))]
	}
	list := slices.DeleteFunc(f.random.Perm(len(f.on)), func(m int) bool { return m == 0 || f.s.Nodes[m].Region != region || !qualifies(m) })
	return list[:min(len(list), oneOf(f.random, 1, 1, 3, 12))]
}

func (f *truth) begin(machines []int) {
	disk, isNew := oneOf(f.random, scenario.SameDisk, scenario.OldDisk, scenario.EmptyDisk), f.random.IntN(3) == 0
	f.note("start %v (%v, renamed: %v)", machines, disk, isNew)
	for _, m := range machines {
		disk := disk
		if isNew || f.on[m] == nil {
			f.rename(m, f.s.Nodes[m].Region)
			disk = scenario.EmptyDisk
		} else {
			o := f.on[m]
			o.restarted, o.isReused = f.At(f.Now()), o.isReused || disk != scenario.SameDisk && (o.hasCrashed || !o.isHeard)
			o.hasCrashed = o.hasCrashed || !o.isHeard
		}
		if o := f.on[m]; o.ended > 0 {
			o.ended, o.isHeard, o.lastSure, o.beforeCut = 0, false, math.MinInt64, math.MinInt64 // A restart counts once it is heard of.
		}
		f.since[m], f.on[m].lastUp, f.on[m].missed, f.on[m].ranApart = f.Now(), f.At(f.Now()), 0, slices.Contains(f.cut, m)
		f.Start(m, disk)
	}
}

func (f *truth) end(how string, act func(int)) {
	machines := f.some(f.isUp)
	f.note("%s %v", how, machines)
	for _, m := range machines {
		if o := f.on[m]; how != "kill" {
			o.isHeard, o.left = f.isSure(m) && f.heal == nil && !f.awaitsNamesake(m), how == "leave"
			o.ended = f.At(f.Now())
		} else if o.firstSure == math.MaxInt64 && f.Now() < f.since[m]+f.Length {
			o.isReused = true // Its disk may have no log yet.
		}
		act(m)
	}
	if f.random.IntN(3) == 0 {
		for slices.ContainsFunc(machines, f.Running) {
			f.pass(0.01)
		}
		f.begin(machines)
	}
}

// muffle is for a fault that may take the word of the latest stops and leaves with it.
func (f *truth) muffle() {
	for _, o := range f.names {
		o.isHeard = o.isHeard && f.Close(o.ended)+f.Length/2 < f.Now()
	}
}

func (f *truth) toggleCut() {
	if f.heal != nil {
		f.note("heal")
		f.heal()
		// A side whose processes are all newer than the cut may have no memory of the fleet.
		if !slices.ContainsFunc(f.cut, func(m int) bool { return f.isUp(m) && f.on[m].beforeCut > f.At(f.since[m]) }) {
			f.amnesia, f.amnesiacs = f.At(f.Now()), len(f.cut)
		}
		for _, m := range f.cut {
			f.since[m] = f.Now()
		}
		f.cut, f.heal, f.healed = nil, nil, f.At(f.Now())
		return
	}
	for len(f.cut) == 0 || f.random.IntN(2) == 0 {
		spares := f.random.IntN(2) == 0
		f.cut = append(f.cut, f.some(func(m int) bool { return (spares || f.Running(m)) && !slices.Contains(f.cut, m) })...)
	}
	f.note("cut %v", f.cut)
	f.heal = f.Cut(scenario.Nodes(f.cut...))
	f.muffle()
}

func (f *truth) befall() {
	switch oneOf(f.random, "kill", "kill", "stop", "stop", "leave", "start", "start", "start", "cut", "cut", "pause") {
	case "kill":
		f.muffle()
		f.end("kill", f.Kill)
	case "stop":
		f.end("stop", f.Stop)
	case "leave":
		f.end("leave", f.Leave)
	case "start":
		f.begin(f.some(func(m int) bool { return !f.Running(m) }))
	case "cut":
		f.toggleCut()
	case "pause":
		machines, epochs := f.some(f.isUp), 3*f.random.Float64()
		f.note("pause %v for %.2f", machines, epochs)
		for _, m := range machines {
			f.Pause(m)
			f.since[m] = f.Now() + time.Duration(epochs*float64(f.Length))
		}
		f.pass(epochs)
		for _, m := range machines {
			f.Resume(m)
		}
	}
}

// rest ends the faults. The ends that were heard of must soon be out of the count, and then all but the running nodes.
func (f *truth) rest() {
	if f.pass(3); f.heal != nil {
		f.toggleCut()
	}
	// Nobody ages out of a region that has no running node.
	for m, n := range f.s.Nodes {
		if f.running(n.Region) == 0 && !f.Running(m) {
			f.begin([]int{m})
		}
	}
	f.pass(2 * roster.StopEpochs)
	lead := 0
	for region := range f.s.Regions {
		lead += 2*f.running(region) - f.most(region)
	}
	if lead > 0 {
		f.judge(f.least, f.most)
	}
	// Nor does anybody depart or age out of what may be a minority. That takes an operator.
	if f.pass(agesAfter - roster.StopEpochs); lead <= 0 {
		for region, name := range f.s.Regions {
			if total.RowIn(f.latest(0).Total.Regions(), name).Expected > f.running(region) {
				f.note("forget in region %d: %v", region, f.forget(0, region, f.running(region)))
			}
		}
		f.pass(4)
	}
	f.judge(f.running, f.running)
	f.wantWhole(f.judged+1, slices.DeleteFunc(span(0, len(f.on)), func(m int) bool { return !f.Running(m) }))
}

// One fleet in eight has over 64 nodes, so that only replicas hold another region's names.
func TestExpectedIsNeverTooLowAndDoesNotStayTooHigh(t *testing.T) {
	playSchedules(t, *schedules, func(t *testing.T, random *rand.Rand, i uint64) (*scenario.Scenario, []int) {
		sizes := oneOf(random, []int{12}, []int{9, 4, 4}, []int{4, 3, 1, 1, 1, 1})
		if random.IntN(8) == 0 {
			sizes = []int{48, 20, 12, 9, 3, 1}
		}
		return inRegions(t, scenario.Options{Seed: i, Day: scenario.Lossy}, sizes...), sizes
	})
}

func TestExpectedIsRightAmongManySites(t *testing.T) {
	playSchedules(t, (*schedules+4)/5, func(t *testing.T, _ *rand.Rand, i uint64) (*scenario.Scenario, []int) {
		s := plan(t, scenario.Options{Seed: i, Day: scenario.Lossy, Nodes: 110, Sites: 86})
		s.Seeds = span(0, 3) // which are not spare
		return s, nil
	})
}

func playSchedules(t *testing.T, n uint64, draw func(t *testing.T, random *rand.Rand, i uint64) (s *scenario.Scenario, sizes []int)) {
	testtool.Long(t)
	t.Parallel()
	for i := range n {
		t.Run(fmt.Sprint("seed ", *seed+i), func(t *testing.T) {
			t.Parallel()
			f := &truth{random: rand.New(rand.NewPCG(*seed+i, 37)), judged: 2}
			s, sizes := draw(t, f.random, i)
			f.on, f.since, f.log = make([]*named, len(s.Nodes)), make([]time.Duration, len(s.Nodes)), []string{fmt.Sprint(sizes)}
			for m := range s.Nodes {
				if s.Nodes[m].Spare = m%5 == 4; !s.Nodes[m].Spare {
					f.rename(m, s.Nodes[m].Region)
				}
			}
			f.fleet = startWith(t, s, sim.Options{Unfed: true, Unchecked: true, NoContacts: true, Configure: func(m int, cfg *node.Config) {
				cfg.Name, cfg.ForgetAfter = f.on[m].name, agesAfter*s.Epoch
			}})
			f.pass(4)
			for range 6 + f.random.IntN(16) {
				f.befall()
				f.pass(f.random.Float64() * oneOf(f.random, 0.1, 1, 2, 8))
			}
			for range *flurry {
				f.befall()
				f.pass(f.random.Float64() * oneOf(f.random, 0.1, 1, 2.5))
			}
			f.rest()
		})
	}
}
