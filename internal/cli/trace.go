package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"peerstat/api"
	"peerstat/client"
)

func traceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trace",
		Short: "Show what a node did in an epoch, and why it is not counted",
		Long: `Show one node's part in a recent epoch: whether it is counted and if not why, whom it sent
to and when, what was acknowledged, and each total that it held. An agent keeps 30 epochs.`,
		Args: cobra.NoArgs,
	}
	number := cmd.Flags().Int64("epoch", 0, "show the epoch of this `number` (default: the newest)")
	// PEERSTAT_EPOCH is the agent's epoch length.
	setEnvName(cmd.Flags(), "epoch", "PEERSTAT_TRACE_EPOCH")
	return withReport(cmd, func(agent *client.Client, ctx context.Context) (api.Trace, error) {
		if !cmd.Flags().Changed("epoch") {
			return agent.Trace(ctx, nil)
		}
		return agent.Trace(ctx, number)
	}, showTrace)
}

func showTrace(s *screen, t api.Trace) {
	switch {
	case t.Counted:
		s.linef("Epoch %d counts this node.", t.Epoch)
	case t.Final:
		s.linef("Epoch %d does not count this node: %s.", t.Epoch, t.Reason)
	default:
		s.linef("Epoch %d does not count this node so far: %s.", t.Epoch, t.Reason)
	}
	if len(t.Missed) > 0 {
		s.linef("Recent epochs that did not count it: %s.", runs(t.Missed))
	}
	showMessages(s, t)
	showTotals(s, "TOTAL", t.Totals)
	showTotals(s, "STRIPE", t.Stripes)

	var kinds, children []string
	bytes := t.Traffic.SentBytesByKind
	for _, kind := range slices.Sorted(maps.Keys(bytes)) {
		kinds = append(kinds, kind+" "+whole(bytes[kind]))
	}
	for _, child := range t.SilentChildren {
		children = append(children, strings.TrimSpace(child.Address+" "+child.Name))
	}
	s.gap()
	if len(children) > 0 {
		s.row("Silent children", strings.Join(children, ", "))
	}
	s.row("Timers", "up to "+span(t.Traffic.LatenessSeconds)+" late")
	s.row("Received", countOf(t.Traffic.ReceivedDatagrams, "datagram")+", "+countOf(t.Traffic.ReceivedBytes, "byte"))
	s.row("Sent", countOf(t.Traffic.SentDatagrams, "datagram")+", "+countOf(t.Traffic.SentBytes, "byte"))
	s.row("Bytes by kind", cmp.Or(strings.Join(kinds, ", "), "none"))
}

func showMessages(s *screen, t api.Trace) {
	if len(t.Messages) == 0 {
		return
	}
	s.gap()
	s.row("MESSAGE", "AT", "PEER", "NAME", "REGION", "ROLE", "NODES", "BYTES", "TRIES", "ACKNOWLEDGED")
	for _, m := range t.Messages {
		what, nodes, bytes, tries, acked := m.Kind+" from", "-", "-", "-", "-"
		if m.Nodes > 0 {
			nodes = whole(m.Nodes)
		}
		if m.Direction == "sent" {
			what, bytes, tries, acked = m.Kind+" to", whole(m.Bytes), whole(m.Tries), "no"
		}
		if m.AckedSeconds != nil {
			acked = "after " + span(*m.AckedSeconds-m.AtSeconds)
		}
		s.row(what, afterClose(m.AtSeconds), m.Peer.Address, cmp.Or(m.Peer.Name, "?"), cmp.Or(m.Peer.Region, "?"), cmp.Or(m.Peer.Role, "-"), nodes, bytes, tries, acked)
	}
	if t.OmittedMessages > 0 {
		s.linef("Not kept: %s.", countOf(t.OmittedMessages, "later message"))
	}
}

func showTotals(s *screen, title string, totals []api.TracedTotal) {
	if len(totals) == 0 {
		return
	}
	s.gap()
	s.row(title, "AT", "NODES", "MAKER", "GIVER", "COUNTS THIS NODE")
	for i, t := range totals {
		number, nodes, giver, included := whole(cmp.Or(t.Stripe, i+1)), whole(t.Counted), "this node", "not known to"
		if t.Maker == "" {
			s.row(number, "-", "no total", "-", "-", "-")
			continue
		}
		if t.Expected > 0 {
			nodes += " of " + whole(t.Expected)
		}
		if t.Giver != nil {
			giver = t.Giver.Address
		}
		if t.Included {
			included = "yes"
		}
		s.row(number, afterClose(t.AtSeconds), nodes, t.Maker, giver, included)
	}
}

func afterClose(seconds float64) string { return fmt.Sprintf("%+.3fs", seconds) }

// runs writes rising numbers as "3 to 5, 8".
func runs(numbers []int64) string {
	var parts []string
	for len(numbers) > 0 {
		length := 1
		for length < len(numbers) && numbers[length] == numbers[0]+int64(length) {
			length++
		}
		part := fmt.Sprint(numbers[0])
		if length > 1 {
			part += fmt.Sprint(" to ", numbers[length-1])
		}
		parts, numbers = append(parts, part), numbers[length:]
	}
	return strings.Join(parts, ", ")
}
