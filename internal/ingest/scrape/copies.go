package scrape

// One page that is listed twice would count twice. This file finds such copies, by their URLs or else by their replies.

import (
	"cmp"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"
)

// distinct returns the endpoints without those whose URL repeats an earlier one's.
func distinct(lists ...[]endpoint) []endpoint {
	seen := map[string]bool{}
	return slices.DeleteFunc(slices.Concat(lists...), func(e endpoint) bool {
		key := spelling(e.url)
		repeated := seen[key]
		seen[key] = true
		return repeated
	})
}

// spelling returns the same text for URLs that differ only in how they name this machine or the scheme's own port.
func spelling(u *url.URL) string {
	host := strings.ToLower(u.Hostname())
	if slices.Contains([]string{"127.0.0.1", "::1", "0.0.0.0", "::"}, host) {
		host = "localhost"
	}
	port := cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme])
	return strings.Join([]string{u.Scheme, u.User.String(), host, port, u.RequestURI()}, " ")
}

// socketOf returns the address at a connection's other end. All of this machine's addresses are one.
func socketOf(conn net.Conn) netip.AddrPort {
	local, _ := netip.ParseAddrPort(conn.LocalAddr().String())
	remote, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	if remote.Addr() == local.Addr() {
		return netip.AddrPortFrom(netip.IPv6Loopback(), remote.Port())
	}
	return remote
}

// sight is all that tells two replies apart, but for their values.
type sight struct {
	socket      netip.AddrPort
	path, query string
	started     time.Duration
	// series is a hash of the selected series, or zero if there are none.
	series uint64
}

func (p *page) sight(u *url.URL) sight {
	s := sight{socket: p.socket, path: strings.TrimSuffix(u.Path, "/"), query: u.RawQuery, started: p.process.started}
	for _, f := range p.found {
		for _, one := range f.series {
			s.series += one.id + 1
		}
	}
	return s
}

// leaveOutCopy reports whether the page looks just like another target's. It may yet be
// another site on the same socket, so the metrics that it has are flagged.
func (t *target) leaveOutCopy(r *round, p *page) bool {
	t.sight = p.sight(t.url)
	i := slices.IndexFunc(r.targets, func(other *target) bool { return other != t && !other.isCopy && other.sight == t.sight })
	t.isCopy = i >= 0 && t.sight.series != 0
	if !t.isCopy {
		return false
	}
	r.doubts.Add("%s is left out, since it looks like the same page as %s: list it once, or if they are two pages give one URL a query, such as ?2", t.name, r.targets[i].name)
	for i, f := range p.found {
		if len(f.series) > 0 {
			r.Metric(p.selectors[i].Key).Flag()
		}
	}
	return true
}
