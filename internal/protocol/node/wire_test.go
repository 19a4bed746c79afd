package node_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/roster"
)

func TestANewerVersionIsStillCounted(t *testing.T) {
	n := newNetwork(t, 6)
	// Half the nodes add a field to every message, and messages of kinds that this version lacks.
	n.rewrite = func(d datagram) []byte {
		header, frames := split(d.payload)
		if d.from%2 == 1 {
			return d.payload
		}
		for i := range frames {
			frames[i].body = append(frames[i].body, 0xff, 3, 1, 2, 3)
		}
		for _, kind := range []byte{7, 31, 95, 127} {
			frames = append(frames, frame{kind, []byte("news")}, frame{kind | 0x80, []byte{0xff, 0x7f, 1}})
		}
		if k := link.Kind(frames[0].kind); k.String() != "hello" && k.String() != "welcome" {
			slices.Reverse(frames[len(frames)-9:])
		}
		return join(header, frames...)
	}
	for epoch := int64(1); epoch <= 6; epoch++ {
		n.write(epoch)
		n.until(time.Duration(epoch+1)*length + 500*ms)
		n.wantWhole(epoch)
	}
	for i, h := range n.hosts {
		if drops := h.Status(n.clock()).Drops; drops["unknown_kind"] == 0 || drops["malformed"] > 0 {
			t.Errorf("node %d dropped %v", i, drops)
		}
	}
}

// Sealing stops a stranger's datagrams before they get here, except for replays. These are worse: they hold the key.
func TestGarbageTruncatedAndReplayedDatagramsChangeNothing(t *testing.T) {
	run := func(noisy bool) (digests []uint64) {
		n, rng := newNetwork(t, 5), rand.New(rand.NewPCG(1, 1))
		inject := func(what string, d datagram) {
			h := n.hosts[d.to]
			h.Tick(n.clock())
			sent, drops := h.sent, h.drops()
			if n.receive(d.to, d.from, d.payload); h.sent-sent > len(d.payload) || h.drops() == drops && h.sent == sent {
				t.Fatalf("%s %x drew %d bytes and %d drops", what, d.payload, h.sent-sent, h.drops()-drops)
			}
		}
		var seen []datagram
		n.arrived = func(d datagram) {
			if !noisy {
				return
			}
			seen = append(seen, d)
			inject("a replay", d)
			inject("an old replay", seen[rng.IntN(len(seen))])
			header, frames := split(d.payload)
			d.payload = d.payload[:rng.IntN(len(join(header, frames[0])))]
			inject("a truncated datagram", d)
			d.payload = make([]byte, rng.IntN(1500))
			for i := range d.payload {
				d.payload[i] = byte(rng.Uint32())
			}
			inject("garbage", d)
		}
		for epoch := int64(1); epoch <= 8; epoch++ {
			n.write(epoch)
			n.until(time.Duration(epoch+1)*length + 500*ms)
			n.wantWhole(epoch)
		}
		for _, h := range n.hosts {
			for _, a := range h.answers {
				if a.Total != nil {
					digests = append(digests, a.Total.Digest)
				}
			}
			if drops := h.Status(n.clock()).Drops; noisy && min(drops["malformed"], drops["replayed"], drops["stale"]) == 0 {
				t.Errorf("node %d counted %v", h.index, drops)
			}
		}
		return digests
	}
	if quiet, noisy := run(false), run(true); !slices.Equal(quiet, noisy) {
		t.Errorf("the answers were %x, and with noise %x", quiet, noisy)
	}
}

// eventful plays a short life that draws nearly every kind of message: a cold start, a region
// that is silent at the close, a broken link, queries and a stop. Meddle sees each datagram, by number.
func eventful(t testing.TB, meddle func(number int, d datagram) []byte) *network {
	n, number := newNetwork(t, 4), 0
	n.rewrite = func(d datagram) []byte {
		if d.from+d.to == 1 && n.now > 15*time.Second || d.from == 2 && n.now > 16*time.Second && n.now < 21*time.Second {
			return nil
		}
		number++
		return meddle(number, d)
	}
	n.write(1)
	n.until(24 * time.Second)
	for _, h := range n.hosts {
		h.Read(n.clock(), node.Ask{Epoch: new(base + 1), ByRegion: true}, func(node.Result, error) {})
		h.Missing(n.clock(), func(roster.List) {})
	}
	n.until(25 * time.Second)
	n.hosts[3].Stop(n.clock())
	n.until(36 * time.Second)
	return n
}

// replacing meddles with one datagram.
func replacing(number int, replace func(sound []byte) []byte) func(int, datagram) []byte {
	return func(at int, d datagram) []byte {
		if at == number {
			return replace(d.payload)
		}
		return d.payload
	}
}

// survives plays an eventful life, and then reads everything that an agent would.
func survives(t testing.TB, meddle func(number int, d datagram) []byte) {
	n := eventful(t, meddle)
	for _, h := range n.hosts {
		if err := node.CheckSaved(h.Save()); err != nil {
			t.Errorf("node %d cannot read its own state: %v", h.index, err)
		}
		for _, a := range append(h.answers, h.History(n.clock())...) {
			if a.Total == nil {
				continue
			}
			a.Total.Regions()
			for _, m := range a.Total.Summary().Metrics {
				if m.Kind != summary.Counter {
					m.Quantile(0.99)
				}
			}
		}
	}
}

// specimen is a real message, and the number and payload of the datagram that it was in.
type specimen struct {
	frame
	number  int
	payload []byte
}

// specimens returns the 1st, 4th, 16th and so on of each kind of message in an eventful life.
func specimens(t testing.TB) (some []specimen) {
	seen := map[byte]int{}
	eventful(t, func(number int, d datagram) []byte {
		_, frames := split(d.payload)
		for _, f := range frames {
			if seen[f.kind]++; slices.Contains([]int{1, 4, 16, 64}, seen[f.kind]) {
				some = append(some, specimen{f, number, d.payload})
			}
		}
		return d.payload
	})
	return some
}

// FuzzDatagram replaces a real datagram with a mutation of it, at the moment when the receiver is ready for it.
func FuzzDatagram(f *testing.F) {
	for _, s := range specimens(f) {
		f.Add(uint16(s.number), s.payload)
	}
	f.Fuzz(func(t *testing.T, number uint16, payload []byte) {
		survives(t, replacing(int(number), func([]byte) []byte { return bytes.Clone(payload) }))
	})
}

// FuzzMessage puts any message before those of a real datagram, so that it always gets past the link.
func FuzzMessage(f *testing.F) {
	for _, s := range specimens(f) {
		f.Add(uint16(s.number), s.kind, s.body)
	}
	f.Fuzz(func(t *testing.T, number uint16, kind byte, body []byte) {
		survives(t, replacing(int(number), func(sound []byte) []byte {
			header, frames := split(sound)
			return join(header, append([]frame{{kind, body}}, frames...)...)
		}))
	})
}

// FuzzStorm damages many messages in one life, so that one bad field can meet the state that another left.
func FuzzStorm(f *testing.F) {
	for seed := range uint64(100) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 1))
		// Damage invents regions and peers, which draw more messages, so it stops after so many datagrams.
		odds, from, left := 2<<rng.IntN(5), time.Duration(rng.IntN(25))*time.Second, 50_000
		survives(t, func(_ int, d datagram) []byte {
			header, frames := split(d.payload)
			left--
			for i := range frames {
				if len(frames[i].body) > 0 && d.at > from && left > 0 && rng.IntN(odds) == 0 {
					frames[i] = damage(rng, frames[i])
				}
			}
			return join(header, frames...)
		})
	})
}

func damage(rng *rand.Rand, f frame) frame {
	f.body = bytes.Clone(f.body)
	// Most structure is near the front.
	at := rng.IntN(min(len(f.body), 4<<rng.IntN(8)))
	switch rng.IntN(6) {
	case 0:
		f.body = f.body[:at]
	case 1:
		f.kind = f.kind&0x80 | byte(link.FirstEngineKind) + byte(rng.IntN(9))
	case 2:
		f.body = slices.Insert(f.body, at, bytes.Repeat([]byte{0xff}, 1+rng.IntN(8))...)
	case 3:
		f.body[at] ^= 1 << rng.IntN(8)
	default:
		f.body[at] = []byte{0, 1, 2, 3, 4, 64, 65, 127, 255}[rng.IntN(9)]
	}
	return f
}
