package main

import (
	"fmt"
	"os"
	"runtime"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"peerstat/lab/limits"
	"peerstat/lab/scenario"
)

type limitsFlags struct {
	limits.Trial
	on           string
	faults       []string
	seeds, cores int
	isControl    bool
}

func limitsCommand() *cobra.Command {
	var f limitsFlags
	cmd := &cobra.Command{
		Use:   "limits",
		Short: "Measure how closely keys are held to their rates and quotas",
		Long: `Measure how closely keys are held to their rates and quotas. Minutes are in multiples of the limit.
On processes every agent is behind its own nginx or HAProxy, and a run takes 12 minutes.`,
		Example: `  peerstat-lab limits --nodes 200 --seeds 10
  peerstat-lab limits --on processes --rates 50`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.on, "on", "sim", "sim or processes")
	flags.IntVar(&f.Nodes, "nodes", 12, "number of nodes")
	flags.StringSliceVar(&f.faults, "faults", nil, fmt.Sprintf("some of %v (default: all)", limits.Faults))
	flags.Float64SliceVar(&f.Rates, "rates", []float64{50, 1000}, "limits for a second")
	flags.StringVar((*string)(&f.Day), "day", string(scenario.Ordinary), "a day whose faults the simulator adds")
	flags.Uint64Var(&f.Seed, "seed", 0, "the first seed (default: a fresh one)")
	flags.IntVar(&f.seeds, "seeds", 1, "runs of each fault")
	flags.IntVar(&f.cores, "cores", 1, "cores for each simulation")
	// --control has no gain to measure. It is off because it fills no table. Use it to see what limits cost the live answer. See journal/fleet-wide-limits.md.
	flags.BoolVar(&f.isControl, "control", false, "simulate the same fleets with no limits, to compare the live answers' wait")
	return cmd
}

func (f *limitsFlags) run(cmd *cobra.Command) error {
	switch {
	case f.on != "sim" && f.on != "processes":
		return fmt.Errorf("--on must be sim or processes, not %q", f.on)
	case f.Nodes < 6 || f.seeds < 1 || f.cores < 1:
		return fmt.Errorf("--nodes must be at least 6, and --seeds and --cores at least 1")
	}
	for _, name := range f.faults {
		if !slices.Contains(limits.Faults, limits.Fault(name)) {
			return fmt.Errorf("--faults must be among %v, not %q", limits.Faults, name)
		}
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var trials []limits.Trial
	first := seedOrFresh(cmd, f.Seed)
	for _, fault := range limits.Faults {
		for i := 0; i < f.seeds && (f.faults == nil || slices.Contains(f.faults, string(fault))); i++ {
			f.Fault, f.Seed = fault, first+uint64(i)
			trials = append(trials, f.Trial)
		}
	}
	results := make([]limits.Result, len(trials))
	group, ctx := errgroup.WithContext(cmd.Context())
	if f.on == "sim" {
		group.SetLimit(max(runtime.GOMAXPROCS(0)/f.cores, 1))
	}
	for i, trial := range trials {
		group.Go(func() (err error) {
			if f.on == "sim" {
				results[i], err = limits.Simulate(ctx, trial, f.cores, f.isControl)
			} else {
				results[i], err = limits.Launch(ctx, trial, []string{self, "agent"})
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var all limits.Result
	for _, result := range results {
		all.Add(result)
	}
	if err := all.Print(cmd.OutOrStdout()); err != nil {
		return err
	}
	return failedIf(!all.Met())
}
