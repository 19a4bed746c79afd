package past_test

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/series"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// Only live answers have one region's writes, and only the rows have another's dated write.
func TestAMinuteWhoseAnswersCountMoreKeepsItsDatedWrites(t *testing.T) {
	t.Parallel()
	for name, levels := range map[string][]settle.Level{"the region's rows are lost": {settle.Process}, "the live rows too": {settle.Process, settle.Live}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const dated = 7
			f := newFleet(t, scenario.Options{Seed: 2, Nodes: 6, Sites: 3, Layout: scenario.Equal}, oneSeriesShard)
			regionOf := func(machine int) string { return f.s.Regions[f.s.Nodes[machine].Region] }
			first, writer := f.minuteFrom(4), slices.IndexFunc(f.all, func(m int) bool { return regionOf(m) != regionOf(0) })
			opens := f.s.Calendar().Open(f.Base() + first)
			f.loses = func(k settle.Key) bool {
				return k.Start/60 == int64(opens/time.Minute) && slices.Contains(levels, k.Level) && (k.Level == settle.Live || k.ID.Region == ident.RegionOf(regionOf(0)))
			}
			f.after(first+8, 3*second)
			f.With(writer, func(n *node.Node, now clock.Time) {
				_, err := n.Write(now, &node.Write{At: opens, Write: own.Write{Batches: []*summary.Batch{{Counters: map[string]uint64{"requests": dated, "late": dated}}}}})
				testtool.Must(t, err)
			})
			f.after(first+24, 3*second)

			expect := func(where string, in series.Figures, metric string, want uint64) {
				t.Helper()
				if m, _ := in.Metric(summary.Counter, metric); m == nil && want > 0 || m != nil && m.Sum() != float64(want) {
					t.Errorf("%s of %s is %+v, and should be %d", metric, where, m, want)
				}
			}
			for _, last := range []int64{first + 5, first + 11} {
				f.want(0, 0, f.minutes(first, last, node.Ask{Metrics: []string{"hits1", "ms"}}), f.everyone(first, last))
				r, err := f.read(0, 0, f.minutes(first, last, node.Ask{}))
				testtool.Must(t, err)
				expect("the fleet", r.Figures, "late", dated)

				f.want(0, 0, f.minutes(first, last, node.Ask{Metrics: []string{"hits1", "ms"}, ByRegion: true}), f.everyone(first, last))
				r, err = f.read(0, 0, f.minutes(first, last, node.Ask{ByRegion: true}))
				testtool.Must(t, err)
				late, requests, all := map[string]uint64{regionOf(writer): dated}, map[string]uint64{}, uint64(dated)
				for epoch, machines := range f.everyone(first, last) {
					for _, m := range machines {
						requests[regionOf(m)], all = requests[regionOf(m)]+amount(m, epoch), all+amount(m, epoch)
					}
				}
				expect("all regions", r.Figures, "requests", all)
				for _, region := range r.Regions {
					expect(region.Name, region.Figures, "requests", requests[region.Name]+late[region.Name])
					expect(region.Name, region.Figures, "late", late[region.Name])
				}
			}
		})
	}
}
