package link

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
)

// A node that is not told its address follows one rule: its address is one at which a knock arrives. A knock is a
// reply to a hello that goes to the address under test, from a port that the node has never sent to. So it gets through
// no hole that the node's own datagrams have made in a NAT or a firewall. A welcome goes to the hello's source beside it.
//
// Silence says nothing. But a run of welcomes with no knock from one peer, the witness, ends the address, whoever else
// has knocked: a neighbour reaches even a private one. The node then takes the best of its others at which the
// witness has knocked. With none it becomes a guest, and tries the same witness again ever more rarely.
const (
	// missesToMove welcomes come without their knocks once in 4,000 times, if half of all datagrams are lost.
	missesToMove = 12
	// A trial says hello every trialGap, but only four times in a round trip, and after soloRounds for the node's other addresses too. A guest's has guestRounds.
	trialGap                             = 50 * time.Millisecond
	soloRounds, trialRounds, guestRounds = 3, 30, 2
	// maxCandidates bounds the addresses that are tested, and the peers that wait to be witnesses.
	maxCandidates = 8
)

// testRest is how long tests rest after a knock. It doubles after each trial that finds no address.
var testRest = clock.Backoff{First: 2 * time.Second, Longest: 5 * time.Minute}

type locator struct {
	// chooses is set if the node finds its own address.
	chooses bool
	// local are the machine's addresses, best first. asked is the last other one at which a hello has come, as through a forwarded port.
	local []Addr
	asked Addr
	// proven is set once a knock has come at the present address. knocks says when the hello was sent that each peer's last answered.
	proven bool
	knocks recent[Addr, time.Duration]
	misses int
	// sparedSeed is set once a seed's knock has been missed in a crowd. The first begins no trial: as a rule it was lost, and the node asks again anyway.
	sparedSeed bool
	// found is the best other address at which a knock has come.
	found Addr
	// witness is the peer that a trial asks. Its next round is at roundAt, unless it has no rounds left.
	witness      Addr
	rounds       int
	roundAt, gap time.Duration
	// waiting are the peers whose knocks were missed during another's trial.
	waiting []Addr
	// restUntil is when hellos test the address again, and returnAt when one that says hello may be asked to.
	rest, restUntil, returnAt time.Duration
}

func (l *locator) candidates() []Addr {
	if l.asked == (Addr{}) {
		return l.local
	}
	return append(slices.Clip(l.local), l.asked)
}

// Choose has the node find its own address, beginning with the present one.
func (e *Endpoint) Choose() {
	e.locator = locator{chooses: true, local: []Addr{e.self.Addr}}
}

// SetLocal gives the machine's addresses, best first. They tell which families the node can send to, and
// one that chooses takes its address from them. Self may have changed afterwards, as after any Receive.
func (e *Endpoint) SetLocal(own []Addr) {
	e.ways.setFamilies(own)
	l := &e.locator
	if own = own[:min(len(own), maxCandidates)]; !l.chooses || len(own) == 0 || slices.Equal(own, l.local) {
		return
	}
	l.local, l.rest, l.restUntil = slices.Clone(own), 0, e.now.Mono
	if e.self.Reachable() && (!l.proven || !slices.Contains(l.candidates(), e.self.Addr)) {
		e.Move(own[0])
	}
}

// Move makes peers reply to another address from now on.
func (e *Endpoint) Move(to Addr) {
	l := &e.locator
	if to.process() != e.self.Addr.process() {
		l.proven, l.misses, l.found, l.rounds, l.waiting = false, 0, Addr{}, 0, nil
	}
	e.self.Addr = to
}

// IsOwn reports whether an address is one that this process has or may have had, so that no other process has it.
func (e *Endpoint) IsOwn(a Addr) bool {
	return a == e.self.Addr || a == a.Guest(e.boot) || slices.Contains(e.locator.local, a)
}

// tests reports whether the node's next hello tests its address. Under strain silence casts no doubt on a proven one.
func (e *Endpoint) tests() bool {
	l := &e.locator
	return l.chooses && e.self.Reachable() && e.now.Mono >= l.restUntil && (!l.proven || !e.Strained())
}

// guesses reports whether the node has yet to hear a knock at its address, or to give up on one.
func (e *Endpoint) guesses() bool { return !e.mayHost() && e.self.Reachable() && e.locator.rest == 0 }

// mayHost reports whether the node is known to be reachable, by a knock or by its operator's word.
func (e *Endpoint) mayHost() bool {
	return e.self.Reachable() && (e.locator.proven || !e.locator.chooses)
}

// greetedAt takes a peer's hello. A node that joins through nobody says no hello of its own, so it tests its address in return.
func (e *Endpoint) greetedAt(asked, source Addr) {
	l := &e.locator
	if !l.chooses || l.proven {
		return
	}
	if asked.Reachable() && !slices.Contains(l.candidates(), asked) {
		l.asked, l.rest, l.restUntil = asked, 0, min(l.restUntil, e.now.Mono+testRest.First)
	}
	if e.tests() && l.rounds == 0 && e.now.Mono >= l.returnAt {
		l.returnAt = e.now.Mono + 4*trialGap
		e.hello(source, handshake{flags: tested | quiet, claim: e.self.Addr})
	}
}

// knocked takes a knock.
func (e *Endpoint) knocked(m handshake) {
	l, candidates := &e.locator, e.locator.candidates()
	rank := slices.Index(candidates, m.claim)
	if rank >= 0 && m.asked == l.witness && !e.self.Reachable() {
		e.Move(m.claim)
	}
	switch {
	case m.claim == e.self.Addr:
		l.knocks.put(m.asked, m.sent, e.now.Mono, maxAge, maxPaths)
		l.proven, l.rest, l.restUntil = true, 0, e.now.Mono+testRest.First
		l.waiting = slices.DeleteFunc(l.waiting, func(peer Addr) bool { return peer == m.asked })
		if m.asked == l.witness {
			l.misses, l.found, l.rounds = 0, Addr{}, 0
		}
		if l.rounds == 0 && len(l.waiting) > 0 {
			e.beginTrial(l.waiting[0])
			l.waiting = l.waiting[1:]
		}
	case rank >= 0 && m.asked == l.witness && !slices.Contains(candidates[:rank], l.found):
		l.found = m.claim
	}
}

// missed takes the welcome that is sent beside a knock, which may yet come.
func (e *Endpoint) missed(m handshake, from Peer) {
	l := &e.locator
	knockedAt, knocked := l.knocks.get(m.asked)
	switch {
	case m.claim != e.self.Addr || knocked && m.sent <= knockedAt || l.rest > 0 && e.now.Mono < l.restUntil:
		return
	case m.flags&crowded != 0 && !l.sparedSeed:
		l.sparedSeed = true
		return
	case m.asked == l.witness:
	case l.rounds > 0:
		if len(l.waiting) < maxCandidates && !slices.Contains(l.waiting, m.asked) {
			l.waiting = append(l.waiting, m.asked)
		}
		return
	default:
		l.misses, l.found = 0, Addr{}
	}
	l.gap = (e.now.Mono - m.sent) / 4
	if l.misses++; l.rounds == 0 {
		e.beginTrial(m.asked)
	}
	if l.misses < missesToMove {
		return
	}
	switch {
	case l.found != Addr{}:
		found := l.found
		e.Move(found)
		e.knocked(handshake{claim: found, asked: m.asked, sent: m.sent})
	case m.flags&hosts != 0:
		e.Move(from.Addr.Guest(e.boot))
		e.restTests()
	default:
		// The witness is not known to be reachable either. A firewall may admit only the usual port, so the node keeps its address.
		l.misses, l.rounds = 0, 0
		e.restTests()
	}
	e.Hello(m.asked, false)
}

func (e *Endpoint) beginTrial(witness Addr) {
	l := &e.locator
	l.witness, l.rounds, l.roundAt = witness, trialRounds, e.now.Mono+max(trialGap, l.gap)
}

func (e *Endpoint) restTests() {
	l := &e.locator
	l.rest = testRest.Next(l.rest)
	l.restUntil = e.now.Mono + l.rest
}

// nextTrial returns when stepTrial next has work.
func (e *Endpoint) nextTrial() (at time.Duration, ok bool) {
	l := &e.locator
	if l.rounds > 0 {
		return l.roundAt, true
	}
	return l.restUntil, l.chooses && !l.proven && (l.rest > 0 || !e.self.Reachable())
}

func (e *Endpoint) stepTrial() {
	l := &e.locator
	if at, ok := e.nextTrial(); !ok || e.now.Mono < at {
		return
	}
	switch {
	case l.rounds > 0:
	case e.self.Reachable():
		l.rounds = trialRounds
	default:
		l.rounds = guestRounds
		e.restTests()
	}
	l.rounds, l.roundAt = l.rounds-1, e.now.Mono+max(trialGap, l.gap)
	for _, claim := range l.candidates() {
		if claim == e.self.Addr || l.rounds < trialRounds-soloRounds {
			e.hello(l.witness, handshake{flags: tested | quiet, claim: claim})
		}
	}
	if l.rounds == 0 && e.self.Reachable() && l.rest > 0 {
		e.restTests() // the witness has gone
	}
}
