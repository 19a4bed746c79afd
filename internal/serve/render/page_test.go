package render

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math"
	"math/big"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/testtool"
)

func TestAPageIsTheJSONOfItsAnswer(t *testing.T) {
	const awkward = "\"age_seconds\":0}<\x00é"
	labels := map[string]string{awkward: strings.Repeat(awkward, maxChunk/10)}
	group := api.Spread{Labels: labels, Mean: math.NaN(), Quantiles: []api.Quantile{{Value: math.NaN(), Low: math.Inf(-1), High: 3}}}
	spreads := map[string]api.Spread{awkward: {Nodes: 1, Groups: []api.Spread{group, group}, Other: &group}, "plain": {Groups: []api.Spread{}}}
	metrics := api.Metrics{
		Gauges: spreads, Distributions: spreads, Histograms: spreads, Dropped: &api.Dropped{More: true},
		Counters: map[string]api.Counter{"c": {Count: 2, Sum: big.NewInt(3), Groups: []api.Counter{{Labels: labels, Sum: big.NewInt(1)}}}},
	}
	empty := api.Metrics{Gauges: map[string]api.Spread{}, Counters: map[string]api.Counter{}}
	for _, a := range []api.Answer{
		{Reason: awkward}, {Metrics: empty, Own: &empty},
		{Metrics: metrics, Own: &metrics, Window: &api.Window{}, Regions: []api.RegionAnswer{{Metrics: metrics}, {Metrics: empty}}},
	} {
		a.AgeSeconds = 1.5
		page, text := newPage(encode(a), agent.Answer{Age: 1500 * time.Millisecond}), new(bytes.Buffer)
		_, err := page.WriteTo(text)
		testtool.Must(t, err)
		var got, want any
		testtool.Must(t, errors.Join(json.Unmarshal(text.Bytes(), &got), json.Unmarshal(must(json.Marshal(a)), &want)))
		if !reflect.DeepEqual(got, want) || page.Len() != text.Len() {
			t.Errorf("a page of %d bytes is %.500s", page.Len(), text)
		}
	}
}

func TestALaneSharesTextsAndBoundsThoseHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx := newLane(100), context.Background()
		free, err := l.reserve(ctx, 60)
		testtool.Must(t, err)
		l.keep(key{}, &text{lease: lease{free: free}})
		held := l.kept(key{})
		if _, err := l.reserve(ctx, 60); !errors.Is(err, query.ErrBusy) {
			t.Fatalf("while a reader holds the memory: %v", err)
		}
		held.Release()
		free, err = l.reserve(ctx, 60)
		testtool.Must(t, err)
		l.keep(key{}, &text{lease: lease{free: free}, beforeAge: make([]byte, idleBytes+1)})
		time.Sleep(keepFor + 1)
		if l.kept(key{}) != nil || !l.memory.TryAcquire(100) {
			t.Error("a text that nobody holds is kept for good")
		}
	})
}
