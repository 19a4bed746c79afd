package growth

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"peerstat/internal/agent/local/localtest"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

// Workers answer one port at random. Only before the first few falls can a jump between them pass for growth.
func TestSharedPortsSoonGiveNoFigureAboveTheTruth(t *testing.T) {
	for seed := range uint64(200) {
		rng, table := rand.New(rand.NewPCG(seed, 1)), NewTable(1<<20)
		workers := make([]float64, 2+rng.IntN(6))
		for i := range workers {
			workers[i] = float64(rng.IntN(1e6))
		}
		for i := range 2000 {
			grown := 0.0
			for w := range workers {
				n := float64(rng.IntN(10))
				workers[w], grown = workers[w]+n, grown+n
			}
			now := time.Hour + time.Duration(i)*time.Second
			step := table.Advance(Point{ID: 1, Total: Total{Value: workers[rng.IntN(len(workers))]}, At: now}, now)
			if i > 30 && (step.Value > grown || step.Verdict != Doubted) {
				t.Fatalf("seed %d, point %d: %+v for a growth of %v", seed, i, step, grown)
			}
		}
	}
}

func TestTwoWorkersWithLikeTotalsStayInDoubtAfterTheFirstFall(t *testing.T) {
	for seed := range uint64(100) {
		rng, table := rand.New(rand.NewPCG(seed, 1)), NewTable(1<<20)
		workers, fallen, last := [2]float64{100_000, 100_700}, false, 0.0
		for i := range 300 {
			workers[0], workers[1] = workers[0]+float64(rng.IntN(10)), workers[1]+float64(rng.IntN(10))
			now, value := time.Hour+time.Duration(i)*time.Second, workers[rng.IntN(2)]
			fallen, last = fallen || value < last, value
			if step := table.Advance(Point{ID: 1, Total: Total{Value: value}, At: now}, now); fallen && (step.Verdict != Doubted || step.Value > 0) {
				t.Fatalf("seed %d, point %d: %+v", seed, i, step)
			}
		}
	}
}

func TestAForgottenSeriesDoesNotPassForNew(t *testing.T) {
	const since = time.Hour
	table := NewTable(100 * seriesSize)
	report := func(now, start time.Duration) (counted float64) {
		for id := range uint64(300) {
			counted += table.Advance(Point{ID: Mix(id, 0), Total: Total{Value: 5}, Start: start, At: now, Birth: Birth{Appeared, now - time.Second}}, now).Value
		}
		return counted
	}
	first, again := report(since+time.Minute, since), report(since+2*time.Minute, since)
	if first != 1500 || again != 0 || !table.Full() || len(table.series) > 100 {
		t.Errorf("counted %v and then %v, with %d series", first, again, len(table.series))
	}
	table.Sweep(3 * since)
	if table.size != 0 || report(3*since, since) != 0 {
		t.Errorf("swept series count again")
	}
	table.Sweep(5 * since)
	if report(5*since, 4*since) < 500 {
		t.Errorf("series that started anew do not count")
	}
}

func TestScalesFlag(t *testing.T) {
	var s Scales
	if err := s.Set("a=1000, b.c=1e-3"); err != nil || s.String() != "a=1000,b.c=0.001" {
		t.Errorf("got %v, %v", s, err)
	}
	for _, bad := range []string{"a", "=1", "a=0", "a=-1", "a=NaN", "a=Inf", "a=1,000"} {
		if s.Set(bad) == nil {
			t.Errorf("%s is taken", bad)
		}
	}
}

// Each of a machine's cores spends an uneven share of each epoch in each mode.
func TestFractionsAddUpInEachSeriesAndInTheTotal(t *testing.T) {
	rng, rounder, sink := rand.New(rand.NewPCG(1, 1)), NewRounder(nil), localtest.NewSink()
	truth, counted := map[string]float64{}, map[string]float64{}
	var behind float64
	for epoch := range 500 {
		write := NewWrite(sink, rounder)
		for i := range 64 {
			labels, _ := summary.NewLabels(map[string]string{"series": strconv.Itoa(i % 32)})
			grown := math.Round(rng.Float64()*float64(i*i)) / 1000
			key := summary.Key{Kind: summary.Counter, Name: "seconds"}
			write.Metric(key).Add(&summary.Ref{Key: key, Labels: labels}, Total{Value: grown})
			truth[labels.String()] += grown
			behind += grown
		}
		_, err := write.Record()
		testtool.Must(t, err)
		for _, s := range sink.CloseEpoch().Metrics[0].Series {
			counted[s.Labels.String()] += s.Sum()
			behind -= s.Sum()
		}
		if behind < -dust || behind >= 1 {
			t.Fatalf("after epoch %d the total is behind by %v", epoch, behind)
		}
		for labels, want := range truth {
			if math.Abs(counted[labels]-want) > 1 {
				t.Fatalf("after epoch %d %s has %v of %v", epoch, labels, counted[labels], want)
			}
		}
	}
}

func TestFractionsAddUpAcrossWritesAndIdleSeries(t *testing.T) {
	for name, c := range map[string]struct {
		writes int
		series func(epoch, write int) int
	}{
		"each series has its own write": {40, func(_, write int) int { return write }},
		"other series grow each time":   {2, func(epoch, write int) int { return (2*epoch + write) % 200 }},
		"no series grows twice":         {600, func(epoch, write int) int { return 600*epoch + write }},
	} {
		rounder, sink := NewRounder(nil), localtest.NewSink()
		owed, behind := map[string]float64{}, 0.0
		for epoch := range 120 {
			for i := range c.writes {
				write := NewWrite(sink, rounder)
				labels, _ := summary.NewLabels(map[string]string{"series": strconv.Itoa(c.series(epoch, i))})
				key := summary.Key{Kind: summary.Counter, Name: "seconds"}
				write.Metric(key).Add(&summary.Ref{Key: key, Labels: labels}, Total{Value: 0.45})
				_, err := write.Record()
				testtool.Must(t, err)
				owed[labels.String()] += 0.45
				behind += 0.45
			}
			for _, s := range sink.CloseEpoch().Metrics[0].Series {
				owed[s.Labels.String()] -= s.Sum()
				behind -= s.Sum()
				if math.Abs(owed[s.Labels.String()]) > 1 {
					t.Fatalf("%s: after epoch %d %s is owed %v", name, epoch, s.Labels, owed[s.Labels.String()])
				}
			}
			if behind < -2*dust || behind >= 1 {
				t.Fatalf("%s: after epoch %d the total is behind by %v", name, epoch, behind)
			}
		}
	}
}

func TestTheFractionsOfManySeriesAreCarriedOrFlagged(t *testing.T) {
	const series = maxCarried * 3 / 5
	rounder, sink, key := NewRounder(nil), localtest.NewSink(), summary.Key{Kind: summary.Counter, Name: "seconds"}
	grow := func(first, times int) summary.Metric {
		for range times {
			write := NewWrite(sink, rounder)
			for i := range series {
				labels, _ := summary.NewLabels(map[string]string{"series": strconv.Itoa(first + i)})
				write.Metric(key).Add(&summary.Ref{Key: key, Labels: labels}, Total{Value: 0.5})
			}
			_, err := write.Record()
			testtool.Must(t, err)
		}
		return sink.CloseEpoch().Metrics[0]
	}
	m := grow(0, 6)
	for _, s := range m.Series {
		if math.Abs(s.Sum()-3) > 1 || m.Incomplete > 0 {
			t.Fatalf("%s has %v, want 3, and incomplete is %d", s.Labels, s.Sum(), m.Incomplete)
		}
	}
	if grow(series, 1).Incomplete == 0 {
		t.Error("fractions were forgotten with no flag")
	}
}
