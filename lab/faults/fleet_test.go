package faults

import (
	"cmp"
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/testtool/known"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

var (
	seed = flag.Uint64("seed", 1, "seed of every scenario")
	luck = flag.Uint64("luck", 0, "redraws the losses and delays of every scenario, and nothing else")
)

const ms = time.Millisecond

// plan returns a scenario whose seed is moved on by -seed.
func plan(t testing.TB, o scenario.Options) *scenario.Scenario {
	t.Helper()
	o.Seed += *seed
	s, err := scenario.New(o)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// inRegions returns a scenario whose regions have the given sizes. Machines are numbered
// region by region, and the seeds are the first three.
func inRegions(t testing.TB, o scenario.Options, sizes ...int) *scenario.Scenario {
	t.Helper()
	o.Layout = scenario.Equal
	for _, size := range sizes {
		o.Nodes += size
	}
	s := plan(t, o)
	s.Regions, s.Seeds = s.Regions[:len(sizes)], span(0, min(3, o.Nodes))
	next := 0
	for region, size := range sizes {
		for range size {
			s.Nodes[next].Region, s.Nodes[next].Place = region, region
			next++
		}
	}
	return s
}

// span returns the machines from one number up to another.
func span(from, to int) []int {
	machines := make([]int, to-from)
	for i := range machines {
		machines[i] = from + i
	}
	return machines
}

func without(machines []int, gone ...int) []int {
	return slices.DeleteFunc(slices.Clone(machines), func(m int) bool { return slices.Contains(gone, m) })
}

// fleet is a world whose failures fail the test.
type fleet struct {
	*sim.World
	clock.Epochs
	t testing.TB
	s *scenario.Scenario
	// all holds the machines that are not spare.
	all       []int
	isChecked bool
}

func start(t testing.TB, s *scenario.Scenario) *fleet { return startWith(t, s, sim.Options{}) }

func startWith(t testing.TB, s *scenario.Scenario, o sim.Options) *fleet {
	if o.Engine == nil {
		o.Engine = rollcall.New
	}
	o.Cores, s.Luck = cmp.Or(o.Cores, 1), s.Luck+*luck<<32
	f := &fleet{World: sim.New(s, o), Epochs: s.Calendar(), t: t, s: s}
	for i, n := range s.Nodes {
		if !n.Spare {
			f.all = append(f.all, i)
		}
	}
	if known.IsPlaying() && !o.Unfed { // The checker knows only the scenario's readings.
		t.Cleanup(f.checkAfterSymptom)
	}
	return f
}

func (f *fleet) until(at time.Duration) {
	f.t.Helper()
	if err := f.RunUntil(at); err != nil {
		f.t.Fatal(err)
	}
}

// midway returns a moment in the epoch's window at which its readings have been written and the previous epoch has settled.
func (f *fleet) midway(epoch int64) time.Duration { return f.Open(epoch) + f.Length*62/100 }

// final runs past an epoch's deadline, and returns the final answer that all the machines must hold.
func (f *fleet) final(epoch int64, machines []int) node.Answer {
	f.t.Helper()
	f.until(f.Deadline(epoch) + min(f.Length/20, 500*ms))
	first := f.Answer(machines[0], epoch)
	for _, m := range machines {
		switch a := f.Answer(m, epoch); {
		case a.Total == nil || !a.Final:
			f.t.Fatalf("epoch %d: #%d has no final answer: %+v", epoch, m, a)
		case a.Total.Digest != first.Total.Digest || a.Expected != first.Expected:
			f.t.Fatalf("epoch %d: #%d ends on %d of %d, and #%d on another answer, %d of %d",
				epoch, machines[0], first.Total.Counted, first.Expected, m, a.Total.Counted, a.Expected)
		}
	}
	return first
}

// want is final, with the numbers that the answer must have.
func (f *fleet) want(epoch int64, machines []int, counted, expected int) node.Answer {
	f.t.Helper()
	a, status := f.final(epoch, machines), node.Converged
	if 10*counted < 9*expected {
		status = node.Partial
	}
	if a.Total.Counted != counted || a.Expected != expected || a.Status != status {
		f.t.Fatalf("epoch %d: #%d says %s, %d of %d; want %s, %d of %d\n%+v",
			epoch, machines[0], a.Status, a.Total.Counted, a.Expected, status, counted, expected, a.Total.Regions())
	}
	return a
}

// wantWhole demands that an epoch counts exactly the machines, on each of them.
func (f *fleet) wantWhole(epoch int64, machines []int) node.Answer {
	f.t.Helper()
	return f.want(epoch, machines, len(machines), len(machines))
}

// wantRegion checks one region's row in an answer.
func (f *fleet) wantRegion(a node.Answer, region, counted, expected int) {
	f.t.Helper()
	rows := a.Total.Regions()
	at := slices.IndexFunc(rows, func(r total.Region) bool { return r.Name == f.s.Regions[region] })
	if at < 0 || rows[at].Counted != counted || rows[at].Expected != expected {
		f.t.Errorf("want %s with %d of %d among %+v", f.s.Regions[region], counted, expected, rows)
	}
}

// wantLogged demands that a machine has logged a problem exactly once, with these words.
func (f *fleet) wantLogged(machine int, code string, words ...string) {
	f.t.Helper()
	logged := slices.DeleteFunc(slices.Clone(f.Problems(machine)), func(p node.Problem) bool { return p.Code != code })
	if len(logged) != 1 {
		f.t.Fatalf("#%d should log %q once, and logged %v", machine, code, f.Problems(machine))
	}
	for _, word := range words {
		if !strings.Contains(logged[0].Message, word) {
			f.t.Errorf("#%d does not mention %q in %q", machine, word, logged[0].Message)
		}
	}
}

// shows reports whether a machine's status lists a problem.
func (f *fleet) shows(machine int, code string) bool {
	return slices.ContainsFunc(f.Status(machine).Problems, func(p node.Problem) bool { return p.Code == code })
}

// wantNoComplaints demands that the machines have logged nothing.
func (f *fleet) wantNoComplaints(machines []int) {
	f.t.Helper()
	for _, m := range machines {
		if logged := f.Problems(m); len(logged) > 0 {
			f.t.Fatalf("#%d is not at fault, but logged %v", m, logged)
		}
	}
}

// check has the checker go through the run so far. Every epoch after the warm-up that has ended is measured.
func (f *fleet) check() *check.Report {
	f.t.Helper()
	return f.checkBut("")
}

// checkBut is check for a run in which the test itself must judge one rule.
func (f *fleet) checkBut(excused check.Rule) *check.Report {
	f.t.Helper()
	return f.checkExcusing(func(v check.Violation) bool { return v.Rule == excused })
}

// checkExpecting is check for a known bug whose symptom is that one rule breaks.
func (f *fleet) checkExpecting(symptom check.Rule) {
	f.t.Helper()
	f.checkExcusing(func(v check.Violation) bool {
		if v.Rule == symptom {
			f.t.Error(v)
		}
		return v.Rule == symptom
	})
}

// checkExcusing is check for a run in which the test itself must judge each violation.
func (f *fleet) checkExcusing(excused func(check.Violation) bool) *check.Report {
	f.t.Helper()
	report := f.judge()
	report.Violations = slices.DeleteFunc(report.Violations, excused)
	failOn(f.t, report.Violations)
	if report.Answers == 0 {
		known.Errorf(f.t, "the checker saw no answers")
	}
	return report
}

// failOn reports the first few violations of each kind. Only lateness can be the symptom of a known bug.
func failOn(t testing.TB, violations []check.Violation) {
	t.Helper()
	const mostShown = 5
	late, wrong := 0, 0
	for _, v := range violations {
		if v.IsLateness() {
			if late++; late <= mostShown {
				t.Error(v)
			}
		} else if wrong++; wrong <= mostShown {
			known.Errorf(t, "%v", v)
		}
	}
}

// checkAfterSymptom looks for wrong answers in a known bug's run, which may have ended at its symptom before any check.
func (f *fleet) checkAfterSymptom() {
	if f.t.Failed() && !f.isChecked {
		failOn(f.t, slices.DeleteFunc(f.judge().Violations, check.Violation.IsLateness))
	}
}

// judge returns the checker's report on the run so far.
func (f *fleet) judge() *check.Report {
	f.s.Epochs, f.isChecked = max(f.At(f.Now()-f.Deadline(0))-f.s.Warmup+1, 1), true
	return f.Check()
}

// each runs a parallel subtest for each case.
func each[T any](t *testing.T, cases map[string]T, test func(t *testing.T, c T)) {
	t.Parallel()
	within(t, cases, test)
}

// within is each for a test that is parallel already.
func within[T any](t *testing.T, cases map[string]T, test func(t *testing.T, c T)) {
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, c)
		})
	}
}

var (
	ordinary = scenario.Options{}
	lossy    = scenario.Options{Day: scenario.Lossy}
	disks    = map[string]scenario.Disk{"same disk": scenario.SameDisk, "old disk": scenario.OldDisk, "empty disk": scenario.EmptyDisk}
)

func (f *fleet) latest(machine int) (a node.Answer) {
	f.With(machine, func(n *node.Node, now clock.Time) { a = n.Latest(now) })
	return a
}

// restart kills a process and starts another at once.
func (f *fleet) restart(machine int, disk scenario.Disk) {
	f.Kill(machine)
	f.Start(machine, disk)
}
