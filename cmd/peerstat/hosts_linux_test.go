package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"peerstat/internal/testtool"
)

// onHosts runs the calling test again where it can make hosts, as testtool.Isolated does. No datagram leaves its namespaces.
func onHosts(t *testing.T) bool {
	t.Helper()
	testtool.Need(t, "nsenter")
	return testtool.Isolated(t, "ip link add name lan type bridge mcast_snooping 0", "ip link set lan up")
}

// host is a machine: network and mount namespaces, which last as long as the process that holds them.
type host struct {
	t     *testing.T
	pid   int
	hosts string // its /etc/hosts
}

// newHost returns a machine with an eth0 on a router's link, or with a nil router on the test's own.
func newHost(t *testing.T, router *host, addresses ...string) *host {
	t.Helper()
	cmd := exec.Command("unshare", "-n", "-m", "sh", "-c", "echo ready; exec cat")
	_, err := cmd.StdinPipe()
	testtool.Must(t, err)
	testtool.Start(t, cmd).Await(t, "(ready)")
	h := &host{t: t, pid: cmd.Process.Pid, hosts: writeFile(t)}
	h.sh("mount --bind %s /etc/hosts; mount --bind %s /etc/resolv.conf; ip link set lo up", h.hosts, writeFile(t, "nameserver 127.0.0.1"))
	if router == nil {
		router = &host{t: t, pid: os.Getpid()}
	}
	router.sh("ip link add name %s type veth peer name eth0 index 100 netns %d; ip link set %[1]s master lan up", h.port(), h.pid)
	h.sh("ip link set eth0 up")
	for _, a := range addresses {
		if strings.Contains(a, ":") {
			a += " nodad"
		}
		h.sh("ip address add dev eth0 %s", a)
	}
	return h
}

// port names the far end of its cable.
func (h *host) port() string { return fmt.Sprint("to", h.pid) }

func (h *host) enter(command ...string) []string {
	if h.pid == os.Getpid() {
		return command
	}
	return append([]string{"nsenter", "-t", fmt.Sprint(h.pid), "-n", "-m"}, command...)
}

func (h *host) sh(format string, args ...any) {
	h.t.Helper()
	command := h.enter("sh", "-ec", fmt.Sprintf(format, args...))
	if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
		h.t.Fatalf("%s: %v\n%s", command, err, out)
	}
}

// resolves replaces the lines of its /etc/hosts.
func (h *host) resolves(lines ...string) {
	h.t.Helper()
	testtool.Must(h.t, os.WriteFile(h.hosts, []byte(strings.Join(lines, "\n")+"\n"), 0o600))
}

// dial connects from inside the host. The thread goes back afterwards, since processes that it has started would end with it.
func (h *host) dial(_ context.Context, network, address string) (net.Conn, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return nil, err
	}
	defer home.Close()
	inside, err := os.Open(fmt.Sprintf("/proc/%d/ns/net", h.pid))
	if err != nil {
		return nil, err
	}
	defer inside.Close()
	if err := unix.Setns(int(inside.Fd()), unix.CLONE_NEWNET); err != nil {
		return nil, err
	}
	conn, err := net.Dial(network, address)
	return conn, errors.Join(err, unix.Setns(int(home.Fd()), unix.CLONE_NEWNET))
}

// startOn runs a node on a host, bound to all its addresses as by default.
func (n *network) startOn(h *host, join string, flags ...string) *process {
	n.t.Helper()
	command := n.command(slices.Concat([]string{"--bind", ":7479", "--join", join}, flags)...)
	p := launch(n.t, nil, h.enter(command...)...).awaitStart()
	p.client.Transport.(*http.Transport).DialContext = h.dial
	return p
}

func (n *network) addOn(h *host, join string, flags ...string) *process {
	n.t.Helper()
	p := n.startOn(h, join, flags...)
	n.nodes = append(n.nodes, p)
	return p
}

// wantWhole requires a whole, right answer on every node, and no problem with any node's network.
func (n *network) wantWhole() {
	n.t.Helper()
	for _, p := range n.nodes {
		p.awaitConverged(len(n.nodes))
	}
	n.check(n.feed())
	for i, p := range n.nodes {
		eventually(n.t, fmt.Sprintf("node %d has no problem", i), func() bool {
			return !slices.ContainsFunc([]string{"unreachable", "no_peers", "name_clash", "cannot_send", "mtu"}, p.has)
		})
	}
}

func (p *process) awaitAddress(want string) {
	p.t.Helper()
	testtool.Within(p.t, patience, func() (bool, string) {
		got := p.status().Advertise
		return got == want, fmt.Sprintf("it advertises %q, not %q", got, want)
	})
}
