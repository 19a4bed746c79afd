package body

import (
	"peerstat/internal/base/clock"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
)

// An hour's body can be cut at its quarters, for days that do not begin on an hour of UTC. Its counters have their amounts in each
// (summary.Quarters), and the body has each one's accounts, so a cut is proved whole just as its minutes would be. Days have neither.

type quarters [summary.Quarters]quarter

type quarter struct {
	own, live account
	// censuses are those of a window's epochs in the quarter, as windows with no metric. A period has each epoch's counts itself.
	censuses []*summary.Window
}

// Cutting says what a read has made of the hours that its ends lie in. The numbers are sent, and a sum has the highest.
type Cutting uint8

const (
	// Uncut figures are of whole rows.
	Uncut Cutting = iota
	// CountersOnly ones have part of an hour, and so lack other kinds of metrics there.
	CountersOnly
	// Indivisible ones lack part of an hour, since it was stored without its quarters.
	Indivisible
)

// Cutting returns that of a row of a read's result.
func (b *Body) Cutting() Cutting { return b.cutting }

// Amounts implements settle.Figures. It counts the node-epochs that have readings. A malformed body has none, and fails when it is added up.
func (Figures) Amounts(encoded []byte) (a settle.Amounts) {
	b, _, _ := decodeHead(encoded)
	for i := 0; b.quarters != nil && i < len(b.quarters); i++ {
		a.ByQuarter[i] = b.quarters[i].own.total()
	}
	a.All = b.own.total()
	return a
}

// ByQuarter readies a body to be added to an hour. Unless its epochs lie in one quarter, it must be a sum of bodies that have been readied.
func ByQuarter(b *Body, epochs clock.Epochs) *Body {
	first, last := b.Span()
	nth := epochs.MinuteOf(first) / settle.QuarterMinutes
	if b.quarters != nil || nth != epochs.MinuteOf(last)/settle.QuarterMinutes || b.window == nil && b.own == (account{}) {
		return b
	}
	placed, i := *b, int(nth%summary.Quarters)
	placed.quarters = new(quarters)
	placed.quarters[i] = quarter{own: b.own, live: b.live}
	if b.window != nil {
		placed.quarters[i].censuses = []*summary.Window{{Census: b.window.Census}}
	}
	placed.placeCounters(i)
	return &placed
}

// placeCounters is for a body that is not shared yet.
func (b *Body) placeCounters(quarter int) {
	if b.window != nil {
		b.window = b.window.InQuarter(quarter)
	} else {
		b.period = b.period.InQuarter(quarter)
	}
}

// addQuarters is for a sum that is not shared yet.
func (b *Body) addQuarters(more *quarters) {
	if more == nil {
		return
	}
	if b.quarters == nil {
		b.quarters = new(quarters)
	}
	for i := range b.quarters {
		q := &b.quarters[i]
		q.own.add(more[i].own)
		q.live.add(more[i].live)
		q.censuses = append(q.censuses, more[i].censuses...)
	}
}

// metricShard is account.metricShard for each quarter of a period. They may be nil.
func (all *quarters) metricShard(i int) *quarters {
	if all == nil {
		return nil
	}
	part := new(quarters)
	for j := range all {
		part[j].own = all[j].own.metricShard(i)
	}
	return part
}

// cut returns the counters of some quarters of an hour. Whatever of its accounts lies in no known quarter is kept.
func (b *Body) cut(c summary.Cut) *Body {
	part, isExact := *b, false
	part.quarters, part.cutting = nil, CountersOnly
	var censuses []*summary.Window
	for i := 0; b.quarters != nil && i < summary.Quarters; i++ {
		if q := &b.quarters[i]; c.From <= i && i < c.To {
			censuses = append(censuses, q.censuses...)
		} else {
			part.own.subtract(q.own)
			part.live.subtract(q.live)
		}
	}
	if b.window == nil {
		part.period, isExact = b.period.Cut(c)
	} else if counts, err := summary.JoinWindows(c.First, c.Last, censuses...); err == nil && b.hasAllCensuses() {
		part.window, isExact = b.window.Cut(c, counts.Census)
	} else {
		part.window = summary.Blank(c.First, c.Last)
	}
	if !isExact {
		part.cutting = Indivisible
	}
	return &part
}

// hasAllCensuses reports whether a window's quarters count all that it does.
func (b *Body) hasAllCensuses() bool {
	if b.quarters == nil {
		return false
	}
	rest := b.window.NodeEpochs
	for i := range b.quarters {
		for _, w := range b.quarters[i].censuses {
			rest -= w.NodeEpochs
		}
	}
	return rest == 0
}

func (a *account) subtract(part account) {
	a.owed, a.amended.writes = max(a.owed-part.owed, 0), max(a.amended.writes-part.amended.writes, 0)
	for i := range a.sent {
		a.sent[i], a.held[i] = max(a.sent[i]-part.sent[i], 0), max(a.held[i]-part.held[i], 0)
		a.sentSum[i], a.heldSum[i] = a.sentSum[i]-part.sentSum[i], a.heldSum[i]-part.heldSum[i]
		a.amended.sent[i], a.amended.held[i] = a.amended.sent[i]-part.amended.sent[i], a.amended.held[i]-part.amended.held[i]
	}
}

func (b *Body) appendQuarters(section []byte) []byte {
	if b.quarters == nil {
		return section
	}
	isWindow := b.window != nil
	section = wire.AppendBool(section, isWindow)
	for i := range b.quarters {
		q := &b.quarters[i]
		section = wire.AppendBytes(q.own.append(section, isWindow), q.own.appendAmended(nil))
		if isWindow {
			section = wire.AppendBytes(q.live.append(section, isWindow), q.encodeCensus())
		}
	}
	return section
}

// encodeCensus returns the sum of the censuses, or nil if there are none.
func (q *quarter) encodeCensus() []byte {
	if q.censuses == nil {
		return nil
	}
	first, last := spanOf(q.censuses)
	sum, err := summary.JoinWindows(first, last, q.censuses...)
	if err != nil { // The window that they are of has been added up, so they do not overlap.
		return nil
	}
	return sum.Append(nil)
}

func (b *Body) readQuarters(section *wire.Reader) {
	isWindow := section.Bool()
	b.quarters = new(quarters)
	for i := range b.quarters {
		q := &b.quarters[i]
		q.own = readAccount(section, isWindow)
		if amended := section.Bytes(section.Len()); len(amended) > 0 {
			q.own.readAmended(wire.NewReader(amended))
		}
		if !isWindow {
			continue
		}
		q.live = readAccount(section, isWindow)
		if census, err := summary.DecodeWindow(section.Bytes(section.Len())); err == nil {
			q.censuses = []*summary.Window{census}
		}
	}
}

func (b *Body) appendCutting(section []byte) []byte {
	if b.cutting == Uncut {
		return section
	}
	return append(section, byte(b.cutting))
}

func (b *Body) readCutting(section *wire.Reader) { b.cutting = Cutting(section.Int(int(Indivisible))) }
