package render

import (
	"encoding/binary"
	"fmt"
	"math"
	"weak"

	"peerstat/internal/agent"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
)

// key holds everything on which a text depends. The breakdown of the same figures is the same.
type key struct {
	digest   uint64
	expected int
	departed int
	replaced int
	status   node.AnswerStatus
	final    bool
	own      bool
	caveat   string
	window   windowKey
	// seriesShards is a chain of the further summaries' identities, which keeps none of them alive.
	seriesShards any
	query        string
}

// windowKey is a node.Window but for its lowest shares, which follow from the summaries.
type windowKey struct {
	first, owed, amended                                         int64
	unsettled, waiting, backfilled                               string
	epochs, missing, counted, expected, mostExpected, writtenOff int
	partial, countersOnly, dropped                               bool
}

type link struct {
	summary weak.Pointer[summary.Summary]
	rest    any
}

func keyOf(r reading, q query.Query) key {
	k := key{digest: r.Total.Digest, expected: r.Expected, departed: r.Departed, replaced: r.Replaced, status: r.Status, final: r.Final, own: r.own != nil, caveat: r.caveat, query: queryKey(q, r.Result)}
	summaries := r.Figures.Summaries
	if w := r.Window; w != nil {
		var waiting, backfilled string
		if r.backfilled != nil {
			backfilled = fmt.Sprintf("%#v", r.backfilled) // in order
		}
		if w.Debts != nil {
			waiting = fmt.Sprintf("%d %q", w.Debts.Count(), w.WaitingFor)
		}
		k.window = windowKey{w.FirstEpoch, w.Owed, w.Amended, w.Unsettled, waiting, backfilled, w.Epochs, w.MissingEpochs, w.Counted, w.Expected, w.MostExpected, w.WrittenOff, w.Partial, w.CountersOnly, w.Dropped}
	} else {
		summaries = summaries[1:] // the digest stands for the headline
	}
	for _, s := range summaries {
		k.seriesShards = link{weak.Make(s), k.seriesShards}
	}
	return k
}

func queryKey(q query.Query, r agent.Result) string {
	b := wire.AppendInt(make([]byte, 0, 128), q.Top)
	for _, flag := range []bool{q.RegionCounts, q.OfCounted, r.Regions != nil, q.ByRegion, q.ByNode, q.SortByTail, q.Live, q.Safe} {
		b = wire.AppendBool(b, flag)
	}
	sort := -1.0
	if q.Sort != nil {
		sort = *q.Sort
	}
	for _, numbers := range [][]float64{{q.MinCoverage, sort, q.TailQuantile()}, q.Quantiles, q.Limits} {
		b = wire.AppendInt(b, len(numbers))
		for _, v := range numbers {
			b = binary.BigEndian.AppendUint64(b, math.Float64bits(v))
		}
	}
	for _, texts := range [][]string{q.Metrics, q.By, {q.Matchers(), r.Doubt}, r.UnreachedSeeds, r.DepartedRegions} {
		b = wire.AppendInt(b, len(texts))
		for _, text := range texts {
			b = wire.AppendBytes(b, text)
		}
	}
	return string(b)
}
