package recall

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
)

// wiring gives an endpoint's datagrams to a function, and takes every message without acting on it.
type wiring struct {
	*rig
	send func(payload []byte)
}

func (w wiring) Transmit(_ netip.AddrPort, payload []byte)  { w.send(slices.Clone(payload)) }
func (wiring) Handle(link.Sender, link.Kind, []byte) error  { return nil }
func (wiring) Heard(link.Sender)                            {}
func (wiring) Timed(ident.ID, time.Duration, time.Duration) {}

// askInVain has the rig's peer acknowledge what the service asks, and never reply.
func (g *rig) askInVain(ask func()) {
	sv, acks := g.service, [][]byte{}
	g.peer.Boot = 7
	sv.Contacts.HeardProcess(g.peer)
	theirs := link.New(g.peer.Peer, g.peer.Boot, sv.Epochs.Length, &g.now, wiring{g, func(ack []byte) { acks = append(acks, ack) }})
	sv.Link = link.New(sv.Self, 1, sv.Epochs.Length, &g.now, wiring{g, func(b []byte) { theirs.Receive(sv.Self.Addr.AddrPort(), b) }})
	ask()
	g.step(time.Millisecond)
	theirs.Flush()
	for _, ack := range acks {
		sv.Link.Receive(g.peer.Addr.AddrPort(), ack)
	}
	g.step(time.Millisecond)
}

// Another stopping node waits for that copy.
func TestACopyDoesNotWaitForAPeerThatHasGone(t *testing.T) {
	y, other := key{epoch: sampleEpoch, lane: 1}, link.Sender{Peer: peerAt("fra", "c", "10.0.0.3:1")}
	roles := map[string]func(g *rig){
		"the first to offer a record": func(g *rig) {
			offer := func(from link.Sender) offered { return offered{request{service: g.service, from: from}, leaving} }
			g.service.pull(&pull{key: y, offers: []offered{offer(g.peer), offer(other)}}, nil, 0)
		},
		"the source of a piece": func(g *rig) {
			c := &copying{service: g.service, key: y, from: other.Peer, stopped: func() bool { return false }}
			c.pieces, c.elsewhere = make([][]byte, 1), []reference{{source: g.peer.Peer}}
			c.collect()
		},
	}
	ends := map[string]func(g *rig){
		"said goodbye": func(g *rig) {
			if err := member.NewGossip(g.service.Contacts, g.service.Link, nil).Handle(g.peer, link.KindGoodbye, wire.AppendBool(nil, false)); err != nil {
				t.Fatal(err)
			}
		},
		"restarted": func(g *rig) { g.service.Heard(link.Sender{Peer: g.peer.Peer, Boot: g.peer.Boot + 1}) },
	}
	for role, ask := range roles {
		for how, end := range ends {
			g := newRig()
			g.askInVain(func() { ask(g) })
			g.service.Heard(g.peer)
			if g.step(time.Millisecond); len(g.service.calls.open) != 1 || !g.service.calls.open[0].transfer.Acked() {
				t.Fatalf("%s is not waited for while it runs", role)
			}
			end(g)
			if g.step(time.Millisecond); len(g.service.calls.open) != 1 || g.service.calls.open[0].to != other.Peer {
				t.Errorf("%s has %s, and the other peer is not asked", role, how)
			}
		}
	}
}

func TestAStopDoesNotBeginWithASuccessorThatHasLikelyGone(t *testing.T) {
	goer, silent, stayingPeer := peerAt("fra", "b", "10.0.0.2:1"), peerAt("fra", "c", "10.0.0.3:1"), peerAt("fra", "d", "10.0.0.4:1")
	for name, c := range map[string]struct {
		goers   []link.Peer
		overdue []*call
		want    link.Peer
	}{
		"one other stops":           {[]link.Peer{goer}, nil, silent},
		"an offer has had no reply": {[]link.Peer{goer}, []*call{{to: silent}}, stayingPeer},
		"most stop":                 {[]link.Peer{goer, peerAt("fra", "e", "10.0.0.5:1")}, nil, stayingPeer},
	} {
		s := succession{stayingPeers: []link.Peer{stayingPeer}, goers: c.goers, overdue: c.overdue}
		if order := slices.DeleteFunc(s.inOrder([]link.Peer{goer, silent, stayingPeer}), func(p link.Peer) bool { return p == goer }); order[0] != c.want {
			t.Errorf("%s: the order is %v", name, order)
		}
	}
}
