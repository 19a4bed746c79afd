package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"peerstat/lab/aim"
	"peerstat/lab/bench"
	"peerstat/lab/check"
	"peerstat/lab/engines"
	"peerstat/lab/scenario"
)

type gridFlags struct {
	scenario.Options
	engine       string
	seeds        int
	loss         float64
	roles, kinds []string
	moments      []time.Duration
	latecomer    []bool
}

func gridCommand() *cobra.Command {
	var f gridFlags
	cmd := &cobra.Command{
		Use:   "grid",
		Short: "Fail each role in each way at each moment of an epoch, and check every answer",
		Example: `  peerstat-lab grid --nodes 1000 --seeds 5
  peerstat-lab grid --nodes 300 --role roots --kind dead,deaf --at 0s,200ms`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags := cmd.Flags()
	flags.IntVar(&f.Nodes, "nodes", 1000, "number of nodes")
	flags.IntVar(&f.seeds, "seeds", 1, "runs at each point of the grid")
	flags.Uint64Var(&f.Seed, "seed", 0, "seed of the first run; the others count up from it (default: a fresh one)")
	flags.Float64Var(&f.loss, "loss", 0.1, "share of datagrams lost, from 0 to 1")
	flags.StringSliceVar(&f.roles, "role", texts(aim.Roles()), "who fails")
	flags.StringSliceVar(&f.kinds, "kind", texts(aim.Kinds()), "how they fail")
	flags.DurationSliceVar(&f.moments, "at", aim.Moments(), "when, from the close")
	flags.BoolSliceVar(&f.latecomer, "latecomer", []bool{false, true}, "whether a node that depends on them is late as well")
	f.SeriesOptions = underFaults
	seriesFlags(cmd, &f.SeriesOptions)
	engineFlag(cmd, &f.engine)
	return cmd
}

func texts[T ~string](values []T) (all []string) {
	for _, v := range values {
		all = append(all, string(v))
	}
	return all
}

// points lists the runs, or says which flag is wrong.
func (f *gridFlags) points() (points []aim.Point, err error) {
	for _, role := range f.roles {
		for _, kind := range f.kinds {
			if !slices.Contains(aim.Roles(), aim.Role(role)) || !slices.Contains(aim.Kinds(), aim.Kind(kind)) {
				return nil, fmt.Errorf("--role must be among %v and --kind among %v, not %q and %q", aim.Roles(), aim.Kinds(), role, kind)
			}
			for _, at := range f.moments {
				if at < -10*time.Second || at > 15*time.Second {
					return nil, fmt.Errorf("--at must be from -10s to 15s, not %v", at)
				}
				for _, late := range f.latecomer {
					points = append(points, aim.Point{Role: aim.Role(role), Kind: aim.Kind(kind), At: at, Latecomer: late})
				}
			}
		}
	}
	if f.seeds < 1 || len(points) == 0 {
		return nil, errors.New("--seeds must be at least 1, and no list may be empty")
	}
	return slices.Repeat(points, f.seeds), nil
}

func (f *gridFlags) run(cmd *cobra.Command) error {
	points, err := f.points()
	if err != nil {
		return err
	}
	factory, err := engines.Find(f.engine)
	if err != nil {
		return err
	}
	f.Seed, f.Loss, f.Bandwidth = seedOrFresh(cmd, f.Seed), &f.loss, new(float64(scenario.UsualBandwidth))
	if _, err := scenario.New(f.Options); err != nil {
		return err
	}
	cmd.SetOut(cmd.OutOrStdout())
	cmd.Printf("%d runs of %d nodes, from seed %d\n", len(points), f.Nodes, f.Seed)
	draw := func(seed uint64) *scenario.Scenario {
		o := f.Options
		o.Seed = seed
		s, _ := points[seed-f.Seed].Scenario(o) // the options were accepted above
		return s
	}
	var runs []gridRun
	progress := newProgress(cmd, len(points))
	err = bench.Fuzz(cmd.Context(), draw, f.Seed, len(points), factory, func(o bench.Outcome) {
		r := gridRun{Point: points[o.Scenario.Seed-f.Seed], seed: o.Scenario.Seed, fault: o.Fault()}
		if o.Report != nil {
			r.Delays, r.busiest = o.Report.Delays, o.Report.Bytes.Busiest
		}
		runs = append(runs, r)
		if len(points) == 1 && o.Report != nil {
			cmd.Printf("%s\n%s", o.Scenario, o.Report)
		}
		progress.count(o.Failed())
	})
	slices.SortFunc(runs, func(a, b gridRun) int { return cmp.Compare(a.seed, b.seed) })
	cmd.Print(f.report(runs))
	return cmp.Or(err, failedIf(progress.failed > 0))
}

// gridRun is what is kept of one run.
type gridRun struct {
	aim.Point
	check.Delays
	seed    uint64
	busiest int64
	// fault is empty if the run passed.
	fault string
}

func (f *gridFlags) replay(r gridRun) string {
	return fmt.Sprintf("peerstat-lab grid --engine %s --nodes %d --loss %v%s --role %s --kind %s --at=%v --latecomer=%t --seed %d",
		f.engine, f.Nodes, f.loss, seriesArguments(f.SeriesOptions), r.Role, r.Kind, r.At, r.Latecomer, r.seed)
}

// report lists the failures and the slowest runs, and then the figures of each role and kind.
func (f *gridFlags) report(runs []gridRun) string {
	const shown, slowest = 30, 3
	var b strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	first := func(r gridRun) time.Duration { return r.First.P99 }
	lag := func(r gridRun) time.Duration { return r.Lag.P99 }

	passed := slices.DeleteFunc(slices.Clone(runs), func(r gridRun) bool { return r.fault != "" })
	failed := slices.DeleteFunc(slices.Clone(runs), func(r gridRun) bool { return r.fault == "" })
	for _, r := range failed[:min(len(failed), shown)] {
		line("BROKEN %s\n  %s", r.fault, f.replay(r))
	}
	for _, by := range []func(gridRun) time.Duration{first, lag} {
		slices.SortStableFunc(passed, func(a, b gridRun) int { return cmp.Compare(by(b), by(a)) })
		for _, r := range passed[:min(len(passed), slowest)] {
			line("first %s, lag %s: %s", check.Seconds(first(r)), check.Seconds(lag(r)), f.replay(r))
		}
	}

	const row = "%-7v %-7v %5v %7v %13v %12v %11v %10v %13v %7v %6v %7v"
	line("\neach run's p99:\n"+row, "role", "kind", "runs", "failed", "first median", "first worst", "lag median", "lag worst", "series worst", "KB max", "falls", "late")
	for _, role := range f.roles {
		for _, kind := range f.kinds {
			var firsts, lags []time.Duration
			var odd check.Oddities
			var failures int
			var busiest int64
			var series time.Duration
			for _, r := range runs {
				if r.Role != aim.Role(role) || r.Kind != aim.Kind(kind) {
					continue
				}
				firsts = append(firsts, first(r))
				if r.Lag.Pairs > 0 {
					lags = append(lags, lag(r))
				}
				if r.fault != "" {
					failures++
				}
				odd.Include(r.Oddities)
				busiest, series = max(busiest, r.busiest), max(series, r.SeriesFirst.P99)
			}
			a, z := check.TimesOf(firsts), check.TimesOf(lags)
			line(row, role, kind, len(firsts), failures, check.Seconds(a.Median), check.Seconds(a.Max),
				check.Seconds(z.Median), check.Seconds(z.Max), check.Seconds(series), busiest/1000, odd.Falls, odd.LateRevisions)
		}
	}
	line("%d runs, %d failed", len(runs), len(failed))
	return b.String()
}
