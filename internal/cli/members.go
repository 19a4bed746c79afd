package cli

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"peerstat/api"
	"peerstat/client"
)

// membersPage is the most that an agent gives at once.
const membersPage = 10_000

func membersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "members",
		Short: "List the fleet's nodes",
		Long: `List the nodes that the latest answer expects, and those that have stopped or left in the last hour,
with each one's region, version and state.`,
		Example: `  peerstat members --region fra
  peerstat members --state silent
  peerstat members --version v1.2.0   # who has yet to be upgraded`,
		Args: cobra.NoArgs,
	}
	q := api.MembersQuery{Limit: membersPage}
	cmd.Flags().StringVar(&q.Region, "region", "", "list only the region of this `name`")
	cmd.Flags().StringVar(&q.State, "state", "", "list only this `state`: "+strings.Join(api.MemberStates, ", "))
	cmd.Flags().StringVar(&q.Version, "version", "", "list only the nodes that run this `version`")
	// PEERSTAT_REGION is the agent's own region.
	for _, flag := range []string{"region", "state"} {
		setEnvName(cmd.Flags(), flag, "PEERSTAT_MEMBERS_"+strings.ToUpper(flag))
	}
	return withReport(cmd, func(agent *client.Client, ctx context.Context) (api.Members, error) {
		all, err := agent.AllMembers(ctx, q)
		slices.SortStableFunc(all.Members, func(a, b api.Member) int { return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Name, b.Name)) })
		return all, err
	}, func(s *screen, all api.Members) { showMembers(s, all, time.Now()) })
}

func showMembers(s *screen, all api.Members, now time.Time) {
	if len(all.Members) > 0 {
		s.row("NODE", "REGION", "VERSION", "STATE", "LAST COUNTED")
	} else if !all.Truncated {
		s.linef("No node matches.")
	}
	for _, m := range all.Members {
		counted := "-"
		if !m.LastCounted.IsZero() {
			counted = span(max(now.Sub(m.LastCounted).Seconds(), 0)) + " ago"
		}
		s.row(cmp.Or(m.Name, "?"), m.Region, cmp.Or(m.Version, "?"), m.State, counted)
	}
	if all.Truncated {
		s.linef("This list may be incomplete.")
	}
}
