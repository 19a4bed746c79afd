package past_test

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/lab/scenario"
)

// A late node is slow to give up on its peers. It must still answer for itself, in its series shards too, before totals stop being made.
func TestALateNodeThatIsCutOffAddsUpItsSeriesShards(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for late, epoch := range map[time.Duration]time.Duration{60 * ms: 2 * second, 140 * ms: 2 * second, 300 * ms: 10 * second, 500 * ms: 10 * second, second: 10 * second} {
		t.Run(fmt.Sprint(late, " of ", epoch), func(t *testing.T) {
			const alone = 11
			f := newFleet(t, scenario.Options{Seed: 1, Nodes: 12, Epoch: epoch, Loss: new(0.0)}, oneSeriesShard)
			f.after(5, epoch*6/10)
			heal := f.Cut(scenario.Nodes(alone))
			for f.Now() < f.s.Calendar().Deadline(9) {
				f.Pause(alone)
				f.runTo(f.Now() + late)
				f.Resume(alone)
				f.runTo(f.Now() + time.Millisecond)
			}
			heal()
			f.after(12, epoch*3/10)
			f.want(alone, 6, node.Ask{}, truth{6: {alone}})
		})
	}
}
