package limit

import (
	"encoding/hex"
	"math/rand/v2"
	"testing"
)

func everyKey(Subject) bool { return true }

// Roots hold use, pass it on and swap what they know, in any order. No ledger may count a holding that it knows to be withdrawn.
func TestHoldingsAgreeAndNoneReturns(t *testing.T) {
	for seed := range uint64(300) {
		r, all := rand.New(rand.NewPCG(seed, 1)), make([]*holdings, 12)
		own := make([]float64, len(all))
		for now := range int64(200) {
			switch i := r.IntN(len(all)); r.IntN(4) {
			case 0:
				own[i] = float64(r.IntN(2) * r.IntN(100))
				all[i] = all[i].with(uint32(i+1), own[i], now/20)
			case 1:
				all[i] = all[i].without(func(h holding) bool { return h.amount == 0 && h.stamp < now/20 })
			default:
				all[i] = all[i].merged(all[r.IntN(len(all))])
			}
		}
		for range 4 {
			for i := range all {
				for j := range all {
					all[i] = all[i].merged(all[j])
				}
			}
		}
		for i, h := range all {
			if got := h.of(uint32(i + 1)).amount; !h.equal(all[0]) || got != 0 && got != own[i] {
				t.Fatalf("seed %d: #%d holds %v, and has %+v where #0 has %+v", seed, i, own[i], h, all[0])
			}
		}
	}
}

// holderOf returns the ledger of a minority's root that holds 300, and what it has published.
func holderOf(s Subject) (*Ledger, []posting) {
	l := &NewGate(testEpoch, 1).Ledger
	l.hold(s, 1000, 300)
	changes, _ := l.publish(100, false, everyKey)
	return l, changes
}

func TestAHoldingCountsOnceThroughItsHoldersRestart(t *testing.T) {
	acme, root := subject("acme"), &NewGate(testEpoch, 2).Ledger
	first, published := holderOf(acme)
	root.hold(acme, 1000, 400)
	root.publish(100, true, everyKey)
	if root.merge(published, true); root.used(acme) != 700 {
		t.Errorf("the sides have used %v", root.used(acme))
	}
	next := &NewGate(testEpoch, 3).Ledger
	if err := next.Restore(first.Changes(true), false, 100); err != nil || next.used(acme) != 300 {
		t.Fatalf("the holder restarts with %v (%v)", next.used(acme), err)
	}
	root.merge(next.release(110, 1, func(Subject) bool { return false }, root.hold), true)
	root.merge(published, true)
	if root.publish(120, true, everyKey); root.used(acme) != 700 {
		t.Errorf("once the use is booked, the key has used %v", root.used(acme))
	}
}

// An earlier release passes on the use, and nothing of its holding.
func TestAnEarlierReleaseDoublesNoHoldingAndKeepsALostOne(t *testing.T) {
	acme := subject("acme")
	for _, isLost := range []bool{false, true} {
		root := &NewGate(testEpoch, 2).Ledger
		_, published := holderOf(acme)
		root.hold(acme, 1000, 400)
		root.merge(published, true)
		root.publish(100, true, everyKey)
		for range lostAfter {
			if isLost {
				root.publish(100, true, everyKey)
			}
		}
		if root.withdrawAll(); !isLost {
			root.hold(acme, 1000, 300)
		}
		root.merge(published, true)
		if root.publish(200, true, everyKey); root.used(acme) != 700 {
			t.Errorf("the key has used %v, and its holder is lost: %v", root.used(acme), isLost)
		}
	}
}

// The file is be262857's, of a daily quota of 1,000 on 10 January 2027.
func TestAnEarlierReleasesLedgerOpensWhole(t *testing.T) {
	file, _ := hex.DecodeString("0000002c18efe7820103070361706980eea0b40d0006626f6f6b6564a01fc00c10000468656c641c1800057370656e74a01fa01f")
	g := gateFor(Plan{Unlimited, 1000}, nil)
	if err := g.Ledger.Restore(file, false, 100); err != nil {
		t.Fatal(err)
	}
	for key, left := range map[string]int{"spent": 0, "held": 993, "booked": 600, "new": 1000} {
		if got := admitted(t, g, 0, key, 1, 2000); got != left {
			t.Errorf("%s has %d left, want %d", key, got, left)
		}
	}
}
