package agent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"peerstat/internal/base/clock"
)

const (
	// maxJoins and maxSeedsPerName bound the seed list. A name may stand for a whole fleet.
	maxJoins        = 64
	maxSeedsPerName = 8

	lookupTimeout = 5 * time.Second
	// A new node looks its names up each second, since they often appear just after it does.
	// Later it spares the resolver, which the whole fleet shares. With peers it needs its
	// seeds only to find the other side of a partition.
	eagerLookups = 15
	lookupEager  = time.Second
	lookupAlone  = 5 * time.Second
	lookupJoined = 30 * time.Second
	// A name with more addresses than crowdedName is looked up more rarely in proportion, since each of those
	// nodes asks and each reply is longer. Together they then ask about twice a second.
	crowdedName = 64
	// lookupAdvertised is the longest that a node stays out of reach after its own name has moved.
	lookupAdvertised = 10 * time.Second
)

// parseJoins reads the --join addresses, which may be set apart by commas or spaces.
func parseJoins(texts []string) ([]endpoint, error) {
	var seeds []endpoint
	for text := range strings.FieldsSeq(strings.ReplaceAll(strings.Join(texts, ","), ",", " ")) {
		e, err := parseEndpoint(text, DefaultPort)
		if err != nil {
			return nil, err
		}
		if ip, _ := netip.ParseAddr(e.host); e.host == "" || e.port == 0 || ip.IsUnspecified() {
			return nil, fmt.Errorf("%q names no peer: write HOST:PORT, such as 10.0.0.1:%d", text, DefaultPort)
		}
		if ip, _ := netip.ParseAddr(e.host); checkZone(ip) != nil {
			return nil, checkZone(ip)
		}
		seeds = append(seeds, e)
	}
	if len(seeds) > maxJoins {
		return nil, fmt.Errorf("%d addresses are over the limit of %d; three or so are enough", len(seeds), maxJoins)
	}
	return seeds, nil
}

// seedList is what each --join entry last resolved to.
type seedList struct {
	mu     sync.Mutex
	addrs  [][]netip.AddrPort
	errors []error
	// omitted is how many more addresses each has.
	omitted []int
}

// followSeeds gives the node its literal seeds at once, and keeps looking up the names until ctx ends.
func (a *Agent) followSeeds(ctx context.Context, joins []endpoint) {
	list := &seedList{addrs: make([][]netip.AddrPort, len(joins)), errors: make([]error, len(joins)), omitted: make([]int, len(joins))}
	var names []int
	for i, e := range joins {
		if _, err := netip.ParseAddr(e.host); err != nil {
			names = append(names, i)
			continue
		}
		list.addrs[i], list.errors[i] = e.resolve(ctx, a.cfg.Resolver, a.bind.Addr())
	}
	a.publishSeeds(list)
	for _, i := range names {
		go a.followName(ctx, list, i, joins[i])
	}
}

func (a *Agent) followName(ctx context.Context, list *seedList, i int, e endpoint) {
	preferIPv6 := false
	for tries := 1; ; tries++ {
		lookup, cancel := context.WithTimeout(ctx, lookupTimeout)
		addrs, err := e.resolve(lookup, a.cfg.Resolver, a.bind.Addr())
		cancel()
		if ctx.Err() != nil {
			return
		}
		if tries > 2 && a.alone() {
			preferIPv6 = !preferIPv6 // a route is no proof
		}
		addrs = a.oneFamily(addrs, preferIPv6)
		rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
		list.mu.Lock()
		if list.errors[i] = err; err == nil { // through a resolver's outage the last addresses stand
			list.addrs[i] = addrs[:min(len(addrs), maxSeedsPerName)]
			list.omitted[i] = len(addrs) - len(list.addrs[i])
		}
		a.publishSeeds(list)
		list.mu.Unlock()

		pause := lookupAlone
		if tries < eagerLookups && (err != nil || a.alone()) {
			pause = lookupEager
		}
		for waited := pause; sleep(ctx, pause); waited += pause {
			if pause == lookupEager || waited >= lookupJoined*time.Duration(max(1, len(addrs)/crowdedName)) || a.alone() {
				break
			}
		}
	}
}

func (a *Agent) alone() (alone bool) {
	a.drive(func(now clock.Time) { alone = a.node.Status(now).Contacts == 0 })
	return alone
}

func (a *Agent) publishSeeds(list *seedList) {
	err := errors.Join(list.errors...)
	a.set(err != nil, "join_unresolved", "a --join address cannot be used, and the agent keeps trying: %s. Check the name and the resolver",
		strings.ReplaceAll(fmt.Sprint(err), "\n", "; "))
	addrs := slices.Concat(list.addrs...)
	slices.SortFunc(addrs, netip.AddrPort.Compare)
	addrs = slices.Compact(addrs)
	var unresolved []string
	for i, e := range a.joins {
		if len(list.addrs[i]) == 0 {
			unresolved = append(unresolved, e.String())
		}
	}
	a.refreshLocal(addrs)
	a.drive(func(now clock.Time) {
		a.joinable = len(addrs)
		for _, more := range list.omitted {
			a.joinable += more
		}
		if !slices.Equal(addrs, a.seeds) || !slices.Equal(unresolved, a.unresolved) {
			a.seeds, a.unresolved = addrs, unresolved
			a.node.SetSeeds(now, addrs, unresolved...)
		}
	})
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
