package roster

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/roll"
)

// This file has the rule for how long windows wait for a node that does not run:
//
//	disk       fell silent by    is awaited until
//	lasting    a crash or a cut  it delivers, is forgotten, or its rows are too old
//	lasting    a stop            it is back, or ages out
//	ephemeral  a crash or a cut  it delivers, or ages out
//	ephemeral  a stop            its region is counted again
//	either     leaving           it has left
//
// A node ages only in a quorum's totals that have some of its region. So a whole region stays awaited however it fell silent, unless it left.
// While a node is awaited its neighbours do not cover its id (vacant.go). When that ends they put its Fate into the rows.

// A lasting node that has aged out stays a neighbour for lapseEpochs, whose debt stands for all the later ones.
const lapseEpochs = 3

// stop is how windows take a node's clean stop. Its next process may start out of reach, and take writes.
type stop struct {
	ephemeral bool
	// released is the close of the last epoch that waits for the node, or zero while all do.
	released time.Duration
}

func (s stop) join(o stop) stop {
	return stop{s.ephemeral || o.ephemeral, earliest(s.released, o.released)}
}

func (e *entry) isAwaitedStop() bool { return e.hasStopped() && e.stop.released == 0 }

// hasAgedOut reports whether an entry is a tombstone because its node was silent for too long, and not because an operator forgot it.
func (b *shard) hasAgedOut(e *entry) bool {
	return e.state == gone && b.epochOf(e.until) > b.epochOf(e.stamp)+1
}

// awaitedUntil returns the close of the last epoch that waits for a node which has aged out. An operator's count can drop it before its own time.
func (e *entry) awaitedUntil() time.Duration {
	if e.label == nil || !e.label.Ephemeral {
		return e.until
	}
	return max(e.until, e.counted+e.label.ForgetAfter)
}

// lapses reports whether a node has aged out and may yet come back with writes: its label says that its disk lasts, or it has no label and was once counted.
func (b *shard) lapses(e *entry) bool {
	return b.hasAgedOut(e) && (e.label == nil && e.counted > 0 || e.label != nil && !e.label.Ephemeral)
}

// mayHaveRun reports whether a running node of the same region must wait for a node's writes of an epoch.
func (b *shard) mayHaveRun(e *entry, epoch int64) bool {
	switch {
	case e.since >= b.closeOf(epoch):
		return false
	case e.state == gone:
		return b.hasAgedOut(e) && e.awaitedUntil() >= b.closeOf(epoch-lapseEpochs*int64(oneIf(b.lapses(e))))
	case e.hasStopped() && !e.stop.ephemeral && (e.stop.released == 0 || e.stop.released >= b.closeOf(epoch)):
		return true
	}
	return e.state == up || b.epochOf(e.stamp) >= epoch
}

// ageStops takes a quorum's total that has some of the region. It releases the nodes that have been stopped for so many epochs.
func (b *shard) ageStops(epoch int64, least int32, news func(e *entry)) {
	for i := range b.entries {
		switch e := &b.entries[i]; {
		case !e.isAwaitedStop() || b.epochOf(e.stamp) >= epoch:
		case e.stop.ephemeral:
			e.stop.released = b.closeOf(epoch)
		case e.state == departed:
			limit := b.limitFor(e, least)
			if e.missed++; e.missed > max(limit-StopEpochs, minSilentEpochs) && b.epochOf(e.stamp)+int64(limit) <= epoch {
				e.stop.released = b.closeOf(epoch)
				news(e)
			}
		}
	}
}

// forgetStop takes an operator's word that a stopped node will not be back.
func (b *shard) forgetStop(e *entry, epoch int64) {
	e.bury(departed, b.closeOf(epoch))
	e.stop = e.stop.join(stop{released: b.closeOf(epoch)})
}

// isPaidOff reports whether windows no longer need a tombstone's stop:
// it has none, or the wait for it ended long enough ago for neighbours to have recorded its Fate.
func (b *shard) isPaidOff(e *entry, epoch int64) bool {
	return !e.hasStopped() || e.stop.released > 0 && e.stop.released < b.closeOf(epoch-keptEpochs)
}

// IsLast reports whether the fleet has had other nodes, and all have gone. A count of two may still include one that has only just left.
func (r *Roster) IsLast() bool {
	if !r.Seeded() || r.Fleet() != 2 {
		return r.Seeded() && r.Fleet() == 1 && r.HasFallen()
	}
	return slices.ContainsFunc(r.shards, func(h *held) bool {
		f := r.of(h.region())
		hasLeft := func(e entry) bool { return e.state == left && e.key != r.ownKey() && e.until >= f.dated }
		return f.Expected > oneIf(h == r.home) && slices.ContainsFunc(h.entries, hasLeft) &&
			!slices.ContainsFunc(h.entries, func(e entry) bool { return !e.isTombstone() && e.key != r.ownKey() })
	})
}

// SilentFor returns how long a node is awaited at least, after the last epoch that counts it has opened.
func (r *Roster) SilentFor() time.Duration {
	return time.Duration(r.silentEpochs()) * r.host.Epochs.Length
}

// absentNeighbours yields the nodes of this one's shard that do not run, up to the nearest on each side that does.
func (r *Roster) absentNeighbours() iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for _, side := range []int{-1, 1} {
			for e := range r.home.from(r.ownKey(), side) {
				if e.state == up && !e.isSilent() {
					break
				}
				if !yield(e) {
					return
				}
			}
		}
	}
}

// from yields the entries below a key if side is -1, and above it if side is 1, the nearest first.
func (b *shard) from(key roll.Key, side int) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		at, found := b.find(key)
		if side < 0 || found {
			at += side
		}
		for at >= 0 && at < len(b.entries) && yield(&b.entries[at]) {
			at += side
		}
	}
}

// Lapsing returns 1 if a node of this one's shard has just aged out, or a region has just stopped, and either may yet come back with writes.
func (r *Roster) Lapsing() int {
	return oneIf(slices.ContainsFunc(r.home.entries, func(e entry) bool { return r.home.lapses(&e) && r.home.mayHaveRun(&e, r.closed) }) ||
		slices.ContainsFunc(r.list, func(f floor) bool { return f.changed >= r.closeOf(r.closed-lapseEpochs) && r.hasDeparted(&f) }))
}

// AwaitsDeparted reports whether windows wait for a neighbour, or a region, that live answers no longer expect.
func (r *Roster) AwaitsDeparted() bool {
	for e := range r.absentNeighbours() {
		if e.isAwaitedStop() && !e.stop.ephemeral {
			return true
		}
	}
	next := cmp.Or(r.firstRegion(r.closed+1, 1, 1), r.firstRegion(r.closed+1, -1, 1))
	return next != nil && r.hasDeparted(next)
}

// hasDeparted reports whether all of a region's nodes have stopped, and it is still awaited.
func (r *Roster) hasDeparted(f *floor) bool {
	if f.Expected > 0 || f.order.absent && f.order.closed >= f.changed-r.host.Epochs.Length*lapseEpochs {
		return false
	}
	if h := r.namesOf(f); h != nil {
		return slices.ContainsFunc(h.entries, func(e entry) bool { return e.isAwaitedStop() })
	}
	return f.Departed > 0
}

// Fate is how the wait for a neighbour ends.
type Fate struct {
	ID ident.ID
	// Name is empty if no label has been had.
	Name string
	Kind FateKind
	// It is known from the epoch Born on, was last counted in Counted, and was awaited up to Last.
	Born, Counted, Last int64
}

// FateKind says what follows from a Fate.
type FateKind uint8

const (
	// Lapsed is a lasting node that has aged out, so that only rows say that it is awaited.
	Lapsed FateKind = iota
	// Vanished is an ephemeral node that has aged out, or any that was forgotten. It is written off.
	Vanished
	// StayedAway is a lasting node that has stopped, and is written off from then on.
	StayedAway
	// Succeeded is an ephemeral node that stopped as the last of its region, which now has another.
	Succeeded
	// Unfinished is a process that ended before it could cover the vacant ids around it, in the epochs after Counted.
	Unfinished
	// Ended is a node that has stopped or left, and has not come back since. It is written off if its last rows have gone with their hand-over targets.
	Ended
)

// recordedWithin is in how many epochs another neighbour takes over from one that fails to record a fate.
const recordedWithin = 6

// Fates returns those of this node's absent neighbours and of its predecessor. Each stays for about an hour, so that it outlasts any node that is told.
func (r *Roster) Fates() (fates []Fate) {
	h := r.home
	own, _ := h.get(r.ownKey())
	if own.uncovered > 0 && own.uncovered < r.started() {
		fates = append(fates, h.unfinished(&own, r.self, r.host.Epochs.At(r.started())))
	}
	for e := range r.absentNeighbours() {
		f := Fate{ID: ident.ID{Region: r.self.Region, Node: uint64(e.key)}, Name: cmp.Or(e.label, new(Label)).Name, Born: h.firstEpoch(e), Counted: h.epochOf(e.stamp)}
		if e.uncovered > 0 {
			fates = append(fates, h.unfinished(e, f.ID, f.Counted))
		}
		if orphaned, ok := r.orphanedBy(e, f); ok {
			fates = append(fates, orphaned)
		}
		// If each newcomer recorded a fate again, a fleet that churns would multiply its rows.
		add := func(f Fate) {
			if f.Last+recordedWithin >= h.firstEpoch(&own) || !h.hasWitness(f, own.key) {
				fates = append(fates, f)
			}
		}
		if f.Last = f.Counted + r.endedAfter(); f.Last <= r.closed && (e.state == left || e.hasStopped() && !e.isAwaitedStop()) {
			f.Kind = Ended
			add(f)
			f.Kind = Lapsed
		}
		switch f.Last = h.epochOf(e.stop.released); {
		case e.state == gone:
			if f.Last = h.epochOf(e.until); !h.lapses(e) {
				f.Kind = Vanished
			}
			if h.hasAgedOut(e) {
				if f.Last = h.epochOf(e.awaitedUntil()) + lapseEpochs*int64(oneIf(h.lapses(e))); f.Last > r.closed {
					continue
				}
			}
			if seen := max(e.counted, e.since+time.Millisecond); seen > time.Second { // Ageing moves the stamp, and undate the rest.
				f.Counted = min(f.Counted, h.epochOf(seen))
			}
		case !e.hasStopped() || e.stop.released == 0 || e.stop.ephemeral && f.Last <= f.Counted+1:
			continue
		case e.stop.ephemeral:
			f.Kind = Succeeded
		default:
			f.Kind = StayedAway
		}
		add(f)
	}
	return fates
}

// orphanedBy returns the epochs of a silent node that are older than every running node of its shard. Nobody else covers the vacant ids around it there,
// and it may not have done so itself, unless this node has been in quorums with it.
func (r *Roster) orphanedBy(e *entry, f Fate) (orphaned Fate, ok bool) {
	h := r.home
	if !e.isSilent() && e.state != gone || e.counted > r.closeOf(r.firstDecided+recordedWithin) {
		return f, false
	}
	f.Kind, f.Last = Unfinished, r.closed
	for i := range h.entries {
		if o := &h.entries[i]; o.state == up && !o.isSilent() {
			f.Last = min(f.Last, h.firstEpoch(o))
		}
	}
	f.Counted = max(f.Born-1, min(f.Counted-1, r.host.Epochs.At(r.host.Now.Wall-r.Recalls())))
	return f, f.Born < f.Last && f.Counted < f.Last
}

// endedAfter returns for how many epochs the rows of a node that has stopped are awaited. Its tombstone must outlast them.
func (r *Roster) endedAfter() int64 {
	return min(int64(r.silentEpochs()), int64(remembers(r.host.Epochs)/r.host.Epochs.Length/2))
}

// hasWitness reports whether some node, other than the given one, has been counted for long enough after a fate to have recorded it.
func (b *shard) hasWitness(f Fate, but roll.Key) bool {
	return slices.ContainsFunc(b.entries, func(e entry) bool {
		return e.key != but && e.counted >= b.closeOf(max(f.Last, b.firstEpoch(&e))+recordedWithin)
	})
}

func (b *shard) unfinished(e *entry, id ident.ID, last int64) Fate {
	return Fate{ID: id, Kind: Unfinished, Counted: b.epochOf(e.uncovered), Last: last}
}

// ForgetStop is ForgetNode for a stopped node that lists no longer have, if this node still holds its entry.
func (r *Roster) ForgetStop(id ident.ID, epoch int64) {
	if h := r.copyOf(r.shardOf(id)); h != nil {
		if e, _ := h.get(roll.KeyOf(id, true)); e.isAwaitedStop() {
			r.ForgetNode(Member{ID: id, entry: e}, epoch)
		}
	}
}

// ForgetFormer is ForgetNode for the id that this node's folder had, if a peer that was away has brought it back as running.
func (r *Roster) ForgetFormer(id ident.ID, epoch int64) {
	if h := r.copyOf(r.shardOf(id)); h != nil {
		if e, found := h.get(roll.KeyOf(id, true)); found && e.state == up && e.stamp < r.started() {
			r.ForgetNode(Member{ID: id, entry: e}, epoch)
		}
	}
}

// IsAwaited reports whether windows wait for a node that an answer lacks.
func (m Member) IsAwaited() bool {
	return m.State != Left && (!m.entry.hasStopped() || m.entry.isAwaitedStop())
}

// BeforeOrder returns a silent node as it was before an order to forget it. The order may overtake the question that lists the node.
func (m Member) BeforeOrder() Member {
	if m.entry.state == gone && !m.LastCounted.IsZero() {
		m.entry.state, m.LastSeen = up, m.LastCounted
	}
	return m
}

// Born returns the first epoch in which a node is known.
func (m Member) Born(epochs clock.Epochs) int64 { return epochs.At(m.entry.since) }
