package limit_test

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// The light keys all run out in one epoch, and until then each has use to publish in every epoch.
func TestQuotasCloseInTimeBesideACrowdOfLightKeys(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const light, heavy, quota, ticks = 20_000, 12, 600, 200
	w := newWorld(t, scenario.Options{}, quotaOf(quota))
	w.run(3*epoch, nil)
	used, spentAt, late := map[string]float64{}, map[string]time.Duration{}, map[string]time.Duration{}
	request := func(machine int, key string, cost float64) {
		if !w.admits(machine%nodes, key, cost) {
			return
		}
		if used[key] += cost; used[key] == quota {
			spentAt[key] = w.Now()
		} else if used[key] > quota && w.Now() > spentAt[key]+2*epoch {
			late[key] = w.Now() - spentAt[key]
		}
	}
	tick := 0
	w.run(9*epoch, func() {
		for i := tick % ticks; i < light; i += ticks {
			request(i+tick/ticks, fmt.Sprint("user-", i), quota/5)
		}
		for i := range heavy {
			request(tick, fmt.Sprint("customer-", i), 1)
		}
		tick++
	})
	if len(late) > 0 || len(spentAt) != light+heavy {
		t.Errorf("%d of %d spent quotas were open after 20 s", len(late), len(spentAt))
	}
}
