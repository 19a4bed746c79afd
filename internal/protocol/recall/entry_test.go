package recall

import (
	"slices"
	"testing"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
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
		if _, taken := ReadSaved(sent.Save(clock.Epochs{}), clock.Epochs{}); taken != want {
			t.Errorf("a total of cluster %s is taken: %v", s.Prefix, taken)
		}
	}
}

func TestTheBetterAnswerIsTheHeavier(t *testing.T) {
	weight := func(counted int, final bool, covers ...Cover) uint64 {
		return Entry{Total: &total.Total{Counted: counted}, Covers: covers}.weight(final)
	}
	rising := []uint64{
		weight(1, false),
		weight(1, true),
		weight(24, true),
		weight(40, false),
		weight(39, true), // a recount
		weight(40, true, Cover{40, 7}, Cover{}),
		weight(40, true, Cover{1, 7}, Cover{1, 8}),
		weight(40, true, Cover{40, 7}, Cover{39, 8}),
		weight(40, true, Cover{40, 7}, Cover{40, 8}),
		weight(summary.MaxNodes, true),
	}
	if !slices.IsSorted(rising) || len(slices.Compact(slices.Clone(rising))) < len(rising) {
		t.Errorf("the weights are %v", rising)
	}
}
