package past

import (
	"errors"
	"slices"
	"time"

	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/settle"
)

// When a cut takes all the replicas of a history shard, other nodes stand in for them, and reply to reads with the few rows that they have.
// The node's own answers make up for that within the last hour. For any earlier time the read fails, since its figures would be far too low.
//
// A stand-in can rebuild the processes' rows from below, but never the live answers. So rows that lack both are not a replica's.

var errOutOfReach = errors.New("the nodes that keep that part of the history are out of reach or have lost it, so ask again later, or for a time within the last hour")

// witnessAfter is the age from which every replica has a minute's rows, even under overload, and a new stand-in has none.
const witnessAfter = 10 * time.Minute

// mayBeStandIns reports whether a settled piece's rows may lack most of what the history has of it.
func (c piece) mayBeStandIns(s sheet, known surroundings) bool {
	if s.proof.Hollow {
		return true
	}
	// A fleet that was founded within the hour looks the same as stand-ins that have only the newest rows.
	onlyRecent := c.First < known.oldest && c.First+int64(s.fleet.Lead) >= known.oldest
	return (c.doubted || !known.reachesHistory) && (s.fleet.Unheard > 0 || s.proof.Rebuilt || s.regionsLack || onlyRecent)
}

// isBeyondAnswers reports whether a minute is older than the node's live answers.
func (p *Reader) isBeyondAnswers(minute int64) bool { return minute < p.Epochs.MinuteOf(p.oldest()) }

// showsStandIns tells done whether replicas would have rows for some of the gaps that a read of the minutes from from up to to has left.
// That shows stand-ins before any answer has shown the cut. Replicas lack only the minutes that they say they have evicted.
func (p *Reader) showsStandIns(gaps []recall.Span, from, to int64, done func(bool)) {
	if !slices.ContainsFunc(gaps, p.mustHaveRows) {
		done(false)
		return
	}
	p.Settled(settle.Query{Shard: settle.TopShard(0), From: 60 * from, To: 60 * to, Step: settle.EvictedTo}, func(rows []settle.Row, err error) {
		done(err != nil || len(rows) != 1 || slices.ContainsFunc(gaps, func(gap recall.Span) bool {
			gap.First = max(gap.First, p.Epochs.At(time.Duration(rows[0].Start)*time.Second)+1)
			return p.mustHaveRows(gap)
		}))
	})
}

// mustHaveRows reports whether this process has answered for some epochs so long ago that their rows have reached the replicas.
func (p *Reader) mustHaveRows(in recall.Span) bool {
	in.First, in.Last = max(in.First, p.startEpoch()+1), min(in.Last, p.Epochs.At(p.Now.Wall-witnessAfter))
	return len(p.answers(in)) > 0
}

// startEpoch returns the epoch in which the process started.
func (p *Reader) startEpoch() int64 { return p.Epochs.At(p.Now.Wall - (p.Now.Mono - p.Started)) }
