package summary_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
)

func decode(tb testing.TB, b []byte) *summary.Summary {
	tb.Helper()
	s, err := summary.Decode(b)
	if err != nil {
		tb.Fatal(err)
	}
	return s
}

func unhex(tb testing.TB, text string) []byte {
	tb.Helper()
	b, err := hex.DecodeString(strings.Join(strings.Fields(text), ""))
	if err != nil {
		tb.Fatal(err)
	}
	return b
}

// Deployed nodes read these bytes: the format may grow, but not change.
func TestFormatIsStable(t *testing.T) {
	one := leaf(t, ident.Of("fra", "edge-17"), "edge-17", mainJob(41.7, 1290))
	two := leaf(t, ident.Of("fra", "edge-18"), "edge-18", mainJob(-8, 10))
	one.Fingerprint, two.Fingerprint = 0x2e9e62a69509cc41, 0xdd42a0a59fc6ad79 // the marks that e10c37fd makes
	both := tree{TB: t}.merge(one.Prefix.First().Prefix(ident.RegionDepth), []*summary.Summary{one, two})
	for s, want := range map[*summary.Summary]string{
		one: `c0bbc9ab01 412d2cd74cd1cf89aa79002271 00 2e9e62a69509cc41  02
			00 0a6c6174656e63795f6d73 a168 01 0f656467652d3137
			01 587265717565737473 8a0a`,
		both: `c0bbc9ab01 012d2cd74c 10 03 0be1034c34d079ba  02
			00 0a6c6174656e63795f6d73 1b 5b0e086ccccccccccd 02 9f01 00 e207 02 0f656467652d3137 0f656467652d3138 f001
			01 587265717565737473 940a`,
	} {
		if got := s.Append(nil); !bytes.Equal(got, unhex(t, want)) {
			t.Errorf("%d bytes: %x", len(got), got)
		}
	}
}

func TestLaterFieldsAreIgnored(t *testing.T) {
	for _, b := range samples(t) {
		if got := decode(t, slices.Concat(b, []byte{0x56, 0x78})).Append(nil); !bytes.Equal(got, b) {
			t.Errorf("%x became %x", b, got)
		}
	}
}

// samples returns encoded summaries that use every field.
func samples(tb testing.TB) (encoded [][]byte) {
	r := rand.New(rand.NewPCG(12, 0))
	var leaves []*summary.Summary
	for i := range 30 {
		b := mainJob(r.NormFloat64(), math.MaxInt64)
		b.Distributions = map[string][]float64{fmt.Sprint(i): {r.Float64(), 1e308}}
		leaves = append(leaves, leaf(tb, ident.ID{Node: r.Uint64()}, fmt.Sprint("n", i), b))
	}
	t := tree{TB: tb, established: leaves[29].Names}
	summary.SetBudgets(tb, 6, 40)
	var labelled []*summary.Summary
	for i := range 3 {
		batches := append(strays("s", 9), &summary.Batch{Lost: true, Incomplete: []summary.Key{{Kind: summary.Distribution, Name: "x"}}})
		for j := range 9 {
			l := labels(tb, "a", fmt.Sprint(j%2), "b", fmt.Sprint(i+j))
			batches = slices.Insert(batches, 0, count(l, "c", uint64(j)), gauge(l, "g", float64(j)/10), buckets(tb, l, 5, 1, 2, 3),
				&summary.Batch{Labels: labels(tb, fmt.Sprint("l", j), "v"), Distributions: map[string][]float64{"d": {0.1, 0.1, 0.25}}})
		}
		labelled = append(labelled, nodeAt(tb, i, epoch-int64(i/2), nil, batches...))
	}
	total := t.fleet(labelled[:2])
	earlier, err := summary.Merge(epoch-1, ident.Fleet, labelled[2:], summary.Names{})
	if err != nil {
		tb.Fatal(err)
	}
	window, err := summary.Over(earlier, total)
	if err != nil {
		tb.Fatal(err)
	}
	for _, s := range []*summary.Summary{
		labelled[0], labelled[0].Headline(summary.Names{}), total, window,
		summary.Idle(ident.ID{}, epoch), leaves[0], t.merge(region, leaves[:3]), t.merge(region, leaves[:29]), t.fleet(leaves),
	} {
		encoded = append(encoded, s.Append(nil))
	}
	return encoded
}

func TestTruncationIsRefused(t *testing.T) {
	for _, b := range samples(t) {
		for n := range b {
			if _, err := summary.Decode(b[:n]); !errors.Is(err, wire.ErrMalformed) {
				t.Fatalf("%d of %d bytes: %v", n, len(b), err)
			}
		}
	}
}

func TestDecodeDoesNotAlias(t *testing.T) {
	for _, want := range samples(t) {
		b := bytes.Clone(want)
		s := decode(t, b)
		if clear(b); !bytes.Equal(s.Append(nil), want) {
			t.Errorf("%v changed with its buffer", s.Head)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, b := range samples(f) {
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		s, err := summary.Decode(b)
		if err != nil {
			return
		}
		head, err := summary.DecodeHead(b)
		if head.Clocks = s.Clocks; err != nil || head != s.Head { // DecodeHead leaves them out.
			t.Fatalf("head is %+v, error %v; want %+v", head, err, s.Head)
		}
		encoded := s.Append(nil)
		if !bytes.Equal(decode(t, encoded).Append(nil), encoded) {
			t.Fatal("the encoding is not stable")
		}
		total, err := summary.Over(s)
		if s.Epochs == 0 {
			total, err = summary.Merge(s.Epoch, ident.Fleet, []*summary.Summary{s}, s.Names())
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range decode(t, total.Compact().Append(nil)).Metrics {
			selection := m.Query([]string{"a", "b"}, matchers(t, `b!="1"`), 0)
			for _, g := range append(selection.Groups, selection.Total) {
				if q := g.Quantile(0.5); q.Low > q.High || g.Total().Cmp(g.TotalAtMost()) > 0 {
					t.Fatalf("%s has the group %+v", m.Key, g)
				}
			}
			if m.Kind == summary.Histogram || m.Nodes == 0 {
				continue
			}
			for _, v := range []float64{m.Mean(), m.Min(), m.Max(), m.Quantile(0.5).Value} {
				if math.IsNaN(v) || math.IsInf(v, 0) || m.SumText() == "" {
					t.Fatalf("%s has the figure %v", m.Key, v)
				}
			}
		}
	})
}
