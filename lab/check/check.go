package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/lab/scenario"
)

// Rule is something that Peerstat promises.
type Rule string

// The rules.
const (
	ExactlyOnce  Rule = "promise 1 (each counted value exactly once)"
	RankError    Rule = "promise 2 (rank error)"
	Convergence  Rule = "promise 3 (all connected nodes counted, one answer)"
	NoFigures    Rule = "promise 4 (not converged gives no figures)"
	SitOut       Rule = "promise 5 (a restarted node sits out)"
	Folding      Rule = "only light values fold, and within their bounds"
	HandOver     Rule = "a clean stop loses no confirmed reading"
	Resilience   Rule = "convergence with under 95% connected or over 10% loss"
	NearReading  Rule = "a quantile is within 1% of a counted reading"
	Expectation  Rule = "expected and status"
	Finality     Rule = "a final answer never changes"
	Replacement  Rule = "a replacement counts fewer only after a failure"
	Views        Rule = "windows and regions add up"
	Unattributed Rule = "the counted processes could not be worked out"
)

// Violation is one way in which one rule was broken in one epoch.
type Violation struct {
	Rule  Rule
	Epoch int64
	// Times is how often it was found. Example describes the first.
	Times   int
	Example string
}

func (v Violation) String() string {
	return fmt.Sprintf("epoch %d: %s: %s (%d in all)", v.Epoch, v.Rule, v.Example, v.Times)
}

// Run checks every answer in the record, or if its scenario tests settlement every window.
func Run(rec *Record) *Report {
	c := newChecker(rec)
	if rec.Scenario.Settlement != nil {
		return checkSettled(c)
	}
	epochs := map[int64]bool{}
	for e := range rec.Scenario.Last() + 1 {
		if rec.Scenario.Calendar().Close(e) <= rec.End {
			epochs[e] = true
		}
	}
	for e, places := range c.byEpoch {
		for _, at := range places {
			if a := rec.Processes[at.process].Answers[at.answer]; a.Status != NotConverged || a.Figures != nil {
				epochs[e] = true
				break
			}
		}
	}
	report := &Report{Notes: rec.Notes}
	for _, e := range slices.Sorted(maps.Keys(epochs)) {
		report.add(c.check(e))
	}
	report.finish(rec)
	return report
}

// Epoch checks one epoch of a run that may still be going on. Before the
// deadline, waits are to the answers held so far, and nothing is overdue.
func Epoch(rec *Record, epoch int64) *EpochReport { return newChecker(rec).check(epoch) }

// checker holds what all epochs share. Processes are known by their index in the record.
type checker struct {
	rec *Record
	s   *scenario.Scenario
	ids []ident.ID
	// namesakes lists, for each id that several processes had, those processes.
	namesakes map[ident.ID][]int
	// identities is the number of different ids.
	identities    int
	steps         map[int][]scenario.Event
	leaves, stops []scenario.Event
	// clones has the start of each process that ran beside an earlier one of the same name.
	clones  []time.Duration
	byEpoch map[int64][]place
	// agreed is how many nodes the connected side counted in each epoch checked so far.
	agreed map[int64]int
	// departures holds, for each node whose going the connected side agreed on, the first epoch that must not expect it.
	departures []int64
	// everCounted has the nodes that some answer of an epoch checked so far has counted.
	everCounted map[ident.ID]bool
	// joined has when each process first gave a converged answer that counts it, in the epochs checked so far.
	joined map[int]time.Duration
	// coversOf has the covers of each epoch checked so far.
	coversOf map[int64]map[Cover]set
}

// place is where an answer is in the record.
type place struct{ process, answer int32 }

func newChecker(rec *Record) *checker {
	c := &checker{
		rec: rec, s: rec.Scenario,
		namesakes: map[ident.ID][]int{}, steps: map[int][]scenario.Event{},
		byEpoch: map[int64][]place{}, agreed: map[int64]int{}, everCounted: map[ident.ID]bool{}, coversOf: map[int64]map[Cover]set{},
		joined: map[int]time.Duration{},
	}
	for i, p := range rec.Processes {
		id := ident.Of(c.s.RegionName(p.Node), c.s.Nodes[p.Node].Name)
		c.ids = append(c.ids, id)
		if slices.ContainsFunc(c.namesakes[id], func(j int) bool {
			return rec.Processes[j].Ended > p.Started && p.Ended > rec.Processes[j].Started
		}) {
			c.clones = append(c.clones, p.Started)
		}
		c.namesakes[id] = append(c.namesakes[id], i)
		for k, a := range p.Answers {
			c.byEpoch[a.Epoch] = append(c.byEpoch[a.Epoch], place{int32(i), int32(k)})
		}
	}
	c.identities = len(c.namesakes)
	maps.DeleteFunc(c.namesakes, func(_ ident.ID, all []int) bool { return len(all) == 1 })
	for _, e := range c.s.Events {
		switch e.Action {
		case scenario.StepClock:
			c.steps[e.Node] = append(c.steps[e.Node], e)
		case scenario.Leave:
			c.leaves = append(c.leaves, e)
		case scenario.Stop:
			c.stops = append(c.stops, e)
		}
	}
	return c
}

// name describes a process to a reader.
func (c *checker) name(process int) string {
	p := c.rec.Processes[process]
	return fmt.Sprintf("#%d (%s, started %.3fs)", p.Node, c.s.Nodes[p.Node].Name, p.Started.Seconds())
}

// epochCheck is the checking of one epoch.
type epochCheck struct {
	*checker
	epoch                 int64
	open, close, deadline time.Duration
	report                *EpochReport

	marks  []uint64
	byMark map[uint64]int
	// answers holds each process's answers for this epoch.
	answers  [][]Answer
	side     side
	readings *readings
	// series is nil if no metric has labels.
	series *seriesTruth
	// covers has the processes of each that has been looked for, with coverSearch.
	covers      map[Cover]set
	coverSearch *search
	verdicts    map[*Figures]*verdict
	// distinct lists the verdicts.
	distinct []*verdict
}

// verdict is what is known of one distinct set of figures.
type verdict struct {
	figures *Figures
	// members is nil if the counted processes could not be worked out.
	members set
	// omitted is a connected process that is not counted, or -1.
	omitted int
	// prompt says that every prompt process is counted.
	prompt bool
	// seen is when a connected process first held it.
	seen time.Duration
}

func (c *checker) newEpochCheck(epoch int64) *epochCheck {
	calendar := c.s.Calendar()
	e := &epochCheck{
		checker: c, epoch: epoch,
		open: calendar.Open(epoch), close: calendar.Close(epoch), deadline: calendar.Deadline(epoch),
		report:   &EpochReport{Epoch: epoch, Measured: c.s.Measured(epoch)},
		marks:    make([]uint64, len(c.ids)),
		byMark:   make(map[uint64]int, len(c.ids)),
		answers:  make([][]Answer, len(c.ids)),
		verdicts: map[*Figures]*verdict{},
		covers:   map[Cover]set{},
	}
	for i, p := range c.rec.Processes {
		e.marks[i] = c.ids[i].Mark(p.Boot, c.rec.Base+epoch)
		e.byMark[e.marks[i]] = i
	}
	for _, at := range c.byEpoch[epoch] {
		e.answers[at.process] = append(e.answers[at.process], c.rec.Processes[at.process].Answers[at.answer])
	}
	return e
}

func (c *checker) check(epoch int64) *EpochReport {
	e := c.newEpochCheck(epoch)
	e.report.Answers = len(c.byEpoch[epoch])
	e.side = e.findSide()
	e.readings = e.gatherReadings()
	e.coverSearch = e.newSearch()
	if c.s.Labelled != nil {
		e.series = e.gatherSeries()
	}
	e.judgeFigures()
	e.checkSequences()
	e.checkNewcomers()
	e.checkConvergence()
	e.checkReads()
	e.checkOutlines()
	e.checkReviews()
	e.checkHandOvers()
	e.measureDelays()
	e.report.Bytes = c.rec.bytes(epoch, epoch)
	return e.report
}

// fail records a broken rule.
func (e *epochCheck) fail(rule Rule, format string, args ...any) {
	for i := range e.report.Violations {
		if v := &e.report.Violations[i]; v.Rule == rule && e.report.formats[i] == format {
			v.Times++
			return
		}
	}
	e.report.formats = append(e.report.formats, format)
	e.report.Violations = append(e.report.Violations, Violation{rule, e.epoch, 1, fmt.Sprintf(format, args...)})
}

// judgeFigures checks each distinct set of figures once, working out each fingerprint's members once.
func (e *epochCheck) judgeFigures() {
	byText := map[string]*verdict{}
	var distinct []*verdict
	for _, answers := range e.answers {
		for _, a := range answers {
			if a.Figures == nil || e.verdicts[a.Figures] != nil {
				continue
			}
			text := fmt.Sprint(*a.Figures)
			if byText[text] == nil {
				byText[text] = &verdict{figures: a.Figures, omitted: -1, seen: clock.Never}
				distinct = append(distinct, byText[text])
			}
			e.verdicts[a.Figures] = byText[text]
		}
	}
	e.report.Distinct, e.distinct = len(distinct), distinct
	// The fullest come first: whom they lack is the search's best hint for the others.
	slices.SortStableFunc(distinct, func(a, b *verdict) int {
		return cmp.Or(cmp.Compare(b.figures.Counted, a.figures.Counted), cmp.Compare(a.figures.Fingerprint, b.figures.Fingerprint))
	})

	search := e.newSearch()
	var last *verdict
	var actual *truth
	for _, v := range distinct {
		f := v.figures
		alike := last != nil && last.figures.Fingerprint == f.Fingerprint && last.figures.Counted == f.Counted
		if alike {
			v.members, v.omitted, v.prompt = last.members, last.omitted, last.prompt
		} else {
			v.members = e.attribute(f, search)
		}
		if !alike && v.members != nil {
			v.omitted = e.side.connected.firstOutside(v.members)
			v.prompt = e.side.prompt.firstOutside(v.members) < 0
			e.checkMembers(v.members)
			actual = e.readings.truthOf(v.members)
		}
		last = v
		if v.members == nil {
			e.fail(Unattributed, "no set of processes was found for fingerprint %016x, counting %d", f.Fingerprint, f.Counted)
			continue
		}
		e.checkFigures(f, actual)
	}
}
