package scrape

// This file works out what a sample's name and labels mean to the selections. A target's next page has the same, so that is remembered by their bytes.

import (
	"slices"

	dto "github.com/prometheus/client_model/go"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
	"peerstat/internal/ingest/lookup"
)

// identitiesRoom is the most that is remembered of one target's samples, in bytes.
const identitiesRoom = 8 << 20

// identities are those of a target while it has one name.
type identities struct {
	*lookup.Table[*identity]
	// instance is that name, for gauges, or empty if they need none.
	instance string
	// series has how many each selection had on the last page.
	series map[int]int
}

func newIdentities(instance string) identities {
	return identities{lookup.New[*identity](identitiesRoom), instance, map[int]int{}}
}

type identity struct {
	name string
	// birthID is a hash of the labels besides le.
	birthID uint64
	le      string
	picks   []pick
}

// pick is what one selection takes a sample for.
type pick struct {
	use
	// ref is nil if the sample does not match.
	ref *summary.Ref
	id  uint64
	err error
}

// identify notes the identity of a sample that has some bytes.
func (p *page) identify(raw []byte, name string, labels []*dto.LabelPair) *identity {
	p.labels = append(p.labels[:0], p.common...)
	for _, l := range labels {
		name := l.GetName()
		if valueOf(p.common, name) != "" {
			name = "exported_" + name // as Prometheus settles it
		}
		p.labels = append(p.labels, summary.Label{Name: name, Value: l.GetValue()})
	}
	all, birthID := hashLabels(labels)
	id, size := &identity{name: name, birthID: birthID, le: valueOf(p.labels, "le")}, 64+len(name)
	for _, u := range p.uses[name] {
		sel, one := &p.selectors[u.selector], pick{use: u, id: all}
		if sel.Kind == summary.Histogram {
			one.id = birthID
		}
		if size += 48; sel.matches(p.labels) {
			if other := p.found[u.selector].byID[one.id]; other != nil { // A histogram's buckets share theirs.
				one.ref, one.err = other.ref, other.labelErr
			} else {
				one.ref = &summary.Ref{Key: sel.Key}
				one.ref.Labels, one.err = p.keptLabels(sel)
				size += one.ref.Size()
			}
		}
		id.picks = append(id.picks, one)
	}
	if raw != nil {
		p.Put(raw, id, size)
	}
	return id
}

func (p *page) keptLabels(sel *selector) (summary.Labels, error) {
	p.kept = append(p.kept[:0], p.labels...)
	if sel.Kind == summary.Gauge && p.instance != "" && valueOf(p.common, "instance") == "" {
		for i := range p.kept {
			if p.kept[i].Name == "instance" {
				p.kept[i].Name = "exported_instance"
			}
		}
		p.kept = append(p.kept, summary.Label{Name: "instance", Value: p.instance})
	}
	return summary.LabelsOf(slices.DeleteFunc(p.kept, func(l summary.Label) bool {
		return l.Name == "le" && sel.Kind == summary.Histogram || !p.rules.KeepsLabel(sel.Name, l.Name)
	}))
}

// hashLabels does not depend on the labels' order, which may differ from scrape to scrape.
func hashLabels(labels []*dto.LabelPair) (all, withoutLE uint64) {
	for _, l := range labels {
		if l.GetValue() == "" {
			continue
		}
		h := growth.Hash(l.GetName(), l.GetValue())
		all += h
		if l.GetName() != "le" {
			withoutLE += h
		}
	}
	return all, withoutLE
}
