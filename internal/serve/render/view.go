// Package render turns a node's answers into the forms of package api, in bounded memory.
//
// Readers who ask the same of the same figures share one text, and only the age is written anew
// for each. A reader waits for its turn and for memory, and is refused if that takes long or its
// answer would be too large. A View is safe for concurrent use.
package render

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/host/budget"
	"peerstat/internal/protocol/past"
	"peerstat/internal/protocol/series"
)

const (
	// An answer's cost is the bytes of its values and its text, which exist together while it is rendered.
	smallCost = 96 << 10
	maxCost   = 28 << 20
	// The texts that readers hold.
	smallBytes = 4 << 20
	largeBytes = 10 << 20
	// SharedBytes is what large reads, large request bodies, streams and waiting requests may take together.
	SharedBytes = 48 << 20
	// readLimit bounds a read, within a client's usual patience, and gatherLimit a breakdown or a window.
	readLimit   = 9 * time.Second
	gatherLimit = 15 * time.Second
	// wholeLimit bounds a read together with all that it queues for.
	wholeLimit = 20 * time.Second
)

// source is what a view asks of its agent.
type source interface {
	Answer(epoch int64) agent.Answer
	Latest() agent.Answer
	History(after int64) []agent.Answer
	Lacks(after int64) []api.Epochs
	Own(epoch int64) *summary.Summary
	Read(context.Context, agent.Ask) (agent.Result, error)
	Refill(context.Context) error
	Status() api.Status
}

// View renders one agent's answers. It is a local.Source.
type View struct {
	// Memory has SharedBytes. The view claims it for its reads, and the server for the rest.
	Memory *budget.Budget

	agent        source
	small, large *lane
	// A window by region takes many round trips and all of its semaphore, so those queue apart.
	gathered, regionWindows *semaphore.Weighted
	// wanted is the bytes that readers hold of both, or wait for.
	wanted atomic.Int64
}

// NewView returns the view of a's answers.
func NewView(a source) *View {
	return &View{
		Memory: budget.New(SharedBytes), agent: a, small: newLane(smallBytes), large: newLane(largeBytes),
		gathered: semaphore.NewWeighted(gatherBytes), regionWindows: semaphore.NewWeighted(gatherBytes),
	}
}

// reading is what an answer is rendered from.
type reading struct {
	agent.Result
	own *summary.Summary
	// regionsError says why the breakdown that was asked for is missing.
	regionsError string
	// caveat says how the time that was read differs from what the query suggests.
	caveat string
	// backfilled are the metrics of a step whose backfill began in an earlier one.
	backfilled backfills
	// claimed is the shared memory that the figures were read on, if any.
	claimed *budget.Claim
}

// UnavailableError means that figures which exist could not be fetched.
type UnavailableError struct {
	// Answer is the epoch's, without those figures.
	Answer agent.Answer
	reason error
}

func (e *UnavailableError) Error() string { return e.reason.Error() }
func (e *UnavailableError) Unwrap() error { return e.reason }

// Headline returns the node's answer for q's epoch, without fetching any figures.
func (v *View) Headline(q query.Query) agent.Answer {
	if q.Epoch != nil {
		return v.agent.Answer(*q.Epoch)
	}
	return v.agent.Latest()
}

// Holds reports whether the node's answer for q's epoch has all that q selects, apart from a breakdown.
func (v *View) Holds(q query.Query) bool {
	a := v.Headline(q)
	return a.Total != nil && q.Window == 0 && len(q.Regions) == 0 && series.InHeadline(a.Total.Summary(), q.Candidates())
}

// MayYetHave reports whether a result has no figures, and a later read may. An epoch that has an answer
// is never finally without its labelled metrics, since their holders may come within reach.
func (v *View) MayYetHave(r agent.Result) bool {
	return r.Total == nil && (!r.Final || v.agent.Answer(r.Epoch).Total != nil)
}

// read calls use with the figures that q asks for, which it fetches if need be.
func (v *View) read(ctx context.Context, q query.Query, use func(reading) error) error {
	end, err := v.endOf(&q)
	if err != nil {
		return err
	}
	q.ByRegion = v.needsRegions(ctx, q)
	q.ByNode, q.Regions = false, nil // They matter only to use.
	a := v.Headline(q)
	ask := agent.Ask{Epoch: q.Epoch, Metrics: q.Candidates(), Labels: q.Labels(), Window: q.Window, ByRegion: q.ByRegion, Live: q.Live, Once: q.Once}
	if q.Window == 0 && len(q.By) > 0 && !q.GrowthOnly { // An epoch's group counts its nodes, which series that have been added up cannot tell.
		ask.Labels = nil
	}
	cost := 0
	switch {
	case end > 0:
		ask.End, ask.Cuts = end, q.IsCalendar() && (end%time.Hour != 0 || q.Window%time.Hour != 0)
		a, cost = v.agent.Answer(int64((ask.End-1)/a.Length)), settledCost
	case a.Total == nil && (q.Epoch == nil || q.HeldOnly):
		return use(reading{Result: agent.Result{Answer: a}})
	case q.HeldOnly:
		return use(reading{Result: held(a, q.Candidates())})
	case a.Total != nil:
		cost = v.costOfRead(ctx, a, q)
	}
	return v.gatherAndUse(ctx, q, ask, a, cost, use)
}

// endOf returns where a window of whole minutes ends, or zero for any other read. It gives a calendar query its Window.
func (v *View) endOf(q *query.Query) (time.Duration, error) {
	switch {
	case q.IsCalendar():
		from, to, err := q.Bounds(v.closedUntil())
		q.Window = to - from
		return to, err
	case q.End != nil:
		return q.End.Until(v.closedUntil())
	}
	return 0, nil
}

// gatherAndUse calls use with the result of an ask that takes so many bytes. The answer is that of its epoch, for an error to show.
func (v *View) gatherAndUse(ctx context.Context, q query.Query, ask agent.Ask, a agent.Answer, cost int, use func(reading) error) error {
	cost = costFor(q, cost)
	release, err := v.gather(ctx, q, cost)
	if err != nil {
		return err
	}
	defer release()
	what, limit := "the figures are", readLimit
	if q.ByRegion {
		what, limit = "the breakdown by region is", gatherLimit
	} else if ask.Window > 0 {
		what, limit = "the window is", gatherLimit
	}
	r, err := v.fetch(ctx, ask, cost, limit)
	if errors.Is(err, query.ErrBusy) {
		return err
	}
	if errors.Is(err, past.ErrTooLarge) {
		return fmt.Errorf("%w: %w", query.ErrTooLarge, err)
	}
	if errors.Is(err, past.ErrCut) {
		return fmt.Errorf("%w: %w", query.ErrSpan, err)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = errors.New("it was not fetched and added up in time: the nodes that have it are busy or out of reach, or it has too many series")
	}
	if err != nil {
		return &UnavailableError{a, fmt.Errorf("%s not available: %w", what, err)}
	}
	defer r.claimed.Release()
	r.Final = r.Final && !v.MayYetHave(r.Result)
	return use(r)
}

// Read returns the page that q asks for. Its error is an *UnavailableError, or one that Query may return.
func (v *View) Read(ctx context.Context, q query.Query) (Page, error) {
	return v.readAs(ctx, q, func(r *reading) {
		if q.Start != nil || q.End != nil {
			r.caveat = q.Rounded(v.closedUntil())
		}
	})
}

// readAs is Read with a change to what has been read.
func (v *View) readAs(ctx context.Context, q query.Query, change func(*reading)) (page Page, err error) {
	ctx, cancel := context.WithTimeout(ctx, wholeLimit)
	defer cancel()
	err = v.read(ctx, q, func(r reading) (err error) {
		change(&r)
		page, err = v.render(ctx, r, q)
		return err
	})
	return page, err
}

// ReadSpared is Read for one of many answers. If only the breakdown fails, the page says so and has the rest.
func (v *View) ReadSpared(ctx, regionsCtx context.Context, q query.Query) (page Page, err error) {
	if !q.MayNeedRegions() {
		return v.Read(ctx, q)
	}
	page, failure := v.Read(regionsCtx, q)
	if failure == nil || errors.Is(failure, query.ErrTooLarge) || len(q.Regions) > 0 {
		return page, failure
	}
	q.ByRegion, q.ByNode = false, false
	ctx, cancel := context.WithTimeout(ctx, readLimit)
	defer cancel()
	err = v.read(ctx, q, func(r reading) (err error) {
		r.regionsError = failure.Error()
		page, err = v.render(ctx, r, q)
		return err
	})
	return page, err
}

// Render returns the page of r that q asks for.
func (v *View) Render(ctx context.Context, r agent.Result, q query.Query) (Page, error) {
	return v.render(ctx, reading{Result: r}, q)
}

func (v *View) render(ctx context.Context, r reading, q query.Query) (Page, error) {
	if r.Total == nil {
		return newPage(encode(head(r.Answer)), r.Answer), nil
	}
	r = v.withOwn(r, q)
	k, l := keyOf(r, q), v.laneOf(r, q)
	t := l.kept(k)
	if t != nil {
		return newPage(t, r.Answer), nil
	}
	err := v.inTurn(ctx, l, r, q, func() error {
		t = l.kept(k)
		if t != nil {
			return nil
		}
		answer, _, err := build(ctx, r, q)
		if err != nil {
			return err
		}
		t = encode(answer)
		if t.free, err = l.reserve(ctx, t.memory()+len(k.query)); err != nil {
			return err
		}
		t.holders.Add(1)
		if r.regionsError == "" {
			l.keep(k, t)
		}
		return nil
	})
	return newPage(t, r.Answer), err
}

func (v *View) withOwn(r reading, q query.Query) reading {
	if q.Own {
		r.own = v.agent.Own(r.Epoch)
	}
	return r
}

func (v *View) laneOf(r reading, q query.Query) *lane {
	if estimateCost(r, q) <= smallCost {
		return v.small
	}
	return v.large
}

// inTurn runs render in a lane's turn, and on the shared memory that r's answer takes. A small one needs none.
// A read gives back what it has before it waits for more, and does so outside the turn, so readers never wait for each other in a ring.
func (v *View) inTurn(ctx context.Context, l *lane, r reading, q query.Query, render func() error) error {
	if l == v.small {
		return l.inTurn(ctx, render)
	}
	claimed := cmp.Or(r.claimed, v.Memory.For(budget.Reading))
	defer claimed.Release()
	if cost := min(estimateCost(r, q), maxCost); cost > claimed.Held() {
		claimed.Release()
		if err := grow(ctx, claimed, cost); err != nil {
			return err
		}
	}
	return l.inTurn(ctx, render)
}

// Query implements local.Source.
func (v *View) Query(ctx context.Context, q query.Query) (answer api.Answer, err error) {
	if q.CountsOnly {
		return counts(v.Headline(q), q.RegionCounts), nil
	}
	err = v.read(ctx, q, func(result reading) error {
		if result.Total == nil {
			answer = headline(result.Answer, nil)
			return nil
		}
		r := v.withOwn(result, q)
		l := v.laneOf(r, q)
		return v.inTurn(ctx, l, r, q, func() error {
			built, cost, err := build(ctx, r, q)
			if err != nil {
				return err
			}
			free, err := l.reserve(ctx, cost)
			if err == nil {
				answer = built
				context.AfterFunc(ctx, free)
			}
			return err
		})
	})
	if failed, ok := errors.AsType[*UnavailableError](err); ok && ctx.Err() == nil {
		failed.Answer.Final = false
		return refused(failed.Answer, failed.Error()), nil
	}
	return answer, err
}
