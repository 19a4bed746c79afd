package judge

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"peerstat/lab/audit/record"
)

// joinTakes is how long a new process may say that it has not joined.
const joinTakes = 2 * record.Second

// checkAnswers tests what must hold of every answer, under every fault.
func (j *judge) checkAnswers() {
	for _, a := range j.distinct {
		if b := &a.body; !b.hasFigures() {
			a.test(NoFigures, b.Status == "not converged" && b.Reason != "" && b.Counted == 0 && len(maps.Collect(b.metrics())) == 0,
				"status %q, reason %q, counted %d", b.Status, b.Reason, b.Counted)
		}
	}
	for _, p := range j.processes {
		for _, epoch := range slices.Sorted(maps.Keys(p.answers)) {
			for _, s := range p.answers[epoch] {
				for promise, why := range s.results {
					if why == "" {
						j.Tested[promise]++
					} else {
						j.testAnswer(promise, false, p, s, "%s", why)
					}
				}
				j.answers++
				if s.partly {
					j.unattributed++
				} else if s.histogramInDoubt {
					j.inDoubt++
				}
				j.checkReply(p, s)
			}
			j.checkSequence(p, epoch)
			j.checkStream(p, epoch)
		}
	}
}

func (j *judge) testAnswer(promise Promise, ok bool, p *process, s *sighting, format string, args ...any) {
	j.test(promise, ok, s.body.Epoch-j.origin, func() string {
		return fmt.Sprintf("%s, %s answer %s at close%+.3f s: ", j.name(p), s.Kind, s.Hash,
			(s.At-j.Opens(s.body.Epoch+1)).Seconds()) + fmt.Sprintf(format, args...)
	})
}

// checkReply tests that an answer suits the request and the moment.
func (j *judge) checkReply(p *process, s *sighting) {
	epoch, figures := s.body.Epoch, s.body.hasFigures()
	if s.Kind != record.Watched && s.Kind != record.Followed {
		code := map[bool]int{true: http.StatusOK, false: http.StatusServiceUnavailable}[figures || s.Kind == record.History]
		j.testAnswer(Serves, s.Code == code && (s.Epoch == 0 || s.Epoch == epoch), p, s,
			"HTTP %d, %q, when asked for epoch %d", s.Code, s.body.Status, s.Epoch)
	}
	if s.Kind == record.Newest {
		j.checkNewest(p, s)
	}
	if !figures {
		return
	}
	if s.Kind == record.Newest {
		j.testAnswer(Fresh, s.Sent <= j.Opens(epoch+3)+slack && s.At >= j.Opens(epoch+1)-slack, p, s, "served as the newest")
	}
	if deadline := j.Deadline(epoch); !j.struck(p, j.Opens(epoch), s.At, record.Clock) {
		early, overdue := s.Final && s.At < deadline-slack, !s.Final && s.Sent > deadline+slack
		if w := s.body.Window; w != nil && w.Missing > 0 {
			// It may yet gain an epoch, and surely may if the process has given that epoch's answer.
			early, overdue = early || s.Final && p.gaveFigures(w.First, epoch, s.Sent) > w.Epochs-w.Missing, false
		}
		j.testAnswer(Finality, !early && !overdue, p, s, "final is %v", s.Final)
	}
}

// gaveFigures returns for how many epochs from first to last the process had given figures before a moment.
func (p *process) gaveFigures(first, last int64, before micros) (epochs int) {
	for epoch := first; epoch <= last; epoch++ {
		if slices.ContainsFunc(p.answers[epoch], func(held *sighting) bool {
			return held.At < before && held.body.hasFigures() && held.body.Window == nil
		}) {
			epochs++
		}
	}
	return epochs
}

// checkNewest tests that the reply passes over no recent epoch for which the process had given figures.
func (j *judge) checkNewest(p *process, s *sighting) {
	if j.struck(p, s.Sent-j.Span(3), s.At, record.Clock) {
		return
	}
	for epoch := j.EpochAt(s.At+slack) - 2; epoch < j.EpochAt(s.Sent); epoch++ {
		if p.gaveFigures(epoch, epoch, s.Sent) > 0 {
			j.testAnswer(Fresh, s.body.hasFigures() && s.body.Epoch >= epoch, p, s, "passes over epoch %d", epoch-j.origin)
		}
	}
}

// testerOf returns a test of something that the process did at a moment.
func (j *judge) testerOf(p *process) func(promise Promise, ok bool, at micros, format string, args ...any) {
	return func(promise Promise, ok bool, at micros, format string, args ...any) {
		j.test(promise, ok, j.EpochAt(at)-j.origin, func() string {
			return fmt.Sprintf("%s at %.3f: ", j.name(p), j.elapsed(at)) + fmt.Sprintf(format, args...)
		})
	}
}

// checkProcess tests a process's receipts, its end, and that it served until then.
func (j *judge) checkProcess(p *process) {
	j.checkReceipts(p)
	j.checkBusyReplies(p)
	test := j.testerOf(p)
	for _, f := range p.failures {
		excuse := f.At > p.signalled || j.struck(p, f.At-j.Span(0.5), f.At, record.Pause, record.Busy, record.Kill)
		test(Serves, excuse, f.At, "%s", f.Text)
	}
	if p.exited != never {
		test(Serves, p.signalled <= p.exited || j.struck(p, p.exited, p.exited, record.Kill), p.exited, "exited unasked with status %d", p.exitCode)
	}
	if p.termed {
		test(Stops, p.exited-p.signalled <= j.stopMayTake(p) && p.exitCode == 0, p.signalled,
			"exited %.2f s after SIGTERM with status %d", (p.exited - p.signalled).Seconds(), p.exitCode)
	}
	for _, s := range p.samples {
		if s.Usage.Largest > 0 {
			test(Datagrams, s.Usage.Largest <= 1232, s.At, "sent a datagram of %d bytes", s.Usage.Largest)
		}
	}
}

// checkReceipts tests that each write's receipt names a possible epoch, and says rightly whether it counts.
func (j *judge) checkReceipts(p *process) {
	test := j.testerOf(p)
	for _, w := range p.writes {
		r := w.receipt
		if r == nil {
			continue
		}
		first, last := j.EpochAt(w.At-slack), j.EpochAt(r.At+slack)
		wrongClock := j.struck(p, w.At-j.Span(3), r.At, record.Clock)
		// A wrong clock's receipt may name any epoch, even one in which the node is connected.
		owed := j.standingsIn(r.Epoch)[p] == connected && !j.struck(p, w.At, r.At, record.Clock)
		owed = owed && r.At > p.up+joinTakes
		barred := !wrongClock && p.started >= j.Opens(r.Epoch) || j.wrongClock(p.node, w.At, w.At) && j.wrongClock(p.node, r.At, r.At)
		var ok bool
		switch r.Code {
		case http.StatusOK:
			ok = (w.Epoch == 0 || w.Epoch == r.Epoch) && (wrongClock || first <= r.Epoch && r.Epoch <= last) &&
				(r.Counted || !owed) && (!r.Counted || !barred)
		case http.StatusConflict:
			ok = w.Epoch != 0 && (wrongClock || first != w.Epoch || last != w.Epoch)
		}
		test(Receipts, ok || r.Code == http.StatusServiceUnavailable && r.At > p.signalled, w.At,
			"a write naming epoch %d got HTTP %d, epoch %d, counted %v: %q", w.Epoch, r.Code, r.Epoch, r.Counted, r.Text)
	}
}

// checkBusyReplies tests that a read gets HTTP 429 only while a large one is being served.
func (j *judge) checkBusyReplies(p *process) {
	test := j.testerOf(p)
	for _, read := range p.reads { // a ceiling on reads at once is no excuse for a lone one
		fillsCeiling := func(e *record.Event) bool {
			large := e.Kind == record.Breakdown || e.Kind == record.Queried || e.Kind == record.Itemized || e.Kind == record.Listed || e.Kind == record.Missing || e.Kind == record.Settled
			served := e.Code == http.StatusOK || e.Code == http.StatusServiceUnavailable || slices.Contains(p.outOfTime, e)
			return large && served && e.Sent < read.At && read.At < e.At+slack
		}
		// A breakdown that was still being served when the process was killed is recorded only as a failure.
		cutShort := func(e *record.Event) bool {
			return strings.Contains(e.Query, "by=") && e.Sent < read.At && read.At < e.At && e.At > p.signalled
		}
		if read.Code == http.StatusTooManyRequests {
			test(Serves, slices.ContainsFunc(p.reads, fillsCeiling) || slices.ContainsFunc(p.failures, cutShort), read.At, "a %s read got HTTP 429 while no large one was being served", read.Kind)
		}
	}
}

// checkKeys tests that a finished rotation left every node with one key, and not the first.
func (j *judge) checkKeys() {
	steps := slices.DeleteFunc(slices.Clone(j.Steps), func(s record.Step) bool { return s.Do != record.Rekey })
	first := j.processes[0].samples
	if len(steps) < 3 || len(first) == 0 {
		return
	}
	for _, all := range j.byNode {
		if p := all[len(all)-1]; len(p.samples) > 0 {
			keys := p.samples[len(p.samples)-1].Usage.Keys
			j.test(Rotation, len(keys) == 1 && !slices.Equal(keys, first[0].Usage.Keys), int64(j.Epochs), func() string {
				return fmt.Sprintf("%s ends with keys %v", j.name(p), keys)
			})
		}
	}
}
