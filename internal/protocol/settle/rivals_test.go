package settle

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
)

// expectNoRivals fails if any sum has yet to be merged. That would keep its windows from turning final.
func (f *fleet) expectNoRivals() {
	f.t.Helper()
	for i, n := range f.nodes {
		if left := n.service.rivals.list; len(left) > 0 {
			f.t.Errorf("node %d still has a rival of %+v", i, left[0].Key)
		}
	}
}

// surviving returns the writes of which any node has a copy, in a row or in a sum.
func (f *fleet) surviving() map[uint32]bool {
	has := map[uint32]bool{}
	for _, n := range f.nodes {
		for _, row := range n.store.rows {
			for _, write := range decodeWrites(dropMembers([]Row{row})...) {
				has[write] = true
			}
		}
	}
	return has
}

// Some nodes are cut off together, or crash, before their rows leave. Others of the same bookings then lose their rows, and some their sums.
func TestEveryDatedWriteOfWhichACopySurvivesCountsOnce(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*schedules/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, uint64(seed), 12, 3, 3, 3, 3, 3)
			f.loss = []float64{0, 0.1}[f.rand.IntN(2)]
			var away []*testNode
			for range 1 + f.rand.IntN(4) {
				n := f.nodes[f.rand.IntN(15)]
				n.side, away = 1, append(away, n)
			}
			for range 30 {
				age := []time.Duration{3 * time.Minute, 2 * time.Hour, 2 * day}[f.rand.IntN(3)]
				f.nodes[f.rand.IntN(15)].writeLateTo(int64((testStart-age)/time.Second), 1+f.rand.Uint64N(3))
			}
			if f.rand.IntN(3) == 0 {
				away[0].crash()
			}
			f.run(10 * time.Minute)
			for range []int{0, 0, 1, 7}[f.rand.IntN(4)] { // Bookings are rolled into hours, and then minutes expire.
				f.skip(time.Hour)
				f.run(2 * time.Minute)
			}
			lost := []Shard{Source{ID: f.nodes[f.rand.IntN(12)].ID}.Shard(), Source{ID: f.nodes[f.rand.IntN(15)].ID}.Shard()}
			if f.rand.IntN(3) == 0 {
				lost = append(lost, GroupShard(f.nodes[0].ID.Region, 0))
			}
			loseDisks(slices.DeleteFunc(f.holdersOf(func(name Shard) bool { return slices.Contains(lost, name) }), func(n *testNode) bool { return n.side == 1 }))
			surviving := f.surviving()
			f.run(time.Duration(f.rand.IntN(90)) * time.Second)
			for _, n := range away {
				if n.side = 0; n.service == nil {
					n.start()
				}
			}
			f.epochs(int(healsWithin / testEpochs.Length))
			f.nodes[20].expect(func(write uint32) bool { return !surviving[write] })
		})
	}
}

func TestAWritersRowsAreListedAsOneRange(t *testing.T) {
	var rows []Row
	for _, id := range []ident.ID{{}, {Region: 7, Node: 1 << 63}, {Region: 7, Node: 1<<64 - 1}} {
		for boot := range uint32(1000) {
			rows = append(rows, Row{Key: Key{Source: Source{ID: id, Boot: boot}, Booked: 2}})
		}
	}
	members := membersOf(rows)
	encoded := appendMembers(nil, members)
	if got := readMembers(wire.NewReader(encoded)); !slices.Equal(got, members) || len(encoded) > 40 {
		t.Errorf("%v take %d bytes, and come back as %v", members, len(encoded), got)
	}
	for _, row := range rows {
		if !members.Has(row.member()) || shardOfMember(row.member()) != row.Shard() {
			t.Fatalf("%+v cannot be found", row.Key)
		}
	}
}
