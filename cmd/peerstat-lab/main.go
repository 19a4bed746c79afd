// Command peerstat-lab measures and tests Peerstat. It is for working on
// Peerstat, and is not part of what users install.
package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"

	"peerstat/internal/cli"
	"peerstat/internal/protocol/engine"
	"peerstat/lab/bench"
	"peerstat/lab/engines"
	"peerstat/lab/scenario"
)

func main() { os.Exit(cli.Execute(rootCommand())) }

func rootCommand() *cobra.Command {
	root := &cobra.Command{Use: "peerstat-lab", Short: "Benchmarks and fault tests for Peerstat"}
	root.AddCommand(profiled(benchCommand()), profiled(fuzzCommand()), gridCommand(), profiled(limitsCommand()), agentCommand())
	return root
}

// profiled gives a command the flag --cpu-profile.
func profiled(cmd *cobra.Command) *cobra.Command {
	name := cmd.Flags().String("cpu-profile", "", "write a CPU profile of this program to `file`")
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if *name == "" {
			return run(cmd, args)
		}
		file, err := os.Create(*name)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		return run(cmd, args)
	}
	return cmd
}

func agentCommand() *cobra.Command {
	var name, witnessFile string
	cmd := cli.AgentCommand(func() (engine.Factory, error) {
		factory, err := engines.Find(name)
		if err != nil || witnessFile == "" {
			return factory, err
		}
		file, err := os.OpenFile(witnessFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600) // open until the process ends
		return bench.Witnessed(factory, file), err
	})
	cmd.Flags().StringVar(&witnessFile, bench.WitnessFlag, "", "append each merge's fingerprints to `file`, for the checker")
	cmd.Short = "Run an agent with any engine"
	engineFlag(cmd, &name)
	return cmd
}

func engineFlag(cmd *cobra.Command, name *string) {
	cmd.Flags().StringVar(name, "engine", engines.Default, "one of "+engines.Names())
}

// underFaults is for grids and schedules. Its small series shards give a small fleet with few series several of them.
var underFaults = scenario.SeriesOptions{FirstReads: 5, SeriesShardBytes: 4000}

// seriesFlags declares the flags for labelled series, whose defaults are in o.
func seriesFlags(cmd *cobra.Command, o *scenario.SeriesOptions) {
	cmd.Flags().IntVar(&o.CounterSeries, "series", 0,
		"labelled counter series, from 100 to 100000, beside a twentieth as many distribution series (default: none, or the day's)")
	cmd.Flags().IntVar(&o.PerNode, "series-per-node", 0, "instead of --series: labelled counter series that each node writes in an epoch, of 50 times as many")
	cmd.Flags().IntVar(&o.Routes, "routes", 0, "instead of --series: routes of one distribution, of which each node writes a twentieth; over 20000 fold")
	cmd.Flags().IntVar(&o.Billed, "billed", 0, "instead of --series: series of customers by status, up to 1000000, in counters of 250000; each node writes 2000 of each counter")
	cmd.Flags().IntVar(&o.FirstReads, "first-reads", o.FirstReads, "nodes that in each epoch read a labelled metric for the first time")
	// This is off by default: see scenario.SeriesOptions.AllRead, and journal/series.md.
	cmd.Flags().BoolVar(&o.AllRead, "all-read", false, "have every node watch every series, not one node in each region")
	cmd.Flags().IntVar(&o.SeriesShardBytes, "stripe-bytes", o.SeriesShardBytes, "what simulated nodes make a series shard's total come to, or 0 for the agent's own size")
}

// seriesArguments is the inverse of seriesFlags.
func seriesArguments(o scenario.SeriesOptions) string {
	if o.Routes != 0 || o.Billed != 0 {
		return fmt.Sprintf(" --routes %d --billed %d --first-reads %d --stripe-bytes %d --all-read=%t", o.Routes, o.Billed, o.FirstReads, o.SeriesShardBytes, o.AllRead)
	}
	if o.CounterSeries == 0 && o.PerNode == 0 {
		return ""
	}
	return fmt.Sprintf(" --series %d --series-per-node %d --first-reads %d --stripe-bytes %d --all-read=%t", o.CounterSeries, o.PerNode, o.FirstReads, o.SeriesShardBytes, o.AllRead)
}

// seedOrFresh returns the --seed that was given, or else a new one that is short enough to retype.
func seedOrFresh(cmd *cobra.Command, seed uint64) uint64 {
	if cmd.Flags().Changed("seed") {
		return seed
	}
	return rand.Uint64N(1e9)
}

// progress tells standard error how far a long list of runs has come.
type progress struct {
	cmd               *cobra.Command
	began             time.Time
	all, done, failed int
}

func newProgress(cmd *cobra.Command, all int) *progress {
	return &progress{cmd: cmd, began: time.Now(), all: all}
}

func (p *progress) count(failed bool) {
	p.done++
	if failed {
		p.failed++
	}
	if p.done%max(p.all/20, 100) == 0 {
		p.cmd.PrintErrf("%d of %d run, %d failed, %.0f s\n", p.done, p.all, p.failed, time.Since(p.began).Seconds())
	}
}

// failedIf sets the exit status without a message, so that the figures stay the last thing printed.
func failedIf(broken bool) error {
	if broken {
		return &cli.ExitError{Code: 1}
	}
	return nil
}
