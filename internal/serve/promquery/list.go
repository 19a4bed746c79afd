package promquery

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/util/annotations"

	"peerstat/internal/host/quiet"
)

// A listing asks which series a selector has, if a query names some labels around it.
type listing struct {
	selector string
	naming
}

// list calls use with the series that there were between two times, in order. Their memory is set aside until it returns.
func (e *Engine) list(ctx context.Context, listings []listing, start, end time.Time, use func([]labels.Labels, annotations.Annotations)) error {
	quiet.WakeMonitor()
	q := e.newQuerier(e.live)
	defer q.claim.Release()
	q.listing = true
	first, _ := q.shown(start.UnixMilli())
	last, _ := q.shown(end.UnixMilli())
	for _, l := range listings {
		matchers, err := parseSelector(l.selector)
		if err != nil {
			return err
		}
		chosen, err := newSelector(matchers, l.naming)
		if err != nil {
			return err
		}
		q.selections = append(q.selections, chosen.selections(q)...)
	}
	for _, s := range q.selections {
		s.needed, s.measured = span{first, last}, span{first, last}
	}
	if err := q.read(ctx); err != nil {
		return err
	}
	var all []labels.Labels
	for _, s := range q.selections {
		s.choose(&grid{frames: s.shares()})
		for _, series := range s.sampled {
			all = append(all, series.Labels())
		}
	}
	slices.SortFunc(all, labels.Compare)
	use(slices.CompactFunc(all, labels.Equal), q.notes.annotations(q.calendar))
	return nil
}

// everything returns listings that find the same labels and values as one of all series would, and are far smaller.
// Every family is listed without its writers' labels, and only one for each kind of metric with them.
func everything(around naming) []listing {
	all := []listing{{`{__name__=~".+"}`, naming{summed: true}}}
	if around.all || slices.ContainsFunc(around.named, func(label string) bool { return !isOwn(label) }) {
		all = append(all, listing{`{` + model.MetricNameLabel + `=~".+_(sum_in_epoch|distinct_low|observations_total)"}`, around})
	}
	return all
}
