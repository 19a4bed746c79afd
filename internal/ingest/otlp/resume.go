package otlp

import (
	"maps"
	"slices"

	"peerstat/internal/base/wire"
	"peerstat/internal/ingest/growth"
)

// stateFormat changes with any of the lists below. A state in another format is ignored, which costs each cumulative series one report.
const stateFormat = 1

// State returns what the agent's next process needs to go on where this one has stopped, or nil. Run must have returned.
func (r *Receiver) State() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.senders)+len(r.repeats.newer.prints) == 0 {
		return nil
	}
	c := growth.Codec{Out: []byte{stateFormat}}
	r.carry(&c)
	return c.Out
}

// Resume makes a new receiver go on from its predecessor's State. No other receiver may have done so.
func (r *Receiver) Resume(state []byte) {
	c := growth.Codec{In: wire.NewReader(state)}
	if c.In.Byte() != stateFormat {
		return
	}
	last := newReceiver(r.cfg, r.sink, r.now)
	last.carry(&c)
	if c.In.Err() == nil {
		r.since, r.table, r.senders, r.size, r.repeats = last.since, last.table, last.senders, last.size, last.repeats
	}
}

func (r *Receiver) carry(c *growth.Codec) {
	c.Times(&r.since, &r.repeats.horizon)
	r.table.Carry(c)
	r.repeats.carry(c)
	senders := slices.Collect(maps.Values(r.senders))
	growth.List(c, &senders, func(s **sender) {
		if *s == nil {
			*s = newSender(0, "", 0)
		}
		size := (*s).carry(c)
		if c.In != nil {
			r.senders[(*s).id], r.size = *s, r.size+size
		}
	})
}

func (r *repeats) carry(c *growth.Codec) {
	for _, g := range []*generation{&r.older, &r.newer} {
		c.Times(&g.began, &g.latest)
		prints := slices.Collect(maps.Keys(g.prints))
		growth.List(c, &prints, func(hash *uint64) { growth.Number(c, hash) })
		if c.In != nil && len(prints) > 0 {
			g.prints = make(map[uint64]struct{}, len(prints))
			for _, hash := range prints {
				g.prints[hash] = struct{}{}
			}
		}
	}
}

// carry returns the size of the series that it has read.
func (s *sender) carry(c *growth.Codec) (size int) {
	growth.Number(c, &s.id)
	c.Text(&s.service)
	c.Times(&s.first, &s.until, &s.oldestStart, &s.met, &s.heard, &s.interval, &s.sharedUntil, &s.replaced)
	c.Flags(&s.feeding, &s.isSuccessor)
	type entry struct {
		id uint64
		*series
	}
	var entries []entry
	for id, all := range s.series {
		for _, one := range all {
			entries = append(entries, entry{id, one})
		}
	}
	growth.List(c, &entries, func(e *entry) {
		if c.In != nil {
			e.series = &series{sender: s}
		}
		growth.Number(c, &e.id)
		e.carry(c)
		if c.In == nil {
			return
		}
		e.paid, s.series[e.id] = e.at, append(s.series[e.id], e.series)
		size += e.size()
		if e.isDelta {
			s.anchors[e.key] = e.series
		}
	})
	return size
}

func (s *series) carry(c *growth.Codec) {
	c.Key(&s.key)
	c.Labels(&s.labels)
	c.Times(&s.start, &s.at, &s.heard, &s.interval, &s.before, &s.origin)
	c.Flags(&s.isDelta, &s.confirmed, &s.contested)
	c.Floats(&s.value)
	growth.Number(c, &s.process)
	growth.Number(c, &s.total)
}
