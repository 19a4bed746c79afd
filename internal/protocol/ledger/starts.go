package ledger

import (
	"encoding/binary"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/total"
)

// A total shows a start only once it counts the process. One that crashes or is cut off before then would leave its predecessor's
// stop standing. So it also tells a few witnesses, which look for it in the majority's totals. Those of its own region have the
// roll, and spread its name if it is not there. Those abroad can only see that its whole region is gone, and then hold that one's stops.
const (
	// maxStarts bounds the starts that a node has been told of, and the relapses.
	maxStarts = 256
	// A start is kept for startEpochs, in which there may be no majority. A relapse is passed on for relapseEpochs.
	startEpochs, relapseEpochs = 30, StopEpochs + 2
	// retracted stands for the first epoch of a process that has stopped cleanly.
	retracted = 0
)

// start is a process's word that it will first be counted in an epoch.
type start struct {
	id    ident.ID
	boot  uint32
	first int64
	// heard is the epoch that had last closed then.
	heard int64
}

// starts are oldest first.
type starts []start

// hear reports whether a start or its retraction was news. A retraction also ends the starts that were heard before its process's.
func (all *starts) hear(s start) bool {
	at := slices.IndexFunc(*all, func(o start) bool { return o.id == s.id && o.boot == s.boot })
	// A start may be overtaken by its retraction.
	if at >= 0 && (s.first != retracted || (*all)[at].first == retracted) {
		return false
	}
	earlier := slices.DeleteFunc(slices.Clone((*all)[:at+1]), func(o start) bool { return o.id == s.id })
	kept := slices.Concat(earlier, (*all)[at+1:], starts{s})
	*all = kept[max(len(kept)-maxStarts, 0):]
	return true
}

// isDue reports whether an epoch's total should show a start. The process may have been counted, and have
// stopped, in epochs that this node has missed. So after a gap the ledger is given an epoch to catch up.
func (l *Ledger) isDue(s start, epoch int64) bool {
	return s.first == epoch || l.followed.first < epoch && l.followed.last == epoch
}

// followStarts takes the regions of each majority's total.
func (s *Sync) followStarts(epoch int64, regions []total.Region) {
	if s.followed.last != epoch-1 {
		s.followed.first = epoch
		if slices.ContainsFunc(s.starts, func(o start) bool { return o.first != retracted && o.first < epoch }) {
			s.Verify()
		}
	}
	s.followed.last = epoch
	if s.seekStartsAbroad(s.link.Self().ID.Region, epoch, regions) {
		s.spreadWidely()
	}
}

// relapse is a node that had stopped before the epoch first, in which a new process of it was due, and that has vanished instead.
type relapse struct {
	id    ident.ID
	first int64
}

// noteRelapse reports whether a relapse was news.
func (l *Ledger) noteRelapse(r relapse) bool {
	news := len(l.relapses) < maxStarts && r.first <= l.closed && r.first > l.closed-relapseEpochs && !slices.Contains(l.relapses, r)
	if news {
		l.relapses = append(l.relapses, r)
	}
	return news
}

// expireStarts drops what is too old, or dated by a clock that has since gone back.
func (l *Ledger) expireStarts() {
	l.starts = slices.DeleteFunc(l.starts, func(s start) bool { return s.heard <= l.closed-startEpochs || s.heard > l.closed })
	l.relapses = slices.DeleteFunc(l.relapses, func(r relapse) bool { return r.first <= l.closed-relapseEpochs || r.first > l.closed })
}

// seekStarts looks in a majority's muster of the own region for the processes that were due by then.
func (l *Ledger) seekStarts(r *row, m muster) {
	l.starts = slices.DeleteFunc(l.starts, func(s start) bool {
		key := roll.KeyOf(s.id, true)
		switch {
		case s.id.Region != r.id || s.first > m.epoch || s.first == retracted:
			return false
		case m.counted.Has(key):
			return true
		case m.idle.Has(key) || !l.isDue(s, m.epoch):
			return false
		}
		wentSince := func(c change) bool {
			return c.epoch >= s.first && len(c.stoppersAmong(roll.Of(key)))+len(c.leaversAmong(roll.Of(key))) > 0
		}
		if r.absences.mayHaveStopped(key) && l.closeOf(s.first) > r.date && !slices.ContainsFunc(r.changes, wentSince) {
			// It is dated now, since a majority may have been long in coming.
			l.noteRelapse(relapse{s.id, m.epoch})
		}
		return true
	})
}

// mayHaveStopped reports whether a node may be among the stops that an account waits for, or those of its last muster.
func (a absences) mayHaveStopped(node roll.Key) bool {
	return a.row.Stopping > 0 && a.counted.Has(node) || slices.ContainsFunc(a.exits, func(e exit) bool { return e.away.Has(node) })
}

// withRelapses returns a region's absences once the nodes that have relapsed are silent.
func (l *Ledger) withRelapses(r *row, a absences) absences {
	for _, o := range l.relapses {
		if node := roll.Of(roll.KeyOf(o.id, true)); o.id.Region == r.id && o.first <= a.epoch {
			a = a.relapsed(o.first-1, node.Minus(a.counted).Minus(a.idle))
		}
	}
	return a
}

// seekStartsAbroad takes a majority's regions. It holds the stops of any that has vanished with a start
// unreported, and reports whether that is news. Where some node is left, the region's own witnesses see to it.
func (l *Ledger) seekStartsAbroad(home uint32, epoch int64, regions []total.Region) (news bool) {
	if len(l.starts) == 0 {
		return false
	}
	rows := l.byID()
	l.starts = slices.DeleteFunc(l.starts, func(s start) bool {
		r := rows[s.id.Region]
		if r == nil || r.id == home || s.first == retracted || s.first > epoch {
			return false
		}
		if total.RowIn(regions, r.name).Present() > 0 {
			return epoch > s.first
		}
		shownSince := func(c change) bool { return c.epoch >= s.first && !c.isHold() }
		if l.closeOf(s.first) <= r.date || slices.ContainsFunc(r.changes, shownSince) {
			return true
		}
		if _, stopped := r.gone(epoch); stopped > 0 && !r.isHeld() && l.isDue(s, epoch) {
			news = r.note(hold(epoch)) || news
		}
		return false
	})
	if news {
		l.changed()
	}
	return news
}

// hold returns a change in which nobody came or went. While it is a row's last, no stop is applied unless a total shows that region.
func hold(epoch int64) change { return change{epoch: epoch, stoppers: 1} }

func (c change) isHold() bool { return c.stoppers != 0 && c.left+c.stopped+c.started == 0 }

func (r *row) isHeld() bool { return len(r.changes) > 0 && r.changes[len(r.changes)-1].isHold() }

func (l *Ledger) heldRows() (rows int) {
	for i := range l.rows {
		if l.rows[i].isHeld() {
			rows++
		}
	}
	return rows
}

func (l *Ledger) appendRelapses(b []byte) []byte {
	b = wire.AppendInt(b, len(l.relapses))
	for _, r := range l.relapses {
		b = wire.AppendInt(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(b, r.id.Region), r.id.Node), int(r.first))
	}
	return b
}

// readRelapses takes in what appendRelapses wrote, and reports whether any of one region's was news.
func (l *Ledger) readRelapses(r *wire.Reader, region uint32) (news bool) {
	for range r.Int(maxStarts) {
		o := relapse{ident.ID{Region: r.Uint32(), Node: r.Uint64()}, int64(r.Int(maxEpoch))}
		if r.Err() == nil && l.noteRelapse(o) && o.id.Region == region {
			news = true
		}
	}
	return news
}
