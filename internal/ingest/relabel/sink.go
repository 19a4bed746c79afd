package relabel

import (
	"slices"

	"peerstat/api"
	"peerstat/internal/agent/local"
	"peerstat/internal/figures/summary"
)

// Sink returns a sink that tells the node by which input the gauges come that may have lost a label.
// It is for batches that have one metric each, and are not prepared.
func (r Rules) Sink(sink local.Sink, input summary.Input) local.Sink {
	if len(r.DropLabels) == 0 {
		return sink
	}
	return inputSink{sink, r, input}
}

type inputSink struct {
	local.Sink
	rules Rules
	input summary.Input
}

func (s inputSink) Record(epoch *int64, batches ...*summary.Batch) (api.Receipt, error) {
	batches = slices.Clone(batches)
	for i, b := range batches {
		if s.mayBeMerged(b) {
			batches[i] = new(*b)
			batches[i].Input = s.input
		}
	}
	return s.Sink.Record(epoch, batches...)
}

func (s inputSink) mayBeMerged(b *summary.Batch) bool {
	for name := range b.Gauges {
		if s.rules.MayMerge(name) {
			return true
		}
	}
	return slices.ContainsFunc(b.Incomplete, func(key summary.Key) bool { return key.Kind == summary.Gauge && s.rules.MayMerge(key.Name) })
}
