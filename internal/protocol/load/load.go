// Package load measures how busy a node's host and network are. One Meter serves every part of a node, so all agree on it.
//
// A Meter is told when timers were due, when the node ran and how long replies took. It sends nothing and has no timer but the pulse.
// Its verdicts may lengthen a wait or hold back a message, and so cost time. No figure rests on one.
//
//	Verdict       Set by                                         Lasts
//	not Punctual  a timer over 30 ms late after others, or       up to 2 s
//	              replies over 300 ms later than usual           until replies are quick, up to 8 s
//	Strained      two timers over 50 ms late, or such replies    two epochs, up to 20 s
//	Starved       the node's own timers alone, late in a row     while they are
//	Saturated     those timers, over 300 ms late                 up to two epochs
//	KeepsPausing  two runs over 250 ms late within 10 s          10 s
//	JudgeOutlier  timers far later than healthy peers report     six epochs after they last were later
package load

import (
	"time"

	"peerstat/internal/base/clock"
)

// Meter is what one node has seen of its own timers and its peers' replies. Its times are monotonic.
type Meter struct {
	now     *clock.Time
	epoch   time.Duration
	delay   delay
	pauses  pauses
	outlier outlier
}

// New returns a meter that reads the time from now, for a node with that epoch length.
func New(now *clock.Time, epoch time.Duration) *Meter {
	fading := peak{lasts: min(2*epoch, peakLasts)}
	return &Meter{now: now, epoch: epoch, delay: delay{lateness: fading, queueing: fading, scatter: fading}, pauses: pauses{ranAt: now.Mono}}
}
