package past

import (
	"slices"

	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/series"
)

const tinySide = 8

// Outlined takes a stripe's better total. Its holders fetch each layer at once, since the root that made it may fail.
func (p *Reader) Outlined(o engine.Outline) {
	if e, _ := p.Recall.Best(o.Epoch); e.Total != nil && e.Version(o.Lane) != 0 && p.Recall.IsHolder(e.Total, o.Lane) {
		p.Series.Layers(o.Epoch, o.Lane, nil, series.Spare)
	}
}

// AskHolders is series.Host's. They may have fetched the layers before the root failed.
func (p *Reader) AskHolders(epoch int64, lane engine.Lane) {
	e, known := p.Recall.Best(epoch)
	if !known {
		e, known = p.Recall.Archive.Get(epoch)
	}
	if !known || e.Version(lane) == 0 {
		return
	}
	p.Recall.Fetch(figuresOf([]recall.Entry{e}, lane), func(layers [][]byte, _ error) {
		p.Recall.After(0, func() { p.Series.Take(epoch, lane, layers) })
	})
}

func lanesOf(e recall.Entry) []engine.Lane {
	lanes := make([]engine.Lane, len(e.Covers))
	for i := range lanes {
		lanes[i] = engine.Stripe(i, len(lanes))
	}
	return lanes
}

// Final is told of each epoch's deadline, once the archive has the node's answer.
func (p *Reader) Final(epoch int64) {
	if e, _ := p.Recall.Archive.Get(epoch); e.Own {
		p.Keep(e)
	}
	minute := p.Recall.Archive.Minute(epoch)
	// A roll-up that could not be made is tried again each minute, while its single epochs are looked after.
	recent := recall.Span{First: min(p.Epochs.At(p.Now.Wall-recall.SinglesFor), minute.First), Last: epoch}
	if epoch == minute.Last && (p.Recall.HoldsLayers(recent) || slices.ContainsFunc(p.Recall.Archive.Between(recent), isTinySide)) {
		// Holders that had to be offered the last epoch have it by then.
		p.Recall.After(rollupAfter/2, func() {
			p.Recall.Refill(minute, func() {
				for last := epoch; last >= recent.First; last -= p.Recall.Archive.PerMinute() {
					p.rollUp(last)
				}
			})
		})
	}
}

// Keep holds those of an epoch's stripes that this node is drawn for, and passes on those that it made last.
// It is called at the deadline, or a stop before that.
func (p *Reader) Keep(e recall.Entry) {
	for _, lane := range lanesOf(e) {
		layers := p.Series.Layers(e.Epoch, lane, nil, series.Peek)
		switch q := figuresOf([]recall.Entry{e}, lane); {
		case layers == nil:
		case p.Recall.IsHolder(e.Total, lane):
			p.Recall.Keep(q, layers)
		case p.Series.Outline(e.Epoch, lane).Root == p.Recall.Self:
			p.Recall.Entrust(q, layers)
		}
	}
}

// rollUp makes the roll-ups of a minute whose last epoch this node holds. Their holders are the same, and each makes its own.
func (p *Reader) rollUp(epoch int64) {
	for _, run := range p.Recall.Archive.RunsAround(epoch) {
		for _, lane := range lanesOf(run[0]) {
			if len(run) > 1 && p.makes(run, lane) && !p.Recall.Holds(figuresOf(run, lane)) {
				run := slices.Clone(run)
				p.rolling.Run(func(done func()) { p.rollUpLane(run, lane, done) })
			}
		}
	}
}

// makes reports whether a roll-up is this node's to make. The holders of the last epoch know only
// the answers of their own side, so those of a cut-off side's epoch make that side's.
func (p *Reader) makes(run []recall.Entry, lane engine.Lane) bool {
	for i, e := range run {
		if isTinySide(e) || (i == len(run)-1 || isMinority(e)) && p.Recall.Holds(figuresOf(run[i:i+1], lane)) {
			return true
		}
	}
	return false
}

func isMinority(e recall.Entry) bool { return e.Own && !total.Majority(e.Counted, e.Expected) }

// isTinySide reports whether an answer is that of so few nodes that they may have drawn holders beyond the cut.
func isTinySide(e recall.Entry) bool { return isMinority(e) && e.Counted <= tinySide }

// rollUpLane makes nothing if an epoch cannot be had.
func (p *Reader) rollUpLane(run []recall.Entry, lane engine.Lane, done func()) {
	epochs, left := make([][][]byte, len(run)), len(run)
	for i := range run {
		p.Recall.Fetch(figuresOf(run[i:i+1], lane), func(layers [][]byte, _ error) {
			epochs[i], left = layers, left-1
			if left > 0 {
				return
			}
			p.adding.Run(func(next func()) {
				var encoded []byte
				p.Recall.Offload(func() { encoded = rollupOf(run, lane, epochs) }, func() {
					if encoded != nil {
						p.Recall.Keep(figuresOf(run, lane), [][]byte{encoded})
					}
					next()
					done()
				})
			})
		})
	}
}

// rollupOf adds up the layers of some epochs. It returns nil unless all are there.
func rollupOf(run []recall.Entry, lane engine.Lane, epochs [][][]byte) []byte {
	var a adder
	stripes := len(run[0].Covers)
	inLane := func(k summary.Key) bool { return engine.Stripe(summary.StripeOf(k.Name, stripes), stripes) == lane }
	for i, layers := range epochs {
		epoch := segment{entries: run[i : i+1], figures: map[engine.Lane][][]byte{lane: layers}}
		sums, err := epoch.sums(lane, nil, inLane, true)
		if err != nil || len(sums) != 1 {
			return nil
		}
		a.add(sums[0])
	}
	rollup, err := a.rollup()
	if err != nil {
		return nil
	}
	return slices.Clone(rollup.Append(nil)) // without the spare capacity
}
