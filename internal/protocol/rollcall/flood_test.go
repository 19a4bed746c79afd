package rollcall

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
)

// stranger returns a leaf, and its tie to another with which it has had no dealings.
func (f *fleet) stranger() (*process, *tie) {
	leaves := slices.DeleteFunc(slices.Clone(f.processes), func(p *process) bool { return !p.headline().ladder.isLeaf() })
	return leaves[0], leaves[0].headline().tie(leaves[1].h.Self)
}

func TestRelayingSpreadsOnlyOverBridgesThatAreSlow(t *testing.T) {
	for lag, spreads := range map[time.Duration]bool{tick: false, 600 * ms: true} {
		p, bridge := settled(t, 20, 2*time.Second).stranger()
		r := p.headline()
		r.setBridge(bridge)
		r.relays, bridge.heard = true, heard{serial: 1, lag: lag}
		if floods, told := r.floods(bridge), r.headerFor(bridge).has(flagRelay); floods != spreads || told != spreads {
			t.Errorf("a bridge %v away is flooded: %v, and told to relay: %v", lag, floods, told)
		}
		if parent := r.tie(r.ladder.parents[0].Peer); !r.floods(parent) || !r.headerFor(parent).has(flagRelay) {
			t.Error("a parent is not flooded, or not told to relay")
		}
	}
}

// The peer sends everything again for each message that asks for a reset.
func TestAResetIsAskedForOnceThoughMoreNewsFollows(t *testing.T) {
	for name, cutFor := range map[string]time.Duration{"at once": 0, "after some tries": 50 * ms, "after all its tries": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			f := settled(t, 20, 2*time.Second)
			p, peer := f.stranger()
			healed, resets := f.now.Mono+cutFor, map[int]bool{}
			f.delays = func(from, _ *process) []time.Duration {
				if from == p && f.now.Mono < healed {
					return nil
				}
				return []time.Duration{tick}
			}
			f.meddle = func(m message) error {
				if h := readHeader(wire.NewReader(m.body)); m.kind == link.KindState && m.from.Peer == p.h.Self && h.has(flagReset) {
					resets[h.serial] = true
				}
				return m.deliver()
			}
			for _, asks := range []flags{flagReset, flagTeach, flagTeach, flagTeach} {
				peer.asks |= asks
				p.step()
			}
			f.until(healed)
			p.tree.recheck(peer.peer)
			p.step()
			f.until(healed + 2*time.Second)
			if len(resets) != 1 {
				t.Errorf("%d messages asked for it", len(resets))
			}
		})
	}
}

func TestACarrierThatHasTheFleetsTotalFloodsNoHead(t *testing.T) {
	p, head := settled(t, 20, 2*time.Second).stranger()
	r := p.headline()
	for i := range 2 * total.AllListed {
		p.h.Contacts.Heard(link.Peer{ID: ident.Of(fmt.Sprint("site", i), "edge"), Addr: head.Addr})
	}
	head.down, head.heard.flags, r.rank.counted = lead, flagRelay, 15
	if !r.tree.isWide() || !r.mayRelay() {
		t.Fatal("a node that holds few regions of a wide fleet does not relay")
	}
	for region := range uint32(mostRelayedRegions) {
		r.bag.pile(region)
	}
	if r.mayRelay() {
		t.Error("it relays a zone")
	}
	if r.hasMajority = false; !r.mayRelay() {
		t.Error("a minority's carrier does not relay")
	}
}
