package roster

import (
	"slices"
	"time"

	"peerstat/internal/figures/total"
)

// unheard is what a node that has been away has yet to hear of the fleet. The nodes that it remembers as running may have run on without it.
// A large fleet is never all in one total, so each needs to be heard only once. The node watches for the names of its own shard,
// and for nearly all of each region that it knows, whose own nodes watch for the rest.
type unheard struct {
	// since is when the watch began, or zero if there is none.
	since   time.Duration
	regions []uint32
}

// WatchForAll begins that watch.
func (r *Roster) WatchForAll() {
	r.unheard = unheard{since: r.host.Now.Wall}
	for _, f := range r.list {
		r.unheard.regions = append(r.unheard.regions, f.id)
	}
}

// EndWatch ends it early.
func (r *Roster) EndWatch() { r.unheard = unheard{} }

// MissesPeers reports whether the watch goes on: some node has not been heard, and has not stopped, left, aged out or been forgotten.
func (r *Roster) MissesPeers() bool { return r.unheard.since != 0 }

// hear takes a total, once its rolls and its census have been taken.
func (r *Roster) hear(v *view) {
	u := &r.unheard
	if !r.MissesPeers() {
		return
	}
	u.since = min(u.since, r.host.Now.Wall) // The clock may have gone back.
	u.regions = slices.DeleteFunc(u.regions, func(id uint32) bool {
		f := r.of(id)
		return total.NearlyAll(total.RowIn(v.rows, f.Name).Present(), f.Expected-f.Stopped)
	})
	isUnheard := func(e entry) bool { return e.state == up && e.stamp < u.since && e.key != r.ownKey() }
	if len(u.regions) == 0 && !slices.ContainsFunc(r.home.entries, isUnheard) {
		r.EndWatch()
	}
}
