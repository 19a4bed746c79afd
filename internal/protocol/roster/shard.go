package roster

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/lean"
	"peerstat/internal/figures/roll"
)

const (
	// StopEpochs is how many epochs after the last that counts it a stopped node is no longer expected.
	StopEpochs = 6
	// stopMisses is how many of a majority's totals must lack it first. After a cut, word of a restart needs that long to get round.
	stopMisses = 3
	// A region of up to wholeRegion nodes is one shard, since its nodes are told all of its roll. The shards of a
	// larger one have up to shardSize nodes on average. That makes each a cluster of the tree: eight cells of up to 20.
	wholeRegion, shardSize = 1024, 21<<3 - 1
	// maxEntries bounds a shard with its tombstones. It is an hour of 2% taking new names in each epoch.
	maxEntries = 16_384
)

// ShardDepth returns how many leading id bits the nodes of a shard share, in a region of some size.
func ShardDepth(size int) (depth int) {
	if size <= wholeRegion {
		return ident.RegionDepth
	}
	for ; size > shardSize; size /= 2 {
		depth++
	}
	return depth
}

// shard is a copy of the entries of one cluster of nodes.
type shard struct {
	prefix ident.Prefix
	epochs clock.Epochs
	// entries are in order of key. None is stamped before the horizon, so an old disk cannot revive a node whose tombstone has gone.
	entries []entry
	horizon time.Duration
	// lackingSince is when the region's floor last had names, while it or this copy lacks some. Otherwise it is zero.
	lackingSince time.Duration
	// watched is how many epochs in a row, up to the epoch aged, the copy has counted misses in.
	watched, aged int64
	// changes counts those to the entries.
	changes int
}

func (b *shard) find(key roll.Key) (int, bool) {
	return sort.Find(len(b.entries), func(i int) int { return cmp.Compare(key, b.entries[i].key) })
}

func (b *shard) get(key roll.Key) (e entry, found bool) {
	at, found := b.find(key)
	if found {
		e = b.entries[at]
	}
	return e, found
}

func (b *shard) has(key roll.Key) bool {
	return b.prefix.Has(ident.ID{Region: b.prefix.First().Region, Node: uint64(key)})
}

// put joins an entry, and returns the result. If the two differed in some detail, it says which of them was behind.
func (b *shard) put(e entry, d detail) (held *entry, learned, outdated bool) {
	at, found := b.find(e.key)
	if !found && (e.stamp < b.horizon || !b.has(e.key) || len(b.entries) >= maxEntries) {
		return nil, false, false
	}
	b.changes++
	if !found {
		e.due = 0
		b.entries = lean.Insert(b.entries, at, e)
		return &b.entries[at], true, false
	}
	held = &b.entries[at]
	before := *held
	*held = before.join(e)
	b.noteRest(held, &before, &e)
	held.keepMisses(&before)
	held.keepMisses(&e)
	learned, outdated = before.basis == firstStart && held.since+satOut < before.since, e.isSilent() && e.stamp < held.stamp
	if held.state == up && before.state == up && e.state == up && held.label == before.label && before.missed == held.missed {
		return held, learned, outdated
	}
	return held, learned || held.hash(d) != before.hash(d), outdated || held.hash(0) != e.hash(0)
}

// keepMisses carries the count of misses from one of two joined entries into the result, unless the result has a sighting later than the first miss.
func (e *entry) keepMisses(source *entry) {
	if e.state == up && source.isSilent() && source.missed >= e.missed && e.stamp <= max(source.stamp, source.missedFrom) {
		e.missed, e.missedFrom = source.missed, source.missedFrom
	}
}

// sighting returns what a key in one of an epoch's rolls proves. A counted node was up when the epoch opened,
// though it may have stopped since and left its readings with a peer. One that sits out was up at the close, or has started since.
func (b *shard) sighting(key roll.Key, epoch int64) entry {
	opened := millis(b.epochs.Open(epoch))
	e := entry{key: roll.KeyOf(ident.ID{Node: uint64(key)}, true), since: opened, stamp: opened + time.Millisecond}
	if e.key != key {
		e.stamp, e.since = b.closeOf(epoch), opened+satOut
	}
	return e
}

func (b *shard) closeOf(epoch int64) time.Duration { return millis(b.epochs.Close(epoch)) }

// epochOf returns the epoch of a stamp. A close belongs to the epoch that it ends.
func (b *shard) epochOf(stamp time.Duration) int64 { return b.epochs.At(stamp - 1) }

func (b *shard) firstEpoch(e *entry) int64 { return b.epochOf(e.since + time.Millisecond) }

// age takes a majority's total of an epoch, whose roll has been sighted. Unless the copy is blind, it counts a miss for each stopped
// node that the total lacks, and for each running one if limit is not zero. It buries those that have missed enough, and yields what is news.
func (b *shard) age(epoch int64, limit int32, blind bool, news func(e *entry)) {
	b.changes++
	if epoch != b.aged+1 || limit == 0 {
		b.watched = 0
	}
	b.watched, b.aged = b.watched+int64(oneIf(limit > 0)), epoch
	for i := range b.entries {
		e := &b.entries[i]
		if e.isTombstone() || b.epochOf(e.stamp) >= epoch || e.state == up && limit == 0 {
			continue
		}
		wasSilent := e.isSilent()
		e.missed += int32(oneIf(!blind))
		// The copy may have heard of it late.
		if inRow := min(b.watched, epoch-b.epochOf(e.stamp)); e.state == up && inRow >= int64(e.missed) {
			e.missed, e.missedFrom = int32(inRow), b.closeOf(epoch-inRow)
		}
		switch {
		case e.state == stopped && e.missed >= stopMisses && b.epochOf(e.counted)+StopEpochs <= epoch+1:
			e.bury(departed, b.closeOf(epoch))
		case e.state == up && e.missed >= b.limitFor(e, limit):
			e.stamp = max(e.stamp, b.closeOf(epoch-int64(b.limitFor(e, limit)))) // Another copy may have a later sighting that is as overdue.
			e.bury(gone, b.closeOf(epoch))
			news(e)
		case e.state == up && !wasSilent:
			news(e)
		}
	}
}

// limitFor returns how many misses age a node out, given this node's limit. Its receipts and its vote rest on its own limit, which may be longer.
func (b *shard) limitFor(e *entry, least int32) int32 {
	if e.label == nil {
		return least
	}
	return max(least, int32(min(e.label.ForgetAfter/b.epochs.Length, math.MaxInt32)))
}

// findSilent gives its first miss to each running node that an epoch's roll lacks.
func (b *shard) findSilent(epoch int64, news func(e *entry)) {
	for i := range b.entries {
		if e := &b.entries[i]; e.state == up && e.missed == 0 && b.epochOf(e.stamp) < epoch {
			e.missed, e.missedFrom = 1, b.closeOf(epoch-1)
			news(e)
		}
	}
}

// doubtStops takes the nodes that stopped before an epoch to be running, in a copy that has missed the restart of some.
// Any copy that knows better undoes that.
func (b *shard) doubtStops(epoch int64) {
	for i, s := range b.standings(epoch) {
		if s == hasStopped {
			b.entries[i].state, b.entries[i].missed, b.entries[i].stop = up, 0, stop{}
		}
	}
	b.changes++
}

// leaveAll takes a total's word that every node which it expects in the shard leaves after its epoch.
func (b *shard) leaveAll(epoch int64) {
	for i, s := range b.standings(epoch) {
		if e := &b.entries[i]; s.isExpected() {
			last := b.sighting(e.key, epoch)
			last.bury(left, b.closeOf(epoch))
			*e = e.join(last)
		}
	}
	b.changes++
}

// prolong counts a miss for each node that is known to be silent, in a copy that does not age them.
// So the count outlasts the disks of the shard's own nodes. If the node is back, its later stamp undoes that.
func (b *shard) prolong() {
	for i := range b.entries {
		b.entries[i].missed += int32(oneIf(b.entries[i].isSilent()))
	}
}

// forget buries members that have not been seen since an epoch opened, the longest silent first, until keep of that epoch's nodes are left.
// If the whole region is absent, copies differ on who was last seen. They must all spare the same nodes, so keys decide.
// With none to keep, its departed are forgotten too. While some are spared, any of the others may be one that runs, so those only age out.
func (b *shard) forget(epoch int64, keep int, isAbsent bool, news func(e *entry)) {
	var absent []*entry
	all, spare := isAbsent && keep == 0, keep
	for i, s := range b.standings(epoch + 1) {
		e := &b.entries[i]
		if s.isExpected() && !e.isTombstone() && b.epochOf(e.stamp) < epoch || all && (e.state == departed || e.state == stopped) {
			absent = append(absent, e)
		} else if s.isExpected() && !e.isTombstone() && e.since < b.closeOf(epoch) {
			spare = max(spare-1, 0)
		}
	}
	if !isAbsent {
		slices.SortStableFunc(absent, func(a, b *entry) int {
			return cmp.Or(cmp.Compare(oneIf(b.isSilent()), oneIf(a.isSilent())), cmp.Compare(a.stamp, b.stamp))
		})
	}
	for _, e := range absent[:max(len(absent)-spare, 0)] {
		if e.state == stopped && !all {
			b.forgetStop(e, epoch)
		} else {
			tombstone := b.forgotten(e.key, epoch)
			if spare > 0 {
				tombstone.stamp = b.closeOf(epoch - 2)
			}
			*e = e.join(tombstone)
			e.bury(gone, b.closeOf(epoch))
		}
		news(e)
	}
	b.changes++
}

// forgotten returns the tombstone of a node that an operator has forgotten, because an epoch's total lacks it.
func (b *shard) forgotten(key roll.Key, epoch int64) entry {
	return entry{key: key, state: gone, stamp: b.closeOf(epoch - 1), until: b.closeOf(epoch), since: b.closeOf(epoch - 1)}
}

// remembers returns how long a tombstone is kept: an hour, unless epochs are so long that a stop takes that.
func remembers(epochs clock.Epochs) time.Duration { return max(time.Hour, 2*StopEpochs*epochs.Length) }

// isExpired reports whether an entry no longer has any say in an epoch.
func (b *shard) isExpired(e *entry, epoch int64) bool {
	return e.isTombstone() && e.stamp+remembers(b.epochs) < b.closeOf(epoch) && e.until < b.closeOf(epoch-StopEpochs)
}

func (b *shard) expired(epoch int64) (n int) {
	for i := range b.entries {
		if b.entries[i].isAwaitedStop() { // It holds the horizon back.
			return 0
		}
		n += oneIf(b.isExpired(&b.entries[i], epoch))
	}
	return n
}

// expire moves the horizon past the tombstones that have expired, or all of them in a shard that is nearly full. It never passes another entry.
func (b *shard) expire(epoch int64) {
	crowded := len(b.entries) > maxEntries*7/8
	last, bound := time.Duration(0), clock.Never
	for i := range b.entries {
		if e := &b.entries[i]; b.isExpired(e, epoch) && b.isPaidOff(e, epoch) || crowded && e.isTombstone() && e.until < b.closeOf(epoch-StopEpochs) {
			last = max(last, e.stamp+time.Millisecond)
		} else {
			bound = min(bound, e.stamp)
		}
	}
	b.trim(min(last, bound))
}

func (b *shard) trim(horizon time.Duration) {
	if horizon > b.horizon {
		b.horizon = horizon
		b.entries = slices.DeleteFunc(b.entries, func(e entry) bool { return e.stamp < horizon })
		b.changes++
	}
}

// undate makes whatever is dated after a time as old as can be. A clock that was ahead would otherwise outvote all later news.
func (b *shard) undate(after time.Duration) {
	if b.horizon > after {
		b.horizon = 0
	}
	for i := range b.entries {
		if b.entries[i].undate(after, b.horizon) {
			b.changes++
		}
	}
}

func (e *entry) undate(after, oldest time.Duration) (changed bool) {
	if e.label != nil && max(e.label.Started, e.label.Said) > after {
		e.label, changed = new(*e.label), true
		e.label.Started, e.label.Said = time.Millisecond, time.Millisecond
	}
	if max(e.rest.from, e.rest.to, e.uncovered) > after {
		e.rest, e.uncovered = rest{}, 0
	}
	for _, t := range []*time.Duration{&e.stamp, &e.until, &e.since, &e.counted, &e.missedFrom, &e.stop.released} {
		if *t > after {
			*t, changed = max(oldest, time.Millisecond), true
		}
	}
	return changed
}

// bucket returns which of 2^bits equal parts of the shard a key is in.
func (b *shard) bucket(key roll.Key, bits int) int {
	return int(uint64(key) << b.prefix.Depth() >> (64 - bits))
}

// digests returns one for each bucket. They are equal for copies that agree in an epoch.
func (b *shard) digests(epoch int64, d detail, bits int) []uint32 {
	// When a node joined matters only if it may have replaced one that stopped, or be one whose name is lost.
	firstStop := cmp.Or(b.lackingSince, clock.Never)
	for i := range b.entries {
		if e := &b.entries[i]; (e.state == stopped || e.state == departed) && !b.isExpired(e, epoch) {
			firstStop = min(firstStop, b.closeOf(b.epochOf(e.stamp)-1))
		}
	}
	sums := make([]uint32, 1<<bits)
	for i := range b.entries {
		e := &b.entries[i]
		if b.isExpired(e, epoch) {
			continue
		}
		sum := &sums[b.bucket(e.key, bits)]
		if *sum += uint32(e.hash(d)); e.since >= firstStop {
			*sum += uint32(ident.Mix(uint64(e.key), uint64(b.firstEpoch(e)), uint64(e.basis)))
		}
	}
	return sums
}
