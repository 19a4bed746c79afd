package load

import (
	"time"

	"peerstat/internal/base/ident"
)

const (
	// A node is far later than a peer if its Lateness is over farAbove plus farFactor times the peer's worst timer.
	farAbove, farFactor = 150 * time.Millisecond, 2
	// That counts only if no timer of the peer's was over healthyUpTo late. On saturated hosts a fair scheduler
	// makes any parent far later than its children, and its successor would fare no better. See journal/slow-hosts.md.
	healthyUpTo = 250 * time.Millisecond
	// An outlier sheds work, and so gets less late. It stays one until it has not been even later than most peers for outlierLasts epochs.
	laterAbove, laterFactor, outlierLasts = 2 * Jitter, 2, 6
	// One reply in voteShare suffices, since half of a region may share the node's host.
	voteShare = 3
)

// outlier compares the node's lateness with what the peers of its region report.
type outlier struct {
	replies         int
	later, farLater votes
	// worst is the lateness of the latest timer of this epoch, and of the one before.
	worst [2]time.Duration
	// left is for how many more epochs the node is an outlier.
	left int
}

// votes counts replies. Those of one peer alone decide nothing.
type votes struct {
	count   int
	first   ident.ID
	several bool
}

func (v *votes) add(peer ident.ID) {
	if v.count == 0 {
		v.first = peer
	}
	v.count, v.several = v.count+1, v.several || peer != v.first
}

func (v votes) carry(replies int) bool { return v.several && voteShare*v.count >= replies }

// WorstTimer returns how late any timer has been in this epoch or the last. Peers are told that, so
// that a node whose host has only just turned busy does not pass for a healthy one.
func (m *Meter) WorstTimer() time.Duration { return max(m.outlier.worst[0], m.outlier.worst[1]) }

// NotePeerTimer takes the WorstTimer of a peer in the node's region.
func (m *Meter) NotePeerTimer(peer ident.ID, theirs time.Duration) {
	o := &m.outlier
	o.replies++
	if m.WorstTimer() > laterAbove+laterFactor*theirs {
		o.later.add(peer)
	}
	if theirs <= healthyUpTo && m.Lateness() > farAbove+farFactor*theirs {
		o.farLater.add(peer)
	}
}

// ForgetOutlier drops the comparisons so far, as when the peers that they were made with have gone.
func (m *Meter) ForgetOutlier() { m.outlier = outlier{worst: m.outlier.worst} }

// JudgeOutlier reports whether the node's host is far slower than others of its region. Call it once in each epoch.
func (m *Meter) JudgeOutlier() bool {
	o := &m.outlier
	left := max(o.left-1, 0)
	if o.farLater.carry(o.replies) || left > 0 && o.later.carry(o.replies) {
		left = outlierLasts
	}
	*o = outlier{left: left, worst: [2]time.Duration{0, o.worst[0]}}
	return left > 0
}
