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
and the fleet stops expecting it. The agent first hands over its share of the history,
however long that takes, and exits with status 6 if no peer saves it.

After SIGTERM the fleet expects the node back: answers for five more epochs,
and windows until --forget-after.`,
		Args: cobra.NoArgs,
	}
	return withOrder(cmd, (*client.Client).Leave)
}

func forgetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forget {NODE... [--region NAME] | --region NAME [--keep N] | --seeds}",
		Short: "Stop expecting nodes that are gone",
		Long: `Stop expecting nodes that are gone. The fleet cannot tell nodes that vanished from nodes
that are cut off, so it expects them until it is told otherwise. If a new machine has taken
a name, this forgets only the name's earlier process.`,
		Example: `  peerstat forget web-7 web-9             # these nodes are gone
  peerstat forget --region fra            # all of it is gone
  peerstat forget --region fra --keep 50  # 50 of its nodes remain
  peerstat forget --seeds                 # the answer's unreached seeds are gone`,
	}
	var gone api.Forget
	cmd.Args = func(_ *cobra.Command, names []string) error {
		if len(names) > 0 {
			gone.Names = names
		}
		return nil
	}
	cmd.Flags().StringVar(&gone.Region, "region", "", "`name` of the region")
	cmd.Flags().IntVar(&gone.Keep, "keep", 0, "`number` of its nodes that remain")
	// --seeds ends the partial status of a fleet that waits for seeds it never reached; there is no gain to measure. It is off because
	// that wait keeps a part from passing for the whole. Use it once those seeds are known to be gone, or after every node was restored
	// from a copy. See journal/a-part-is-not-the-whole.md and journal/bugs/restored-disks-inside-a-cut.md.
	cmd.Flags().BoolVar(&gone.Seeds, "seeds", false, "stop waiting for the seeds that the fleet has never reached")
	// PEERSTAT_REGION is the agent's own region, and PEERSTAT_SEEDS a likely slip for PEERSTAT_JOIN.
	for _, flag := range []string{"region", "keep", "seeds"} {
		setEnvName(cmd.Flags(), flag, "PEERSTAT_FORGET_"+strings.ToUpper(flag))
	}
	return withOrder(cmd, func(agent *client.Client, ctx context.Context) (api.Done, error) {
		gone.Region = strings.TrimSpace(gone.Region)
		switch named := len(gone.Names) > 0; {
		case named && (cmd.Flags().Changed("keep") || gone.Seeds):
			return api.Done{}, usageErrorf("the names of nodes go with neither --keep nor --seeds")
		case !named && (gone.Region != "") == gone.Seeds:
			return api.Done{}, usageErrorf("name nodes, or name the region with --region, or else pass --seeds; peerstat missing lists what is missing")
		}
		return agent.ForgetSome(ctx, gone)
	})
}
