package past

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/series"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
	"peerstat/internal/testtool"
)

// Nine nodes of a release that makes no rows each count 1 in every epoch of a minute. Four are upgraded just after it, and make rows of its last epoch.
func TestTheLastMinuteOfAnEarlierReleaseDoesNotShrink(t *testing.T) {
	const minute, first, last = 1000, 6000, 6005
	requests := func(nodes int, n uint64) *summary.Summary {
		var readings summary.Readings
		testtool.Must(t, readings.Add(&summary.Batch{Counters: map[string]uint64{"requests": n}}))
		s := readings.Freeze(summary.Origin{ID: ident.Of("fra", "a"), Name: "a", Epoch: last})
		s.Counted = nodes
		return s
	}
	epochs := clock.Epochs{Length: 10 * time.Second}
	p := New(Host{
		Epochs: epochs, Now: &clock.Time{Wall: (minute + 5) * time.Minute}, Recall: &recall.Service{Host: recall.Host{Archive: recall.NewArchive(epochs)}},
		ReachesHistory: func() bool { return true }, IsWithMost: func() bool { return true },
		Answer: func(epoch int64) (Answer, bool) {
			return Answer{Entry: recall.Entry{Total: total.New(&summary.Summary{Head: summary.Head{Epoch: epoch, Prefix: ident.Fleet, Counted: 9}}, nil)}, Expects: 9}, true
		},
	})
	row := settle.Row{Key: settle.Key{Source: settle.Source(settle.TopShard(0)), Period: settle.Period{Start: 60 * minute, Span: settle.Minute}}, Body: body.Nothing(first).Bytes()}
	blank, err := body.Figures{Epochs: epochs, Turns: new(body.Turns)}.Over([]settle.Row{row}, nil)
	testtool.Must(t, err)
	census := summary.Census{First: first, Epochs: 6, Missing: 5, Lead: 5, Partial: 1, Counted: 4, Expected: 9, MostExpected: 9, NodeEpochs: 4}
	row.Body = summary.WindowOf(census, nil, requests(4, 4)).Append(wire.AppendBytes(nil, wire.NewReader(blank).Bytes(len(blank))))
	kept, err := body.Read(row, first, last)
	testtool.Must(t, err)

	ask := WindowAsk{Span: recall.Span{First: first, Last: last}}
	var pieces []piece
	for _, part := range p.plan(ask, minute, minute, minute+1, map[int64]*body.Body{minute: kept}) {
		n := int(part.Last - part.First + 1)
		c := piece{part: part, live: Figures{Window: windowOf(part.Span, p.answers(part.Span)), Summaries: []*summary.Summary{requests(9, uint64(9*n))}}}
		if part.settled || part.compared {
			c.rows = fetched{row}
		}
		pieces = append(pieces, c)
	}
	f, err := figuresOver(ask, pieces, p.surroundingsOf(ask.Span, nil))
	testtool.Must(t, err)
	if m, _ := (series.Figures{Summaries: f.Summaries}).Metric(summary.Counter, "requests"); m.Sum() != 54 || f.Counted != 9 || f.Open {
		t.Errorf("%+v has %v of 54 requests", f.Window, m.Sum())
	}
}
