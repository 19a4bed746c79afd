package rollcall

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

// A small headline costs round trips, and a large one the time on its busiest links. So a large one takes a lean
// tree, in which nothing is sent twice and a node has few children. Where those links are narrow it takes most
// of an epoch, and a node that went round a slow peer would only lengthen the queues. So
// there no node does the root's work for it, or searches for a total before it has one.

const (
	// largeAbove is the length from which a headline is large.
	largeAbove = 16 << 10
	// A sign that it is, or that links are narrow, holds for signEpochs. So many pass before they are trusted to be wide.
	signEpochs = 3
	// On narrow links each exchange in a wait adds narrowStretch, and an answer may queue for narrowTrip.
	narrowStretch, narrowTrip = 250 * time.Millisecond, 2 * time.Second
	// The usual waits allow for a shard of usualShard bytes. The rest is taken to go at shardRate bytes a second.
	usualShard, shardRate = 160 << 10, 4 << 20
)

// bulk is what a tree knows of the headline's size.
type bulk struct {
	// usual is the shape for a small headline. The tree has had the lean one since fittedAt if large is set.
	usual    Shape
	large    bool
	fittedAt time.Duration
	// The last large summary counts until largeUntil, and a parent's word that links are narrow until toldUntil.
	largeUntil, toldUntil time.Duration
}

// lean is the shape for a large headline.
func (s Shape) lean() Shape {
	s.Parents, s.Cell, s.Stride = 1, min(s.Cell, 6), min(s.Stride, 2)
	return s
}

func (t *tree) signLasts() time.Duration { return signEpochs * t.h.Epochs.Length }

// weigh notes the length of the node's own summary, or of a total.
func (r *round) weigh(encoded []byte) {
	if r.lane == engine.Headline && len(encoded) > largeAbove {
		r.tree.largeUntil = r.now() + r.tree.signLasts()
	}
}

// fit makes the tree lean as soon as the headline is large. It goes back only when it is tended, well before a close.
func (t *tree) fit(tended bool) {
	large := t.now() < t.largeUntil
	if large == t.large || !large && !tended {
		return
	}
	t.large, t.fittedAt, t.shape = large, t.now(), t.usual
	if large {
		t.shape = t.usual.lean()
	}
	for _, l := range t.ladders {
		l.want, l.choice, l.orphanedAt = t.parentsIn(l.lane), choice{}, t.now()
		l.stale, l.changes = true, l.changes+1
	}
}

// reshaped reports whether the last epoch's children say nothing of this one's.
func (r *round) reshaped() bool {
	return r.tree.fittedAt > 0 && r.tree.fittedAt > r.Close-r.h.Epochs.Length*9/10
}

// leaveBehind gives the headlines that have closed a copy of the ladder, before the next epoch's lot moves
// it. On narrow links they are still being added up, and there is no time to send their parts elsewhere.
func (l *ladder) leaveBehind(rounds []*round) {
	if l.lane != engine.Headline || !l.mayBeNarrow() {
		return
	}
	kept := *l
	kept.unsure = nil
	for _, r := range rounds {
		if r.ladder == l && r.phase != open {
			r.ladder = &kept
		}
	}
}

// rejoinLadder gives such a copy up once a parent on it fails.
func (r *round) rejoinLadder() {
	current := r.tree.ladder(r.lane)
	if r.ladder != current && slices.ContainsFunc(r.ladder.parents, func(p *peer) bool { return r.tree.health(p) != live }) {
		r.ladder, r.climbed = current, -1
	}
}

// takeNarrow believes only a parent, so that the word goes in no circle and ends with its cause.
func (r *round) takeNarrow(t *tie, h header) {
	if h.has(flagNarrow) && t.isParent() {
		r.tree.toldUntil = r.now() + r.tree.signLasts()
	}
}

// narrowAbove reports whether the node's own link, or one on the way to the root, has been found narrow.
func (t *tree) narrowAbove() bool { return t.large && (t.h.Link.Narrow() || t.now() < t.toldUntil) }

// mayBeNarrow reports whether a large headline may have to cross narrow links.
func (t *tree) mayBeNarrow() bool {
	return t.narrowAbove() || t.large && t.now() < t.fittedAt+t.signLasts()
}

// ifNarrow returns an extra wait, or none on links that are wide enough.
func (t *tree) ifNarrow(d time.Duration) time.Duration {
	if t.mayBeNarrow() {
		return t.alarm.scaled(d)
	}
	return 0
}

// transferTime goes by the last epoch's total. Waits that ran out while long parts were on their way would have them followed
// by supplements that are nearly as long, and would have carriers make totals of their own.
func (r *round) transferTime() time.Duration {
	before := r.before()
	if before == nil || before.total == nil {
		return 0
	}
	return r.alarm.scaled(min(time.Duration(max(before.total.largest-usualShard, 0))*time.Second/shardRate, narrowStretch))
}

// gathering reports whether the offers of a large headline are still coming in, and there is time to wait for them.
func (r *round) gathering() bool {
	if !r.tree.large || r.lane != engine.Headline {
		return false
	}
	for from, overdue := range r.link().Arriving(link.KindOffer) {
		if !r.passesOn(from) && !r.alarm.reached(min(overdue+r.tree.ifNarrow(narrowTrip/2), r.Close+r.h.Epochs.Length)) {
			return true
		}
	}
	return false
}

// passesOn reports whether a child's parts go up as they come. Unless the fleet has zones, those of another region
// are added to no others on the way, so waiting for them would only leave the root's narrow link idle.
func (r *round) passesOn(child link.Peer) bool {
	return r.tree.mayBeNarrow() && len(r.ladder.parents) > 0 && child.ID.Region != r.h.Self.ID.Region && !r.tree.isWide()
}

// byLoad returns the ties. For a large total those that pass it on to the most regions and nodes come first.
func (r *round) byLoad() []*tie {
	if !r.tree.large {
		return r.ties
	}
	return slices.SortedStableFunc(slices.Values(r.ties), func(a, b *tie) int {
		return cmp.Or(cmp.Compare(len(b.offered), len(a.offered)), cmp.Compare(nodesIn(b.offered), nodesIn(a.offered)))
	})
}
