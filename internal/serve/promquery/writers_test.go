package promquery

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

// wantWriters checks the writers of a rule's series with some labels: those of the newest epoch, and the most.
func (s *script) wantWriters(query, want string, pairs ...string) {
	s.t.Helper()
	_, notes, err := NewLive(s.view).Instant(s.t.Context(), query, now)
	testtool.Must(s.t, err)
	_, newest, most := WritersIn(notes).Of(labels.FromStrings(pairs...).Get)
	if got := fmt.Sprint(newest, " of ", most); got != want {
		s.t.Errorf("%s has %s writers for %v, want %s", query, got, pairs, want)
	}
}

// dbHangsInSin has two services write ms. A minute ago db stopped in sin, and backup_ms ended in fra.
func dbHangsInSin(epoch int64, region string) []*summary.Batch {
	of := func(metric, service string) *summary.Batch {
		return labelled(summary.Batch{Distributions: map[string][]float64{metric: {5}}}, "service", service)
	}
	all := []*summary.Batch{of("ms", "web")}
	if region == "fra" || epoch < ago(time.Minute) {
		all = append(all, of("ms", "db"), of("db_ms", "db"))
	}
	if region == "fra" && epoch < ago(time.Minute) {
		all = append(all, of("backup_ms", "db"))
	}
	return all
}

func TestASeriesHasTheWritersOfItsOwnMetricRegionAndMatchers(t *testing.T) {
	s := newScript(t, dbHangsInSin)
	const pattern, byRegion = `max_over_time(peerstat_fleet_max{metric=~".*ms"}[2m])`, `max by (region) (max_over_time(peerstat_fleet_max{metric="db_ms"}[2m]))`
	s.wantWriters(pattern, "3 of 5")
	s.wantWriters(pattern, "2 of 2", "metric", "ms")
	s.wantWriters(pattern, "1 of 2", "metric", "db_ms")
	s.wantWriters(pattern, "0 of 1", "metric", "backup_ms")
	s.wantWriters(byRegion, "1 of 1", "region", "fra")
	s.wantWriters(byRegion, "0 of 1", "region", "sin")
	s.wantWriters(`last_over_time(max(peerstat_fleet_max{metric="db_ms"} or peerstat_partial_max{metric="db_ms"})[90s:])`, "1 of 2")
	s.wantWriters(`peerstat_fleet_max{metric="ms"} and on () peerstat_fleet_max{metric="db_ms"}`, "3 of 3", "metric", "ms")
	s.wantWriters(`max_over_time(peerstat_fleet_max{metric="ms", service="db"}[2m])`, "1 of 2", "metric", "ms")
}

func TestANodeThatLeftWithinARulesRangeIsNoSilentWriter(t *testing.T) {
	s := newScript(t, func(epoch int64, region string) []*summary.Batch {
		if region == "sin" && epoch >= ago(time.Minute) {
			return nil
		}
		return routes(epoch, region)
	})
	s.wantWriters(`max_over_time(peerstat_fleet_max{metric="ms"}[2m])`, "1 of 1")
}

func TestAGroupOfAMetricHasItsOwnWriters(t *testing.T) {
	_, notes, err := NewLive(newScript(t, dbHangsInSin).view).Instant(t.Context(), `max by (service) (max_over_time(peerstat_fleet_max{metric="ms"}[2m]))`, now)
	testtool.Must(t, err)
	for service, want := range map[string]string{"db": "1 of 2", "web": "2 of 2", "": "0 of 0"} {
		_, newest, most := WritersIn(notes).OfGroup(labels.FromStrings("service", service).Get)
		if got := fmt.Sprint(newest, " of ", most); got != want {
			t.Errorf("%q has %s writers, want %s", service, got, want)
		}
	}
}
