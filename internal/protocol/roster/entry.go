package roster

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
)

// MaxRelease is the longest name of a release, in bytes.
const MaxRelease = 128

// state is the last thing known of a node. At one stamp the higher state wins. Numbers are part of the wire format.
type state uint8

const (
	up state = iota
	// A stopped node is still expected, since it may be restarting.
	stopped
	// The rest are tombstones. A departed node stopped and stayed away. One that is gone aged out or was forgotten.
	departed
	gone
	left
)

// basis is how an entry's first epoch is known. For one epoch the lower wins. Numbers are part of the wire format.
type basis uint8

const (
	// The node has said so itself, or a copy that knew who was there before.
	firstStart basis = iota
	// Any other copy has only a roll, so the node may be older. One that sat out had just started, unless a report said that none was new. One that was counted had not.
	firstIdle
	firstCounted
)

// satOut is added to the since of a node that is known only to have sat its first epoch out. It may have started after the close.
const satOut = time.Millisecond

// Label is what a process says of itself. It is immutable.
type Label struct {
	Name, Release string
	// Said is when the process last gave the label. The latest wins, so a process outlasts any other of its name.
	Started, Said time.Duration
	// Ephemeral is set if its disk goes with it.
	Ephemeral bool
	// ForgetAfter is how long the process takes itself to be awaited when it is silent, in whole seconds, or zero if that is not known.
	ForgetAfter time.Duration
}

func (l *Label) compare(other *Label) int {
	if l == nil || other == nil {
		return cmp.Compare(oneIf(l != nil), oneIf(other != nil))
	}
	return cmp.Or(cmp.Compare(l.Said, other.Said), cmp.Compare(l.Started, other.Started), cmp.Compare(l.Release, other.Release), cmp.Compare(l.Name, other.Name),
		cmp.Compare(l.ForgetAfter, other.ForgetAfter))
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// entry is what is known of one node. Its times are on the wall clock, in whole milliseconds.
type entry struct {
	key roll.Key
	// label is nil on most nodes of a large fleet, which need only the key.
	label *Label
	// stamp is when the state was last known to be true. Silence never moves it, so any later sighting wins.
	stamp time.Duration
	state state
	basis basis
	// missed is how many of a quorum's totals have lacked the node since the stamp. If it is silent, their epochs all opened from missedFrom on.
	missed     int32
	missedFrom time.Duration
	// until is the close of the last epoch that expects a tombstone's node.
	until time.Duration
	// since is the opening of the first epoch in which the node was known, and counted the close of the last that counted it.
	since, counted time.Duration
	rest           rest
	// stop is set only if the node has stopped or departed.
	stop stop
	// uncovered is the opening of the first epoch in which a process that has ended had not covered the vacant ids around it, or zero.
	uncovered time.Duration
	// due is the last epoch whose totals are to carry the entry as news. It is not shared.
	due int64
}

// join is the roster's one rule. It is commutative, associative and idempotent.
func (e entry) join(other entry) entry {
	if e.stamp == other.stamp {
		e.stop = e.stop.join(other.stop)
	} else if e.stamp < other.stamp {
		e.stop = other.stop
	}
	switch cmp.Or(cmp.Compare(e.stamp, other.stamp), cmp.Compare(e.state, other.state)) {
	case -1:
		e.stamp, e.state, e.missed, e.until = other.stamp, other.state, other.missed, other.until
	case 0:
		e.missed, e.until = max(e.missed, other.missed), min(e.until, other.until)
	}
	if e.label.compare(other.label) < 0 {
		e.label = other.label
	}
	if other.since < e.since || other.since == e.since && other.basis < e.basis {
		e.since, e.basis = other.since, other.basis
	}
	e.counted = max(e.counted, other.counted)
	e.uncovered = earliest(e.uncoveredIfRecent(e.uncovered), e.uncoveredIfRecent(other.uncovered))
	return e
}

// uncoveredIfRecent drops a time that lies too far before the stamp for any copy to know who ran then.
func (e *entry) uncoveredIfRecent(t time.Duration) time.Duration {
	return t * time.Duration(oneIf(t+time.Hour > e.stamp))
}

// earliest returns the lower of two times, of which zero stands for none.
func earliest(a, b time.Duration) time.Duration { return min(cmp.Or(a, b), cmp.Or(b, a)) }

func (e *entry) isTombstone() bool { return e.state > stopped }

func (e *entry) hasStopped() bool { return e.state == stopped || e.state == departed }

func (e *entry) isSilent() bool { return e.state == up && e.missed > 0 }

// bury makes a tombstone of the entry.
func (e *entry) bury(as state, until time.Duration) { e.state, e.missed, e.until = as, 0, until }

// detail says how much of an entry two copies must agree on.
type detail uint8

const (
	// withSilence adds since when a node has been silent, which only its own shard sees.
	withSilence detail = 1 << iota
	withLabels
)

// hash is equal for entries that agree. The stamps of running nodes move with every roll, and are left out.
func (e *entry) hash(d detail) uint64 {
	var stamp, more uint64
	if e.state != up || d&withSilence != 0 && e.missed > 0 {
		stamp = uint64(e.stamp)
	}
	if d&withSilence != 0 && e.state == stopped {
		stamp += uint64(min(e.missed, stopMisses))
	}
	if e.state == departed && !e.stop.ephemeral && e.stop.released > 0 {
		stamp++
	}
	if d&withLabels != 0 && e.label != nil {
		more = uint64(e.label.Started)
	}
	return ident.Mix(uint64(e.key), stamp, more+uint64(e.state))
}

func millis(t time.Duration) time.Duration { return t.Truncate(time.Millisecond) }

func appendTime(b []byte, t, from time.Duration) []byte {
	return binary.AppendVarint(b, (t - from).Milliseconds())
}

func readTime(r *wire.Reader, from time.Duration) time.Duration {
	const most = int64(clock.Never / time.Millisecond / 2)
	ms := r.Varint()
	if ms < -from.Milliseconds() || ms > most-from.Milliseconds() {
		r.Fail("impossible time")
		return 0
	}
	return from + time.Duration(ms)*time.Millisecond
}

// The flags above the state in an entry's byte. Releases that awaited no stop saved none.
const (
	hasStopBit = 1 << (iota + 4)
	ephemeralStopBit
	ephemeralLabelBit
	uncoveredBit
)

// append appends the entry after its length. The label may be left out.
func (e *entry) append(b []byte, labelled bool) []byte {
	labelled = labelled || e.isSilent() // The label says when it ages out.
	item := binary.BigEndian.AppendUint64(make([]byte, 0, 64), uint64(e.key))
	flags := oneIf(e.hasStopped())*(hasStopBit|ephemeralStopBit*oneIf(e.stop.ephemeral)) | ephemeralLabelBit*oneIf(e.label != nil && e.label.Ephemeral)
	flags |= uncoveredBit * oneIf(e.uncovered > 0)
	item = wire.AppendInt(appendTime(append(item, byte(e.state)|byte(flags)), e.stamp, 0), int(e.missed)<<2|int(e.basis))
	item = appendTime(appendTime(item, e.since, e.stamp), e.counted, e.stamp)
	if e.isTombstone() {
		item = appendTime(item, e.until, e.stamp)
	}
	if e.hasStopped() {
		item = appendTime(item, e.stop.released, 0)
	}
	if e.uncovered > 0 {
		item = appendTime(item, e.uncovered, e.stamp)
	}
	if labelled && e.label != nil {
		item = appendTime(wire.AppendBytes(wire.AppendBytes(item, e.label.Name), e.label.Release), e.label.Started, e.stamp)
		item = appendTime(item, e.label.Said, e.label.Started)
	} else {
		item = wire.AppendBytes(item, "")
	}
	if e.isSilent() {
		item = appendTime(item, e.missedFrom, e.stamp)
	}
	hasLimit := labelled && e.label != nil && e.label.ForgetAfter > 0
	if e.rest.to > 0 {
		item = appendTime(appendTime(item, e.rest.from, e.stamp), e.rest.to, e.rest.from)
	} else if hasLimit {
		item = appendTime(appendTime(item, 0, e.stamp), 0, 0)
	}
	if hasLimit {
		item = wire.AppendInt(item, int(min(e.label.ForgetAfter/time.Second, math.MaxInt32)))
	}
	return wire.AppendBytes(b, item)
}

// readEntries reads a number of entries and the entries. It skips those whose state only a later release knows.
func readEntries(list *wire.Reader) (entries []entry) {
	for range list.Int(min(maxEntries, list.Len())) {
		r := wire.NewReader(list.Bytes(list.Len()))
		key, flags := roll.KeyOf(ident.ID{Node: r.Uint64()}, true), r.Byte()
		e := entry{key: key, state: state(flags % hasStopBit), stamp: readTime(r, 0)}
		if e.state > left {
			continue
		}
		missed := r.Int(math.MaxInt32)
		e.missed, e.basis, e.since, e.counted = int32(missed>>2), basis(missed&3), readTime(r, e.stamp), readTime(r, e.stamp)
		if e.isTombstone() {
			e.until = readTime(r, e.stamp)
		}
		if flags&hasStopBit != 0 {
			e.stop = stop{ephemeral: flags&ephemeralStopBit != 0, released: readTime(r, 0)}
		} else if e.hasStopped() {
			e.stop = stop{ephemeral: true, released: e.stamp}
		}
		if flags&uncoveredBit != 0 {
			e.uncovered = readTime(r, e.stamp)
		}
		if name := string(r.Bytes(ident.MaxName)); name != "" {
			e.label = &Label{Name: name, Ephemeral: flags&ephemeralLabelBit != 0, Release: string(r.Bytes(MaxRelease)), Started: readTime(r, e.stamp)}
			e.label.Said = readTime(r, e.label.Started)
		}
		if e.isSilent() && r.Len() > 0 {
			e.missedFrom = readTime(r, e.stamp)
		}
		if r.Len() > 0 {
			e.rest.from = readTime(r, e.stamp)
			e.rest.to = readTime(r, e.rest.from)
		}
		if e.label != nil && r.Len() > 0 {
			e.label.ForgetAfter = time.Duration(r.Int(math.MaxInt32)) * time.Second
		}
		if r.Err() != nil {
			list.Fail("bad entry")
			return nil
		}
		entries = append(entries, e)
	}
	return entries
}

// appendEntries appends what readEntries reads.
func appendEntries(b []byte, entries []entry, labelled bool) []byte {
	b = wire.AppendInt(b, len(entries))
	for i := range entries {
		b = entries[i].append(b, labelled)
	}
	return b
}
