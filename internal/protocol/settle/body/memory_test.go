package body_test

import (
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
	"peerstat/internal/testtool"
)

func uuid(of ...any) string {
	h := fmt.Sprintf("%x", md5.Sum(fmt.Append(nil, of...)))
	return h[:8] + "-" + h[8:12] + "-" + h[12:16] + "-" + h[16:20] + "-" + h[20:]
}

// load yields what a node takes in one minute.
type load func(minute int, add func(*summary.Batch))

func labelled(value string) summary.Labels {
	return must(summary.NewLabels(map[string]string{"t": value}))
}

// counters is a load of so many counters, which each get the same values of one label.
func counters(prefix string, metrics, values int, value func(minute, i int) string) load {
	names := map[string]uint64{}
	for m := range metrics {
		names[fmt.Sprint(prefix, m)] = 1
	}
	return func(minute int, add func(*summary.Batch)) {
		for i := range values {
			add(&summary.Batch{Labels: labelled(value(minute, i)), Counters: names})
		}
	}
}

func steadyUUID(_, i int) string       { return uuid(i) }
func newUUID(minute, i int) string     { return uuid(minute, "-", i) }
func newNumber(minute, i int) string   { return fmt.Sprint(minute, "-", i) }
func newLongText(minute, i int) string { return fmt.Sprintf("%s%0220d", uuid(minute, "-", i), i) }

func distributions(series, readings int) load {
	return func(minute int, add func(*summary.Batch)) {
		rng := rand.New(rand.NewPCG(1, uint64(minute)))
		for i := range series {
			values := make([]float64, readings)
			for j := range values {
				values[j] = rng.ExpFloat64()
			}
			add(&summary.Batch{Labels: labelled(uuid(i)), Distributions: map[string][]float64{"latency": values}})
		}
	}
}

func newNames(names int) load {
	return func(minute int, add func(*summary.Batch)) {
		for i := range names {
			add(&summary.Batch{Counters: map[string]uint64{fmt.Sprint("job_", minute, "_", i): 1}})
		}
	}
}

// minutesOf returns a process's rows of the first minutes of an hour.
func minutesOf(minutes int, loads ...load) (rows []settle.Row) {
	for i := range minutes {
		r := summary.Readings{Unlimited: true}
		for _, l := range loads {
			l(i, func(b *summary.Batch) { must(0, r.Add(b)) })
		}
		p := settle.Period{Start: minute.In(settle.Hour).Start + int64(i)*60, Span: settle.Minute}
		leaf := r.Freeze(summary.Origin{ID: ident.Of("fra", "n"), Name: "n", Epoch: p.Start / 10})
		rows = append(rows, settle.Row{Key: settle.Key{Period: p}, Body: body.Counted(leaf, body.Place{Region: "fra", Expected: 1}).Bytes()})
	}
	return rows
}

// peakOf returns the most memory that was in use at any collection during some work, beyond what was before it.
func peakOf(work func()) int {
	defer debug.SetGCPercent(debug.SetGCPercent(20))
	live := func() int {
		s := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(s)
		return int(s[0].Value.Uint64())
	}
	runtime.GC()
	runtime.GC()
	before, done, peak := live(), make(chan struct{}), 0
	go func() { defer close(done); work() }()
	for {
		select {
		case <-done:
			return peak
		case <-time.After(time.Millisecond):
			peak = max(peak, live()-before)
		}
	}
}

// To hold all of these names takes over 200 MB, and an hour may have four times as many.
func TestRowsOfVeryManyNamesAreAddedUpByMetricShard(t *testing.T) {
	testtool.Long(t)
	const minutes, names, series = 2, 150_000, 50
	rows := minutesOf(minutes, newNames(names), counters("c", 1, series, steadyUUID))
	hour := settle.Row{Key: settle.Key{Period: rows[0].In(settle.Hour)}}
	var shards [settle.MetricShards][]byte
	peak := peakOf(func() {
		hour.Body = must(figures.Join(rows))
		hour.Body = must(figures.Add([]settle.Row{hour}))
		shards = must(figures.Split(hour.Body))
	})
	if peak > 120<<20 {
		t.Errorf("it took %d bytes", peak)
	}
	first, last := figures.Epochs.OfMinutes(hour.Start/60, 60)
	var read body.ShardRows
	for i, encoded := range shards {
		hour.Body = encoded
		read[i] = must(body.Read(hour, first, last))
	}
	w, proof := read.Window(first, last, summary.MetricShardsOf(nil))
	metrics, total := 0, int64(0)
	for _, s := range w.Summaries(ident.Fleet) {
		for _, m := range s.Metrics {
			metrics, total = metrics+1, total+m.Total().Int64()
			if m.Name == "c0" && (len(m.Series) != series || m.Whole() != 1) {
				t.Errorf("a steady counter has %d series, and is whole on %d nodes", len(m.Series), m.Whole())
			}
		}
	}
	if metrics != minutes*names+1 || total != minutes*(names+series) || w.NodeEpochs != minutes || !proof.Matched {
		t.Errorf("%d metrics sum to %d in %d node-epochs: %+v", metrics, total, w.NodeEpochs, proof)
	}
}

// BenchmarkARollUpAtTheCeilings adds up a process's minutes, and reports the memory that this takes beside the rows.
func BenchmarkARollUpAtTheCeilings(b *testing.B) {
	for _, c := range []struct {
		name    string
		minutes int
		load    load
	}{
		{"changing", 10, counters("c", 40, 9000, newNumber)},
		{"steady", 10, counters("c", 1, 249_000, steadyUUID)},
		{"short", 10, counters("c", 4, 140_000, func(_, i int) string { return fmt.Sprint(i) })},
		{"uuids", 10, counters("c", 2, 200_000, newUUID)},
		{"long", 10, counters("c", 40, 4000, newLongText)},
		{"distributions", 10, distributions(19_800, 60)},
		{"names", 40, newNames(30_000)},
	} {
		b.Run(c.name, func(b *testing.B) {
			rows := minutesOf(c.minutes, c.load)
			b.Run("time", func(b *testing.B) {
				for b.Loop() {
					b.ReportMetric(float64(len(must(figures.Join(rows))))/1e6, "result-MB")
				}
			})
			b.Run("memory", func(b *testing.B) {
				for b.Loop() {
					b.ReportMetric(float64(peakOf(func() { must(figures.Join(rows)) }))/1e6, "peak-MB")
				}
			})
		})
	}
}
