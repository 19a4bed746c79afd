package statsd

import (
	"strings"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/relabel"
)

// tagMarks begin the tags in a name.
const tagMarks = ",;#["

// splitName takes the tags out of a name, and appends them. They are written name,k=v,k=v (InfluxDB),
// name;k=v;k=v (Graphite), name#k=v,k=v (Librato) or na[k=v,k=v]me (SignalFx). Without
// an equals sign these marks are part of the name, as in Users#index.
func splitName(text string, tags []summary.Label) (string, []summary.Label) {
	equals := strings.IndexByte(text, '=')
	mark := strings.LastIndexAny(text[:max(equals, 0)], tagMarks)
	if mark < 0 {
		return relabel.Name(text), tags
	}
	name, list, separator := text[:mark], text[mark+1:], ","
	switch text[mark] {
	case ';':
		separator = ";"
	case '[':
		end := strings.LastIndexByte(list, ']')
		if end < 0 {
			return relabel.Name(text), tags
		}
		name, list = name+list[end+1:], list[:end]
	}
	return relabel.Name(name), appendTags(tags, list, separator, "=")
}

// appendTags reads a list of tags, whose values follow the first of the marks that they have.
// A tag with no value, such as DogStatsD's #canary, has the value "true".
func appendTags(tags []summary.Label, list, separator string, marks ...string) []summary.Label {
	for tag := range strings.SplitSeq(list, separator) {
		name, value := tag, "true"
		for _, mark := range marks {
			if before, after, found := strings.Cut(tag, mark); found {
				name, value = before, after
				break
			}
		}
		name = relabel.Name(name)
		if name != "" {
			tags = append(tags, summary.Label{Name: name, Value: relabel.Value(strings.TrimSpace(value))})
		}
	}
	return tags
}
