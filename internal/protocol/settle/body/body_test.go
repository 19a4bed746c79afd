package body_test

import (
	stdErrors "errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// Three nodes count requests in each of a minute's six epochs. The first also counts errors, which have labels.
const (
	nodes = 3
	start = 1_800_000_000 // on an hour
	first = start / 10
)

var (
	figures = body.Figures{Epochs: clock.Epochs{Length: 10 * time.Second}}
	minute  = settle.Period{Start: start, Span: settle.Minute}
	names   = []string{"requests", "errors"}
	errors  = summary.ShardOf("errors", settle.MetricShards)
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func leaf(node int, epoch int64) *summary.Summary {
	var r summary.Readings
	batches := []*summary.Batch{{Counters: map[string]uint64{"requests": 1}}}
	if node == 0 {
		batches = append(batches, &summary.Batch{Labels: must(summary.NewLabels(map[string]string{"code": "500"})), Counters: map[string]uint64{"errors": 1}})
	}
	must(0, r.Add(batches...))
	name := fmt.Sprint("n", node)
	return r.Freeze(summary.Origin{ID: ident.Of("fra", name), Name: name, Epoch: epoch})
}

func ownRow(node int, p settle.Period) settle.Row {
	var parts []*body.Body
	for epoch := p.Start / 10; epoch < p.End()/10; epoch++ {
		parts = append(parts, body.Counted(leaf(node, epoch), body.Place{Region: "fra", Expected: nodes, ExpectedHere: nodes}))
	}
	return settle.Row{Key: settle.Key{Period: p}, Body: must(body.Sum(parts...)).Bytes()}
}

// historyShards are the history's, by metric shard.
type historyShards [settle.MetricShards][]settle.Row

// addTree cuts each process's row into metric shards by itself, as if each were alone in its block, and adds up those that arrive.
func (s *historyShards) addTree(rows []settle.Row, arrives func(metricShard int) bool) {
	var parts historyShards
	for _, row := range rows {
		for i, part := range must(figures.Split(row.Body)) {
			if part != nil && arrives(i) {
				parts[i] = append(parts[i], settle.Row{Key: settle.Key{Source: settle.Source{Level: settle.Region}, Period: row.Period}, Body: part})
			}
		}
	}
	for i, rows := range parts {
		if rows != nil {
			s[i] = append(s[i], settle.Row{Key: settle.Key{Source: settle.Source{Level: settle.Fleet}, Period: rows[0].Period}, Body: must(figures.Add(rows))})
		}
	}
}

// addLive adds the answers of a side that has some nodes, with two series shards.
func (s *historyShards) addLive(side []int, arrives func(lane engine.Lane) bool) {
	for epoch := int64(first); epoch < first+6; epoch++ {
		var leaves []*summary.Summary
		for _, node := range side {
			leaves = append(leaves, leaf(node, epoch))
		}
		total := must(summary.Merge(epoch, ident.Fleet, leaves, summary.Names{}))
		headline := total.Headline(summary.Names{})
		headline.SeriesShards = 2
		for lane, sum := range map[engine.Lane]*summary.Summary{engine.Headline: headline, engine.SeriesShard(0, 2): total.SeriesShard(0, 2), engine.SeriesShard(1, 2): total.SeriesShard(1, 2)} {
			for i, part := range must(figures.Split(body.Live(sum, summary.Expectation{Nodes: nodes}).Bytes())) {
				if part != nil && arrives(lane) {
					source := settle.Source{Level: settle.Live, Boot: uint32(lane), MetricShard: uint8(i)}
					s[i] = append(s[i], settle.Row{Key: settle.Key{Source: source, Period: settle.EpochOf(figures.Epochs, epoch)}, Body: part})
				}
			}
		}
	}
}

// read returns the window of a period, its requests and its errors.
func (s *historyShards) read(p settle.Period) (w *summary.Window, sums [2]int64) {
	var got body.ShardRows
	from, to := p.Start/10, p.End()/10-1
	for i, rows := range s {
		if rows != nil {
			row := settle.Row{Key: settle.Key{Source: settle.Source{Level: settle.History}, Period: p}, Body: must(figures.Best(rows, names))}
			row.Body = must(figures.Over([]settle.Row{row}, names))
			got[i] = must(body.Read(row, from, to))
		}
	}
	w, _ = got.Window(from, to, summary.MetricShardsOf(names))
	for _, part := range w.Summaries(ident.Fleet) {
		for _, m := range part.Metrics {
			sums[slices.Index(names, m.Name)] += m.Total().Int64()
		}
	}
	return w, sums
}

func TestAWindowOwesWhateverAnyMetricShardLacks(t *testing.T) {
	all, notErrors := func(int) bool { return true }, func(metricShard int) bool { return metricShard != errors }
	lanes, headline := func(engine.Lane) bool { return true }, func(lane engine.Lane) bool { return lane == engine.Headline }
	own := []settle.Row{ownRow(0, minute), ownRow(1, minute), ownRow(2, minute)}
	for name, c := range map[string]struct {
		fill    func(*historyShards)
		sums    [2]int64
		owed    int64
		partial bool
	}{
		"the tree alone":           {func(s *historyShards) { s.addTree(own, all) }, [2]int64{18, 6}, 0, false},
		"live answers alone":       {func(s *historyShards) { s.addLive([]int{0, 1, 2}, lanes) }, [2]int64{18, 6}, 0, false},
		"both":                     {func(s *historyShards) { s.addTree(own, all); s.addLive([]int{0, 1, 2}, lanes) }, [2]int64{18, 6}, 0, false},
		"both sides of a cut":      {func(s *historyShards) { s.addLive([]int{0}, lanes); s.addLive([]int{1, 2}, lanes) }, [2]int64{12, 6}, 6, true},
		"healed":                   {func(s *historyShards) { s.addTree(own, all); s.addLive([]int{1, 2}, lanes) }, [2]int64{18, 6}, 0, false},
		"a node is away":           {func(s *historyShards) { s.addTree(own[1:], all) }, [2]int64{12, 0}, 6, true},
		"a metric shard is behind": {func(s *historyShards) { s.addTree(own, notErrors); s.addLive([]int{1, 2}, lanes) }, [2]int64{18, 0}, 6, true},
		"no series shard has come": {func(s *historyShards) { s.addLive([]int{0, 1, 2}, headline) }, [2]int64{18, 0}, 18, true},
		"the tree makes it up":     {func(s *historyShards) { s.addTree(own, all); s.addLive([]int{0, 1, 2}, headline) }, [2]int64{18, 6}, 0, false},
	} {
		var s historyShards
		c.fill(&s)
		if w, sums := s.read(minute); sums != c.sums || w.Owed != c.owed || (w.Partial > 0) != c.partial {
			t.Errorf("%s: %v in %+v", name, sums, w.Census)
		}
	}
}

// In the first minute the tree's errors have come ahead of their node's metric shard 0, and the answers are whole. In the second they are behind it.
func TestAMetricShardThatIsAheadInOneMinutePaysNoDebtOfAnother(t *testing.T) {
	next := settle.Period{Start: minute.End(), Span: settle.Minute}
	var ahead, behind historyShards
	ahead.addTree([]settle.Row{ownRow(0, minute)}, func(metricShard int) bool { return metricShard == errors })
	ahead.addLive([]int{0, 1, 2}, func(engine.Lane) bool { return true })
	behind.addTree([]settle.Row{ownRow(0, next), ownRow(1, next), ownRow(2, next)}, func(metricShard int) bool { return metricShard != errors })
	var got body.ShardRows
	for i := range got {
		var rows []settle.Row
		for p, s := range map[settle.Period]historyShards{minute: ahead, next: behind} {
			if s[i] != nil {
				rows = append(rows, settle.Row{Key: settle.Key{Source: settle.Source{Level: settle.History}, Period: p}, Body: must(figures.Best(s[i], names))})
			}
		}
		if rows != nil {
			got[i] = must(body.Read(settle.Row{Body: must(figures.Over(rows, names))}, first, first+11))
		}
	}
	if w, proof := got.Window(first, first+11, summary.MetricShardsOf(names)); proof.Matched && proof.Lacks == 0 || w.Owed == 0 {
		t.Errorf("half of the errors are missing from %+v", w.Census)
	}
}

func TestARowThatDoesNotFitIsOwedAndSpoilsNoOther(t *testing.T) {
	misdated := ownRow(2, settle.Period{Start: 2 * start, Span: settle.Minute})
	key := settle.Key{Source: settle.Source{ID: ident.Of("fra", "n2")}, Period: minute}
	for _, bad := range [][]byte{misdated.Body, []byte("junk")} {
		rows := []settle.Row{ownRow(0, minute), ownRow(1, minute), {Key: key, Body: bad}}
		_, err := figures.Add(rows)
		if malformed, ok := stdErrors.AsType[*settle.MalformedError](err); !ok || malformed.Key != key {
			t.Fatalf("the sum gives %v", err)
		}
		rows[2].Body = figures.Owing(key)
		var s historyShards
		s.addTree([]settle.Row{{Key: settle.Key{Period: minute}, Body: must(figures.Add(rows))}}, func(int) bool { return true })
		s[0] = append(s[0], settle.Row{Key: settle.Key{Source: settle.Source{Level: settle.Live}, Period: settle.EpochOf(figures.Epochs, first)}, Body: bad})
		// No row counts the node's six epochs, and the stand-in awaits them, which alone would show a dated row. They are owed once.
		if w, sums := s.read(minute); sums != [2]int64{12, 6} || w.Owed != 6 || w.Debts.Count() != 1 || w.Debts.Debtors[0].Nodes != key.ID.Prefix(ident.RangeDepth) {
			t.Errorf("%v in %+v", sums, w.Census)
		}
	}
}

func TestALateHourReplacesTheOneThatWasKept(t *testing.T) {
	hour := minute.In(settle.Hour)
	var early [settle.MetricShards][]settle.Row
	hours := make([][]settle.Row, nodes)
	for p := minute; p.Start < hour.End(); p.Start += 60 {
		var s historyShards
		for node := range nodes {
			hours[node] = append(hours[node], ownRow(node, p))
		}
		s.addTree([]settle.Row{ownRow(1, p), ownRow(2, p)}, func(int) bool { return true })
		for i, rows := range s {
			if rows != nil {
				early[i] = append(early[i], settle.Row{Key: settle.Key{Source: settle.Source{Level: settle.History}, Period: p}, Body: must(figures.Best(rows, nil))})
			}
		}
	}
	var s historyShards
	for i, rows := range early {
		if rows != nil {
			s[i] = []settle.Row{{Key: settle.Key{Source: settle.Source{Level: settle.History}, Period: hour}, Body: must(figures.Over(rows, nil))}}
		}
	}
	if w, sums := s.read(hour); sums != [2]int64{720, 0} || w.Owed != 360 {
		t.Errorf("while a node is away: %v in %+v", sums, w.Census)
	}
	var late []settle.Row
	for _, rows := range hours {
		late = append(late, settle.Row{Key: settle.Key{Period: hour}, Body: must(figures.Join(rows))})
	}
	s.addTree(late, func(int) bool { return true })
	w, sums := s.read(hour)
	if sums != [2]int64{1080, 360} || w.Owed != 0 || w.Counted != nodes || w.Partial != 0 || w.Lowest()[summary.Key{Kind: summary.Counter, Name: "requests"}].Whole != nodes {
		t.Errorf("once it is back: %v in %+v, with %v", sums, w.Census, w.Lowest())
	}
}

func FuzzRows(f *testing.F) {
	var s historyShards
	s.addTree([]settle.Row{ownRow(0, minute)}, func(int) bool { return true })
	s.addLive([]int{0}, func(engine.Lane) bool { return true })
	f.Add(s[0][0].Body, s[0][1].Body)
	f.Add(must(figures.Best(s[errors], nil)), s[errors][1].Body)
	f.Fuzz(func(t *testing.T, a, b []byte) {
		row := func(level settle.Level, encoded []byte) settle.Row {
			return settle.Row{Key: settle.Key{Source: settle.Source{Level: level}, Period: minute}, Body: encoded}
		}
		check := func(encoded []byte, err error) {
			if _, bad := body.Decode(encoded); err == nil && bad != nil {
				t.Errorf("a result does not decode: %v", bad)
			}
		}
		_, _ = figures.Split(a)
		check(figures.Add([]settle.Row{row(settle.Region, a), row(settle.Region, b)}))
		check(figures.Over([]settle.Row{row(settle.Process, a), row(settle.Process, b)}, nil))
		check(figures.Over([]settle.Row{row(settle.Region, a), row(settle.Region, b)}, nil))
		check(figures.Best([]settle.Row{row(settle.Fleet, a), row(settle.Live, b)}, nil))
		check(figures.Best([]settle.Row{row(settle.History, a), row(settle.Fleet, b)}, nil))
	})
}

func TestAMinuteOfLargeLiveAnswersAddsUpInBatches(t *testing.T) {
	const series, perEpoch = 5000, 5000 * 3
	seconds := body.Figures{Epochs: clock.Epochs{Length: time.Second}, Turns: new(body.Turns)}
	metricShard := summary.ShardOf("requests", settle.MetricShards)
	var rows []settle.Row
	for epoch := int64(start); epoch < start+20; epoch++ {
		var r summary.Readings
		for i := range series {
			labels := must(summary.NewLabels(map[string]string{"user": fmt.Sprint(epoch, "-", i)}))
			must(0, r.Add(&summary.Batch{Labels: labels, Counters: map[string]uint64{"requests": perEpoch / series}}))
		}
		total := must(summary.Merge(epoch, ident.Fleet, []*summary.Summary{r.Freeze(summary.Origin{ID: ident.Of("fra", "n"), Name: "n", Epoch: epoch})}, summary.Names{}))
		key := settle.Key{Source: settle.Source{Level: settle.Live, MetricShard: uint8(metricShard)}, Period: settle.EpochOf(seconds.Epochs, epoch)}
		rows = append(rows, settle.Row{Key: key, Body: must(body.Live(total, summary.Expectation{Nodes: 1}).Split())[metricShard]})
	}
	best := settle.Row{Key: settle.Key{Source: settle.Source{Level: settle.History}, Period: minute}, Body: must(seconds.Best(rows, nil))}
	w, _ := body.ShardRows{must(body.Read(best, start, start+59))}.Window(start, start+59, nil)
	var sum int64
	for _, part := range w.Summaries(ident.Fleet) {
		for _, m := range part.Metrics {
			sum += m.Total().Int64()
		}
	}
	if sum != 20*perEpoch || w.NodeEpochs != 20 {
		t.Errorf("%d in %+v", sum, w.Census)
	}
}
