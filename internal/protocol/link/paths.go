package link

import (
	"math"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/load"
)

const (
	// Round trips assumed before any is measured.
	assumedNear = 30 * time.Millisecond
	assumedFar  = 300 * time.Millisecond
	// longestRoundTrip caps a sample, since a paused peer replies late.
	longestRoundTrip = 1500 * time.Millisecond
	// timeoutSlack covers jitter and scheduling. Less doubles the spurious retries inside a region.
	timeoutSlack = 10 * time.Millisecond
	// Per-peer round trips are kept for one to two pathLifetimes, and for at most maxPaths peers.
	pathLifetime = 15 * time.Second
	maxPaths     = 4096
	// lossWindow is roughly how many transfers the loss estimate averages over.
	lossWindow = 48
	// falseAlarm is the accepted chance of calling a live peer overdue.
	falseAlarm = 0.002
)

// paths is what a node has measured about the network.
type paths struct {
	peers   recent[Addr, peerPath]
	regions map[uint32]regionPath
	failure float64 // share of round trips that fail
	samples int
	spell   spell
}

// peerPath is the round trip to a peer: near the top of its jitter, and when nothing is queued.
type peerPath struct {
	estimate, floor time.Duration
	// last is a recent sample, taken at lastAt.
	last, lastAt time.Duration
	// steady is how many such samples in a row have been long and alike.
	steady int
	// ahead is how far the peer's clock was ahead, or 0 if the round trip could explain that.
	ahead time.Duration
}

// floorRise is how many samples it takes a floor to follow a path that has become longer.
// A queue is expected to change within steadyGap, and not to look the same steadyTimes in a row.
const floorRise, steadyGap, steadyTimes = 16, 100 * time.Millisecond, 3

// regionPath is the round trip to a region. It rises only as far as two of its nodes bear out.
type regionPath struct {
	estimate time.Duration
	// last is the latest sample, which is of peer, and other the latest of any other node.
	last, other time.Duration
	peer        uint64
}

func (r regionPath) with(peer uint64, sample time.Duration) regionPath {
	if peer != r.peer {
		r.peer, r.other = peer, r.last
	}
	r.last = sample
	sample = min(sample, r.other+r.other/4+load.Jitter)
	if r.estimate != 0 {
		sample = smooth(r.estimate, sample)
	}
	r.estimate = max(sample, 1)
	return r
}

// smooth follows a rise faster than a fall, so that it sits near the top of the jitter.
func smooth(estimate, sample time.Duration) time.Duration {
	if sample > estimate {
		return estimate + (sample-estimate)/2
	}
	return estimate - (estimate-sample)/4
}

func (e *Endpoint) ahead(from Sender, roundTrip time.Duration) time.Duration {
	return from.Sent + roundTrip/2 - e.now.Wall
}

// Ahead returns how far a peer's clock was ahead at its last reply, or 0 if none has lately shown that it differs.
func (e *Endpoint) Ahead(peer Peer) time.Duration {
	path, _ := e.paths.peers.get(peer.Addr)
	return path.ahead
}

func (e *Endpoint) timed(h header, roundTrip time.Duration) {
	from := h.from
	e.owner.Timed(from.ID, e.ahead(from, roundTrip), roundTrip)
	p, sample := &e.paths, min(e.Unpaused(roundTrip), longestRoundTrip)
	relayed, path := h.route != direct || h.ask, peerPath{sample, min(sample, farthest), sample, e.now.Mono, 0, 0}
	if ahead := e.ahead(from, roundTrip); ahead.Abs() > roundTrip/2 {
		path.ahead = ahead
	}
	if known, ok := p.peers.get(from.Addr); ok {
		path.estimate = smooth(known.estimate, min(sample, 4*known.estimate+assumedNear))
		path.floor = min(sample, known.floor+max(min(sample, farthest)-known.floor, 0)/floorRise)
		// A queue's length keeps changing, and a slow link's delay does not.
		if e.now.Mono < known.lastAt+steadyGap {
			path.last, path.lastAt, path.steady = known.last, known.lastAt, known.steady
		} else if sample > farthest && sample < longestRoundTrip && e.Alike(sample, known.last, load.Jitter) {
			path.steady = known.steady + 1
		}
		if path.steady >= steadyTimes {
			path.estimate, path.floor = sample, sample
		}
	}
	if relayed {
		path.estimate = max(path.estimate, sample)
	}
	p.peers.put(from.Addr, path, e.now.Mono, pathLifetime, maxPaths)
	if relayed {
		return // it says nothing about the region, or about queues
	}
	if roundTrip < 2*longestRoundTrip || e.NoteVerySlow(from.ID) || !e.Punctual() {
		e.NoteReply(from.ID, sample-path.floor)
	}
	if p.regions == nil || len(p.regions) >= maxPaths {
		p.regions = map[uint32]regionPath{}
	}
	region, known := p.regions[from.ID.Region]
	if !known {
		region.last = e.assumed(from.ID)
	}
	p.regions[from.ID.Region] = region.with(from.ID.Node, sample)
}

func (e *Endpoint) assumed(peer ident.ID) time.Duration {
	if peer.Region == e.self.ID.Region {
		return assumedNear
	}
	return assumedFar
}

// RoundTrip estimates the round trip to a peer: its own, else its region's, else a guess.
func (e *Endpoint) RoundTrip(to Peer) time.Duration {
	if to == e.self {
		return 0
	}
	if path, ok := e.paths.peers.get(to.Addr); ok {
		return path.estimate
	}
	if region, ok := e.paths.regions[to.ID.Region]; ok {
		return region.estimate
	}
	return e.assumed(to.ID)
}

// Timeout returns how long to wait for a reply from a peer before trying again.
func (e *Endpoint) Timeout(to Peer) time.Duration {
	d := e.RoundTrip(to)
	floor := d
	if path, ok := e.paths.peers.get(to.Addr); ok {
		floor = path.floor
	}
	return max(d+d/8, floor+e.Queueing()) + timeoutSlack
}

// Distant reports whether an exchange with a peer takes longer than any distance explains, though the node is on time and its link is not narrow.
func (e *Endpoint) Distant(to Peer) bool {
	return e.Timeout(to) > farthest+farthest/8+timeoutSlack && e.Lateness() < load.BusyAbove && !e.Narrow()
}

func (p *paths) countRoundTrip(failed bool) {
	sample := 0.0
	if failed {
		sample = 1
	}
	p.samples = min(p.samples+1, lossWindow)
	p.failure += (sample - p.failure) / float64(max(p.samples, lossWindow/4))
}

// Loss estimates the share of round trips that fail.
func (e *Endpoint) Loss() float64 { return e.paths.failure }

// triesToDoubt returns after how many unanswered tries a peer is more likely gone than unlucky.
func (p *paths) triesToDoubt() int {
	return int(min(8, math.Ceil(math.Log(falseAlarm)/math.Log(min(max(p.failure, 0.05), 0.9)))))
}
