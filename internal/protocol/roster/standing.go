package roster

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/base/clock"
)

// standing is what a shard makes of one node in an epoch.
type standing uint8

const (
	// An outsider joined later, or has aged out or been forgotten.
	outsider standing = iota
	hasDeparted
	// A replaced node has stopped, and a newcomer has taken its place. It is still named, since it may have started again out of reach.
	isReplaced
	hasLeft
	// A node with this standing or any later one is expected.
	isMember
	// A majority need not outnumber one that has stopped, or one that is silent and that a newcomer has taken over from.
	hasStopped
	isRelieved
)

func (s standing) isExpected() bool { return s >= isMember }

// standings returns the standing of each entry in an epoch. Expected, departed and missing are all read from them.
func (b *shard) standings(epoch int64) []standing {
	all, _ := b.standingsAndSpares(epoch, clock.Never)
	return all
}

// standingsAndSpares also returns the first epochs of the newcomers from some time on that have replaced no stop.
func (b *shard) standingsAndSpares(epoch int64, from time.Duration) (all []standing, spares []int64) {
	all, closed := make([]standing, len(b.entries)), b.closeOf(epoch)
	var stops, silent []int
	for i := range b.entries {
		e := &b.entries[i]
		stoppedBefore := (e.state == stopped || e.state == departed) && b.epochOf(e.stamp) < epoch
		switch {
		case e.since >= closed || b.isExpired(e, epoch):
			continue
		case e.state == left && e.until < closed:
			all[i] = hasLeft
		case e.state == departed && e.until < closed:
			all[i] = hasDeparted
		case e.state == gone && e.until < closed:
		case stoppedBefore:
			all[i] = hasStopped
		default:
			all[i] = isMember
		}
		if stoppedBefore {
			stops = append(stops, i)
		} else if e.isSilent() {
			silent = append(silent, i)
		}
	}
	return all, b.replace(all, stops, silent, from, closed)
}

// replace lets each newcomer take over from one node that went before it came: the first to stop of those that were
// still expected then, or else the first of the departed, or else the first to fall silent. Only the silent stay expected.
func (b *shard) replace(all []standing, stops, silent []int, from, closed time.Duration) (spares []int64) {
	wentIn := func(i int) int64 { return b.epochOf(b.entries[i].stamp) }
	byStamp := func(i, j int) int { return cmp.Compare(b.entries[i].stamp, b.entries[j].stamp) }
	slices.SortStableFunc(stops, byStamp)
	slices.SortStableFunc(silent, byStamp)
	first := from
	for _, i := range slices.Concat(stops[:min(len(stops), 1)], silent[:min(len(silent), 1)]) {
		first = min(first, b.closeOf(wentIn(i)-1))
	}
	var newcomers []int
	for i := range b.entries {
		if since := b.entries[i].since; since >= first && since < closed && b.entries[i].basis == firstStart {
			newcomers = append(newcomers, i)
		}
	}
	slices.SortStableFunc(newcomers, func(i, j int) int { return cmp.Compare(b.firstEpoch(&b.entries[i]), b.firstEpoch(&b.entries[j])) })
	for _, newcomer := range newcomers {
		cameIn := b.firstEpoch(&b.entries[newcomer])
		at, _ := slices.BinarySearchFunc(stops, cameIn-StopEpochs+1, func(i int, epoch int64) int { return cmp.Compare(wentIn(i), epoch) })
		// Nodes that start together are all new. So within an epoch it takes one that stays to replace one that was there before.
		stays := b.entries[newcomer].state == up || wentIn(newcomer) > cameIn
		precedes := func(at int) bool {
			return at < len(stops) && stops[at] != newcomer &&
				(wentIn(stops[at]) < cameIn || wentIn(stops[at]) == cameIn && stays && b.firstEpoch(&b.entries[stops[at]]) < cameIn)
		}
		if !precedes(at) {
			at = 0
		}
		if precedes(at) {
			all[stops[at]] = isReplaced
			stops = slices.Delete(stops, at, at+1)
			continue
		}
		if b.entries[newcomer].since >= from {
			spares = append(spares, cameIn)
		}
		if len(silent) > 0 && wentIn(silent[0]) < cameIn {
			all[silent[0]], silent = isRelieved, silent[1:]
		}
	}
	return spares
}

// tally counts some nodes in one epoch, by standing. Expected includes the stopped, the relieved and the added.
// Added is the nodes gained since the region's count last came from a full list of names, and newest is those gained in this epoch.
type tally struct {
	expected, stopped, relieved, departed, replaced, added, newest, fingerprint int
	// voteless is as in total.Count.
	voteless int
	// isInferred is set if all that shows an added node is that the copy has as many names as its floor, and another fingerprint.
	isInferred bool
	// turnover is only for the shards of a large region that has lately had stops.
	turnover turnover
}

// fingerprints is the modulus of a tally's fingerprint, which keeps that within four bytes on the wire.
const fingerprints = 1 << 28

func (t *tally) numbers() [8]*int {
	return [...]*int{&t.expected, &t.fingerprint, &t.stopped, &t.relieved, &t.departed, &t.added, &t.newest, &t.replaced}
}

func (t tally) plus(more tally) tally {
	for i, n := range t.numbers() {
		*n += *more.numbers()[i]
	}
	t.turnover, t.voteless = t.turnover+more.turnover, t.voteless+more.voteless
	return t
}

// net lets the spare newcomers of a large region's shards take over from the nodes that have stopped in the others.
func (t tally) net() tally {
	departed, stopped := t.turnover.pair()
	departed, stopped = min(departed, t.departed), min(stopped, t.stopped)
	t.expected, t.stopped, t.departed, t.turnover, t.added = t.expected-stopped, t.stopped-stopped, t.departed-departed, "", max(t.added-stopped, 0)
	t.replaced += departed + stopped
	return t
}

func (b *shard) tally(epoch int64, sparesFrom time.Duration) tally {
	all, spares := b.standingsAndSpares(epoch, sparesFrom)
	var t tally
	var changes []change
	for _, cameIn := range spares {
		changes = append(changes, change{int(epoch - cameIn), arrival, 1})
	}
	for i, s := range all {
		if sparesFrom != clock.Never && (s == hasDeparted || s == hasStopped) {
			changes = append(changes, change{int(epoch - b.epochOf(b.entries[i].stamp)), changeKind(oneIf(s == hasStopped)), 1})
		}
		if s.isExpected() {
			t.fingerprint = (t.fingerprint + int(b.entries[i].key>>1%fingerprints)) % fingerprints
		}
		t.expected, t.departed = t.expected+oneIf(s.isExpected()), t.departed+oneIf(s == hasDeparted)
		t.stopped, t.relieved, t.replaced = t.stopped+oneIf(s == hasStopped), t.relieved+oneIf(s == isRelieved), t.replaced+oneIf(s == isReplaced)
	}
	t.turnover = turnoverOf(changes)
	return t
}

// against splits a number of expected nodes into those that surely were there at an earlier close, and those added since.
// Nodes that were already running when the copy first saw them may be either, and are in neither count.
func (b *shard) against(expected int, closed time.Duration) (before, added int) {
	var started, ran, unsure int
	for i := range b.entries {
		switch e := &b.entries[i]; {
		case e.since < closed || e.isTombstone():
		case e.basis != firstCounted:
			started++
		case e.since == closed:
			ran++
		default:
			unsure++
		}
	}
	if started+unsure == 0 {
		return expected, 0
	}
	before = min(ran+b.tally(b.epochOf(closed), clock.Never).expected, expected)
	return before, max(expected-before-unsure, 0)
}

// undated returns how many nodes the copy first saw after a close, which may have been there before.
func (b *shard) undated(closed time.Duration) (n int) {
	for i := range b.entries {
		n += oneIf(b.entries[i].since >= closed && b.entries[i].basis != firstStart)
	}
	return n
}

// backSince returns how many nodes may have come back after an epoch. Their entries no longer show that they had gone.
func (b *shard) backSince(epoch int64) (n int) {
	for i, closed := 0, b.closeOf(epoch); i < len(b.entries); i++ {
		e := &b.entries[i]
		n += oneIf(e.stamp > closed && max(e.since, e.counted) < closed)
	}
	return n
}

// startedAfter reports whether any of the shard's processes is known to have started after a close.
func (b *shard) startedAfter(closed time.Duration) bool {
	return slices.ContainsFunc(b.entries, func(e entry) bool { return e.label != nil && e.label.Started > closed })
}

// hasWordSince reports whether any entry is later than the roll of the epoch that has some close, as that of a restart would be.
func (b *shard) hasWordSince(closed time.Duration) bool {
	return slices.ContainsFunc(b.entries, func(e entry) bool { return e.stamp > closed-b.epochs.Length+time.Millisecond })
}
