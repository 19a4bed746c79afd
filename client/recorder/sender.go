package recorder

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/base/naming"
)

const (
	retryEvery = 200 * time.Millisecond
	// promiseNames is the most metrics that one promise may name.
	promiseNames = 64
	// A batch of over fewRequests has no time to send them one by one.
	fewRequests = 64
)

// errForgotten is the fate of readings whose retry was refused, though the agent has had their number.
var errForgotten = errors.New("the agent cannot tell any more whether it has taken them")

// sender delivers batches in order. It numbers its requests, so that it can repeat each until the agent has it.
type sender struct {
	agent            *client.Client
	calendar         calendar
	backlog          backlog
	losses, absences complaints
	now              func() time.Time

	// The rest belongs to run.
	id    string
	taken uint64
	// promised are the metrics that the agent has taken, or that have waited in a backlog. It marks them incomplete if an epoch's last batch does not come.
	promised []*metric
	// shortUntil is a time up to which readings may have missed their epoch's answer.
	shortUntil time.Time
	// renewed is what renew last told the agent.
	renewed renewal
	// refused is the last batch of which a joined request was refused.
	refused *batch
	// unsent is why run ended before the last batch had gone.
	unsent error
}

// renewal says that the first so many promised metrics were promised anew in an epoch.
type renewal struct {
	epoch   int64
	metrics int
}

func newSender(agent *client.Client, cfg Config) *sender {
	return &sender{
		agent: agent, now: time.Now, id: rand.Text(), losses: complaints{to: cfg.OnError}, absences: complaints{to: cfg.OnError},
		calendar: calendar{changed: make(chan struct{}, 1)},
		backlog:  backlog{limit: cfg.MaxBacklog, grown: make(chan struct{}, 1), seen: map[*metric]bool{}},
	}
}

func (s *sender) enqueue(b *batch) {
	if !s.backlog.push(b) {
		s.losses.report(fmt.Errorf("readings are lost, since %d bytes of them are waiting for the agent", s.backlog.limit))
	}
}

// run returns when the last batch has gone, or ctx ends.
func (s *sender) run(ctx context.Context) {
	if receipt, err := s.agent.RecordAll(ctx, nil); err == nil { // Otherwise the first batch finds out.
		s.calendar.learn(receipt.Epoch)
	}
	for {
		b := s.backlog.pop(ctx)
		err := ctx.Err()
		if b != nil {
			err = s.deliver(ctx, b)
		}
		if err != nil {
			s.unsent = fmt.Errorf("the agent may lack the last readings: %w", err)
			s.losses.to(s.unsent) // A deferred Close has nobody to read its error.
		}
		if err != nil || b.last {
			return
		}
		if s.shortUntil.Equal(b.to) {
			s.renew(ctx)
		}
	}
}

// renew follows a batch that has missed its epoch. The open epoch's readings wait behind the backlog, and the agent drops a broken
// promise after six epochs. So in each epoch this makes promises that are due at once, which that epoch's own batches replace.
func (s *sender) renew(ctx context.Context) {
	s.promised = include(s.promised, slices.DeleteFunc(s.backlog.takeNewcomers(), isMisnamed)...)
	now := renewal{s.calendar.epochAt(s.now()), len(s.promised)}
	if now == s.renewed || now.metrics == 0 {
		return
	}
	if _, err := s.agent.RecordAll(ctx, s.promisesOf(false, 0)); err == nil { // Otherwise it is tried after the next batch.
		s.renewed = now
	}
}

// deliver sends a batch's readings, and then says what the epoch lacks and may still expect. It fails only if ctx ends.
func (s *sender) deliver(ctx context.Context, b *batch) error {
	for rest := b.requests; len(rest) > 0; {
		if sent := s.sendJoined(ctx, b, rest); sent > 0 {
			rest = rest[sent:]
			continue
		}
		r := rest[0]
		rest = rest[1:]
		live := r.body()
		late := live
		if r.metric.kind == gauge {
			late = nil
		}
		before := s.taken
		switch err := s.send(ctx, b, s.withUnfinished(live, b, r.metric), late); {
		case err == nil && s.taken > before:
			s.promised = include(s.promised, r.metric)
		case err == nil: // A gauge that has missed its epoch is not sent.
		case ctx.Err() != nil:
			return err
		default:
			s.lose(b, r.metric, err)
		}
	}
	epoch := s.calendar.epochAt(dateOf(b))
	// After a pause one batch holds the readings of several epochs.
	misdated := s.calendar.epochAt(b.to) > epoch
	for _, m := range b.short {
		flag := []api.Readings{{Incomplete: new(namesOf(m))}}
		_ = s.send(ctx, b, flag, flag) // A name that the agent refuses is in no answer.
	}
	if len(s.promised) > 0 && (misdated || !s.shortUntil.IsZero() && s.calendar.epochAt(s.shortUntil) >= epoch) {
		var late []api.Readings
		live := []api.Readings{{Incomplete: new(namesOf(s.promised...))}}
		if misdated {
			late = live
		}
		_ = s.send(ctx, b, live, late) // It fails only if ctx ends.
	}
	if b.isTail {
		return ctx.Err()
	}
	if err := s.send(ctx, b, s.promises(b), nil); ctx.Err() != nil {
		return err
	}
	if b.last {
		return s.repeat(ctx, func() []api.Readings { return s.promises(b) })
	}
	return nil
}

func (s *sender) lose(b *batch, m *metric, cause error) {
	b.short = include(b.short, m)
	s.losses.report(lossOf(m, cause))
}

// sendJoined sends the first of a batch's requests as one, and returns how many were taken. With one request for each metric, a large
// batch would miss its epoch. And the agent syncs its disk for each dated request, so a backlog could grow faster than it is sent.
// A refusal flags all of a request's metrics, so new ones are joined only in a large batch, if their names are good, and not after a refusal.
func (s *sender) sendJoined(ctx context.Context, b *batch, requests []request) (n int) {
	isLarge := len(b.requests) > fewRequests
	if !isLarge && !b.isTail && !s.hasMissed(b) || s.refused == b {
		return 0
	}
	var live, late []api.Readings
	for bytes := 0; n < len(requests); n++ {
		r := requests[n]
		if bytes += r.bytes; bytes > requestBytes || r.isOverlabelled() || (!isLarge || s.refused != nil || isMisnamed(r.metric)) && !slices.Contains(s.promised, r.metric) {
			break
		}
		body := r.body()
		if live = append(live, body...); r.metric.kind != gauge {
			late = append(late, body...)
		}
	}
	if n < 2 {
		return 0
	}
	before := s.taken
	switch err := s.send(ctx, b, s.withUnfinished(live, b, requests[n-1].metric), late); {
	case errors.Is(err, errForgotten): // To send them one by one could count them twice.
		for _, r := range requests[:n] {
			s.lose(b, r.metric, err)
		}
		return n
	case err != nil:
		s.refused = b
		return 0
	}
	for _, r := range requests[:n] {
		if s.taken > before && (r.metric.kind != gauge || !s.shortUntil.Equal(b.to)) {
			s.promised = include(s.promised, r.metric)
		}
	}
	return n
}

func isMisnamed(m *metric) bool {
	isBad := func(name string) bool { return naming.Fault(name) != "" }
	return isBad(m.name) || slices.ContainsFunc(m.labels, isBad)
}

// isOverlabelled reports whether the agent may refuse one of the series for its labels. It may drop some first, so only it can tell.
func (r request) isOverlabelled() bool {
	room := naming.MaxLabelBytes
	for _, name := range r.metric.labels {
		room -= len(name)
	}
	return len(r.metric.labels) > naming.MaxLabels || slices.ContainsFunc(r.writes, func(w write) bool { return len(w.key) > room })
}

// withUnfinished adds a promise that flags a metric if the close falls between its requests. It stands apart, since the agent may refuse the name.
func (s *sender) withUnfinished(live []api.Readings, b *batch, m *metric) []api.Readings {
	if b.isTail {
		return live
	}
	return append(live, api.Readings{Promise: &api.Promise{Feeder: s.id, Otherwise: namesOf(m)}})
}

func (s *sender) hasMissed(b *batch) bool {
	return s.calendar.epochAt(s.now()) > s.calendar.epochAt(dateOf(b))
}

// promises returns those that follow a batch. They hold across a close only if that epoch has all its readings. The last batch ends them.
func (s *sender) promises(b *batch) []api.Readings {
	if s.calendar.endsEpoch(b) {
		return s.promisesOf(b.last, s.calendar.length()/2)
	}
	return s.promisesOf(b.last, 0)
}

func (s *sender) promisesOf(isEnd bool, holds time.Duration) []api.Readings {
	notes := []api.Readings{{Promise: &api.Promise{Feeder: s.id}}}
	for some := range slices.Chunk(s.promised, promiseNames) {
		p := &api.Promise{Feeder: fmt.Sprint(s.id, len(notes)), Seconds: holds.Seconds()}
		if !isEnd {
			p.Otherwise = namesOf(some...)
		}
		notes = append(notes, api.Readings{Promise: p})
	}
	return notes
}

// send writes live to the batch's epoch. If that is not open, it writes late at the batch's date, for windows.
// Both go under one number, so at most one of them counts.
//
// A tail's epoch has no flag, so some live answer must have it. It goes to the next epoch if that is of the same minute, and else also into the open one's Late.
func (s *sender) send(ctx context.Context, b *batch, live, late []api.Readings) error {
	if len(live) == 0 {
		return nil
	}
	number := &api.Feeder{ID: s.id, Sequence: s.taken + 1}
	var err error
	tries := 0
	// missesEpoch tries the batch's epoch, or one so many later. The agent gives a conflict only for a number which it has not taken.
	missesEpoch := func(later int64) bool {
		if s.calendar.epochAt(s.now()) > s.calendar.epochAt(dateOf(b))+later {
			return true
		}
		err = s.repeat(ctx, func() []api.Readings {
			tries++
			return append(slices.Clip(live), api.Readings{Feeder: number, Epoch: new(s.calendar.epochAt(dateOf(b)) + later)})
		})
		return statusOf(err) == http.StatusConflict
	}
	maySlip := b.isTail && (len(late) == 0 || !s.calendar.endsMinute(b))
	if missesEpoch(0) && (!maySlip || missesEpoch(1)) {
		dated := api.Readings{Feeder: number, At: dateOf(b)}
		if b.isTail {
			dated.Late = new(api.Late)
			s.flagLeftOut(ctx, late)
		} else {
			s.shortUntil = b.to
		}
		if len(late) == 0 {
			return nil
		}
		err = s.repeat(ctx, func() []api.Readings {
			tries++
			return append(slices.Clip(late), dated)
		})
	}
	if tries > 1 && statusOf(err) == http.StatusBadRequest && s.isUsed(ctx, number.Sequence) {
		err = errForgotten
	}
	if err == nil || errors.Is(err, errForgotten) {
		s.taken++
	}
	return err
}

// flagLeftOut flags, in the open epoch, what of a tail Late does not carry: its sets, and its flags.
func (s *sender) flagLeftOut(ctx context.Context, tail []api.Readings) {
	var flags []api.Readings
	sets := map[string][]string{}
	for _, w := range tail {
		if maps.Copy(sets, w.Sets); w.Incomplete != nil {
			flags = append(flags, api.Readings{Incomplete: w.Incomplete})
		}
	}
	if len(sets) > 0 {
		flags = append(flags, api.Readings{Incomplete: &api.Names{Sets: slices.Sorted(maps.Keys(sets))}})
	}
	if len(flags) > 0 {
		_ = s.repeat(ctx, func() []api.Readings { return flags }) // A name that the agent refuses is in no answer.
	}
}

// isUsed asks the agent whether it has had a number. That tells the refusal of a retry from one of its content.
func (s *sender) isUsed(ctx context.Context, number uint64) bool {
	for ctx.Err() == nil {
		receipt, err := s.agent.RecordAll(ctx, []api.Readings{{Feeder: &api.Feeder{ID: s.id}}})
		if receipt.Feeder != nil || statusOf(err) == http.StatusBadRequest {
			return receipt.Feeder != nil && receipt.Feeder.Sequence >= number
		}
		pause(ctx)
	}
	return false
}

func pause(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(retryEvery):
	}
}

// repeat sends a request until it is counted, its content or epoch is refused, or ctx ends.
func (s *sender) repeat(ctx context.Context, writes func() []api.Readings) error {
	for {
		receipt, err := s.agent.RecordAll(ctx, writes())
		switch statusOf(err) {
		case http.StatusBadRequest, http.StatusRequestEntityTooLarge:
			return err
		case http.StatusConflict:
			if refused, _ := errors.AsType[*client.RefusedError](err); refused.Reply.Epoch == nil || !s.calendar.learn(*refused.Reply.Epoch) {
				return err
			}
			continue
		}
		switch {
		case receipt.Counted:
			if receipt.Skipped != "" {
				s.losses.report(fmt.Errorf("readings are lost: %s", receipt.Skipped))
			}
			return nil
		case err == nil: // as in the epoch of the agent's start
			err = errors.New(receipt.Reason)
		case ctx.Err() == nil:
			s.absences.report(fmt.Errorf("readings are being kept until the agent takes them: %w", err))
		}
		if pause(ctx); ctx.Err() != nil {
			return err
		}
	}
}

// statusOf returns the HTTP status of a refusal, or else 0.
func statusOf(err error) int {
	if refused, ok := errors.AsType[*client.RefusedError](err); ok {
		return refused.StatusCode
	}
	return 0
}
