package scrape

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"peerstat/internal/figures/histogram"
	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
	"peerstat/internal/ingest/relabel"
)

const (
	maxBody = 64 << 20
	// maxSeries is the most series that all selections together may match on one page.
	maxSeries = 20_000
	// maxSamples is the same for their samples, in which each bucket counts.
	maxSamples = 200_000
)

// page is what one scrape found of the selections.
type page struct {
	*plan
	rules relabel.Rules
	identities
	// common are the target's labels.
	common []summary.Label

	// found has an entry for each selector.
	found []found
	// types has what the page declares of the plan's families.
	types   map[string]string
	created map[birth]time.Duration
	process process
	// socket is the address that replied.
	socket netip.AddrPort
	// markup is set if a line starts with <.
	markup bool

	share share

	series, samples int
	labels, kept    []summary.Label // reused from sample to sample
	key, rest       []byte          // likewise
	parser          expfmt.TextParser
	// unwanted begins the last line of a metric that is not wanted, up to and with the byte after its name.
	unwanted []byte
}

// birth names a _created series.
type birth struct {
	family string
	id     uint64
}

type found struct {
	series []*series
	byID   map[uint64]*series
	spare  []series
	// present is set if the metric has any series, even one that does not match.
	present, misnamed bool
}

type series struct {
	// id is a hash of the labels, and birthID one of those besides le.
	id, birthID uint64
	ref         *summary.Ref
	labelErr    error
	growth.Total
	layout growth.Layout
	stamp  time.Duration
	// buckets are a classic histogram's, until finish.
	buckets []classicBucket
	// parts has a bit for each part that has been seen.
	parts uint8
	err   error
}

type classicBucket struct{ le, count float64 }

// sample is one number on the page, or one histogram in protobuf.
type sample struct {
	*identity
	value   float64
	stamp   time.Duration
	buckets *dto.Histogram
	// partOfWhole marks a number that was taken out of a histogram or a summary in protobuf.
	partOfWhole bool
}

func (p *plan) newPage(rules relabel.Rules, common []summary.Label, known identities) *page {
	return &page{
		plan: p, rules: rules, common: common, identities: known, parser: expfmt.NewTextParser(model.UTF8Validation),
		found: make([]found, len(p.selectors)), types: map[string]string{}, created: map[birth]time.Duration{},
	}
}

// seconds converts a time in seconds since 1970, and returns zero for what can be none.
func seconds(v float64) time.Duration {
	if !(v > 0 && v < 9e9) {
		return 0
	}
	return time.Duration(v * 1e9)
}

// stampOf returns a sample's own time, or zero if it has none. One that is out of range is long ago.
func stampOf(millis *int64) time.Duration {
	if millis == nil {
		return 0
	}
	return max(seconds(float64(*millis)/1000), 1)
}

func (p *page) add(s sample) error {
	p.process.note(s)
	for _, u := range s.picks {
		sel, f := &p.selectors[u.selector], &p.found[u.selector]
		f.misnamed = f.misnamed || u.part == misnamed
		if u.part == misnamed || s.partOfWhole && u.part != whole {
			continue
		}
		f.present = true
		if u.ref == nil {
			continue
		}
		if err := p.take(sel, f, u, s); err != nil {
			return err
		}
	}
	return nil
}

// noteCreated takes the start time of a family's series.
func (p *page) noteCreated(family string, id uint64, at time.Duration) {
	if len(p.created) < maxSamples {
		p.created[birth{family, id}] = at
	}
}

func (p *page) take(sel *selector, f *found, as pick, s sample) error {
	one := f.byID[as.id]
	if one == nil {
		if f.byID == nil {
			usual := p.identities.series[as.selector]
			f.byID, f.series, f.spare = make(map[uint64]*series, usual), make([]*series, 0, usual), make([]series, usual)
		}
		if len(f.spare) == 0 {
			f.spare = make([]series, 1)
		}
		one, f.spare = &f.spare[0], f.spare[1:]
		*one = series{id: as.id, birthID: s.birthID, ref: as.ref, labelErr: as.err, err: as.err, Total: growth.Total{Sum: math.NaN()}}
		f.byID[as.id], f.series = one, append(f.series, one)
		p.series++
	}
	one.take(sel.Kind, as.part, s, s.le)
	p.samples += 1 + one.Buckets.Len()
	if p.series > maxSeries || p.samples > maxSamples {
		return fmt.Errorf("the selections match more than %d series or %d buckets; narrow %s with labels", maxSeries, maxSamples, sel.metric)
	}
	return p.makeRoom()
}

var (
	errTwice       = errors.New("a series is on the page twice")
	errNoHistogram = errors.New("it has no buckets; choose it with --scrape-gauge or --scrape-counter")
)

func (s *series) take(kind summary.Kind, part part, from sample, le string) {
	if s.stamp != 0 && from.stamp != 0 {
		// OpenMetrics lets a series have several dated points. The last one stands.
		if from.stamp < s.stamp {
			return
		} else if from.stamp > s.stamp {
			s.parts, s.buckets = 0, s.buckets[:0]
		}
	}
	var err error
	switch {
	case part == bucket:
		var bound float64
		if bound, err = strconv.ParseFloat(le, 64); err != nil {
			err = fmt.Errorf("a bucket has the boundary le=%.40q", le)
		}
		s.buckets = append(s.buckets, classicBucket{bound, from.value})
	case s.parts&(1<<part) != 0 && from.stamp == 0:
		err = errTwice
	case part == sum:
		s.Sum = from.value
	case part == count, kind != summary.Histogram:
		s.Value = from.value
	case from.buckets == nil:
		err = errNoHistogram
	default:
		s.Total, s.layout, err = totalOf(from.buckets)
	}
	s.stamp, s.parts, s.err = max(s.stamp, from.stamp), s.parts|1<<part, cmp.Or(s.err, err)
}

// finish builds the classic histograms, and checks every series.
func (p *page) finish() {
	for i := range p.found {
		sel, f := &p.selectors[i], &p.found[i]
		f.byID, p.identities.series[i] = nil, len(f.series)
		for _, s := range f.series {
			switch {
			case s.err != nil, sel.Kind == summary.Gauge:
			case sel.Kind == summary.Counter:
				s.err = growth.CheckTotal(s.Value)
			case s.parts&(1<<whole) == 0:
				counted := s.parts&(1<<count) != 0
				buckets, err := classic(s.buckets, s.Value, counted)
				s.Buckets, s.err = buckets.Pack(), err
				if counted {
					s.layout.Unbucketed = s.Value - float64(s.Buckets.Count())
				}
				s.Value, s.buckets = float64(s.Buckets.Count()), nil
			}
		}
	}
}

// classic returns the histogram with these buckets. The one for +Inf overrules the count.
func classic(buckets []classicBucket, count float64, counted bool) (histogram.Histogram, error) {
	slices.SortFunc(buckets, func(a, b classicBucket) int { return cmp.Compare(a.le, b.le) })
	if n := len(buckets); n == 0 || !math.IsInf(buckets[n-1].le, 1) {
		if !counted {
			return histogram.Histogram{}, errors.New("a histogram has neither a count nor a bucket for +Inf")
		}
		buckets = append(buckets, classicBucket{math.Inf(1), count})
	}
	bounds, counts := make([]float64, len(buckets)), make([]uint64, len(buckets))
	for i, b := range buckets {
		var err error
		if counts[i], err = observations(b.count); err != nil {
			return histogram.Histogram{}, err
		}
		bounds[i] = b.le
	}
	return histogram.Cumulative(bounds, counts, counts[len(counts)-1])
}

func observations(count float64) (uint64, error) {
	if growth.CheckTotal(count) != nil || count != math.Floor(count) {
		return 0, fmt.Errorf("a histogram has the count %v", count)
	}
	return uint64(count), nil
}

// misfit says why the page's metric cannot be what the selection takes it for, or returns nil.
func (p *page) misfit(i int) error {
	sel, f := &p.selectors[i], &p.found[i]
	own := p.types[sel.metric]
	declared := cmp.Or(own, p.types[sel.family()])
	switch {
	case sel.Kind == summary.Histogram:
		if own != "" && own != "histogram" && own != "untyped" && own != "unknown" {
			return fmt.Errorf("it is a %.20s, not a histogram", own)
		}
	case own == "histogram":
		return errors.New("it is a histogram; choose it with --scrape-histogram")
	case !f.present && f.misnamed:
		return fmt.Errorf("the page calls it %s_total", sel.metric)
	case sel.Kind == summary.Counter && own == "summary":
		return fmt.Errorf("it is a summary's quantiles; choose one with --scrape-gauge, or count with %s_count", sel.metric)
	case sel.Kind == summary.Gauge && own == "counter",
		sel.Kind == summary.Gauge && own == "" && strings.HasSuffix(sel.metric, "_total") && declared == "counter",
		sel.Kind == summary.Gauge && own == "" && !strings.HasSuffix(sel.metric, "_total") && (declared == "histogram" || declared == "summary"):
		return errors.New("it is a counter; choose it with --scrape-counter")
	}
	return nil
}
