package past_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/settle"
	"peerstat/lab/scenario"
)

func TestLabelledMetricsOfSingleEpochsOutlastACrashOfTheWholeFleet(t *testing.T) {
	t.Parallel()
	for name, shardBytes := range map[string]int{"one series shard": oneSeriesShard, "many": smallSeriesShards} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, scenario.Options{Seed: 12, Nodes: 6, Day: scenario.Lossy}, shardBytes)
			f.after(22, 3*second)
			before := f.want(0, 5, node.Ask{}, f.everyone(5, 5)).Figures.Summaries
			for _, m := range f.all {
				f.Kill(m)
				f.Start(m, scenario.SameDisk)
			}
			f.after(25, 3*second)
			after := f.want(1, 5, node.Ask{}, f.everyone(5, 5)).Figures.Summaries
			if !slices.EqualFunc(before, after, func(a, b *summary.Summary) bool { return bytes.Equal(a.Append(nil), b.Append(nil)) }) {
				t.Error("the final answer has changed")
			}
			f.want(2, 19, node.Ask{Metrics: []string{"hits1"}}, f.everyone(19, 19))
			f.want(3, 20, node.Ask{Window: 180 * second, Live: true}, f.everyone(3, 20))
		})
	}
}

// A few late timers count as strain for two epochs.
func TestABriefStallDoesNotKeepAReaderFromTheLiveRows(t *testing.T) {
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 12, Nodes: 6}, oneSeriesShard)
	f.after(8, 3*second)
	for _, m := range f.all {
		f.Kill(m)
		f.Start(m, scenario.SameDisk)
	}
	for _, from := range []time.Duration{-second / 100, second / 5} {
		f.after(11, from)
		f.Pause(1)
		f.after(11, from+second/5)
		f.Resume(1)
	}
	f.after(11, 3*second)
	f.want(1, 6, node.Ask{Window: 40 * second, Live: true}, f.everyone(3, 6))
}

func TestAnEpochIsReadFromItsLiveRowsThoughItsNeighboursFillAMessage(t *testing.T) {
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 12, Nodes: 8}, oneSeriesShard)
	f.after(22, 3*second)
	for _, m := range f.all {
		f.Kill(m)
		f.Start(m, scenario.SameDisk)
	}
	f.after(25, 3*second)
	f.bloats = func(key settle.Key) bool {
		return key.Level == settle.Live && key.Boot != 0 && key.Period != settle.EpochOf(f.s.Calendar(), f.Base()+10)
	}
	for _, m := range f.all {
		f.want(m, 10, node.Ask{Metrics: []string{"hits1"}}, f.everyone(10, 10))
	}
}

// spoilingStore loses the figures in the series shards' live rows of the fleet's spoilt epoch.
type spoilingStore struct {
	settle.Store
	fleet *fleet
}

func (s spoilingStore) Put(row settle.Row) {
	if f := s.fleet; row.Level == settle.Live && row.Boot != 0 && row.Period == settle.EpochOf(f.s.Calendar(), f.Base()+f.spoilt) {
		row.Body = nil
	} else if f.loses != nil && f.loses(row.Key) {
		row.Body = nil
	} else if f.drops != nil && f.drops(row.Key) {
		return
	}
	s.Store.Put(row)
}

func (s spoilingStore) Get(key settle.Key) (settle.Row, error) {
	row, err := s.Store.Get(key)
	if s.fleet.bloats != nil && s.fleet.bloats(key) {
		row.Body = make([]byte, 2<<20)
	}
	return row, err
}
