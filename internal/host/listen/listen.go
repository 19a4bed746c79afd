// Package listen opens a socket on every address that a host's name stands for. Package net takes only
// one of them, and a client that resolves the name to another then reaches nothing.
package listen

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// Opener binds a socket, and returns its address too.
type Opener[T io.Closer] func(address string) (T, net.Addr, error)

// All calls open once for each of this machine's addresses that some HOST:PORTs stand for, in order, and for a name
// IPv4 first. A name's addresses get the same port, also if it is 0. After a failure none is left open.
func All[T io.Closer](addresses []string, open Opener[T]) ([]T, error) {
	o := opening[T]{open: open, bound: map[string]bool{}}
	for _, address := range addresses {
		if err := o.add(strings.TrimSpace(address)); err != nil {
			Close(o.sockets)
			return nil, err
		}
	}
	return o.sockets, nil
}

type opening[T io.Closer] struct {
	open    Opener[T]
	sockets []T
	bound   map[string]bool
}

func (o *opening[T]) add(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("%w: write HOST:PORT", err)
	}
	hosts, err := hostsOf(host)
	if err != nil {
		return err
	}
	var absent []error
	for _, host := range hosts {
		if o.bound[net.JoinHostPort(host, port)] {
			continue
		}
		socket, bound, err := o.open(net.JoinHostPort(host, port))
		switch {
		case errors.Is(err, syscall.EADDRNOTAVAIL), errors.Is(err, syscall.EAFNOSUPPORT): // It is another machine's, or this one has no IPv6.
			absent = append(absent, err)
		case err != nil:
			return err
		default:
			_, port, _ = net.SplitHostPort(bound.String())
			o.sockets, o.bound[net.JoinHostPort(host, port)] = append(o.sockets, socket), true
		}
	}
	if len(absent) == len(hosts) {
		return errors.Join(absent...)
	}
	return nil
}

// Close closes sockets that have not been used.
func Close[T io.Closer](sockets []T) {
	for _, socket := range sockets {
		_ = socket.Close() // Nothing was written.
	}
}

// BareHost returns the name or IP address that an address consists of, if it has no port.
func BareHost(address string) (host string, isBare bool) {
	host = strings.Trim(strings.TrimSpace(address), "[]")
	_, notIP := netip.ParseAddr(host)
	_, notNumber := strconv.Atoi(host)
	return host, notIP == nil || notNumber != nil && !strings.Contains(host, ":")
}

func hostsOf(host string) (hosts []string, err error) {
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return []string{host}, nil
	}
	if strings.EqualFold(strings.TrimSuffix(host, "."), "localhost") { // Many clients take it for both, whatever /etc/hosts says.
		return []string{"127.0.0.1", "::1"}, nil
	}
	addrs, err := net.DefaultResolver.LookupNetIP(context.Background(), "ip", host)
	for i := range addrs {
		addrs[i] = addrs[i].Unmap()
	}
	slices.SortFunc(addrs, netip.Addr.Compare)
	for _, addr := range slices.Compact(addrs) {
		hosts = append(hosts, addr.String())
	}
	return hosts, err
}
