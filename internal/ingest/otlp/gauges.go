package otlp

// This file gives gauges their readings, and finds those that may not add up.

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

var errLateGauge = errors.New("a gauge's point came more than an epoch after its time")

// isSuperseded reports whether a gauge's point is no newer than one that has been taken, as a repeat is.
func isSuperseded(r *reading) bool {
	s, how := closest(r.resource.sender.series[r.id], r.point)
	return how == continues && r.point.At <= s.at || hasLater(r)
}

// hasLater reports whether a point has been taken that begins where this one ends, or after.
func hasLater(r *reading) bool {
	at := r.point.At
	return slices.ContainsFunc(r.resource.sender.series[r.id], func(s *series) bool { return s.start >= at-jitter && s.at > at })
}

type gaugeSeries struct {
	name   string
	labels summary.Labels
}

// setter is a process that has set a gauge's series. id is the stream and the attributes that it did so with.
type setter struct {
	sender uint64
	number uint8
	id     uint64
}

// unpairedPoint is the times of a series' only point. With them its next point shows an interval that is longer than anyone waits for a newcomer.
type unpairedPoint struct{ start, at time.Duration }

// setGauge takes a point of a gauge, or of a cumulative sum that may fall.
func (e *export) setGauge(r *reading) {
	sender := r.resource.sender
	p := r.point
	s, how := e.seriesOf(r)
	if s != nil && p.At < s.at || hasLater(r) {
		return // It has been overtaken.
	}
	// A retry does not show that its process still runs, nor that it is another than the one beside it.
	isRetry := how == continues && p.At == s.at && p.Value == s.value
	if isRetry && s.confirmed && s.heard < e.open.opens {
		return
	}
	if s == nil {
		s = e.newSeries(r)
	}
	if s == nil {
		e.reject(r, fmt.Errorf("%w, or from fewer processes with one resource", errTooMany))
		return
	}
	e.arrive(s, r)
	mark(&e.gaugeSenders, sender)
	from := s.at
	if first, had := e.unpaired[r.id]; had && s.at == 0 {
		delete(e.unpaired, r.id)
		if relation := (&series{start: first.start, at: first.at}).relate(p); relation >= follows && first.at < p.At {
			from, how = first.at, relation
		}
	}
	if how < follows && how != shifts {
		from = e.recentStart(p)
		sender.feeding = sender.feeding || from == p.At && p.Start != 0
	}
	r.resource.followsOn = r.resource.followsOn || how == follows
	if how == restarts && s.confirmed {
		r.Flag() // The last process may still be running.
	}
	e.note(s, r, from, how >= follows)
	if anchor := sender.anchors[s.key]; anchor == nil || s.at > anchor.at {
		sender.anchors[s.key] = s
	}
	s.value, s.contested = p.Value, how < follows && len(sender.series[r.id]) > 1 || isRetry && s.contested
	e.set(r.id, s)
	if e.holdsLater(s) {
		e.checkpointAtOnce(s)
	}
}

// holdsLater reports whether a series is a gauge's whose reading will stand in the next epoch too.
func (e entry) holdsLater(s *series) bool {
	return s.key.Kind == summary.Gauge && !s.isReplaced() && !s.isDue(e.open.closes+e.cfg.Epoch, e.cfg.Epoch)
}

// recentStart returns a point's start time if it may be that of the sender's interval, and otherwise its own time.
func (e *export) recentStart(p growth.Point) time.Duration {
	if growth.Slow(p.At-p.Start, defaultInterval) {
		return p.At
	}
	return p.Start
}

// set gives a gauge its reading. Processes that the labels do not tell apart are numbered, so that none overwrites another.
func (e entry) set(id uint64, s *series) {
	m, key, by := e.write.Metric(s.key), gaugeSeries{s.key.Name, s.ref.Labels}, setter{s.sender.id, s.process, id}
	e.enlist(s)
	if s.contested {
		by.number = 0
		m.Flag()
	}
	setters := e.open.gauges[key]
	place := slices.IndexFunc(setters, func(other setter) bool { return other.sender == by.sender && other.number == by.number })
	if place >= 0 && setters[place].id != id {
		m.Flag() // Two series have become one, perhaps in different requests.
	}
	if place < 0 {
		place = len(setters)
		if place == maxProcesses {
			m.Refuse(1, fmt.Errorf("more than %d processes set it with the same labels", maxProcesses))
			return
		}
		put(e.open.gauges, key, append(setters, by))
	}
	ref := s.ref
	if place > 0 {
		number, _ := summary.LabelsOf([]summary.Label{{Name: "otlp_instance", Value: strconv.Itoa(place + 1)}})
		ref = &summary.Ref{Key: s.key, Labels: ref.Labels.With(number)}
	}
	m.Set(ref, id, s.value)
}

// hold gives a gauge its last reading until the next is due.
func (e entry) hold(id uint64, s *series) {
	isHeld := s.key.Kind == summary.Gauge && s.epoch != e.open.epoch && !s.isDue(e.open.closes, e.cfg.Epoch)
	if isHeld && !s.isReplaced() && !s.mislabelled {
		e.set(id, s)
		if s.mayHaveEnded(e.now) {
			e.write.Metric(s.key).Flag()
		}
	}
}
