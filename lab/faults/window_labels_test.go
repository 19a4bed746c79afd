package faults

import (
	"testing"
	"time"
)

// The rows have two shops, which a read by another label merges. The answers have one.
func TestAReadOfSomeLabelsCountsNoWriteTwice(t *testing.T) {
	t.Parallel()
	s := openShops(t, nil, 3)
	s.byShop = true
	s.until(s.midway(s.first))
	s.sell(1000, false, 0)
	s.sell(1, true, 1)
	ask := s.minute()
	ask.Labels = []string{"route"}
	for age := 16 * time.Second; age < 70*time.Second; age += 5 * time.Second {
		s.afterMinute(age)
		if r := s.salesOn(2, ask); r.least != 1000 && r.least != 1001 {
			t.Errorf("after %v the minute has %v", age, r)
		}
	}
	s.wantFinal(2, ask, 1001)
}
