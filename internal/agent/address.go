package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"peerstat/internal/base/clock"
)

// DefaultPort is the gossip port of an address that names none.
const DefaultPort = 7479

// Resolver looks up a host's addresses, as net.Resolver does.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// endpoint is an address as a person writes it: a name or an IP address, and a port.
type endpoint struct {
	host string
	port uint16
}

func (e endpoint) String() string { return net.JoinHostPort(e.host, strconv.Itoa(int(e.port))) }

// parseEndpoint reads HOST:PORT, :PORT, or HOST alone, which takes defaultPort.
func parseEndpoint(text string, defaultPort uint16) (endpoint, error) {
	text = strings.TrimSpace(text)
	bare := text
	if strings.HasSuffix(text, "]") {
		bare = strings.Trim(text, "[]")
	}
	if ip, err := netip.ParseAddr(bare); err == nil {
		return endpoint{ip.String(), defaultPort}, nil
	}
	if _, err := strconv.Atoi(text); err == nil || strings.ContainsAny(text, "/ ;") {
		return endpoint{}, fmt.Errorf("%q is not an address: write HOST:PORT, such as 10.0.0.1:%d", text, DefaultPort)
	}
	if !strings.Contains(text, ":") {
		return endpoint{text, defaultPort}, nil
	}
	host, portText, err := net.SplitHostPort(text)
	if err != nil {
		return endpoint{}, fmt.Errorf("%w: write HOST:PORT, with an IPv6 address in brackets", err)
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return endpoint{}, fmt.Errorf("%q: the port must be a number up to 65535", text)
	}
	return endpoint{host, uint16(port)}, nil
}

// checkZone refuses an address that means something on one interface alone, since nodes pass addresses on to each other.
func checkZone(ip netip.Addr) error {
	if ip.Zone() != "" || ip.Is6() && !ip.Is4In6() && ip.IsLinkLocalUnicast() {
		return fmt.Errorf("%s is link-local or has a zone, and peers cannot pass that on: use a global or unique local address", ip)
	}
	return nil
}

// resolve returns the addresses of e to which a socket bound at bind can send.
func (e endpoint) resolve(ctx context.Context, r Resolver, bind netip.Addr) ([]netip.AddrPort, error) {
	ip, err := netip.ParseAddr(e.host)
	ips := []netip.Addr{ip}
	if err != nil {
		if ips, err = r.LookupNetIP(ctx, "ip", e.host); err != nil {
			return nil, err
		}
	}
	var addrs []netip.AddrPort
	for _, ip := range ips {
		ip = ip.Unmap()
		dualStack := bind == netip.IPv6Unspecified()
		if !ip.IsUnspecified() && !ip.IsMulticast() && checkZone(ip) == nil && (dualStack || ip.Is4() == bind.Is4()) {
			addrs = append(addrs, netip.AddrPortFrom(ip, e.port))
		}
	}
	if len(addrs) == 0 {
		return nil, fmt.Errorf("%s has no address that can be reached from --bind %s", e.host, bind)
	}
	return addrs, nil
}

// advertised returns the address at which peers are told to reach a socket bound at bind.
// Its IP address is zero if the node is to choose that.
func advertised(ctx context.Context, r Resolver, text string, bind netip.AddrPort) (netip.AddrPort, error) {
	e, err := parseEndpoint(text, bind.Port())
	if err != nil {
		return netip.AddrPort{}, err
	}
	if e.port == 0 {
		return netip.AddrPort{}, errors.New("peers cannot reach port 0")
	}
	if e.host == "" {
		return netip.AddrPortFrom(netip.Addr{}, e.port), nil
	}
	if ip, err := netip.ParseAddr(e.host); err == nil {
		if ip = ip.Unmap(); ip.IsUnspecified() || ip.IsMulticast() {
			return netip.AddrPort{}, fmt.Errorf("peers cannot reach %s: give an address of this machine, or leave the flag out", ip)
		}
		return netip.AddrPortFrom(ip, e.port), checkZone(ip)
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	addrs, err := e.resolve(ctx, r, bind.Addr())
	if err != nil {
		return netip.AddrPort{}, err
	}
	return addrs[0], nil
}

// followAdvertised keeps looking up the host name in --advertise, if it has one, until ctx ends.
func (a *Agent) followAdvertised(ctx context.Context) {
	e, _ := parseEndpoint(a.cfg.Advertise, a.bind.Port()) // New has checked it
	if _, err := netip.ParseAddr(e.host); err == nil || e.host == "" {
		return
	}
	for sleep(ctx, min(a.cfg.Epoch, lookupAdvertised)) {
		lookup, cancel := context.WithTimeout(ctx, lookupTimeout)
		addrs, err := e.resolve(lookup, a.cfg.Resolver, a.bind.Addr())
		cancel()
		// Through a resolver's outage the last address stands.
		if _, old := a.Addresses(); err == nil && !slices.Contains(addrs, old) {
			moved := inFamilyOf(old, addrs)[0]
			a.drive(func(now clock.Time) { a.node.Move(now, moved) })
		}
	}
}

// inFamilyOf returns the addresses of one name that are IPv4 or IPv6 as own is, or all if there are none.
func inFamilyOf(own netip.AddrPort, addrs []netip.AddrPort) []netip.AddrPort {
	other := func(a netip.AddrPort) bool { return a.Addr().Is4() != own.Addr().Is4() }
	if same := slices.DeleteFunc(slices.Clone(addrs), other); len(same) > 0 {
		return same
	}
	return addrs
}
