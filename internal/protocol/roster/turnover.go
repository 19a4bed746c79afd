package roster

import (
	"cmp"
	"slices"

	"peerstat/internal/base/wire"
)

// In a region of several shards, a newcomer is seldom in the shard of the node that it replaces. So each shard reports
// the stops and the newcomers that it could not pair, with their ages, and the maker pairs those of the whole region.

// changeKind is in the order in which changes of one epoch are paired. Numbers are part of the wire format.
type changeKind uint8

const (
	departure changeKind = iota
	cleanStop
	arrival
)

const (
	// maxChanges bounds those of a shard's report. Beyond it, older ones of a kind share the age of the next.
	maxChanges = 32
	// maxChangeAge is in epochs, and more than any entry is remembered for.
	maxChangeAge = 1 << 16
)

// change is some nodes of one kind, which went or came so many epochs ago.
type change struct {
	age   int
	kind  changeKind
	nodes int
}

// turnover is an encoded list of changes, so that reports can be compared. Two lists are joined by putting them together.
type turnover string

func oldestFirst(a, b change) int {
	return cmp.Or(cmp.Compare(b.age, a.age), cmp.Compare(a.kind, b.kind))
}

func turnoverOf(changes []change) turnover {
	slices.SortFunc(changes, oldestFirst)
	var merged []change
	for _, c := range slices.Backward(changes) {
		alike := slices.IndexFunc(merged, func(m change) bool { return m.kind == c.kind && (m.age == c.age || len(merged) >= maxChanges) })
		if alike < 0 {
			merged = slices.Insert(merged, 0, c)
		} else {
			merged[alike].nodes += c.nodes
		}
	}
	var b []byte
	for _, c := range merged {
		b = wire.AppendInt(wire.AppendInt(b, min(max(c.age, 0), maxChangeAge)<<2|int(c.kind)), c.nodes)
	}
	return turnover(b)
}

// changes returns them oldest first, as far as they can be read.
func (t turnover) changes() (changes []change) {
	for in := wire.NewReader([]byte(t)); in.Len() > 0; {
		head, nodes := in.Int(maxChangeAge<<2|3), in.Int(maxEntries)
		if in.Err() != nil {
			break
		}
		changes = append(changes, change{head >> 2, changeKind(head & 3), nodes})
	}
	slices.SortFunc(changes, oldestFirst)
	return changes
}

// pair lets each newcomer take over from a node that went no later than it came, as shard.replace does.
// It returns how many of the departed and of the stopped nodes have been replaced.
func (t turnover) pair() (departed, stopped int) {
	var gone []change
	for _, c := range t.changes() {
		if c.kind != arrival {
			gone = append(gone, c)
			continue
		}
		for c.nodes > 0 && len(gone) > 0 {
			at := max(slices.IndexFunc(gone, func(g change) bool { return g.age < c.age+StopEpochs }), 0)
			taken := min(c.nodes, gone[at].nodes)
			departed, stopped = departed+taken*oneIf(gone[at].kind == departure), stopped+taken*oneIf(gone[at].kind == cleanStop)
			if c.nodes, gone[at].nodes = c.nodes-taken, gone[at].nodes-taken; gone[at].nodes == 0 {
				gone = slices.Delete(gone, at, at+1)
			}
		}
	}
	return departed, stopped
}
