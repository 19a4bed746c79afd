package judge

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"net/http"
	"slices"
	"strings"

	"peerstat/lab/audit/record"
)

const (
	// healFor is how long after the last fault windows must be exact, and leavesWithin how long after a close its writes must be on other nodes.
	healFor, leavesWithin = 120 * record.Second, 5 * record.Second
	// settlesIn is how long a minute may take to settle on a calm day.
	settlesIn = 60 * record.Second
)

var troubles = []record.Action{record.Pause, record.Busy, record.Cut, record.Mute, record.Deafen, record.Loss}

// amount is the least and the most that a window may have of a counter's total, or of another metric's readings.
type amount struct {
	least, most big.Int
	values      []float64 // sorted
}

// cell names a metric in a region or in all, and one of its groups or the whole.
type cell struct {
	region, metric string
	grouped        bool
	labels         record.Labels
}

// settledWrite is a write that a window may have.
type settledWrite struct {
	*write
	// It is in an epoch from first to last. Sure ones were confirmed, and have a copy that survives.
	first, last int64
	sure        bool
}

// settledRead is a read of the settled view, and what its tests have found.
type settledRead struct {
	*record.Event
	by     *process
	healed bool
	report *Report
}

// stretch is the epochs from first to last, which must have the writes up to lastDue.
type stretch struct{ first, last, lastDue int64 }

// amounts are what a stretch may have.
type amounts map[cell]*amount

// checkSettled tests every read of the settled view.
func (j *judge) checkSettled() {
	var writes []settledWrite
	calm := micros(0)
	for _, f := range j.faults {
		calm = max(calm, f.to)
	}
	for _, p := range j.processes {
		if calm = max(calm, p.started); p.exited < j.Opens(j.origin+int64(j.Epochs)) {
			calm = max(calm, p.exited)
		}
		for _, w := range p.writes {
			if r := w.receipt; r == nil {
				writes = append(writes, settledWrite{w, j.EpochAt(w.At - slack), j.EpochAt(p.lastSeen + slack), false})
			} else if r.Counted {
				writes = append(writes, settledWrite{w, r.Epoch, r.Epoch, j.survives(p, r.Epoch)})
			}
		}
	}
	var reads []*settledRead
	alike := map[string][]*settledRead{}
	for _, p := range j.processes {
		for _, event := range p.settled {
			read := &settledRead{Event: event, by: p, healed: event.Sent >= calm+healFor, report: newReport()}
			reads, alike[read.Query] = append(reads, read), append(alike[read.Query], read)
		}
	}
	inParallel(slices.Collect(maps.Values(alike)), func(reads []*settledRead) {
		var known memo[stretch, amounts] // It has every value of a window, so it is kept for one query at a time.
		for _, read := range reads {
			j.checkSettledRead(read, writes, &known)
		}
	})
	for _, read := range reads {
		j.absorb(read.report)
	}
}

// survives reports whether a process's writes of an epoch are on a disk that comes back, or must have been on other nodes before it ended.
func (j *judge) survives(p *process, epoch int64) bool {
	lives, closes := j.byNode[p.node], j.Opens(epoch+1)
	later := lives[slices.Index(lives, p)+1:]
	if j.Opens(j.origin+int64(j.Epochs)) < lives[len(lives)-1].exited && !slices.ContainsFunc(later, func(next *process) bool { return next.otherDisk }) {
		return true
	}
	if p.termed {
		return !j.struck(p, p.signalled-leavesWithin, p.exited, troubles...)
	}
	return closes+leavesWithin < p.signalled && (!j.struck(p, closes-leavesWithin, closes+leavesWithin, troubles...) || !j.struck(p, p.signalled-healFor, p.signalled, troubles...))
}

func (j *judge) checkSettledRead(read *settledRead, writes []settledWrite, known *memo[stretch, amounts]) {
	p, healed := read.by, read.healed
	var reply struct {
		body
		Answers   []body
		Truncated string
	}
	err := json.Unmarshal([]byte(read.Text), &reply)
	test := func(promise Promise, ok bool, format string, args ...any) {
		read.report.test(promise, ok, j.EpochAt(read.Sent)-j.origin, func() string { return j.name(p) + ", " + read.Query + ": " + fmt.Sprintf(format, args...) })
	}
	served := err == nil && read.Code == http.StatusOK && reply.Truncated == ""
	if healed {
		test(Readable, served, "got %d: %.200s", read.Code, read.Text)
	}
	if reply.hasFigures() {
		reply.Answers = []body{reply.body}
	}
	_, parameters, _ := strings.Cut(read.Query, "?")
	q, covered := parseQuery(parameters), map[int64]bool{}
	for _, b := range reply.Answers {
		if b.Window == nil {
			test(NeverAbove, false, "has no window")
			continue
		}
		for epoch := b.Window.First; epoch <= b.Epoch; epoch++ {
			covered[epoch] = true
		}
		// No audit runs for long enough to age a node out, and none forgets one.
		test(Heals, b.Window.WrittenOff == 0, "has %d written off from epoch %d", b.Window.WrittenOff, b.Window.First-j.origin)
		if w := b.Window.WaitingFor; w != nil {
			test(Heals, !b.Final && b.Window.Owed > 0 && w.Count >= max(len(w.Nodes), 1), "waits for %+v, is owed %d, and is final (%v)", *w, b.Window.Owed, b.Final)
		}
		// Until an epoch's deadline, a window may lack its writes, but only if it says that it lacks nodes.
		lastDue := j.EpochAt(read.Sent - j.Span(2.5))
		if admits := b.Window.Owed > 0 || b.Window.Missing > 0; b.Final || !admits {
			lastDue = b.Epoch
		}
		in := stretch{b.Window.First, b.Epoch, lastDue}
		want := maps.Clone(known.get(in, func() amounts { return j.amounts(q, writes, in) }))
		got := b.cells("")
		for _, region := range b.Regions {
			maps.Copy(got, region.cells(region.Name))
		}
		for c := range got {
			want[c] = cmp.Or(want[c], new(amount))
		}
		for c, a := range want {
			m := cmp.Or(got[c], new(metric))
			n := m.amount(c.metric)
			test(NeverAbove, n.Cmp(&a.most) <= 0, "%+v from epoch %d is %v, of at most %v", c, b.Window.First-j.origin, n, &a.most)
			if healed || b.Final {
				test(Heals, n.Cmp(&a.least) >= 0, "%+v from epoch %d is %v, of at least %v; it is owed %d", c, b.Window.First-j.origin, n, &a.least, b.Window.Owed)
			}
			if len(a.values) > 0 && m.Count == len(a.values) {
				for _, got := range m.Quantiles {
					why := got.fault(a.values, true, false)
					test(Quantiles, why == "", "%+v at %v: %s", c, got.Q, why)
				}
			}
		}
	}
	if healed && served {
		unread := slices.IndexFunc(writes, func(w settledWrite) bool {
			return w.sure && !covered[w.first] && j.Opens(w.first)+2*settlesIn < read.Sent
		})
		test(Heals, unread < 0, "lacks a minute that has writes")
	}
}

func (j *judge) amounts(q query, writes []settledWrite, in stretch) amounts {
	all := amounts{}
	for _, w := range writes {
		if w.last < in.first || w.first > in.last {
			continue
		}
		for _, point := range j.Points(w.Event, q.selects) {
			cells := []cell{{metric: point.Name}}
			if len(q.by) > 0 {
				cells = append(cells, cell{metric: point.Name, grouped: true, labels: q.group(point.Labels)})
			}
			if q.byRegion {
				cells = append(cells, cell{metric: point.Name, region: j.RegionName(w.Node)})
			}
			n := new(big.Int).SetUint64(point.Amount + uint64(len(point.Values)))
			for _, c := range cells {
				a := cmp.Or(all[c], new(amount))
				all[c], a.values = a, append(a.values, point.Values...)
				if a.most.Add(&a.most, n); w.sure && w.last <= in.lastDue {
					a.least.Add(&a.least, n)
				}
			}
		}
	}
	for _, a := range all {
		slices.Sort(a.values)
	}
	return all
}

// cells returns an answer's metrics and their groups, or those of one of its regions.
func (b *body) cells(region string) map[cell]*metric {
	all := map[cell]*metric{}
	for name, m := range b.metrics() {
		all[cell{region: region, metric: name}] = m
		for _, g := range m.Groups {
			all[cell{region, name, true, g.Labels}] = g
		}
	}
	return all
}

// amount returns a counter's total, or the number of a distribution's readings. Those have names that end in _ms, or in that and a number.
func (m *metric) amount(name string) *big.Int {
	if strings.Contains(name, "_ms") {
		return big.NewInt(int64(m.Count))
	}
	return m.Sum.whole()
}
