package limit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"peerstat/internal/testtool"
)

func subject(key string) Subject { return Subject{"api", key, 2e9} }

func TestASavedLedgerIsRestored(t *testing.T) {
	l := &NewGate(testEpoch, 1).Ledger
	l.spend(subject("spent"), 10, 10)
	l.spend(subject("released"), 1000, 500)
	l.spend(subject("held"), 1000, 1)
	file := l.Changes(true)
	l.release(0, 0.1, func(Subject) bool { return false }, func(Subject, float64, float64) {})
	l.merge([]posting{{Subject: subject("booked"), standing: standing{booked: 7}}}, false)
	l.spend(subject("held"), 1000, 2)
	file = append(file, l.Changes(false)...)

	damaged := slices.Clone(file)
	damaged[12] ^= 1
	for name, c := range map[string]struct {
		file           []byte
		isCopy, isLoud bool
		want           string
	}{
		"the log":      {file: file, want: "10 0 3 7"},
		"a rewrite":    {file: l.Changes(true), want: "10 0 3 7"},
		"a copy":       {file: file, isCopy: true, want: "10 0 0 7"},
		"a torn end":   {file: file[:len(file)-1], want: "10 500 1 0"},
		"a bad middle": {file: damaged, isLoud: true, want: "10 0 3 7"},
	} {
		next := &NewGate(testEpoch, 1).Ledger
		err := next.Restore(c.file, c.isCopy, 100)
		got := fmt.Sprint(next.used(subject("spent")), next.used(subject("released")), next.used(subject("held")), next.used(subject("booked")))
		if got != c.want || (err != nil) != c.isLoud {
			t.Errorf("%s gives %s (%v), want %s", name, got, err, c.want)
		}
	}
}

func TestLedgersAgreeWhateverTheOrder(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var postings []posting
	for range 3000 {
		postings = append(postings, posting{Subject: subject(fmt.Sprint(r.IntN(500))), standing: standing{float64(r.IntN(50)), float64(r.IntN(50))}})
	}
	one, other, half := &Ledger{}, &Ledger{}, &Ledger{}
	one.merge(postings, false)
	half.merge(postings[:1500], false)
	slices.Reverse(postings)
	other.merge(slices.Concat(postings, postings), false)
	if one.checksums() != other.checksums() || one.checksums() == half.checksums() {
		t.Fatal("checksums do not tell whether ledgers are alike")
	}
	if half.reconcile(one.differing(new(half.checksums()), 0, maxPage)); half.checksums() != one.checksums() {
		t.Error("a ledger differs from one that it has been reconciled with")
	}
	if one.expire(2e9); one.hasShared() {
		t.Error("a period that has ended is kept")
	}
}

func TestEveryKeyOfAFullLedgerIsPublishedInTurn(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const keys = 130_000
	root, subjects, published := &Ledger{}, make([]Subject, keys), map[Subject]bool{}
	for i := range subjects {
		subjects[i] = subject(fmt.Sprint("customer-", i))
	}
	for range keys/maxRows + 2 {
		for _, s := range subjects {
			root.hold(s, 1e6, 1)
		}
		changes, omitted := root.publish(0, true, func(Subject) bool { return true })
		if len(changes) > maxRows || omitted > 0 || root.forgotten.Load() > 0 {
			t.Fatalf("%d changes, with %d keys omitted and %d forgotten", len(changes), omitted, root.forgotten.Load())
		}
		for _, p := range changes {
			published[p.Subject] = true
		}
	}
	if len(published) != keys {
		t.Errorf("%d of %d keys have been published", len(published), keys)
	}
}
