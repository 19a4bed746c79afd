package judge

import (
	"slices"

	"peerstat/lab/audit/record"
)

// A stop takes longer than ordinaryStop only while some of its data has no hand-over target.
const ordinaryStop = 3 * record.Second

// hasLeft reports whether the process left the fleet before an epoch.
func (j *judge) hasLeft(p *process, epoch int64) bool { return p.left && p.signalled < j.Opens(epoch) }

// stopMayTake returns how long the process may outlive its signal. When the whole fleet stops, its data has no hand-over target until a successor has joined.
func (j *judge) stopMayTake(p *process) micros {
	stays := func(other *process) bool {
		return other.started < p.signalled-ordinaryStop && other.signalled > p.signalled+ordinaryStop
	}
	if slices.ContainsFunc(j.processes, stays) {
		return ordinaryStop
	}
	// Busy hosts may double it, and a silent peer is waited for until 0.6 epochs after the close.
	return max(2*ordinaryStop, j.Opens(j.EpochAt(p.signalled)+1)+j.Span(0.6)+ordinaryStop-p.signalled)
}

func writersAmong(processes []*process, epoch int64) []*process {
	return slices.DeleteFunc(slices.Clone(processes), func(p *process) bool { return !p.wrote(epoch) })
}

// checkHandedSeries tests that the readers' final labelled metrics hold what stopped processes had confirmed.
func (j *judge) checkHandedSeries(epoch int64, readers, stopped []*process) {
	owed := writersAmong(stopped, epoch)
	if len(owed) == 0 || !j.Labelled && !j.LabelledRoll || j.plain(epoch) {
		return
	}
	for _, p := range readers {
		for _, s := range p.answers[epoch] {
			final := s.Kind == record.Queried && !s.query.byRegion && s.body.Window == nil || s == lastFollowed(p, epoch)
			if final && s.body.hasFigures() {
				// Where no roll names the nodes, only their number can show a loss.
				why := j.omittedByAny(s.answer, slices.Concat(owed, writersAmong(readers, epoch)))
				j.testAnswer(StoppedSeries, why == "", p, s, "omits %s", why)
			}
		}
	}
}

// restartedWhole reports whether no process that ran when an epoch opened lived until its deadline.
func (j *judge) restartedWhole(epoch int64) bool {
	return !slices.ContainsFunc(j.processes, func(p *process) bool { return p.started < j.Opens(epoch) && p.signalled > j.Deadline(epoch) })
}

// lostInRestart reports whether the whole fleet has restarted between an epoch's deadline and the start of a process. Only nodes that keep their disks then have its answer.
func (j *judge) lostInRestart(p *process, epoch int64) bool {
	for later := epoch + 1; j.Opens(later) < p.started; later++ {
		if j.restartedWhole(later) && p.started > j.Deadline(epoch) {
			return true
		}
	}
	return false
}
