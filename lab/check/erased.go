package check

import (
	"reflect"
	"slices"

	"peerstat/lab/scenario"
)

// Row is the writes of one process in the epochs from First to Last.
type Row struct {
	Boot        uint32
	First, Last int64
}

// Has reports whether a process's write belongs in the row.
func (r Row) Has(p *Process, t Tally) bool {
	return r.Boot == p.Boot && r.First <= t.Epoch && t.Epoch <= r.Last
}

// findErased returns the rows whose last copy went with the disk of a stop that could have no hand-over target.
// The disks alone excuse nothing, since a stop that fails to use a target erases rows too.
func findErased(rec *Record) (rows []Row) {
	for _, p := range rec.Processes {
		if len(p.Erased) > 0 && hadNoTarget(rec, p) {
			rows = append(rows, p.Erased...)
		}
	}
	return rows
}

// hadNoTarget reports whether a process stopped with most of the fleet, while all the others were down or cut off from it.
func hadNoTarget(rec *Record, p *Process) bool {
	if p.Killed || p.Quitting == 0 {
		return false
	}
	stop, stopping := scenario.Span{From: p.Quitting, To: p.Ended}, 0
	for _, other := range rec.Processes {
		switch {
		case other.Started > stop.To || other.Ended < stop.From:
		case other.Quitting != 0 && other.Quitting <= stop.To:
			stopping++
		case !isCutOff(rec.Scenario, other.Node, stop):
			return false
		}
	}
	return 2*stopping > len(rec.Scenario.Nodes)
}

// isCutOff reports whether a machine was parted from every other throughout a span.
func isCutOff(s *scenario.Scenario, node int, in scenario.Span) bool {
	return slices.ContainsFunc(s.Links, func(f scenario.LinkFault) bool {
		return f.During.From <= in.From && in.To <= f.During.To && reflect.DeepEqual(f, scenario.Cut(scenario.Nodes(node), f.During))
	})
}
