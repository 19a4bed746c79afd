package recall

import (
	"slices"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/testtool"
)

func TestAPeersPastTotalMustBeTheFleets(t *testing.T) {
	leaf := new(summary.Readings).Freeze(summary.Origin{ID: ident.Of("sin", "a"), Name: "a", Epoch: 9})
	fleet, err := summary.Merge(9, ident.Fleet, []*summary.Summary{leaf}, summary.Names{})
	testtool.Must(t, err)
	for s, want := range map[*summary.Summary]bool{fleet: true, leaf: false} {
		sent := Entry{Total: total.New(s, []total.Region{{Name: "sin", Counted: 1, Expected: 1}})}
		if _, taken := readEntry(wire.NewReader(sent.append(nil))); taken != want {
			t.Errorf("a total of cluster %s is taken: %v", s.Prefix, taken)
		}
	}
}

func TestAnInventoryIsReadWithOrWithoutItsLacks(t *testing.T) {
	of := &total.Total{Epoch: 9, Counted: 9}
	b := appendInventory(nil, []Entry{{Total: of, Covers: []Cover{{1, 7}, {10, 8}}}})
	for want, sent := range map[weight][]byte{{9, true, 8, false}: b, {9, true, 0, true}: b[:len(b)-1]} {
		if got := readInventory(wire.NewReader(sent)); !slices.Equal(got, []stock{{9, want}}) {
			t.Errorf("%x is read as %+v", sent, got)
		}
	}
}

// An earlier release does not say what its stripes lack.
func TestARefillJudgesAnUntoldEntryByItself(t *testing.T) {
	entry := func(inStripe int) stock {
		return Entry{Total: &total.Total{Epoch: 9, Counted: 9}, Covers: []Cover{{inStripe, 7}}}.stock()
	}
	untold := stock{9, weight{counted: 9, complete: true, untold: true}}
	f := &refill{service: newRig().service, Span: Ever, offered: map[int64]weight{}}
	for _, o := range []stock{entry(5), untold, untold} {
		f.sources = append(f.sources, &source{stock: []stock{o}})
		f.note(o)
	}
	for i, step := range []struct {
		seen, best stock
	}{{entry(1), untold}, {entry(8), entry(8)}} {
		if weights, _ := f.best(); weights[9] != untold.weight {
			t.Fatalf("it would take %+v before it has seen source %d", weights[9], i+1)
		}
		putOff := f.reweigh(f.sources[i+1], step.seen)
		if weights, _ := f.best(); !putOff || weights[9] != step.best.weight {
			t.Errorf("after %+v the best is %+v", step.seen, weights[9])
		}
	}
}
