package agent

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"
)

// hosts is a resolver with fixed answers.
type hosts map[string][]netip.Addr

func (h hosts) LookupNetIP(_ context.Context, _, host string) ([]netip.Addr, error) {
	if addrs, ok := h[host]; ok {
		return addrs, nil
	}
	return nil, errors.New("no such host")
}

func TestJoinListsAsPeopleWriteThem(t *testing.T) {
	got, err := parseJoins([]string{"10.0.0.1", " a.test:1 b.test,", "[::1]:2", "::1"})
	if want := "[10.0.0.1:7479 a.test:1 b.test:7479 [::1]:2 [::1]:7479]"; err != nil || fmt.Sprint(got) != want {
		t.Errorf("got %v, error %v, want %s", got, err, want)
	}
	for _, bad := range []string{"7479", ":7479", "0.0.0.0:7479", "a.test:0", "a.test:70000", "a.test:", "udp://a.test:1", "a.test;b.test", "a:b:c",
		"[fe80::1%eth0]", "[fe80::1%eth0]:7000", "fe80::1",
		strings.Repeat("a.test,", maxJoins+1)} {
		if got, err := parseJoins([]string{bad}); err == nil {
			t.Errorf("%q is taken as %v", bad, got)
		}
	}
}

func firstAddress(t *testing.T, r Resolver, advertise, bind string, joins ...endpoint) (netip.AddrPort, error) {
	a := &Agent{cfg: Config{Advertise: advertise, Resolver: r}, bind: netip.MustParseAddrPort(bind), joins: joins}
	return a.firstAddress(t.Context())
}

func TestTheAdvertisedAddress(t *testing.T) {
	resolver := hosts{
		"both.test": {netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("::ffff:192.0.2.1")},
		"null.test": {netip.IPv4Unspecified()},
	}
	for _, c := range []struct{ bind, flag, want string }{
		{"192.0.2.9:7", "", "192.0.2.9:7"},
		{"192.0.2.9:7", ":8", "192.0.2.9:8"},
		{"[::]:7", "192.0.2.1", "192.0.2.1:7"},
		{"[::]:7", "[2001:db8::2]:8", "[2001:db8::2]:8"},
		{"192.0.2.9:7", "both.test:8", "192.0.2.1:8"},
		{"[2001:db8::9]:7", "both.test", "[2001:db8::1]:7"},
		{"[::]:7", "0.0.0.0", ""},
		{"[::]:7", "[::ffff:0.0.0.0]:7", ""},
		{"[::]:7", "224.0.0.1:7", ""},
		{"[::]:7", "null.test", ""},
		{"[::]:7", "absent.test", ""},
		{"[::]:7", "192.0.2.1:0", ""},
	} {
		got, err := firstAddress(t, resolver, c.flag, c.bind)
		if (err != nil) != (c.want == "") || err == nil && got.String() != c.want {
			t.Errorf("--bind %s --advertise %q: got %v, error %v, want %q", c.bind, c.flag, got, err, c.want)
		}
	}
}

func TestAWildcardBindAdvertisesARealAddress(t *testing.T) {
	got, err := firstAddress(t, hosts{}, "", "[::]:7", endpoint{"absent.test", 1}, endpoint{"127.0.0.1", 1})
	if ip := got.Addr(); err != nil || got.Port() != 7 || !ip.IsGlobalUnicast() && !ip.IsLoopback() {
		t.Errorf("got %v, error %v", got, err)
	}
}

func TestAZoneIsParsedWithItsPortAndNotAdvertised(t *testing.T) {
	if e, err := parseEndpoint("[fe80::1%eth0]:7000", 1); err != nil || e != (endpoint{"fe80::1%eth0", 7000}) {
		t.Errorf("got %v, %v", e, err)
	}
	for flag, bind := range map[string]string{"[fe80::1%eth0]:7000": "[::]:7", "": "[fe80::1%eth0]:7"} {
		if _, err := firstAddress(t, hosts{}, flag, bind); err == nil || !strings.Contains(err.Error(), "link-local") {
			t.Errorf("--advertise %q with --bind %s gives %v", flag, bind, err)
		}
	}
}
