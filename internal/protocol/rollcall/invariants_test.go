package rollcall

import (
	"strings"
	"testing"

	"peerstat/internal/figures/roll"
)

// The simulator's runs show that the invariants hold. This shows that a breach of each would be noticed.
func TestEachBrokenInvariantIsNamed(t *testing.T) {
	one, other := roll.Roll{roll.KeyOf(idOf(0), true)}, roll.Roll{roll.KeyOf(idOf(1), true)}
	for words, spoil := range map[string]func(r *round, p *pile){
		"no heavier":     func(r *round, _ *pile) { r.rank.digest-- },
		"known to be in": func(_ *round, p *pile) { p.in, p.pending = p.held, nil },
		"pending":        func(_ *round, p *pile) { p.pending = nil },
		"over a ceiling": func(r *round, _ *pile) { r.bag.parts = maxParts + 1 },
	} {
		p := &pile{held: one.Plus(other), in: one, pending: other}
		r := &round{bag: bag{piles: []*pile{p}}, holding: holding{rank: rank{counted: 1, digest: 7}}, growth: 1}
		check := (&Engine{rounds: []*round{r}}).Invariants()
		if err := check(); err != nil {
			t.Fatal(err)
		}
		spoil(r, p)
		r.growth++
		if err := check(); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want an error with %q", err, words)
		}
	}
}
