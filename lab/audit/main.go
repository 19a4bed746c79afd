// Command audit checks Peerstat's promises from outside. "audit run" records what the clients of
// real agents send and get while faults strike, and "audit check" tests such a record.
// It imports nothing of Peerstat but the launcher, which knows only the command line. See docs/contributing/audit.md.
package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"peerstat/lab/audit/drive"
	"peerstat/lab/audit/judge"
	"peerstat/lab/audit/record"
)

func main() {
	root := &cobra.Command{Use: "audit", Short: "Check Peerstat's promises from outside", SilenceUsage: true}
	root.AddCommand(runCommand(), checkCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func runCommand() *cobra.Command {
	var config drive.Config
	var keyFile string
	cmd := &cobra.Command{
		Use:   "run PLAN DATA-FOLDER RECORD-FOLDER",
		Short: "Run this machine's agents through a plan, and record their clients",
		Args:  cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if config.Plan, err = record.LoadPlan(args[0]); err != nil {
				return err
			}
			if keyFile != "" {
				text, err := os.ReadFile(keyFile)
				config.Keys = strings.Fields(string(text))
				if len(config.Keys) != 2 {
					return errors.Join(err, fmt.Errorf("%s: want two keys from peerstat keygen", keyFile))
				}
			}
			config.DataDir, config.OutDir = args[1], args[2]
			return drive.Run(cmd.Context(), config)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Binary, "peerstat", "bin/peerstat", "the `program` to audit")
	flags.StringSliceVar(&config.Hosts, "hosts", []string{"127.0.0.1"}, "every machine's `addresses`, in the same order on each")
	flags.IntVar(&config.Machine, "machine", 0, "this machine's `place` in --hosts, from 0")
	flags.IntVar(&config.Port, "port", 10000, "the first `port`; each agent of a machine takes three")
	// --nice keeps the proxy's loss and delay to the plan; without it, 1,000 agents made their network run up to 12 s late. It is off
	// because other work on the machine then starves the agents. Set it for hundreds of agents. See journal/black-box-audit.md.
	flags.IntVar(&config.Nice, "nice", 0, "lower the agents' priority by this `much`; hundreds of them can starve the proxy")
	flags.Int64Var(&config.Origin, "origin", 0, "Unix `seconds` at which the plan's first epoch opens (default: the next epoch)")
	// --set-clock tests real steps of the clock, which once showed 135 violations. It is off because a step disturbs every program on the
	// machine. Turn it on only on one that does nothing else. See journal/black-box-audit.md.
	flags.BoolVar(&config.SetClock, "set-clock", false, "let the plan set this machine's clock; only for a machine that does nothing else")
	flags.StringVar(&keyFile, "keys", "", "`file` of two keys, the same on every machine (default: new ones)")
	return cmd
}

func checkCommand() *cobra.Command {
	var faultFile string
	cmd := &cobra.Command{
		Use:   "check RECORD-FOLDER...",
		Short: "Test a record against every promise",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			events, err := record.Load(args...)
			var faults []record.Fault
			if err == nil && faultFile != "" {
				faults, err = record.LoadFaults(faultFile)
			}
			if err != nil {
				return err
			}
			report, err := judge.Check(events, faults)
			if err != nil {
				return err
			}
			report.PrintViolations(cmd.OutOrStdout())
			report.PrintTables(cmd.OutOrStdout())
			if n := report.Violations(); n > 0 {
				return fmt.Errorf("%d violations", n)
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&faultFile, "faults", "", "JSON `file` of the faults that the plan did not cause")
	return cmd
}
