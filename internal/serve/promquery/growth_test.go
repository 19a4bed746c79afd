package promquery

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/common/model"

	"peerstat/internal/figures/summary"
)

func TestEachPointOfAGraphIsTheInstantQueryAtItsTime(t *testing.T) {
	s := newScript(t, func(epoch int64, _ string) []*summary.Batch {
		return []*summary.Batch{requests(rand.New(rand.NewPCG(uint64(epoch), 1)).Uint64N(1000))}
	})
	end := now.Add(3 * time.Second) // A second before the next close
	for _, query := range []string{
		`increase(%s[1m])`, `increase(%s[25s])`, `rate((%s[3s] offset 13s))`, `sum_over_time(increase(%s[20s] offset 4s)[1m:7s] offset 3s)`,
	} {
		query = fmt.Sprintf(query, counter)
		for _, step := range []time.Duration{time.Second, 10 * time.Second, 15 * time.Second, 47 * time.Second} {
			matrix, _ := s.graph(query, end.Add(-8*step), end, step)
			if len(matrix) != 1 || len(matrix[0].Values) != 9 {
				t.Fatalf("%s every %v is %v", query, step, matrix)
			}
			for _, p := range matrix[0].Values {
				want := resultOf[model.Vector](t, s.get("query", "query", query, "time", p.Timestamp.String()))[0].Value
				if math.Abs(float64(p.Value-want)) > 1e-6 {
					t.Errorf("%s every %v is %v at %v, and the instant query gives %v", query, step, p.Value, p.Timestamp, want)
					break
				}
			}
		}
	}
}

func TestARateHasEveryStepOfASubquery(t *testing.T) {
	s := newScript(t, steady)
	at := fmt.Sprint(" @ ", now.Unix()-33)
	for _, inner := range []string{"", " offset 4s", " offset -4s", at, at + " offset 4s"} {
		for _, outer := range []string{"", " offset 3s", at, at + " offset 3s"} {
			steps := fmt.Sprintf(`sum_over_time(sum(rate(%s[1m]%s))[70s:7s]%s)`, counter, inner, outer)
			s.want(now, steps, "30")
			s.wantFlat(`min_over_time(`+steps+`[40s:11s] offset 2s)`, now.Add(-time.Minute), now, 15*time.Second, "30")
		}
	}
}

func TestAQuietCounterHasARateOfZeroForFiveMinutes(t *testing.T) {
	s := newScript(t, func(epoch int64, _ string) []*summary.Batch {
		if epoch < ago(6*time.Minute) {
			return []*summary.Batch{requests(10)}
		}
		return []*summary.Batch{}
	})
	s.want(now.Add(-5*time.Minute), `rate(`+counter+`[30s])`, `0`)
	s.want(now, `rate(`+counter+`[70s])`, `0`)
	s.want(now, `rate(`+counter+`[20s])`, ``)

	const query = `rate(peerstat_fleet_total{region="fra"}[2m])`
	if v, notes, err := NewLive(s.view).Instant(t.Context(), query, now); err != nil || len(v) != 1 || v[0].F != 0 || len(notes) > 0 {
		t.Errorf("from live answers it is %v, with %v and %v", v, notes, err)
	}
	s.historyGone, s.replicasGone = true, span{0, ago(3 * time.Minute)}
	if v, notes, err := NewLive(s.view).Instant(t.Context(), query, now); err != nil || !Unfetched(notes) {
		t.Errorf("with its last write out of reach it is %v, with %v and %v", v, notes, err)
	}
}

func TestATotalLessItsOffsetHasTheSeriesThatBeganInBetween(t *testing.T) {
	s := newScript(t, func(epoch int64, region string) []*summary.Batch {
		if epoch == newest {
			return append(steady(epoch, region), requests(1500, "status", "503"))
		}
		return steady(epoch, region)
	})
	s.want(now, fmt.Sprintf(`sum(%s - %[1]s offset 1m)`, counter), `3180`, restarts)
	s.want(now, fmt.Sprintf(`sum(sum by (status) (%s) - sum by (status) (%[1]s offset 1m))`, counter), `3180`, restarts)
	s.want(now, fmt.Sprintf(`count(%s unless %[1]s offset 1m)`, counter), `1`, restarts)
}

func TestASumKeepsOnlyItsGroupsHoweverManySeriesPass(t *testing.T) {
	s := newScript(t, func(epoch int64, region string) (all []*summary.Batch) {
		for i := range 400 {
			all = append(all, requests(1, "status", fmt.Sprint(200+i%2*300), "customer", fmt.Sprintf("%s-%d-%0100d", region, epoch, i)))
		}
		return all
	})
	const query = `sum(rate(peerstat_fleet_total{status="500"}[10m])) / sum(rate(` + counter + `[10m]))`
	if v, notes, err := NewLive(s.view).Instant(t.Context(), query, now); err != nil || len(v) != 1 || v[0].F != 0.5 || len(notes) > 0 {
		t.Errorf("it gives %v, %v and %v", v, notes, err)
	}
}

func TestADifferenceCountsFromZeroInAFleetThatIsYoungerThanItsOffset(t *testing.T) {
	s := newScript(t, func(epoch int64, _ string) []*summary.Batch {
		if epoch < ago(20*time.Second) {
			return nil
		}
		return []*summary.Batch{requests(25)}
	})
	s.want(now, fmt.Sprintf(`sum(%s - %[1]s offset 1h)`, counter), "100", missing, restarts)
	s.want(now.Add(-time.Minute), fmt.Sprintf(`sum(%s - %[1]s offset 1h)`, counter), "", missing)
	s.want(now, counter+` offset 1h`, "", missing)
}
