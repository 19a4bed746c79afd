package rollcall

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

// sitesOf returns the parts of so many regions, in order of id. Each has one node, which has taken 100 readings.
func sitesOf(b *testing.B, regions int) (sites []offered) {
	for i := range regions {
		name, batch := fmt.Sprint("site", i), summary.Batch{Counters: map[string]uint64{"requests": 100}, Weighted: map[string][]summary.Observation{}}
		for n := range 100 {
			batch.Weighted["latency_ms"] = append(batch.Weighted["latency_ms"], summary.Observation{Value: float64(1 + ident.Mix(uint64(i), uint64(n), 0)%9999), Weight: 1})
		}
		var readings summary.Readings
		if err := readings.Add(&batch); err != nil {
			b.Fatal(err)
		}
		id := ident.Of(name, "edge")
		s := readings.Freeze(summary.Origin{ID: id, Name: "edge", Epoch: firstEpoch})
		sites = append(sites, offered{name, &part{roll: roll.Of(roll.KeyOf(id, true)), head: s.Head, encoded: s.Append(nil)}})
	}
	slices.SortFunc(sites, func(a, b offered) int { return cmp.Compare(a.id(), b.id()) })
	return sites
}

// zoneOffer returns a carrier's offer of some regions' parts, or of their sum.
func zoneOffer(sites []offered, summed bool, carrier link.Peer) []byte {
	epoch := firstEpoch
	h := header{epoch: uint16(epoch), role: lead, serial: 1, flags: flagIf(summed, flagZoneSums)}
	whole := func(b []byte, _ uint32, nodes roll.Roll) []byte { return nodes.Append(b, roll.Bases{}) }
	if !summed {
		return appendOffer(h.append(nil), sites, whole)
	}
	var plan zonePlan
	for _, site := range sites {
		plan.take(site.region, []*part{site.part})
	}
	plan.add(firstEpoch, summary.Names{}, carrier)
	return appendZoneSums(appendOffer(h.append(nil), nil, whole), []*part{plan.result}, whole)
}

// A root takes the offers of both carriers of 64 zones, makes the total and gives it to them. The offers have no riders.
func BenchmarkRootOfManyRegions(b *testing.B) {
	for _, c := range []struct {
		regions int
		summed  bool
	}{{4000, false}, {4000, true}, {10_000, false}, {10_000, true}} {
		b.Run(fmt.Sprintf("%d/summed=%v", c.regions, c.summed), func(b *testing.B) {
			var offers []message
			bytes := 0
			for zone := range slices.Chunk(sitesOf(b, c.regions), (c.regions+63)/64) {
				for range 2 {
					at := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 1, byte(len(offers))}), 7479)
					carrier := link.Peer{ID: ident.Of(zone[0].region, at.String()), Addr: link.AddrOf(at)}
					offers = append(offers, message{from: link.Sender{Peer: carrier, Boot: 1}, kind: link.KindOffer, body: zoneOffer(zone, c.summed, carrier)})
					bytes += len(offers[len(offers)-1].body)
				}
			}
			slices.SortFunc(offers, func(a, b message) int { return cmp.Compare(a.from.ID.Node, b.from.ID.Node) })
			for b.Loop() {
				f := newFleet(b, 1, 1)
				root := f.processes[0]
				root.h.Offload, root.h.Publish, root.h.Included, root.h.Rooted = nil, root.h.Roster.Raise, func(*total.Total) {}, func(engine.Breakdown) {}
				f.garbled = true // Its checks are for 31 nodes.
				f.until(closeOf(firstEpoch) + tick)
				for _, m := range offers {
					if m.to, m.from.Sent = root, f.now.Wall; m.deliver() != nil {
						b.Fatal("an offer is refused")
					}
					root.step()
				}
				f.until(f.now.Mono + 2*minorityAfter)
				if counted := root.round(firstEpoch, engine.Headline).rank.counted; counted != c.regions+1 {
					b.Fatalf("the total counts %d nodes", counted)
				}
			}
			b.ReportMetric(float64(bytes)/1e6, "MB-in")
		})
	}
}
