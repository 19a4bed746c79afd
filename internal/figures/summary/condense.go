package summary

import "slices"

// Bulky reports whether prepared batches have so many series that Add could fold again and again.
func Bulky(batches []*Batch) bool {
	var cost [knownKinds]int
	for _, b := range batches {
		for i := range b.prepared {
			if labels, _ := b.prepared[i].series(b); !labels.IsEmpty() {
				cost[b.prepared[i].Kind] += labels.cost()
			}
		}
	}
	for kind := range knownKinds {
		if cost[kind] > 2*kind.nodeSeries().folded {
			return true
		}
	}
	return false
}

// Snapshot returns a copy that later epochs do not change.
func (r *Roster) Snapshot() *Roster {
	var fleet Names
	if r.Fleet != nil {
		fleet = r.Fleet()
	}
	return &Roster{Fleet: func() Names { return fleet }, Epoch: r.Epoch, entries: slices.Clone(r.entries)}
}

// Condense folds batches as a node with this roster would if it took nothing else, and needs no lock on
// that node. It returns one batch that stands for them all but their promises, and that Add takes
// quickly. The error is the one that Add would return.
func Condense(roster *Roster, batches []*Batch) (*Batch, error) {
	draft := Readings{Roster: roster}
	if err := draft.Add(batches...); err != nil {
		return nil, err
	}
	draft.foldAll()
	condensed := &Batch{
		Lost:       draft.lost || draft.moreRefused,
		LostAny:    draft.lostAny,
		Senders:    draft.marks,
		BestEffort: !slices.ContainsFunc(batches, func(b *Batch) bool { return !b.BestEffort }),
		prepared:   make([]write, 0, len(draft.tallies)+len(draft.refused)),
	}
	for _, t := range draft.sorted(Kinds()...) {
		t.index, t.sieve = nil, nil
		condensed.prepared = append(condensed.prepared, write{Key: t.Key, effect: absorbs, amount: t.amount, part: t})
	}
	for _, key := range draft.refused {
		condensed.prepared = append(condensed.prepared, write{Key: key, effect: flags})
	}
	return condensed, nil
}

// absorb adds a later tally of the same metric, and leaves it unchanged.
func (t *tally) absorb(part *tally) {
	t.incomplete, t.neverFolds = t.incomplete || part.incomplete, t.neverFolds || part.neverFolds
	for _, each := range part.cells {
		c := t.cell(each.labels)
		c.set(each.gauge, each.doubted, each.inputs)
		t.add(c, each.amount, each.collector)
	}
	if part.folded {
		t.folds = sumFolds([]*Metric{{folds: t.folds}, {folds: part.folds}})
		t.folded, t.sieve = true, nil // A sieve holds only if it has seen every fold.
	}
}
