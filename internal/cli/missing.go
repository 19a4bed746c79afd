package cli

import (
	"cmp"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"peerstat/api"
	"peerstat/client"
)

func missingCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "missing",
		Short: "List the nodes that are no longer counted",
		Long: `List the nodes that are no longer counted, when each was last seen, and why.
A node is silent, is up but late, has restarted, stopped cleanly in the last hour, or has left with peerstat leave.`,
		Args: cobra.NoArgs,
	}
	return withReport(cmd, (*client.Client).Missing, func(s *screen, missing api.Missing) { showMissing(s, missing, time.Now()) })
}

func showMissing(s *screen, missing api.Missing, now time.Time) {
	if len(missing.Nodes) > 0 {
		s.row("NODE", "REGION", "STATE", "LAST SEEN", "WHY")
	} else if len(missing.MissingRegions) == 0 && !missing.Truncated {
		s.linef("No node is missing.")
	}
	slices.SortFunc(missing.Nodes, func(a, b api.Absentee) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Name, b.Name))
	})
	for _, n := range missing.Nodes {
		s.row(cmp.Or(n.Name, "?"), n.Region, n.State, n.LastSeen.Local().Format("2006-01-02 15:04:05 MST")+" ("+span(now.Sub(n.LastSeen).Seconds())+" ago)", n.Reason)
	}
	showRegionList(s, "Missing regions, whose nodes may not be listed", missing.MissingRegions)
	if missing.Truncated {
		s.linef("This list may be incomplete.")
	}
}
