package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/protocol/node"
	"peerstat/internal/serve/render"
)

const (
	// fetchTimeout bounds what one request spends on asking peers.
	fetchTimeout = 15 * time.Second
	// missingWeight is how many histories a list of nodes counts for, since it is not streamed.
	missingWeight = 4
	// slowestClient is the rate, in bytes a second, below which a large page is given up, since others wait for its memory.
	slowestClient = 512 << 10
)

// refuseRead replies with an error of the view's.
func (s *Server) refuseRead(w http.ResponseWriter, err error) {
	if errors.Is(err, query.ErrTooLarge) {
		allow(w, 0)
		s.refuse(w, http.StatusBadRequest, "http_too_large", err.Error())
	} else if errors.Is(err, query.ErrSpan) {
		s.refuse(w, http.StatusBadRequest, "http_bad_request", err.Error())
	} else {
		s.busy(w, "memory for answers")
	}
}

// send writes a page between two pieces of text.
func send(w http.ResponseWriter, before string, page render.Page, after string) error {
	allow(w, time.Duration(page.Len())*time.Second/slowestClient)
	_, _ = io.WriteString(w, before) // a failure shows in the next write
	_, _ = page.WriteTo(w)
	_, err := io.WriteString(w, after)
	return err
}

// awaited returns the answer whose figures q asks for.
func (s *Server) awaited(q query.Query) agent.Answer {
	a := s.view.Headline(q)
	if q.After != nil && a.Epoch <= *q.After {
		return agent.Answer{Length: a.Length, Answer: node.Answer{Epoch: *q.After + 1}}
	}
	return a
}

// lookUp returns the page that q asks for, as it stands.
func (s *Server) lookUp(ctx context.Context, q query.Query) (render.Page, error) {
	if q.After != nil {
		a := s.agent.Latest()
		if a.Epoch <= *q.After {
			return render.Refusal(s.awaited(q), fmt.Sprintf("no epoch after %d has an answer yet", *q.After)), nil
		}
		if a.Total != nil {
			q.Epoch = &a.Epoch // or a read might settle for an older one that is at hand
		}
	}
	page, err := s.view.Read(ctx, q)
	if failed, ok := errors.AsType[*render.UnavailableError](err); ok {
		return render.Refusal(failed.Answer, failed.Error()), nil
	}
	return page, err
}

func (s *Server) answer(w http.ResponseWriter, r *http.Request) {
	q, ok := s.parse(w, r, "epoch", "start", "end", "month", "tz", "wait", "after", "safe", "min_coverage", "coverage_of", "region_counts", "own", "held_only")
	if !ok {
		return
	}
	page, err := s.lookUp(r.Context(), q)
	done := func() bool { return err != nil || page.HasFigures() || q.Epoch != nil && page.Final() }
	if !done() && s.waitOf(q) > 0 {
		page.Release()
		leave, ok := s.stay(w, r, s.waiters, q)
		if !ok {
			return
		}
		stopped := s.await(r.Context(), q, func(last bool) bool {
			if page, err = s.lookUp(r.Context(), q); done() || last {
				return true
			}
			page.Release()
			return false
		})
		leave()
		if stopped && !done() {
			page.Release()
			page = render.Refusal(s.awaited(q), agent.ErrStopped.Error())
		}
	}
	if err != nil {
		s.refuseRead(w, err)
		return
	}
	defer page.Release()
	w.Header()["Content-Length"] = []string{strconv.Itoa(page.Len() + len("\n"))}
	if page.HasFigures() {
		startJSON(w, http.StatusOK)
	} else {
		startJSON(w, http.StatusServiceUnavailable)
	}
	_ = send(w, "", page, "\n") // fails only if the client has gone
}

func (s *Server) waitOf(q query.Query) time.Duration {
	switch {
	case q.Wait != nil:
		return *q.Wait
	case q.After != nil:
		return s.agent.Latest().Length * 5 / 2 // the open epoch's deadline, at the latest
	}
	return 0
}

// await calls done after each new answer until it is true, and a last time if the wait ends first.
// It reports whether the agent's stop cut the wait short.
func (s *Server) await(ctx context.Context, q query.Query, done func(last bool) bool) (stopped bool) {
	feed := s.agent.Watch(q.Candidates())
	defer func() { feed.Close() }()
	ctx, cancel := context.WithTimeout(ctx, s.waitOf(q))
	defer cancel()
	for open := true; !done(!open); {
		select {
		case _, more := <-feed.C:
			// A feed also ends when a slow read lets it fill.
			stopped = !more && s.agent.Status().Stopping
			open = !stopped
			if open && !more {
				feed = s.agent.Watch(q.Candidates())
			}
		case <-ctx.Done():
			open = false
		}
	}
	return stopped
}

func (s *Server) names(w http.ResponseWriter, r *http.Request) {
	if !s.takesOnly(w, r, "window") {
		return
	}
	q, ok := s.parse(w, r)
	if !ok || !s.queue(w, r, s.fetches, 1) {
		return
	}
	defer s.fetches.Release(1)
	_ = s.agent.Refill(r.Context()) // fails only if the client has gone or the agent is stopping
	text, err := s.view.Names(r.Context(), q.Window)
	allow(w, time.Duration(len(text))*time.Second/slowestClient)
	if _, unavailable := errors.AsType[*render.UnavailableError](err); unavailable {
		fail(w, http.StatusServiceUnavailable, err.Error())
	} else if err != nil {
		s.refuseRead(w, err)
	} else {
		startJSON(w, http.StatusOK)
		_, _ = w.Write(text) // fails only if the client has gone
	}
}
