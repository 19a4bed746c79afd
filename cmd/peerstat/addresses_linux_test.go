package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/testtool"
)

const ipv4Seeds = "10.16.0.1,10.16.0.2"

func ipv4(i int) string { return fmt.Sprintf("10.16.0.%d/16", i+1) }
func ipv6(i int) string { return fmt.Sprintf("2001:db8::%d/64", i+1) }

// ipv4Fleet starts a node on each of so many hosts.
func ipv4Fleet(t *testing.T, size int, flags ...string) (n *network, hosts []*host) {
	n = newNetwork(t, 0)
	for i := range size {
		hosts = append(hosts, newHost(t, nil, ipv4(i)))
		n.addOn(hosts[i], ipv4Seeds, flags...)
	}
	n.wantWhole()
	return n, hosts
}

func TestAHostThatGetsANewAddressIsCountedAgain(t *testing.T) {
	if !onHosts(t) {
		return
	}
	n, hosts := ipv4Fleet(t, 4)
	hosts[3].sh("ip address del %s dev eth0; ip address add 10.16.0.104/16 dev eth0", ipv4(3))
	n.nodes[3].awaitAddress("10.16.0.104:7479")
	n.wantWhole()
}

func TestATemporaryAddressIsLeftWhenItEnds(t *testing.T) {
	testtool.Long(t)
	if !onHosts(t) {
		return
	}
	n := newNetwork(t, 0)
	for i := range 3 {
		n.addOn(newHost(t, nil, ipv6(i)), "2001:db8::1")
	}
	private := newHost(t, nil)
	private.sh("cd /proc/sys/net/ipv6/conf/eth0; echo 0 >accept_dad; echo 2 >use_tempaddr; ip address add %s dev eth0 nodad mngtmpaddr", ipv6(3))
	time.Sleep(time.Second) // the kernel makes the temporary address beside the command
	p := n.addOn(private, "2001:db8::1")
	n.wantWhole()
	first := p.status().Advertise
	if first == "[2001:db8::4]:7479" {
		t.Fatal("it has not taken the temporary address, so the test shows nothing")
	}
	private.sh("ip -6 address flush dev eth0 temporary")
	p.awaitAddress("[2001:db8::4]:7479")
	n.wantWhole()
}

// Every host has the same service addresses, one on the loopback and one on an interface that is listed before eth0.
// The seed knows its own name as 127.0.1.1, as in Debian, and so has no route by which to guess its address.
func TestAnAddressThatEveryHostHasIsNotKept(t *testing.T) {
	if !onHosts(t) {
		return
	}
	n := newNetwork(t, 0)
	var late *host
	for i := range 4 {
		late = newHost(t, nil, ipv4(i))
		late.sh("ip address add 192.0.2.80/32 dev lo; ip link add a0 type veth peer name a1; ip address add 192.0.2.81/32 dev a0; ip link set a0 up; ip link set a1 up")
		late.resolves([]string{"127.0.1.1 seed.test", "10.16.0.1 seed.test", "10.16.0.1 seed.test", ""}[i])
		n.addOn(late, "seed.test")
	}
	late.resolves("10.16.0.1 seed.test") // its resolver was down when it started
	n.wantWhole()
	for i, p := range n.nodes {
		p.awaitAddress(fmt.Sprintf("10.16.0.%d:7479", i+1))
	}
}

func TestSeedsMayGainIPv6WhileSomeHostsHaveNone(t *testing.T) {
	testtool.Long(t)
	if !onHosts(t) {
		return
	}
	n, names := newNetwork(t, 0), []string{"10.16.0.1 seeds.test", "10.16.0.2 seeds.test", "2001:db8::1 seeds.test", "2001:db8::2 seeds.test"}
	var hosts []*host
	for i := range 5 {
		hosts = append(hosts, newHost(t, nil, []string{ipv4(i), ipv6(i)}[:2-i/3]...))
		hosts[i].resolves(names[:2]...)
		n.addOn(hosts[i], "seeds.test")
	}
	n.wantWhole()
	for i, h := range hosts {
		h.resolves(names...)
		if i < 3 {
			n.nodes[i].Signal(t, syscall.SIGTERM)
			n.nodes[i].ExitWithin(t, patience)
			n.named = i
			n.nodes[i] = n.startOn(h, "seeds.test")
			n.settle()
		}
	}
	n.wantWhole()
}

func TestHostsOfBothFamiliesJoinThoseOfEither(t *testing.T) {
	if !onHosts(t) {
		return
	}
	n := newNetwork(t, 0)
	for i, addresses := range [][]string{{ipv4(0), ipv6(0)}, {ipv4(1), ipv6(1)}, {ipv4(2)}, {ipv4(3)}, {ipv6(4)}, {ipv6(5)}} {
		h := newHost(t, nil, addresses...)
		h.resolves("10.16.0.1 seeds.test", "10.16.0.2 seeds.test", "2001:db8::1 seeds.test", "2001:db8::2 seeds.test")
		p := n.addOn(h, "seeds.test")
		defer p.awaitAddress(fmt.Sprintf([]string{"10.16.0.%d:7479", "[2001:db8::%d]:7479"}[i/4], i+1))
	}
	n.wantWhole()
	n.wantRoutesOnAll()
}

// wantRoutesOnAll requires every node to read an epoch's labelled series whole. It returns the sum of all that it wrote.
func (n *network) wantRoutesOnAll() (hits int) {
	n.t.Helper()
	epoch, hits := n.feedFewRoutes(2)
	size := len(n.nodes)
	for i, p := range n.nodes {
		c := p.final(epoch, "&by=route&metric=hits").Counters["hits"]
		wrong := slices.ContainsFunc(c.Groups, func(g api.Counter) bool { return g.Sum.String() != fmt.Sprint(size*(size+1)/2) })
		if len(c.Groups) != fewRoutes || wrong {
			n.t.Errorf("node %d reads %d groups with a sum of %v", i, len(c.Groups), c.Sum)
		}
	}
	return hits
}

// fewRoutes are too many for the headline.
const fewRoutes = 500

// feedFewRoutes writes to every node in so many epochs in a row. It returns the last, and the sum of all writes that were taken.
func (n *network) feedFewRoutes(epochs int) (last int64, hits int) {
	n.t.Helper()
	last = testtool.InEpochs(n.t, time.Second, epochs, func(_ int, epoch int64) {
		for i, p := range n.nodes {
			var writes []string
			for r := range fewRoutes {
				writes = append(writes, fmt.Sprintf(`{"epoch":%d,"labels":{"route":"/%x/%060d"},"counters":{"hits":%d}}`, epoch, r*7919, r, i+1))
			}
			if code, text := p.do("POST", "/v1/readings", "["+strings.Join(writes, ",")+"]"); code == 200 {
				hits += fewRoutes * (i + 1)
			} else if code != 409 || !isOver(epoch) {
				n.t.Fatalf("writing to epoch %d: %d %s", epoch, code, text)
			}
		}
	})
	return last, hits
}

func TestWhereLargeDatagramsVanishTotalsAreWholeAndTheCauseIsNamed(t *testing.T) {
	if !onHosts(t) {
		return
	}
	n, hosts := ipv4Fleet(t, 4)
	for _, h := range hosts[2:] {
		(&host{t: t, pid: os.Getpid()}).sh("ip link set %s mtu 1100", h.port())
	}
	eventually(t, "a node names the cause", func() bool {
		n.feedFewRoutes(1)
		return slices.ContainsFunc(n.nodes, func(p *process) bool { return p.has("mtu") && strings.Contains(p.Text(), "1024 bytes") })
	})
	n.wantRoutesOnAll()
}
