package check

import (
	"math"
	"time"

	"peerstat/internal/base/clock"
)

// held returns the answer that the process ends with, and since when it has had it.
func (e *epochCheck) held(process int) (last Answer, since time.Duration) {
	last.Status = NotConverged
	for _, a := range e.answers[process] {
		if a.At > e.deadline && a.At > e.deadline+e.slack(process, a.At) {
			break
		}
		if !e.same(last, a) {
			since = a.At
		}
		last = a
	}
	return last, since
}

// checkConvergence tests what the connected nodes end on, and measures their waits.
func (e *epochCheck) checkConvergence() {
	r := e.report
	r.Connected, r.Present = e.side.connected.size(), e.side.present.size()
	due := r.Measured && e.rec.End >= e.deadline
	// Full convergence is owed at up to 10% loss, and some answer at up to 30%.
	owedAnswer := due && e.s.Loss <= survivedLoss && e.side.share >= survivedShare
	r.Owed = owedAnswer && e.s.Loss <= promisedLoss
	rule := e.convergenceRule()

	ideal := e.readings.truthOf(e.side.present)
	holders := map[*verdict]int{}
	first, agreed := -1, true
	var firstAnswer Answer
	for i := range e.side.connected.all() {
		a, since := e.held(i)
		w := wait{region: e.s.RegionName(e.rec.Processes[i].Node), right: clock.Never, any: clock.Never}
		if a.Figures == nil {
			r.waits = append(r.waits, w)
			if owedAnswer {
				e.fail(rule, "%s has no answer by the deadline", e.name(i))
			}
			continue
		}
		v := e.verdicts[a.Figures]
		w.any = max(since-e.close, 0)
		switch {
		case v.members == nil:
		case v.omitted < 0:
			w.right = w.any
		case r.Owed:
			e.fail(rule, "%s ends on an answer of %d that omits %s", e.name(i), a.Figures.Counted, e.name(v.omitted))
		}
		r.waits = append(r.waits, w)
		if first < 0 {
			first, firstAnswer = i, a
		} else if !e.same(firstAnswer, a) {
			agreed = false
			if r.Owed {
				e.fail(rule, "%s ends on %d of %d (%016x), and %s on a different answer, %d of %d (%016x)",
					e.name(first), firstAnswer.Figures.Counted, firstAnswer.Expected, firstAnswer.Figures.Fingerprint,
					e.name(i), a.Figures.Counted, a.Expected, a.Figures.Fingerprint)
			}
		}
		holders[v]++
		if holders[v] == 1 {
			r.Off.note(a.Figures, ideal)
		}
		if r.Answer.Figures == nil || holders[v] > holders[e.verdicts[r.Answer.Figures]] {
			r.Answer = a
		}
	}
	if due && e.s.Loss <= promisedLoss {
		e.checkOtherSides()
	}
	r.Wait = summarise(r.waits)

	if r.Answer.Figures != nil {
		v := e.verdicts[r.Answer.Figures]
		r.Holders = holders[v]
		if most := e.mostExpected(); r.Owed && r.Answer.Expected > most {
			e.fail(Expectation, "the connected nodes expect %d, though only %d have not left", r.Answer.Expected, most)
		}
		if v.members != nil {
			ideal = e.readings.truthOf(v.members)
			if agreed {
				e.agreed[e.epoch] = ideal.counted
			}
			if agreed && r.Owed {
				e.noteDepartures(v.members)
			}
		}
	}
	r.Truth = ideal.figures()
}

// convergenceRule is the rule that a failure to converge breaks.
func (e *epochCheck) convergenceRule() Rule {
	if e.report.Owed && e.side.share >= promisedShare {
		return Convergence
	}
	return Resilience
}

// checkOtherSides requires some answer of the steady nodes that are cut off, or
// left in a minority by an outage: each side answers for itself.
func (e *epochCheck) checkOtherSides() {
	for i := range e.side.steady.all() {
		if e.side.connected.has(i) && e.side.share >= survivedShare || !e.hadJoined(i) || !e.cleanlyCut(i) {
			continue
		}
		if a, _ := e.held(i); a.Figures == nil {
			e.fail(Resilience, "%s, on a small side, has no answer by the deadline", e.name(i))
		}
	}
}

// cleanlyCut reports whether every fault on the process's links is a two-way cut,
// and no clock in the fleet is ever stepped. Otherwise a small side may have good reason for doubt.
func (e *epochCheck) cleanlyCut(process int) bool {
	node := e.rec.Processes[process].Node
	for _, f := range e.s.Links {
		touched := f.During.Overlaps(e.life()) && (e.s.In(f.From, node) || e.s.In(f.To, node))
		if touched && (f.Loss < 1 || f.OneWay) && (f.Loss > 0 || f.Delay > 0) {
			return false
		}
	}
	return len(e.steps) == 0
}

// Off is how far the answers that connected nodes end on are, at worst, from the
// truth for all nodes that were up at the close. It is for engines that are not
// exact; an exact engine is off only by the nodes that it rightly leaves out.
type Off struct {
	// Count and Total are shares of the true count and of a counter's true sum.
	Count, Total float64
	// P50 and P99 are errors of rank.
	P50, P99 float64
}

func (o *Off) note(f *Figures, t *truth) {
	o.Count = max(o.Count, math.Abs(float64(f.Counted-t.counted))/float64(max(t.counted, 1)))
	for name, c := range f.Counters {
		if want := t.counters[name]; want.Count > 0 && c.Sum != nil {
			got, _ := c.Sum.Float64()
			right, _ := want.Sum.Float64()
			o.Total = max(o.Total, math.Abs(got-right)/max(right, 1))
		}
	}
	for name, g := range f.Gauges {
		for _, q := range g.Quantiles {
			switch want := t.gauges[name]; {
			case len(want.sorted) == 0:
			case q.Q == 0.5:
				o.P50 = max(o.P50, want.rankError(q.Q, q.Value))
			case q.Q == 0.99:
				o.P99 = max(o.P99, want.rankError(q.Q, q.Value))
			}
		}
	}
}

func (o *Off) include(other Off) {
	*o = Off{max(o.Count, other.Count), max(o.Total, other.Total), max(o.P50, other.P50), max(o.P99, other.P99)}
}
