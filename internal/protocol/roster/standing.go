package roster

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/base/clock"
)

// standing is what a block makes of one node in an epoch.
type standing uint8

const (
	// An outsider joined later, or has aged out, been forgotten, or stopped and been replaced.
	outsider standing = iota
	hasDeparted
	hasLeft
	// From here on the node is expected.
	isMember
	// A majority need not outnumber one that has stopped, or one that is silent and that a newcomer has taken over from.
	hasStopped
	isRelieved
)

func (s standing) isExpected() bool { return s >= isMember }

// standings returns those of the entries in an epoch. Expected, departed and missing are all read from them.
func (b *block) standings(epoch int64) []standing {
	all, _ := b.standingsAndSpares(epoch, clock.Never)
	return all
}

// standingsAndSpares also counts the newcomers from some time on that have replaced no stop.
func (b *block) standingsAndSpares(epoch int64, from time.Duration) (all []standing, spares int) {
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
func (b *block) replace(all []standing, stops, silent []int, from, closed time.Duration) (spares int) {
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
		if since := b.entries[i].since; since >= first && since < closed && !b.entries[i].mayBeOlder {
			newcomers = append(newcomers, i)
		}
	}
	slices.SortStableFunc(newcomers, func(i, j int) int { return cmp.Compare(b.entries[i].since, b.entries[j].since) })
	for _, newcomer := range newcomers {
		cameIn := b.epochOf(b.entries[newcomer].since + time.Millisecond)
		at, _ := slices.BinarySearchFunc(stops, cameIn-StopEpochs+1, func(i int, epoch int64) int { return cmp.Compare(wentIn(i), epoch) })
		// Nodes that start together are all new. So within an epoch it takes one that stays to replace one that was there before.
		stays := b.entries[newcomer].state == up || wentIn(newcomer) > cameIn
		precedes := func(at int) bool {
			return at < len(stops) && stops[at] != newcomer &&
				(wentIn(stops[at]) < cameIn || wentIn(stops[at]) == cameIn && stays && b.entries[stops[at]].since < b.entries[newcomer].since)
		}
		if !precedes(at) {
			at = 0
		}
		if precedes(at) {
			all[stops[at]] = outsider
			stops = slices.Delete(stops, at, at+1)
			continue
		}
		if spares += oneIf(b.entries[newcomer].since >= from); len(silent) > 0 && wentIn(silent[0]) < cameIn {
			all[silent[0]], silent = isRelieved, silent[1:]
		}
	}
	return spares
}

// tally is some nodes in one epoch, by standing. Those that are stopped or relieved are among the expected.
type tally struct{ expected, stopped, relieved, departed, spares int }

func (t *tally) numbers() [5]*int {
	return [...]*int{&t.expected, &t.stopped, &t.relieved, &t.departed, &t.spares}
}

func (t tally) plus(more tally) tally {
	for i, n := range t.numbers() {
		*n += *more.numbers()[i]
	}
	return t
}

// net lets the spare newcomers of a large region's blocks take over from the nodes that have stopped in the others.
func (t tally) net() tally {
	departed := min(t.spares, t.departed)
	stopped := min(t.spares-departed, t.stopped)
	return tally{t.expected - stopped, t.stopped - stopped, t.relieved, t.departed - departed, 0}
}

func (b *block) tally(epoch int64, sparesFrom time.Duration) tally {
	all, spares := b.standingsAndSpares(epoch, sparesFrom)
	t := tally{spares: spares}
	for _, s := range all {
		t.expected, t.departed = t.expected+oneIf(s.isExpected()), t.departed+oneIf(s == hasDeparted)
		t.stopped, t.relieved = t.stopped+oneIf(s == hasStopped), t.relieved+oneIf(s == isRelieved)
	}
	return t
}
