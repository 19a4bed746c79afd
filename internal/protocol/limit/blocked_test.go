package limit_test

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/protocol/limit"
	"peerstat/lab/scenario"
)

func TestBlockedKeysAreListedWithTheirDemand(t *testing.T) {
	t.Parallel()
	w := newWorld(t, scenario.Options{}, limit.Plan{})
	rules := w.rules(limit.Plan{Rate: 0, Quota: limit.Unlimited}, 12*time.Hour)
	rules[0].Overrides = map[string]limit.Plan{"unpaid": quotaOf(0), "acme": rateOnly}
	w.Rules = func(int) []limit.Rule { return rules }
	tick := 0
	w.run(5*epoch, func() {
		tick++
		for _, key := range []string{"abuser", "unpaid", fmt.Sprint("stranger-", tick)} {
			if w.admits(tick%nodes, key, 1) {
				t.Fatal("a blocked key is admitted")
			}
		}
	})
	status := w.Limits(4).Rules[0]
	if len(status.Rates) == 0 || len(status.Rates) > 128 || len(status.Quotas) != 1 {
		t.Fatalf("%d rates and %d quotas are listed", len(status.Rates), len(status.Quotas))
	}
	if first := status.Rates[0]; first.Key != "abuser" || first.Demand < 12 || first.Demand > 21 || first.Pass != 0 || status.Quotas[0].Key != "unpaid" {
		t.Errorf("the first keys are %+v and %+v", first, status.Quotas[0])
	}
}
