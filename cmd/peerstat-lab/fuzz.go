package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"peerstat/lab/bench"
	"peerstat/lab/check"
	"peerstat/lab/engines"
	"peerstat/lab/scenario"
)

// shownFailures is how many failing schedules are printed in full.
const shownFailures = 10

func fuzzCommand() *cobra.Command {
	var (
		schedules int
		seed      uint64
		name      string
		links     bool
	)
	cmd := &cobra.Command{
		Use:   "fuzz",
		Short: "Run random fault schedules on 2 to 300 simulated nodes and check every answer",
		Example: `  peerstat-lab fuzz --schedules 10000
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
			seed = seedOrFresh(cmd, seed)
			cmd.SetOut(cmd.OutOrStdout())
			cmd.Printf("peerstat-lab fuzz --engine %s --broken-links=%t --schedules %d --seed %d\n", name, links, schedules, seed)
			draw := scenario.Random
			if links {
				draw = scenario.BrokenLinks
			}
			t := tally{seeds: map[check.Rule][]failure{}}
			began := time.Now()
			err = bench.Fuzz(cmd.Context(), draw, seed, schedules, factory, func(o bench.Outcome) {
				t.add(o)
				switch {
				case schedules == 1 && o.Report != nil:
					cmd.Printf("%s\n%s", o.Scenario, o.Report)
				case o.Failed() && t.failed <= shownFailures:
					cmd.Printf("\n%s", o)
				}
				if t.run%max(schedules/20, 100) == 0 {
					cmd.PrintErrf("%d of %d run, %d failed, %.0f s\n", t.run, schedules, t.failed, time.Since(began).Seconds())
				}
			})
			cmd.Printf("\n%s", &t)
			return cmp.Or(err, failedIf(t.failed > 0))
		},
	}
	cmd.Flags().IntVar(&schedules, "schedules", 1000, "how many to run")
	cmd.Flags().Uint64Var(&seed, "seed", 0, "seed of the first schedule; the others count up from it (default: a fresh one)")
	cmd.Flags().BoolVar(&links, "broken-links", false, "cut one region off from up to half of the nodes in every schedule")
	engineFlag(cmd, &name)
	return cmd
}

// tally sums up the outcomes.
type tally struct {
	run, failed, answers int
	// epochs were measured, and in owed of them the connected nodes had to converge.
	epochs, owed int
	seeds        map[check.Rule][]failure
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
		b.WriteString("replay one with --schedules 1 --seed SEED\n")
	}
	fmt.Fprintf(&b, "%d schedules, %d failed; %d answers checked; convergence was owed in %d of %d epochs\n", t.run, t.failed, t.answers, t.owed, t.epochs)
	return b.String()
}
