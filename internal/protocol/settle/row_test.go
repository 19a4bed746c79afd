package settle

import (
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
)

func TestEveryKeyOnTheWayUpSurvivesEncoding(t *testing.T) {
	key := Key{Source: Source{ID: ident.Of("fra", "a"), Boot: 7}, Period: Period{Start: 1_800_000_060, Span: Minute}}
	for range History + 1 {
		for _, k := range []Key{key, {key.Source, key.In(Day), 0}, DatedKey(key.Source, key.Period, Period{Start: key.End()}), DatedKey(key.Source, key.Period, Period{Start: key.Start + 86400})} {
			r := wire.NewReader(k.Append(nil))
			if got := ReadKey(r); got != k || r.Err() != nil || r.Len() != 0 {
				t.Errorf("%+v came back as %+v, %v", k, got, r.Err())
			}
		}
		key.Source = Source(key.Shard())
	}
	if key.Source != Source(TopShard(0)) {
		t.Errorf("the tree ends at %+v", key.Source)
	}
}
