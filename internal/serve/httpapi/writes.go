package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
)

func (s *Server) readings(w http.ResponseWriter, r *http.Request) {
	sync := r.URL.RawQuery == "sync=true"
	if !sync && r.URL.RawQuery != "" && r.URL.RawQuery != "sync=false" {
		s.refuse(w, http.StatusBadRequest, "http_bad_request", "this route takes no query parameters but sync=true: the epoch and the readings go in the body")
		return
	}
	var pending agent.Pending
	var taken bool
	if lost := s.withBody(w, r, func(body []byte) {
		var refused *client.RefusedError
		if pending, refused = s.record(body, r.Header.Get(api.FirstTryHeader) == "true", r.Header.Get(api.SkipNewSeriesHeader) == "true"); refused != nil {
			reply(w, refused.StatusCode, refused.Reply)
		}
		taken = refused == nil
	}); lost {
		_, _ = s.agent.Record(nil, &summary.Batch{LostAny: true}) // fails only if the node takes no more writes
	}
	if taken { // The body's memory is free by now, so a slow disk holds up no other request.
		reply(w, http.StatusOK, pending.Receipt(sync))
	}
}

// record gives a body to the agent, or else returns why it is refused.
func (s *Server) record(body []byte, firstTry, skipNewSeries bool) (pending agent.Pending, _ *client.RefusedError) {
	request := newRequest(s.series)
	defer request.release()
	writes, err := decodeReadings(body, s.series, request.add)
	if err == nil {
		for _, b := range request.batches {
			if b.SkipNewSeries = skipNewSeries; b.Promise != nil {
				b.Promise.IsHeartbeat = b.Promise.Within > 0 && writes.feeder.ID == ""
			}
		}
		pending, err = s.agent.Write(node.Write{Write: own.Write{Batches: request.batches, Feeder: writes.feeder}, Epoch: writes.epoch, At: writes.at, FirstTry: firstTry})
	}
	if err == nil {
		if late := writes.late; late != nil && writes.at != 0 {
			s.agent.RecordLate(pending, request.batches, agent.Late{From: cmp.Or(late.From, writes.at), To: cmp.Or(late.To, writes.at)})
		}
		return pending, nil
	}
	refused := &client.RefusedError{StatusCode: http.StatusBadRequest, Reply: api.Error{Message: err.Error()}}
	switch wrong, misdated := errors.AsType[*node.WrongEpochError](err); {
	case misdated:
		// A feeder that makes promises writes again or flags what it loses, so this is no drop.
		if !writes.promised {
			s.agent.Drop("http_wrong_epoch", 1)
		}
		refused.StatusCode, refused.Reply.Epoch = http.StatusConflict, &wrong.Open
	case errors.Is(err, node.ErrStopping):
		s.agent.Drop("http_stopping", 1)
		refused.StatusCode = http.StatusServiceUnavailable
	default:
		if flags, at := refusal(body); at != 0 {
			s.agent.FlagRefused(at, flags)
		} else if !errors.Is(err, summary.ErrLimit) { // The node has flagged that.
			_, _ = s.agent.Record(writes.epoch, flags) // fails only if the epoch takes no writes
		}
		if full, ok := errors.AsType[*summary.RefusedError](err); ok && full.MayPass {
			refused.StatusCode = http.StatusServiceUnavailable
		}
		s.agent.Drop("http_bad_readings", 1)
	}
	return pending, refused
}

// exit holds a feeder's request for as long as the agent runs. Only a crash leaves it without a reply.
func (s *Server) exit(w http.ResponseWriter, r *http.Request) {
	leave, ok := s.stay(w, r, s.waiters, query.Query{})
	if !ok {
		return
	}
	defer leave()
	_ = http.NewResponseController(w).SetWriteDeadline(time.Time{}) // if it fails, so does the write
	if exit, err := s.agent.AwaitExit(r.Context()); err == nil {
		reply(w, http.StatusOK, exit)
	}
}

func (s *Server) leave(w http.ResponseWriter, _ *http.Request) {
	s.agent.Leave()
	reply(w, http.StatusOK, api.Done{Message: "leaving: this node is counted once more, at the next close, and then the agent exits"})
}

func (s *Server) forget(w http.ResponseWriter, r *http.Request) {
	s.withBody(w, r, func(body []byte) {
		allow(w, fetchTimeout)
		gone, err := decodeForget(body)
		if err != nil {
			fail(w, http.StatusBadRequest, err.Error())
		} else if err := s.agent.Forget(r.Context(), gone); err != nil {
			fail(w, http.StatusConflict, err.Error())
		} else {
			reply(w, http.StatusOK, api.Done{Message: forgotten(gone) + ", from the next answer on"})
		}
	})
}

func forgotten(gone api.Forget) string {
	switch {
	case gone.Seeds:
		return "the seeds are no longer waited for"
	case len(gone.Names) == 1:
		return fmt.Sprintf("node %q is no longer expected", gone.Names[0])
	case len(gone.Names) > 1:
		return fmt.Sprintf("the %d nodes are no longer expected", len(gone.Names))
	case gone.Keep > 0:
		return fmt.Sprintf("region %q is expected to have %d nodes", gone.Region, gone.Keep)
	}
	return fmt.Sprintf("region %q is no longer expected", gone.Region)
}

// ready takes for=rollout from whatever replaces agents a few at a time.
func (s *Server) ready(w http.ResponseWriter, r *http.Request) {
	switch forRollout, isCounted := r.URL.Query().Get("for") == "rollout", s.agent.Ready(); {
	case forRollout && s.agent.LetsRolloutGoOn(), !forRollout && isCounted:
		reply(w, http.StatusOK, api.Done{Message: "ready"})
	case isCounted && s.agent.HoldsNamedWrites():
		fail(w, http.StatusServiceUnavailable, agent.FeedersWait)
	case isCounted:
		fail(w, http.StatusServiceUnavailable, "this node is counted, but apart from the rest of the fleet: see /v1/status, and check its key, --network, --epoch and firewall")
	default:
		fail(w, http.StatusServiceUnavailable, "no answer has counted this node yet: if that lasts three epochs, see /v1/status")
	}
}
