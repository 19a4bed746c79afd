package main

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"peerstat/api"
	"peerstat/internal/testtool"
)

// admitOnlyReplies is what a home router or a stateful firewall does.
const admitOnlyReplies = "iptables -A %s -i eth0 -m conntrack ! --ctstate ESTABLISHED -j DROP"

// newRouter returns a host that translates for 192.168.0.0/24, with the kernel's NAT.
func newRouter(t *testing.T, outside, options string) *host {
	r := newHost(t, nil, outside)
	// Without an address of its own a bridge takes one of its ports', and so changes it as hosts are added.
	r.sh("ip link add name lan address 02:00:00:00:00:01 type bridge; ip address add 192.168.0.1/24 dev lan; ip link set lan up; echo 1 >/proc/sys/net/ipv4/ip_forward")
	r.sh("iptables -t nat -A POSTROUTING -o eth0 -j MASQUERADE %s; "+admitOnlyReplies+"; "+admitOnlyReplies, options, "FORWARD", "INPUT")
	return r
}

func (r *host) newInside(i int) *host {
	h := newHost(r.t, r, fmt.Sprintf("192.168.0.%d/24", 10+i))
	h.sh("ip route add default via 192.168.0.1")
	return h
}

// wantGuests requires that the nodes from one on are guests, and that none is any node's parent or contact.
func (n *network) wantGuests(first int) {
	n.t.Helper()
	for i, p := range n.nodes {
		if s := p.status(); (s.Host != "") != (i >= first) || (s.Advertise == "") != (i >= first) {
			n.t.Errorf("node %d advertises %q, and its host is %q", i, s.Advertise, s.Host)
		}
		for _, peer := range get[api.Peers](p, "/v1/peers").Peers {
			guest := strings.HasPrefix(peer.Address, "guest")
			if guest && (peer.Contact || peer.Role != "" && peer.Role != "child") || i >= first && peer.Role == "child" {
				n.t.Errorf("node %d has the peer %+v", i, peer)
			}
		}
	}
}

// Three sites have the same private addresses, and only one of them has a reachable node. One router keeps ports where it can.
func TestFourNodesInFiveAreBehindNAT(t *testing.T) {
	testtool.Need(t, "iptables")
	if !onHosts(t) {
		return
	}
	n := newNetwork(t, 0)
	for i, region := range []string{"dc", "dc", "shop0"} {
		n.addOn(newHost(t, nil, ipv4(i)), ipv4Seeds, "--region", region)
	}
	var routers, inside []*host
	for site, options := range []string{"--random-fully", "--random-fully", ""} {
		routers = append(routers, newRouter(t, ipv4(100+site), options))
		for i := range 4 {
			inside = append(inside, routers[site].newInside(i))
			n.addOn(inside[len(inside)-1], ipv4Seeds, "--region", fmt.Sprint("shop", site))
		}
	}
	n.wantWhole()
	n.wantGuests(3)

	// A router that gets a new address forgets every mapping. No epoch is short for that.
	var epochs []int64
	for site, r := range routers {
		epochs = append(epochs, n.feed())
		r.sh("ip address del %s dev eth0; ip address add %s dev eth0", ipv4(100+site), ipv4(200+site))
	}
	n.check(epochs...)
	hits := n.wantRoutesOnAll()
	for _, p := range n.nodes[3:] {
		p.wantPast(epochs[0], len(n.nodes), 4, hits)
	}

	// A guest that stops hands over its readings, and comes back.
	fed := n.feed()
	n.nodes[14].Signal(t, syscall.SIGTERM)
	n.nodes[14].ExitWithin(t, patience)
	if a := n.nodes[13].final(fed, ""); a.Gauges["g"].Count != 15 {
		t.Errorf("after a guest's stop the answer is %+v", a)
	}
	n.named = 14
	n.nodes[14] = n.startOn(inside[11], ipv4Seeds, "--region", "shop2")
	n.wantWhole()

	// The first site loses its only reachable node, and borrows too. A guest dies as well.
	n.nodes[2].Kill()
	n.nodes[7].Kill()
	n.nodes = slices.Delete(slices.Delete(n.nodes, 7, 8), 2, 3)
	n.settle().check(n.feed())
	n.wantGuests(2)
}

// wantPast requires the history of an epoch that feed wrote, by region, and a window that has it.
func (p *process) wantPast(epoch int64, nodes, regions, hits int) {
	p.t.Helper()
	past := get[api.History](p, "/v1/history?by=region&after=%d", epoch-1).Answers
	if len(past) == 0 || past[0].Epoch != epoch || len(past[0].Regions) != regions {
		p.t.Fatalf("its history is %+v", past)
	}
	var readings uint64
	for _, r := range past[0].Regions {
		readings += r.Gauges["g"].Count
	}
	if readings != uint64(nodes) {
		p.t.Errorf("the regions of epoch %d have %d readings", epoch, readings)
	}
	testtool.Within(p.t, patience, func() (bool, string) {
		a := get[api.Answer](p, "/v1/answer?window=2m&metric=hits")
		return a.Counters["hits"].Sum.String() == fmt.Sprint(hits), fmt.Sprintf("its window is %+v", a)
	})
}

func TestAHostBehindAStatefulFirewallIsAGuestUntilThatOpens(t *testing.T) {
	testtool.Need(t, "iptables")
	if !onHosts(t) {
		return
	}
	n, _ := ipv4Fleet(t, 2)
	h := newHost(t, nil, ipv4(2))
	h.sh(admitOnlyReplies, "INPUT")
	p := n.addOn(h, ipv4Seeds)
	n.wantWhole()
	n.wantGuests(2)
	h.sh("iptables -F INPUT")
	p.awaitAddress("10.16.0.3:7479")
	n.wantWhole()
}

// The seed has a forwarded port, as a cloud machine has with its public address, and no --advertise.
func TestASeedTakesTheAddressAtWhichItIsCalled(t *testing.T) {
	testtool.Need(t, "iptables")
	if !onHosts(t) {
		return
	}
	n, router := newNetwork(t, 0), newRouter(t, ipv4(0), "")
	router.sh("iptables -t nat -A PREROUTING -i eth0 -p udp --dport 7479 -j DNAT --to 192.168.0.10; iptables -I FORWARD -m conntrack --ctstate DNAT -j ACCEPT")
	seed := n.addOn(router.newInside(0), "")
	n.addOn(newHost(t, nil, ipv4(1)), "10.16.0.1")
	n.addOn(newRouter(t, ipv4(2), "").newInside(0), "10.16.0.1")
	seed.awaitAddress("10.16.0.1:7479")
	n.wantWhole()
	n.wantGuests(2)
}

// No knock gets through such a firewall, so none of the nodes is known to be reachable.
func TestFirewallsMayAdmitOnlyTheUsualPort(t *testing.T) {
	testtool.Need(t, "iptables")
	if !onHosts(t) {
		return
	}
	n := newNetwork(t, 0)
	for i := range 3 {
		h := newHost(t, nil, ipv4(i))
		h.sh("iptables -A INPUT -i eth0 -p udp ! --sport 7479 -j DROP")
		n.addOn(h, ipv4Seeds)
	}
	n.wantWhole()
	n.wantGuests(3)
}

// Its neighbours reach a node at its private address. That must not outweigh the seeds, which do not.
func TestANeighboursKnockDoesNotMakeAPrivateAddressReachable(t *testing.T) {
	testtool.Need(t, "iptables")
	if !onHosts(t) {
		return
	}
	n, _ := ipv4Fleet(t, 2, "--region", "dc")
	router := newRouter(t, ipv4(100), "")
	for i := range 4 {
		n.addOn(router.newInside(i), ipv4Seeds+",192.168.0.10", "--region", "shop")
	}
	n.wantWhole()
	n.check(n.feed(), n.feed(), n.feed(), n.feed()) // guests test again after 2 s and 6 s
	n.wantGuests(2)
	for _, p := range n.nodes[2:] {
		if text := p.Text(); strings.Count(text, "as a guest") != 1 {
			t.Errorf("a node has changed its mind:\n%s", text)
		}
	}
}
