package rollcall

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/link"
)

func (f *fleet) upTo(d time.Duration) time.Duration { return time.Duration(f.rng.Int64N(int64(d))) }

func (f *fleet) anyLive() *process {
	live := slices.DeleteFunc(slices.Clone(f.processes), func(p *process) bool { return p.dead })
	return live[f.rng.IntN(len(live))]
}

// anyMaker prefers a process that has made a total, since its failure leaves the most to do.
func (f *fleet) anyMaker() *process {
	for range len(f.processes) {
		if p := f.anyLive(); slices.ContainsFunc(p.rounds, (*round).isMaker) {
			return p
		}
	}
	return f.anyLive()
}

// restart replaces a process with one that sits out the open epoch.
func (f *fleet) restart(p *process) {
	f.start(p.index, int(p.h.Self.Addr.AddrPort().Addr().As4()[3])).counted = testEpochs.At(f.now.Wall) + 1
}

// handOver has some processes adopt another's summaries of the epochs in flight.
func (f *fleet) handOver(p *process) {
	for range 3 {
		adopter := f.anyLive()
		for _, r := range adopter.rounds {
			adopter.Adopt(r.Epoch, r.lane, p.h.Region, p.own(r.Epoch, r.lane))
		}
		adopter.step()
	}
}

// beginAgain has a process forget its rounds and sit out, as after a step of its clock.
func (p *process) beginAgain() {
	p.counted = testEpochs.At(p.f.now.Wall) + 1
	for epoch := p.closed - 1; epoch <= p.begun; epoch++ {
		if p.round(epoch, testLanes[0]) == nil {
			continue
		}
		p.End(epoch)
		p.beginLanes(epoch)
		if epoch <= p.closed {
			p.closeLanes(epoch)
		}
	}
	p.step()
}

// storm schedules faults for the first two epochs. The network loses, doubles, delays and replays until the third closes.
func (f *fleet) storm(clones bool) {
	var side uint64
	loss, calm := f.rng.Float64()*0.3, closeOf(firstEpoch+2)
	f.delays = func(from, to *process) (delays []time.Duration) {
		if f.now.Mono >= calm {
			return []time.Duration{tick}
		}
		for range 1 + f.rng.IntN(10)/9 {
			if side>>from.index&1 == side>>to.index&1 && f.rng.Float64() >= loss {
				delays = append(delays, f.upTo([]time.Duration{20 * ms, 20 * ms, 100 * ms, time.Second}[f.rng.IntN(4)]))
			}
		}
		return delays
	}
	f.meddle = func(m message) error {
		if f.now.Mono < calm && f.rng.IntN(20) == 0 {
			m.body = bytes.Clone(m.body)
			f.after(f.upTo(5*time.Second), func() { _ = m.deliver() }) // it may be too late
		}
		return m.deliver()
	}
	faults := []func(){
		func() { side = f.rng.Uint64() },
		func() { side = 1 << f.anyMaker().index },
		func() { side = 0 },
		func() { side = 0 },
		func() { f.restart(f.anyMaker()) },
		func() { f.anyMaker().beginAgain() },
		func() {
			p := f.anyMaker()
			f.restart(p)
			f.handOver(p)
		},
		func() {
			p := f.anyLive()
			p.Recount(p.closed, testLanes[f.rng.IntN(len(testLanes))])
			p.step()
		},
		func() {
			p := f.anyLive()
			if r := p.round(p.closed, testLanes[f.rng.IntN(len(testLanes))]); r != nil {
				r.lose()
			}
			p.step()
		},
	}
	if clones {
		faults = append(faults, func() { f.start(f.anyLive().index, len(f.processes)) })
	}
	for range 4 + f.rng.IntN(20) {
		// Most of an epoch's work is done in the first seconds after its close.
		at := closeOf(firstEpoch+f.rng.Int64N(2)) - time.Second + f.upTo(time.Second<<f.rng.IntN(4)+time.Second)
		f.after(at, faults[f.rng.IntN(len(faults))])
	}
	f.after(calm-5*time.Second, func() { side = 0 })
}

func TestACalmFleetIsWholeInEveryEpoch(t *testing.T) {
	for _, nodes := range []int{1, 2, 3, 7, 31} {
		f := newFleet(t, 1, nodes)
		for epoch := firstEpoch; epoch < firstEpoch+3; epoch++ {
			f.until(closeOf(epoch) + 3*time.Second)
			f.wantWhole(epoch)
		}
	}
}

// The fleet checks every total, outline, breakdown and proof of inclusion as it is given.
// The epoch that opens after the storm must be whole, unless clones, which here do not sit out, make two majorities.
func FuzzNoFaultCountsANodeTwice(fuzz *testing.F) {
	for seed := range uint64(100) {
		fuzz.Add(seed)
	}
	// In these a shard is lost and then sealed.
	for _, seed := range []uint64{147, 489, 649, 736} {
		fuzz.Add(seed)
	}
	fuzz.Fuzz(func(t *testing.T, seed uint64) {
		f := newFleet(t, seed, 3+int(seed%22))
		if len(f.processes) <= 6 {
			f.ballast = offloadAbove / 100 // so that every sum of a shard is offloaded
		}
		clones := f.rng.IntN(3) == 0
		f.storm(clones)
		f.until(closeOf(firstEpoch+3) + 5*time.Second)
		if !clones {
			f.wantWhole(firstEpoch + 3)
		}
	})
}

// lifeWith plays a short storm, in which meddle sees each message by its number.
func lifeWith(t testing.TB, meddle func(number int, m message)) {
	f, number := newFleet(t, 1, 6), 0
	f.storm(true)
	f.garbled = true
	f.meddle = func(m message) error {
		number++
		meddle(number, m)
		return m.deliver()
	}
	f.until(closeOf(firstEpoch+1) + 8*time.Second)
}

// FuzzMessage puts a mutation of a real message before it, at the moment when the engine is ready for it.
func FuzzMessage(fuzz *testing.F) {
	seen := map[link.Kind]int{}
	lifeWith(fuzz, func(number int, m message) {
		seen[m.kind]++
		if n := seen[m.kind]; n&(n-1) == 0 {
			fuzz.Add(uint16(number), byte(m.kind), bytes.Clone(m.body))
		}
	})
	fuzz.Fuzz(func(t *testing.T, number uint16, kind byte, body []byte) {
		lifeWith(t, func(at int, m message) {
			if at == int(number) {
				m.kind, m.body = link.Kind(kind), body
				_ = m.deliver() // it may be refused
			}
		})
	})
}

// FuzzDamage damages many messages in one life, so that one bad field can meet the state that another left.
func FuzzDamage(fuzz *testing.F) {
	for seed := range uint64(50) {
		fuzz.Add(seed)
	}
	fuzz.Fuzz(func(t *testing.T, seed uint64) {
		f := newFleet(t, seed, 3+int(seed%6))
		f.storm(true)
		f.garbled = true
		odds, left := 2<<f.rng.IntN(5), 300
		f.meddle = func(m message) error {
			if len(m.body) > 0 && left > 0 && f.rng.IntN(odds) == 0 {
				m.body, left = f.damaged(m.body), left-1
			}
			return m.deliver()
		}
		f.until(closeOf(firstEpoch+1) + 8*time.Second)
	})
}

func (f *fleet) damaged(body []byte) []byte {
	body, at := bytes.Clone(body), f.rng.IntN(len(body))
	switch f.rng.IntN(4) {
	case 0:
		return body[:at]
	case 1:
		body[at] ^= 1 << f.rng.IntN(8)
	default:
		body[at] = []byte{0, 1, 2, 3, 64, 127, 255}[f.rng.IntN(7)]
	}
	return body
}
