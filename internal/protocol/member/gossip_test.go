package member

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
	"peerstat/internal/testtool"
)

// crowd is nodes that run nothing but this package, on a network with 10% loss and a delay of one tick.
type crowd struct {
	now     clock.Time
	rng     *rand.Rand
	members []*joined
	at      map[netip.AddrPort]*joined
	flying  []func()
	sent    int
	// oddsOfLack are those at which the nodes take each contact to be missing from an answer.
	oddsOfLack float64
}

type joined struct {
	*Joiner
	crowd *crowd
}

func (j *joined) Transmit(to netip.AddrPort, payload []byte) {
	c, from, payload := j.crowd, j.link.Self().Addr.AddrPort(), bytes.Clone(payload)
	if c.sent += len(payload); len(payload) > link.MaxPayload {
		panic("oversized datagram")
	}
	if c.rng.IntN(10) > 0 {
		c.flying = append(c.flying, func() { c.at[to].link.Receive(from, payload) })
	}
}

func (j *joined) Heard(from link.Sender)                       { j.Joiner.Heard(from.Peer) }
func (j *joined) Timed(ident.ID, time.Duration, time.Duration) {}
func (j *joined) Digest() uint32                               { return 0 }
func (j *joined) CaughtUp() bool                               { return true }
func (j *joined) Compare(link.Peer, uint32)                    {}
func (j *joined) Goodbye(ident.ID, bool)                       {}

func newCrowd(nodes int, region func(i int) int) (c *crowd, ids []ident.ID) {
	c = &crowd{now: clock.Time{Wall: 1e18}, rng: rand.New(rand.NewPCG(1, 1)), at: map[netip.AddrPort]*joined{}}
	for i := range nodes {
		self, j := link.Peer{ID: ident.ID{Region: uint32(region(i)), Node: c.rng.Uint64()}, Addr: address(i)}, &joined{crowd: c}
		j.Joiner = NewJoiner(NewGossip(NewTable(self.ID, &c.now, c.rng), link.New(self, uint32(i), time.Second, &c.now, j), j))
		j.SetSeeds([]link.Addr{address(0), address(1), address(2)}, nil)
		c.members, c.at[self.Addr.AddrPort()], ids = append(c.members, j), j, append(ids, self.ID)
	}
	return c, ids
}

func (c *crowd) run(d time.Duration) {
	const tick = 20 * time.Millisecond
	for end := c.now.Mono + d; c.now.Mono < end; c.now.Mono, c.now.Wall = c.now.Mono+tick, c.now.Wall+tick {
		arriving := c.flying
		c.flying = nil
		for _, arrive := range arriving {
			arrive()
		}
		for _, j := range c.members {
			j.link.Step()
			j.Step(len(c.members))
			j.Introduce(func(ident.ID) float64 { return c.oddsOfLack })
			j.link.Flush()
		}
	}
}

// Every id can then be reached. The last few neighbours can take minutes longer.
func TestAColdStartFindsEveryDistanceAndRegionAndThenRests(t *testing.T) {
	testtool.Long(t)
	coldStart(t, Neighbours/2)
}

func coldStart(t *testing.T, neighbours int) {
	for name, region := range map[string]func(int) int{
		"one region":                     func(int) int { return 0 },
		"ten regions":                    func(i int) int { return i % 10 },
		"a large region and some of one": func(i int) int { return max(0, i-494) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, ids := newCrowd(500, region)
			c.run(30 * time.Second)
			incomplete := 0
			for _, j := range c.members {
				if _, found := lacks(j.Table, ids, neighbours); found {
					incomplete++
				}
			}
			if incomplete > 0 {
				t.Errorf("%d tables are incomplete at the third close", incomplete)
			}
			c.oddsOfLack = 0.001
			c.run(time.Minute)
			c.sent = 0
			c.run(45 * time.Second)
			held, unknown := c.countHolders(15 * time.Second)
			if c.sent/6/len(ids) > 1500 {
				t.Errorf("in its second minute a node sends %d bytes in 10 s", c.sent/6/len(ids))
			}
			c.sent = 0
			// The exceptions were admitted within the last second. They come in bursts, so one look would not do.
			if more, moreUnknown := c.countHolders(15 * time.Second); unknown+moreUnknown > (held+more)/1000 {
				t.Errorf("%d of %d contacts do not know that they are held", unknown+moreUnknown, held+more)
			}
			if c.run(45 * time.Second); c.sent/6/len(ids) > 800 {
				t.Errorf("at rest a node sends %d bytes in 10 s", c.sent/6/len(ids))
			}
		})
	}
}

func TestANodeIsAloneOnlyIfItsSeedsAreItself(t *testing.T) {
	c, _ := newCrowd(1, func(int) int { return 0 })
	j := c.members[0]
	if j.Alone() {
		t.Error("alone with two other seeds")
	}
	if j.SetSeeds([]link.Addr{address(0)}, []string{"seed:7479"}); j.Alone() {
		t.Error("alone with a seed whose name has not resolved")
	}
	j.SetSeeds([]link.Addr{address(0), address(9)}, nil)
	if j.IsSelf(address(9)); !j.Alone() {
		t.Error("not alone, though both seeds are itself")
	}
}

// countHolders runs the crowd. Every second it counts the contacts, and those that have no link to the node that holds them.
func (c *crowd) countHolders(d time.Duration) (held, unknown int) {
	for range d / time.Second {
		c.run(time.Second)
		links := map[*joined][]link.Peer{}
		for _, j := range c.members {
			links[j] = j.Links()
		}
		for _, j := range c.members {
			for _, contact := range slices.Concat(j.Home(), j.Far()) {
				if held++; !slices.Contains(links[c.at[contact.Addr.AddrPort()]], j.link.Self()) {
					unknown++
				}
			}
		}
	}
	return held, unknown
}
