package statsd

import (
	"testing"

	"peerstat/internal/testtool/known"
)

func TestAPackedValueIsNotTakenForALastTagsPort(t *testing.T) {
	known.Bug(t, "A packed StatsD value can pass for a tag's port", `the name "t,env=prod:1500"`, func(t *testing.T) {
		if l, refused := parse([]byte("t,env=prod:1500:7|ms")); refused == nil && string(l.values) != "1500:7" {
			t.Errorf("got the name %q and the values %q", l.name, l.values)
		}
	})
}
