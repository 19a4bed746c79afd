package alert

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"peerstat/internal/agent"
	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/serve/alert/state"
)

const (
	// noteBytes is the room of all the notes in a total together. Every node gets them in every epoch.
	noteBytes = 2 * summary.MaxNote
	// memory is how long a resolved alert stays in the note, and a pending one outlasts a lack of answers. It is at least memoryEpochs.
	memory       = 5 * time.Minute
	memoryEpochs = 10
	// doubtFor is how long an alert goes on firing while what raised it may be out of sight.
	doubtFor = time.Hour
	// retryFor is how long a resolved alert is kept for a receiver that is out of reach.
	retryFor = 24 * time.Hour
	// After so many failures in a row a sender gives way to others, for handicapFor.
	maxFailures = 3
	handicapFor = 10 * time.Minute
	// restartEpochs is for how many answers in a row most nodes may be starting before rules are evaluated without them.
	restartEpochs = 3
	// A note has so many errors, of so many characters.
	maxErrors, maxErrorLength = 3, 200
)

// sender is one node's part in alerting. One goroutine calls all its methods.
type sender struct {
	Host
	calendar
	config *Config
	entry  entry
	// handicapUntil and seen are epochs. Seen is that of the last answer, which had a majority unless inMinority.
	handicapUntil, seen int64
	inMinority          bool
	// cutAt is the last epoch in which it was in a minority.
	cutAt int64
	// idleSince is the first of the answers in a row that are mostly idle, or 0.
	idleSince int64

	// alerts is nil unless the node is a sender, or was one and has yet to hand over.
	alerts   *state.State
	place    int
	knewMore bool
	room     int
	// unshared are alerts that the next state must have, because only this node may know of them.
	// Saved are the last such that went to the disk, through toSave.
	unshared, saved map[state.Key]*state.Alert
	toSave          chan []byte
	// evaluated has the last epoch of each rule that worked, and broken the errors of the others.
	evaluated map[*rule]int64
	broken    []string

	outboxes   map[uint32]*outbox
	deliveries chan delivery
}

// outbox is how things stand with one receiver.
type outbox struct {
	busy     bool
	failures int
	err      error
	// outdated has the labels of the alerts that changed while a request told of them. It may have arrived after another sender's news.
	outdated map[uint64]bool
}

// delivery is a request that was made in an epoch, and why the receiver has not taken it.
type delivery struct {
	*request
	to    receiver
	epoch int64
	err   error
}

func newSender(h Host) *sender {
	return &sender{
		Host: h, calendar: calendar{clock.Epochs{Length: h.Epoch}}, config: &Config{}, entry: newEntry(),
		toSave: make(chan []byte, 1), outboxes: map[uint32]*outbox{}, deliveries: make(chan delivery),
	}
}

func (s *sender) hasWork() bool { return s.config.lot != 0 }

func (s *sender) use(c *Config) {
	if c.lot == s.config.lot {
		return
	}
	if !s.hasWork() {
		s.restoreUnshared()
	}
	s.config, s.entry.overlooked, s.evaluated = c, 0, map[*rule]int64{}
	maps.DeleteFunc(s.outboxes, func(id uint32, _ *outbox) bool {
		return !slices.ContainsFunc(c.receivers, func(r receiver) bool { return r.id == id })
	})
	if !s.hasWork() {
		s.Node.Resolve("alert_configs_differ")
		s.Node.Resolve("alerts_too_many")
		s.standDown()
	}
	s.publish()
}

// step acts on the newest answer, if that is new. Without one it sends nothing, since others may know better by now.
func (s *sender) step(ctx context.Context) {
	a := s.Node.Latest()
	if a.Total == nil || a.Epoch == s.seen {
		return
	}
	// A restart of most nodes would look like a fall in traffic. It is waited out, unless they go on restarting.
	if !isMostlyIdle(a) {
		s.idleSince = 0
	} else if s.idleSince = min(cmp.Or(s.idleSince, a.Epoch), a.Epoch); a.Epoch < s.idleSince+restartEpochs {
		return
	}
	// A node that was paused or starved often answers once for itself alone, and is not cut off.
	wasInMinority := s.inMinority
	s.seen, s.inMinority = a.Epoch, !hasMajority(a)
	if s.inMinority {
		s.cutAt = a.Epoch
	}
	if s.inMinority && !wasInMinority {
		return
	}
	var crowded bool
	s.place, crowded = s.entry.draw(s.config.lot, a.Total)
	s.report(crowded, "alert_configs_differ", "the fleet's agents have over %d different sets of rules and receivers, and this one's finds no room, "+
		"so its alerts may be sent many times, or in a fleet of over %d nodes not at all. Give more agents the same flags and files", summary.MaxLots, volunteers)
	defer s.publish()
	defer s.saveUnshared(a.Expected)
	if !s.catchUp(a) {
		s.standDown()
		return
	}
	s.forget(a.Epoch)
	s.evaluate(ctx, a)
	s.send(ctx)
}

// isMostlyIdle reports whether most of an answer's nodes have just started, and so have no figures in it.
func isMostlyIdle(a agent.Answer) bool { return a.Total.Idle > a.Total.Counted }

// catchUp takes what the side's senders have said, and reports whether the node has to evaluate.
func (s *sender) catchUp(a agent.Answer) bool {
	drawn := s.place < summary.Winners
	if !drawn && s.alerts == nil && len(s.unshared) == 0 {
		return false
	}
	lot, _ := a.Total.Lots.Find(s.config.lot)
	shared := state.Read(lot)
	// A state from the future is that of a clock which has been set back since.
	if s.alerts == nil || shared.Epoch-s.alerts.Epoch > s.memory() || s.alerts.Epoch > a.Epoch {
		maps.Copy(s.unshared, unsharedIn(s.alerts, a.Expected))
		s.alerts, s.evaluated = s.inherit(s.answersUpTo(a)), map[*rule]int64{}
	}
	// Only those who evaluate a rule know whether it has held without a break.
	maps.DeleteFunc(s.alerts.Open, func(_ state.Key, pending *state.Alert) bool {
		return !pending.Firing() && slices.ContainsFunc(s.config.namesakes[pending.Rule], s.leavesToOthers)
	})
	s.knewMore, s.room = s.alerts.Merge(shared), min(summary.MaxNote, noteBytes/max(len(a.Total.Lots.All()), 1))
	// One that has lost its place stays until the note has all that it knows. A full note never has, and while
	// a receiver is down the places go round the fleet, so those who gave theirs up would all stay.
	return drawn || s.knewMore && (!shared.Truncated || !s.entry.handicap)
}

func (s *sender) memory() int64 { return max(s.epochs(memory), memoryEpochs) }

// forget moves the state on to an epoch.
func (s *sender) forget(epoch int64) {
	maps.DeleteFunc(s.alerts.Open, func(_ state.Key, a *state.Alert) bool { return !a.Firing() && epoch-s.alerts.Epoch > s.memory() })
	maps.DeleteFunc(s.alerts.Ended, func(key state.Key, a *state.Alert) bool {
		untold := !s.alerts.Open[key].Firing() && slices.ContainsFunc(s.config.receivers, func(r receiver) bool { return a.Told[r.id] < a.Due })
		return epoch-a.Resolved > s.memory() && (!untold || epoch-a.Resolved > s.epochs(retryFor))
	})
	s.alerts.Epoch = epoch
}

func (s *sender) evaluate(ctx context.Context, a agent.Answer) {
	past := s.answersUpTo(a)
	side := state.Side{
		Lot: s.config.lot, Nodes: a.Total.Counted + a.Total.Idle, Expected: a.Expected, Missing: a.Expected - a.Total.Counted, Cut: a.Total.Cut(),
		Lost: past.losses(), Sight: past.sight, Memory: s.memory(), DoubtFor: s.epochs(doubtFor),
	}
	s.hearOthers(past)
	s.settleInherited(past, side)
	s.broken = nil
	isDue := func(r *rule) bool { return s.evaluated[r]/s.every(r) != a.Epoch/s.every(r) }
	for _, first := range s.config.alerts {
		rules := s.config.namesakes[first.id]
		if first != rules[0] || !slices.ContainsFunc(rules, isDue) {
			continue
		}
		outcomes := make([]state.Outcome, len(rules))
		for i, r := range rules {
			if s.leavesToOthers(r) {
				outcomes[i].Failed = true
				continue
			}
			o, err := newEvaluation(s).outcomeOf(ctx, r, a.Status == node.Converged)
			if err != nil {
				outcomes[i].Failed, s.broken = true, append(s.broken, fmt.Sprintf("rule %s: %v", r.Alert, err))
				continue
			}
			o.Blind = o.Blind || isMostlyIdle(a)
			outcomes[i], s.evaluated[r] = o, a.Epoch
		}
		s.alerts.Apply(first.id, side, outcomes...)
	}
}

// leavesToOthers reports whether other senders may have better answers for a rule. None has if this one is the first by a worse ticket.
func (s *sender) leavesToOthers(r *rule) bool {
	return s.readsOwnCut(r) && (s.place > 0 || s.entry.drewBest)
}

// readsOwnCut reports whether a rule would give the majority a result from answers that this node had in a minority.
func (s *sender) readsOwnCut(r *rule) bool {
	return !s.inMinority && s.cutAt <= s.seen && s.seen-s.cutAt <= s.epochs(r.reach.back)
}

// send starts what is due, for each receiver apart, so that a slow one holds up nothing.
func (s *sender) send(ctx context.Context) {
	for _, r := range s.config.receivers {
		if s.outboxes[r.id] == nil {
			s.outboxes[r.id] = &outbox{outdated: map[uint64]bool{}}
		}
		if !s.outboxes[r.id].busy {
			s.sendNext(ctx, r)
		}
	}
}

// sendNext starts one request. Each is made from the state as it is by then, so a slow receiver is not sent old news.
func (s *sender) sendNext(ctx context.Context, r receiver) {
	box := s.outboxes[r.id]
	d := delivery{request: r.nextRequest(s.calendar, s.alerts, s.place, box.outdated), to: r, epoch: s.alerts.Epoch}
	if box.busy = d.request != nil; !box.busy {
		box.err = nil // Another sender may have got through.
		clear(box.outdated)
		return
	}
	go func() {
		d.err = r.post(ctx, d.body)
		select {
		case s.deliveries <- d:
		case <-ctx.Done():
		}
	}()
}

func (s *sender) delivered(ctx context.Context, d delivery) {
	box := s.outboxes[d.to.id]
	if box == nil {
		return
	}
	defer s.publish()
	firing := firingIn(s.alerts)
	for labels, fires := range d.said {
		if fires != firing[labels] { // A request that has failed may have arrived all the same.
			box.outdated[labels] = true
		} else if d.err == nil {
			delete(box.outdated, labels)
		}
	}
	if box.busy, box.err = false, d.err; d.err != nil {
		if box.failures++; box.failures >= maxFailures {
			s.handicapUntil = s.seen + max(s.epochs(handicapFor), memoryEpochs)
		}
		return
	}
	box.failures = 0
	for _, a := range d.alerts {
		a.Tell(d.to.id, d.epoch)
	}
	s.sendNext(ctx, d.to)
}

func (s *sender) standDown() {
	s.alerts, s.broken = nil, nil
	clear(s.outboxes)
}

// publish gives the node its ticket and its note for the next close, and its problems.
func (s *sender) publish() {
	var unsent []string
	for _, box := range s.outboxes {
		if box.err != nil {
			unsent = append(unsent, box.err.Error())
		}
	}
	slices.Sort(unsent)
	s.report(len(unsent) > 0, "alerts_not_sent", "alerts are not getting through, and are tried again in each epoch: %s", strings.Join(brief(unsent), "; "))
	s.report(len(s.broken) > 0, "rules_failed", "these rules cannot be evaluated, so their alerts stay as they were: %s", strings.Join(brief(s.broken), "; "))
	if !s.hasWork() {
		s.Node.Enter("")
		return
	}
	s.entry.handicap, s.entry.wasCut = s.seen < s.handicapUntil, s.cutAt != 0 && slices.ContainsFunc(s.config.alerts, s.readsOwnCut)
	lot := summary.Lot{ID: s.config.lot, Tickets: []uint32{s.entry.ticket()}}
	leftOut := 0
	if s.alerts != nil {
		s.alerts.Errors = brief(append(unsent, s.broken...))
		lot.Rank, lot.Note = s.alerts.Rank(s.knewMore, s.place), s.alerts.Note(s.room)
		leftOut = len(s.alerts.Open) - len(state.Read(lot).Open)
	}
	s.report(leftOut > 0, "alerts_too_many", "%d pending or firing alerts find no room in the answers, so only the senders know of them, "+
		"and their `for` starts over if all three are lost. Have the rules give fewer series", leftOut)
	s.Node.Enter(lot.Pack())
}

func brief(errors []string) (few []string) {
	for _, err := range errors[:min(len(errors), maxErrors)] {
		few = append(few, fmt.Sprintf("%.*s", maxErrorLength, err))
	}
	return few
}

func (s *sender) report(present bool, code, format string, args ...any) {
	if present {
		s.Node.Report(code, fmt.Sprintf(format, args...))
	} else {
		s.Node.Resolve(code)
	}
}
