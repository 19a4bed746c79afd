package statsd

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/lookup"
	"peerstat/internal/ingest/relabel"
)

const (
	// maxSpelt is the most bytes that the table of spellings stands for.
	maxSpelt = 8 << 20
	// seriesBytes is about what an entry takes besides its text.
	seriesBytes     = 256
	telemetryPrefix = "datadog.dogstatsd.client."
	// internalPrefix begins the tags that are notes for Datadog's agent, and no labels.
	internalPrefix = "dd.internal."
)

// identity names a series.
type identity struct {
	summary.Key
	labels summary.Labels
}

// series is what one spelling of a name and its tags means.
type series struct {
	identity
	// refused, if not nil, holds for all its lines. Otherwise it has a ref.
	refused *refusal
	ref     *summary.Ref
	// sent are a gauge's labels before any was dropped.
	sent summary.Labels
	// hash is that of the identity, or zero until rounding needs it.
	hash uint64
	// origin is the hash of the tags by which DogStatsD names a gauge's sender, or zero.
	origin uint64
	// named is set once its name is known to end where it seems to.
	named bool
	// stemDoubted is the last epoch in which a line of it cast doubt on the metric whose name it begins with.
	stemDoubted int64

	// place is that of its sum among the recorder's, plus one, or zero.
	place int
}

// sum is what a series' lines have added since the last flush.
type sum struct {
	*summary.Ref
	lines        uint64
	amount       uint64
	observations []summary.Observation
	members      []string
	gauge        float64
	// doubted is set if the last line left the gauge without a reading.
	doubted bool
}

// spellings saves reading a line's name and tags each time.
type spellings struct {
	rules relabel.Rules
	known *lookup.Table[*series]
	// names has the metrics that have come in a line that shows where their names end.
	names map[summary.Key]bool

	// Reused from line to line.
	key  []byte
	tags []summary.Label
}

// vouches reports whether all the numbers in a line are values. In db:5432:7|h they are only if db is a known name:
// a client that packs values also sends one, or three, but one that names a port never does. A counter or a gauge
// must be known to be packed, since requests:1|c may well stand beside requests:200:1|c.
func (t *spellings) vouches(s *series, l *line) bool {
	if !s.named && (l.mayEndName && t.names[s.Key] || !l.mayEndName && (l.packed || s.Kind == summary.Distribution)) {
		if len(t.names) == maxSpelt/seriesBytes {
			clear(t.names)
		}
		s.named, t.names[s.Key] = true, true
	}
	return s.named || !l.mayEndName
}

func (t *spellings) find(l *line) *series {
	t.key = append(append(append(append(t.key[:0], byte(l.kind)), l.name...), '|'), l.tags...)
	s, ok := t.known.Get(t.key)
	if !ok {
		key := string(t.key)
		s = t.read(l.kind, key[1:1+len(l.name)], key[2+len(l.name):])
		t.known.Put(t.key, s, len(key)+seriesBytes)
	}
	return s
}

func (t *spellings) read(kind summary.Kind, name, tags string) *series {
	name, t.tags = splitName(name, t.tags[:0])
	s := &series{identity: identity{Key: summary.Key{Kind: kind, Name: name}}}
	if !t.rules.KeepsMetric(name) {
		s.refused = unwanted
		return s
	}
	if strings.HasPrefix(name, telemetryPrefix) {
		s.refused = telemetry
		return s
	}
	err := summary.CheckName(kind, name)
	t.tags = appendTags(t.tags, tags, ",", ":", "=")
	t.tags = slices.DeleteFunc(t.tags, func(tag summary.Label) bool {
		if tag.Name == internalPrefix+"entity_id" || tag.Name == internalPrefix+"container_id" {
			s.origin += xxhash.Sum64String(tag.Value)
		}
		return strings.HasPrefix(tag.Name, internalPrefix)
	})
	if err == nil && kind == summary.Gauge {
		s.sent, _ = summary.LabelsOf(slices.Clone(t.tags)) // The tag at fault may be one that is dropped.
	}
	kept := slices.DeleteFunc(t.tags, func(tag summary.Label) bool { return !t.rules.KeepsLabel(name, tag.Name) })
	if err == nil {
		s.labels, err = summary.LabelsOf(kept)
	}
	if err == nil {
		s.ref, err = t.rules.Ref(s.Key, s.labels, summary.ByStatsD)
	}
	switch {
	case err != nil:
		s.refused = refusalOf(err)
	case contradicts(kept, s.labels):
		s.refused = repeatedTag
	default:
		s.Key = s.ref.Key // The line's text can now be freed.
	}
	return s
}

// contradicts reports whether a tag that LabelsOf was given has lost its value to another of its name.
func contradicts(tags []summary.Label, labels summary.Labels) bool {
	return slices.ContainsFunc(tags, func(tag summary.Label) bool { return tag.Value != "" && labels.Get(tag.Name) != tag.Value })
}
