package total

import (
	"runtime"
	"testing"
	"weak"
)

func decodeIn(t *testing.T, p *Pool, requests uint64) *Total {
	t.Helper()
	got, err := p.DecodeFleet(New(figures(t, requests), rows).Bytes())
	if err != nil {
		t.Fatal(err)
	}
	return got
}

func TestAPoolSharesEqualTotalsAndWhatIsDerivedFromThem(t *testing.T) {
	for p, shares := range map[*Pool]bool{new(Pool): true, nil: false} {
		a, b, other := decodeIn(t, p, 5), decodeIn(t, p, 5), decodeIn(t, p, 6)
		if a == b != shares || a == other {
			t.Errorf("sharing is %t, and the totals are %p, %p and %p", shares, a, b, other)
		}
		fresh := func() *int { return new(int) }
		if Derived(a, 1, fresh) == Derived(b, 1, fresh) != shares || Derived(a, 1, fresh) == Derived(a, 2, fresh) {
			t.Errorf("sharing is %t, and results are not shared by their keys", shares)
		}
		if got := Derived(a, 1, func() string { return "text" }); got != "text" {
			t.Errorf("another type under the same key gives %q", got)
		}
	}
}

func TestAPoolKeepsNoTotalThatNobodyHolds(t *testing.T) {
	p := new(Pool)
	dropped := decodeIn(t, p, 5)
	Derived(dropped, 0, func() *Total { return dropped })
	held := weak.Make(dropped)
	if runtime.GC(); held.Value() != nil {
		t.Error("the total is still there")
	}
	runtime.KeepAlive(p)
}
