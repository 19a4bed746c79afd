package otlp

// This file keeps the flags that no series can, since what is missing was never followed: it was rejected, or an earlier process followed it.
// Each epoch until its sender's next report would have had a share of it, so each of them is flagged.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

// shortfall is something missing from the epochs that open before until.
type shortfall struct{ noticed, until time.Duration }

// renew notes a loss that lasts for a sender's interval. If that is zero, it is the SDKs' default, or the time in which the loss has recurred.
func (s *shortfall) renew(now, interval, epoch time.Duration) {
	if interval == 0 {
		interval = defaultInterval
		if recurred := now - s.noticed; !growth.Slow(recurred, growth.MaxAge) {
			interval = max(interval, recurred)
		}
	}
	s.noticed, s.until = now, max(s.until, now+interval+slack(epoch))
}

type shortfalls struct {
	of map[summary.Key]shortfall
	// ofAny may be of any metric. So may unread, which is a request that was refused whole.
	ofAny, unread shortfall
}

func (s *shortfalls) note(key summary.Key, now, interval, epoch time.Duration) {
	one, held := s.of[key]
	if !held && len(s.of) >= maxEntries {
		s.ofAny.renew(now, interval, epoch)
		return
	}
	one.renew(now, interval, epoch)
	s.of[key] = one
}

// last flags a metric in the epochs that open before a time.
func (s *shortfalls) last(key summary.Key, until time.Duration) {
	put(s.of, key, shortfall{s.of[key].noticed, max(s.of[key].until, until)})
}

// touches reports whether a metric may lack something in the epoch that opens at a time.
func (s *shortfalls) touches(key summary.Key, opens time.Duration) bool {
	return opens < max(s.of[key].until, s.ofAny.until, s.unread.until)
}

// after returns the metrics that are known to lack something in the epoch that opens at a time.
func (s *shortfalls) after(opens time.Duration) map[summary.Key]bool {
	keys := map[summary.Key]bool{}
	for key, one := range s.of {
		if opens < one.until {
			keys[key] = true
		}
	}
	return keys
}

func (s *shortfalls) sweep(now time.Duration) {
	maps.DeleteFunc(s.of, func(_ summary.Key, one shortfall) bool { return now > one.until+growth.MaxAge })
}

// doubtSpans flags every metric until the reports that span a step of the clock have come, and have been spread.
func (r *Receiver) doubtSpans(now time.Duration) {
	r.steps.Forget()
	longest := defaultInterval
	for _, from := range r.senders {
		longest = max(longest, from.longestInterval())
	}
	r.shortfalls.ofAny.renew(now, 2*longest, r.cfg.Epoch)
}

// reject refuses a point, and flags its metric for as long as it would have counted.
func (e *export) reject(r *reading, err error) {
	if r.print != 0 {
		e.rejected.add(r.print)
	}
	r.Refuse(1, err)
	e.miss(r)
}

// miss flags a point's metric until its sender's next report.
func (e *export) miss(r *reading) {
	p, from := r.point, r.resource.sender
	var interval time.Duration
	if from.feeding {
		interval = from.longestInterval()
	}
	if r.temporality == delta && 0 < p.Start && p.Start < p.At {
		interval = max(interval, min(p.At-p.Start, maxSpan))
	}
	for _, s := range from.series[r.id] {
		s.rejected = e.now
	}
	r.Flag()
	from.markUnfollowed(r.Key, e.now)
	e.shortfalls.note(r.Key, e.now, interval, e.cfg.Epoch)
}

// maxUnfollowed bounds the metrics that are marked for one sender. Any more are missed for one interval only.
const maxUnfollowed = 1024

func (s *sender) markUnfollowed(key summary.Key, now time.Duration) {
	if _, held := s.unfollowed[key]; held || len(s.unfollowed) < maxUnfollowed {
		s.unfollowed[key] = now
	}
}

// prolong keeps up a sender's shortfalls while it is missed, since only its next report can show that they are over. It adds them to the fed.
func (e entry) prolong(from *sender, fed map[summary.Key]bool) {
	maps.DeleteFunc(from.unfollowed, func(_ summary.Key, seen time.Duration) bool {
		return from.heard-seen > from.longestInterval()-cmp.Or(from.timers.quickest, from.interval)/2 || from.replaced >= from.until
	})
	for key := range from.unfollowed {
		e.size += len(key.Name) + 64
		if from.feeding {
			e.shortfalls.last(key, e.open.closes)
			fed[key] = true
		}
	}
}

// flagShortfalls flags them in the open epoch, even if nothing else is written to it.
func (e entry) flagShortfalls() {
	for key := range e.shortfalls.after(e.open.opens) {
		if e.cfg.Rules.KeepsMetric(key.Name) {
			e.write.Metric(key).Flag()
		}
	}
	e.flagUnread()
}

func (e entry) flagUnread() {
	if e.open.opens < e.shortfalls.unread.until && !e.open.lost {
		e.open.lost = true
		_, _ = e.sink.Record(nil, &summary.Batch{Lost: true}) // fails only if the node takes no more writes
		e.flag(slices.Collect(maps.Keys(e.open.taken)))
	}
}

// lose accounts for a request whose metrics are not known.
func (r *Receiver) lose(reason string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sink.Drop(codeRefused, 1)
	r.report(codeRefused, "an OTLP request was refused: "+reason)
	e := r.enter()
	r.shortfalls.unread.renew(e.now, 0, r.cfg.Epoch)
	e.flagUnread()
}
