package check

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/lab/scenario"
)

const (
	// A write is synced within syncWithin. On a quiet fleet its row has left leavesWithin after its epoch's close.
	syncWithin, leavesWithin = 2 * time.Second, 5 * time.Second
	// A fault may keep a node from its replicas for lingersFor after it has ended.
	lingersFor = 30 * time.Second
)

// losses are the confirmed writes that the manual allows to be lost, since no copy of them need survive.
// But for erased, they follow from the schedule alone, and not from what the nodes did.
type losses struct {
	// mayBeLost is indexed like Record.Processes and their Tallies.
	mayBeLost [][]bool
	count     int
	// erased is like mayBeLost for the writes whose log and rows have all gone. A live answer may still have them, but not by region.
	erased [][]bool
	// vanished are the processes that may be owed for ever, since no disk can account for their absence.
	vanished []*Process
}

func findLosses(rec *Record) losses {
	s, l := rec.Scenario, losses{}
	erasedRows := findErased(rec)
	for _, p := range rec.Processes {
		erased := make([]bool, len(p.Tallies))
		lost, diskGone := make([]bool, len(p.Tallies)), !diskSurvives(rec, p)
		powerCut := slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.PowerCut && e.Node == p.Node && e.At == p.Ended })
		full, isFull := s.Settlement.FullDisks[p.Node]
		full.To += s.Settlement.Every + lingersFor
		for i, t := range p.Tallies {
			erased[i] = diskGone && slices.ContainsFunc(erasedRows, func(r Row) bool { return r.Has(p, t) })
			unlogged := diskGone || powerCut && t.At > p.Ended-syncWithin || isFull && p.Ended != clock.Never && full.Overlaps(scenario.Span{From: t.At - s.Epoch, To: t.At + syncWithin})
			if lost[i] = unlogged && !hasLeft(rec, p, t); lost[i] {
				l.count++
			}
		}
		l.erased = append(l.erased, erased)
		l.mayBeLost = append(l.mayBeLost, lost)
		if p.Killed && (diskGone || isFull || hasMoved(s, p)) || !p.Killed && p.Quitting > 0 && (diskGone || isFull) && !stopIsKnown(rec, p) {
			l.vanished = append(l.vanished, p)
		}
	}
	return l
}

// stopIsKnown reports whether a majority must have learnt of a clean stop. Otherwise it counts as a crash.
func stopIsKnown(rec *Record, p *Process) bool {
	during, staying := scenario.Span{From: p.Quitting, To: rec.Scenario.Calendar().Deadline(rec.Scenario.Calendar().At(p.Ended))}, 0
	for _, other := range rec.Processes {
		if other.Started < during.From-lingersFor && (other.Quitting == 0 || other.Quitting > during.To) && other.Ended > during.To {
			staying++
		}
	}
	return isQuiet(rec, p, during) && 2*staying > len(rec.Scenario.Nodes)
}

// hasMoved reports whether another machine has started on p's disk. It cannot know that p's node did not run meanwhile.
func hasMoved(s *scenario.Scenario, p *Process) bool {
	return slices.ContainsFunc(s.Events, func(e scenario.Event) bool {
		return e.Action == scenario.Start && e.DiskOf == p.Node && e.Node != p.Node
	})
}

// hasOwnDisk reports whether a process was started on what its machine had saved last.
func hasOwnDisk(s *scenario.Scenario, p *Process) bool {
	return slices.Contains(s.Events, scenario.Event{At: p.Started, Action: scenario.Start, Node: p.Node, Disk: scenario.SameDisk, DiskOf: p.Node})
}

// diskSurvives reports whether a process that runs at the end has p's disk.
func diskSurvives(rec *Record, p *Process) bool {
	if p.Ended == clock.Never {
		return true
	}
	for _, e := range rec.Scenario.Events {
		if e.Action != scenario.Start || e.At < p.Ended || e.Node != p.Node && e.DiskOf != p.Node {
			continue
		}
		at := slices.IndexFunc(rec.Processes, func(next *Process) bool { return next.Node == e.Node && next.Started == e.At })
		return at >= 0 && e.Disk == scenario.SameDisk && e.DiskOf == p.Node && diskSurvives(rec, rec.Processes[at])
	}
	return false
}

// hasLeft reports whether other nodes must have had a write before its process ended.
func hasLeft(rec *Record, p *Process, t Tally) bool {
	calendar := rec.Scenario.Calendar()
	closes := calendar.Close(t.Epoch)
	if t.IsDated {
		closes = calendar.Close(calendar.At(t.At))
	}
	switch {
	case closes+leavesWithin < p.Ended && isQuiet(rec, p, scenario.Span{From: closes, To: closes + leavesWithin}):
	case closes+scenario.HealFor < p.Ended && isQuiet(rec, p, scenario.Span{From: p.Ended - scenario.HealFor, To: p.Ended}):
	default:
		return !p.Killed && isQuiet(rec, p, scenario.Span{From: p.Quitting, To: p.Ended})
	}
	return true
}

// isQuiet reports whether, in a span and shortly before it, the network and the hosts were sound, and no other process ended or paused but by a clean stop.
func isQuiet(rec *Record, p *Process, in scenario.Span) bool {
	s := rec.Scenario
	in.From -= lingersFor
	if s.CPU != nil && scenario.SpikeSpan.Overlaps(in) || slices.ContainsFunc(s.Links, func(f scenario.LinkFault) bool { return f.During.Overlaps(in) }) {
		return false
	}
	others := 0
	for _, other := range rec.Processes {
		if slices.ContainsFunc(other.Pauses, in.Overlaps) || other != p && other.Killed && other.Ended < in.To && !isBack(rec, other, in.From) {
			return false
		}
		if other != p && other.Started < in.From+lingersFor && (other.Quitting == 0 || other.Quitting > in.To) && other.Ended > in.To {
			others++
		}
	}
	return others > 0
}

// isBack reports whether a process's node runs again by some time, or has been gone for so long that no node waits for it.
func isBack(rec *Record, p *Process, by time.Duration) bool {
	return p.Ended < by-scenario.HealFor || slices.ContainsFunc(rec.Processes, func(next *Process) bool {
		return next.Node == p.Node && next.Started >= p.Ended && next.Started < by
	})
}
