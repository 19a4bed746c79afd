package agent

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"peerstat/internal/base/clock"
)

// localAddresses returns the addresses at which a socket that is bound at bind takes datagrams, likeliest to be reached first:
// those that route to the seeds, and then the interfaces'. A loopback address is returned only if there is no other.
func localAddresses(bind netip.AddrPort, seeds []netip.AddrPort) ([]netip.AddrPort, error) {
	if !bind.Addr().IsUnspecified() {
		return []netip.AddrPort{bind}, checkZone(bind.Addr())
	}
	var ips []netip.Addr
	for _, seed := range seeds {
		ips = append(ips, sourceFor(seed))
	}
	ofInterfaces, err := interfaceAddresses()
	if err != nil {
		return nil, fmt.Errorf("cannot list this machine's addresses, so name one: %w", err)
	}
	ips = append(ips, ofInterfaces...)
	for _, usable := range []func(netip.Addr) bool{netip.Addr.IsGlobalUnicast, netip.Addr.IsLoopback} {
		var addrs []netip.AddrPort
		for _, ip := range ips {
			addr := netip.AddrPortFrom(ip, bind.Port())
			if usable(ip) && (ip.Is4() || bind.Addr().Is6()) && !slices.Contains(addrs, addr) {
				addrs = append(addrs, addr)
			}
		}
		if len(addrs) > 0 {
			return addrs, nil
		}
	}
	return nil, fmt.Errorf("this machine has no address at which peers could reach %v: name one", bind)
}

// sourceFor returns the address from which the machine would send to a peer, or zero if it has no route there.
func sourceFor(peer netip.AddrPort) netip.Addr {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(peer)) // sends nothing
	if err != nil {
		return netip.Addr{}
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
}

// interfaceAddresses lists the machine's addresses. Those of the loopback and of idle interfaces,
// such as a bridge with nothing on it, come last, since they are as a rule out of the peers' reach.
func interfaceAddresses() ([]netip.Addr, error) {
	all, err := net.InterfaceAddrs()
	if err != nil {
		return nil, err
	}
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	var unlikely []net.Addr
	for _, i := range interfaces {
		if i.Flags&net.FlagRunning == 0 || i.Flags&net.FlagLoopback != 0 {
			addrs, _ := i.Addrs() // it may have gone meanwhile
			unlikely = append(unlikely, addrs...)
		}
	}
	var first, last []netip.Addr
	for _, addr := range all {
		prefix, _ := netip.ParsePrefix(addr.String())
		if slices.ContainsFunc(unlikely, func(other net.Addr) bool { return other.String() == addr.String() }) {
			last = append(last, prefix.Addr())
		} else {
			first = append(first, prefix.Addr())
		}
	}
	return append(first, last...), nil
}

// firstAddress returns the address that --advertise names, or else the likeliest.
func (a *Agent) firstAddress(ctx context.Context) (first netip.AddrPort, err error) {
	if a.advertise, err = advertised(ctx, a.cfg.Resolver, a.cfg.Advertise, a.bind); err != nil || !a.chooses() {
		return a.advertise, err
	}
	var seeds []netip.AddrPort
	for _, e := range a.joins {
		if ip, err := netip.ParseAddr(e.host); err == nil {
			seeds = append(seeds, netip.AddrPortFrom(ip, e.port))
		}
	}
	slices.SortFunc(seeds, netip.AddrPort.Compare)
	addrs, err := localAddresses(a.ownPort(), seeds)
	if err != nil {
		return first, err
	}
	return addrs[0], nil
}

// chooses reports whether the node finds its own IP address.
func (a *Agent) chooses() bool { return !a.advertise.Addr().IsValid() }

// ownPort returns the bound address with the port at which peers reach it.
func (a *Agent) ownPort() netip.AddrPort {
	return netip.AddrPortFrom(a.bind.Addr(), a.advertise.Port())
}

// refreshLocal tells the node the machine's addresses, if they have changed. While they cannot be listed, the last stand.
func (a *Agent) refreshLocal(seeds []netip.AddrPort) {
	addrs, err := localAddresses(a.ownPort(), seeds)
	a.drive(func(now clock.Time) {
		if err == nil && !slices.Equal(addrs, a.local) {
			a.local = addrs
			a.node.SetLocal(now, addrs)
		}
	})
}

// oneFamily returns a name's addresses of one family, or a seed with both would count as two. That is the family of
// --advertise. Otherwise it is one that has a route, and as a rule IPv4, which a mixed fleet is likelier to share.
func (a *Agent) oneFamily(addrs []netip.AddrPort, preferIPv6 bool) []netip.AddrPort {
	if !a.chooses() {
		_, own := a.Addresses()
		return inFamilyOf(own, addrs)
	}
	slices.SortFunc(addrs, netip.AddrPort.Compare)
	if preferIPv6 {
		slices.Reverse(addrs)
	}
	if at := slices.IndexFunc(addrs, func(seed netip.AddrPort) bool { return sourceFor(seed).IsValid() }); at >= 0 {
		return inFamilyOf(addrs[at], addrs)
	}
	return addrs
}

// followLocal is refreshLocal with the present seeds.
func (a *Agent) followLocal() {
	a.mu.Lock()
	seeds := a.seeds
	a.mu.Unlock()
	a.refreshLocal(seeds)
}

// logMove logs a change of the node's address. A guest changes hosts unlogged. The caller holds the mutex.
func (a *Agent) logMove() {
	addr := a.node.Addr()
	switch {
	case addr.Same(a.addr):
	case addr.Reachable():
		a.log.Info("the node has a new address", "advertise", addr.AddrPort())
	default:
		a.log.Info("peers cannot reach this node unasked, as behind a NAT, so it takes part as a guest and carries nothing for others")
	}
	a.addr = addr
}
