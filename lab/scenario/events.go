package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Action is something done to a machine. One that does not apply, such as
// killing a machine that runs nothing, is ignored.
type Action string

// The actions.
const (
	// Start starts a process, with the disk that Event.Disk and Event.DiskOf name.
	Start Action = "start"
	// Kill ends the process at once, as SIGKILL does.
	Kill Action = "kill"
	// Stop asks the process to hand over and exit, as SIGTERM does.
	Stop Action = "stop"
	// Leave asks the process to leave the fleet for good.
	Leave Action = "leave"
	// Pause freezes the process, as SIGSTOP does. Its clocks run on.
	Pause Action = "pause"
	// Resume wakes a paused process.
	Resume Action = "resume"
	// StepClock moves the machine's wall clock by Event.Step. Only the simulator can do it.
	StepClock Action = "step clock"
)

// Disk is the state of the data directory that a process starts with.
type Disk string

// The states of a disk.
const (
	// SameDisk holds what was saved last.
	SameDisk Disk = "same"
	// OldDisk holds an early save.
	OldDisk Disk = "old"
	// EmptyDisk holds nothing.
	EmptyDisk Disk = "empty"
)

// Event is one action at one time.
type Event struct {
	At     time.Duration
	Action Action
	Node   int
	// Disk and DiskOf are for Start. DiskOf is the machine whose disk is used:
	// Node itself, or the one that was cloned or moved.
	Disk   Disk
	DiskOf int
	// PowerCut is for Kill. The disk then loses what was not synced. Only the simulator can do it.
	PowerCut bool
	// Step is for StepClock.
	Step time.Duration
}

// Add adds events, keeping them sorted by time.
func (s *Scenario) Add(events ...Event) {
	s.Events = append(s.Events, events...)
	slices.SortStableFunc(s.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
}

// Restart returns the events that kill a node and start it again after down.
func Restart(node int, at, down time.Duration, disk Disk) []Event {
	return []Event{
		{At: at, Action: Kill, Node: node},
		{At: at + down, Action: Start, Node: node, Disk: disk, DiskOf: node},
	}
}

// Freeze returns the events that pause a node for a time.
func Freeze(node int, during Span) []Event {
	return []Event{{At: during.From, Action: Pause, Node: node}, {At: during.To, Action: Resume, Node: node}}
}

// String lists the fleet and its faults in order of time.
func (s *Scenario) String() string {
	type line struct {
		at   time.Duration
		text string
	}
	var lines []line
	lines = append(lines, line{s.Launch.From, fmt.Sprintf("until %.3fs, the first processes start", s.Launch.To.Seconds())})
	var hidden Group
	for i, n := range s.Nodes {
		if n.Hidden {
			hidden.Nodes = append(hidden.Nodes, i)
		}
	}
	if len(hidden.Nodes) > 0 {
		lines = append(lines, line{0, fmt.Sprintf("%s are behind NAT, with new ports every %v", s.describeGroup(hidden), s.RebindEvery)})
	}
	for _, f := range s.Links {
		lines = append(lines, line{f.During.From, s.describeLink(f)})
	}
	for _, e := range s.Events {
		text := fmt.Sprintf("%s #%d (%s in %s)", e.Action, e.Node, s.Nodes[e.Node].Name, s.RegionName(e.Node))
		switch e.Action {
		case Start:
			text += fmt.Sprintf(" with the %s disk of #%d", e.Disk, e.DiskOf)
		case StepClock:
			text += fmt.Sprintf(" by %v", e.Step.Round(time.Millisecond))
		}
		lines = append(lines, line{e.At, text})
	}
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(a.at, b.at) })

	var b strings.Builder
	fmt.Fprintf(&b, "seed %d: %d machines in %d regions, seeds %v, %.1f%% loss, %d gauges (%s), %d counters, %d distributions, epochs %d to %d of %v\n",
		s.Seed, len(s.Nodes), len(s.Regions), s.Seeds, 100*s.Loss, len(s.Gauges), s.Values, len(s.Counters), len(s.Distributions), s.Warmup, s.Last(), s.Epoch)
	for _, l := range lines {
		fmt.Fprintf(&b, "%9.3fs  %s\n", l.at.Seconds(), l.text)
	}
	return b.String()
}
