package summary_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
)

// twoViews settles an epoch of which one node's writes are only in the processes' view, and another's only in the answer.
func twoViews(t *testing.T, own, live []*summary.Batch) *summary.Window {
	total, err := summary.Merge(epoch, ident.Fleet, []*summary.Summary{nodeAt(t, 1, epoch, nil, live...)}, summary.Names{})
	if err != nil {
		t.Fatal(err)
	}
	return settle(t, epoch, epoch, summary.Counted(nodeAt(t, 0, epoch, nil, own...), four), summary.Answered(total, four))
}

func TestEachSeriesComesFromTheViewThatHasMoreOfIt(t *testing.T) {
	writes := func(shop string, n int) *summary.Batch {
		b := count(labels(t, "shop", shop), "sales", uint64(n))
		b.Distributions = map[string][]float64{"ms": make([]float64, n)}
		return b
	}
	few, many := []*summary.Batch{writes("z", 2), writes("a", 1), writes("b", 5)}, []*summary.Batch{writes("b", 3), writes("c", 100)}
	for _, w := range []*summary.Window{twoViews(t, few, many), twoViews(t, many, few)} {
		sales, ms := metricOf(t, w, summary.Counter, "sales"), metricOf(t, w, summary.Distribution, "ms")
		if sales.Sum() != 108 || ms.Count() != 108 || len(sales.Series) != 4 || len(ms.Series) != 4 {
			t.Errorf("there are %v sales in %d series, and %d readings in %d", sales.Sum(), len(sales.Series), ms.Count(), len(ms.Series))
		}
	}
}

func TestASetHasTheMembersOfBothViews(t *testing.T) {
	members := func(m ...string) []*summary.Batch { return []*summary.Batch{{Sets: map[string][]string{"users": m}}} }
	w := twoViews(t, members("a", "b"), members("b", "c", "c", "c"))
	if got := metricOf(t, w, summary.Set, "users").Distinct(); got.Value != 3 {
		t.Errorf("the set has %+v", got)
	}
}

func TestAFoldedMetricComesFromOneView(t *testing.T) {
	summary.SetSeriesLimit(t, summary.Distribution, 4000)
	const routes = 6000
	var all []*summary.Batch
	for route := range routes {
		all = append(all, &summary.Batch{Labels: labels(t, "route", fmt.Sprint(route)), Distributions: map[string][]float64{"ms": {1}}, BestEffort: true})
	}
	some := all[routes/2:]
	for _, w := range []*summary.Window{twoViews(t, all, some), twoViews(t, some, all)} {
		if m := metricOf(t, w, summary.Distribution, "ms"); m.Count() != routes || len(m.Series) >= routes {
			t.Errorf("there are %d readings in %d series", m.Count(), len(m.Series))
		}
	}
}

// Each view gives up the labels that a reader does not need, or does not: replicas of e10c37fd leave them where no series would merge.
func TestNoReadingCountsTwiceHoweverTheViewsAreCoarsened(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		var views [2][]*summary.Window
		var all uint64
		for e := int64(epoch); e < epoch+2; e++ {
			var batches [2][]*summary.Batch
			for range 1 + r.IntN(3) {
				n := 1 + r.Uint64N(1000)
				b, lacking := count(labels(t, "code", fmt.Sprint(r.IntN(2)), "route", fmt.Sprint(r.IntN(2))), "requests", n), r.IntN(8)
				for i := range batches {
					if i != lacking {
						batches[i] = append(batches[i], b)
					}
				}
				all += n
			}
			for i := range views {
				w := settle(t, e, e, summary.Counted(nodeAt(t, 0, e, nil, batches[i]...), four), nil)
				if r.IntN(2) == 0 {
					w = w.Coarsen([]string{"route"})
				}
				views[i] = append(views[i], w)
			}
		}
		w, err := summary.Larger(join(t, epoch, epoch+1, views[0]...), join(t, epoch, epoch+1, views[1]...))
		if got := metricOf(t, kept(t, w, err), summary.Counter, "requests").Sum(); got > float64(all) {
			t.Fatalf("there are %v requests of %d", got, all)
		}
	}
}
