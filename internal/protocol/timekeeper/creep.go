package timekeeper

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
)

// A clock that creeps away is in every majority's total, and so is vouched for, until datagrams no longer pass. But each
// acknowledgement measures it. The peers that disagree may be the wrong ones, and are vouched for too, so one poll is too small to judge by.
const (
	// A survey is up to surveyPolls polls, and ends early if firstReplies all agree. No other follows it for surveyRest.
	surveyPolls, firstReplies = 12, 3
	surveyRest                = 15 * time.Second
	// A lead among n replies counts if its square is sureLead times n. Where the fleet is split evenly, one survey in a thousand has that.
	sureLead = 10
	// One whose square is likelyLead times its variance is likely. An even split gives that in about one survey in twenty.
	likelyLead = 3
	// A poll makes up to surveyDraws to find peers that have not replied.
	surveyDraws = 64
	// A clock with which loneAgainst peers disagree, and none agrees, needs no survey.
	loneAgainst = 8
	// A clock that is slewed away has lost its vouching before it is off by runsAwayBy.
	runsAwayBy = 2 * time.Second
	// A clock's own small moves fade over movesLast.
	movesLast = 30 * time.Minute
)

// creep finds out whether a clock that the fleet vouches for has left its time.
type creep struct {
	// polls is how many the survey has yet to make, and one more for its verdict. The next is due at nextAt.
	polls  int
	nextAt time.Duration
	// replies are those of vouched peers, one for each.
	replies []witness
}

// dispute starts a survey, since a peer's clock disagrees.
func (c *creep) dispute(now time.Duration) {
	if c.polls == 0 && now >= c.nextAt {
		*c = creep{polls: surveyPolls + 1, nextAt: now}
	}
}

// isUnanimous reports whether enough peers have replied to end a survey, and all agree.
func (c *creep) isUnanimous() bool {
	return len(c.replies) >= firstReplies && !slices.ContainsFunc(c.replies, func(w witness) bool { return !w.agrees })
}

func (c *creep) hasHeard(peer ident.ID) bool {
	return slices.ContainsFunc(c.replies, func(w witness) bool { return w.peer == peer })
}

func (c *creep) note(reply witness) {
	if c.polls > 0 && reply.vouched && !c.hasHeard(reply.peer) {
		c.replies = append(c.replies, reply)
	}
}

// verdict returns how far the clock is ahead, if most of a fleet of so many nodes disagree with it in one direction.
// Either that many have replied, or they lead by more than chance would give.
func (c *creep) verdict(nodes int) (ahead time.Duration, off bool) {
	voters := len(c.replies) + 1
	for _, behind := range []bool{true, false} {
		against := slices.DeleteFunc(slices.Clone(c.replies), func(w witness) bool { return w.agrees || w.ahead > 0 != behind })
		if lead := 2*len(against) - voters; lead > 0 && (2*len(against) > nodes || lead*lead >= sureLead*voters) {
			return -against[0].ahead, true
		}
	}
	return 0, false
}

// noteMoved takes an anchor that is about to be renewed. A clock that has taken a large step has been judged already, and starts afresh.
func (k *evidence) noteMoved(from anchor, now clock.Time) {
	drift := from.drift(now)
	if !from.vouched || k.counted == 0 {
		k.moved = 0
		return
	}
	k.moved = time.Duration(float64(k.moved)*max(1-float64(now.Mono-from.Mono)/float64(movesLast), 0)) + drift
	if k.moved.Abs() > Limit {
		k.creep.dispute(now.Mono) // All the peers that it talks to may have moved with it.
	}
}

// movedBy returns how far the clock has lately been stepped or slewed, or 0 if that is too little to make it the likelier to be wrong.
func (k *Keeper) movedBy() time.Duration {
	if moved := k.moved + k.anchor.drift(*k.now); moved.Abs() >= Limit/2 {
		return moved
	}
	return 0
}

// standsFirm reports whether a poll that goes against the clock is left to a survey. Peers whose clocks run away are still vouched
// for, and may be most of one poll. So a vouched clock that has not moved gives way at once only to most of the fleet, or if nobody agrees.
func (k *Keeper) standsFirm() bool {
	against := k.dissent()
	if len(against) > 0 && against[len(against)/2].Abs() > runsAwayBy {
		return false // The machine has stood still, perhaps with other agents on it.
	}
	isAlone := len(against) == len(k.witnesses) && len(against) >= loneAgainst
	return k.Vouched() && k.movedBy() == 0 && 2*len(against) <= k.fleet && !isAlone
}

// moversVerdict is verdict for a survey that has ended with no sure lead. A node whose own clock has moved away from those that
// disagree needs only a likely one. Few of its contacts are abroad, so each region's replies stand for all its nodes that were lately counted.
func (k *Keeper) moversVerdict() (ahead time.Duration, off bool) {
	moved := k.movedBy()
	if moved == 0 {
		return 0, false
	}
	votes := append(slices.Clone(k.creep.replies), witness{peer: k.host.Link.Self().ID, agrees: true})
	var lead, variance float64
	for _, region := range k.host.Regions() {
		id := ident.RegionOf(region.Name)
		var voters, against float64
		for _, w := range votes {
			if w.peer.Region != id {
				continue
			}
			voters++
			if !w.agrees && w.ahead < 0 == (moved > 0) {
				against, ahead = against+1, -w.ahead
			}
		}
		if nodes := float64(region.Counted); voters > 0 {
			margin := (2*against - voters) / voters
			lead, variance = lead+nodes*margin, variance+nodes*max(nodes-voters, 0)*(1-margin*margin)/voters
		}
	}
	return ahead, lead > 0 && lead*lead >= likelyLead*variance
}

// stepCreep makes a survey's polls and acts on its verdict, and returns when it next has work.
func (k *Keeper) stepCreep() time.Duration {
	c := &k.creep
	if !k.wasVouched() || k.winding.last > 0 || k.Adrift() && k.counted == 0 {
		*c = creep{}
		return clock.Never
	}
	k.stepRunaway()
	switch {
	case c.polls == 0:
	case k.now.Mono < c.nextAt:
		return c.nextAt
	default:
		return k.survey()
	}
	return clock.Never
}

// survey judges the replies so far, and polls again if they settle nothing. It returns when it next has work.
func (k *Keeper) survey() time.Duration {
	c := &k.creep
	ahead, off := c.verdict(k.host.Expected())
	if !off && c.polls == 1 {
		ahead, off = k.moversVerdict()
	}
	switch {
	case off:
		k.windDownAfter(k.host.Open(), ahead, c.replies)
		return clock.Never
	case c.polls > 1 && !c.isUnanimous():
		k.askOthers()
		c.polls, c.nextAt = c.polls-1, k.now.Mono+pollTakes+4*k.host.Link.Queueing()
		return c.nextAt
	}
	*c = creep{nextAt: k.now.Mono + surveyRest}
	return clock.Never
}

// askOthers polls peers that the survey has not heard.
func (k *Keeper) askOthers() {
	var asked []ident.ID
	for draws := 0; draws < surveyDraws && len(asked) < pollPeers; draws++ {
		if p, ok := k.host.Contacts.Representative(); ok && !slices.Contains(asked, p.ID) && !k.creep.hasHeard(p.ID) {
			asked = append(asked, p.ID)
			k.host.Link.Hello(p.Addr, false)
		}
	}
}
