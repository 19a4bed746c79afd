package scenario

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// MinDelay is the least time that any datagram takes.
	MinDelay = 3 * time.Millisecond
	// jitter is the most that chance adds to a datagram's delay.
	jitter = 5 * time.Millisecond
	// clockSpread is how far apart two sound clocks can be.
	clockSpread = 20 * time.Millisecond
)

// Group is a set of machines: those listed and those in the listed regions, or with Not, all others.
type Group struct {
	Nodes, Regions []int
	Not            bool
}

// Everyone returns the group of all machines.
func Everyone() Group { return Group{Not: true} }

// Nodes returns the group of the listed machines.
func Nodes(nodes ...int) Group { return Group{Nodes: nodes} }

// Regions returns the group of the machines in the listed regions.
func Regions(regions ...int) Group { return Group{Regions: regions} }

// Others returns the machines outside the group.
func (g Group) Others() Group {
	g.Not = !g.Not
	return g
}

// In reports whether the machine belongs to the group.
func (s *Scenario) In(g Group, node int) bool {
	return g.Not != (slices.Contains(g.Regions, s.Nodes[node].Region) || slices.Contains(g.Nodes, node))
}

// LinkFault is what happens, for a time, to datagrams sent between two groups.
type LinkFault struct {
	During   Span
	From, To Group
	// OneWay spares what To sends to From.
	OneWay bool

	// Loss is the chance of losing a datagram; 1 cuts the link.
	Loss float64
	// MTU, if set, loses every packet that is longer, with its IPv4 and UDP headers.
	MTU int
	// Burst, if set, makes losses come together: a sender loses all or nothing in each stretch this long.
	Burst time.Duration
	// Delay is added to every datagram, and by chance up to Jitter more.
	Delay, Jitter time.Duration
	// Duplicate is the chance that a datagram arrives twice.
	Duplicate float64
	// Replay is the chance that it arrives again much later, up to ReplayWithin.
	Replay       float64
	ReplayWithin time.Duration
}

// Cut returns the fault that parts a group from everyone else.
func Cut(g Group, during Span) LinkFault {
	return LinkFault{During: during, From: g, To: g.Others(), Loss: 1}
}

// Hits reports whether the fault, while it lasts, applies to what one machine sends another.
func (s *Scenario) Hits(f *LinkFault, from, to int) bool {
	return from != to && (s.In(f.From, from) && s.In(f.To, to) || !f.OneWay && s.In(f.From, to) && s.In(f.To, from))
}

// Swallows reports whether a packet of some size is too long for the path from one machine to another.
func (s *Scenario) Swallows(from, to, size int, at time.Duration) bool {
	for i := range s.Links {
		if f := &s.Links[i]; f.MTU > 0 && size > f.MTU && f.During.Has(at) && s.Hits(f, from, to) {
			return true
		}
	}
	return false
}

// Delay returns the fixed part of the one-way delay between two machines.
func (s *Scenario) Delay(from, to int) time.Duration {
	a, b := s.Nodes[from].Place, s.Nodes[to].Place
	if a == b {
		return MinDelay
	}
	return MinDelay + time.Duration(kilometres(s.places[a], s.places[b])/200*1.5*float64(time.Millisecond))
}

// drawSlot is short, so that few datagrams share one on a link, and long enough that a timer which moves a little stays in its own.
const drawSlot = 10 * time.Millisecond

// Draws gives each datagram of one sender its draw for [Scenario.Fate]: its slot of time, and its place among those sent to the
// same receiver in that slot. So one more datagram changes no luck on another link or in another slot. See journal/keyed-loss.md.
type Draws struct {
	slot time.Duration
	// sent has the few receivers of this slot.
	sent []sentTo
}

type sentTo struct{ to, datagrams uint32 }

// Next returns the draw of a datagram sent now. Time must not go back.
func (d *Draws) Next(to int, now time.Duration) uint64 {
	if slot := now / drawSlot; slot != d.slot {
		d.slot, d.sent = slot, d.sent[:0]
	}
	at := slices.IndexFunc(d.sent, func(s sentTo) bool { return int(s.to) == to })
	if at < 0 {
		at, d.sent = len(d.sent), append(d.sent, sentTo{to: uint32(to)})
	}
	d.sent[at].datagrams++
	return uint64(d.slot)<<32 | uint64(d.sent[at].datagrams)
}

// Fate decides what becomes of a datagram that leaves its sender at the given time. It appends to
// delays how long each copy takes to arrive: nothing if the datagram is lost.
// Datagrams have independent luck if they differ in sender, receiver or draw. See [Draws].
func (s *Scenario) Fate(delays []time.Duration, from, to int, at time.Duration, draw uint64) []time.Duration {
	d := s.roll(forFate, uint64(from)<<32|uint64(to), draw+scramble(s.Luck))
	if d.chance(s.Loss) {
		return delays
	}
	first := len(delays)
	delays = append(delays, 0)
	path := s.Delay(from, to)
	for i := range s.Links {
		f := &s.Links[i]
		if !f.During.Has(at) || !s.Hits(f, from, to) {
			continue
		}
		if f.Burst == 0 && d.chance(f.Loss) || f.Burst > 0 && s.roll(forBurst, uint64(from)<<16|uint64(i), uint64(at/f.Burst)+scramble(s.Luck)).chance(f.Loss) {
			return delays[:first]
		}
		path += f.Delay
		if f.Jitter > 0 {
			path += d.upTo(f.Jitter)
		}
		if d.chance(f.Duplicate) {
			delays = append(delays, 0)
		}
		if d.chance(f.Replay) {
			delays = append(delays, d.upTo(f.ReplayWithin))
		}
	}
	for i := first; i < len(delays); i++ {
		delays[i] += path + d.upTo(jitter)
	}
	return delays
}

func (s *Scenario) describeGroup(g Group) string {
	var names []string
	for _, region := range g.Regions {
		names = append(names, s.Regions[region])
	}
	for _, node := range g.Nodes {
		names = append(names, fmt.Sprintf("#%d", node))
	}
	switch list := "{" + strings.Join(names, " ") + "}"; {
	case g.Not && len(names) == 0:
		return "everyone"
	case g.Not:
		return "all but " + list
	default:
		return list
	}
}

func (s *Scenario) describeLink(f LinkFault) string {
	arrow := "<->"
	if f.OneWay {
		arrow = "->"
	}
	var effects []string
	note := func(present bool, text string) {
		if present {
			effects = append(effects, text)
		}
	}
	note(f.Loss >= 1, "cut")
	note(f.Loss > 0 && f.Loss < 1, fmt.Sprintf("%.0f%% loss", 100*f.Loss))
	note(f.MTU > 0, fmt.Sprintf("an MTU of %d", f.MTU))
	note(f.Burst > 0, fmt.Sprintf("in bursts of %v", f.Burst.Round(time.Millisecond)))
	note(f.Jitter > 0, fmt.Sprintf("up to %v of jitter", f.Jitter.Round(time.Millisecond)))
	note(f.Delay > 0, fmt.Sprintf("%v slower", f.Delay.Round(time.Millisecond)))
	note(f.Duplicate > 0, fmt.Sprintf("%.0f%% duplicated", 100*f.Duplicate))
	note(f.Replay > 0, fmt.Sprintf("%.0f%% replayed within %v", 100*f.Replay, f.ReplayWithin.Round(time.Millisecond)))
	return fmt.Sprintf("until %.3fs, %s %s %s: %s", f.During.To.Seconds(),
		s.describeGroup(f.From), arrow, s.describeGroup(f.To), strings.Join(effects, ", "))
}
