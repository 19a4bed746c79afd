// Package cli is the peerstat command line. Each command has a file of its own
// and a line in Root. Any flag that is not given takes its value from the
// environment: --key-file from PEERSTAT_KEY_FILE, and so on.
package cli

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// signalEcho is how long further signals count as the first. timeout(1), for one, signals both its command and the process group.
const signalEcho = time.Second

// Root returns the peerstat command, with the given commands beside those that every build has.
func Root(more ...*cobra.Command) *cobra.Command {
	root := &cobra.Command{
		Use:   "peerstat",
		Short: "Fleet-wide quantiles and totals from any node, with no collector",
		Long: `Peerstat gives fleet-wide quantiles and totals from any node, with no collector.

Every flag can also be set in the environment: --key-file as PEERSTAT_KEY_FILE.`,
		Version: version,
	}
	root.AddCommand(
		recordCommand(),
		answerCommand(),
		statusCommand(),
		membersCommand(),
		missingCommand(),
		traceCommand(),
		peersCommand(),
		limitsCommand(),
		leaveCommand(),
		forgetCommand(),
		demoCommand(),
		keygenCommand(),
		zoneCommand(),
		versionCommand(),
	)
	root.AddCommand(more...)
	return root
}

// Execute runs root and returns the exit status. SIGINT and SIGTERM cancel the
// command's context, and another signal after signalEcho ends the process at once.
func Execute(root *cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, func() { time.AfterFunc(signalEcho, stop) })

	refuseRepeats(root)
	root.SilenceErrors, root.SilenceUsage = true, true
	code := exitUsage // until the command line and the environment have been read
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := flagsFromEnv(cmd.Flags())
		if err == nil {
			code = exitFailure
		}
		return err
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return usageErrorf("%w (see %s --help)", err, cmd.CommandPath())
	})
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	exit := &ExitError{Code: code, Err: err}
	errors.As(err, &exit)
	if exit.Err != nil {
		root.PrintErrf("%s: %v\n", root.Name(), err)
	}
	return exit.Code
}
