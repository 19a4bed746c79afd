package otlp

// This file tells the node whose readings each metric holds. A process that reports to several agents in turn looks
// like a slower one to each of them, and each would count all its growth. Only a merge of their marks shows that.

import (
	"cmp"
	"net"
	"slices"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

// isUniqueID reports whether a service.instance.id can name one process of a fleet.
// A Collector gives each target that it scrapes its address for an id, and that is often the same on every host.
func isUniqueID(id string) bool {
	host, _, err := net.SplitHostPort(id)
	ip := net.ParseIP(host)
	return id != "" && (err != nil || host != "" && host != "localhost" && !ip.IsLoopback() && !ip.IsUnspecified())
}

// mark notes what any other agent that follows the series' process would note too.
func (e entry) mark(s *series) {
	from := s.sender
	dates := [...]time.Duration{cmp.Or(s.start, from.oldestStart), 0}
	if s.isDelta {
		dates[1] = s.at // The next report starts there, and a retry ends there.
	}
	for _, date := range dates {
		// Hosts that booted in the same second may have the same resource and the same start time.
		if date%time.Second != 0 || date != 0 && from.hasUniqueID {
			e.noteMark(s, date)
		}
	}
	// Some SDKs move a gauge's start time with each report, so that no two agents see the same one.
	hasFixedStart := s.start != 0 && (s.key.Kind != summary.Gauge || s.confirmed && s.at-s.start > s.interval+jitter)
	if from.hasUniqueID && !s.isDelta && !hasFixedStart {
		e.noteMark(s, 0)
	}
}

// noteMark salts a mark with the epoch, so that each epoch's sample of the fleet's processes is another.
func (e entry) noteMark(s *series, date time.Duration) {
	mark := growth.Mix(growth.Mix(s.sender.id, uint64(date)), uint64(e.open.epoch))
	if marks := e.marks[s.key]; !slices.Contains(marks[max(len(marks)-2, 0):], mark) { // Most series repeat the last one's.
		e.marks[s.key] = append(marks, mark)
	}
}

// doubtFirstReport flags a metric once its timer shows that its first report, which counted from zero, was not the process's first.
// An agent that took only the one before has no readings in the epochs that follow, and so no marks.
func (e *export) doubtFirstReport(s *series, r *reading) {
	first := s.firstSpan
	if first == 0 || s.interval == first || s.before == first {
		return
	}
	s.firstSpan = 0
	if s.isSteady() && first > s.interval*3/2 && (first-first.Round(s.interval)).Abs() <= s.interval/10 {
		r.Flag()
	}
}

// recordMarks hands the entry's marks to the node. In any epoch but their own they would pass for another agent's, once the minute is added up.
func (e entry) recordMarks() {
	if len(e.marks) > 0 {
		_, _ = e.sink.Record(new(e.open.epoch), &summary.Batch{Senders: e.marks}) // fails only if that takes no more writes
	}
}
