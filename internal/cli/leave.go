package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"peerstat/api"
	"peerstat/client"
)

func leaveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "leave",
		Short: "Take this node out of the fleet for good",
		Long: `Take this node out of the fleet for good. It is counted once more, then its agent exits
and the fleet stops expecting it.

For a restart or an upgrade send the agent SIGTERM instead: the fleet goes on expecting it.`,
		Args: cobra.NoArgs,
	}
	return withOrder(cmd, (*client.Client).Leave)
}

func forgetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forget --region NAME",
		Short: "Stop expecting the nodes of a region that is gone",
		Long: `Stop expecting the nodes of a region that is gone. The fleet cannot tell a closed region
from one that is cut off, so it expects those nodes until it is told otherwise.`,
		Example: "  peerstat forget --region fra",
		Args:    cobra.NoArgs,
	}
	region := cmd.Flags().String("region", "", "`name` of the region")
	// PEERSTAT_REGION is the agent's own region.
	setEnvName(cmd.Flags(), "region", "PEERSTAT_FORGET_REGION")
	return withOrder(cmd, func(agent *client.Client, ctx context.Context) (api.Done, error) {
		name := strings.TrimSpace(*region)
		if name == "" {
			return api.Done{}, usageErrorf("name the region with --region; peerstat answer lists those that are missing")
		}
		return agent.Forget(ctx, name)
	})
}
