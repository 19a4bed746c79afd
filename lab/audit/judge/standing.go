package judge

import (
	"math"
	"slices"

	"peerstat/lab/audit/record"
)

// standing is what the promises owe a process in one epoch. It follows from the faults alone,
// never from what an agent says.
type standing int

const (
	excused    standing = iota // started, killed, cut off or wrong about the time in the epoch
	connected                  // up and on the majority side from the opening to the deadline
	late                       // the same, but for pauses or cuts that ended within 5 s of the close
	tooLate                    // paused or unheard from before the close until over 6 s after it
	mended                     // the same, but its clock was set right under two epochs before the opening
	handedOver                 // connected until a SIGTERM after the opening
	lossy                      // connected, but at 10% to 30% loss
	cutOff                     // behind a two-way cut all along; cutOff+i is behind fault i
)

func (j *judge) findStandings() {
	j.standings = map[int64]map[*process]standing{}
	for epoch := j.origin; epoch < j.origin+int64(j.Epochs)+2; epoch++ {
		j.standings[epoch] = map[*process]standing{}
		for _, p := range j.processes {
			if s := j.standing(p, epoch); s != excused {
				j.standings[epoch][p] = s
			}
		}
	}
}

func (j *judge) standingsIn(epoch int64) map[*process]standing { return j.standings[epoch] }

func (j *judge) standing(p *process, epoch int64) standing {
	opens, closes, deadline := j.Opens(epoch), j.Opens(epoch+1), j.Deadline(epoch)
	result := connected
	switch until := min(p.signalled, p.lastSeen); {
	case epoch < j.origin+int64(j.Warmup) || p.up >= opens:
		return excused
	case until > deadline:
	case p.termed && (until > opens+slack || p.wrote(epoch)):
		result = handedOver
	default:
		return excused
	}
	for _, i := range j.faultsOf[p.node] {
		f := j.faults[i]
		to := f.to
		switch f.Do {
		case record.Clock: // counted again within three epochs
			to += j.Span(2)
		case record.Loss: // the second epoch after the trouble is normal
			to += j.Span(1)
		}
		if f.from > deadline || to < opens {
			continue
		}
		interrupts := slices.Contains([]record.Action{record.Pause, record.Cut, record.Mute, record.Deafen}, f.Do)
		back := interrupts && j.EpochSeconds >= 10 && to <= closes+5*record.Second && p.up < f.from-j.Span(0.2)
		switch {
		case f.Do == record.Slow, f.Do == record.Loss && f.Rate <= 0.1:
		case back && result == late:
		case f.Do == record.Loss && f.Rate <= 0.3 && result == lossy:
		case result != connected:
			return excused
		case f.Do == record.Loss && f.Rate <= 0.3:
			result = lossy
		case back:
			result = late
		case f.Do == record.Clock && f.to <= opens-slack:
			result = mended
		case f.Do == record.Cut && f.from <= opens && to >= deadline+j.Span(0.2):
			result = cutOff + standing(i)
		case interrupts && f.Do != record.Deafen && f.timed && j.EpochSeconds >= 10 && f.from < closes-slack && to > closes+6*record.Second+slack:
			result = tooLate
		default:
			return excused
		}
	}
	return result
}

// sleptThrough reports whether the process was paused from before an epoch's close until after its deadline.
func (j *judge) sleptThrough(p *process, epoch int64) bool {
	return slices.ContainsFunc(j.faultsOf[p.node], func(i int) bool {
		f := &j.faults[i]
		return f.Do == record.Pause && f.timed && p.started < f.from && f.from < j.Opens(epoch+1) && f.to > j.Deadline(epoch)+slack
	})
}

func (p *process) wrote(epoch int64) bool { return len(p.counted[epoch]) > 0 }

// wrongClock reports whether the node's clock is known to have been over half a second off at some time in a stretch.
func (j *judge) wrongClock(node int, from, to micros) bool {
	return slices.ContainsFunc(j.faultsOf[node], func(i int) bool {
		f := &j.faults[i]
		return math.Abs(f.Ahead) > 0.5 && f.from < to-slack && f.to > from+slack
	})
}

// struck reports whether a fault of one of these kinds held for the process at some time in a stretch.
func (j *judge) struck(p *process, from, to micros, kinds ...record.Action) bool {
	return slices.ContainsFunc(j.faultsOf[p.node], func(i int) bool {
		f := &j.faults[i]
		return f.from <= to && from <= f.to && slices.Contains(kinds, f.Do)
	})
}
