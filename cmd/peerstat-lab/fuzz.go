package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"peerstat/lab/aim"
	"peerstat/lab/bench"
	"peerstat/lab/check"
	"peerstat/lab/engines"
	"peerstat/lab/scenario"
)

// shownFailures is how many failing schedules are printed in full.
const shownFailures = 10

// modes are the ways to make a schedule of a seed.
var modes = map[string]func(seed uint64) *scenario.Scenario{
	"sites": scenario.ManySites,
	"plain": scenario.Random, "broken-links": scenario.BrokenLinks, "shapes": scenario.Shaped, "mixed": aim.Mixed, "short": aim.Short,
	"slow": scenario.Slowed, "stops": scenario.Stops, "restarts": scenario.Restarts, "settling": scenario.Settling,
	"nat": scenario.BehindNAT, "settling-nat": scenario.SettlingBehindNAT, "settling-restarts": scenario.SettlingRestarts,
	"settling-dated":  scenario.SettlingDated,
	"settling-ageing": scenario.SettlingAgeing,
	"settling-labels": scenario.SettlingLabels,
	"sets":            scenario.WithSets(scenario.Random), "settling-sets": scenario.WithSets(scenario.Settling),
}

func modeNames() string { return strings.Join(slices.Sorted(maps.Keys(modes)), ", ") }

func fuzzCommand() *cobra.Command {
	var (
		series     = underFaults
		schedules  int
		seed       uint64
		name, mode string
		links      bool
		thorough   bool
	)
	cmd := &cobra.Command{
		Use:   "fuzz",
		Short: "Run random fault schedules on 2 to 300 simulated nodes and check every answer",
		Example: `  peerstat-lab fuzz --mode mixed --schedules 10000
  peerstat-lab fuzz --schedules 1 --seed 4711   # replay one, with its full report`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if schedules < 1 {
				return fmt.Errorf("--schedules must be at least 1, not %d", schedules)
			}
			factory, err := engines.Find(name)
			if err != nil {
				return err
			}
			if links {
				mode = "broken-links"
			}
			plain, known := modes[mode]
			if !known {
				return fmt.Errorf("--mode must be one of %s, not %q", modeNames(), mode)
			}
			if err := plain(0).AddSeries(series); err != nil {
				return err
			}
			draw := func(seed uint64) *scenario.Scenario {
				s := plain(seed)
				s.Thorough = thorough
				_ = s.AddSeries(series) // accepted above
				return s
			}
			seed = seedOrFresh(cmd, seed)
			cmd.SetOut(cmd.OutOrStdout())
			cmd.Printf("peerstat-lab fuzz --engine %s --mode %s%s --thorough=%t --schedules %d --seed %d\n", name, mode, seriesArguments(series), thorough, schedules, seed)
			t := tally{seeds: map[check.Rule][]failure{}}
			progress := newProgress(cmd, schedules)
			err = bench.Fuzz(cmd.Context(), draw, seed, schedules, factory, func(o bench.Outcome) {
				t.add(o)
				switch {
				case schedules == 1 && o.Report != nil:
					cmd.Printf("%s\n%s", o.Scenario, o.Report)
				case o.Failed() && t.failed <= shownFailures:
					cmd.Printf("\n%s", o)
				}
				progress.count(o.Failed())
			})
			cmd.Printf("\n%s", &t)
			return cmp.Or(err, failedIf(t.failed > 0))
		},
	}
	cmd.Flags().IntVar(&schedules, "schedules", 1000, "how many to run")
	cmd.Flags().Uint64Var(&seed, "seed", 0, "seed of the first schedule; the others count up from it (default: a fresh one)")
	// --broken-links adds faults of single links to the schedules; its gain was not measured apart. It is off because a seed means one
	// schedule in each mode, and plain is the first. Use it after a change to routing. See journal/scripted-faults.md.
	cmd.Flags().BoolVar(&links, "broken-links", false, "short for --mode broken-links")
	cmd.Flags().StringVar(&mode, "mode", "plain", "one of "+modeNames())
	cmd.Flags().BoolVar(&thorough, "thorough", true, "run long jobs late, read windows, regions and past epochs, let series come and go, and demand more of a stop")
	seriesFlags(cmd, &series)
	engineFlag(cmd, &name)
	return cmd
}

// tally sums up the outcomes.
type tally struct {
	run, failed, answers int
	// epochs were measured, and in owed of them the connected nodes had to converge.
	epochs, owed int
	check.Oddities
	seeds map[check.Rule][]failure
}

// failure is a failing schedule. Its size is its machines and faults together.
type failure struct {
	seed uint64
	size int
}

func (t *tally) add(o bench.Outcome) {
	t.run++
	if o.Failed() {
		t.failed++
	}
	broken := map[check.Rule]bool{}
	if o.Err != nil {
		broken["a crash"] = true
	} else {
		t.answers += o.Report.Answers
		t.Include(o.Report.Oddities)
		t.epochs += int(o.Scenario.Epochs)
		for _, e := range o.Report.Epochs {
			if e.Owed {
				t.owed++
			}
		}
		for _, v := range o.Report.Violations {
			broken[v.Rule] = true
		}
	}
	s := o.Scenario
	for rule := range broken {
		t.seeds[rule] = append(t.seeds[rule], failure{s.Seed, len(s.Nodes) + len(s.Events) + len(s.Links)})
	}
}

// String lists every failing seed by rule, the smallest schedule first, and then the totals.
func (t *tally) String() string {
	var b strings.Builder
	for _, rule := range slices.Sorted(maps.Keys(t.seeds)) {
		failures := t.seeds[rule]
		slices.SortFunc(failures, func(x, y failure) int { return cmp.Or(cmp.Compare(x.size, y.size), cmp.Compare(x.seed, y.seed)) })
		fmt.Fprintf(&b, "%s: %d schedules, smallest first:", rule, len(failures))
		for _, f := range failures {
			fmt.Fprintf(&b, " %d", f.seed)
		}
		b.WriteByte('\n')
	}
	if t.failed > 0 {
		b.WriteString("replay one with the same flags and --schedules 1 --seed SEED\n")
	}
	fmt.Fprintln(&b, t.Oddities)
	fmt.Fprintf(&b, "%d schedules, %d failed; %d answers checked; convergence was owed in %d of %d epochs\n", t.run, t.failed, t.answers, t.owed, t.epochs)
	return b.String()
}
