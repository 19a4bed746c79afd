package otlp

// This file keeps the series of one sender's metric at the same time. If one were ahead, traffic that moves between them would count in both, or in neither.

import (
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

// keepStep starts a new or idle series at the time that its metric's other series have reached, and returns one of those if it has.
func (e *export) keepStep(s *series, p piece) (with *series) {
	anchor := s.sender.anchors[s.key]
	if anchor == nil || anchor == s || len(s.waiting) > 0 || p.doubted {
		return nil
	}
	e.enlist(anchor)
	if s.sender.isShared(e.now) { // It is not known which process the new series has its traffic from.
		getsAhead := p.to-p.from < e.cfg.Epoch || p.from-anchor.paid > e.cfg.Epoch
		if s.at == 0 && p.Value > 0 && len(anchor.waiting) > 0 && getsAhead {
			e.shortfalls.last(s.key, e.open.closes+p.to-anchor.paid)
		}
		return nil
	}
	known := anchor.known(e.now)
	isLevel := (known-p.from).Abs() <= jitter || (known-p.to).Abs() <= jitter
	hasGiven := s.at > s.opened+jitter && s.covered() > 0 // It would add a second share to the epoch.
	if isLevel && !hasGiven && s.at <= anchor.opened && (anchor.opened < p.from || known > p.from+jitter) {
		s.opened, s.paid = anchor.opened, anchor.opened
		return anchor
	}
	return nil
}

// bringUp records the growth that waits in a series which the metric's latest has left behind, as when only that one has caught up.
func (e entry) bringUp(s *series) {
	anchor := s.sender.anchors[s.key]
	if anchor == nil || len(s.waiting) == 0 || s.sender.isShared(e.now) {
		return
	}
	e.enlist(anchor)
	e.enlist(s)
	isSlower := growth.Slow(min(s.interval, s.before), anchor.longest())
	if !isSlower && s.at < anchor.at-jitter && anchor.opened-s.opened > e.cfg.Epoch/20 && s.at <= anchor.paid+jitter {
		s.flush(e.write.Metric(s.key))
	}
}

// restoreStep holds back the series that have got ahead of others in the same report, as when a part of it came after a close.
func (e entry) restoreStep(from *sender) {
	if len(from.series) < 2 || from.isShared(e.now) {
		return
	}
	isLatest := func(s *series) bool {
		anchor := from.anchors[s.key]
		return anchor != nil && s.isDelta == anchor.isDelta && (s.at-anchor.at).Abs() <= jitter
	}
	hindmost := map[summary.Key]time.Duration{}
	for s := range from.all() {
		if paid, held := hindmost[s.key]; isLatest(s) && len(s.waiting) > 0 && (!held || s.paid < paid) {
			hindmost[s.key] = s.paid
		}
	}
	for s := range from.all() {
		if paid, held := hindmost[s.key]; held && isLatest(s) && s.paid-paid > e.cfg.Epoch/20 {
			e.write.Metric(s.key).Flag()
			s.waiting = append(s.waiting, piece{from: paid, to: s.paid, doubted: true})
			s.moveTo(paid)
		}
	}
}
