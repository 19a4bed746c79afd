package render

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
)

// maxCatalogBytes bounds a catalog's values and text. A fleet at its limits of names needs about half.
const maxCatalogBytes = 12 << 20

// Names returns an api.Catalog in JSON, whose memory is set aside until ctx ends. It lists the metrics of the newest
// epoch that had readings, or of a window up to now, and all of the history that the node holds without fetching.
// Unlike a read of their figures, it does not have them sent to this node in the epochs that follow.
func (v *View) Names(ctx context.Context, window time.Duration) (text []byte, err error) {
	answers := v.agent.History(-1)
	if latest := v.agent.Latest(); latest.Total != nil {
		answers = append(answers, v.agent.Answer(latest.Epoch-1), latest) // the history has only final ones
	}
	answers = slices.DeleteFunc(answers, func(a agent.Answer) bool { return a.Total == nil || a.Total.Feeding == 0 })
	slices.Reverse(answers)
	waiting, cancel := context.WithTimeout(ctx, wholeLimit)
	defer cancel()
	hasWindow := window > 0 && v.agent.Latest().Total != nil // It may have dated writes, and older ones.
	list := func(r reading) error {
		if r.Total == nil && (len(answers) > 0 || hasWindow) {
			return &UnavailableError{r.Answer, errors.New("the names are not available: " + r.Reason)}
		}
		return v.large.inTurn(waiting, func() error {
			c := newCatalog()
			for m := range r.Figures.Metrics() {
				c.add(m)
			}
			for _, a := range answers {
				for _, m := range a.Total.Summary().Metrics {
					c.add(&m)
				}
			}
			c.noteUnread(answers, r)
			text = must(json.Marshal(c.Catalog))
			free, err := v.large.reserve(waiting, cap(text))
			if err == nil {
				context.AfterFunc(ctx, free)
			}
			return err
		})
	}
	if len(answers) == 0 && !hasWindow {
		err = list(reading{})
		return text, err
	}
	// The newest epoch's labelled metrics may be still to come, and then a read of no epoch takes the one before.
	q := query.Query{Window: window, Once: true, AllLabels: true}
	if !hasWindow && (answers[0].Epoch != v.agent.Latest().Epoch || answers[0].Final) {
		q.Epoch = &answers[0].Epoch
	}
	err = v.read(waiting, q, list)
	return text, err
}

type catalog struct {
	api.Catalog
	kinds map[summary.Kind]map[string][]string
	bytes int
}

func newCatalog() *catalog {
	c := &catalog{kinds: map[summary.Kind]map[string][]string{}}
	for _, kind := range summary.Kinds() {
		c.kinds[kind.Plain()] = map[string][]string{}
	}
	c.Gauges, c.Counters, c.Sets = c.kinds[summary.Gauge], c.kinds[summary.Counter], c.kinds[summary.Set]
	c.Distributions, c.Histograms = c.kinds[summary.Distribution], c.kinds[summary.Histogram]
	return c
}

// noteUnread marks the catalog as truncated if an epoch that was not read may have had more metrics without labels than its headline holds.
func (c *catalog) noteUnread(answers []agent.Answer, read reading) {
	first, epochsRead := read.Epoch, 1
	if w := read.Window; w != nil {
		first, epochsRead = w.FirstEpoch, w.Epochs-w.MissingEpochs
	}
	unread, spanned := []agent.Answer{}, map[int64]bool{}
	for _, a := range answers {
		if first <= a.Epoch && a.Epoch <= read.Epoch {
			spanned[a.Epoch] = true
		} else {
			unread = append(unread, a)
		}
	}
	if len(spanned) > epochsRead { // The window lacks some that had readings.
		unread = answers
	}
	tests := map[summary.Kind]func(*summary.Summary) bool{}
	for kind, names := range c.kinds {
		tests[kind] = summary.LeftOutOnly(kind, maps.Keys(names))
	}
	for _, a := range unread {
		headline := a.Total.Summary()
		for kind, hasAll := range tests {
			c.Truncated = c.Truncated || isCrowded(headline, kind) && !hasAll(headline)
		}
	}
}

// isCrowded reports whether metrics without labels may have filled a headline. It need not be full itself, since it leaves out those that a part had no room for.
func isCrowded(headline *summary.Summary, kind summary.Kind) bool {
	plain := 0
	for i := range headline.Metrics {
		if m := &headline.Metrics[i]; m.Kind == kind && m.Series == nil {
			plain++
		}
	}
	return plain > kind.HeadlineLimit()/2
}

// LabelNames returns the names of the labels that any series of m has.
func LabelNames(m *summary.Metric) map[string]bool {
	labels := map[string]bool{}
	for i := range m.Series {
		for name := range m.Series[i].Labels.All() {
			if !labels[name] && utf8.ValidString(name) { // a name that was folded away is not text
				labels[name] = true
			}
		}
	}
	return labels
}

// add lists a metric, unless it is there already.
func (c *catalog) add(m *summary.Metric) {
	const entryCost = 32
	names := c.kinds[m.Kind]
	if _, listed := names[m.Name]; listed || names == nil {
		return
	}
	labels, bytes := LabelNames(m), 2*entryCost+textSize(m.Name)
	for name := range labels {
		bytes += entryCost + textSize(name)
	}
	if c.bytes+bytes > maxCatalogBytes {
		c.Truncated = true
		return
	}
	c.bytes += bytes
	names[m.Name] = append([]string{}, slices.Sorted(maps.Keys(labels))...) // never null
}
