package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/aim"
)

// Three regions of 207 nodes fall into a slow chain, and 20 nodes are deaf. So the total lacks many for the whole round,
// and relays at home go on flooding each other with parts that overlap.
func TestRelaysDoNotAskEachOtherForTheSameNodesForEver(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const epoch, mostPerNode = 3, 300_000
	f := start(t, aim.Mixed(9100479))
	for since := time.Second; since < f.Length; since += 500 * ms {
		f.until(f.Close(epoch) + since)
		if sent := f.Record().Traffic[epoch+1].Kinds["offer"] / int64(len(f.all)); sent > mostPerNode {
			t.Fatalf("%v after the close each node has sent %d bytes of offers", since, sent)
		}
	}
	f.want(epoch, []int{0, 1, 2}, 187, 207)
}
