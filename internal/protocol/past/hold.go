package past

import (
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/series"
)

// Outlined takes a series shard's better total. Its replicas fetch each layer at once, since the root that made it may fail.
func (p *Reader) Outlined(o engine.Outline) {
	if e, _ := p.Recall.Best(o.Epoch); e.Total != nil && e.Version(o.Lane) != 0 && p.Recall.IsReplica(e.Total, o.Lane) {
		p.Series.Layers(o.Epoch, o.Lane, nil, series.Spare)
	}
}

// AskReplicas is series.Host's. They may have fetched the layers before the root failed.
func (p *Reader) AskReplicas(epoch int64, lane engine.Lane) {
	e, known := p.Recall.Best(epoch)
	if !known {
		e, known = p.Recall.Archive.Get(epoch)
	}
	if !known || e.Version(lane) == 0 {
		return
	}
	p.FetchLayers(e, lane, func(layers [][]byte) { p.Series.Take(epoch, lane, layers) })
}

// FetchLayers gives done a series shard's total from its replicas, or nil, in a later step.
func (p *Reader) FetchLayers(e recall.Entry, lane engine.Lane, done func([][]byte)) {
	p.Recall.Fetch(layersOf(e, lane), func(layers [][]byte, _ error) { p.Recall.After(0, func() { done(layers) }) })
}

func lanesOf(e recall.Entry) []engine.Lane {
	lanes := make([]engine.Lane, len(e.Covers))
	for i := range lanes {
		lanes[i] = engine.SeriesShard(i, len(lanes))
	}
	return lanes
}

// Final is told of each epoch's deadline, once the archive has the node's answer.
func (p *Reader) Final(epoch int64) {
	if e, _ := p.Recall.Archive.Get(epoch); e.Own {
		p.Keep(e)
	}
}

// Keep holds those of an epoch's series shards that this node is drawn for, and passes on those that it made last.
// It is called at the deadline, or a stop before that.
func (p *Reader) Keep(e recall.Entry) {
	for _, lane := range lanesOf(e) {
		layers := p.Series.Layers(e.Epoch, lane, nil, series.Peek)
		switch q := layersOf(e, lane); {
		case layers == nil:
		case p.Recall.IsReplica(e.Total, lane):
			p.Recall.Keep(q, layers)
		case p.Series.Outline(e.Epoch, lane).Root == p.Recall.Self:
			p.Recall.Entrust(q, layers)
		}
	}
}

// layersOf names the record that holds a series shard's figures in an epoch.
func layersOf(e recall.Entry, lane engine.Lane) recall.Query {
	return recall.Query{Total: e.Total, Lane: lane, Form: recall.Layers, Version: e.Version(lane)}
}
