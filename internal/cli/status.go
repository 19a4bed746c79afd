package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"peerstat/api"
	"peerstat/client"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show how a node is doing, and why it has no answer",
		Args:  cobra.NoArgs,
	}
	return withReport(cmd, (*client.Client).Status, showStatus)
}

func showStatus(s *screen, status api.Status) {
	s.linef("Epoch %d %s", status.Latest.Epoch, verdict(status.Latest))
	showShortfalls(s, status.Latest)
	if status.LeftOut != "" {
		s.linef("That answer does not count this node: %s.", status.LeftOut)
	}
	for _, p := range status.Problems {
		s.linef("Problem (%s): %s", p.Code, p.Message)
	}
	if status.Alerts != nil {
		showAlerts(s, *status.Alerts)
	}
	if status.Limits != nil {
		showHeldKeys(s, *status.Limits)
	}
	ready := "no, no answer has counted this process yet"
	if status.Ready {
		ready = "yes"
	}
	part := "taking part"
	switch {
	case status.Stopping:
		part = "stopping"
	case !status.Joined:
		part = "sitting it out until peers confirm the clock"
	case !status.Counted:
		part = "sitting it out"
	}
	traffic := status.Traffic
	s.gap()
	s.row("Node", fmt.Sprintf("%s in region %s of network %s", status.Name, status.Region, status.Network))
	s.row("Ready", ready)
	s.row("Process", fmt.Sprintf("peerstat %s, up %s", status.Version, span(status.UptimeSeconds)))
	s.row("Open epoch", fmt.Sprintf("%d, of length %s; this node is %s", status.Epoch, span(status.EpochSeconds), part))
	s.row("Clock offset", span(status.ClockOffsetSeconds))
	s.row("Address", fmt.Sprintf("%s, bound to %s", cmp.Or(status.Advertise, "none that peers reach, so a guest of "+status.Host), status.Bind))
	s.row("Seeds", cmp.Or(strings.Join(status.Seeds, ", "), "none"))
	s.row("Contacts", fmt.Sprintf("%s up, %s down; %s of round trips fail", whole(status.Contacts), whole(status.ContactsDown), share(status.Loss)))
	history := fmt.Sprintf("%s held; %s of its own not yet on another node", countOf(uint64(status.Rows), "row"), whole(status.RowsUntaken))
	if reach := status.HistoryReachSeconds; reach > 0 {
		history += fmt.Sprintf("; room for about %.3g days", reach/86400)
	}
	s.row("History", history)
	s.row("Keys", strings.Join(status.Keys, ", "))
	s.row("Sent", countOf(traffic.SentDatagrams, "datagram")+", "+countOf(traffic.SentBytes, "byte"))
	s.row("Received", countOf(traffic.ReceivedDatagrams, "datagram")+", "+countOf(traffic.ReceivedBytes, "byte"))

	drops := maps.Clone(status.Drops)
	maps.DeleteFunc(drops, func(_ string, n uint64) bool { return n == 0 })
	if len(drops) > 0 {
		s.gap()
		s.row("DROPPED", "SINCE START")
	}
	for _, reason := range slices.Sorted(maps.Keys(drops)) {
		s.row(reason, whole(drops[reason]))
	}
}

func showAlerts(s *screen, alerts api.Alerts) {
	for _, a := range alerts.Firing {
		var labels []string
		for _, name := range slices.Sorted(maps.Keys(a.Labels)) {
			if name != "alertname" {
				labels = append(labels, fmt.Sprintf("%s=%q", name, a.Labels[name]))
			}
		}
		s.row(strings.TrimSpace(fmt.Sprintf("Firing since %s: %s{%s} %s",
			a.FiredAt.Local().Format(time.DateTime), a.Labels["alertname"], strings.Join(labels, ", "), a.Annotations["summary"])))
	}
	if alerts.Omitted > 0 {
		s.linef("Firing, and not listed: %s.", countOf(alerts.Omitted, "alert"))
	} else if len(alerts.Firing) == 0 {
		s.linef("No alert is firing.")
	}
	for _, err := range alerts.Errors {
		s.linef("Alerting has an error: %s", err)
	}
}
