package limits

// This file is Envoy's rate limit service, version 3. Its few fields are read and written here,
// since the generated package would add 4 MB to every agent's memory: see journal/fleet-wide-limits.md.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"peerstat/internal/agent/local"
	"peerstat/internal/ingest/otlp"
	"peerstat/internal/protocol/limit"
)

// EnvoyPath is the method that Envoy calls.
const EnvoyPath = "/envoy.service.ratelimit.v3.RateLimitService/ShouldRateLimit"

const (
	// maxCall is the longest request, in bytes. Envoy takes 60 KiB of a client's headers, and several descriptors may repeat them.
	maxCall        = 512 << 10
	maxDescriptors = 256
	// problemEnvoy is the code of the problem that a call has, or has had within problemLasts.
	problemEnvoy, problemLasts = "envoy_call_unsupported", 5 * time.Minute
)

// Field numbers, by message.
const (
	requestDescriptors, requestHits       = 2, 3
	descriptorEntries, descriptorHits     = 1, 3
	descriptorLimit, descriptorIsNegative = 2, 4
	entryKey, entryValue, wrappedValue    = 1, 2, 1
	responseCode, responseStatuses        = 1, 2
	responseHeaders                       = 3
	statusCode, statusReset, resetSeconds = 1, 4, 1
	headerKey, headerValue                = 1, 2
)

// The codes of a response, and of each status in it.
const codeOK, codeOverLimit = 1, 2

// field is one of a protobuf message's. It has number if it is a varint, and bytes if it has a length.
type field struct {
	id     protowire.Number
	number uint64
	bytes  []byte
}

func eachField(message []byte, take func(field) error) error {
	for len(message) > 0 {
		id, kind, length := protowire.ConsumeField(message)
		if length < 0 {
			return fmt.Errorf("the message is no RateLimitRequest: %w", protowire.ParseError(length))
		}
		_, _, tag := protowire.ConsumeTag(message)
		f := field{id: id}
		switch kind {
		case protowire.VarintType:
			f.number, _ = protowire.ConsumeVarint(message[tag:])
		case protowire.BytesType:
			f.bytes, _ = protowire.ConsumeBytes(message[tag:])
		}
		if err := take(f); err != nil {
			return err
		}
		message = message[length:]
	}
	return nil
}

// descriptor is one of a call's questions.
type descriptor struct {
	question
	// hasOwnCost is set unless the cost is the call's.
	hasOwnCost bool
	// ignored names a field that it has and that is not honoured.
	ignored string
}

// readRequest returns a call's descriptors. A cost of zero is how Envoy asks without spending.
func readRequest(message []byte) (descriptors []descriptor, err error) {
	var encoded [][]byte
	hits := uint64(1)
	err = eachField(message, func(f field) error {
		switch f.id {
		case requestDescriptors:
			encoded = append(encoded, f.bytes)
		case requestHits:
			hits = max(f.number, 1)
		}
		return nil
	})
	if len(encoded) > maxDescriptors {
		return nil, fmt.Errorf("the call has %d descriptors, and may have %d", len(encoded), maxDescriptors)
	}
	for i := 0; i < len(encoded) && err == nil; i++ {
		descriptors = append(descriptors, descriptor{question: question{cost: hits}})
		err = descriptors[i].read(encoded[i])
	}
	return descriptors, err
}

// read takes the limit's name from the first entry's key, and joins the entries' values into the key.
func (d *descriptor) read(encoded []byte) error {
	var values []string
	isNegative := false
	err := eachField(encoded, func(f field) error {
		switch f.id {
		case descriptorEntries:
			values = append(values, "")
			return eachField(f.bytes, func(f field) error {
				if f.id == entryKey && len(values) == 1 {
					d.limit = string(f.bytes)
				} else if f.id == entryValue {
					values[len(values)-1] = string(f.bytes)
				}
				return nil
			})
		case descriptorHits:
			d.cost, d.hasOwnCost = 0, true
			return eachField(f.bytes, func(f field) error {
				if f.id == wrappedValue {
					d.cost = f.number
				}
				return nil
			})
		case descriptorLimit:
			d.ignored = "a limit of its own, but only the agent's limits hold: give the key an override there"
		case descriptorIsNegative:
			isNegative = f.number != 0
		}
		return nil
	})
	if isNegative {
		d.cost, d.hasOwnCost, d.ignored = 0, false, "negative hits, but what a key has used is never given back"
	}
	d.key, d.cost = strings.Join(values, "|"), min(d.cost, limit.MaxAmount)
	if limit.CheckKey(d.key) != nil { // The values are often a client's own text.
		d.key = fmt.Sprintf("sha256:%x", sha256.Sum256([]byte(d.key)))
	}
	return err
}

func appendNumber(b []byte, id protowire.Number, v uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, id, protowire.VarintType), v)
}

func appendBytes(b []byte, id protowire.Number, v []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(b, id, protowire.BytesType), v)
}

func encodeResponse(decisions []limit.Decision) []byte {
	var statuses []byte
	code, retryAfter := uint64(codeOK), int64(0)
	for _, d := range decisions {
		status := appendNumber(nil, statusCode, codeOK)
		if d.Verdict != limit.Allowed {
			seconds := wholeSeconds(d.RetryAfter)
			status = appendBytes(appendNumber(nil, statusCode, codeOverLimit), statusReset, appendNumber(nil, resetSeconds, uint64(seconds)))
			code, retryAfter = codeOverLimit, max(retryAfter, seconds)
		}
		statuses = appendBytes(statuses, responseStatuses, status)
	}
	response := append(appendNumber(nil, responseCode, code), statuses...)
	if code == codeOK {
		return response
	}
	header := appendBytes(appendBytes(nil, headerKey, []byte("retry-after")), headerValue, strconv.AppendInt(nil, retryAfter, 10))
	return appendBytes(response, responseHeaders, header)
}

// shouldRateLimit fails a call only while the agent cannot count a quota, since Envoy lets a request pass whose call fails.
func (s *Service) shouldRateLimit(w http.ResponseWriter, r *http.Request) {
	decisions, err := s.decideCall(r)
	if errors.Is(err, limit.ErrStarting) {
		otlp.Refuse(w, r, http.StatusServiceUnavailable, err.Error())
		return
	}
	if err != nil {
		if r.Context().Err() == nil { // Otherwise Envoy has given up on the call.
			s.envoy.complain("a request is denied, because Envoy's call cannot be decided: " + err.Error())
		}
		decisions = []limit.Decision{{Verdict: limit.OverRate, RetryAfter: time.Second}}
	}
	otlp.ReplyCall(w, encodeResponse(decisions))
}

// decideCall returns a decision for each descriptor. Those that repeat a limit and a key count once, and those of unknown limits not at all.
func (s *Service) decideCall(r *http.Request) ([]limit.Decision, error) {
	message, err := otlp.ReadCall(r, maxCall)
	if err != nil {
		return nil, err
	}
	descriptors, err := readRequest(message)
	if err != nil {
		return nil, err
	}
	gate, now := s.node.Gate()
	var questions []limit.Question
	place := func(d descriptor) int {
		return slices.IndexFunc(questions, func(q limit.Question) bool { return q.Limit == d.limit && q.Key == d.key })
	}
	for _, d := range descriptors {
		if err := gate.Check(d.limit); err != nil {
			s.envoy.complain("one of Envoy's descriptors limits nothing: " + err.Error())
			continue
		}
		if d.ignored != "" {
			s.envoy.complain(fmt.Sprintf("Envoy's descriptor for %s has %s", d.limit, d.ignored))
		}
		q := limit.Question{Limit: d.limit, Key: d.key, Cost: float64(d.cost)}
		if at := place(d); at < 0 {
			questions = append(questions, q)
		} else if q.Cost > questions[at].Cost {
			questions[at] = q
		}
	}
	// Envoy's call after a reply has only descriptors with costs of their own.
	if !slices.ContainsFunc(descriptors, func(d descriptor) bool { return !d.hasOwnCost }) {
		for i, q := range questions {
			if q.Cost > 0 {
				questions[i] = s.envoy.unpaid.take(now.Mono, q)
			}
		}
	}
	decided := make([]limit.Decision, len(questions))
	if err := gate.AllowAll(now, questions, decided); err != nil {
		return nil, err
	}
	hasPassed := !slices.ContainsFunc(decided, func(d limit.Decision) bool { return d.Verdict != limit.Allowed })
	for i, q := range questions {
		if hasPassed && q.Cost == 0 {
			s.envoy.unpaid.add(now.Mono, q, decided[i].Pass)
		}
		if verdict := decided[i].Verdict; decided[i].Record && q.Cost > 0 {
			if q.IsServed {
				verdict = limit.Allowed
			}
			s.record(question{q.Limit, q.Key, uint64(q.Cost)}, verdict)
		}
	}
	decisions := make([]limit.Decision, len(descriptors))
	for i, d := range descriptors {
		if at := place(d); at >= 0 {
			decisions[i] = decided[at]
		}
	}
	return decisions, nil
}

// envoy is what the service remembers of Envoy's calls.
type envoy struct {
	sink   local.Sink
	unpaid unpaid
	// mu guards withdrawal, which ends the problem.
	mu         sync.Mutex
	withdrawal *time.Timer
}

// complain shows a problem, until no call has had any for problemLasts.
func (e *envoy) complain(message string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.withdrawal == nil {
		e.withdrawal = time.AfterFunc(problemLasts, func() { e.sink.Resolve(problemEnvoy) })
	}
	e.withdrawal.Reset(problemLasts)
	e.sink.Report(problemEnvoy, message)
}
