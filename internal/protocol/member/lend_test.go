package member

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
)

func TestASiteWithNoReachableNodeBorrowsFromOneRegion(t *testing.T) {
	addr := link.AddrOf(netip.MustParseAddrPort("192.0.2.1:7479"))
	var tables []*Table
	for region := range uint32(3) {
		table := NewTable(ident.ID{Region: region, Node: 1}, &clock.Time{}, rand.New(rand.NewPCG(1, 2)))
		for other := range uint32(3) {
			table.Heard(link.Peer{ID: ident.ID{Region: other, Node: 2}, Addr: addr})
		}
		if got := table.Lender(9); got != 9 {
			t.Errorf("in a fleet with no guest, an unknown region borrows from %d", got)
		}
		table.Heard(link.Peer{ID: ident.ID{Region: 9, Node: 3}, Addr: addr.Guest(7)})
		if table.Len() != 3 {
			t.Errorf("a guest has become a contact: %v", table.Far())
		}
		tables = append(tables, table)
	}
	lent := map[uint32]int{}
	for site := uint32(3); site < 303; site++ {
		lender := tables[0].Lender(site)
		lent[lender]++
		if tables[1].Lender(site) != lender || tables[2].Lender(site) != lender || tables[1].Lender(lender) != lender {
			t.Fatalf("the nodes disagree about site %d", site)
		}
	}
	if len(lent) != 3 || min(lent[0], lent[1], lent[2]) < 70 {
		t.Errorf("300 sites borrow from %v", lent)
	}
}
