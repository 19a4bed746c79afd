package scrape

// This file flags the time for which a page lacks a metric or a series, as when an exporter cannot reach its backend.

import (
	"cmp"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

// absence says until when a page is short that lacks a metric, and whether the last one did.
type absence struct {
	until    time.Duration
	hasBegun bool
}

// missAbsent goes on flagging the metrics of which all has vanished from a page, for as long as a silent OTLP sender is missed.
// If it was standing still, that time runs from its last growth, since exporters drop what has long been idle.
// A single series may well have ended, and a new process may make a metric only at its first use.
func (v *visit) missAbsent(vanished map[summary.Key]bool, mayHaveRestarted bool) {
	for i, f := range v.page.found {
		key, a := v.page.selectors[i].Key, &v.target.absences[i]
		switch {
		case v.grown[key] && f.present:
			a.until = v.now + growth.MaxAge
		case mayHaveRestarted && !a.hasBegun:
			a.until = 0
		case f.present:
		case vanished[key] && !mayHaveRestarted:
			a.until = v.now + growth.MaxAge
		case v.now < a.until:
			v.Metric(key).Flag()
		}
		a.hasBegun = !f.present
	}
}

// noteGap takes a series that is higher than when it was last seen. If pages have lacked it since, it may have grown meanwhile.
// A restart alone says nothing against that: an exporter's counters are those of the kernel, or of a backend.
// The series is new if its start or its metric's reset says so, and its value is small enough for a first use.
func (v *visit) noteGap(p growth.Point) {
	seen, age := v.target.table.LastArrival(p.ID)
	if seen >= v.target.at {
		return
	}
	isNew := v.target.resets[p.Key] > seen
	if p.Dated {
		mayBeRedated := age < createdUnit && p.Birth.Evidence != growth.Created // Some libraries date a series anew at every scrape.
		isNew = p.Start >= v.target.at-createdUnit && p.Start <= v.now+growth.Wobble && !mayBeRedated
	}
	if p.Birth = (growth.Birth{Evidence: growth.Appeared, At: v.opened}); !isNew || !v.target.table.Believes(p) {
		v.gaps[p.Key] = min(cmp.Or(v.gaps[p.Key], seen), seen)
	}
}

// flagGaps flags the closed minutes in which a series has turned out to have grown. The first epoch that lacked it has been flagged.
func (s *Scraper) flagGaps(r *round) {
	epochs := clock.Epochs{Length: s.cfg.Epoch}
	opens, minutes := epochs.Open(epochs.At(s.now())), map[time.Duration]*summary.Batch{}
	for key, seen := range r.gaps {
		for at := epochs.Open(epochs.At(seen) + 2); at < opens; at = at.Truncate(time.Minute) + time.Minute {
			if minutes[at] == nil {
				minutes[at] = &summary.Batch{BestEffort: true}
			}
			minutes[at].Missing = append(minutes[at].Missing, key)
		}
	}
	for at, flags := range minutes {
		_, _ = s.sink.Backdated(at).Record(nil, flags) // It fails only if the node takes no more writes.
	}
}
