package cli

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"peerstat/api"
	"peerstat/client"
)

func limitsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "limits",
		Short: "Show the rate limits and quotas, and which keys are throttled or spent",
		Long: `Show a node's rate limits and quotas, and the keys that are near or over them across the fleet.
The agent's configuration file declares them, under limits.`,
		Args: cobra.NoArgs,
	}
	return withReport(cmd, (*client.Client).Limits, showLimits)
}

func showLimits(s *screen, all api.Limits) {
	if len(all.Limits) == 0 {
		s.linef("This node has no limits. Declare them under limits in the agent's configuration file.")
		return
	}
	switch {
	case all.Epoch == 0:
		s.linef("This node has no counts of the fleet yet, so it limits each key by itself.")
	case all.Partial:
		s.linef("Counts of epoch %d, from %s. Others are out of reach, and the limits allow for their usual traffic.", all.Epoch, countOf(all.Nodes, "node"))
	default:
		s.linef("Counts of epoch %d, from %s.", all.Epoch, countOf(all.Nodes, "node"))
	}
	for _, v := range all.Versions {
		if v.Version != all.Version {
			s.linef("Limits that differ from this node's are on %s, such as %s.", countOf(v.Nodes, "node"), v.Example)
		} else if v.Nodes < all.Nodes {
			s.linef("This node's limits are on %s.", countOf(v.Nodes, "node"))
		}
	}
	if all.Omitted > 0 {
		s.linef("The fleet has no room for %s near or over their limits.", countOf(all.Omitted, "more key"))
	}
	s.gap()
	s.row("LIMIT", "RATE", "QUOTA", "RESETS", "OVERRIDES", "ALLOWED HERE", "DENIED HERE")
	var rates, quotas [][]string
	more := 0
	for _, l := range all.Limits {
		rate, quota, resets := "-", "-", "-"
		if l.Rate != nil {
			rate = perSecond(*l.Rate)
		}
		if l.Quota != nil {
			quota = amount(*l.Quota) + "/" + l.Per
		}
		if l.Per != "" {
			resets = l.Resets.Format(time.DateTime) + " " + l.Zone
		}
		s.row(l.Name, rate, quota, resets, whole(l.Overrides), whole(l.Allowed), whole(l.OverRate+l.OverQuota))
		for _, k := range l.Rates {
			state := "near"
			if k.Pass < 1 {
				state = "throttled, " + share(k.Pass) + " pass"
			}
			rates = append(rates, []string{l.Name, k.Key, perSecond(k.Rate), perSecond(k.Demand), perSecond(k.Admitted), state})
		}
		for _, k := range l.Quotas {
			state := "near"
			if k.Used >= k.Quota {
				state = "spent"
			}
			if k.Estimated {
				state += ", by estimate"
			}
			quotas = append(quotas, []string{l.Name, k.Key, amount(k.Quota), amount(k.Used), state})
		}
		more += l.More
	}
	showKeys(s, rates, "LIMIT", "KEY", "RATE", "DEMAND", "ADMITTED", "STATE")
	showKeys(s, quotas, "LIMIT", "KEY", "QUOTA", "USED", "STATE")
	if len(rates)+len(quotas) == 0 {
		s.gap()
		s.linef("No key is near its limit.")
	} else if more > 0 {
		s.gap()
		s.linef("Not listed: %s.", countOf(more, "more key"))
	}
}

func showKeys(s *screen, rows [][]string, heads ...string) {
	if len(rows) > 0 {
		s.gap()
		s.row(heads...)
	}
	for _, row := range rows {
		s.row(row...)
	}
}

func amount(v float64) string { return grouped(strconv.FormatFloat(v, 'f', 0, 64)) }

func perSecond(rate float64) string {
	if rate < 1 && rate > 0 {
		return fmt.Sprintf("%.3g/m", rate*60)
	}
	return figure(math.Round(rate*10)/10) + "/s"
}

// showHeldKeys gives the status a line for each limit that denies any key.
func showHeldKeys(s *screen, all api.Limits) {
	for _, l := range all.Limits {
		if l.Throttled+l.Spent > 0 {
			s.linef("Limit %s has %s throttled, and %s spent. 'peerstat limits' names them.", l.Name, countOf(l.Throttled, "key"), countOf(l.Spent, "quota"))
		}
	}
}
