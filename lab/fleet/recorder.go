package fleet

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"peerstat/api"
	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

// recorder guards what the processes have been told and have said. It grows until Forget.
type recorder struct {
	mu        sync.Mutex
	processes []*check.Process
	events    []scenario.Event
	// figures makes equal answers share a pointer, which the checker then checks once.
	figures map[figuresKey]*check.Figures
	metrics map[figuresKey]*check.Metric
}

type figuresKey struct {
	epoch  int64
	digest [sha256.Size]byte
}

// Record returns a copy of everything recorded so far. Its scenario is what
// really happened: clocks that agree, the cuts made, and each action when it was done.
func (f *Fleet) Record() *check.Record {
	f.relay.Flush()
	s := *f.network.scenario.Load()
	s.Nodes = slices.Clone(s.Nodes)
	for i := range s.Nodes {
		s.Nodes[i].Skew = 0
	}
	record := &check.Record{Scenario: &s, Base: f.Base(), End: f.Now()}
	record.Traffic = f.network.trafficUntil(f.Epoch())
	f.recorder.edit(func() {
		s.Events = slices.Clone(f.recorder.events)
		for _, p := range f.recorder.processes {
			c := *p
			c.Pauses, c.Writes, c.Answers = slices.Clone(p.Pauses), slices.Clone(p.Writes), slices.Clone(p.Answers)
			c.Load, c.Reads = maps.Clone(p.Load), slices.Clone(p.Reads)
			record.Processes = append(record.Processes, &c)
		}
	})
	return record
}

// Forget drops the writes, answers and traffic of the epochs before the given one, so that a long run stays small.
func (f *Fleet) Forget(before int64) {
	f.network.forget(before)
	r := &f.recorder
	r.edit(func() {
		maps.DeleteFunc(r.figures, func(k figuresKey, _ *check.Figures) bool { return k.epoch < before })
		maps.DeleteFunc(r.metrics, func(k figuresKey, _ *check.Metric) bool { return k.epoch < before })
		for _, p := range r.processes {
			p.Reads = slices.DeleteFunc(p.Reads, func(read check.Read) bool { return read.Epoch < before })
			p.Writes = slices.DeleteFunc(p.Writes, func(w check.Write) bool { return w.Epoch < before })
			p.Answers = slices.DeleteFunc(p.Answers, func(a check.Answer) bool { return a.Epoch < before })
		}
	})
}

// note records that an action is being done now.
func (f *Fleet) note(e scenario.Event) {
	f.recorder.edit(func() {
		e.At = f.Now()
		f.recorder.events = append(f.recorder.events, e)
	})
}

func (r *recorder) edit(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
}

func (r *recorder) add(p *check.Process) {
	r.edit(func() { r.processes = append(r.processes, p) })
}

func (r *recorder) ended(p *check.Process, at time.Duration) {
	r.edit(func() { p.Ended = min(p.Ended, at) })
}

// answered records an answer, unless its epoch is from before the scenario.
func (r *recorder) answered(p *check.Process, at time.Duration, base int64, a *api.Answer) error {
	answer := check.Answer{At: at, Epoch: a.Epoch - base, Status: check.Status(a.Status), Expected: a.Expected, Final: a.Final}
	answer.UnreachedSeeds, answer.LacksNewcomers = len(a.UnreachedSeeds) > 0, strings.HasPrefix(a.Doubt, node.DoubtNewcomers)
	if answer.Epoch < 0 {
		return nil
	}
	key := figuresKey{epoch: answer.Epoch}
	if a.Status != api.NotConverged {
		var err error
		if answer.Figures, err = figuresOf(a); err != nil {
			return err
		}
		// Coverage depends on what a node expects, so equal figures may get two keys. That costs only a second check.
		content, err := json.Marshal(api.Answer{Counted: a.Counted, Fingerprint: a.Fingerprint, Metrics: a.Metrics, RegionCounts: a.RegionCounts, UnlistedRegions: a.UnlistedRegions})
		if err != nil {
			return err
		}
		key.digest = sha256.Sum256(content)
	}
	r.edit(func() {
		if answer.Figures != nil {
			answer.Figures = share(&r.figures, key, answer.Figures)
		}
		// The stream and a fetch can pass each other between their stamps and this lock.
		i := len(p.Answers)
		for i > 0 && p.Answers[i-1].At > at {
			i--
		}
		// What the agent said before the deadline came before its final answer, even if that was read first.
		final := slices.IndexFunc(p.Answers[:i], func(b check.Answer) bool { return b.Epoch == answer.Epoch && b.Final })
		if final >= 0 && !a.Final && saidInTime(a) {
			i, answer.At = final, p.Answers[final].At
		}
		p.Answers = slices.Insert(p.Answers, i, answer)
	})
	return nil
}

// saidInTime reports whether the agent dates an answer to before its epoch's deadline.
func saidInTime(a *api.Answer) bool {
	epochs := clock.Epochs{Length: time.Duration(a.EpochSeconds * float64(time.Second))}
	return a.AgeSeconds <= (epochs.Deadline(0) - epochs.Close(0)).Seconds()
}

// share returns the value that the key has, and gives it this one if it has none.
func share[T any](known *map[figuresKey]*T, key figuresKey, value *T) *T {
	if *known == nil {
		*known = make(map[figuresKey]*T)
	}
	if (*known)[key] == nil {
		(*known)[key] = value
	}
	return (*known)[key]
}

func figuresOf(a *api.Answer) (*check.Figures, error) {
	fingerprint, err := strconv.ParseUint(a.Fingerprint, 16, 64)
	if err != nil {
		return nil, fmt.Errorf("the answer for epoch %d has no fingerprint: %w", a.Epoch, err)
	}
	figures := &check.Figures{
		Counted: a.Counted, Fingerprint: fingerprint, Regions: a.RegionCounts, Abridged: a.UnlistedRegions != nil && a.UnlistedRegions.Counted > 0,
		Gauges: make(map[string]check.Gauge), Counters: make(map[string]check.Counter), Distributions: make(map[string]check.Gauge),
	}
	if _, pooled := a.RegionCounts["*"]; pooled { // from an engine that does not count by region
		figures.Regions = nil
	}
	for name, g := range a.Gauges {
		figures.Gauges[name] = gaugeOf(g)
	}
	for name, g := range a.Distributions {
		figures.Distributions[name] = gaugeOf(g)
	}
	for name, c := range a.Counters {
		figures.Counters[name] = check.Counter{Count: c.Count, Sum: c.Sum}
	}
	return figures, nil
}

func gaugeOf(g api.Spread) check.Gauge {
	gauge := check.Gauge{Count: int(g.Count), Incomplete: g.Incomplete, Sum: math.Copysign(math.Inf(1), g.Mean), Mean: g.Mean, Min: g.Min, Max: g.Max}
	if g.Sum != nil {
		gauge.Sum = *g.Sum
	}
	for _, q := range g.Quantiles {
		gauge.Quantiles = append(gauge.Quantiles, check.Quantile(q))
	}
	return gauge
}
