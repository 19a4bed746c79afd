package ledger

import (
	"math"
	"math/rand/v2"
	"testing"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

// oddRow returns a row that is well formed, with any date and any epochs.
func oddRow(rng *rand.Rand, now int64) row {
	oneOf := func(all ...int64) int64 { return all[rng.IntN(len(all))] }
	count := func() int { return int(oneOf(0, 1, 2, 5, 9, summary.MaxNodes)) }
	r := row{name: "fra", nodes: count(), date: oneOf(0, epochs.Close(now-9).Milliseconds(), epochs.Close(now+9).Milliseconds(), math.MaxInt64)}
	r.returned = int(oneOf(0, 1, maxChanges*summary.MaxNodes))
	for epoch, n := oneOf(0, now-9, now, now+9, math.MaxUint32), rng.IntN(4); n > 0; epoch, n = epoch+oneOf(1, 1, math.MaxUint32), n-1 {
		r.changes = append(r.changes, change{epoch: epoch, left: count(), stopped: count(), started: count()})
	}
	for epoch, n := oneOf(0, now-9, now, now+9, math.MaxUint32), rng.IntN(4); n > 0; epoch, n = epoch+oneOf(0, 1, math.MaxUint32), n-1 {
		r.peaks = append(r.peaks, peak{epoch, count()})
	}
	return r
}

// FuzzABuggyPeersLedger demands that a ledger which has taken any rows goes on to write only what it can read.
func FuzzABuggyPeersLedger(f *testing.F) {
	for seed := range uint64(60) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng, l := rand.New(rand.NewPCG(seed, 1)), New(epochs)
		for epoch := first; epoch < first+hour; epoch++ {
			if epoch < first+20 && rng.IntN(4) == 0 {
				odd := oddRow(rng, epoch)
				l.read(wire.NewReader(odd.append([]byte{1, 1})), epochs.Open(epoch))
			}
			fra := total.Region{Name: "fra", Counted: 1 + rng.IntN(3), Stopping: rng.IntN(8) / 7, Starting: rng.IntN(16) / 15}
			see(l, epoch, counted("ams", summary.MaxNodes/2), fra)
			if rng.IntN(100) == 0 {
				l.Lower("fra", 1, epochs.Close(epoch))
			}
			r := wire.NewReader(l.Save(nil))
			if New(epochs).Restore(r, epochs.Close(epoch)); r.Err() != nil {
				t.Fatalf("%v in %+v", r.Err(), l.rows)
			}
		}
	})
}
