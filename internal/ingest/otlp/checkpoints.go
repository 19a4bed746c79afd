package otlp

// This file tells a process that has no saved state which services its predecessor was following.
// It lacks the growth that was waiting, and would not otherwise miss a sender that has yet to report to it.
// The last checkpoint before a clean stop also has the deltas that were taken, which are repeats however long the node is away.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

const checkpointFormat = 1

// feed is what one service sends.
type feed struct {
	senders  int
	interval time.Duration
	keys     map[summary.Key]bool
	// until is when a service that is expected is given up.
	until time.Duration
}

// feeds has them by service.
type feeds map[string]*feed

func (f feeds) add(service string, more feed) {
	one := f[service]
	if one == nil {
		one = &feed{keys: map[summary.Key]bool{}}
		put(f, service, one)
	}
	one.senders, one.interval = one.senders+more.senders, max(one.interval, more.interval)
	maps.Copy(one.keys, more.keys)
}

func (f feeds) has(service string, key summary.Key) bool {
	return f[service] != nil && f[service].keys[key]
}

func (f feeds) carry(c *growth.Codec) {
	services := slices.Collect(maps.Keys(f))
	growth.List(c, &services, func(service *string) {
		c.Text(service)
		f.add(*service, feed{})
		one := cmp.Or(f[*service], &feed{keys: map[summary.Key]bool{}})
		growth.Number(c, &one.senders)
		c.Times(&one.interval, &one.until)
		keys := slices.Collect(maps.Keys(one.keys))
		growth.List(c, &keys, func(key *summary.Key) {
			c.Key(key)
			one.keys[*key] = true
		})
	})
}

// outgrows reports whether a checkpoint of the others would leave something unmissed.
func (f feeds) outgrows(checkpointed feeds) bool {
	for service, one := range f {
		last := checkpointed[service]
		if last == nil || one.senders > last.senders || growth.Slow(one.interval, last.interval) {
			return true
		}
		for key := range one.keys {
			if !last.keys[key] {
				return true
			}
		}
	}
	return false
}

// Checkpoints delivers what should be kept for Recall, whenever that changes. It is closed when Run returns.
func (r *Receiver) Checkpoints() <-chan []byte { return r.checkpoints }

// renewCheckpoint delivers a checkpoint if the last one says too little, or has for a minute said too much. The caller holds the mutex.
func (r *Receiver) renewCheckpoint(fed feeds, now time.Duration) {
	isStale := now-r.checkpointedAt > time.Minute && r.checkpointed.outgrows(fed)
	if !isStale && !r.isCheckpointDue && !fed.outgrows(r.checkpointed) {
		return
	}
	r.checkpointed, r.checkpointedAt = fed, now
	r.deliverCheckpoint(new(repeats))
}

// checkpointAtOnce adds a series whose growth or reading waits to the checkpoint, since a crash may come before the epoch is filled.
func (e entry) checkpointAtOnce(s *series) {
	from, more := s.sender, feed{interval: s.sender.longestInterval(), keys: map[summary.Key]bool{s.key: true}}
	if one := e.checkpointed[from.service]; from.isCheckpointed && one != nil && one.keys[s.key] {
		return
	}
	if !from.isCheckpointed {
		more.senders, from.isCheckpointed = 1, true
	}
	e.checkpointed.add(from.service, more)
	e.isCheckpointDue = true
}

// deliverDueCheckpoint delivers what checkpointAtOnce has added, but not so often that many new senders would hold up the receiver.
func (r *Receiver) deliverDueCheckpoint() {
	if r.isCheckpointDue && r.now()-r.deliveredAt >= time.Second {
		r.deliverCheckpoint(new(repeats))
	}
}

func (r *Receiver) deliverCheckpoint(taken *repeats) {
	r.isCheckpointDue, r.deliveredAt = false, r.now()
	c := growth.Codec{Out: []byte{checkpointFormat}}
	r.checkpointed.carry(&c)
	c.Times(&taken.horizon)
	taken.carry(&c)
	r.checkpoints.Put(c.Out)
}

// Recall expects the services in an earlier process's checkpoint, unless Resume has found them. A checkpoint of any age will do, since it can only flag, and know repeats.
func (r *Receiver) Recall(checkpoint []byte) {
	c, checkpointed := growth.Codec{In: wire.NewReader(checkpoint)}, feeds{}
	if c.In.Byte() != checkpointFormat {
		return
	}
	var taken repeats
	checkpointed.carry(&c)
	c.Times(&taken.horizon)
	taken.carry(&c)
	if c.In.Err() != nil {
		return
	}
	r.checkpointed = checkpointed
	if r.resumed {
		for _, from := range r.senders {
			from.isCheckpointed = true
		}
		return
	}
	if max(taken.horizon, taken.older.latest, taken.newer.latest) <= r.now() { // Otherwise its clock was wrong.
		r.repeats = taken
	}
	r.expectCheckpointed()
}

// expectCheckpointed misses the services of the last process's checkpoint, until their senders have reported to this one.
func (r *Receiver) expectCheckpointed() {
	for service, one := range r.checkpointed {
		expected := *one
		expected.until = r.now() + r.cfg.Epoch + patience(min(one.interval, maxSpan), r.cfg.Epoch)
		r.expected[service] = &expected
	}
}

// knows reports whether this process or the last has followed a sender's service.
func (e entry) knows(from *sender) bool {
	return e.senders[from.id] != nil || e.checkpointed[from.service] != nil
}

// meet strikes a new sender off the expected. The epoch still lacks some of it, and a gauge is only held from its second point on.
func (e entry) meet(from *sender) {
	one := e.expected[from.service]
	if one == nil {
		return
	}
	from.feeding, from.isCheckpointed, from.interval, from.checkpointedInterval = true, true, one.interval, one.interval
	for key := range one.keys {
		var span time.Duration
		if key.Kind == summary.Gauge {
			span = one.interval
		}
		e.shortfalls.last(key, e.now+span+1)
		from.markUnfollowed(key, e.now)
	}
	one.senders--
	if one.senders <= 0 {
		delete(e.expected, from.service)
	}
}

// mayHaveBeenCounted reports whether growth spans reports that an earlier process may have taken. Its base is then a stale retry.
func (e entry) mayHaveBeenCounted(from *sender, step growth.Step, p growth.Point) bool {
	usual := from.checkpointedInterval
	if !e.inherited.hasTotals { // Nothing says how far that process got, so any report of a backlog may be a retry.
		usual = min(usual, e.now-step.Seen)
	}
	return from.checkpointedInterval > 0 && step.From != 0 && step.From < e.since && growth.Slow(p.At-step.From, usual)
}

// expect flags the metrics of the services that have not all reported yet, and adds those to the fed.
func (e entry) expect(fed feeds) {
	maps.DeleteFunc(e.expected, func(_ string, one *feed) bool { return one.until <= e.open.opens })
	for service, one := range e.expected {
		fed.add(service, *one)
		for key := range one.keys {
			e.shortfalls.last(key, e.open.closes)
		}
	}
}
