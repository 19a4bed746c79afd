package main

import (
	"context"
	"flag"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
)

// releasedVariable names a folder of earlier releases' builds, each named by its commit. .ci/run makes one if the checkout has the history.
const releasedVariable = "PEERSTAT_TEST_RELEASED"

// lastRelease has another datagram format, so a fleet of both has two halves.
const lastRelease = "25870f5"

var halfway = flag.Duration("halfway", (roster.StopEpochs+4)*time.Second, "how long a mixed fleet stays as it is; by default until stopped nodes are no longer expected")

// mixedFleet is nodes that keep their names, addresses and folders while their programs change. All are fed and read throughout.
type mixedFleet struct {
	*network
	released string
	flags    [][]string
	// running are the nodes as the feeder and the reader see them.
	running []atomic.Pointer[member]
	// expects is set if every agent has --expect.
	expects bool

	mu sync.Mutex
	// written has a bit for each node that may have taken an epoch's readings.
	written map[int64]uint64
	// halves counts the answers of new agents that lacked nodes.
	answers, halves int
}

type member struct {
	*client.Client
	upgraded bool
}

func releasedBuild(t *testing.T, commit string) string {
	builds := os.Getenv(releasedVariable)
	if builds == "" {
		t.Skipf("set %s to a folder that has a build named %s", releasedVariable, commit)
	}
	return filepath.Join(builds, commit)
}

func newMixedFleet(t *testing.T, size int, flags ...string) *mixedFleet {
	f := &mixedFleet{
		network: newNetwork(t, 0), released: releasedBuild(t, lastRelease), running: make([]atomic.Pointer[member], size),
		expects: slices.Contains(flags, "--expect"), written: map[int64]uint64{},
	}
	f.nodes = make([]*process, size)
	var addresses []string
	for range size {
		addresses = append(addresses, testtool.LastingAddress(t))
	}
	seeds := addresses[0] + "," + addresses[1]
	for i, address := range addresses {
		command := f.command("--bind", address, "--data-dir", t.TempDir(), "--join", seeds)
		f.flags = append(f.flags, append(command[1:], flags...))
		f.restart(i, false)
	}
	f.awaitWhole()
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	for i := range size {
		clients.Go(func() { f.feedAndRead(ctx, i) })
	}
	t.Cleanup(func() {
		cancel()
		clients.Wait()
		t.Logf("%d answers were checked, and %d were of a part of the fleet, from new agents", f.answers, f.halves)
		if f.halves == 0 {
			t.Error("no new agent was read while the fleet was mixed")
		}
	})
	return f
}

// restart stops a node if it runs, and starts it with one release or the other.
func (f *mixedFleet) restart(i int, upgraded bool) *process {
	switch old := f.nodes[i]; {
	case old == nil:
	case f.hasNoHeir(i):
		old.Signal(f.t, syscall.SIGTERM)
		if status := old.ExitWithin(f.t, 3*time.Second); status != 0 && (status != 6 || !strings.Contains(old.Text(), "readings are lost")) {
			f.t.Errorf("exit status %d", status)
		}
	default:
		old.stop()
	}
	program := f.released
	if upgraded {
		program = os.Args[0]
	}
	p := launch(f.t, nil, append([]string{program}, f.flags[i]...)...).awaitStart()
	agent, err := client.New(client.Config{Address: p.url})
	testtool.Must(f.t, err)
	f.t.Cleanup(agent.Close)
	f.nodes[i] = p
	f.running[i].Store(&member{agent, upgraded})
	f.t.Cleanup(func() {
		if strings.Contains(p.Text(), "problem=state_") {
			f.t.Errorf("the state did not open: %s", p.Text())
		}
	})
	return p
}

// hasNoHeir reports whether a node saves nothing, and is the last with its datagram format.
func (f *mixedFleet) hasNoHeir(i int) bool {
	for j := range f.running {
		if f.running[j].Load().upgraded != (j == i) {
			return false
		}
	}
	return slices.Contains(f.flags[i], "")
}

// roll restarts nodes in turn, two epochs apart.
func (f *mixedFleet) roll(upgraded bool, nodes ...int) {
	for _, i := range nodes {
		f.restart(i, upgraded)
		time.Sleep(2 * time.Second)
	}
}

// startsFromState restarts the first node of a release, which can have contacts only from its saved state.
func (f *mixedFleet) startsFromState(i int, upgraded bool) {
	if s := f.restart(i, upgraded).status(); s.Contacts+s.ContactsDown != len(f.nodes)-1 {
		f.t.Errorf("node %d starts with %d contacts up and %d down", i, s.Contacts, s.ContactsDown)
	}
}

func (f *mixedFleet) awaitWhole() {
	for _, p := range f.nodes {
		p.awaitConverged(len(f.nodes))
	}
}

// feedAndRead writes once in each epoch, as feed does, and judges all that the node says.
func (f *mixedFleet) feedAndRead(ctx context.Context, i int) {
	for fed := int64(0); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		m, epoch := f.running[i].Load(), time.Now().Unix()
		if epoch > fed {
			fed = epoch
			f.mu.Lock()
			f.written[epoch] |= 1 << (2 * i)
			f.mu.Unlock()
			// A node that is restarting takes nothing, which only leaves its digit out of the sum.
			_, _ = m.Record(ctx, api.Readings{Epoch: &epoch, Gauges: map[string]float64{"g": float64(i)}, Counters: map[string]uint64{"c": uint64(epoch) << (2 * i)}})
		}
		if a, err := m.Answer(ctx, client.Query{}); err == nil && a.Status != api.NotConverged {
			f.judge(i, m.upgraded, a)
		}
	}
}

func (f *mixedFleet) judge(i int, upgraded bool, a api.Answer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.answers++
	if upgraded && a.Counted < len(f.nodes) {
		f.halves++
	}
	if (upgraded || f.expects) && a.Status == api.Converged && 10*a.Counted < 9*len(f.nodes) {
		f.t.Errorf("node %d (upgraded: %v) takes %d nodes for the whole in epoch %d", i, upgraded, a.Counted, a.Epoch)
	}
	if len(a.Counters) == 0 {
		return
	}
	sum := a.Counters["c"].Sum.Int64()
	in, g := uint64(sum/a.Epoch), a.Gauges["g"]
	nodes := bits.OnesCount64(in)
	once := sum%a.Epoch == 0 && in&^f.written[a.Epoch] == 0
	extremes := g.Min == float64(bits.TrailingZeros64(in)/2) && g.Max == float64(bits.Len64(in)/2)
	if nodes == 0 { // A node that stops before its write flags the counter, which then has no reading.
		extremes = a.Counters["c"].Incomplete > 0
	}
	if !once || nodes > a.Counted || g.Count != uint64(nodes) || !extremes {
		f.t.Errorf("node %d has a wrong figure: %+v", i, a)
	}
}

func TestAFleetIsUpgradedAndRolledBack(t *testing.T) {
	t.Parallel()
	f := newMixedFleet(t, 8)
	f.startsFromState(0, true)
	f.roll(true, 1, 2, 3, 4)
	time.Sleep(*halfway)
	f.nodes[2].prints("status", `PARTIAL: only 5 of 8`, `Problem \(unknown_version\)`)
	f.roll(true, 5, 6, 7)
	f.awaitWhole()

	// The new agents see the others stop cleanly, and so soon expect only themselves.
	f.startsFromState(0, false)
	f.roll(false, 1, 2, 3, 4)
	time.Sleep(*halfway)
	f.roll(false, 5, 6, 7)
	f.awaitWhole()
}

func TestAnUpgradeIsRolledBackPartWay(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"with --expect": {"--expect", "8"}, "with no saved state": {"--data-dir", ""}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newMixedFleet(t, 8, flags...)
			f.roll(true, 0, 1, 2, 3, 4, 5)
			time.Sleep(*halfway)
			f.roll(false, 0, 1, 2)
			time.Sleep(*halfway)
			f.roll(false, 3, 4, 5)
			f.awaitWhole()
		})
	}
}

func TestARegionIsUpgradedBeforeItsSeeds(t *testing.T) {
	t.Parallel()
	f := newMixedFleet(t, 8)
	f.roll(true, 7, 5, 3)
	time.Sleep(*halfway)
	f.roll(true, 1, 6, 4, 2)
	time.Sleep(*halfway)
	f.roll(true, 0)
	f.awaitWhole()
}

func TestTheHistoryOutlastsAnUpgrade(t *testing.T) {
	t.Parallel()
	f := newMixedFleet(t, 3)
	history := func(i int) []api.Answer { return get[api.History](f.nodes[i], "/v1/history").Answers }
	isFed := func(a api.Answer) bool { return a.Gauges["g"].Count == 3 }
	var before []api.Answer
	eventually(t, "five epochs are fed", func() bool {
		before = slices.DeleteFunc(history(0), func(a api.Answer) bool { return !isFed(a) })
		return len(before) >= 5
	})
	f.roll(true, 0, 1, 2)
	f.awaitWhole()
	for i := range f.nodes {
		after := history(i)
		for _, a := range before {
			same := func(b api.Answer) bool {
				return b.Epoch == a.Epoch && b.Fingerprint == a.Fingerprint && b.Expected == a.Expected && reflect.DeepEqual(b.Gauges, a.Gauges) && reflect.DeepEqual(b.Counters, a.Counters)
			}
			if !slices.ContainsFunc(after, same) {
				t.Errorf("node %d has lost %+v", i, a)
			}
		}
	}
}

func TestTheMinutesOfAnUpgradeTurnFinal(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for name, flags := range map[string][]string{"with --expect": {"--expect", "6"}, "without": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newMixedFleet(t, 6, flags...)
			time.Sleep(3 * time.Second) // for a few final answers
			f.roll(true, 0, 1, 2, 3, 4, 5)
			f.awaitWhole()
			end := time.Now().Truncate(time.Minute).Add(time.Minute)
			time.Sleep(time.Until(end) + 2*time.Minute)
			testtool.Within(t, time.Minute, func() (bool, string) {
				q := client.Query{Window: 2 * time.Minute, End: client.EndAt(end)}
				a, err := f.running[3].Load().Answer(t.Context(), q)
				q.Step = time.Minute
				steps, _ := f.running[3].Load().History(t.Context(), q)
				isOpen := func(a api.Answer) bool { return !a.Final }
				return err == nil && a.Final && a.Window.Owed == 0 && a.Status == api.Partial && len(steps) > 0 && !slices.ContainsFunc(steps, isOpen),
					fmt.Sprintf("%+v, %v, and step %d of %d is not final", a.Window, err, slices.IndexFunc(steps, isOpen), len(steps))
			})
		})
	}
}
