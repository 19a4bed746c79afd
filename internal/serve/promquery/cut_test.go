package promquery

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

func TestARegionBeyondACutHasNoRate(t *testing.T) {
	s := newScript(t, steady)
	s.cut, s.owes = span{ago(150 * time.Second), newest}, true
	for query, want := range map[string]string{
		`sum(rate(peerstat_fleet_total{region="sin"}[1m]))`:                     ``,
		`sum(irate(peerstat_fleet_total{region="sin"}[1m]))`:                    ``,
		`sum(rate(peerstat_fleet_total{region="sin", __merge__="region"}[1m]))`: ``,
		`sum(rate(peerstat_fleet_total{region=~".+", __merge__="region"}[1m]))`: `2`,
		`sum by (region) (increase(` + counter + `[2m]))`:                       `{region="fra"} 240`,
		`sum by (region) (increase(` + counter + `[3m]))`:                       `{region="fra"} 360; {region="sin"} 30`,
	} {
		s.want(now, query, want, partial)
	}
	query := fmt.Sprintf(`sum by (region) (rate(%s[1m])) < 0.5`, counter)
	if v, _, err := NewLive(s.view).Instant(t.Context(), query, now); err != nil || len(v) > 0 {
		t.Errorf("a rule on a side with no majority gives %v (%v)", v, err)
	}
}

func TestAQuietRegionInReachHasARateOfZero(t *testing.T) {
	s := newScript(t, func(epoch int64, region string) []*summary.Batch {
		if region == "fra" && epoch >= ago(3*time.Minute) {
			return []*summary.Batch{}
		}
		return steady(epoch, region)
	})
	s.cut, s.owes = span{ago(150 * time.Second), newest}, true
	s.want(now, `sum by (region) (rate(`+counter+`[1m]))`, `{region="fra"} 0`, partial)
}

func TestAGraphEndsWithTheLastEpochThatHasFigures(t *testing.T) {
	s := newScript(t, func(epoch int64, _ string) []*summary.Batch {
		if epoch == newest {
			return []*summary.Batch{requests(500)}
		}
		return []*summary.Batch{requests(0)}
	})
	end := now.Add(5 * time.Second) // A second after the next close
	for query, want := range map[string]string{
		`sum(increase(%s[10s]))`:                                 "[0 1000]",
		`sum(increase(%s[10s])) or vector(7)`:                    "[0 1000]",
		`sum_over_time(sum(increase(%s[10s]))[20s:10s])`:         "[0 1000]",
		`sum(increase(%s[10s] offset 10s))`:                      "[0 0 1000]",
		`sum(peerstat_fleet_sum_in_epoch) + 0*sum(rate(%s[1m]))`: "[0 1000]",
	} {
		matrix, _ := s.graph(fmt.Sprintf(query, counter), end.Add(-20*time.Second), end, 10*time.Second)
		var got []float64
		for _, p := range matrix[0].Values {
			got = append(got, float64(p.Value))
		}
		if fmt.Sprint(got) != want {
			t.Errorf("%s gives %v, want %s", query, got, want)
		}
	}
	_, notes, err := New(s.view).Instant(t.Context(), `sum(increase(`+counter+`[10s]))`, end)
	if testtool.Must(t, err); !has(notes, awaited) {
		t.Errorf("an instant query has the notes %v", notes)
	}
}
