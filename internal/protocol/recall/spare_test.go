package recall

import (
	"testing"

	"peerstat/internal/protocol/engine"
	"peerstat/internal/testtool/known"
)

// storeOf is given a series shard's breakdown and figures, of some sizes, in each of sixty epochs.
func storeOf(breakdown, figures int) (s *store, breakdowns int) {
	s = new(store)
	regions, layers := [][]byte{make([]byte, breakdown)}, [][]byte{make([]byte, figures)}
	for epoch := range int64(60) {
		s.put(&record{key: key{epoch: epoch, lane: engine.SeriesShard(0, 1), form: Regions}, tier: shardRegions, pieces: regions})
		s.put(&record{key: key{epoch: epoch, lane: engine.SeriesShard(0, 1), form: Layers}, tier: shardFigures, pieces: layers})
	}
	for y := range s.records {
		if y.form == Regions {
			breakdowns++
		}
	}
	return s, breakdowns
}

func TestBreakdownsTakeOnlyTheRoomThatIsLeftAndOnlyForAWhile(t *testing.T) {
	if _, breakdowns := storeOf(200<<10, 60<<10); breakdowns != 60 {
		t.Errorf("%d of 60 breakdowns are kept, with room to spare", breakdowns)
	}
	s, _ := storeOf(400<<10, 160<<10)
	if all := s.used[shardRegions] + s.used[shardFigures] + s.used[spare]; all > 21<<20 || s.used[shardFigures] < 60*160<<10 {
		t.Errorf("the tiers have %v bytes", s.used)
	}
	if s.shedSingles(60); s.used[spare] > 0 {
		t.Errorf("%d spare bytes outlast their time", s.used[spare])
	}
}

func TestTenMinutesOfVeryLargeBreakdownsAreKept(t *testing.T) {
	known.Bug(t, "A window by region can lack epochs of a large labelled metric", `breakdowns are kept`, func(t *testing.T) {
		if _, breakdowns := storeOf(400<<10, 160<<10); breakdowns != 60 {
			t.Errorf("%d of 60 breakdowns are kept", breakdowns)
		}
	})
}
