package statsd

import (
	"bytes"
	"math"
	"strconv"
	"sync"
	"time"

	"peerstat/internal/agent/local"
	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/lookup"
	"peerstat/internal/ingest/relabel"
)

// maxObservations is how many are gathered before they are written.
const maxObservations = 1 << 16

// recorder turns lines into readings. It gathers them by series until a flush.
type recorder struct {
	epochs    clock.Epochs
	rounder   rounder
	spellings spellings
	gauges    gauges

	sums         []sum
	places       []*int // that point into sums
	observations int
	values       []summary.Observation // of one line

	// A write runs while the next lines are parsed. It has w and written to itself until it ends.
	writing sync.WaitGroup
	w       *writer
	written []sum
}

func newRecorder(cfg Config, sink local.Sink, seed uint64) *recorder {
	return &recorder{
		epochs:    clock.Epochs{Length: cfg.Epoch},
		rounder:   newRounder(seed),
		spellings: spellings{rules: cfg.Rules, known: lookup.New[*series](maxSpelt), names: map[summary.Key]bool{}},
		gauges:    gauges{signs: cfg.Signs, held: map[identity]*gauge{}},
		w:         newWriter(sink),
	}
}

// writer returns the writer once it is idle.
func (r *recorder) writer() *writer {
	r.writing.Wait()
	return r.w
}

func (r *recorder) epochAt(t time.Time) int64 { return r.epochs.At(time.Duration(t.UnixNano())) }

// tooLate reports whether the last epoch that a line may go into has closed. The listener's promise was broken at that very close, so that epoch is flagged.
func (r *recorder) tooLate(arrived, now time.Time) bool {
	return r.epochAt(arrived.Add(grace)) < r.epochAt(now)
}

// datagram gathers a datagram's lines.
func (r *recorder) datagram(text []byte, by sender, arrived, now time.Time) {
	epoch, tooLate := r.epochAt(arrived), r.tooLate(arrived, now)
	for text := range bytes.Lines(bytes.Trim(bytes.TrimPrefix(text, []byte("\ufeff")), "\x00")) {
		text = bytes.TrimSpace(text)
		if len(text) == 0 {
			continue
		}
		if r.observations >= maxObservations {
			r.flush(nil)
		}
		l, refused := parse(text)
		l.sender.from, l.sender.process = by.from, by.process
		if l.stamp != 0 && r.epochAt(time.Unix(l.stamp, 0)) != epoch && l.stamp != arrived.Unix() {
			refused = timestamped
		}
		refused = r.take(&l, refused, epoch, tooLate)
		if refused != nil {
			r.writer().refusals.add(refused, 1, text)
		}
	}
}

// take gathers a line, or flags its metric and says why it does not.
func (r *recorder) take(l *line, refused *refusal, epoch int64, tooLate bool) *refusal {
	if !l.typed {
		name, _ := splitName(string(l.name), nil)
		r.writer().doubtName(name)
		return refused
	}
	s := r.spellings.find(l)
	r.rounder.epoch, r.rounder.isInexact = epoch, false
	if refused == nil && s.refused == nil && !r.spellings.vouches(s, l) {
		refused = portOrValue
	}
	if l.stem != nil && s.stemDoubted != epoch {
		s.stemDoubted = epoch
		r.writer().doubtName(relabel.Name(string(l.stem)))
	}
	switch {
	case s.refused != nil:
		refused = s.refused
		if refused.advice == "" {
			return refused
		}
	case s.Kind == summary.Gauge:
		return r.takeGauge(s, l, refused, epoch, tooLate)
	case refused != nil:
	case tooLate: // It is missing from the epoch that has closed, for which the promise was broken.
		return late
	case s.Kind == summary.Counter:
		refused = r.takeCounter(s, l)
	case s.Kind == summary.Set:
		refused = r.takeMember(s, l)
	default:
		refused = r.takeTimer(s, l)
	}
	if refused != nil || r.rounder.isInexact {
		r.writer().doubt(s.Key)
	}
	return refused
}

// sumOf returns the series' sum, which the next flush writes.
func (r *recorder) sumOf(s *series) *sum { return r.sumAt(&s.place, s) }

func (r *recorder) sumAt(place *int, s *series) *sum {
	if *place == 0 {
		r.places, r.sums = append(r.places, place), append(r.sums, sum{Ref: s.ref})
		*place = len(r.sums)
	}
	return &r.sums[*place-1]
}

// flush starts to write what has been gathered, and has then called once that is done, unless it is nil.
func (r *recorder) flush(then func(*writer)) {
	w := r.writer()
	for _, place := range r.places {
		*place = 0
	}
	clear(r.places)
	r.places, r.sums, r.written, r.observations = r.places[:0], r.written[:0], r.sums, 0
	r.writing.Go(func() {
		w.write(r.written)
		clear(r.written)
		if then != nil {
			then(w)
		}
	})
}

// lose accounts for datagrams that were never read.
func (r *recorder) lose(why *refusal, datagrams uint64) {
	r.flush(nil)
	r.writer().refusals.add(why, datagrams, nil)
	r.writer().lose()
}

func (r *recorder) takeGauge(s *series, l *line, refused *refusal, epoch int64, tooLate bool) *refusal {
	g := r.gauges.find(s, l)
	l.sender.container += s.origin
	if refused == nil {
		refused = r.gauges.follow(g, s, l, epoch)
	} else {
		g.known = false
	}
	if tooLate { // The gauge has followed it, since later changes start from there.
		return late
	}
	sum := r.sumAt(&g.place, s)
	sum.gauge, sum.doubted = g.value, refused != nil
	if refused == nil {
		sum.lines++
	}
	return refused
}

func (r *recorder) takeCounter(s *series, l *line) *refusal {
	// Whole, unsampled values stay out of floating point, which is exact only to 2^53.
	var amount uint64
	var rough float64
	for rest, more := l.values, true; more; {
		var text []byte
		text, rest, more = cut(rest, ':')
		if n, whole := wholeNumber(text); whole && l.rate == 1 && n <= math.MaxInt64-amount {
			amount += n
			continue
		}
		v, ok := number(text)
		switch rough += v / l.rate; {
		case !ok:
			return badValue
		case v < 0:
			return negativeCounter
		}
	}
	if rough > 0 {
		if rough+float64(amount) >= 1<<63 {
			return badValue
		}
		amount += r.rounder.round(rough, s)
	}
	if amount > math.MaxInt64-r.sumOf(s).amount { // The node will refuse it, and it must not take other lines with it.
		r.flush(nil)
	}
	sum := r.sumOf(s)
	sum.amount += amount
	sum.lines++
	return nil
}

func wholeNumber(text []byte) (uint64, bool) {
	n, err := strconv.ParseUint(string(bytes.TrimSpace(text)), 10, 63)
	return n, err == nil
}

func (r *recorder) takeTimer(s *series, l *line) *refusal {
	r.values = r.values[:0]
	for rest, more := l.values, true; more; {
		var text []byte
		text, rest, more = cut(rest, ':')
		v, ok := number(text)
		if !ok {
			return badValue
		}
		r.values = append(r.values, summary.Observation{Value: v, Weight: r.rounder.round(1/l.rate, s)})
	}
	sum := r.sumOf(s)
	sum.observations = append(sum.observations, r.values...)
	sum.lines++
	r.observations += len(r.values)
	return nil
}

func (r *recorder) takeMember(s *series, l *line) *refusal {
	const observationBytes = 16
	if l.rate < 1 {
		return sampledSet
	}
	sum := r.sumOf(s)
	sum.members = append(sum.members, string(l.values))
	sum.lines++
	r.observations += 2 + len(l.values)/observationBytes
	return nil
}
