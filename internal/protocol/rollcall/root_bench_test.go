package rollcall

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

// timedOffer is one that reaches the root so long after the first epoch's opening.
type timedOffer struct {
	at time.Duration
	message
}

// largeRegion returns the sum of a region's prompt nodes, and the parts of the one in a hundred that are late.
func largeRegion(b *testing.B, name string, nodes int, epoch int64) (prompt offered, late []offered) {
	var parts []*part
	for n := range nodes {
		var readings summary.Readings
		if err := readings.Add(&summary.Batch{Counters: map[string]uint64{"requests": 1}}); err != nil {
			b.Fatal(err)
		}
		id := ident.Of(name, fmt.Sprint("edge", n))
		s := readings.Freeze(summary.Origin{ID: id, Name: "edge", Epoch: epoch})
		if leaf := (&part{roll: roll.Of(roll.KeyOf(id, true)), head: s.Head, encoded: s.Append(nil)}); (n+int(epoch))%100 == 0 {
			late = append(late, offered{name, leaf})
		} else {
			parts = append(parts, leaf)
		}
	}
	s := partSum{parts: parts}
	s.add(epoch, summary.Names{})
	return offered{name, s.result}, late
}

// gatewayOffers returns an epoch's offers of five pairs of gateways. Each brings eight regions, and then their latecomers over three seconds.
func gatewayOffers(b *testing.B, nodes int, epoch int64) (offers []timedOffer) {
	for pair := range 5 {
		batches := [][]offered{nil}
		for i := range 8 {
			prompt, late := largeRegion(b, fmt.Sprint("region", 8*pair+i), nodes/40, epoch)
			batches[0] = append(batches[0], prompt)
			batches = slices.AppendSeq(batches, slices.Chunk(late, 4))
		}
		for mate := range 2 {
			at := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 1, byte(pair), byte(mate)}), 7479)
			from := link.Sender{Peer: link.Peer{ID: ident.Of("fra", at.String()), Addr: link.AddrOf(at)}, Boot: 1}
			for i, parts := range batches {
				body := appendOffer(header{epoch: uint16(epoch), role: lead, serial: i + 1}.append(nil), parts, wholeRolls)
				after := tick + 3*time.Second*time.Duration(i)/time.Duration(len(batches))
				offers = append(offers, timedOffer{closeOf(epoch) + after, message{from: from, kind: link.KindOffer, body: body}})
			}
		}
	}
	slices.SortStableFunc(offers, func(a, b timedOffer) int { return int(a.at - b.at) })
	return offers
}

// A root adds up 40 large regions and their latecomers. Only its second epoch is timed, in which it has the first one's rolls.
func BenchmarkRootOfLargeRegions(b *testing.B) {
	for _, nodes := range []int{100_000, 200_000} {
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			first, second := gatewayOffers(b, nodes, firstEpoch), gatewayOffers(b, nodes, firstEpoch+1)
			b.ReportAllocs()
			for b.Loop() {
				b.StopTimer()
				f := newFleet(b, 1, 1)
				root := f.processes[0]
				root.h.Offload, root.h.Publish, root.h.Included, root.h.Rooted = nil, root.h.Roster.Raise, func(*total.Total) {}, func(engine.Breakdown) {}
				f.garbled = true // Its checks are for 31 nodes.
				takeOffers(b, root, first)
				b.StartTimer()
				takeOffers(b, root, second)
				if counted := root.round(firstEpoch+1, engine.Headline).rank.counted; counted != nodes+1 {
					b.Fatalf("the total counts %d nodes", counted)
				}
			}
		})
	}
}

// takeOffers plays an epoch to a root whose children acknowledge all its news at once.
func takeOffers(b *testing.B, root *process, offers []timedOffer) {
	f := root.f
	acked := root.h.Link.Deliver(root.h.Self, link.KindCheck, nil, link.Steady, clock.Never)
	for end := offers[len(offers)-1].at + 2*maxGather; f.now.Mono < end; f.until(f.now.Mono + tick) {
		for ; len(offers) > 0 && offers[0].at <= f.now.Mono; offers = offers[1:] {
			m := offers[0].message
			if m.to, m.from.Sent = root, f.now.Wall; m.deliver() != nil {
				b.Fatal("an offer is refused")
			}
			root.step()
		}
		for _, r := range root.rounds {
			for _, t := range r.ties {
				if t.Forget(); t.lastNews != nil {
					t.lastNews.Cancel()
					t.lastNews.Transfer = acked
				}
			}
		}
	}
}
