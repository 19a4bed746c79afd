package otlp

// This file is for series that OpenTelemetry keeps apart, but whose attributes read the same, such as 200 and "200".
//
// A series' ID is a hash of its attributes' text, which is what saved totals have. So the first of such twins keeps that ID, and only the others add their types.

import (
	"slices"

	"peerstat/internal/ingest/growth"
)

// tellApart gives a gauge's or a running total's point an ID of its own, if its process has another series that reads the same.
func (e *export) tellApart(r *reading) {
	all := r.resource.sender.series
	if slices.ContainsFunc(all[r.id], func(s *series) bool { return s.start == r.point.Start && s.types == r.types }) {
		return
	}
	typed := *r
	typed.identify(growth.Mix(r.id, r.types))
	if len(all[typed.id]) > 0 || e.table.Knows(typed.point.ID) {
		*r = typed
		return
	}
	at := slices.IndexFunc(all[r.id], func(s *series) bool { return s.start == r.point.Start && s.types != 0 })
	if at < 0 {
		return
	}
	// Types are not saved, so after a restart the twin that came first may have taken this one's total.
	if twin := all[r.id][at]; e.isOwed(twin.at - twin.interval) {
		e.table.Skip(typed.point.ID, e.now)
	}
	*r = typed
}

// doubtTwin flags a point if its report has had another that nothing tells from it, as when a Collector removes an attribute. Only one of them can count.
func (e *export) doubtTwin(r *reading) {
	if !e.seen.add(growth.Mix(growth.Mix(r.point.ID, r.types), growth.Mix(uint64(r.point.At), r.resource.place))) {
		e.doubts.Add("%.128q from the OTLP source %q has two series with the same attributes: keep the one that tells them apart", r.Name, r.resource.sender.service)
		e.miss(r)
	}
}
