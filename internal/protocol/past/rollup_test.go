package past_test

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// Each node holds every epoch, and so has no room for single ones after twelve minutes.
func TestAnEpochThatNoRollUpHoldsIsKept(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 9, Nodes: 3}, oneStripe)
	alone := 11 + (6-f.Base()%6)%6 // the last of its minute
	f.routesIn = func(epoch int64) int { return 700 * int(min(max(epoch+1-alone, 0), 1)) }
	last := alone + 150
	f.after(last, 3*second)
	if before, first := f.Answer(0, alone-1).Total, f.Answer(0, alone).Total; before.Stripes != 0 || first.Stripes == 0 {
		t.Fatalf("the stripes go from %d to %d", before.Stripes, first.Stripes)
	}
	if r, _ := f.read(0, alone+2, node.Ask{}); r.Total != nil {
		t.Fatal("no single epoch has been dropped")
	}
	if r, err := f.read(0, last, node.Ask{Metrics: []string{"hits1"}, Window: 26 * time.Minute}); err != nil || r.Window == nil || r.Window.MissingEpochs > 0 {
		t.Errorf("the window is %+v (%v)", r.Window, err)
	}
}

func TestAFinalWindowIsTheSameFromItsRollUp(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 5, Nodes: 300, Layout: scenario.World}, oneStripe)
	last := 11 + (6-f.Base()%6)%6 // the last of its minute
	quantiles := func(after time.Duration, ask node.Ask) (all []summary.Quantile) {
		f.runTo(max(f.s.Calendar().Deadline(last)+after, f.Now()))
		r := f.want(0, last, ask, f.everyone(last-int64(ask.Window/f.s.Epoch)+1, last))
		m, _ := r.Figures.Metric(summary.Distribution, "ms")
		if !r.Final || len(m.Series) == 0 {
			t.Fatalf("the window has %d series, and is final: %v", len(m.Series), r.Final)
		}
		for q := 0.05; q < 1; q += 0.05 {
			all = append(all, m.Quantile(q), m.Series[0].Quantile(q))
		}
		return all
	}
	asks := []node.Ask{{Window: time.Minute}, {Window: 80 * time.Second, Metrics: []string{"ms"}}}
	fromSingles := [][]summary.Quantile{quantiles(second, asks[0]), quantiles(second, asks[1])}
	for i, ask := range asks {
		if later := quantiles(time.Minute, ask); !slices.Equal(later, fromSingles[i]) {
			t.Errorf("%+v went from %v to %v", ask, fromSingles[i], later)
		}
	}
}

func TestARollUpThatCouldNotBeMadeIsMadeLater(t *testing.T) {
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 5, Nodes: 40, Layout: scenario.World}, oneStripe)
	lost := f.apart(3)
	f.after(lost+3, 14*second)
	heal := f.Cut(scenario.Nodes(f.holders(lost)...))
	f.after(lost+6, 5*second)
	heal()
	f.after(lost+14, 3*second)
	f.restart(f.holders(lost)...)
	f.after(lost+15, 3*second)
	reader := f.holders(lost + 3)[0]
	if r, _ := f.read(f.holders(lost)[0], lost, node.Ask{}); r.Total != nil {
		t.Fatal("the epoch is not lost")
	}
	f.want(reader, lost+3, node.Ask{Window: time.Minute}, f.everyone(lost-2, lost+3))
}

func TestANodeThatWasCutOffHasARollUpOfItsOwn(t *testing.T) {
	t.Parallel()
	f := newFleet(t, scenario.Options{Seed: 5, Nodes: 40, Layout: scenario.World}, oneStripe)
	lost := f.apart(3)
	holders := slices.Concat(f.holders(lost), f.holders(lost+3))
	reader := slices.IndexFunc(f.all, func(m int) bool { return !slices.Contains(holders, m) })
	f.after(lost-2, -time.Second)
	heal := f.Cut(scenario.Nodes(reader))
	f.after(lost-1, 6*second)
	heal()
	f.after(lost+14, 3*second)
	f.restart(f.holders(lost)...)
	f.after(lost+25, 3*second)
	if own := f.Answer(reader, lost-2).Total; own.Counted != 1 {
		t.Fatalf("its answer in the cut counts %d", own.Counted)
	}
	if r, err := f.read(reader, lost+3, node.Ask{Window: time.Minute}); err != nil || r.Window == nil || r.Window.MissingEpochs > 0 {
		t.Errorf("the window is %+v (%v)", r.Window, err)
	}
}
