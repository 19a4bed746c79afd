package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"
)

// version is this release's number. deploy/build reads it from the next line, and the changelog has a heading for it.
// A build may take another, with -ldflags "-X peerstat/internal/cli.version=1.2.3".
var version = "0.2.0"

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "peerstat %s (%s, %s/%s)\n",
				version, runtime.Version(), runtime.GOOS, runtime.GOARCH)
			return err
		},
	}
}
