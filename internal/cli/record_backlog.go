package cli

import (
	"context"
	"errors"
	"net/http"
	"time"

	"peerstat/api"
	"peerstat/client"
)

const (
	// Lines wait for an absent agent for backlogAge, or for backlogEpochs if that is longer, in at most backlogBytes.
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
	// flowing lines go into their own epoch, or are dropped.
	flowing flow = iota
	// waiting lines are kept, since the agent is down, stopping, busy, or sitting out the epoch of its start.
	waiting
	// catchingUp lines go into whichever epoch is open, and make it incomplete if it is not their own.
	catchingUp
)

// parcel is one request's lines.
type parcel struct {
	writes         []api.Readings
	numbers, bytes int
	// since is a time before which none of them was written.
	since time.Time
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

// pack moves the gathered lines to the backlog.
func (s *lineStream) pack() {
	if s.lines.gathered == 0 {
		return
	}
	p := parcel{since: s.since, bytes: s.lines.groupBytes + 8*s.lines.gathered}
	p.writes, p.numbers = s.lines.take()
	s.backlog.push(p)
}

// flush writes what it can, and keeps the accounts.
func (s *lineStream) flush(ctx context.Context) {
	s.sent = time.Now()
	if s.flow != waiting || time.Since(s.since) >= parcelSpan {
		s.pack()
	}
	s.expire()
	if s.flow == waiting || len(s.backlog.parcels) == 0 {
		s.beat(ctx, true)
	}
	for start := time.Now(); s.flow != waiting && len(s.backlog.parcels) > 0 && time.Since(start) < drainSpan; {
		s.deliver(ctx)
	}
	if s.flow == catchingUp && len(s.backlog.parcels) == 0 && !s.behind() {
		s.flow = flowing
	}
}

// behind reports whether some of the lines yet to be read, or to be packed, may have waited for the agent.
func (s *lineStream) behind() bool { return time.Since(s.oldest(0)) > streamStall/2 }

// oldest returns a time before which no unsent line was written, leaving out the backlog's first parcels.
func (s *lineStream) oldest(sent int) time.Time {
	switch {
	case len(s.backlog.parcels) > sent:
		return s.backlog.parcels[sent].since
	case s.lines.gathered > 0:
		return s.since
	}
	return s.upTo
}

// expire gives up the parcels that have waited too long, or for which there is no room.
func (s *lineStream) expire() {
	limit := max(backlogAge, backlogEpochs*s.epochs.Length)
	for s.flow != flowing && len(s.backlog.parcels) > 0 {
		if s.backlog.bytes <= backlogBytes && time.Since(s.backlog.parcels[0].since) <= limit {
			return
		}
		s.fail(s.backlog.pop().numbers, s.absence)
	}
}

// beat writes no lines. It keeps a quiet log in its counters' coverage, and finds out when an absent agent is back.
func (s *lineStream) beat(ctx context.Context, promise bool) {
	err := s.send(ctx, parcel{writes: s.lines.zeros(), since: time.Now()}, 0, promise)
	switch {
	case err == nil:
		s.taken(0)
	case untaken(err):
		s.wait(err)
	case !errors.Is(err, errHeldUp): // That loses no line, and the broken promise flags its epoch.
		s.fail(0, err)
	}
}

// deliver sends the backlog's first parcel. One that the agent may have taken is never sent again.
func (s *lineStream) deliver(ctx context.Context) {
	err := s.send(ctx, s.backlog.parcels[0], 1, true)
	switch {
	case err == nil:
		s.taken(s.backlog.pop().numbers)
	case untaken(err):
		s.wait(err)
	default:
		s.fail(s.backlog.pop().numbers, err)
	}
}

func (s *lineStream) taken(numbers int) {
	s.recorded, s.fed = s.recorded+numbers, true
	if s.flow == waiting {
		s.flow = catchingUp
	}
	if s.failing && (s.flow == catchingUp || !s.stale(s.upTo)) {
		s.failing, s.losing = false, false
		s.warnf("the agent is taking numbers again")
	}
}

func (s *lineStream) wait(cause error) {
	s.flow, s.absence = waiting, cause
	if !s.failing {
		s.failing = true
		s.warnf("numbers are being kept until the agent takes them: %v", cause)
	}
}

// untaken reports whether a write surely reached no answer, and may if it is sent again.
func untaken(err error) bool {
	if unreachable, ok := errors.AsType[*client.UnreachableError](err); ok {
		return unreachable.Unsent
	}
	if refused, ok := errors.AsType[*client.RefusedError](err); ok {
		code := refused.StatusCode
		return code == http.StatusServiceUnavailable || code == http.StatusTooManyRequests || code == http.StatusConflict
	}
	return errors.Is(err, errSittingOut)
}

// send writes a parcel, after which so many of the backlog's will have been sent. It names the epoch, so
// that an agent which was paused does not take old numbers into a later one. That epoch may close
// on the way, so it tries a second time.
func (s *lineStream) send(ctx context.Context, p parcel, sent int, promise bool) (err error) {
	epoch := s.epochAt(time.Now())
	for range 2 {
		late := s.stale(p.since)
		if late && s.flow == flowing {
			return errHeldUp
		}
		names := s.lines.names()
		note := api.Readings{Epoch: &epoch, Promise: &api.Promise{Feeder: s.feeder}}
		if promise {
			note.Promise.Otherwise, note.Promise.Seconds = names, s.promised(s.oldest(sent), epoch).Seconds()
		}
		if late || s.untold && (s.sameEpoch(s.doubted, time.Now()) || time.Since(s.doubted) < streamStall) {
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
	s.untold = s.untold && err != nil
	return err
}

// promised returns how long the promise of a write to an epoch lasts, if no unsent line is older than oldest. The agent counts
// that from when it takes the write, which may be after a pause. So a promise that should not last across the close is due at once.
func (s *lineStream) promised(oldest time.Time, epoch int64) time.Duration {
	due := oldest.Add(streamStall)
	if s.epochAt(due) <= epoch && !s.lags {
		return 0
	}
	return time.Until(due)
}

func (s *lineStream) offer(ctx context.Context, p parcel, note api.Readings) error {
	sent := time.Now()
	receipt, err := s.agent.Offer(ctx, append(p.writes, note))
	_, s.unreachable = errors.AsType[*client.UnreachableError](err)
	if err == nil {
		s.confirmed(p, sent, receipt)
	}
	return counted(receipt, err)
}

// finish sends what is left and withdraws the promise. It waits for an agent that has been taking lines, until ctx ends.
func (s *lineStream) finish(ctx context.Context) {
	writing := context.WithoutCancel(ctx)
	s.pack()
	for len(s.backlog.parcels) > 0 {
		s.flush(writing)
		if s.flow != waiting {
			continue
		}
		if !s.fed || ctx.Err() != nil {
			break
		}
		time.Sleep(streamHeartbeat)
	}
	for len(s.backlog.parcels) > 0 {
		s.fail(s.backlog.pop().numbers, s.absence)
	}
	s.beat(writing, false)
	if s.unreachable {
		s.agentEnded()
	}
}
