package node

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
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

// clones are the other processes that have this node's region and name. All but the oldest sit out, so that each knows whether
// its readings count, and the one that is counted adds the rest to the expected nodes. But an epoch stays with a process that
// has confirmed writes for it, as a younger one may have while the oldest was away.
type clones struct {
	// started is when this process did, in Unix milliseconds, or just after a replacement that it has deferred to.
	started  int64
	others   []clone
	nextCall time.Duration
	// suspected are the last addresses that have been called in vain.
	suspected []link.Addr
	// lastCalls are those that a stop waits for.
	lastCalls map[link.Addr]*link.Transfer
	arrival   arrival
	vigil     vigil
}

type clone struct {
	addr link.Addr
	// running is set once it has called. A process that is stopping does not, so its successor is no clone.
	running, older bool
	until          time.Duration
	// awaitedUntil is set while it is asked whether it has confirmed writes, and mayHaveReplaced if this process had just been away.
	awaitedUntil    time.Duration
	mayHaveReplaced bool
	// deferred is set from then until it calls, if this process had no readings for the open epoch. It is called as by a younger
	// one meanwhile, since a process of 78fb152 drops the writes that it has confirmed as soon as it hears an older.
	deferred bool
}

func (c *clones) count() (n int) {
	for _, o := range c.others {
		if o.running {
			n++
		}
	}
	return n
}

// oldest returns a clone that is counted in place of this process, if there is one.
func (c *clones) oldest() (link.Addr, bool) {
	if at := slices.IndexFunc(c.others, func(o clone) bool { return o.older }); at >= 0 {
		return c.others[at].addr, true
	}
	return link.Addr{}, false
}

func (n *Node) callGap() time.Duration { return min(max(n.cfg.Epoch/10, quickestCall), slowestCall) }

// suspectClone starts calling an address at which another process may have this node's name.
func (n *Node) suspectClone(addr link.Addr) {
	c := &n.clones
	if addr == n.self.Addr || n.exit.stopping || len(c.others) >= maxClones || slices.ContainsFunc(c.others, func(o clone) bool { return o.addr == addr }) {
		return
	}
	suspect := clone{addr: addr, until: n.now.Mono + missedCalls*n.callGap()}
	// A node that has moved is told of its old address again and again, from its start on.
	if !slices.Contains(c.suspected, addr) {
		c.suspected = append(c.suspected[max(len(c.suspected)+1-maxClones, 0):], addr)
		n.awaitClone(&suspect)
	}
	c.others, c.nextCall = append(c.others, suspect), n.now.Mono
}

// openFlight returns the epoch that takes readings.
func (n *Node) openFlight() *flight {
	return n.calendar.flights[n.calendar.open-n.calendar.flights[0].epoch]
}

// claims reports whether this process has confirmed readings for the open epoch, and stands by them.
func (n *Node) claims() bool { return n.openFlight().fed && n.counts(n.calendar.open) }

// claim is what a clone's call says of the epoch that was open for it.
type claim struct {
	// stated is unset in a call from 78fb152, which yields to no claim.
	stated, confirmed bool
	epoch             int64
	// before is set if it has confirmed readings for the epoch before that.
	before bool
}

// A call may ask for another at once, or be that reply. Numbers are part of the wire format.
const (
	callIsPlain = iota
	callAsks
	callReplies
	// callIsOld is not sent. It stands for a call that ends before saying, as those of 78fb152 do.
	callIsOld
)

// yieldClosed leaves a closed epoch to a process that has readings for it, if this one has yet to put itself into it.
func (n *Node) yieldClosed(theirs claim) {
	for _, f := range n.calendar.flights {
		claimed := theirs.confirmed && f.epoch == theirs.epoch || theirs.before && f.epoch == theirs.epoch-1
		if claimed && f.epoch < n.calendar.open && f.own == nil {
			n.yieldThrough(f.epoch)
		}
	}
}

// settleClaim has one of two processes sit out the open epoch: the one that has confirmed nothing for it, or failing that the younger.
func (n *Node) settleClaim(theirs claim, older bool) {
	n.yieldClosed(theirs)
	c := &n.calendar
	confirmed := theirs.confirmed && theirs.epoch == c.open
	yields := older
	switch {
	case confirmed && !n.claims():
		yields = true
	case confirmed:
		n.openFlight().spoiled = true // Neither could know of the other, and one's writes are lost.
	case n.claims() && theirs.stated:
		yields = false
	}
	if yields {
		c.first = max(c.first, c.open+1)
	}
}

// settleLastClaim is settleClaim for a process that stops, and so hands over the epoch that is open by its own clock.
func (n *Node) settleLastClaim(theirs claim, older bool) {
	switch c := &n.calendar; {
	case !theirs.stated || theirs.epoch == c.open:
		n.settleClaim(theirs, older)
	case theirs.epoch == c.open+1 && older && !n.claims():
		c.first = max(c.first, theirs.epoch+1)
	default:
		n.yieldClosed(theirs)
	}
}

// warnOfClone tells a peer that this node has known it at another address. It has moved, or it has a clone.
func (n *Node) warnOfClone(p link.Peer) {
	if other, ok := n.contacts.Elsewhere(p); ok {
		n.link.Send(p, link.KindClone, other.Append(nil))
	}
}

// readClaim reads the end of a call or a warning.
func readClaim(r *wire.Reader) claim {
	if r.Len() == 0 {
		return claim{}
	}
	return claim{stated: true, epoch: r.Varint(), confirmed: r.Bool(), before: r.Len() > 0 && r.Bool()}
}

// handleWarning takes another node's word of a process with this node's name: where it runs, or which epoch it has handed over.
func (n *Node) handleWarning(r *wire.Reader) error {
	other, theirs := link.ReadAddr(r), readClaim(r)
	switch {
	case r.Err() != nil:
	case !theirs.stated:
		n.suspectClone(other)
	case !n.exit.stopping:
		n.settleLastClaim(theirs, true)
	}
	return r.Err()
}

// handleClone takes another node's warning, or a clone's call: whether it is still running, when it started, the clones that it hears, and its claim.
func (n *Node) handleClone(from link.Sender, body []byte) error {
	r := wire.NewReader(body)
	if from.ID != n.self.ID {
		return n.handleWarning(r)
	}
	running, started := r.Bool(), r.Varint()
	heard := []link.Addr{from.Addr}
	for range r.Int(maxClones) {
		heard = append(heard, link.ReadAddr(r))
	}
	c, theirs, manner := &n.clones, readClaim(r), byte(callIsOld)
	if r.Len() > 0 {
		manner, started = r.Byte(), r.Varint()
	}
	if r.Err() == nil && !running {
		delete(c.lastCalls, from.Addr)
	}
	if r.Err() != nil || from.Boot == n.boot || n.exit.stopping {
		return r.Err()
	}
	older := cmp.Or(cmp.Compare(started, c.started), cmp.Compare(from.Boot, n.boot)) < 0
	if !running {
		c.others = slices.DeleteFunc(c.others, func(o clone) bool { return o.addr == from.Addr })
		n.settleLastClaim(theirs, older)
		return nil
	}
	for _, addr := range heard {
		n.suspectClone(addr)
	}
	if at := slices.IndexFunc(c.others, func(o clone) bool { return o.addr == from.Addr }); at >= 0 {
		o := &c.others[at]
		if !o.running {
			c.nextCall = n.now.Mono // so that the others hear of it
		}
		if o.deferred && !theirs.stated && !older {
			c.started, older = started+1, true
			n.yieldThrough(n.calendar.open)
		}
		// Any other call may have waited in the socket since before the writes that it does not tell of.
		if manner == callReplies || manner == callIsOld {
			o.awaitedUntil = 0
		}
		o.running, o.older, o.deferred, o.until = true, older, false, n.now.Mono+missedCalls*n.callGap()
		c.suspected = slices.DeleteFunc(c.suspected, func(addr link.Addr) bool { return addr == from.Addr })
		n.settleClaim(theirs, older)
		if manner == callAsks {
			n.call(*o, callReplies, n.now.Mono+n.callGap())
		}
		n.report(ProblemClash, n.clashMessage(from.Addr))
	}
	return nil
}

func (n *Node) clashMessage(other link.Addr) string {
	return fmt.Sprintf("the processes at %v and %v both call themselves %q in region %q, "+
		"and only the older is counted: give each its own --name", n.self.Addr, other, n.cfg.Name, n.cfg.Region)
}

// stepClones calls the clones when that is due, and returns when it next will be.
func (n *Node) stepClones() time.Duration {
	c, next := &n.clones, n.stepVigil()
	c.others = slices.DeleteFunc(c.others, func(o clone) bool { return n.now.Mono >= o.until })
	if len(c.others) == 0 {
		return next
	}
	if n.now.Mono >= c.nextCall {
		n.callClones()
	}
	return min(next, c.nextCall)
}

func (n *Node) callClones() {
	c := &n.clones
	c.nextCall = n.now.Mono + n.callGap()
	for _, o := range c.others {
		manner := byte(callIsPlain)
		if o.awaitedUntil != 0 {
			manner = callAsks
		}
		n.call(o, manner, c.nextCall)
	}
}

func (n *Node) call(o clone, manner byte, until time.Duration) *link.Transfer {
	shown := n.clones.started
	if o.deferred {
		shown = math.MaxInt64
	}
	body := binary.AppendVarint(append(n.callBody(shown), manner), n.clones.started)
	return n.link.Deliver(link.Peer{ID: n.self.ID, Addr: o.addr}, link.KindClone, body, link.Steady, until)
}

// callClonesLast tells the clones that this process stops. One that has not heard would take the open epoch too once it found this one silent.
func (n *Node) callClonesLast() {
	c := &n.clones
	_, outranked := c.oldest()
	c.lastCalls = map[link.Addr]*link.Transfer{}
	for _, o := range c.others {
		if call := n.call(o, callIsPlain, n.exit.limit()); o.running && !outranked {
			c.lastCalls[o.addr] = call
		}
	}
	c.others = nil
}

// clonesAwaitedUntil returns how long a stop waits for a clone to get its last call, or zero.
func (n *Node) clonesAwaitedUntil() time.Duration {
	maps.DeleteFunc(n.clones.lastCalls, func(_ link.Addr, call *link.Transfer) bool { return call.Acked() })
	if len(n.clones.lastCalls) == 0 {
		return 0
	}
	return n.now.MonoAt(n.epochs.Close(n.exit.last))
}

func (n *Node) callBody(started int64) []byte {
	c := &n.clones
	body := wire.AppendInt(binary.AppendVarint(wire.AppendBool(nil, !n.exit.stopping), started), c.count())
	for _, o := range c.others {
		if o.running {
			body = o.addr.Append(body)
		}
	}
	body = wire.AppendBool(binary.AppendVarint(body, n.calendar.open), n.openFlight().fed)
	before := n.calendar.flight(n.calendar.open - 1)
	return wire.AppendBool(body, before != nil && before.fed)
}
