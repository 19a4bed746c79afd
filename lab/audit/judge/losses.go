package judge

import (
	"cmp"
	"net/http"

	"peerstat/lab/audit/record"
)

// longPause is how long a process may be paused before its feeders may have given up on it.
const longPause = 5 * record.Second

// loss is a reason for a process to call all its input of an epoch incomplete.
type loss struct{ sure bool }

func (j *judge) findLosses() {
	j.losses = map[int64]map[*process]loss{}
	for _, p := range j.processes {
		j.findRefusals(p)
		j.findWakings(p)
	}
}

func (j *judge) noteLoss(p *process, epoch int64, sure bool) {
	if j.losses[epoch] == nil {
		j.losses[epoch] = map[*process]loss{}
	}
	j.losses[epoch][p] = loss{sure || j.losses[epoch][p].sure}
}

// findRefusals notes the epochs whose writes the process said would not count. If it joins later in such an epoch, it is counted without them.
func (j *judge) findRefusals(p *process) {
	for _, w := range p.writes {
		if r := w.receipt; r != nil && r.Code == http.StatusOK && !r.Counted {
			early := w.At < j.Opens(r.Epoch) && j.struck(p, w.At, r.At, record.Clock) // by a clock that ran ahead
			j.noteLoss(p, r.Epoch, !early)
		}
	}
}

// findWakings notes the epochs that a pause of over 5 s, or of a whole epoch, touched: the one in which
// the process woke, and those across whose close it slept. Starvation can amount to such a pause.
func (j *judge) findWakings(p *process) {
	for _, i := range j.faultsOf[p.node] {
		f := j.faults[i]
		stalls := f.Do == record.Pause || f.Do == record.Busy
		if !stalls || f.to-f.from < min(longPause, j.Span(1))-slack || f.to < p.started || f.from > p.exited {
			continue
		}
		exact := f.Do == record.Pause && f.timed
		asleep, woke := j.EpochAt(f.from+slack), j.EpochAt(f.to-slack)
		long := f.to-f.from > longPause+slack || asleep+1 < woke
		for epoch := j.EpochAt(f.from); epoch <= j.EpochAt(f.to+slack); epoch++ {
			sleptAcross, wokeIn := asleep <= epoch && epoch < woke, epoch == woke && woke == j.EpochAt(f.to+slack)
			j.noteLoss(p, epoch, exact && long && (sleptAcross || wokeIn))
		}
	}
}

// countedLosers is how many of an answer's nodes lost input of its epoch. Of the nodes that no roll
// names, the losers can be left out only as far as the answer falls short of all that it could count.
func (j *judge) countedLosers(a *answer) (named span) {
	epoch, c := a.body.Epoch, cmp.Or(a.cover, &cover{unnamed: a.body.Counted})
	var others span
	for p, r := range j.losses[epoch] {
		if c.members[p] != nil {
			named.note(r.sure, true)
		} else if j.mayCount(p, epoch) {
			others.note(r.sure, true)
		}
	}
	if others.least > 0 {
		named.least += max(0, others.least-max(0, j.countable(epoch)-a.body.Counted))
	}
	return span{named.least, named.most + min(others.most, c.unnamed)}
}
