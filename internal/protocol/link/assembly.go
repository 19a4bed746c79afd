package link

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/wire"
)

const (
	// ackDelay lets the rest of a burst arrive before the receiver says what it lacks.
	ackDelay = 8 * time.Millisecond
	// assemblyLifetime is how long fragments wait for the next one.
	assemblyLifetime = 4 * time.Second
	// At most maxAssemblies long messages are received at once, of maxAssembling bytes in all.
	// The last quarter of that is kept for messages of up to smallMessage, so that huge ones cannot shut them out.
	maxAssemblies, maxAssembling, smallMessage = 1024, 3 * MaxMessage / 2, 64 << 10
	// maxTaken bounds the long messages that are remembered as taken.
	maxTaken = 8192
)

// transferKey names a transfer at its receiver.
type transferKey struct {
	from     Addr
	boot, id uint32
}

// assembly is a long message being received. If its handler refuses it, it stays, and is offered again at each retry.
type assembly struct {
	layout
	key  transferKey
	from Sender // with the latest time stamp
	kind Kind
	body []byte
	// needs says how many symbols each block lacks, and symbols holds those of the blocks that are under way.
	needs   []byte
	symbols [][][]byte
	// missing is the sum of needs. received counts every symbol, of use or not.
	missing, received int
	ackAt, expires    time.Duration
	// grewAt is when the last new symbol came.
	grewAt time.Duration
}

func (e *Endpoint) receiveReliable(from Sender, kind Kind, frame []byte) {
	r := wire.NewReader(frame)
	key, form := transferKey{from.Addr, from.Boot, uint32(r.Uvarint())}, r.Int(MaxMessage)
	var block int
	var index uint8
	if form > whole {
		block, index = r.Int(MaxMessage), r.Byte()
	}
	switch symbol := r.Rest(); {
	case r.Err() != nil || form > whole && len(symbol) < minSymbol:
		e.drop("malformed")
	case form == whole:
		if e.handle(from, kind, symbol) {
			e.ack(from, kind, key.id, nil)
		}
	case e.ackTaken(from, kind, key):
	case form == probe:
		if a := e.assembly(key); a != nil {
			e.touch(a, from)
		} else {
			e.ack(from, kind, key.id, []byte{0})
		}
	default:
		e.receiveSymbol(from, key, kind, layoutOf(form, len(symbol)), block, index, symbol)
	}
}

// ackTaken reports whether a long message has been taken already, and acknowledges it again at most once in ackDelay.
func (e *Endpoint) ackTaken(from Sender, kind Kind, key transferKey) bool {
	ackedAt, taken := e.taken.get(key)
	if taken && e.now.Mono >= ackedAt+ackDelay {
		e.markTaken(from, kind, key)
	}
	return taken
}

func (e *Endpoint) markTaken(from Sender, kind Kind, key transferKey) {
	e.ack(from, kind, key.id, nil)
	e.taken.put(key, e.now.Mono, e.now.Mono, assemblyLifetime, maxTaken)
}

func (e *Endpoint) assembly(key transferKey) *assembly {
	for _, a := range e.assemblies {
		if a.key == key {
			return a
		}
	}
	return nil
}

func (e *Endpoint) touch(a *assembly, from Sender) {
	if from.Sent >= a.from.Sent {
		a.from = from
	}
	a.expires, a.ackAt = e.now.Mono+assemblyLifetime, min(a.ackAt, e.now.Mono+ackDelay)
}

func (e *Endpoint) receiveSymbol(from Sender, key transferKey, kind Kind, l layout, block int, index uint8, symbol []byte) {
	a := e.assembly(key)
	if block >= l.blocks || a != nil && a.layout != l {
		e.drop("malformed")
		return
	}
	if a == nil {
		a = e.newAssembly(key, kind, l)
		if a == nil {
			e.drop("over_limit")
			return
		}
	}
	e.touch(a, from)
	a.received++
	switch grew, err := a.add(block, index, symbol); {
	case err != nil:
		e.drop("malformed")
		e.discard(a)
	case grew:
		a.grewAt = e.now.Mono
		if a.missing == 0 {
			e.offer(a)
		}
	}
}

func (e *Endpoint) newAssembly(key transferKey, kind Kind, l layout) *assembly {
	room := maxAssembling
	if l.length > smallMessage {
		room -= maxAssembling / 4
	}
	for _, a := range e.assemblies {
		room -= len(a.body)
	}
	if len(e.assemblies) >= maxAssemblies || l.length > room {
		return nil
	}
	a := &assembly{
		layout: l, key: key, kind: kind, body: make([]byte, l.fragments*l.size), missing: l.fragments,
		needs: make([]byte, l.blocks), symbols: make([][][]byte, l.blocks), ackAt: clock.Never,
	}
	for b := range a.needs {
		_, k := l.block(b)
		a.needs[b] = byte(k)
	}
	e.assemblies = append(e.assemblies, a)
	return a
}

// add takes a symbol, and reports whether it was of use.
func (a *assembly) add(block int, index uint8, symbol []byte) (bool, error) {
	first, k := a.block(block)
	held, i := a.symbols[block], int(index)
	if a.needs[block] == 0 || i < len(held) && held[i] != nil {
		return false, nil
	}
	held = append(held, make([][]byte, max(k, i+1, len(held))-len(held))...)
	if i < k {
		held[i] = a.fragment(a.body, first+i)
		copy(held[i], symbol)
	} else {
		held[i] = bytes.Clone(symbol)
	}
	a.missing--
	a.needs[block]--
	if a.needs[block] > 0 {
		a.symbols[block] = held
		return true, nil
	}
	a.symbols[block] = nil
	if len(held) == k {
		return true, nil
	}
	for i := range k {
		if held[i] == nil {
			held[i] = a.fragment(a.body, first+i)[:0]
		}
	}
	return true, restore(held, k)
}

// offer hands a complete message to the owner.
func (e *Endpoint) offer(a *assembly) {
	a.ackAt = clock.Never
	if e.handle(a.from, a.kind, a.body[:a.length]) {
		e.markTaken(a.from, a.kind, a.key)
		e.discard(a)
	}
}

func (e *Endpoint) discard(a *assembly) {
	e.assemblies = slices.DeleteFunc(e.assemblies, func(other *assembly) bool { return other == a })
}

// Arriving yields each peer whose message of this kind has come in part, and when its next fragment is overdue.
func (e *Endpoint) Arriving(kind Kind) iter.Seq2[Peer, time.Duration] {
	return func(yield func(Peer, time.Duration) bool) {
		for _, a := range e.assemblies {
			if a.kind == kind && a.missing > 0 && !yield(a.from.Peer, a.grewAt+e.Timeout(a.from.Peer)+ackDelay+reorder) {
				return
			}
		}
	}
}

func (e *Endpoint) stepAssemblies() {
	for i := len(e.assemblies) - 1; i >= 0; i-- {
		switch a := e.assemblies[i]; {
		case e.now.Mono >= a.expires:
			e.discard(a)
		case a.ackAt > e.now.Mono:
		case a.missing == 0:
			e.offer(a)
		default:
			e.ack(a.from, a.kind, a.key.id, append(wire.AppendInt(nil, a.received), a.needs...))
			a.ackAt = clock.Never
		}
	}
}

// ack says that a message has been taken, or with progress how far it has come.
func (e *Endpoint) ack(to Sender, kind Kind, id uint32, progress []byte) {
	if len(progress) == 0 && !kind.Settles() && !e.affordAck(to.Peer) {
		return
	}
	var buf [binary.MaxVarintLen32 + 4]byte
	head := binary.BigEndian.AppendUint16(binary.AppendUvarint(buf[:0], uint64(id)), stamp(to.Sent))
	head = wire.AppendInt(head, len(progress))
	if kind.Settles() {
		progress = append(progress, byte(kind)) // so that it is not taken for news of the live path
	} else {
		progress = e.appendLoad(progress)
	}
	e.queue(to.Peer, Addr{}, byte(kindAck), head, progress)
	e.retryWithAck(to.Peer)
}
