package ledger

import (
	"testing"

	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/total"
)

// musterIn returns a majority's muster of "fra". Keys are even, as those of counted nodes are.
func musterIn(epoch int64, counted, idle roll.Roll) muster {
	return muster{epoch: epoch, row: total.Region{Name: "fra", Counted: len(counted), Idle: len(idle)}, counted: counted, idle: idle, up: 20}
}

func TestOfTwoAccountsTheOneThatKnowsWhoLeftIsKept(t *testing.T) {
	const leaver, silent roll.Key = 2, 4
	away := musterIn(first, nil, nil)
	exact := absences{muster: away, groups: []absence{{among: roll.Of(silent), silent: 1}}}
	vague := absences{muster: away, groups: []absence{{among: roll.Of(leaver, silent), silent: 1}}}
	for _, order := range [][]absences{{exact, vague}, {vague, exact}} {
		l := New(epochs)
		see(l, first-1, counted("ams", 19), counted("fra", 1))
		r := &l.rows[1]
		for _, a := range order {
			l.join(r, a)
		}
		l.keep(r, l.follow(r, r.absences, musterIn(first+1, roll.Of(leaver), nil)))
		if got := l.Expected("fra"); got != 2 {
			t.Errorf("once the leaver is back, %d are expected", got)
		}
	}
}

// The account has missed the stop, and so takes that node for silent.
func TestTheSuccessorOfANodeThatStoppedUnseenAddsNoPlace(t *testing.T) {
	l := New(epochs)
	see(l, first, counted("ams", 17), total.Region{Name: "fra", Counted: 3, Stopping: 1})
	r := &l.rows[1]
	before := absences{muster: musterIn(first, roll.Of(2, 4, 6), nil)}
	if l.keep(r, l.follow(r, before, musterIn(first+1, roll.Of(2, 4), roll.Of(8)))) {
		t.Errorf("%d are expected", l.Expected("fra"))
	}
}
