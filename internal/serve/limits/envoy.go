package limits

// This file is Envoy's rate limit service, version 3. Its few fields are read and written here,
// since the generated package would add 4 MB to every agent's memory: see journal/fleet-wide-limits.md.

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"peerstat/internal/ingest/otlp"
	"peerstat/internal/protocol/limit"
)

// EnvoyPath is the method that Envoy calls.
const EnvoyPath = "/envoy.service.ratelimit.v3.RateLimitService/ShouldRateLimit"

// maxCall is the longest request, in bytes.
const maxCall = 16 << 10

// Field numbers, by message.
const (
	requestDescriptors, requestHits       = 2, 3
	descriptorEntries, descriptorHits     = 1, 3
	descriptorIsNegative                  = 4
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

// readRequest returns a question for each descriptor. A cost of zero is how Envoy asks without spending.
func readRequest(message []byte) (questions []question, err error) {
	var descriptors [][]byte
	hits := uint64(1)
	err = eachField(message, func(f field) error {
		switch f.id {
		case requestDescriptors:
			descriptors = append(descriptors, f.bytes)
		case requestHits:
			hits = max(f.number, 1)
		}
		return nil
	})
	for i := 0; i < len(descriptors) && err == nil; i++ {
		questions = append(questions, question{cost: hits})
		err = questions[i].readDescriptor(descriptors[i])
	}
	if err == nil && len(questions) == 0 {
		err = errors.New("the request has no descriptor")
	}
	return questions, err
}

// readDescriptor takes the limit's name from the first entry's key, and joins the entries' values into the key.
func (q *question) readDescriptor(descriptor []byte) error {
	var values []string
	err := eachField(descriptor, func(f field) error {
		switch {
		case f.id == descriptorEntries:
			values = append(values, "")
			return eachField(f.bytes, func(f field) error {
				if f.id == entryKey && len(values) == 1 {
					q.limit = string(f.bytes)
				} else if f.id == entryValue {
					values[len(values)-1] = string(f.bytes)
				}
				return nil
			})
		case f.id == descriptorHits:
			q.cost = 0
			return eachField(f.bytes, func(f field) error {
				if f.id == wrappedValue {
					q.cost = f.number
				}
				return nil
			})
		case f.id == descriptorIsNegative && f.number != 0:
			return errors.New("negative hits are not taken: what a key has used is never given back")
		}
		return nil
	})
	q.key = strings.Join(values, "|")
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

func (s *Service) shouldRateLimit(w http.ResponseWriter, r *http.Request) {
	switch decisions, err := s.decideCall(r); {
	case errors.Is(err, limit.ErrStarting):
		otlp.Refuse(w, r, http.StatusServiceUnavailable, err.Error())
	case err != nil:
		otlp.Refuse(w, r, http.StatusBadRequest, err.Error())
	default:
		otlp.ReplyCall(w, encodeResponse(decisions))
	}
}

// decideCall counts nothing of a request that has a mistake.
func (s *Service) decideCall(r *http.Request) ([]limit.Decision, error) {
	message, err := otlp.ReadCall(r, maxCall)
	if err != nil {
		return nil, err
	}
	questions, err := readRequest(message)
	gate, _ := s.node.Gate()
	for _, q := range questions {
		if err == nil {
			err = gate.Check(q.limit, q.key)
		}
		if err == nil && q.cost > limit.MaxAmount {
			err = errCost
		}
	}
	decisions := make([]limit.Decision, len(questions))
	for i := 0; i < len(questions) && err == nil; i++ {
		decisions[i], err = s.decide(questions[i])
	}
	return decisions, err
}
