package series

import (
	"errors"
	"slices"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
)

// DoubtShort is how long a shard that counts far fewer nodes than the headline must stand before it is read. It is usually overtaken.
const DoubtShort = 2 * time.Second

// State says how much of a selection a Store holds.
type State uint8

// The states, from worst to best.
const (
	// Unknown is for a selection that needs a shard of which no total has come.
	Unknown State = iota
	// Absent is for one whose figures are not here.
	Absent
	// Stale is for one that is whole, but of which a revision is still being fetched.
	Stale
	Current
)

// Effort says what to do about figures that are not held.
type Effort uint8

const (
	// Peek fetches nothing.
	Peek Effort = iota
	// Spare fetches layers for history. It is slower than a reader to have a shard counted afresh. Only Layers takes it.
	Spare
	// Follow fetches them and their revisions.
	Follow
	// Hurry is Follow for a reader who waits. It spends more bytes to save time.
	Hurry
)

// view is the sum of a shard's layers, for the metrics that a mask selects. A shard's views share no metric.
type view struct {
	mask mask
	// sum is that of these layers, or nil.
	sum      *summary.Summary
	layers   []uint64
	building bool
	// known is how many layers the shard had when the view was first asked for. A first read waits for them all.
	known int
}

// masks returns what a selection needs of each of the headline's shards.
func masks(headline *summary.Summary, selected []string) []mask {
	n := Shards(headline.SeriesShards)
	needed := make([]mask, n)
	for i := range needed {
		if len(selected) == 0 {
			needed[i] = everything
		}
	}
	for _, name := range selected {
		if n > 0 && Sharded(headline, name) {
			needed[summary.ShardOf(name, n)] |= bucketOf(name)
		}
	}
	return needed
}

// InHeadline reports whether a selection needs none of the headline's shards.
func InHeadline(headline *summary.Summary, selected []string) bool {
	return !slices.ContainsFunc(masks(headline, selected), func(m mask) bool { return m != 0 })
}

// Sharded reports whether a metric of that name, of any kind, may have been left out of a headline.
func Sharded(headline *summary.Summary, name string) bool {
	for _, kind := range kinds {
		if headline.Locate(summary.Key{Kind: kind, Name: name}) == summary.InSeriesShard {
			return true
		}
	}
	return false
}

// Figures returns the summaries that hold the selected metrics of the headline's epoch. They are whole if
// the state is Stale or better. No names select all metrics.
func (s *Store) Figures(headline *summary.Summary, selected []string, effort Effort) (Figures, State) {
	f, state := Figures{Summaries: []*summary.Summary{headline}, Selected: selected}, Current
	needed := masks(headline, selected)
	for i, m := range needed {
		if m == 0 {
			continue
		}
		st := s.epoch(headline.Epoch).shard(engine.SeriesShard(i, len(needed)))
		// A node that sits out may have made a total of itself alone, which says nothing of the headline's nodes.
		if !st.outlined() || st.outline.Counted == 0 && headline.Counted > 0 {
			state = Unknown
			continue
		}
		if effort != Peek {
			s.follow(st, m, effort)
		}
		for _, v := range st.views {
			if v.mask&m != 0 {
				f.noteGaps(v.sum, i, len(needed), v.mask)
				f.Summaries, f.Layers = append(f.Summaries, within(headline, v.sum)), append(f.Layers, v.layers...)
				state, m = min(state, s.state(st, v, headline.Counted)), m&^v.mask
			}
		}
		if m != 0 {
			state = min(state, Absent)
		}
	}
	if state < Stale {
		return Figures{}, state
	}
	return f, state
}

// within leaves out of a shard the metrics that only nodes outside the answer reported. A read
// by name or over a window goes by the headline, and would not look for them.
func within(headline, shard *summary.Summary) *summary.Summary {
	if shard == nil || shard.Fingerprint == headline.Fingerprint {
		return shard
	}
	return shard.Select(headline.MayHave)
}

func (s *Store) state(st *shard, v *view, counted int) State {
	switch {
	case !total.NearlyAll(st.outline.Counted, counted) && s.now() < st.outlinedAt+DoubtShort:
		return Unknown
	case slices.Equal(v.layers, st.outline.Layers):
		return Current
	case v.sum == nil || !total.NearlyAll(v.sum.Counted, st.outline.Counted):
		return Absent
	case len(v.layers) < min(v.known, len(st.outline.Layers)):
		return Absent
	}
	return Stale
}

func (s *Store) follow(st *shard, m mask, effort Effort) {
	lacking := m
	for _, v := range st.views {
		lacking &^= v.mask
	}
	if lacking != 0 {
		st.views = append(st.views, &view{mask: lacking, known: len(st.outline.Layers)})
	}
	for _, v := range st.views {
		if v.mask&m != 0 {
			s.update(st, v, effort)
		}
	}
}

func (s *Store) refresh(st *shard) {
	for _, v := range st.views {
		s.update(st, v, Follow)
	}
}

// update fetches the layers that a view lacks, and adds those that follow on from what it has.
func (s *Store) update(st *shard, v *view, effort Effort) {
	o, base, have := st.outline, v.sum, len(v.layers)
	if v.building || slices.Equal(v.layers, o.Layers) {
		return
	}
	if have > len(o.Layers) || !slices.Equal(v.layers, o.Layers[:have]) {
		base, have = nil, 0
	}
	var pieces []*piece
	for i, digest := range o.Layers[have:] {
		l := st.layer(digest)
		if p := l.piece(v.mask); p == nil {
			s.fetch(l, v.mask, shared, effort)
		} else if len(pieces) == i {
			pieces = append(pieces, p)
		}
	}
	layers := o.Layers[:have+len(pieces)]
	// Half of another total may count fewer nodes than the view does.
	if len(pieces) == 0 || v.sum != nil && base == nil && len(layers) < len(o.Layers) {
		return
	}
	var sum *summary.Summary
	var err error
	v.building = true
	s.host.Offload(func() { sum, err = addUp(base, pieces, v.mask, o, len(layers) == len(o.Layers)) }, func() {
		v.building = false
		if err != nil {
			s.discard(st, v, pieces)
			return
		}
		v.sum, v.layers, s.changed = sum, layers, true
		s.update(st, v, Follow)
	})
}

// discard forgets pieces that do not add up to their outline. They are fetched again at the next read or revision.
func (s *Store) discard(st *shard, v *view, pieces []*piece) {
	for _, p := range pieces {
		if l := st.layer(p.digest); l != nil {
			s.drop(l, p)
		}
	}
	v.sum, v.layers = nil, nil
}

var errMismatch = errors.New("the layers do not add up to their outline")

// addUp adds pieces to a sum, which may be nil. If they are the outline's last, the result must count the same nodes.
func addUp(sum *summary.Summary, pieces []*piece, m mask, o engine.Outline, last bool) (*summary.Summary, error) {
	for _, p := range pieces {
		more, err := p.decode(m)
		if err == nil && sum != nil {
			more, err = summary.Extend(sum, summary.Part{Onto: sum.Fingerprint, Summary: more})
		}
		if err != nil {
			return nil, err
		}
		sum = more
	}
	if sum.Epoch != o.Epoch || last && (sum.Counted != o.Counted || sum.Fingerprint != o.Fingerprint) {
		return nil, errMismatch
	}
	return sum, nil
}
