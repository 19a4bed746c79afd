package faults

import (
	"flag"
	"fmt"
	"maps"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

var (
	surveyNodes = flag.Int("survey-nodes", 2000, "nodes of the fleet whose survey is measured")
	surveySites = flag.Int("survey-sites", 400, "sites of that fleet, or 0 for a few large regions")
)

// ailing is a fleet in which each third machine has been upgraded, and each nth has a full disk.
type ailing struct {
	*fleet
	every int
	// received counts the bytes sent to each machine.
	received []atomic.Int64
}

func releaseOf(machine int) string { return []string{"v2", "v1", "v1"}[machine%3] }

func startAiling(t *testing.T, s *scenario.Scenario, every, cores int) *ailing {
	a := &ailing{every: every, received: make([]atomic.Int64, len(s.Nodes))}
	machines := map[netip.Addr]int{}
	for m := range s.Nodes {
		machines[sim.Address(m).Addr()] = m
	}
	a.fleet = startWith(t, s, sim.Options{
		Unfed: true, Unchecked: true, NoContacts: true, Cores: cores,
		Tap: func(_ time.Duration, _ int, to netip.AddrPort, payload []byte) {
			if m, ok := machines[to.Addr()]; ok {
				a.received[m].Add(int64(len(payload)))
			}
		},
		Configure: func(m int, cfg *node.Config) {
			if cfg.Release = releaseOf(m); m%every == 0 {
				cfg.Problems = func() []node.Problem {
					return []node.Problem{{Code: "log_unsaved", Message: strings.Repeat("The disk is full. ", 20)}}
				}
			}
		},
	})
	a.until(a.Close(5) + 3*time.Second)
	return a
}

// page returns the first page of a query, and how long it took.
func (f *fleet) page(asker int, q roster.Query) (page roster.List, took time.Duration) {
	f.t.Helper()
	var done atomic.Bool
	begun := f.Now()
	f.With(asker, func(n *node.Node, now clock.Time) {
		n.Members(now, q, func(l roster.List, err error) {
			if page = l; err != nil {
				f.t.Error(err)
			}
			done.Store(true)
		})
	})
	for !done.Load() {
		f.until(f.Now() + 10*ms)
	}
	return page, f.Now() - begun
}

// wantHealth demands the exact counts of the machines that can answer, beside so many that cannot.
func (a *ailing) wantHealth(h *roster.Health, heard []int, unheard int) {
	a.t.Helper()
	releases := map[string]int{}
	for _, m := range heard {
		releases[releaseOf(m)]++
	}
	if full := len(a.troubled(heard)); h.Heard != len(heard) || h.Unheard != unheard || h.Codes["log_unsaved"] != full || h.Troubled != full || !maps.Equal(h.Releases, releases) {
		a.t.Errorf("%d are heard and %d not, with %v, and problems on %d: %v; want %d, %d, %v and %d",
			h.Heard, h.Unheard, h.Releases, h.Troubled, h.Codes, len(heard), unheard, releases, full)
	}
}

func (a *ailing) troubled(among []int) []int {
	return slices.DeleteFunc(slices.Clone(among), func(m int) bool { return m%a.every != 0 })
}

var onlyProblems = roster.Query{OnlyProblems: true, Limit: 100}

func TestAnyNodeListsTheFleetsProblemsAndReleases(t *testing.T) {
	steady := func(s *scenario.Scenario) *scenario.Scenario {
		s.RebindEvery = 0
		return s
	}
	shapes := map[string]func(*testing.T) *scenario.Scenario{
		"small":         func(t *testing.T) *scenario.Scenario { return inRegions(t, lossy, bothSizes["small"]...) },
		"with replicas": func(t *testing.T) *scenario.Scenario { return inRegions(t, lossy, bothSizes["with replicas"]...) },
		"behind NAT":    func(t *testing.T) *scenario.Scenario { return steady(edgeFleet(t, lossy)) },
		"many sites": func(t *testing.T) *scenario.Scenario {
			testtool.Long(t)
			return plan(t, scenario.Options{Day: scenario.Lossy, Nodes: 240, Sites: 120})
		},
		"many sites, partly behind NAT": func(t *testing.T) *scenario.Scenario {
			testtool.Long(t)
			return steady(plan(t, scenario.Options{Day: scenario.Lossy, Nodes: 240, Sites: 120, NAT: 0.3}))
		},
	}
	each(t, shapes, func(t *testing.T, shape func(*testing.T) *scenario.Scenario) {
		a := startAiling(t, shape(t), 7, 1)
		last, troubled := len(a.all)-1, a.troubled(a.all)
		for _, asker := range []int{0, last / 2, last} {
			page, _ := a.page(asker, onlyProblems)
			a.wantHealth(page.Health, a.all, 0)
			for _, m := range a.wantMembers(asker, roster.Query{OnlyProblems: true, Limit: 2}, troubled...) {
				if len(m.Problems) != 1 || !strings.HasPrefix(m.Problems[0].Message, "The disk is full.") || m.State != roster.Up {
					t.Errorf("it lists %+v", m)
				}
			}
		}
		upgraded := slices.DeleteFunc(slices.Clone(troubled), func(m int) bool { return releaseOf(m) != "v2" })
		a.wantMembers(1, roster.Query{OnlyProblems: true, Limit: 100, Release: "v2"}, upgraded...)
		region := a.s.Nodes[last].Region
		page, _ := a.page(1, roster.Query{OnlyProblems: true, Limit: 100, Region: a.s.Regions[region]})
		a.wantHealth(page.Health, a.machinesIn(region), 0)
	})
}

// Nobody can reach a guest between its NAT's change of port and its next call.
func TestASurveyCountsAGuestThatItCannotReachAsUnheard(t *testing.T) {
	t.Parallel()
	a, unheard := startAiling(t, edgeFleet(t, lossy), 1, 1), 0
	for asker := range 12 {
		a.until(a.Now() + 3*time.Second)
		page, _ := a.page(2*asker, onlyProblems)
		h := page.Health
		if unheard += h.Unheard; h.Heard+h.Unheard != len(a.all) || len(page.Nodes) != h.Heard || page.Truncated != (h.Unheard > 0) || h.Unheard > len(edgeGuests)/3 {
			t.Errorf("%d are heard and %d not, and it lists %d (truncated: %v)", h.Heard, h.Unheard, len(page.Nodes), page.Truncated)
		}
	}
	if unheard == 0 {
		t.Error("no guest was out of reach")
	}
}

func TestASurveyGoesRoundDeadNodesAndCountsThem(t *testing.T) {
	each(t, bothSizes, func(t *testing.T, sizes []int) {
		s := inRegions(t, lossy, sizes...)
		const spare = 6
		s.Nodes[spare].Spare = true
		a := startAiling(t, s, 7, 1)
		dead := append([]int{3, 7, 9}, span(len(s.Nodes)-4, len(s.Nodes))...)
		crash(a.fleet, dead)
		running := without(a.all, dead...)
		// At first nobody knows of the crashes.
		page, _ := a.page(0, onlyProblems)
		if a.wantHealth(page.Health, running, len(dead)); !page.Truncated {
			t.Error("the list is said to be whole")
		}
		// A newcomer, which no answer expects yet, makes up for no dead node.
		a.until(a.Close(8) + time.Second)
		a.Start(spare, scenario.EmptyDisk)
		a.until(a.Now() + 4*time.Second)
		page, _ = a.page(0, onlyProblems)
		a.wantHealth(page.Health, append(running, spare), len(dead))
	})
}

// A node whose clock is a little off says so itself. With a larger error, only its replies to hellos get through.
func TestASurveyNamesTheNodesWithWrongClocks(t *testing.T) {
	each(t, bothSizes, func(t *testing.T, sizes []int) {
		a := startAiling(t, inRegions(t, lossy, sizes...), 1000, 1)
		steps := map[int]time.Duration{4: 700 * ms, 9: 20 * time.Second, len(a.all) - 1: -time.Hour}
		for m := range a.all {
			if steps[m] != 0 {
				a.StepClock(m, steps[m])
			}
		}
		a.until(a.Close(10) + 3*time.Second)
		page, _ := a.page(1, onlyProblems)
		if h := page.Health; h.Codes[node.ProblemClock] != len(steps) || h.Heard+h.Unheard != len(a.all) {
			t.Errorf("%d are heard and %d not, with %v", h.Heard, h.Unheard, h.Codes)
		}
		for m, step := range steps {
			at := slices.IndexFunc(page.Nodes, func(o roster.Member) bool { return o.Name == a.s.Nodes[m].Name })
			if at < 0 {
				t.Fatalf("the node that is off by %v is not listed", step)
			}
			// The offset is measured over a link with jitter.
			o := page.Nodes[at]
			said := regexp.MustCompile(`clock is (\S+) (ahead|behind)`).FindStringSubmatch(o.Problems[0].Message)
			offset, err := time.ParseDuration(said[1])
			if err != nil || (offset-step.Abs()).Abs() > 100*ms || (said[2] == "behind") != (step < 0) || o.State == roster.Up || o.Release != releaseOf(m) {
				t.Errorf("the node that is off by %v is listed as %+v", step, o)
			}
		}
	})
}

// One survey has room for about 100 messages or 1,000 codes.
func TestEveryNodeOfALargeRegionHasAProblem(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	a := startAiling(t, inRegions(t, lossy, 1300, 100), 1, 1)
	page, _ := a.page(5, roster.Query{OnlyProblems: true, Limit: roster.MaxPage})
	if a.wantHealth(page.Health, a.all, 0); len(page.Nodes) > 200 || page.Next == nil {
		t.Errorf("the first page has %d nodes, and then %v", len(page.Nodes), page.Next)
	}
	for _, m := range a.wantMembers(5, roster.Query{WithProblems: true, Limit: roster.MaxPage}, a.all...) {
		if len(m.Problems) != 1 {
			t.Fatalf("it lists %+v", m)
		}
	}
}

func TestASurveyBurdensNoNodeOfALargeFleet(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	a := startAiling(t, plan(t, scenario.Options{Day: scenario.Lossy, Nodes: *surveyNodes, Sites: *surveySites}), *surveyNodes/10, 1+*surveyNodes/5000)
	const asker = 17
	measure := func(what string, run func()) (atAsker int64) {
		a.until(a.Close(a.At(a.Now())+1) + 4*time.Second)
		for m := range a.received {
			a.received[m].Store(0)
		}
		begun := a.Now()
		run()
		took := a.Now() - begun
		a.until(max(a.Now(), begun+5*time.Second))
		var all int64
		for m := range a.received {
			all += a.received[m].Load()
		}
		t.Logf("%s: %v; the asker got %d bytes, and the mean node %d", what, took, a.received[asker].Load(), all/int64(len(a.all)))
		return a.received[asker].Load()
	}
	measure("nothing", func() {})
	got := measure("only problems", func() {
		page, _ := a.page(asker, onlyProblems)
		a.wantHealth(page.Health, a.all, 0)
	})
	// Ten messages take 4 KB. A few bytes from each node would be more than this.
	if got > 12_000 {
		t.Errorf("the asker got %d bytes", got)
	}
	for _, with := range []bool{false, true} {
		measure(fmt.Sprint("all nodes, with problems: ", with), func() {
			if all, _ := a.members(asker, roster.Query{WithProblems: with, Limit: roster.MaxPage}); len(all) != len(a.all) {
				t.Errorf("it lists %d nodes", len(all))
			}
		})
	}
}
