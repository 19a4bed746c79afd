package judge

import (
	"fmt"
	"maps"
	"net/http"
	"slices"

	"peerstat/lab/audit/record"
)

// checkAnswers tests what must hold of every answer, under every fault.
func (j *judge) checkAnswers() {
	restarts := map[int64]bool{}
	for _, all := range j.byNode {
		for _, p := range all[1:] {
			restarts[j.EpochAt(p.started)], restarts[j.EpochAt(p.started)-1] = true, true
		}
	}
	prints := fingerprints{bySet: map[string]string{}, byPrint: map[string]string{}, sets: map[*answer]string{}}
	for _, p := range j.processes {
		for _, epoch := range slices.Sorted(maps.Keys(p.answers)) {
			clocks := slices.ContainsFunc(j.faults, func(f fault) bool { return j.wrongClock(f.Nodes[0], j.Opens(epoch), j.Opens(epoch+1)) })
			for _, s := range p.answers[epoch] {
				j.examine(s.answer)
				applies := map[Promise]bool{
					NoFigures: !s.body.hasFigures(), Status: s.body.hasFigures(),
					Expected:    s.body.hasFigures() && epoch >= j.origin+record.Warmup,
					ExactlyOnce: s.attributed, Figures: s.attributed, Quantiles: s.attributed, RightEpoch: s.attributed,
					Restarts: s.attributed && restarts[epoch], Regions: s.attributed && s.body.Regions != nil,
					WrongClocks: s.attributed && clocks, Shortfalls: s.attributed && s.unnamed == 0 && epoch >= j.origin+record.Warmup,
				}
				for promise, tested := range applies {
					if why := s.broken[promise]; tested || why != "" {
						j.testAnswer(promise, why == "", p, s, "%s", why)
					}
				}
				if s.attributed && s.unnamed == 0 {
					j.testAnswer(Fingerprints, prints.agree(s.answer), p, s, "%s does not match its set of processes", s.body.Fingerprint)
				} else if s.body.hasFigures() && !s.attributed && len(s.broken) == 0 {
					j.unattributed++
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

// fingerprints remembers which fingerprint stands for which set of processes and epoch.
type fingerprints struct {
	bySet, byPrint map[string]string
	sets           map[*answer]string
}

func (f fingerprints) agree(a *answer) bool {
	if f.sets[a] == "" {
		var nodes []int // within an epoch a node stands for one process
		for p := range a.members {
			nodes = append(nodes, p.node)
		}
		slices.Sort(nodes)
		f.sets[a] = fmt.Sprint(a.body.Epoch, nodes)
	}
	set, fingerprint := f.sets[a], a.body.Fingerprint
	if f.bySet[set] == "" && f.byPrint[fingerprint] == "" {
		f.bySet[set], f.byPrint[fingerprint] = fingerprint, set
	}
	return f.bySet[set] == fingerprint && f.byPrint[fingerprint] == set
}

// checkReply tests that an answer suits the request and the moment.
func (j *judge) checkReply(p *process, s *sighting) {
	epoch, figures := s.body.Epoch, s.body.hasFigures()
	if s.Kind != record.Watched {
		code := map[bool]int{true: http.StatusOK, false: http.StatusServiceUnavailable}[figures]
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
		j.testAnswer(Finality, !early && !overdue, p, s, "final is %v", s.Final)
	}
}

// checkNewest tests that the reply passes over no recent epoch for which the process had given figures.
func (j *judge) checkNewest(p *process, s *sighting) {
	if j.struck(p, s.Sent-j.Span(3), s.At, record.Clock) {
		return
	}
	for epoch := j.EpochAt(s.At+slack) - 2; epoch < j.EpochAt(s.Sent); epoch++ {
		if slices.ContainsFunc(p.answers[epoch], func(held *sighting) bool { return held.At < s.Sent && held.body.hasFigures() }) {
			j.testAnswer(Fresh, s.body.hasFigures() && s.body.Epoch >= epoch, p, s, "passes over epoch %d", epoch-j.origin)
		}
	}
}

// checkProcess tests a process's receipts, its end, and that it served until then.
func (j *judge) checkProcess(p *process) {
	test := func(promise Promise, ok bool, at micros, format string, args ...any) {
		j.test(promise, ok, j.EpochAt(at)-j.origin, func() string {
			return fmt.Sprintf("%s at %.3f: ", j.name(p), j.elapsed(at)) + fmt.Sprintf(format, args...)
		})
	}
	for _, w := range p.writes {
		r := w.receipt
		if r == nil {
			continue
		}
		first, last := j.EpochAt(w.At-slack), j.EpochAt(r.At+slack)
		wrongClock := j.struck(p, w.At-j.Span(3), r.At, record.Clock)
		// A wrong clock's receipt may name any epoch, even one in which the node is connected.
		owed := j.standingsIn(r.Epoch)[p] == connected && !j.struck(p, w.At, r.At, record.Clock)
		barred := !wrongClock && p.started >= j.Opens(r.Epoch) || j.wrongClock(p.node, w.At, w.At) && j.wrongClock(p.node, r.At, r.At)
		var ok bool
		switch r.Code {
		case http.StatusOK:
			ok = (w.Epoch == 0 || w.Epoch == r.Epoch) && (wrongClock || first <= r.Epoch && r.Epoch <= last) &&
				(r.Counted || !owed) && (!r.Counted || !barred)
		case http.StatusConflict:
			ok = w.Epoch != 0 && (wrongClock || first != w.Epoch || last != w.Epoch)
		}
		test(Receipts, ok || r.Code != http.StatusOK && r.At > p.signalled, w.At,
			"a write naming epoch %d got HTTP %d, epoch %d, counted %v", w.Epoch, r.Code, r.Epoch, r.Counted)
	}
	for _, f := range p.failures {
		excuse := f.At > p.signalled || j.struck(p, f.At-j.Span(0.5), f.At, record.Pause, record.Kill)
		test(Serves, excuse, f.At, "%s", f.Text)
	}
	if p.exited != never {
		test(Serves, p.signalled <= p.exited || j.struck(p, p.exited, p.exited, record.Kill), p.exited, "exited unasked with status %d", p.exitCode)
	}
	if p.termed {
		test(Stops, p.exited-p.signalled <= 3*record.Second && p.exitCode == 0, p.signalled,
			"exited %.2f s after SIGTERM with status %d", (p.exited - p.signalled).Seconds(), p.exitCode)
	}
	for _, s := range p.samples {
		if s.Usage.Largest > 0 {
			test(Datagrams, s.Usage.Largest <= 1232, s.At, "sent a datagram of %d bytes", s.Usage.Largest)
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
