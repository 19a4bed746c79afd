package clone

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

const (
	// maxClones bounds the other processes of one name that a node keeps in touch with.
	maxClones = 32
	// Clones call each other ten times an epoch, within these limits, and give up after missedCalls.
	quickestCall, slowestCall = 250 * time.Millisecond, 5 * time.Second
	missedCalls               = 4
)

type clone struct {
	addr link.Addr
	// running is set once it has called. A process that is stopping does not, so its successor is no clone.
	running, older bool
	until          time.Duration
	// awaitedUntil is set while it is asked whether it has confirmed writes, and mayHaveReplaced if this process had just been away.
	awaitedUntil    time.Duration
	mayHaveReplaced bool
}

// Count returns how many other processes of this name are running.
func (a *Arbiter) Count() (n int) {
	for _, o := range a.others {
		if o.running {
			n++
		}
	}
	return n
}

// Older returns a clone that is counted in place of this process, if there is one.
func (a *Arbiter) Older() (link.Addr, bool) {
	if at := slices.IndexFunc(a.others, func(o clone) bool { return o.older }); at >= 0 {
		return a.others[at].addr, true
	}
	return link.Addr{}, false
}

func (a *Arbiter) callGap() time.Duration {
	return min(max(a.host.Epochs.Length/10, quickestCall), slowestCall)
}

// Suspect starts calling an address at which another process may have this node's name.
func (a *Arbiter) Suspect(addr link.Addr) {
	if a.host.Link.IsOwn(addr) || a.stopping || len(a.others) >= maxClones || slices.ContainsFunc(a.others, func(o clone) bool { return o.addr.Same(addr) }) {
		return
	}
	suspect := clone{addr: addr, until: a.now.Mono + missedCalls*a.callGap()}
	// A node that has moved is told of its old address again and again, from its start on.
	if !slices.ContainsFunc(a.suspected, addr.Same) {
		a.suspected = append(a.suspected[max(len(a.suspected)+1-maxClones, 0):], addr)
		a.awaitClone(&suspect)
		a.host.Suspected()
	}
	a.others, a.nextCall = append(a.others, suspect), a.now.Mono
}

// A call may ask for another at once, or be that reply. Numbers are part of the wire format.
const (
	callIsPlain = iota
	callAsks
	callReplies
)

// Heard takes a datagram from a peer, and warns it if it has been known at another address. It has moved, or it has a clone.
func (a *Arbiter) Heard(p link.Peer) {
	if other, ok := a.host.Contacts.Elsewhere(p); ok {
		a.host.Link.Send(p, link.KindClone, other.Append(nil))
	}
}

// handleWarning takes another node's word of a process with this node's name: where it runs, or which epoch it has handed over.
func (a *Arbiter) handleWarning(r *wire.Reader) error {
	other, theirs := link.ReadAddr(r), claim{}
	if r.Len() > 0 {
		theirs = readClaim(r)
	}
	switch {
	case r.Err() != nil:
	case theirs.epoch == 0:
		a.Suspect(other)
	case !a.stopping:
		a.settleLastClaim(theirs, true)
	}
	return r.Err()
}

// Handle takes another node's warning, or a clone's call: whether it is still running, when it started, the clones that it hears, and its claim.
func (a *Arbiter) Handle(from link.Sender, body []byte) error {
	r := wire.NewReader(body)
	if from.ID != a.host.Link.Self().ID {
		return a.handleWarning(r)
	}
	running, started := r.Bool(), r.Varint()
	heard := []link.Addr{from.Addr}
	for range r.Int(maxClones) {
		heard = append(heard, link.ReadAddr(r))
	}
	theirs, manner := readClaim(r), r.Byte()
	if r.Err() == nil && !running {
		maps.DeleteFunc(a.lastCalls, func(addr link.Addr, _ *link.Transfer) bool { return addr.Same(from.Addr) })
	}
	if r.Err() != nil || from.Boot == a.host.Boot || a.stopping {
		return r.Err()
	}
	older := cmp.Or(cmp.Compare(started, a.started), cmp.Compare(from.Boot, a.host.Boot)) < 0
	if !running {
		a.others = slices.DeleteFunc(a.others, func(o clone) bool { return o.addr.Same(from.Addr) })
		a.settleLastClaim(theirs, older)
		return nil
	}
	for _, addr := range heard {
		a.Suspect(addr)
	}
	if at := slices.IndexFunc(a.others, func(o clone) bool { return o.addr.Same(from.Addr) }); at >= 0 {
		o := &a.others[at]
		o.addr = from.Addr // a guest may have taken another host
		if !o.running {
			a.nextCall = a.now.Mono // so that the others hear of it
		}
		// Any other call may have waited in the socket since before the writes that it does not tell of.
		if manner == callReplies {
			o.awaitedUntil = 0
		}
		o.running, o.older, o.until = true, older, a.now.Mono+missedCalls*a.callGap()
		a.suspected = slices.DeleteFunc(a.suspected, from.Addr.Same)
		a.settleClaim(theirs, older)
		if manner == callAsks {
			a.call(*o, callReplies, a.now.Mono+a.callGap())
		}
		a.host.Found(from.Addr)
	}
	return nil
}

// Step calls the clones when that is due, and returns when it next will be.
func (a *Arbiter) Step() time.Duration {
	next := a.stepVigil()
	a.others = slices.DeleteFunc(a.others, func(o clone) bool { return a.now.Mono >= o.until })
	if len(a.others) == 0 {
		return next
	}
	if a.now.Mono >= a.nextCall {
		a.callClones()
	}
	return min(next, a.nextCall)
}

func (a *Arbiter) callClones() {
	a.nextCall = a.now.Mono + a.callGap()
	for _, o := range a.others {
		manner := byte(callIsPlain)
		if o.awaitedUntil != 0 {
			manner = callAsks
		}
		a.call(o, manner, a.nextCall)
	}
}

func (a *Arbiter) call(o clone, manner byte, until time.Duration) *link.Transfer {
	body := wire.AppendInt(binary.AppendVarint(wire.AppendBool(nil, !a.stopping), a.started), a.Count())
	for _, o := range a.others {
		if o.running {
			body = o.addr.Append(body)
		}
	}
	open := a.calendar.Open()
	body = claim{epoch: open, confirmed: a.calendar.State(open).Fed, before: a.calendar.State(open - 1).Fed}.append(body)
	return a.host.Link.Deliver(link.Peer{ID: a.host.Link.Self().ID, Addr: o.addr}, link.KindClone, append(body, manner), link.Steady, until)
}

// Concede begins a stop, and reports whether an older clone is running. It may sit out the open epoch, so it comes before that is frozen.
func (a *Arbiter) Concede() (outranked bool) {
	if a.AnyUndecided() {
		a.yieldThrough(a.calendar.Open())
	}
	if _, outranked = a.Older(); outranked {
		a.settleClaim(claim{}, true) // The older's first call of this epoch may be yet to come.
	}
	return outranked
}

// Stop tells the clones that this process stops, trying until a time. One that has not heard would take the open epoch too once it found this one silent.
func (a *Arbiter) Stop(until time.Duration) {
	_, a.outlived = a.Older()
	a.stopping, a.lastCalls = true, map[link.Addr]*link.Transfer{}
	for _, o := range a.others {
		if call := a.call(o, callIsPlain, until); o.running && !a.outlived {
			a.lastCalls[o.addr] = call
		}
	}
	a.others = nil
}

// Outlived reports whether an older process of this name is running, or was when this one began to stop.
func (a *Arbiter) Outlived() bool {
	_, outranked := a.Older()
	return outranked || a.outlived
}

// Told reports whether each clone that must has heard of the stop.
func (a *Arbiter) Told() bool {
	maps.DeleteFunc(a.lastCalls, func(_ link.Addr, call *link.Transfer) bool { return call.Acked() })
	return len(a.lastCalls) == 0
}
