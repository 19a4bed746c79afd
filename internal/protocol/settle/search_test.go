package settle

import (
	"cmp"
	"slices"
	"testing"
)

// No replica that replies has a row, so the read must hear each silent one out. In turn, two would take longer than it has.
func TestAnEmptyShardIsReadThoughAReplicaAndItsStandInsHaveGone(t *testing.T) {
	f, shard := newFleet(t, 1, 12), TopShard(0)
	point := shard.point().Node
	nearest := slices.SortedFunc(slices.Values(f.nodes), func(a, b *testNode) int { return cmp.Compare(a.ID.Node^point, b.ID.Node^point) })
	for _, n := range nearest[shard.copies()-1:][:4] {
		n.crash()
	}
	if rows, err := nearest[0].read(Query{Shard: shard, To: never}); err != nil || len(rows) > 0 {
		t.Errorf("it reads %v, %v", rows, err)
	}
}
