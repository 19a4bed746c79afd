package neverfold

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

const noon = 20_000*day + 12*time.Hour

var (
	key   = summary.Key{Kind: summary.Distribution, Name: "bill"}
	limit = key.Kind.SeriesLimit()
)

// fleet is some guards, and the history of what they have admitted.
type fleet struct {
	*testing.T
	guards    []*Guard
	now       time.Duration
	history   summary.Readings
	reads     []func(*summary.Metric)
	readsHang bool
}

func newFleet(t *testing.T, nodes int) *fleet {
	f := &fleet{T: t, now: noon}
	for range nodes {
		f.guards = append(f.guards, f.newGuard())
	}
	return f
}

func (f *fleet) newGuard() *Guard {
	g, err := New([]string{key.Name}, func(_ summary.Key, done func(*summary.Metric)) { f.reads = append(f.reads, done) })
	testtool.Must(f, err)
	return g
}

// epoch gives every guard the total's samples, and ends their reads.
func (f *fleet) epoch() {
	f.now += 10 * time.Second
	var total summary.Samples
	for _, g := range f.guards {
		total = total.Plus(g.Samples(f.now))
	}
	for _, g := range f.guards {
		g.Hear(f.now, total, len(f.guards))
	}
	if f.readsHang {
		return
	}
	for _, done := range f.reads {
		done(f.metric())
	}
	f.reads = nil
}

func (f *fleet) metric() *summary.Metric {
	return f.history.Freeze(summary.Origin{}).Metric(key.Kind, key.Name)
}

func (f *fleet) batches(name string, from, to int) (batches []*summary.Batch) {
	for i := from; i < to; i++ {
		labels, err := summary.NewLabels(map[string]string{"customer": fmt.Sprint(i)})
		testtool.Must(f, err)
		b := &summary.Batch{Labels: labels, Distributions: map[string][]float64{name: {1}}}
		testtool.Must(f, b.Prepare())
		batches = append(batches, b)
	}
	return batches
}

// write gives a node the series from one number up to another.
func (f *fleet) write(node, from, to int) *summary.RefusedError {
	admitted, refusal := f.guards[node].Admit(f.now, f.batches(key.Name, from, to))
	testtool.Must(f, f.history.Add(admitted...))
	return refusal
}

// fill writes new series to each node in turn until one refuses, and returns how many were taken.
func (f *fleet) fill() (taken int) {
	const step = 200
	for ; taken < 10*limit; taken += step {
		node := taken / step % len(f.guards)
		if node == 0 {
			f.epoch()
		}
		if f.write(node, taken, taken+step) != nil {
			return taken
		}
	}
	f.Fatal("no write was refused")
	return 0
}

func TestAFullMetricTakesOnlyTheSeriesThatTheFleetHasHad(t *testing.T) {
	f := newFleet(t, 5)
	taken := f.fill()
	if m := f.metric(); taken < limit || taken > 2*limit || len(m.Series) != taken {
		t.Fatalf("%d series were taken, and %d kept", taken, len(m.Series))
	}
	f.guards[0] = f.newGuard()
	for range 6 {
		f.epoch()
		for node := range f.guards {
			_ = f.write(node, 5*limit, 7*limit) // It has the history read.
		}
	}
	for node := range f.guards {
		if refusal := f.write(node, 0, taken); refusal != nil {
			t.Errorf("node %d: %v", node, refusal)
		}
		refusal := f.write(node, taken-1, taken+2)
		if refusal == nil || !errors.Is(refusal, summary.ErrFull) || !strings.Contains(refusal.Error(), fmt.Sprintf(`customer="%d"} and 1 more`, taken)) {
			t.Errorf("node %d: %v", node, refusal)
		}
		if batches, refusal := f.guards[node].Admit(f.now, f.batches("other", 0, 3)); refusal != nil || len(batches) != 3 || len(f.guards[node].Full()) != 1 {
			t.Errorf("node %d has %q full, and says of another metric: %v", node, f.guards[node].Full(), refusal)
		}
	}
}

func TestAHistoryThatStillGrowsIsSoonReadAgain(t *testing.T) {
	f := newFleet(t, 2)
	f.fill()
	for late := 9 * limit; late < 9*limit+6; late++ {
		testtool.Must(t, f.history.Add(f.batches(key.Name, late, late+1)...))
		for range 3 {
			_ = f.write(0, 5*limit, 6*limit) // It has the history read.
			f.epoch()
		}
		if refusal := f.write(0, late, late+1); refusal != nil {
			t.Fatal(refusal)
		}
	}
}

func TestAWriteThatMaySkipNewSeriesKeepsTheRestAndIsFlagged(t *testing.T) {
	f := newFleet(t, 1)
	taken := f.fill()
	f.epoch()
	batches := f.batches(key.Name, taken-3, taken+2)
	for _, b := range batches {
		b.SkipNewSeries = true
	}
	admitted, refusal := f.guards[0].Admit(f.now, batches)
	var r summary.Readings
	testtool.Must(t, r.Add(admitted...))
	if m := r.Freeze(summary.Origin{}).Metric(key.Kind, key.Name); refusal == nil || refusal.Series != 2 || len(m.Series) != 3 || m.Incomplete != 1 {
		t.Errorf("%d series were taken, with the refusal %v", len(m.Series), refusal)
	}
}

// Reads of the history never end here, and one node has the whole flood.
func TestANodeThatCannotReadTheHistoryRefusesNothingUntilTheMetricIsFlooded(t *testing.T) {
	f := newFleet(t, 8)
	f.readsHang = true
	const customers, step = 2000, 1000
	taken := 0
	for ; taken < 10*limit && f.write(1, taken, taken+step) == nil; taken += step {
		f.epoch()
		if from := taken / step % 10 * customers / 10; taken > customers && taken < 3*limit {
			if refusal := f.write(1+taken/step%7, from, from+customers/10); refusal != nil || f.guards[1].Full() != nil {
				t.Fatalf("with %d series, %q are full, and a customer's write gets %v", taken, f.guards[1].Full(), refusal)
			}
		}
	}
	if taken > 5*limit || len(f.metric().Series) != taken {
		t.Errorf("%d series were taken, and %d kept", taken, len(f.metric().Series))
	}
	f.guards[0] = f.newGuard()
	f.epoch()
	if refusal := f.write(0, 0, limit/8); refusal != nil {
		t.Errorf("after a restart, the node's share gets %v", refusal)
	}
	if refusal := f.write(0, limit, limit+1); refusal == nil || !refusal.MayPass || !strings.Contains(refusal.Error(), "still reading") || f.guards[0].Full() == nil {
		t.Errorf("the refusal is %v", refusal)
	}
}

func TestASeriesThatAnotherNodeTookMeanwhileIsNotRefusedForGood(t *testing.T) {
	f := newFleet(t, 2)
	taken := f.fill()
	f.guards[1] = f.newGuard()
	if refusal := f.write(1, 9*limit, 9*limit+1); refusal != nil {
		t.Fatal(refusal)
	}
	for try := 0; ; try++ {
		refusal := f.write(0, 9*limit, 9*limit+1)
		if refusal == nil {
			break
		}
		if f.epoch(); !refusal.MayPass || try == 3 {
			t.Fatalf("try %d gets %v", try, refusal)
		}
	}
	for try := 0; f.write(0, taken+limit, taken+limit+1).MayPass; try++ {
		if f.epoch(); try == 3 {
			t.Fatal("a new series may still pass")
		}
	}
}

func TestTheNextProcessKnowsAFullMetricsSeriesAtOnce(t *testing.T) {
	f := newFleet(t, 2)
	taken := f.fill()
	f.epoch()
	checkpoint := f.guards[0].Checkpoint(f.now)
	if f.guards[0].Checkpoint(f.now) != nil {
		t.Error("a checkpoint is made though nothing has changed")
	}
	for length := 0; length < len(checkpoint); length += 997 {
		f.newGuard().Recall(f.now, checkpoint[:length], 2)
	}
	for days, wantFull := range []bool{true, true, false} {
		f.guards[0] = f.newGuard()
		f.guards[0].Recall(f.now, checkpoint, 2)
		if refusal := f.write(0, 0, taken); refusal != nil {
			t.Errorf("after %d days: %v", days, refusal)
		}
		f.guards[0] = f.newGuard()
		f.guards[0].Recall(f.now, checkpoint, 2)
		if full := f.write(0, 9*limit, 9*limit+1) != nil; full != wantFull {
			t.Errorf("after %d days, full is %v", days, full)
		}
		f.now += day
	}
}

func TestAFloodMakesRoomAfterAWholeDayAndSeriesInUseKeepTheirs(t *testing.T) {
	f := newFleet(t, 2)
	taken := f.fill()
	for days, wantFull := range []bool{true, true, false} {
		f.epoch()
		if refusal := f.write(0, 0, 200); refusal != nil {
			t.Errorf("after %d days: %v", days, refusal)
		}
		if full := f.write(1, taken+limit, taken+2*limit) != nil; full != wantFull {
			t.Errorf("after %d days, full is %v", days, full)
		}
		f.now += day
	}
}

func TestAMetricAtItsLimitIsNeverFull(t *testing.T) {
	for _, kind := range []summary.Kind{summary.Counter, summary.Distribution, summary.Histogram, summary.Set} {
		var samples summary.Samples
		key, full := summary.Key{Kind: kind, Name: "m"}, 0
		for ; !samples.Full(key); full++ {
			labels, err := summary.NewLabels(map[string]string{"k": fmt.Sprint(full)})
			testtool.Must(t, err)
			samples = samples.Plus(summary.SampleOf(key, labels, 1))
		}
		if full <= kind.SeriesLimit() || full > kind.SeriesLimit()*8/5 {
			t.Errorf("a %s is full with %d series", kind, full)
		}
	}
}
