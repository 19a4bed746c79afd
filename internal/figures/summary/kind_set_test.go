package summary_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/match"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

func visitors(t testing.TB, site string, members ...string) *summary.Batch {
	t.Helper()
	labels, err := summary.NewLabels(map[string]string{"site": site})
	testtool.Must(t, err)
	return &summary.Batch{Labels: labels, Sets: map[string][]string{"users": members}}
}

func setOrigin(node int, epoch int64) summary.Origin {
	return summary.Origin{ID: ident.ID{Region: 1, Node: uint64(node) << 56}, Name: strconv.Itoa(node), Epoch: epoch}
}

func TestEveryGroupOfASetBracketsTheTruth(t *testing.T) {
	for _, sites := range []uint64{20, 3000} {
		rng := rand.New(rand.NewPCG(sites, 1))
		popular, truth := rand.NewZipf(rng, 1.1, 1, sites-1), map[string]map[string]bool{}
		var epochs []*summary.Summary
		for epoch := range int64(2) {
			var leaves []*summary.Summary
			for node := range 4 {
				var r summary.Readings
				for range 8000 {
					site, user := fmt.Sprint(popular.Uint64()), fmt.Sprint(rng.IntN(30_000))
					testtool.Must(t, r.Add(visitors(t, site, user)))
					for _, group := range []string{site, "all"} {
						if truth[group] == nil {
							truth[group] = map[string]bool{}
						}
						truth[group][user] = true
					}
				}
				leaves = append(leaves, decode(t, r.Freeze(setOrigin(node, epoch)).Append(nil)))
			}
			total, err := summary.Merge(epoch, ident.Fleet, leaves, summary.Names{})
			testtool.Must(t, err)
			epochs = append(epochs, decode(t, total.Append(nil)))
		}
		window, err := summary.Over(epochs...)
		testtool.Must(t, err)
		m, short := decode(t, window.Compact().Append(nil)).Metric(summary.Set, "users"), 0
		check := func(site string, g summary.Group) {
			e, want := g.Distinct(), uint64(len(truth[site]))
			if want < e.Low || want > e.High || !g.Short() && e.High-e.Low > 2+want/11 {
				t.Errorf("of %d sites, %s has %+v for %d", sites, site, e, want)
			}
			if g.Short() {
				short++
			}
		}
		bySite := m.Query([]string{"site"}, nil, 0)
		check("all", bySite.Total)
		for _, g := range bySite.Groups {
			check(g.Labels.Get("site"), g)
		}
		for site := range sites {
			check(fmt.Sprint(site), m.Query(nil, match.Set{{Label: "site", Op: "=", Value: fmt.Sprint(site)}}, 0).Total)
		}
		if bySite.Total.Short() || (short > 0) != (sites > 20) || bySite.Groups[0].Labels.Get("site") != "0" {
			t.Errorf("of %d sites, %d are short, and %v is first", sites, short, bySite.Groups[0].Labels)
		}
	}
}

func TestASetsGroupsAreInOrderOfDistinctMembers(t *testing.T) {
	var r summary.Readings
	testtool.Must(t, r.Add(visitors(t, "busy", slices.Repeat([]string{"a"}, 100)...), visitors(t, "varied", "a", "b", "c"), visitors(t, "quiet")))
	chosen := decode(t, r.Freeze(setOrigin(0, 1)).Append(nil)).Metric(summary.Set, "users").Select(summary.Ask{By: []string{"site"}, Sort: new(0.99)})
	got := fmt.Sprint(chosen.Total.Distinct())
	for _, g := range chosen.Groups {
		got += fmt.Sprint(" ", g.Labels.Get("site"), g.Distinct())
	}
	if got != "{3 0 3 3} varied{3 0 3 3} busy{1 0 1 1} quiet{0 0 0 0}" {
		t.Error(got)
	}
}

func TestMembersReachNeitherTheLogNorASummary(t *testing.T) {
	batches := []*summary.Batch{visitors(t, "", "alice@example.com", "bob@example.com", "alice@example.com")}
	logged, err := summary.AppendBatches(nil, batches)
	testtool.Must(t, err)
	var direct, replayed summary.Readings
	testtool.Must(t, direct.Add(batches...))
	testtool.Must(t, replayed.Add(summary.ReadBatches(wire.NewReader(logged))...))
	sent := direct.Freeze(setOrigin(0, 1)).Append(nil)
	if bytes.Contains(slices.Concat(logged, sent), []byte("example")) || !bytes.Equal(sent, replayed.Freeze(setOrigin(0, 1)).Append(nil)) {
		t.Errorf("the log has %q, and the summary %q", logged, sent)
	}
}

func TestAFloodOfLargeSetsTakesBoundedMemory(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	members := make([]string, 1100)
	var r summary.Readings
	before, most := heap(), int64(0)
	const sites = 1500
	for site := range sites {
		for i := range members {
			members[i] = strconv.Itoa(site*len(members) + i)
		}
		testtool.Must(t, r.Add(visitors(t, strconv.Itoa(site), members...)))
		if site%100 == 0 {
			most = max(most, heap()-before)
		}
	}
	s := r.Freeze(setOrigin(0, 1))
	e, size := s.Metric(summary.Set, "users").Distinct(), len(s.Append(nil))
	t.Logf("%d bytes of memory, %d of summary, and %+v", most, size, e)
	if want := uint64(sites * len(members)); most > 10<<20 || size > 1<<20 || want < e.Low || want > e.High {
		t.Errorf("want at most 10 MB and 1 MB, and %d members", want)
	}
}
