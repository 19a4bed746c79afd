package summary

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/roll"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
)

// wide returns labels of about 2 KB, so that few series fill the ceiling on memory.
func wide(value string) Labels {
	l := Labels{pairOf("id", value)}
	for _, name := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
		l = l.With(Labels{pairOf(name, strings.Repeat(name, 250))})
	}
	return l
}

func (r *Readings) mustAdd(t testing.TB, b *Batch) {
	t.Helper()
	if err := r.Add(b); err != nil {
		t.Fatal(err)
	}
}

// addWide gives each of some counters so many series, with values that begin with a prefix.
func (r *Readings) addWide(t testing.TB, names []string, prefix string, series int) {
	counters := map[string]uint64{}
	for _, name := range names {
		counters[name] = 1
	}
	for i := range series {
		r.mustAdd(t, &Batch{Labels: wide(fmt.Sprint(prefix, i)), Counters: counters})
	}
}

func (r *Readings) periodOf(epoch int64) *Period {
	return Counted(r.Freeze(Origin{ID: ident.Of("fra", "n"), Epoch: epoch}), Expectation{Nodes: 1})
}

func (p *Period) counter(name string) *Metric {
	return p.slices[ShardOf(name, MetricShards)].figures.Metric(Counter, name)
}

func floodNames(n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint("flood_", i))
	}
	return names
}

const memoryWithSlack = exactMemory + 2*foldedMemory

func TestANodesReadingsFoldToTheCeilingOnMemory(t *testing.T) {
	var r Readings
	names := floodNames(40)
	r.addWide(t, []string{"small"}, "", 100)
	r.addWide(t, names, "", 2000)
	text := 0
	for _, each := range r.tallies {
		for _, c := range each.cells {
			text += c.labels.Size()
		}
	}
	if text > memoryWithSlack {
		t.Errorf("before the close the series have %d bytes of labels", text)
	}
	p := r.periodOf(1)
	for _, name := range names {
		if got := p.counter(name).Total().Int64(); got != 2000 {
			t.Errorf("%s is %d", name, got)
		}
	}
	if m := p.counter("small"); len(m.Series) != 100 || m.folds != nil {
		t.Errorf("a small metric beside the flood has %d series", len(m.Series))
	}
}

func TestAPeriodFoldsItsChangingMetricsToTheCeilingOnMemory(t *testing.T) {
	addSteadyAndChanging(t, 5000, 900)
}

// addSteadyAndChanging adds up epochs of one counter whose series stay, and three whose series change. Only those may fold.
func addSteadyAndChanging(t *testing.T, steady, changing int) {
	const epochs = 4
	names := floodNames(3)
	var sum *Period
	for epoch := range int64(epochs) {
		var r Readings
		r.addWide(t, []string{"steady"}, "", steady)
		r.addWide(t, names, fmt.Sprint(epoch, "-"), changing)
		part := r.periodOf(epoch)
		if sum != nil {
			var err error
			if part, err = AddPeriods(sum, part); err != nil {
				t.Fatal(err)
			}
		}
		if sum = part; sum.Held() > memoryWithSlack {
			known.Errorf(t, "%d epochs take %d bytes", epoch+1, sum.Held())
		}
	}
	sum, err := DecodePeriod(sum.Append(nil))
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		if got := sum.counter(name).Total().Int64(); got != int64(changing*epochs) {
			known.Errorf(t, "%s is %d", name, got)
		}
	}
	if got := sum.counter("steady").Total().Int64(); got != int64(steady*epochs) {
		known.Errorf(t, "steady is %d", got)
	}
	if m := sum.counter("steady"); len(m.Series) != steady || m.folds != nil {
		t.Errorf("the largest metric, whose series do not change, has %d of them left", len(m.Series))
	}
}

func TestARootAddsUpSharesWithLongLabelsAsTheyCome(t *testing.T) {
	const regions, series = 8, 5000
	adder := Adder{Epoch: 1, Into: ident.Fleet}
	var r Readings
	r.addWide(t, []string{"n"}, "", series)
	for region := range regions {
		id := ident.Of(fmt.Sprint("r", region), "n")
		if err := adder.Add(Share{roll.Of(roll.KeyOf(id, true)), r.Freeze(Origin{ID: id, Epoch: 1})}); err != nil {
			t.Fatal(err)
		}
		if held := len(adder.parts) * series * wide("0").Size(); held > 3*maxMetricLabels/2 {
			t.Fatalf("it holds %d bytes of labels", held)
		}
	}
	sum, err := adder.Sum()
	if err != nil {
		t.Fatal(err)
	}
	if m := sum.Metric(Counter, "n"); len(m.Series) != series || m.Total().Int64() != regions*series {
		t.Errorf("%d series sum to %v", len(m.Series), m.Total())
	}
}

// Each series shard has a root of its own, and a reader of all metrics decodes them all.
func TestTheSeriesShardsOfALiveAnswerShareTheCeilingOnMemory(t *testing.T) {
	known.Bug(t, "Several floods at once can take an agent past 400 MB", `the shards take \d+ bytes`, func(t *testing.T) {
		const shards = 4
		var parts [shards][]*Summary
		for _, name := range floodNames(shards) {
			var r Readings
			r.addWide(t, []string{name}, "", 10_000)
			for i, part := range r.Freeze(Origin{ID: ident.Of("fra", name), Epoch: 1}).Split(shards) {
				parts[i] = append(parts[i], part)
			}
		}
		held := 0
		for i := range parts {
			total, err := Merge(1, ident.Fleet, parts[i], Names{})
			if err != nil {
				known.Errorf(t, "%v", err)
			}
			held += total.held()
		}
		if held > memoryWithSlack {
			t.Errorf("the shards take %d bytes", held)
		}
	})
}

func TestAStoredRowOverTheCeilingOnMemoryIsReadWhole(t *testing.T) {
	storeAndRead(t, 5000)
}

// storeAndRead makes a row of three counters with so many series each, and wants them all in a window.
func storeAndRead(t *testing.T, series int) {
	stored := &Summary{Head: spanHead(1, 1)}
	for _, name := range floodNames(3) {
		var r Readings
		r.addWide(t, []string{name}, "", series)
		stored.Metrics = append(stored.Metrics, *r.periodOf(1).counter(name))
	}
	w := Blank(1, 1)
	w.slices[0] = stored
	read, err := JoinWindows(1, 1, w)
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range read.slices[0].Metrics {
		if len(m.Series) != series {
			t.Errorf("%s has %d series", m.Name, len(m.Series))
		}
		if got := m.Total().Int64(); got != int64(series) {
			known.Errorf(t, "%s is %d", m.Name, got)
		}
	}
}

// Each counter is within the ceilings on series and labels that be262857 had.
func TestACounterWithLongLabelsStaysExactWithinItsOwnCeilings(t *testing.T) {
	t.Run("beside changing ones", func(t *testing.T) {
		known.Bug(t, "A counter with long labels folds far below its ceiling on series", `whose series do not change, has \d+ of them left`, func(t *testing.T) {
			addSteadyAndChanging(t, 13_000, 2500)
		})
	})
	t.Run("on its way to a row", func(t *testing.T) {
		known.Bug(t, "A counter with long labels folds far below its ceiling on series", `flood_\d has \d+ series`, func(t *testing.T) {
			storeAndRead(t, 14_000)
		})
	})
}

// The sketch of 240 readings of full precision was left as it was, at 1,900 bytes, so that 17,000 of them passed MaxSize and folded.
func TestTheCeilingOnMemoryAdmitsFullCountersAndDistributionsTogether(t *testing.T) {
	testtool.Long(t)
	rng, values := rand.New(rand.NewPCG(1, 2)), make([]float64, 120)
	var parts []*Period
	for epoch := range int64(2) {
		var r Readings
		for i := range 250_000 {
			b := &Batch{Labels: Labels{pairOf("tenant", fmt.Sprintf("%08x-0000-4000-8000-%012x", uint32(i)*2654435761, i))}, Counters: map[string]uint64{"requests": 1}}
			if i < 20_000 {
				for j := range values {
					values[j] = rng.ExpFloat64()
				}
				b.Distributions = map[string][]float64{"latency": values}
			}
			r.mustAdd(t, b)
		}
		parts = append(parts, r.periodOf(epoch))
	}
	sum, err := AddPeriods(parts...)
	if err != nil {
		t.Fatal(err)
	}
	latency := sum.slices[ShardOf("latency", MetricShards)].figures.Metric(Distribution, "latency")
	if len(sum.counter("requests").Series) != 250_000 || len(latency.Series) != 20_000 {
		t.Errorf("%d counters and %d distributions are left", len(sum.counter("requests").Series), len(latency.Series))
	}
}

func TestMetricShardsThatAreEncodedApartKeepToTheSizeOfAPeriod(t *testing.T) {
	testtool.Long(t)
	const series = 12_000
	var shards EncodedShards
	rng, names := rand.New(rand.NewPCG(1, 2)), make([]string, MetricShards)
	for _, name := range floodNames(200) {
		names[ShardOf(name, MetricShards)] = name
	}
	for shard, name := range names {
		var r Readings
		for range series {
			value := ""
			for range 15 {
				value += fmt.Sprintf("%016x", rng.Uint64())
			}
			r.mustAdd(t, &Batch{Labels: Labels{pairOf("id", value)}, Counters: map[string]uint64{name: 1}})
		}
		if err := shards.Add(r.periodOf(1).InQuarter(2), shard); err != nil {
			t.Fatal(err)
		}
	}
	for _, hasQuarters := range []bool{true, false} {
		encoded := shards.Append(nil)
		p, err := Wanted{Quarters: true}.Period(encoded)
		if err != nil || len(encoded) > MaxPeriodSize+3*series*MetricShards*oneIf(hasQuarters) || len(encoded) < MaxPeriodSize/2 {
			t.Fatalf("it takes %d bytes: %v", len(encoded), err)
		}
		for _, name := range names {
			if m := p.counter(name); m.Total().Int64() != series || m.hasAmounts() != hasQuarters {
				t.Errorf("%s is %v, and has quarters: %v", name, m.Total(), m.hasAmounts())
			}
		}
		if err := shards.DropQuarters(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestManyBusyDistributionsArePrunedBeforeTheClose(t *testing.T) {
	testtool.Long(t)
	const series, rounds = 6000, 5
	var r Readings
	var last []float64
	rng, values, sum := rand.New(rand.NewPCG(1, 2)), make([]float64, 400), 0.0
	for range rounds {
		for i := range series {
			for j := range values {
				values[j] = float64(rng.IntN(1 << 20))
				sum += values[j]
			}
			if i == series-1 {
				last = append(last, values...)
			}
			r.mustAdd(t, &Batch{Labels: Labels{pairOf("id", fmt.Sprintf("%05d", i))}, Distributions: map[string][]float64{"latency": values}})
		}
		held := 0
		for _, c := range r.tallies[Key{Distribution, "latency"}].cells {
			held += c.collector.(*stream).loose()
		}
		if held != r.loose || held > 2*looseMemory {
			t.Fatalf("the streams take %d bytes, and %d are counted", held, r.loose)
		}
	}
	m := r.Freeze(Origin{Epoch: 1}).Metric(Distribution, "latency")
	if len(m.Series) != series || m.Count() != series*rounds*uint64(len(values)) || m.Sum() != sum {
		t.Fatalf("%d series have %d readings that sum to %v, and not %v", len(m.Series), m.Count(), m.Sum(), sum)
	}
	slices.Sort(last)
	for _, q := range []float64{0.5, 0.99} {
		got := m.Series[series-1].Quantile(q)
		rank, _ := slices.BinarySearch(last, got.Value)
		if off := float64(rank)/float64(len(last)) - q; max(off, -off) > got.RankError+1/float64(len(last)) || got.RankError > 0.005 {
			t.Errorf("the %v-quantile is off by %v, and states %v", q, off, got.RankError)
		}
	}
}
