package node

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/series"
)

// Watch is a standing interest in some metrics.
type Watch struct {
	metrics []string
	each    func(Result)
	// following are the epochs whose series shards may yet come or be revised.
	following []*followed
}

type followed struct {
	answer Answer
	// told is set once the watcher has had this answer, and layers are those of the figures that it last had.
	told   bool
	layers []uint64
	// A final answer waits for its figures until then.
	until time.Duration
}

// tap is an Output that also tells the watches of each answer.
type tap struct {
	Output
	node *Node
}

func (t tap) Answer(a Answer) {
	n := t.node
	t.Output.Answer(a)
	n.answerLimits(a)
	if a.Total != nil && a.Total.SeriesShards > 0 && n.reads.waiting() {
		n.prefetch()
	}
	for _, w := range n.reads.watches {
		f := w.follow(a.Epoch)
		isOwed := f.answer.Total != nil && !f.told
		f.answer, f.told, f.until = a, false, n.now.Mono+min(readPatience, n.cfg.Epoch/4)
		f.answer.Repeat = a.Repeat && !isOwed
		n.stepWatch(w)
	}
	n.reads.due = n.now.Mono
}

func (w *Watch) follow(epoch int64) *followed {
	at := slices.IndexFunc(w.following, func(f *followed) bool { return f.answer.Epoch == epoch })
	if at < 0 {
		at, w.following = len(w.following), append(w.following, new(followed))
	}
	return w.following[at]
}

// stepWatch tells a watcher of new figures, and reports whether it waits for any.
func (n *Node) stepWatch(w *Watch) (waits bool) {
	w.following = slices.DeleteFunc(w.following, func(f *followed) bool {
		r, state := n.result(f.answer, w.metrics, series.Follow)
		switch {
		case state >= series.Stale:
			same := slices.Equal(r.Figures.Layers, f.layers)
			if !same || !f.told {
				r.Repeat, f.told, f.layers = r.Repeat && same, true, r.Figures.Layers
				w.each(r)
			}
		case f.answer.Final && n.now.Mono >= f.until:
			w.each(n.unfetched(f.answer, state))
		default:
			waits = true
			return !series.Kept(f.answer.Epoch, n.calendar.open)
		}
		return r.Final || len(r.Figures.Summaries) < 2
	})
	return waits
}

// Watch calls each whenever Output.Answer is called, but only once the node holds every metric
// selected, and again when their figures are revised. Each must not call the node.
func (n *Node) Watch(now clock.Time, metrics []string, each func(Result)) *Watch {
	n.catchUp(now)
	n.advance(now)
	w := &Watch{metrics: metrics, each: each}
	if a := n.latest(); a.Total != nil && !a.Final && a.Total.SeriesShards > 0 {
		// Its series shards may be still to come. Figures that are here already are no news.
		r, state := n.result(a, metrics, series.Follow)
		w.following = []*followed{{answer: a, told: state >= series.Stale, layers: r.Figures.Layers}}
	}
	n.reads.watches, n.reads.due = append(n.reads.watches, w), now.Mono
	n.step()
	return w
}

// Unwatch ends a watch.
func (n *Node) Unwatch(w *Watch) {
	n.reads.watches = slices.DeleteFunc(n.reads.watches, func(other *Watch) bool { return other == w })
}
