package logfeed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/protocol/node"
)

const (
	// Lines that have missed their epoch reach running totals for backlogAge, or for backlogEpochs if that is longer. Older ones only settle.
	// Those that wait for an absent agent take at most backlogBytes.
	backlogAge    = 2 * time.Minute
	backlogEpochs = 3
	backlogBytes  = 64 << 20
	// parcelSpan is for how long lines are gathered into one parcel while the agent is away.
	parcelSpan = time.Second
	// drainSpan is for how long the backlog is sent before the input is read again.
	drainSpan = 100 * time.Millisecond
)

// flow is how lines get to the agent.
type flow uint8

const (
	// flowing lines are sent every streamLinger.
	flowing flow = iota
	// waiting lines are kept, since the agent is down, stopping, busy, or sitting out the epoch of its start.
	waiting
	// catchingUp lines have waited, and are sent as fast as the agent takes them.
	catchingUp
)

// parcel is one request's lines.
type parcel struct {
	writes         writes
	numbers, bytes int
	// None of them was written before since, or after until.
	since, until time.Time
	timing
	// named has a number from when it is first sent, and inDoubt is set once the agent may have taken it.
	named   api.Feeder
	inDoubt bool
}

// timing is what is known of when some lines were written, besides the time that they came after.
type timing struct {
	// minute is the one in which they were written. It is zero if that is not known.
	minute time.Time
	// readLate is set if they were read too late to tell the minute by that, so that it comes from their dates.
	readLate bool
}

// backlog is the parcels that no agent has taken, the oldest first.
type backlog struct {
	parcels []parcel
	bytes   int
}

func (b *backlog) push(p parcel) { b.parcels, b.bytes = append(b.parcels, p), b.bytes+p.bytes }

func (b *backlog) pop() parcel {
	p := b.parcels[0]
	b.parcels[0] = parcel{}
	b.parcels, b.bytes = b.parcels[1:], b.bytes-p.bytes
	return p
}

// pack moves the gathered lines to the backlog. They end so many bytes before the last chunk does.
func (s *Stream) pack(unread int) {
	if s.lines.gathered == 0 {
		return
	}
	p := parcel{since: s.since, until: s.until, timing: s.timing, named: api.Feeder{Position: s.position(unread)}}
	p.writes, p.numbers = s.lines.take()
	p.bytes = cap(p.writes) + len(p.named.Position)
	s.backlog.push(p)
}

// flush writes what it can, and keeps the accounts.
func (s *Stream) flush(ctx context.Context) {
	s.sent = time.Now()
	if s.flow != waiting || time.Since(s.since) >= parcelSpan {
		s.pack(s.splitter.unread)
	}
	s.expire()
	if s.flow == waiting || len(s.backlog.parcels) == 0 {
		s.beat(ctx, true)
	}
	for start := time.Now(); s.flow != waiting && s.halt == nil && len(s.backlog.parcels) > 0 && time.Since(start) < drainSpan; {
		s.deliver(ctx)
	}
	if s.flow == catchingUp && len(s.backlog.parcels) == 0 && !s.behind() {
		s.flow = flowing
	}
}

// behind reports whether some of the lines yet to be read, or to be packed, may have waited for the agent.
func (s *Stream) behind() bool { return time.Since(s.oldest(0)) > streamStall/2 }

// oldest returns a time before which no unsent line was written, leaving out the backlog's first parcels.
func (s *Stream) oldest(sent int) time.Time {
	switch {
	case len(s.backlog.parcels) > sent:
		return s.backlog.parcels[sent].since
	case s.lines.gathered > 0:
		return s.since
	}
	return s.upTo
}

// lateFor is for how long lines may still go into running totals.
func (s *Stream) lateFor() time.Duration { return max(backlogAge, backlogEpochs*s.epochs.Length) }

// expire gives up the parcels that the agent would no longer take, or a pipe's for which there is no room.
func (s *Stream) expire() {
	for s.flow != flowing && len(s.backlog.parcels) > 0 {
		if (s.log != nil || s.backlog.bytes <= backlogBytes) && time.Since(s.backlog.parcels[0].since) <= node.MaxLateness-time.Hour {
			return
		}
		s.fail(s.backlog.pop().numbers, s.absence)
	}
}

// beat writes no lines. It keeps a quiet log in its counters' coverage, and its position fresh.
// While the agent is away, it asks instead whether that is back, and what it has.
func (s *Stream) beat(ctx context.Context, promise bool) {
	p := parcel{since: time.Now()}
	if s.flow != waiting && s.lines.gathered == 0 && len(s.backlog.parcels) == 0 {
		p.writes, p.named.Position = s.lines.zeros(), s.position(s.splitter.unread)
	}
	err := s.send(ctx, &p, 0, promise)
	// No number is skipped. Another follower could use it for the same lines, and a new agent would doubt the next.
	switch {
	case err == nil || p.named.ID == "":
	case p.inDoubt:
		s.lostBeat = &p
	default:
		s.sequence--
	}
	switch {
	case s.halt != nil:
	case err == nil:
		s.taken(0)
	case mayPass(err):
		s.wait(err)
	case !errors.Is(err, errHeldUp): // That loses no line, and the broken promise flags its epoch.
		s.fail(0, err)
	}
}

// deliver sends the backlog's first parcel.
func (s *Stream) deliver(ctx context.Context) {
	switch err := s.send(ctx, &s.backlog.parcels[0], 1, true); {
	case err == nil:
		s.taken(s.backlog.pop().numbers)
	case s.halt != nil:
	case mayPass(err) || s.refusesAny(ctx):
		s.wait(err)
	default:
		s.fail(s.backlog.pop().numbers, err)
	}
}

// probe sends a write that has no lines, but all that an agent must accept to take them. It is refused for a read-only token,
// for a bad counter, and by an agent that is too old for Late.
func (s *Stream) probe(ctx context.Context) (api.Receipt, error) {
	return s.agent.RecordJSON(ctx, s.lines.zeros().with(api.Readings{Late: new(api.Late)}))
}

// refusesAny reports whether the agent would refuse any lines for now, as after a rollback. Those that it has just refused are then not at fault.
func (s *Stream) refusesAny(ctx context.Context) bool {
	_, err := s.probe(ctx)
	return err != nil
}

func (s *Stream) taken(numbers int) {
	s.recorded, s.fed = s.recorded+numbers, true
	if s.flow == waiting {
		s.flow = catchingUp
	}
	if s.failing && len(s.backlog.parcels) == 0 && (s.flow == catchingUp || !s.stale(s.upTo)) {
		s.failing, s.losing = false, false
		s.warnf("the agent is taking numbers again")
	}
}

func (s *Stream) wait(cause error) {
	s.flow, s.absence = waiting, cause
	if !s.failing && s.inAgent == nil { // An agent says itself why it is not counted.
		s.failing = true
		s.warnf("numbers are being kept until the agent takes them: %v", cause)
	}
}

// mayPass reports whether a write failed for another reason than its content, and should be sent again. Its number keeps it from counting twice.
func mayPass(err error) bool {
	if refused, ok := errors.AsType[*client.RefusedError](err); ok {
		return refused.StatusCode != http.StatusBadRequest && refused.StatusCode != http.StatusRequestEntityTooLarge
	}
	return gotNoReply(err) || errors.Is(err, errSittingOut)
}

// gotNoReply reports whether the agent gave none, to this command or to a proxy. It may still have taken the write.
func gotNoReply(err error) bool {
	if refused, ok := errors.AsType[*client.RefusedError](err); ok {
		return refused.StatusCode >= http.StatusInternalServerError && refused.StatusCode != http.StatusServiceUnavailable
	}
	_, unreachable := errors.AsType[*client.UnreachableError](err)
	return unreachable
}

// send writes a parcel, after which so many of the backlog's will have been sent. Lines that have missed their epoch are dated,
// and so enter no other's figures. For the rest it names the epoch, so that an agent which was paused does not take them into
// a later one. That epoch may close on the way, so it tries a second time.
func (s *Stream) send(ctx context.Context, p *parcel, sent int, promise bool) (err error) {
	epoch, names, told := s.epochAt(time.Now()), s.lines.names, false
	if p.named.ID == "" && p.writes != nil {
		if err := s.repeatLostBeat(ctx); err != nil {
			return err
		}
		s.sequence++
		p.named.ID, p.named.Sequence = s.feeder, s.sequence
	}
	for range 2 {
		note := api.Readings{Promise: &api.Promise{Feeder: s.feeder}}
		if promise {
			note.Promise.Otherwise, note.Promise.Seconds = names, s.promised(s.oldest(sent), epoch).Seconds()
		}
		if note.Feeder = &p.named; p.named.ID == "" {
			note.Feeder = s.question()
		}
		var flagged bool
		switch stale := s.stale(p.since); {
		case stale && sent > 0:
			note.At, note.Late, flagged = s.settlesAt(p)
		case stale && s.flow == flowing:
			return errHeldUp
		default:
			note.Epoch, flagged = &epoch, stale || s.untold && (s.sameEpoch(s.doubted, time.Now()) || time.Since(s.doubted) < streamStall)
		}
		if told = note.At.IsZero(); flagged {
			note.Incomplete = &names
		}
		err = s.offer(ctx, p, note)
		refused, ok := errors.AsType[*client.RefusedError](err)
		if !ok || refused.Reply.Epoch == nil {
			break
		}
		epoch = *refused.Reply.Epoch
		s.epochs = epochsWith(epoch, time.Now()) // The agent may have been restarted with another length.
		s.lags = s.lags || epoch > s.epochAt(time.Now())
	}
	s.untold = s.untold && (err != nil || !told)
	if !told && err == nil { // The open epoch's answer lacks lines that may be its own.
		s.doubt()
	}
	return err
}

// settlesAt returns the time to give to lines that have missed their epoch, and whether that is not their own.
// If running totals are still to get them, late says when they were written.
func (s *Stream) settlesAt(p *parcel) (at time.Time, late *api.Late, misdated bool) {
	at, late, misdated = p.since, &api.Late{From: p.since, To: p.until}, p.minute.IsZero()
	switch {
	case misdated:
		at = time.Now()
	case p.readLate: // In the middle, since an epoch belongs to the minute in which it opens.
		at = p.minute.Add(min(time.Minute/2, time.Since(p.minute)))
		if end := p.minute.Add(time.Minute - 1); end.Before(late.To) && end.After(late.From) {
			late.To = end
		}
		if p.minute.After(late.From) {
			late.From = p.minute
		}
	}
	if time.Since(late.From) > s.lateFor() {
		late = nil
	}
	return at, late, misdated
}

// promised returns how long the promise of a write to an epoch lasts, if no unsent line is older than oldest. The agent counts
// that from when it takes the write, which may be after a pause. So a promise that should not last across the close is due at once.
func (s *Stream) promised(oldest time.Time, epoch int64) time.Duration {
	due := oldest.Add(streamStall)
	if s.epochAt(due) <= epoch && !s.lags {
		return 0
	}
	return time.Until(due)
}

func (s *Stream) offer(ctx context.Context, p *parcel, note api.Readings) error {
	sent := time.Now()
	receipt, err := s.agent.RecordJSON(ctx, p.writes.with(note))
	s.unreachable = gotNoReply(err)
	p.inDoubt = p.inDoubt || s.unreachable
	if s.givesWay(p, receipt) {
		return s.halt
	}
	if p.named.ID != "" && (p.inDoubt || err == nil && receipt.Counted) {
		s.unsent = p.named.Position
	}
	if err == nil && (p.named.ID != "" || receipt.Feeder != nil) {
		s.confirmed(p, sent, receipt)
	}
	if receipt.Skipped != "" && s.leftOut == "" {
		s.leftOut = receipt.Skipped
		s.warnf("numbers are being lost: %s", s.leftOut)
	}
	s.custody.unsure = err == nil && receipt.Boot != s.custody.boot && len(s.custody.epochs) > 0
	return Counted(receipt, err)
}

var errSittingOut = errors.New("this node is sitting out")

// Counted returns a write's error, which it also has if it will reach no answer.
func Counted(receipt api.Receipt, err error) error {
	if err != nil || receipt.Counted {
		return err
	}
	return fmt.Errorf("%w epoch %d, so the readings will reach no answer: %s", errSittingOut,
		receipt.Epoch, cmp.Or(receipt.Reason, "that is normal in the epoch of its start, and otherwise peerstat status says why"))
}

// finish sends what is left and withdraws the promise. It waits for an agent that has been taking lines, until ctx ends.
func (s *Stream) finish(ctx context.Context) {
	writing := context.WithoutCancel(ctx)
	s.pack(s.splitter.unread)
	for len(s.backlog.parcels) > 0 && s.halt == nil {
		s.flush(writing)
		if s.flow != waiting {
			continue
		}
		if !s.fed || ctx.Err() != nil {
			break
		}
		time.Sleep(streamHeartbeat)
	}
	if s.halt != nil { // Another command has the rest, or the next will.
		return
	}
	if s.resumable() && len(s.backlog.parcels) > 0 {
		s.left = s.absence
	}
	for len(s.backlog.parcels) > 0 && !s.resumable() {
		s.fail(s.backlog.pop().numbers, s.absence)
		s.log = nil // or its position would pass them
	}
	for s.beat(writing, false); s.custody.unsure && s.halt == nil && ctx.Err() == nil; s.beat(writing, false) {
		time.Sleep(streamHeartbeat)
	}
	if s.unreachable || s.custody.unsure && !s.resumable() {
		s.agentEnded()
	}
}
