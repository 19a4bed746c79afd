package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"peerstat/internal/base/clock"
)

// Report is the verdict on a run. Its figures cover the measured epochs.
type Report struct {
	// Lost is how many writes of a scenario that tests settlement were allowed to be lost.
	Lost int
	// Violations are from every epoch, warm-up included. A run passes only if there are none.
	Violations []Violation
	// Epochs runs from epoch 0 to the last measured one.
	Epochs []*EpochReport
	// Answers is how many were checked, and Distinct how many different sets of figures they had.
	Answers, Distinct int
	// Series is how many groups of labelled series were checked.
	Series int
	Wait   Wait
	Delays
	Bytes Bytes
	Ranks Ranks
	Off   Off
	Notes []string
}

// EpochReport is the verdict on one epoch.
type EpochReport struct {
	Epoch    int64
	Measured bool
	// Owed says that the connected nodes had to end on one answer that counts them all.
	Owed bool
	// Present nodes were up from the opening to the close. Connected ones were up
	// and on the majority side until the deadline.
	Present, Connected int
	// Answer is what most connected nodes end on, and Holders how many have its figures.
	Answer  Answer
	Holders int
	// Truth is right for the nodes that Answer counts or, if they are not known, for those present.
	Truth *Figures

	Violations                []Violation
	Answers, Distinct, Series int
	Wait                      Wait
	Delays
	// Bytes are those sent from this epoch's close to the next.
	Bytes Bytes
	Ranks Ranks
	Off   Off

	formats []string // of Violations
	waits   []wait
	delays  delays
}

// Times sums up some time over (node, epoch) pairs. Infinite of them are clock.Never.
type Times struct {
	Pairs, Infinite       int
	Median, P90, P99, Max time.Duration
}

// TimesOf sorts the times and sums them up.
func TimesOf(times []time.Duration) Times {
	if len(times) == 0 {
		return Times{}
	}
	t := Times{Pairs: len(times), Median: percentile(times, 50), P90: percentile(times, 90), P99: percentile(times, 99), Max: percentile(times, 100)}
	finite, _ := slices.BinarySearch(times, clock.Never)
	t.Infinite = len(times) - finite
	return t
}

// Wait is the time from the close until a connected node holds the answer that it
// ends with, over (node, epoch) pairs. It is clock.Never, and counts as the
// slowest, if there is no answer or it is not known to count every connected node.
type Wait struct {
	Times
	// WorstRegion has the highest P99 of its own, RegionP99.
	WorstRegion string
	RegionP99   time.Duration
	// Settled is P99 with any answer taken as right, for engines that are not exact.
	Settled time.Duration
}

type wait struct {
	region     string
	right, any time.Duration
}

// Bytes are those sent per node per epoch.
type Bytes struct {
	Mean, CrossRegion, Datagrams float64
	// Busiest is the most that one node sent in one epoch.
	Busiest int64
	// Kinds splits Mean by kind of message, and BusiestKinds splits Busiest.
	Kinds, BusiestKinds map[string]float64
	// Leading splits Datagrams as in Traffic.
	Leading map[string]float64
	// Overflowed is how many datagrams found a link's queue full, in all.
	Overflowed int64
	// Settling and BusiestSettling are Mean and Busiest for settlement, whose bytes are in no other field.
	Settling        float64
	BusiestSettling int64
}

// Ranks are the largest rank errors in any answer.
type Ranks struct{ P50, P99, Any Rank }

// Rank is a stated rank error and a true one.
type Rank struct{ Stated, True float64 }

func (r *Rank) include(other Rank) {
	*r = Rank{max(r.Stated, other.Stated), max(r.True, other.True)}
}

func (r *Ranks) note(q Quantile, actual float64) {
	rank := Rank{q.RankError, actual}
	r.Any.include(rank)
	switch q.Q {
	case 0.5:
		r.P50.include(rank)
	case 0.99:
		r.P99.include(rank)
	}
}

func (r *Report) add(e *EpochReport) {
	r.Violations = append(r.Violations, e.Violations...)
	r.Answers += e.Answers
	r.Distinct += e.Distinct
	r.Series += e.Series
	r.Epochs = append(r.Epochs, e)
}

func (r *Report) finish(rec *Record) {
	s := rec.Scenario
	r.Epochs = slices.DeleteFunc(r.Epochs, func(e *EpochReport) bool { return e.Epoch < 0 || e.Epoch > s.Last() })
	var waits []wait
	var all delays
	for _, e := range r.Epochs {
		if e.Measured && s.Calendar().Deadline(e.Epoch) <= rec.End {
			waits = append(waits, e.waits...)
			all.include(e.delays)
			r.Off.include(e.Off)
			r.Ranks.P50.include(e.Ranks.P50)
			r.Ranks.P99.include(e.Ranks.P99)
			r.Ranks.Any.include(e.Ranks.Any)
		}
		e.waits, e.delays = nil, delays{}
	}
	r.Wait, r.Delays = summarise(waits), all.summarise()
	r.Bytes = rec.bytes(s.Warmup, s.Last())
}

func summarise(waits []wait) Wait {
	if len(waits) == 0 {
		return Wait{}
	}
	var right, settled []time.Duration
	regions := map[string][]time.Duration{}
	for _, w := range waits {
		right, settled = append(right, w.right), append(settled, w.any)
		regions[w.region] = append(regions[w.region], w.right)
	}
	sum := Wait{Times: TimesOf(right), Settled: percentile(settled, 99)}
	for _, name := range slices.Sorted(maps.Keys(regions)) {
		if p99 := percentile(regions[name], 99); p99 > sum.RegionP99 || sum.WorstRegion == "" {
			sum.WorstRegion, sum.RegionP99 = name, p99
		}
	}
	return sum
}

// percentile sorts waits, and returns the least that at least p% are no longer than.
func percentile(waits []time.Duration, p int) time.Duration {
	slices.Sort(waits)
	return waits[(len(waits)*p+99)/100-1]
}

// bytes averages the traffic of the whole windows that follow the closes of epochs first to last.
func (rec *Record) bytes(first, last int64) Bytes {
	nodes := 0
	for _, n := range rec.Scenario.Nodes {
		if !n.Spare {
			nodes++
		}
	}
	whole := min(int64(len(rec.Traffic)), rec.Scenario.Calendar().At(rec.End))
	windows := rec.Traffic[min(max(first+1, 0), whole):min(max(last+2, 0), whole)]
	share := 1 / float64(cmp.Or(nodes*len(windows), 1))
	b := Bytes{Kinds: map[string]float64{}, BusiestKinds: map[string]float64{}, Leading: map[string]float64{}}
	var busiest map[string]int64
	for _, t := range windows {
		for _, sent := range t.Sent {
			b.Mean += float64(sent) * share
			if sent > b.Busiest {
				b.Busiest, busiest = sent, t.Busiest
			}
		}
		for _, sent := range t.Settling {
			b.Settling, b.BusiestSettling = b.Settling+float64(sent)*share, max(b.BusiestSettling, sent)
		}
		b.Overflowed += t.Overflowed
		b.CrossRegion += float64(t.CrossRegion) * share
		b.Datagrams += float64(t.Datagrams) * share
		for kind, sent := range t.Leading {
			b.Leading[kind] += float64(sent) * share
		}
		for kind, sent := range t.Kinds {
			b.Kinds[kind] += float64(sent) * share
		}
	}
	for kind, sent := range busiest {
		b.BusiestKinds[kind] = float64(sent)
	}
	return b
}
