package node

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
)

// A clock that creeps away is in every majority's total, and so is vouched for, until datagrams no longer pass. But each
// acknowledgement measures it. The peers that disagree may be the wrong ones, and are vouched for too, so one poll is too small to judge by.
const (
	// A survey is up to surveyPolls polls, and ends early if firstReplies all agree. No other follows it for surveyRest.
	surveyPolls, firstReplies = 6, 3
	surveyRest                = 15 * time.Second
)

// creep finds out whether a clock that the fleet vouches for has left its time.
type creep struct {
	// polls is how many the survey has yet to make, and one more for its verdict. The next is due at nextAt.
	polls  int
	nextAt time.Duration
	// replies are those of vouched peers, one for each.
	replies []witness
	// last is the last epoch for which the node takes readings, or 0 unless its clock has been found off, by so much.
	last  int64
	ahead time.Duration
}

// dispute starts a survey, since a peer's clock disagrees.
func (c *creep) dispute(now time.Duration) {
	if c.polls == 0 && c.last == 0 && now >= c.nextAt {
		*c = creep{polls: surveyPolls + 1, nextAt: now}
	}
}

// isUnanimous reports whether enough peers have replied to end a survey, and all agree.
func (c *creep) isUnanimous() bool {
	return len(c.replies) >= firstReplies && !slices.ContainsFunc(c.replies, func(w witness) bool { return !w.agrees })
}

func (c *creep) note(reply witness) {
	if c.polls > 0 && reply.vouched && !slices.ContainsFunc(c.replies, func(w witness) bool { return w.peer == reply.peer }) {
		c.replies = append(c.replies, reply)
	}
}

// verdict returns how far the clock is ahead, if most of a fleet of so many nodes disagree with it in one direction.
func (c *creep) verdict(nodes int) (ahead time.Duration, off bool) {
	voters := max(len(c.replies)+1, min(nodes, maxWitnesses))
	for _, behind := range []bool{true, false} {
		against := slices.DeleteFunc(slices.Clone(c.replies), func(w witness) bool { return w.agrees || w.ahead > 0 != behind })
		if 2*len(against) > voters {
			return -against[0].ahead, true
		}
	}
	return 0, false
}

// refuses reports whether the node takes no readings for an epoch.
func (c *creep) refuses(epoch int64) bool { return c.last > 0 && epoch > c.last }

// stepCreep makes a survey's polls and acts on its verdict, and returns when it next has work.
// The node sits out only once the writes that it has confirmed are in their total.
func (n *Node) stepCreep() time.Duration {
	k, c := &n.time, &n.time.creep
	switch {
	case k.off, !n.vouched() && c.last == 0:
		*c = creep{}
	case c.last > 0:
		if at := n.now.MonoAt(n.epochs.Close(c.last) + n.cfg.Epoch*settledPercent/100); n.now.Mono < at {
			return at
		}
		for _, reply := range c.replies[:min(len(c.replies), maxWitnesses)] {
			k.take(reply)
		}
		k.doubtedAt = c.nextAt
		n.blameClock(true)
	case c.polls == 0:
	case n.now.Mono < c.nextAt:
		return c.nextAt
	case c.polls > 1 && !c.isUnanimous():
		n.askTheTime(pollPeers)
		c.polls, c.nextAt = c.polls-1, n.now.Mono+pollTakes+4*n.link.Queueing()
		return c.nextAt
	default:
		ahead, off := c.verdict(n.answers.reached)
		if !off {
			*c = creep{nextAt: n.now.Mono + surveyRest}
			break
		}
		c.polls, c.last, c.ahead = 0, n.calendar.open, ahead
		return n.stepCreep()
	}
	return clock.Never
}
