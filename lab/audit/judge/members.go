package judge

import (
	"fmt"
	"hash/fnv"
	"slices"
	"strconv"

	"peerstat/lab/audit/record"
)

// answer is one distinct reply to one query, and what was worked out about it.
type answer struct {
	body    body
	query   query
	asker   *process           // the first
	cover   *cover             // nil if it cannot be told whom it counts
	partly  bool               // some figures could not be tested, for that reason
	results map[Promise]string // of each promise that it tests, why it is broken, or ""

	histogramInDoubt bool // an export may be in this epoch or another, so the histogram is not tested
}

func (a *answer) test(promise Promise, ok bool, format string, args ...any) bool {
	if a.results[promise] == "" {
		a.results[promise] = ""
		if !ok {
			a.results[promise] = fmt.Sprintf(format, args...)
		}
	}
	return ok
}

// cover is whom a total counts.
type cover struct {
	epoch     int64
	members   map[*process][]*write // the processes whose readings it holds
	unnamed   int                   // counted, but with no reading to tell who they are
	exporters int                   // of those, how many may have had only OTLP data
	digest    uint64                // of the members
	writes    uint64                // the sum of their tokens
}

func (c *cover) counted() int { return len(c.members) + c.unnamed }

// epochSet names the set of processes behind a total, by its fingerprint or by the audit's own digest.
type epochSet[T comparable] struct {
	epoch int64
	set   T
}

// writesIn returns the writes that the process said it would count in the epoch, and those that
// it may have taken without a receipt getting back.
func (j *judge) writesIn(p *process, epoch int64) (sure, unsure []*write) {
	for _, w := range p.unanswered {
		if w.At < j.Opens(epoch+1)+slack && p.lastSeen > j.Opens(epoch)-slack && (w.Epoch == 0 || w.Epoch == epoch) {
			unsure = append(unsure, w)
		}
	}
	return slices.Clip(p.counted[epoch]), unsure
}

// mayCount reports whether the process started before the window opened, and may have seen it
// close or have handed it over.
func (j *judge) mayCount(p *process, epoch int64) bool {
	all := j.byNode[p.node]
	replaced := all[len(all)-1] != p && all[slices.Index(all, p)+1].started < j.Opens(epoch+1)-slack
	closed := p.exited > j.Opens(epoch+1)-slack && !replaced
	return p.started < j.Opens(epoch) && (closed || p.termed && p.exited > j.Opens(epoch)-slack)
}

// countable is the most nodes that a total of the epoch can count.
func (j *judge) countable(epoch int64) int {
	return j.countables.get(epoch, func() (nodes int) {
		for _, lives := range j.byNode {
			if slices.ContainsFunc(lives, func(p *process) bool { return j.mayCount(p, epoch) }) {
				nodes++
			}
		}
		return nodes
	})
}

// writerOf returns the node's process that the epoch may count, or nil, and its writes.
func (j *judge) writerOf(node int, epoch int64) (p *process, sure, unsure []*write) {
	for _, p := range slices.Backward(j.byNode[node]) { // one that stopped as the window opened gives way to its successor
		if j.mayCount(p, epoch) {
			sure, unsure = j.writesIn(p, epoch)
			return p, sure, unsure
		}
	}
	return nil, nil, nil
}

// slot is how many of the node's writes are in the sum of its block.
func slot(sum uint64, node int) int {
	return int(sum >> (node % record.SlotsPerRoll * record.SlotBits) % (1 << record.SlotBits))
}

// mayHold tests that so many writes of a node are all that one process took in the answer's epoch.
func (j *judge) mayHold(a *answer, node, held int) bool {
	switch p, sure, unsure := j.writerOf(node, a.body.Epoch); {
	case p == nil:
		return a.test(Restarts, false, "holds %d writes of %s, of which no process lived through the window", held, record.NodeName(node))
	case held < len(sure) || held > len(sure)+len(unsure):
		return a.test(ExactlyOnce, false, "holds %d writes of %s, which took %d", held, j.name(p), len(sure))
	}
	return true
}

// attribute works out whose writes a total holds, from the sums of its roll by block. Without a
// roll it succeeds only if the total counts everyone that it could.
func (j *judge) attribute(a *answer, counted int, roll map[int]uint64) *cover {
	epoch := a.body.Epoch
	c, withoutReadings, ok := &cover{epoch: epoch, members: map[*process][]*write{}}, 0, true
	digest := fnv.New64a()
	for node := range j.byNode {
		p, sure, unsure := j.writerOf(node, epoch)
		held := len(sure)
		if roll != nil {
			held = slot(roll[node/record.SlotsPerRoll], node)
		}
		switch {
		case held == 0 && p != nil && len(sure) == 0:
			withoutReadings++
			if slices.ContainsFunc(p.exports, func(w *write) bool { return j.during(p, w, epoch) }) || slices.Contains(j.Meters, node) {
				c.exporters++
			}
		case held == 0:
		case !j.mayHold(a, node, held):
			ok = false
		default:
			c.members[p] = append(sure, unsure[:held-len(sure)]...)
			for _, w := range c.members[p] {
				c.writes += w.Token
			}
			digest.Write([]byte{byte(node >> 16), byte(node >> 8), byte(node)})
		}
	}
	c.unnamed, c.digest = counted-len(c.members), digest.Sum64()
	c.exporters = min(c.exporters, c.unnamed)
	if !ok || roll == nil && c.unnamed < withoutReadings {
		return nil
	}
	if !a.test(ExactlyOnce, c.unnamed >= 0 && c.unnamed <= withoutReadings,
		"counted is %d, but it holds readings of %d nodes, and %d had none", counted, len(c.members), withoutReadings) {
		return nil
	}
	j.checkMembers(a, c)
	return c
}

func (j *judge) checkMembers(a *answer, c *cover) {
	opens, closes := j.Opens(c.epoch), j.Opens(c.epoch+1)
	a.test(RightEpoch, true, "")
	for _, p := range j.processes {
		if j.byNode[p.node][0] != p && j.EpochAt(p.started) == c.epoch {
			a.test(Restarts, true, "") // attribute would have found its writes
		}
		if j.wrongClock(p.node, opens, closes) {
			a.test(WrongClocks, c.members[p] == nil, "counts %s", j.name(p))
		}
		for _, w := range c.members[p] {
			if w.At > closes+slack || w.receipt != nil && w.receipt.At < opens-slack {
				a.test(RightEpoch, false, "holds a reading that %s took at %.3f", j.name(p), j.elapsed(w.At))
			}
		}
	}
}

// rollOf returns the answer's roll, if it has one, and the count and fingerprint of the nodes that it covers.
func (j *judge) rollOf(a *answer) (roll map[int]uint64, counted int, fingerprint string) {
	b := &a.body
	roll, counted, fingerprint = map[int]uint64{}, b.Counted, b.Fingerprint
	switch labelled := b.Counters[record.Roll]; {
	case b.Window != nil || j.plain(b.Epoch):
		return nil, 0, ""
	case labelled != nil && a.query.names("block"):
		for _, group := range labelled.Groups {
			block, _ := strconv.Atoi(group.Labels.Block)
			roll[block] = group.Sum.whole().Uint64()
		}
		if labelled.Fingerprint != "" {
			return roll, labelled.Counted, labelled.Fingerprint
		}
	case j.LabelledRoll && a.query.selects(record.BatchName(0)):
		roll = j.solve(b)
	case !j.LabelledRoll && a.query.selects(record.RollName(0)):
		for node := 0; node < j.size; node += record.SlotsPerRoll {
			// A block with a set of its own comes from a series shard, which means that the answer's own nodes wrote none of it.
			if m := b.Counters[record.RollName(node)]; m != nil && m.Fingerprint == "" {
				roll[node/record.SlotsPerRoll] = m.Sum.whole().Uint64()
			}
		}
	default:
		return nil, 0, ""
	}
	return roll, counted, fingerprint
}

// learnCovers reads every roll. What a fingerprint stands for is then known for replies without one.
func (j *judge) learnCovers(answers []*answer) {
	prints, epochs := map[epochSet[uint64]]string{}, map[string]int64{}
	inParallel(answers, func(a *answer) {
		roll, counted, fingerprint := j.rollOf(a)
		if roll == nil {
			return
		}
		c := j.attribute(a, counted, roll)
		if c == nil {
			return
		}
		if fingerprint == a.body.Fingerprint {
			a.cover = c
		}
		j.mu.Lock()
		defer j.mu.Unlock()
		key, set := epochSet[string]{c.epoch, fingerprint}, epochSet[uint64]{c.epoch, c.digest}
		if j.covers[key] == nil {
			j.covers[key] = c
		}
		if c.unnamed == 0 && prints[set] == "" {
			prints[set] = fingerprint
		}
		if epochs[fingerprint] == 0 {
			epochs[fingerprint] = c.epoch
		}
		a.test(Fingerprints, epochs[fingerprint] == c.epoch && j.covers[key].digest == c.digest && (c.unnamed > 0 || prints[set] == fingerprint),
			"%s does not match its set of processes", fingerprint)
	})
	for _, a := range answers {
		key := epochSet[string]{a.body.Epoch, a.body.Fingerprint}
		_, tried := j.covers[key]
		if a.body.Window == nil && !tried && a.body.Counted >= j.countable(key.epoch) && (j.plain(key.epoch) || j.LabelledRoll) {
			j.covers[key] = j.attribute(a, a.body.Counted, nil)
		}
		if a.cover == nil {
			a.cover = j.covers[key]
		}
	}
}

// coverOf returns whom one metric of an epoch's answer covers, or nil if that cannot be told.
func (j *judge) coverOf(a *answer, name string) *cover {
	for _, named := range a.body.kinds() {
		if m := named[name]; m != nil && m.Fingerprint != "" {
			return j.covers[epochSet[string]{a.body.Epoch, m.Fingerprint}]
		}
	}
	return a.cover
}

// checkOwnSets tests the metrics that say that they cover other nodes than their answer.
func (j *judge) checkOwnSets(a *answer) {
	b := &a.body
	for name, m := range b.metrics() {
		a.test(OwnSets, m.Fingerprint == "" || j.Labelled || j.LabelledRoll, "%s has a set of its own in a fleet without labels", name)
		if m.Fingerprint == "" {
			continue
		}
		c := j.coverOf(a, name)
		a.test(OwnSets, m.Fingerprint != b.Fingerprint && m.Counted <= j.countable(b.Epoch) && (c == nil || c.counted() == m.Counted),
			"%s says that %s counts %d", name, m.Fingerprint, m.Counted)
		a.test(OwnSets, m.Counted == 0 || b.LabelledCounted != nil && *b.LabelledCounted <= m.Counted,
			"%s counts %d, which labelled_counted does not show", name, m.Counted)
	}
	for first := 0; first < j.size && !j.LabelledRoll; first += record.SlotsPerRoll {
		m, writers := b.Counters[record.RollName(first)], 0
		if m == nil || m.Fingerprint == "" {
			continue
		}
		sum := m.Sum.whole()
		for node := first; node < first+record.SlotsPerRoll; node++ {
			if held := slot(sum.Uint64(), node); held > 0 && a.test(ExactlyOnce, node < j.size, "holds writes of an unknown node") && j.mayHold(a, node, held) {
				writers++
			}
		}
		a.test(ExactlyOnce, sum.IsUint64() && m.Count == writers && writers <= m.Counted,
			"%s is over %d of %d nodes, but holds the writes of %d", record.RollName(first), m.Count, m.Counted, writers)
	}
}
