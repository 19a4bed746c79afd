package main

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
)

// upgradingFleet is agents of an earlier release that each take numbered writes, until the test ends or stopFeeding is called.
type upgradingFleet struct {
	*network
	flags       [][]string
	agents      []atomic.Pointer[client.Client]
	stopFeeding func()

	mu sync.Mutex
	// written counts the confirmed writes by the Unix minute that they belong to.
	written map[int64]int64
}

func newUpgradingFleet(t *testing.T, release string, size int, flags ...string) *upgradingFleet {
	f := &upgradingFleet{network: newNetwork(t, 0), agents: make([]atomic.Pointer[client.Client], size), written: map[int64]int64{}}
	program := releasedBuild(t, release)
	var addresses []string
	for range size {
		addresses = append(addresses, testtool.LastingAddress(t))
	}
	f.nodes = make([]*process, size)
	for i, address := range addresses {
		f.flags = append(f.flags, append(f.command("--bind", address, "--data-dir", t.TempDir(), "--join", addresses[0]+","+addresses[1])[1:], flags...))
		f.run(i, program)
	}
	f.settle()
	return f
}

func (f *upgradingFleet) run(i int, program string) {
	f.nodes[i] = launch(f.t, nil, append([]string{program}, f.flags[i]...)...).awaitStart()
	f.agents[i].Store(f.nodes[i].goClient())
}

// lastOldWrite is what each node takes just before its upgrade.
var lastOldWrite = api.Readings{Feeder: &api.Feeder{ID: "before", Sequence: 1}, Counters: map[string]uint64{"orders": 1}}

// upgrade restarts nodes with this release.
func (f *upgradingFleet) upgrade(end func(*process), nodes ...int) {
	for _, i := range nodes {
		f.send(i, lastOldWrite)
		end(f.nodes[i])
		if f.run(i, os.Args[0]); f.nodes[i].has("log_damaged") || f.nodes[i].has("rows_damaged") {
			f.t.Errorf("node %d takes its folder for damaged", i)
		}
		time.Sleep(2 * time.Second)
	}
}

// feed sends each node five writes a second, each until it is confirmed. Those with even numbers are dated to one time, and have a counter of their own.
func (f *upgradingFleet) feed(dated time.Time) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var feeders sync.WaitGroup
	for i := range f.agents {
		feeders.Go(func() {
			for number := uint64(1); ctx.Err() == nil; number++ {
				write := api.Readings{Feeder: &api.Feeder{ID: "f", Sequence: number}, Counters: map[string]uint64{"orders": 1}}
				if number%2 == 0 {
					write.At, write.Counters = dated, map[string]uint64{"backfilled": 1}
				}
				f.send(i, write)
			}
		})
	}
	f.stopFeeding = func() {
		cancel()
		feeders.Wait()
	}
	f.t.Cleanup(f.stopFeeding)
}

func (f *upgradingFleet) send(i int, write api.Readings) {
	for f.t.Context().Err() == nil {
		time.Sleep(200 * time.Millisecond)
		receipt, err := f.agents[i].Load().Record(f.t.Context(), write)
		if err != nil || !receipt.Counted || !receipt.Logged {
			continue
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		if write.At.IsZero() {
			f.written[receipt.Epoch/60]++
		} else {
			f.written[write.At.Unix()/60]++
		}
		return
	}
}

// window reads whole minutes from a node. It also returns how many writes they have, and should have.
func (f *upgradingFleet) window(i int, from, to time.Time) (a api.Answer, got, want int64, err error) {
	a, err = f.agents[i].Load().Answer(f.t.Context(), client.Query{Window: to.Sub(from), End: client.EndAt(to)})
	for _, counter := range a.Counters {
		got += counter.Sum.Int64()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for minute := from.Unix() / 60; minute < to.Unix()/60; minute++ {
		want += f.written[minute]
	}
	return a, got, want, err
}

func nextMinute() time.Time { return time.Now().Truncate(time.Minute).Add(time.Minute) }

func TestNoWriteIsLostOrDoubledByAnUpgrade(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	stop, kill := (*process).stop, func(p *process) { p.Kill() }
	// Old agents take a clean stop for the end of a node's writes. These are the manual's ways to keep them from calling a short window final.
	for name, c := range map[string]struct {
		release string
		flags   []string
		end     func(*process)
		// read are the nodes that are read while the halves are apart.
		read []int
	}{
		"with --expect":               {"ac96335f", []string{"--expect", "6"}, stop, []int{0, 1, 2, 3, 4, 5}},
		"by SIGKILL":                  {"ac96335f", nil, kill, []int{0, 1, 2, 3, 4, 5}},
		"reading upgraded agents":     {"ac96335f", nil, stop, []int{0, 2}},
		"reading those from e10c37fd": {"e10c37fd", nil, stop, []int{0, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, began := newUpgradingFleet(t, c.release, 6, c.flags...), nextMinute()
			time.Sleep(time.Until(began) + time.Second)
			f.feed(began)
			time.Sleep(40 * time.Second) // so that the old release has made rows and sums
			f.upgrade(c.end, 0, 2)

			for split := nextMinute(); time.Since(split) < 3*time.Minute+10*time.Second; {
				time.Sleep(2 * time.Second)
				for _, i := range c.read {
					if a, got, want, _ := f.window(i, split, split.Add(time.Minute)); a.Final && got != want {
						t.Fatalf("node %d has a final minute with %d writes of %d: %+v", i, got, want, a.Window)
					}
				}
			}
			f.upgrade(kill, 1, 3)
			f.upgrade(stop, 4, 5)
			f.settle()
			f.stopFeeding()
			for i := range f.nodes {
				if receipt, err := f.agents[i].Load().Record(t.Context(), lastOldWrite); !receipt.Duplicate {
					t.Errorf("node %d gives the retry of an old agent's write the receipt %+v (%v)", i, receipt, err)
				}
			}
			f.awaitExactWindows(began)
		})
	}
}

// This takes none of the manual's precautions: the nodes stop cleanly, and old agents are read.
func TestOldAgentsCallNoShortWindowFinalDuringAnUpgrade(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "During an upgrade, old agents call windows final without the new ones' writes", "an old agent has a final minute", func(t *testing.T) {
		f := newUpgradingFleet(t, "ac96335f", 6)
		f.feed(time.Now())
		time.Sleep(40 * time.Second) // so that the old release has made rows and sums
		f.upgrade((*process).stop, 0, 2)
		for split := nextMinute(); time.Since(split) < 6*time.Minute && !t.Failed(); time.Sleep(2 * time.Second) {
			for from := split; time.Since(from) > time.Minute; from = from.Add(time.Minute) {
				for i := range f.nodes {
					switch a, got, want, _ := f.window(i, from, from.Add(time.Minute)); {
					case got > want || a.Final && got < want && (i == 0 || i == 2):
						known.Errorf(t, "node %d has a minute with %d writes of %d: %+v", i, got, want, a.Window)
					case a.Final && got < want:
						t.Errorf("an old agent has a final minute with %d writes of %d, %v after its start", got, want, time.Since(from).Round(time.Second))
					}
				}
			}
		}
	})
}
