package summary_test

import (
	"crypto/sha512"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"peerstat/internal/figures/summary"
)

func manyNames(prefix string, n int) *summary.Batch {
	b := &summary.Batch{Counters: map[string]uint64{}}
	for i := range n {
		b.Counters[fmt.Sprint(prefix, i)] = 1
	}
	return b
}

func decoded(t *testing.T, encoded []byte) *summary.Period {
	t.Helper()
	p, err := summary.DecodePeriod(encoded)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestAPeriodOfManyNamesAndEpochsTakesLittleMemoryAndDecodes(t *testing.T) {
	const names, last = 4900, epoch + 1799
	ends := []*summary.Period{
		summary.Uncounted(nodeAt(t, 0, epoch, nil, manyNames("m", names))), summary.Uncounted(nodeAt(t, 0, last, nil, manyNames("m", names))),
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	sum := addPeriods(t, ends...)
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 50<<20 {
		t.Errorf("the sum took %d bytes", after.TotalAlloc-before.TotalAlloc)
	}
	if !sum.IsCoarse() {
		t.Error("be262857 could not decode the sum")
	}
	for _, p := range []*summary.Period{sum, decoded(t, sum.AppendUnfitted(nil))} {
		if m := metricOf(t, settle(t, epoch, last, decoded(t, p.Append(nil)), nil), summary.Counter, "m4899"); m.Sum() != 2 {
			t.Errorf("the last name has %v of 2", m.Sum())
		}
	}
}

func TestLabelsThatManyMetricsShareAreKeptExactlyInOneEpochsPeriod(t *testing.T) {
	const series, metrics = 1000, 40
	var writes []*summary.Batch
	for i := range series {
		b := manyNames("m", metrics)
		b.Labels, writes = labels(t, "url", fmt.Sprintf("%x", sha512.Sum512(fmt.Append(nil, i)))), append(writes, b)
	}
	leaf := nodeAt(t, 0, epoch, nil, writes...)
	encoded := summary.Uncounted(leaf).Append(nil)
	if alone := len(leaf.Append(nil)); len(encoded) > alone*5/4 {
		t.Errorf("the period has %d bytes, and its summary %d", len(encoded), alone)
	}
	if m := metricOf(t, settle(t, epoch, epoch, decoded(t, encoded), nil), summary.Counter, "m7"); len(m.Series) != series {
		t.Errorf("%d of %d series are left", len(m.Series), series)
	}
}

// Each node reports a metric in some epochs. However their periods are added, the window has the counts of the worst and the best epoch.
func TestReportersAddUpEpochByEpoch(t *testing.T) {
	const nodes, epochs = 4, 9
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var parts []*summary.Period
		fewest, most, share := nodes, 0, random.Float64()
		for e := range int64(epochs) {
			reporters := 0
			for node := range nodes {
				name := "other"
				if random.Float64() < share || e+int64(node) == 0 {
					name, reporters = "m", reporters+1
				}
				parts = append(parts, summary.Counted(nodeAt(t, node, epoch+e, nil, count(summary.Labels{}, name, 1)), four))
			}
			fewest, most = min(fewest, reporters), max(most, reporters)
		}
		for len(parts) > 1 {
			random.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
			n := min(2+random.IntN(3), len(parts))
			parts = append(parts[n:], addPeriods(t, parts[:n]...))
		}
		if m := metricOf(t, settle(t, epoch, epoch+epochs-1, parts[0], nil), summary.Counter, "m"); m.Whole() != fewest || m.Nodes != most {
			t.Fatalf("seed %d: from %d to %d nodes reported, and the window says from %d to %d", seed, fewest, most, m.Whole(), m.Nodes)
		}
	}
}

func TestDatedNamesAreRefusedWholeAndOnlyIfNew(t *testing.T) {
	var names summary.DatedNames
	roster := new(summary.Roster)
	nodeAt(t, 0, epoch, roster, manyNames("established", 1))
	admit := func(batches ...*summary.Batch) error { return names.Admit(roster, batches) }
	if err := admit(manyNames("m", summary.Counter.DatedLimit()-1)); err != nil {
		t.Fatal(err)
	}
	if err := admit(manyNames("two", 2)); !errors.Is(err, summary.ErrLimit) {
		t.Errorf("one name too many gives %v", err)
	}
	if err := admit(manyNames("last", 1), manyNames("m", 10), manyNames("established", 1)); err != nil {
		t.Errorf("a refusal has taken room, or old names do: %v", err)
	}
}
