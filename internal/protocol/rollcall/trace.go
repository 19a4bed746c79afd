package rollcall

import (
	"slices"
	"time"

	"peerstat/internal/figures/roll"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

// maxTraced is the messages kept of one epoch, which is enough for a root's on a calm day.
const maxTraced = 192

// traces are those of the epochs that have ended, oldest first. No decision rests on them.
type traces struct {
	kept  bool
	ended []engine.Trace
}

// diary is what a round notes for its trace, beyond the state that it has anyway.
type diary struct {
	messages []notedMessage
	omitted  int
	totals   []engine.Held
}

type notedMessage struct {
	engine.Message
	// transfer is nil for an offer that came.
	transfer *link.Transfer
}

// KeepTraces implements engine.Tracer.
func (e *Engine) KeepTraces() { e.traces.kept = true }

// Trace implements engine.Tracer.
func (e *Engine) Trace(epoch int64) (engine.Trace, bool) {
	if r := e.round(epoch, engine.Headline); r != nil {
		return r.account(), true
	}
	for _, trace := range slices.Backward(e.traces.ended) {
		if trace.Epoch == epoch {
			return trace, true
		}
	}
	return engine.Trace{}, false
}

// Ties implements engine.Tracer. The children are those of the last two epochs that have closed, since the newer may only be starting.
func (e *Engine) Ties() (ties []engine.Tie) {
	for _, r := range slices.Backward(e.rounds) {
		if r.lane != engine.Headline {
			continue
		}
		for _, t := range r.ties {
			current := t.isChild() && t.heard.any() || t.up != none && r.climbed == r.ladder.changes
			listed := slices.ContainsFunc(ties, func(o engine.Tie) bool { return o.Peer == t.Peer })
			if current && !listed {
				ties = append(ties, t.public())
			}
		}
	}
	return ties
}

func (t *tie) public() engine.Tie {
	role := engine.NoRole
	switch {
	case t.up == lead:
		role = engine.Parent
	case t.up == standby:
		role = engine.Standby
	case t.isMate():
		role = engine.Mate
	case t.up == bridge:
		role = engine.Bridge
	case t.down != none:
		role = engine.Child
	}
	return engine.Tie{Peer: t.Peer, Role: role}
}

// keepTrace keeps the trace of a round that is about to end.
func (r *round) keepTrace() {
	if all := &r.e.traces; all.kept && r.lane == engine.Headline {
		trace := r.account()
		trace.Ended = true
		all.ended = append(slices.Delete(all.ended, 0, max(len(all.ended)+1-engine.TracedEpochs, 0)), trace)
	}
}

// account returns the trace of a headline's round as it stands.
func (r *round) account() engine.Trace {
	trace := engine.Trace{
		Epoch: r.Epoch, Contributed: r.counted || r.Counted && !r.hasOwn, Withheld: r.late,
		Included: r.hasSelf(), Majority: r.total != nil && r.showsMajority(),
		Omitted: r.diary.omitted, Totals: r.totalsHeld(),
		Messages: make([]engine.Message, 0, len(r.diary.messages)),
	}
	for _, m := range r.diary.messages {
		if m.transfer != nil {
			m.Tries, m.AckedAt, m.Acked = m.transfer.Outcome()
			m.AckedAt -= r.Close
		}
		if t := r.tied[m.Peer]; t != nil && m.Role == engine.NoRole {
			m.Tie = t.public() // an offer may come before this node has given out its roles
		}
		trace.Messages = append(trace.Messages, m.Message)
	}
	for _, t := range r.ties {
		if len(t.usual) > 0 && len(t.offered) == 0 && !t.heard.any() && len(trace.Absent) < maxTraced {
			trace.Absent = append(trace.Absent, t.Peer)
		}
	}
	for _, shard := range r.e.rounds {
		if shard.Epoch == r.Epoch && shard.lane != engine.Headline {
			last := append([]engine.Held{{Lane: shard.lane}}, shard.totalsHeld()...)
			trace.SeriesShards = append(trace.SeriesShards, last[len(last)-1])
		}
	}
	return trace
}

func (r *round) hasSelf() bool {
	self := r.h.Self.ID
	return r.bag.in(self.Region).Has(roll.KeyOf(self, true))
}

func (r *round) totalsHeld() []engine.Held {
	totals := slices.Clone(r.diary.totals)
	if len(totals) > 0 {
		totals[len(totals)-1].Included = r.hasSelf()
	}
	return totals
}

func (r *round) sinceClose() time.Duration { return r.now() - r.Close }

// noteSent notes a message that has just been started.
func (r *round) noteSent(t *tie, sent *link.Transfer) {
	kind, size := sent.Message()
	if m := r.noteMessage(t, kind); m != nil {
		m.transfer, m.Bytes = sent, size
		switch kind {
		case link.KindOffer:
			m.Nodes = nodesIn(t.belief.holds) - commonTo(t.belief.holds, t.offered)
		case link.KindTotal:
			m.Nodes = r.rank.counted
		}
	}
}

// noteOffer notes one that has been taken. A copy of it adds nothing.
func (r *round) noteOffer(t *tie) {
	if !r.e.traces.kept {
		return
	}
	nodes := nodesIn(t.offered)
	if slices.ContainsFunc(r.diary.messages, func(m notedMessage) bool { return m.Incoming && m.Nodes == nodes && m.Peer == t.Peer }) {
		return
	}
	if m := r.noteMessage(t, link.KindOffer); m != nil {
		m.Incoming, m.Nodes = true, nodes
	}
}

// noteMessage returns a new note to be completed, or nil if none is kept.
func (r *round) noteMessage(t *tie, kind link.Kind) *notedMessage {
	d := &r.diary
	if !r.e.traces.kept || r.lane != engine.Headline {
		return nil
	}
	if len(d.messages) >= maxTraced {
		d.omitted++
		return nil
	}
	d.messages = append(d.messages, notedMessage{Message: engine.Message{Tie: t.public(), At: r.sinceClose(), Kind: kind}})
	return &d.messages[len(d.messages)-1]
}

// noteTotal notes a total that is about to replace the node's. The last is always kept.
func (r *round) noteTotal(v *version, giver *tie) {
	if !r.e.traces.kept {
		return
	}
	held := engine.Held{Lane: r.lane, At: r.sinceClose(), Counted: v.counted, Fingerprint: v.fingerprint, Maker: v.maker}
	if v.total != nil {
		held.Expected = v.total.Expected
	}
	if giver != nil {
		held.Giver = giver.public()
	}
	earlier := r.totalsHeld()
	r.diary.totals = append(earlier[:min(len(earlier), maxVersions-1)], held)
}

func nodesIn(book roll.Book) (nodes int) {
	for _, page := range book {
		nodes += len(page.Roll)
	}
	return nodes
}

func commonTo(a, b roll.Book) (nodes int) {
	for _, page := range a {
		nodes += page.Roll.Common(b.Of(page.Region))
	}
	return nodes
}
