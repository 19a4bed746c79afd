package clone

import (
	"slices"
	"time"

	"peerstat/internal/protocol/link"
)

// arrival is the care that a process takes if it joins during an epoch that it counts in. Another of its name may have handed
// that epoch over and gone meanwhile. Only the peers nearest to the name would know, so it confirms nothing until it has heard them.
type arrival struct {
	joined bool
	// waryUntil bounds the wait, since those peers may be down.
	waryUntil time.Duration
	asked     []link.Peer
}

// unheardHandOverTargets returns the peers that a process must yet hear before it confirms a write.
func (a *Arbiter) unheardHandOverTargets() []link.Peer {
	if a.now.Mono >= a.arrival.waryUntil || a.claims() {
		return nil
	}
	return slices.DeleteFunc(a.host.Contacts.HandOverTargets(), func(p link.Peer) bool { return a.host.Contacts.HasHeard(p.ID) })
}

// Arriving reports whether the process has only just joined, and may confirm no write yet.
func (a *Arbiter) Arriving() bool { return len(a.unheardHandOverTargets()) > 0 }

// StepArrival asks those peers for contacts, once the node has joined. Each reply comes with any warning, and may name peers that are nearer still.
func (a *Arbiter) StepArrival(joined bool) {
	r := &a.arrival
	if !r.joined && joined {
		r.joined = true
		if a.calendar.State(a.calendar.Open()).Counts {
			r.waryUntil = a.now.Mono + 2*a.callGap()
		}
	}
	for _, p := range a.unheardHandOverTargets() {
		if !slices.Contains(r.asked, p) {
			r.asked = append(r.asked, p)
			a.host.Contacts.Swap(p)
		}
	}
}

// Warn tells a process that another of its name has handed this node an epoch that it may yet put itself into. Fed says that it had readings.
func (a *Arbiter) Warn(to link.Peer, epoch int64, fed bool) {
	body := claim{epoch: epoch, confirmed: fed}.append(to.Addr.Append(nil))
	a.host.Link.Deliver(to, link.KindClone, body, link.Steady, a.now.MonoAt(a.host.Epochs.Close(epoch)))
}
