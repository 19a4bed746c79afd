package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"peerstat/api"
	"peerstat/client"
)

// membersPage is the most that an agent gives at once, and problemsPage the most that --problems lists.
const membersPage, problemsPage = 10_000, 100

func membersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "members",
		Short: "List the fleet's nodes",
		Long: `List the nodes that the latest answer expects, and those that have stopped or left in the last hour,
with each one's region, version, state and problems. The last lines count the nodes by version.

With --problems, list only the nodes that have one, in their own words. That lists up to 100 nodes and counts all,
so it suits a fleet of any size.`,
		Example: `  peerstat members --problems
  peerstat members --region fra
  peerstat members --state silent
  peerstat members --version 0.2.0    # who has yet to be upgraded`,
		Args: cobra.NoArgs,
	}
	q := api.MembersQuery{Limit: membersPage, Health: true}
	cmd.Flags().BoolVar(&q.Problems, "problems", false, "list only the nodes that have a problem, and say what it is")
	cmd.Flags().StringVar(&q.Region, "region", "", "list only the region of this `name`")
	cmd.Flags().StringVar(&q.State, "state", "", "list only this `state`: "+strings.Join(api.MemberStates, ", "))
	cmd.Flags().StringVar(&q.Version, "version", "", "list only the nodes that run this `version`")
	// PEERSTAT_REGION is the agent's own region.
	for _, flag := range []string{"region", "state"} {
		setEnvName(cmd.Flags(), flag, "PEERSTAT_MEMBERS_"+strings.ToUpper(flag))
	}
	return withReport(cmd, func(agent *client.Client, ctx context.Context) (api.Members, error) {
		if q.Problems {
			q.Limit, q.Health = problemsPage, false
			return agent.Members(ctx, q)
		}
		all, err := agent.AllMembers(ctx, q)
		if refused, ok := errors.AsType[*client.RefusedError](err); ok && refused.StatusCode == http.StatusBadRequest {
			q.Health = false // An agent of ac96335f does not know the parameter.
			all, err = agent.AllMembers(ctx, q)
		}
		slices.SortStableFunc(all.Members, func(a, b api.Member) int { return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Name, b.Name)) })
		return all, err
	}, func(s *screen, all api.Members) {
		if q.Problems {
			showProblems(s, all)
		} else {
			showMembers(s, all, time.Now())
		}
		showHealth(s, all.Health, q.Version != "" || q.Problems && q.State != "")
	})
}

func showMembers(s *screen, all api.Members, now time.Time) {
	if len(all.Members) > 0 {
		s.row("NODE", "REGION", "VERSION", "STATE", "LAST COUNTED", "PROBLEMS")
	} else if !all.Truncated {
		s.linef("No node matches.")
	}
	// The reply says how many nodes did not answer, and not which. So unless those are the silent ones, any may be among them.
	silent := 0
	for _, m := range all.Members {
		if m.State == "silent" {
			silent++
		}
	}
	for _, m := range all.Members {
		counted := "-"
		if !m.LastCounted.IsZero() {
			counted = span(max(now.Sub(m.LastCounted).Seconds(), 0)) + " ago"
		}
		var codes []string
		for _, p := range m.Problems {
			codes = append(codes, p.Code)
		}
		none := "-"
		if m.State == "silent" || all.Health == nil || all.Health.Unheard > silent {
			none = "?"
		}
		s.row(cmp.Or(m.Name, "?"), m.Region, cmp.Or(m.Version, "?"), m.State, counted, cmp.Or(strings.Join(codes, ","), none))
	}
	if all.Truncated {
		s.linef("This list may be incomplete.")
	}
	s.gap()
}

func showProblems(s *screen, page api.Members) {
	if len(page.Members) == 0 {
		return
	}
	s.row("NODE", "REGION", "VERSION", "STATE", "PROBLEM")
	for _, m := range page.Members {
		for _, p := range m.Problems {
			s.row(cmp.Or(m.Name, "?"), m.Region, cmp.Or(m.Version, "?"), m.State, p.Code+": "+p.Message)
		}
	}
	if page.Next != "" {
		s.linef("These are the first %s. Use --region or --version to see others.", countOf(len(page.Members), "node"))
	}
	s.gap()
}

// showHealth says how far a rollout has got, how many nodes have problems, and whom those counts lack.
// If isNarrowed, the problems are those of only some of the nodes.
func showHealth(s *screen, h *api.Health, isNarrowed bool) {
	if h == nil {
		s.linef("This agent is of an earlier release, which cannot ask the nodes for their problems.")
		return
	}
	var versions, codes []string
	others := h.Heard
	for _, v := range h.Versions {
		versions, others = append(versions, cmp.Or(v.Version, "unknown")+" on "+countOf(v.Nodes, "node")), others-v.Nodes
	}
	if others > 0 {
		versions = append(versions, "others on "+countOf(others, "node"))
	}
	if h.Unheard > 0 {
		versions = append(versions, "unknown on "+countOf(h.Unheard, "node"))
	}
	for _, p := range h.Problems {
		codes = append(codes, fmt.Sprint(p.Code, " on ", p.Nodes))
	}
	s.linef("Versions: %s.", cmp.Or(strings.Join(versions, ", "), "none"))
	switch {
	case h.WithProblems > 0:
		s.linef("Problems on %s: %s.", countOf(h.WithProblems, "node"), strings.Join(codes, ", "))
	case isNarrowed:
		s.linef("No problems on the selected nodes that answered.")
	default:
		s.linef("No problems on the %s that answered.", countOf(h.Heard, "node"))
	}
	if h.Unheard > 0 {
		s.linef("%s did not answer, and may have problems that are not listed. 'peerstat missing' lists the nodes that are not counted.", countOf(h.Unheard, "expected node"))
	}
	if h.OtherFormat {
		s.linef("Some agents are of a release with another datagram format. They cannot be asked for their version or problems.")
	}
}
