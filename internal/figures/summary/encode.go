package summary

import (
	"encoding/binary"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
)

// A metric starts with one byte: these flags, between the low and the high two bits of its kind.
const (
	fewerNodes    = 1 << (2 + iota) // than the summary counts: their number follows
	isIncomplete                    // the numbers of incomplete nodes and of those that are not whole follow
	isLabelled                      // series follow in place of figures
	isEstablished                   // on some node
)

func (k Kind) inFlags() int { return int(k&3 | k>>2<<6) }

func kindIn(flags byte) Kind { return Kind(flags&3 | flags>>6<<2) }

// Append appends the summary's encoding, at most MaxSize bytes.
func (s *Summary) Append(b []byte) []byte {
	pairs := newPairWriter(s)
	defer pairs.release()
	return s.appendWith(pairs.withRoom(b, s), pairs, hasLabels*oneIf(pairs.hasPairs()))
}

// appendWith appends the summary that comes next in a dictionary's script, and the dictionary too if flags is hasLabels.
func (s *Summary) appendWith(b []byte, pairs *pairWriter, flags int) []byte {
	e := encoder{context: context{summary: s}, pairs: pairs}
	flags |= isHeadline*oneIf(s.headline) | hasTails*oneIf(e.needsTails()) |
		hasAbsences*oneIf(s.cuts != nil || len(s.Dropped) > 0 || s.MoreDropped) | hasSenders*oneIf(s.metricsWithSenders() > 0)
	b = s.appendHead(b, flags)
	if flags&hasLabels != 0 {
		b = e.pairs.appendPairs(b)
	}
	b = wire.AppendInt(b, len(s.Metrics))
	for i := range s.Metrics {
		b = e.appendMetric(b, &s.Metrics[i])
	}
	if flags&hasAbsences != 0 {
		b = s.appendAbsences(b)
	}
	if flags&hasSenders != 0 {
		b = s.appendSenders(b)
	}
	if flags&hasTails != 0 {
		b = e.appendTails(b)
	}
	if s.Clocks != "" {
		b = wire.AppendBytes(append(b, clocksTag), string(s.Clocks))
	}
	if s.Lots != "" {
		b = wire.AppendBytes(append(b, lotsTag), string(s.Lots))
	}
	if s.Samples != "" {
		b = wire.AppendBytes(append(b, samplesTag), string(s.Samples))
	}
	return s.appendNeverFolding(s.appendAges(b))
}

// context is what the earlier metrics of an encoding leave for the next one.
type context struct {
	summary *Summary
	last    Key
	nodes   []string // the top nodes that have been spelt
}

type encoder struct {
	context
	pairs *pairWriter // nil without labels
}

func (e *encoder) appendMetric(b []byte, m *Metric) []byte {
	flags := m.Kind.inFlags() | fewerNodes*oneIf(m.Nodes != e.summary.Counted) | isIncomplete*oneIf(m.Incomplete > 0 || m.whole != m.Nodes) |
		isLabelled*oneIf(m.Series != nil) | isEstablished*oneIf(m.established)
	b = appendAfter(append(b, byte(flags)), e.last.Name, m.Name)
	e.last = m.Key
	if flags&fewerNodes != 0 {
		b = wire.AppendInt(b, m.Nodes)
	}
	if flags&isIncomplete != 0 {
		b = wire.AppendInt(wire.AppendInt(b, m.Incomplete), m.Nodes-m.whole)
	}
	switch {
	case m.Nodes == 0:
		return b
	case m.Series == nil:
		b = m.appendFigures(b)
	default:
		b = e.appendFolds(e.appendSeries(b, m), m.folds)
	}
	if m.Kind == Gauge && e.summary.Prefix != ident.Fleet {
		b = e.appendTop(b, m)
	}
	return b
}

func (f *Figures) appendFigures(b []byte) []byte {
	if f.isWeightOnly() {
		return f.weight.append(b)
	}
	return f.digest.append(b)
}

func (e *encoder) appendSeries(b []byte, m *Metric) []byte {
	b = wire.AppendInt(b, len(m.Series))
	for i := range m.Series {
		s := &m.Series[i]
		b = e.pairs.appendLabels(b, i == 0)
		if m.Nodes > 1 {
			b = wire.AppendInt(b, s.Nodes)
		}
		b = s.appendFigures(b)
	}
	return b
}

func (e *encoder) appendFolds(b []byte, folds []fold) []byte {
	b = wire.AppendInt(b, len(folds))
	for _, f := range folds {
		b = wire.AppendInt(f.floor.append(wire.AppendBytes(b, f.label)), len(f.credits))
		previous := int32(0)
		for _, c := range f.credits {
			id := e.pairs.nextID()
			b, previous = f.floor.minus(c.amount).append(binary.AppendVarint(b, int64(id-previous))), id
		}
	}
	return b
}

// impliedCuts is added to a number of cuts that is not 0. There is one cut for each kind, but empty ones after the fourth are left off the end.
const impliedCuts = 3

func (s *Summary) appendAbsences(b []byte) []byte {
	cuts := s.cuts
	for n := len(cuts) - 1; n > impliedCuts && !cuts[n].open && len(cuts[n].marked) == 0; n-- {
		cuts = cuts[:n]
	}
	b = append(b, byte(max(len(cuts)-impliedCuts, 0)))
	for _, c := range cuts {
		b = appendHashes(wire.AppendInt(b, len(c.marked)<<1|oneIf(c.open)), c.marked...)
		if c.open {
			b = appendHashes(wire.AppendInt(appendHashes(b, c.from), len(c.spared)), c.spared...)
		}
	}
	b = appendKeys(b, s.Dropped)
	for _, key := range s.Dropped {
		b = wire.AppendInt(b, s.refusers[key])
	}
	return wire.AppendBool(b, s.MoreDropped)
}

func appendHashes(b []byte, hashes ...uint32) []byte {
	for _, hash := range hashes {
		b = binary.BigEndian.AppendUint32(b, hash)
	}
	return b
}
