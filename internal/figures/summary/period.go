package summary

import (
	"errors"
	"fmt"
	"slices"

	"peerstat/internal/base/ident"
)

const (
	// Slices is how many parts a Period or a Window is cut into, by StripeOf. The limits on names and series apply to each.
	Slices = 16
	// MaxPeriod is the most epochs that a Period spans.
	MaxPeriod = 1 << 16
)

// Period is what some processes took in a short run of epochs, usually a minute. It knows how many of them each epoch
// counts, and how many reported each metric there, so periods of different processes add up exactly. It is immutable.
type Period struct {
	first  int64
	nodes  []attendance // for each epoch from first on
	slices [Slices]periodSlice
}

// attendance counts the processes of one epoch, as Head does.
type attendance struct {
	counted, idle, feeding, incomplete, stopping int
	// expected is the most nodes that any of them, or the live answer, expected in the fleet.
	expected int
	// answers is 1 if this is a live answer.
	answers int
}

func (a *attendance) fields() []*int {
	return []*int{&a.counted, &a.idle, &a.feeding, &a.incomplete, &a.stopping, &a.expected, &a.answers}
}

// reporters counts the processes that reported one metric in one epoch, as Metric does.
type reporters struct{ nodes, whole, incomplete int }

func (r *reporters) fields() []*int { return []*int{&r.nodes, &r.whole, &r.incomplete} }

type periodSlice struct {
	figures *Summary // nil if the slice has nothing
	// reporters has each metric's, for each epoch of the period.
	reporters map[Key][]reporters
}

// Counted returns the period of one epoch in which a process was counted. The summary is the one that it froze.
// The process expected so many nodes in the fleet, which says what is owed if the epoch has no live answer.
func Counted(leaf *Summary, expected int) *Period {
	return periodOf(leaf, attendance{counted: leaf.Counted, feeding: leaf.Feeding, incomplete: leaf.Incomplete, stopping: leaf.Stopping, expected: min(expected, MaxNodes)}, true)
}

// Uncounted returns the period of readings that no epoch counts a process for: those of an epoch that it sat out, or
// further ones of an epoch that Counted has. Gauges are left out, since they have one reading for each counted process.
func Uncounted(leaf *Summary) *Period {
	return periodOf(leaf.Select(func(k Key) bool { return k.Kind != Gauge }), attendance{}, false)
}

// SatOut returns the period of a node that no process of its own counts in some epochs, because it was starting or down.
// It says that the node owes nothing more for them.
func SatOut(first, last int64) *Period {
	return &Period{first: first, nodes: slices.Repeat([]attendance{{idle: 1}}, int(last-first+1))}
}

// Answered returns the period of one epoch's live answer, which expected so many nodes. A metric is taken from the
// headline if that holds it, and otherwise from a stripe. Pass one summary for each stripe that is needed, with an empty one
// for a stripe that cannot be had: the period counts the fewest nodes that any of them does.
func Answered(expected int, headline *Summary, stripes ...*Summary) *Period {
	all := headline.Vouched().withoutMetrics()
	all.Metrics, all.Dropped = slices.Clone(headline.Metrics), slices.Clone(headline.Dropped)
	a := attendance{counted: all.Counted, feeding: all.Feeding, incomplete: all.Incomplete, stopping: all.Stopping, expected: min(expected, MaxNodes), answers: 1}
	for _, stripe := range stripes {
		a.counted, all.MoreDropped = min(a.counted, stripe.Counted), all.MoreDropped || stripe.MoreDropped
		more := stripe.Select(func(k Key) bool { return headline.Metric(k.Kind, k.Name) == nil })
		all.Metrics, all.Dropped = append(all.Metrics, more.Metrics...), append(all.Dropped, more.Dropped...)
	}
	slices.SortFunc(all.Metrics, func(a, b Metric) int { return a.compare(b.Key) })
	slices.SortFunc(all.Dropped, Key.compare)
	all.Dropped = slices.Compact(all.Dropped)
	return periodOf(all, a, true)
}

func periodOf(s *Summary, a attendance, counted bool) *Period {
	p := &Period{first: s.Epoch, nodes: []attendance{a}}
	for i, part := range s.Vouched().Split(Slices) {
		if part.isBlank() {
			continue
		}
		slice := periodSlice{figures: &Summary{Head: spanHead(s.Epoch, s.Epoch)}, reporters: map[Key][]reporters{}}
		slice.figures.gather([]*Summary{part}, plan{window: true, period: true})
		for _, m := range part.Metrics {
			slice.reporters[m.Key] = []reporters{{m.Nodes * oneIf(counted), m.whole * oneIf(counted), m.Incomplete}}
		}
		p.slices[i] = slice
	}
	return p
}

func (s *Summary) isBlank() bool {
	return s == nil || len(s.Metrics) == 0 && len(s.Dropped) == 0 && !s.MoreDropped
}

// spanHead returns the head of a period's or a window's slice, whose nodes are counted elsewhere.
func spanHead(first, last int64) Head {
	return Head{Prefix: ident.Fleet, FirstEpoch: first, Epoch: last, Epochs: int(last - first + 1)}
}

// Span returns the period's first and last epoch.
func (p *Period) Span() (first, last int64) { return p.first, p.first + int64(len(p.nodes)) - 1 }

// NodeEpochs returns how many processes the period counts, added up over its epochs.
func (p *Period) NodeEpochs() (n int64) {
	for _, a := range p.nodes {
		n += int64(a.counted)
	}
	return n
}

// AddPeriods returns the sum of periods that have no reading in common, which the caller must prove: those of different
// processes, of different epochs, or both. Its span runs from their first epoch to their last.
// Counts and sums are exact, and quantiles keep their bounds.
func AddPeriods(parts ...*Period) (*Period, error) {
	if len(parts) == 0 {
		return nil, errors.New("a period needs an epoch")
	}
	first, last := parts[0].Span()
	for _, part := range parts {
		from, to := part.Span()
		first, last = min(first, from), max(last, to)
	}
	if uint64(last-first) >= MaxPeriod {
		return nil, fmt.Errorf("a period has at most %d epochs", MaxPeriod)
	}
	sum := &Period{first: first, nodes: make([]attendance, last-first+1)}
	live := false
	for _, part := range parts {
		for i, a := range part.nodes {
			to := sum.nodes[part.first-first+int64(i):]
			if live = live || a.answers > 0; to[0].answers+a.answers > 0 && to[0] != (attendance{}) && a != (attendance{}) {
				return nil, fmt.Errorf("cannot add anything to the live answer of epoch %d", part.first+int64(i))
			}
			a.expected = max(a.expected-to[0].expected, 0)
			addCounts(to, []attendance{a})
		}
	}
	// Live answers are only added up to be read, and have been pruned for the last time.
	how := plan{window: true, period: !live, nodeEpochs: int(sum.NodeEpochs())}
	for i := range sum.slices {
		var figures []*Summary
		all := map[Key][]reporters{}
		for _, part := range parts {
			if slice := part.slices[i]; slice.figures != nil {
				figures = append(figures, slice.figures)
				for j := range slice.figures.Metrics {
					key := slice.figures.Metrics[j].Key
					if all[key] == nil {
						all[key] = make([]reporters, len(sum.nodes))
					}
					addCounts(all[key][part.first-first:], slice.reporters[key])
				}
			}
		}
		s, err := addSlices(first, last, figures, how)
		if err != nil {
			return nil, err
		}
		sum.slices[i] = periodSlice{s, all}
	}
	return sum, nil
}

// addSlices adds the same slice of periods or of windows. It returns nil for none.
func addSlices(first, last int64, parts []*Summary, p plan) (*Summary, error) {
	if len(parts) == 0 {
		return nil, nil
	}
	if err := checkWeights(parts); err != nil {
		return nil, err
	}
	s := &Summary{Head: spanHead(first, last)}
	s.gather(parts, p)
	return s, nil
}

// counts is a struct of numbers of nodes.
type counts[T any] interface {
	*T
	fields() []*int
}

func addCounts[T any, P counts[T]](sum, more []T) {
	for i := range more {
		from := P(&more[i]).fields()
		for j, n := range P(&sum[i]).fields() {
			*n = min(*n+*from[j], MaxNodes)
		}
	}
}

// Slice returns the period with only the metrics of one slice. It still counts all its processes.
func (p *Period) Slice(i int) *Period {
	part := &Period{first: p.first, nodes: p.nodes}
	part.slices[i] = p.slices[i]
	return part
}

// Select returns the period with only some of its metrics.
func (p *Period) Select(keep func(Key) bool) *Period {
	selected := *p
	for i, slice := range p.slices {
		if slice.figures != nil {
			selected.slices[i].figures = slice.figures.Select(keep)
		}
	}
	return &selected
}

// at returns what counts has for an epoch, and zeros outside the period.
func at[T any](p *Period, counts []T, epoch int64) (c T) {
	if i := epoch - p.first; i >= 0 && i < int64(len(counts)) {
		return counts[i]
	}
	return c
}
