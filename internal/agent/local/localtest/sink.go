// Package localtest is a local.Sink for testing feeders without an agent. It keeps a node's real
// readings and their limits, and is safe for concurrent use.
package localtest

import (
	"cmp"
	"fmt"
	"maps"
	"sync"
	"time"

	"peerstat/api"
	"peerstat/internal/agent/local"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
)

// Sink starts with epoch 0 open.
type Sink struct {
	mu       sync.Mutex
	epoch    int64
	readings summary.Readings
	drops    map[string]uint64
	problems map[string]string
	dated    map[time.Duration]*Sink
}

// NewSink returns an empty sink.
func NewSink() *Sink {
	return &Sink{drops: map[string]uint64{}, problems: map[string]string{}, dated: map[time.Duration]*Sink{}}
}

// Backdated implements local.Sink.
func (s *Sink) Backdated(at time.Duration) local.Sink {
	s.mu.Lock()
	defer s.mu.Unlock()
	at = at.Truncate(time.Minute)
	s.dated[at] = cmp.Or(s.dated[at], NewSink())
	return s.dated[at]
}

// Dated returns what has been backdated, by the start of its minute.
func (s *Sink) Dated() map[time.Duration]*summary.Summary {
	s.mu.Lock()
	defer s.mu.Unlock()
	minutes := map[time.Duration]*summary.Summary{}
	for at, sink := range s.dated {
		minutes[at] = sink.Peek()
	}
	return minutes
}

// Record implements local.Sink.
func (s *Sink) Record(epoch *int64, batches ...*summary.Batch) (api.Receipt, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if epoch != nil && *epoch != s.epoch {
		return api.Receipt{}, fmt.Errorf("epoch %d is not open", *epoch)
	}
	return api.Receipt{Epoch: s.epoch, Counted: true}, s.readings.Add(batches...)
}

// Drop implements local.Sink.
func (s *Sink) Drop(reason string, n uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.drops[reason] += n
}

// Report implements local.Sink.
func (s *Sink) Report(code, message string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.problems[code] = message
}

// Resolve implements local.Sink.
func (s *Sink) Resolve(code string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.problems, code)
}

// Peek returns what the open epoch holds so far.
func (s *Sink) Peek() *summary.Summary {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.freeze()
}

// CloseEpoch returns what the open epoch holds, and opens the next.
func (s *Sink) CloseEpoch() *summary.Summary {
	s.mu.Lock()
	defer s.mu.Unlock()
	closed := s.freeze()
	s.epoch, s.readings = s.epoch+1, summary.Readings{}
	return closed
}

func (s *Sink) freeze() *summary.Summary {
	return s.readings.Freeze(summary.Origin{ID: ident.Of("test", "test"), Name: "test", Epoch: s.epoch})
}

// Drops returns the counts by reason.
func (s *Sink) Drops() map[string]uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.drops)
}

// Problems returns the messages by code.
func (s *Sink) Problems() map[string]string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.problems)
}

// Describe writes a summary as "gauge a=1.5; counter b=7; distribution c=3 values, sum 9".
func Describe(s *summary.Summary) string {
	text := ""
	for i := range s.Metrics {
		m := &s.Metrics[i]
		if i > 0 {
			text += "; "
		}
		switch m.Kind {
		case summary.Gauge:
			text += fmt.Sprintf("gauge %s=%v", m.Name, m.Min())
		case summary.Counter:
			text += fmt.Sprintf("counter %s=%v", m.Name, m.Total())
		case summary.Set:
			text += fmt.Sprintf("set %s=%d of %d", m.Name, m.Distinct().Value, m.Count())
		default:
			text += fmt.Sprintf("distribution %s=%d values, sum %v", m.Name, m.Count(), m.Sum())
		}
	}
	return text
}
