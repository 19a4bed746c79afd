package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	"peerstat/api"
	"peerstat/client"
)

func peersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "peers",
		Short: "List a node's parents, children and contacts, and the state of each link",
		Long: `List a node's parents, children and contacts, with round trips and when each was last heard.
No link is tested for this, so a contact that the node has had no need of is "untried".`,
		Args: cobra.NoArgs,
	}
	return withReport(cmd, (*client.Client).Peers, showPeers)
}

// peerTroubles explain the states that need looking into.
var peerTroubles = []struct {
	state   api.PeerState
	meaning string
}{
	{api.PeerOneWay, "the peer is heard, but does not acknowledge what this node sends. Check the firewall and the route from here to there"},
	{api.PeerRelayed, "the peer is up, but heard only through a third node. Check the firewall and the route from there to here"},
	{api.PeerSlow, "replies take longer than distance explains. The link is congested, or the peer's host is short of CPU"},
	{api.PeerSilent, "the peer does not answer. It has stopped, is paused or is cut off"},
}

func showPeers(s *screen, peers api.Peers) {
	if len(peers.Peers) == 0 {
		s.linef("This node knows no peer.")
		return
	}
	count := map[api.PeerState]int{}
	s.row("PEER", "NAME", "REGION", "ROLE", "STATE", "ROUND TRIP", "LAST HEARD", "UNANSWERED")
	for _, p := range peers.Peers {
		role, roundTrip, heard := "-", "-", "never"
		if p.Contact {
			role = "contact"
		}
		if p.RoundTripSeconds != nil {
			roundTrip = span(max(*p.RoundTripSeconds, 0.001)) // it is measured in whole milliseconds
		}
		if p.HeardSecondsAgo != nil {
			heard = span(*p.HeardSecondsAgo) + " ago"
		}
		if p.State == api.PeerRelayed && p.RelayedSecondsAgo != nil {
			heard += " (relayed " + span(*p.RelayedSecondsAgo) + " ago)"
		}
		count[p.State]++
		s.row(p.Address, cmp.Or(p.Name, "?"), cmp.Or(p.Region, "?"), cmp.Or(p.Role, role), string(p.State), roundTrip, heard, whole(p.Unanswered))
	}
	for _, trouble := range peerTroubles {
		if n := count[trouble.state]; n > 0 {
			s.gap()
			s.linef("%s (%s): %s.", trouble.state, whole(n), trouble.meaning)
		}
	}
}
