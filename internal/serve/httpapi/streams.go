package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/serve/render"
)

const (
	// heartbeat is the longest silence. It keeps proxies from closing a quiet stream, and lets a client tell it from a dead one.
	heartbeat = 5 * time.Second
	// A history fetches up to historyFetches answers at once, if they are small enough to fit in historyBytes.
	historyFetches = 16
	historyBytes   = 256 << 10
	// historyTimeout bounds what a history spends on breakdowns.
	historyTimeout = 4 * fetchTimeout
	// opening begins a history.
	opening = `{"answers":[`
)

func (s *Server) watch(w http.ResponseWriter, r *http.Request) {
	q, ok := s.parse(w, r, "safe", "min_coverage", "coverage_of", "region_counts", "own")
	if !ok {
		return
	}
	leave, ok := s.stay(w, r, s.watchers, q)
	if !ok {
		return
	}
	defer leave()
	h := w.Header()
	h.Set("Content-Type", "text/event-stream")
	h.Set("Cache-Control", "no-store")
	h.Set("X-Accel-Buffering", "no") // nginx would otherwise hold events back
	if r.Method == http.MethodHead {
		return
	}
	latest := s.agent.Latest().Epoch
	feed := s.agent.Watch(q.Candidates())
	defer feed.Close()
	s.stream(r.Context(), w, q, latest, feed.C)
}

// stream sends the events for a feed that began after the latest epoch, until either the feed or the client ends.
func (s *Server) stream(ctx context.Context, w http.ResponseWriter, q query.Query, latest int64, feed <-chan agent.Result) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heard := heardEpochs{upTo: latest, vouched: latest, beyond: map[int64]bool{}}
	missed := missedEpochs{server: s, query: q, owed: map[int64]debt{}, failures: map[int64]int{}}
	beats := time.NewTicker(heartbeat)
	defer beats.Stop()
	beat := func() error {
		allow(w, 0)
		_, err := io.WriteString(w, ": heartbeat\n\n")
		return err
	}
	var told sentEvents
	tell := func(epoch int64, page render.Page) error {
		defer page.Release()
		if !told.news(epoch, page) {
			return nil
		}
		beats.Reset(heartbeat)
		return send(w, "data: ", page, "\n\n")
	}
	for err := beat(); err == nil && http.NewResponseController(w).Flush() == nil; {
		fetched := missed.fetch(ctx)
		if feed == nil && fetched == nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-beats.C:
			err = beat()
		case m := <-fetched:
			if missed.take(m) {
				err = tell(m.epoch, m.page)
			}
		case result, open := <-feed:
			if !open {
				feed = nil
				break
			}
			missed.add(heard.passedOver(result)...)
			switch {
			case result.Epoch == latest-1 && heard.upTo == latest: // It is still in flight, but from before the stream.
			case s.view.MayYetHave(result):
				missed.add(result.Epoch)
			case !result.Repeat:
				delete(missed.owed, result.Epoch)
				if delete(missed.failures, result.Epoch); result.Total != nil {
					missed.retry()
				}
				err = tell(result.Epoch, s.event(ctx, result, q))
			case q.Window > 0 && told.has(result.Epoch): // Its earlier epochs may have been revised or fetched since.
				missed.recheck(result.Epoch)
			}
		}
	}
}

// sentEvents has the digest of a stream's last event for each recent epoch.
type sentEvents [4]sentEvent

type sentEvent struct {
	epoch  int64
	digest uint64
}

func (s *sentEvents) placeOf(epoch int64) *sentEvent { return &s[uint64(epoch)%uint64(len(s))] }

func (s *sentEvents) has(epoch int64) bool { return s.placeOf(epoch).epoch == epoch }

// news notes an event, and reports whether it differs from its epoch's last. A new total may differ in nothing that the query shows.
func (s *sentEvents) news(epoch int64, page render.Page) bool {
	last, event := s.placeOf(epoch), sentEvent{epoch, page.Digest()}
	differs := *last != event
	*last = event
	return differs
}

// event returns the page of a watched answer, or one that says why its figures are withheld.
func (s *Server) event(ctx context.Context, result agent.Result, q query.Query) (page render.Page) {
	var err error
	if result.Total != nil && (q.MayNeedRegions() || q.Window > 0) {
		q.Epoch = &result.Epoch
		page, err = s.view.ReadSpared(ctx, ctx, q)
	} else {
		page, err = s.view.Render(ctx, result, q)
	}
	if err != nil {
		return render.Refusal(result.Answer, err.Error())
	}
	return page
}

// history streams its reply, so that an hour of large answers is never in memory at once.
func (s *Server) history(w http.ResponseWriter, r *http.Request) {
	q, ok := s.parse(w, r, "after", "limit", "held_only", "step", "start", "end", "month", "tz")
	if !ok || !s.queue(w, r, s.fetches, 1) {
		return
	}
	defer s.fetches.Release(1)
	if q.Step > 0 {
		s.steps(w, r, q)
		return
	}
	if q.End != nil || q.IsCalendar() {
		s.refuse(w, http.StatusBadRequest, "http_bad_request", "a history takes start, month, tz or end only with step")
		return
	}
	after := int64(-1)
	if q.After != nil {
		after = *q.After
	}
	_ = s.agent.Refill(r.Context()) // fails only if the client has gone or the agent is stopping
	lacks := s.agent.Lacks(after)   // first, so that an epoch which comes meanwhile is not left out of both
	answers := s.agent.History(after)
	if q.Limit > 0 && len(answers) >= q.Limit {
		answers = answers[len(answers)-q.Limit:]
		lacks = slices.DeleteFunc(lacks, func(l api.Epochs) bool { return l.LastEpoch < answers[0].Epoch })
	}
	regionsCtx, cancel := context.WithTimeout(r.Context(), historyTimeout)
	defer cancel()
	before, together := opening, 1
	for len(answers) > 0 {
		group := answers[:min(together, len(answers))]
		answers = answers[len(group):]
		pages, err := s.past(r.Context(), regionsCtx, group, q)
		if before == opening && (errors.Is(err, query.ErrTooLarge) || errors.Is(err, query.ErrBusy)) {
			s.refuseRead(w, err)
			return
		}
		setJSON(w)
		largest := 1
		for _, page := range pages {
			err = send(w, before, page, "")
			before, largest = ",", max(largest, page.Len())
			page.Release()
		}
		// Each group may queue for seconds, and small pages would stay in the buffer until the last.
		if err != nil || http.NewResponseController(w).Flush() != nil || r.Context().Err() != nil {
			return
		}
		together = min(max(historyBytes/largest, 1), historyFetches, 2*together)
	}
	allow(w, 0)
	setJSON(w)
	if before == opening {
		_, _ = io.WriteString(w, opening)
	}
	closing := "]"
	if len(lacks) > 0 {
		list, _ := json.Marshal(lacks) // numbers cannot fail
		closing += `,"lacks":` + string(list)
	}
	_, _ = io.WriteString(w, closing+"}\n") // fails only if the client has gone
}

// steps streams a history of the settled view. One that fails partway says so at its end.
func (s *Server) steps(w http.ResponseWriter, r *http.Request, q query.Query) {
	before := opening
	allow(w, 2*fetchTimeout)
	err := s.view.ReadSteps(r.Context(), q, func(page render.Page) error {
		setJSON(w)
		err := send(w, before, page, "")
		before = ","
		allow(w, 2*fetchTimeout)
		return err
	})
	_, unavailable := errors.AsType[*render.UnavailableError](err)
	switch {
	case err == nil && before == opening:
		reply(w, http.StatusOK, api.History{Answers: []api.Answer{}})
	case err == nil:
		_, _ = io.WriteString(w, "]}\n") // fails only if the client has gone
	case before != opening:
		why, _ := json.Marshal(err.Error()) // text cannot fail
		_, _ = io.WriteString(w, `],"truncated":`+string(why)+"}\n")
	case unavailable:
		fail(w, http.StatusServiceUnavailable, err.Error())
	default:
		s.refuseRead(w, err)
	}
}

// past returns a page for each answer. One whose figures cannot be had says why, and so does the error.
func (s *Server) past(ctx, regionsCtx context.Context, answers []agent.Answer, q query.Query) ([]render.Page, error) {
	pages, errs := make([]render.Page, len(answers)), make([]error, len(answers))
	var wg sync.WaitGroup
	for i, a := range answers {
		wg.Go(func() {
			q := q
			q.Epoch, q.After = &a.Epoch, nil
			pages[i], errs[i] = s.view.ReadSpared(ctx, regionsCtx, q)
			if errs[i] != nil {
				pages[i] = render.Refusal(a, errs[i].Error())
			}
		})
	}
	wg.Wait()
	return pages, errors.Join(errs...)
}
