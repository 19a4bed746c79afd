package recall

import "time"

// attendedEpochs is more than are in flight, or can be a node's latest answer.
const attendedEpochs = 8

// proofTakes is how long after a close, at most half an epoch, a counted node may still lack proof of that.
const proofTakes = 1500 * time.Millisecond

// Attendance is the node's own account of whether the last few epochs count it.
type Attendance [attendedEpochs]attendance

type attendance struct {
	epoch int64
	// among is the most nodes in any total that is known to count this one.
	among int
	// paused is set if the process did not run at the close.
	paused bool
}

func (a *Attendance) of(epoch int64) attendance {
	if at := a[uint64(epoch)%attendedEpochs]; at.epoch == epoch {
		return at
	}
	return attendance{epoch: epoch}
}

func (a *Attendance) set(at attendance) { a[uint64(at.epoch)%attendedEpochs] = at }

// Included notes that a total of so many nodes counts this one.
func (a *Attendance) Included(epoch int64, counted int) {
	at := a.of(epoch)
	at.among = max(at.among, counted)
	a.set(at)
}

// Paused notes that the process did not run at the closes of some epochs.
func (a *Attendance) Paused(first, last int64) {
	for epoch := max(first, last-attendedEpochs+1); epoch <= last; epoch++ {
		at := a.of(epoch)
		at.paused = true
		a.set(at)
	}
}

// missed reports whether a total of so many nodes seems to lack this one. A total that has it may have been revised since, but not doubled.
func (a *Attendance) missed(epoch int64, counted int) bool { return 2*a.of(epoch).among <= counted }

// AmongHalf reports whether a total of at least half of so many nodes is known to count this one.
func (a *Attendance) AmongHalf(epoch int64, expected int) bool {
	return 2*a.of(epoch).among >= max(expected, 1)
}

// MissedForPause reports whether the process was paused at an epoch's close, and is not in its total of about so many nodes.
func (a *Attendance) MissedForPause(epoch int64, counted int) bool {
	return a.of(epoch).paused && a.missed(epoch, counted)
}

// ownAbsence says why a total of so many nodes lacks this one, or present if it is not known to.
func (sv *Service) ownAbsence(epoch int64, counted int) absence {
	switch first := sv.FirstCounted(); {
	case first == epoch+1:
		return restarted
	case first > epoch:
		return restartedSince
	case !sv.Attendance.missed(epoch, counted):
		return present
	case sv.Attendance.of(epoch).paused:
		return paused
	case sv.Now.Wall < sv.Epochs.Close(epoch)+min(proofTakes, sv.Epochs.Length/2):
		return present
	}
	return unheard
}

// LeftOut says why a total of so many nodes lacks this one, or returns "" if it is not known to.
func (sv *Service) LeftOut(epoch int64, counted int) string {
	why := sv.ownAbsence(epoch, counted)
	if why == present || !sv.Attendance.missed(epoch, counted) {
		return ""
	}
	return why.reason()
}
