// Package judge tests a record against what Peerstat's documents promise.
//
// It works out from each answer's counters which processes the answer counts, recomputes every
// figure from their writes, and derives from the recorded faults who had to be counted.
package judge

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"

	"peerstat/lab/audit/record"
)

type micros = record.Micros

const (
	never = micros(math.MaxInt64)
	// slack is how far a node's idea of a close or deadline may be from the driver's. The
	// documents tolerate clocks that are 250 ms apart.
	slack = record.Second * 3 / 10
)

// process is the life of one agent process.
type process struct {
	node              int
	started, up       micros
	signalled, exited micros // never, if not recorded
	lastSeen          micros
	termed, left      bool            // one that left counts as termed at its last close
	otherDisk         bool            // than its predecessor's
	settled           []*record.Event // its reads of the settled view
	exitCode          int
	writes, exports   []*write
	counted           map[int64][]*write // the writes whose receipt says so, by its epoch
	unanswered        []*write
	posted            *write                // the newest of either
	answers           map[int64][]*sighting // by epoch, in order of arrival
	lastStreamed      *record.Event
	samples, failures []*record.Event
	reports, listings []*record.Event // of its meter; of the missing nodes
	histories, reads  []*record.Event // reads are all requests for answers, histories among them
	outOfTime         []*record.Event // the reads whose patterns ran for as long as they may
}

// write is a write, with its receipt if one came.
type write struct {
	*record.Event
	receipt *record.Event
}

// sighting is an answer as one client got it.
type sighting struct {
	*record.Event
	*answer
}

type fault struct {
	record.Fault
	from, to micros
	timed    bool // by the driver; other faults' times only enclose them
}

type judge struct {
	*record.Plan
	*Report
	origin             int64
	size               int
	byNode             [][]*process
	processes, readers []*process
	distinct           []*answer
	faults             []fault
	faultsOf           [][]int // by node
	standings          map[int64]map[*process]standing
	expectations       map[int64]expectation
	losses             map[int64]map[*process]loss
	agreed             map[int64]*sighting // the final answer of most connected nodes
	split              map[int64]bool      // the epochs that broke promise 3
	carried            map[*process]bool   // the stops that a majority's final answer holds
	countables         memo[int64, int]
	puzzles            memo[int64, *puzzle]
	verdicts           memo[claim, *answer]
	mu                 sync.Mutex // of covers, while rolls are read
	covers             map[epochSet[string]]*cover
}

// Check tests the events of a run. Faults are those that the record does not hold itself.
func Check(events []record.Event, faults []record.Fault) (*Report, error) {
	j := &judge{Report: newReport(), agreed: map[int64]*sighting{}, covers: map[epochSet[string]]*cover{}}
	j.split, j.carried = map[int64]bool{}, map[*process]bool{}
	if err := j.load(events, faults); err != nil {
		return nil, err
	}
	j.findStandings()
	j.findLosses()
	withFigures := slices.DeleteFunc(slices.Clone(j.distinct), func(a *answer) bool { return !a.body.hasFigures() })
	j.learnCovers(withFigures)
	for epoch := j.origin + int64(j.Warmup); epoch < j.origin+int64(j.Epochs); epoch++ {
		j.checkEpoch(epoch)
	}
	j.expectations = map[int64]expectation{}
	for epoch := range j.standings {
		j.expectations[epoch] = j.expected(epoch)
	}
	inParallel(withFigures, j.examine)
	j.checkAnswers()
	for _, p := range j.processes {
		j.checkProcess(p)
		j.checkExports(p)
		j.checkHistories(p)
		j.checkListings(p)
	}
	for _, node := range j.Meters {
		j.checkMeter(node)
	}
	j.checkKeys()
	j.checkSettled()
	return j.Report, nil
}

func (j *judge) load(events []record.Event, faults []record.Fault) error {
	answers := map[string]*answer{}
	listed := len(faults)
	lives := map[int][]*record.Event{} // by node
	for i := range events {
		switch e := &events[i]; e.Kind {
		case record.Run:
			if j.Plan != nil && e.Epoch != j.origin {
				return errors.New("the record mixes runs with different origins")
			}
			j.Plan, j.origin, j.size = e.Plan, e.Epoch, e.Plan.Size()
		case record.Trouble:
			faults = append(slices.Clip(faults), *e.Fault)
		case record.Body:
			if answers[e.Hash] != nil {
				continue
			}
			answers[e.Hash] = &answer{query: parseQuery(e.Query), results: map[Promise]string{}}
			if err := json.Unmarshal([]byte(e.Text), &answers[e.Hash].body); err != nil {
				return fmt.Errorf("answer %s: %w", e.Hash, err)
			}
		default:
			lives[e.Node] = append(lives[e.Node], e)
		}
	}
	if j.Plan == nil {
		return errors.New("no run is recorded there")
	}
	j.faultsOf = make([][]int, j.size)
	for i, f := range faults {
		for node := f.Nodes[0]; node <= min(f.Nodes[1], j.size-1); node += max(f.Nodes[2], 1) {
			j.faultsOf[node] = append(j.faultsOf[node], i)
		}
		j.faults = append(j.faults, fault{f, micros(f.From * 1e6), micros(f.To * 1e6), i >= listed})
	}
	j.byNode = make([][]*process, j.size)
	for node := range j.byNode {
		if lives[node] == nil {
			return fmt.Errorf("the record lacks node %d", node)
		}
		slices.SortStableFunc(lives[node], func(a, b *record.Event) int { return cmp.Compare(a.At, b.At) })
		for _, e := range lives[node] {
			if err := j.add(e, answers); err != nil {
				return err
			}
		}
	}
	for _, p := range j.processes {
		p.indexWrites()
	}
	return nil
}

func (p *process) indexWrites() {
	p.counted = map[int64][]*write{}
	for _, w := range p.writes {
		if r := w.receipt; r == nil {
			p.unanswered = append(p.unanswered, w)
		} else if r.Counted {
			p.counted[r.Epoch] = append(p.counted[r.Epoch], w)
		}
	}
}

func (j *judge) add(e *record.Event, answers map[string]*answer) error {
	if e.Kind == record.Start {
		p := &process{node: e.Node, started: e.Process, up: never, signalled: never, exited: never, answers: map[int64][]*sighting{}}
		p.otherDisk = e.Text == "old" || e.Text == "empty"
		j.byNode[e.Node], j.processes = append(j.byNode[e.Node], p), append(j.processes, p)
		if j.Reader(e.Node) {
			j.readers = append(j.readers, p)
		}
	}
	index := slices.IndexFunc(j.byNode[e.Node], func(p *process) bool { return p.started == e.Process })
	if index < 0 || e.Hash != "" && answers[e.Hash] == nil {
		return fmt.Errorf("the record lacks the process or the answer of %+v", *e)
	}
	p := j.byNode[e.Node][index]
	p.lastSeen = e.At
	switch e.Kind {
	case record.Up:
		p.up = e.At
	case record.Signal:
		if p.signalled == never {
			p.signalled, p.termed = e.At, e.Text != string(record.Kill)
			if e.Text == string(record.Leave) {
				p.signalled, p.left = j.Opens(j.EpochAt(e.At)+1)-record.Second/100, true
			}
		}
	case record.Exit:
		p.exited, p.exitCode = e.At, e.Code
	case record.Write:
		p.posted = &write{Event: e}
		p.writes = append(p.writes, p.posted)
	case record.Export:
		p.posted = &write{Event: e}
		p.exports = append(p.exports, p.posted)
	case record.Receipt:
		p.posted.receipt = e // a process has one write in flight
	case record.Sample:
		p.samples = append(p.samples, e)
	case record.Metered:
		p.reports = append(p.reports, e)
	case record.Missing:
		p.listings, p.reads = append(p.listings, e), append(p.reads, e)
	case record.Listed:
		p.histories, p.reads = append(p.histories, e), append(p.reads, e)
	case record.Settled:
		p.settled, p.reads = append(p.settled, e), append(p.reads, e)
	case record.Failed:
		p.failures = append(p.failures, e)
	case record.Watched, record.Newest, record.Numbered, record.Breakdown, record.History, record.Followed, record.Queried, record.Itemized:
		p.reads = append(p.reads, e)
		a := answers[e.Hash]
		if j.ranOutOfTime(p, e, a) {
			p.outOfTime = append(p.outOfTime, e)
			break
		}
		if e.Code == http.StatusTooManyRequests {
			break
		}
		if a.asker == nil {
			a.asker, j.distinct = p, append(j.distinct, a)
		}
		p.answers[a.body.Epoch] = append(p.answers[a.body.Epoch], &sighting{e, a})
		if e.Kind == record.Watched {
			p.lastStreamed = e
		}
	}
	return nil
}

// patternsMayRun is how long a query's matchers may take before it gets 400.
const patternsMayRun = 2 * record.Second

// ranOutOfTime reports whether a query was refused because its process was starved while it was matching.
func (j *judge) ranOutOfTime(p *process, read *record.Event, a *answer) bool {
	slow := read.At-read.Sent >= patternsMayRun && j.struck(p, read.Sent, read.At, record.Busy)
	return read.Code == http.StatusBadRequest && strings.Contains(a.body.Error, "match takes over") && slow
}

// name tells a process in a message, with its start in epochs since the origin.
func (j *judge) name(p *process) string {
	return fmt.Sprintf("%s/%s (started %.2f)", j.RegionName(p.node), record.NodeName(p.node), j.elapsed(p.started))
}

func (j *judge) elapsed(t micros) float64 { return float64(t-j.Opens(j.origin)) / float64(j.Span(1)) }

func (j *judge) plain(epoch int64) bool { return j.Plain(epoch - j.origin) }
