package main

import (
	"math/rand/v2"
	"time"
)

// rule is how an accepting cluster chooses among the requests of one round.
type rule string

const (
	acceptRandom   rule = "random"
	acceptSmallest rule = "smallest"
)

// handover is what a cluster does when it cannot tell whether its summary arrived.
type handover string

const (
	forget handover = "forget" // it sends once and dissolves
	keep   handover = "keep"   // it stays a cluster until acknowledged, and may ask another
	insist handover = "insist" // it resends each round to the same cluster, which ignores copies
)

// maxRounds ends a run that does not coalesce.
const maxRounds = 2000

// setting describes one run.
type setting struct {
	nodes       int
	rule        rule
	handover    handover
	loss        float64 // of each message
	crashes     float64 // share of nodes that crash, each in a round drawn from the first crashRounds
	crashRounds int
	delay       func(from, to int) time.Duration // one way
}

// outcome describes the last cluster standing. Shares are of the nodes that never crashed.
type outcome struct {
	rounds, messages, busiest int
	missing, doubled          float64
	criticalPath              time.Duration
}

// cluster is indexed by the node that speaks for it.
type cluster struct {
	size    float64 // copies can outgrow any integer
	content int     // index into run.merges
	readyAt time.Duration
	joined  int // the node that it dissolved into, or itself
	target  int // the cluster that accepted it and has not acknowledged, or none
	arrived bool
	issuing bool
	crashed bool

	chosen, entry, requests int // this round's best request, the node it came through, how many came
}

const none = -1

type run struct {
	setting
	rng      *rand.Rand
	clusters []cluster
	merges   [][2]int // the first entries are the nodes; later ones name the two that they add
	received []int
	messages int
}

// simulate merges freely until at most one cluster is left.
func simulate(s setting, seed uint64) outcome {
	r := &run{
		setting: s, rng: rand.New(rand.NewPCG(seed, uint64(s.nodes))),
		clusters: make([]cluster, s.nodes), merges: make([][2]int, s.nodes), received: make([]int, s.nodes),
	}
	active := make([]int, s.nodes)
	crashAt := map[int][]int{}
	for i := range active {
		active[i] = i
		r.clusters[i] = cluster{size: 1, content: i, joined: i, target: none}
		if r.rng.Float64() < s.crashes {
			round := r.rng.IntN(s.crashRounds)
			crashAt[round] = append(crashAt[round], i)
		}
	}
	rounds := 0
	for ; len(active) > 1 && rounds < maxRounds; rounds++ {
		for _, i := range crashAt[rounds] {
			r.clusters[i].crashed = true
		}
		active = r.round(active)
	}
	return r.judge(active, rounds)
}

// round plays one round and returns the clusters that remain.
func (r *run) round(active []int) []int {
	for _, i := range active {
		c := &r.clusters[i]
		c.issuing, c.chosen, c.requests = r.rng.IntN(2) == 0 || c.target != none, none, 0
	}
	for _, i := range active {
		if c := &r.clusters[i]; c.issuing && c.target == none {
			r.request(i)
		}
	}
	for _, i := range active {
		if c := &r.clusters[i]; c.chosen != none && r.deliver(i, c.chosen) {
			asker := &r.clusters[c.chosen]
			asked := asker.readyAt + r.delay(c.chosen, c.entry) + r.delay(c.entry, i)
			asker.readyAt = max(asked, c.readyAt) + r.delay(i, c.chosen)
			asker.target, asker.arrived = i, false
		}
	}
	remaining := active[:0]
	for _, i := range active {
		c := &r.clusters[i]
		if c.target != none {
			r.handOver(i)
		}
		if c.joined == i && !c.crashed {
			remaining = append(remaining, i)
		}
	}
	return remaining
}

// request asks a uniformly drawn node, and so a cluster drawn by its size.
// Every node knows at no cost who speaks for its cluster, which flatters the protocol.
func (r *run) request(from int) {
	entry := r.rng.IntN(r.nodes)
	to := r.speaker(entry)
	if !r.deliver(from, entry) || !r.deliver(entry, to) || r.clusters[to].issuing {
		return
	}
	c := &r.clusters[to]
	if r.rule == acceptSmallest && c.chosen != none {
		switch size, best := r.clusters[from].size, r.clusters[c.chosen].size; {
		case size > best:
			return
		case size < best:
			c.requests = 0
		}
	}
	c.requests++
	if r.rng.IntN(c.requests) == 0 {
		c.chosen, c.entry = from, entry
	}
}

// handOver sends an accepted cluster's summary to the cluster that accepted it.
func (r *run) handOver(from int) {
	c := &r.clusters[from]
	to := r.speaker(c.target)
	into := &r.clusters[to]
	// A cluster that is itself being handed over takes nothing more.
	delivered := r.deliver(from, to) && into.target == none
	if delivered && !c.arrived {
		c.arrived = true
		r.merges = append(r.merges, [2]int{into.content, c.content})
		into.content, into.size = len(r.merges)-1, into.size+c.size
		into.readyAt = max(into.readyAt, c.readyAt+r.delay(from, to))
	}
	switch {
	case r.handover == forget, delivered && r.deliver(to, from):
		c.joined = to
	case r.handover == keep, into.crashed: // a crash is noticed at once, which flatters insist
		c.target = none
	}
}

func (r *run) speaker(i int) int {
	for r.clusters[i].joined != i {
		c := &r.clusters[i]
		c.joined = r.clusters[c.joined].joined
		i = c.joined
	}
	return i
}

func (r *run) deliver(from, to int) bool {
	if r.clusters[from].crashed {
		return false
	}
	if from == to {
		return true
	}
	r.messages++
	if r.clusters[to].crashed || r.rng.Float64() < r.loss {
		return false
	}
	r.received[to]++
	return true
}

// judge counts how often each node is in the first remaining cluster.
func (r *run) judge(active []int, rounds int) outcome {
	out := outcome{rounds: rounds, messages: r.messages}
	copies := make([]float64, len(r.merges))
	if len(active) > 0 {
		last := r.clusters[active[0]]
		copies[last.content], out.criticalPath = 1, last.readyAt
	}
	for m := len(r.merges) - 1; m >= r.nodes; m-- {
		copies[r.merges[m][0]] += copies[m]
		copies[r.merges[m][1]] += copies[m]
	}
	live := 0.0
	for i, c := range r.clusters {
		out.busiest = max(out.busiest, r.received[i])
		if c.crashed {
			continue
		}
		live++
		if copies[i] == 0 {
			out.missing++
		} else if copies[i] > 1 {
			out.doubled++
		}
	}
	out.missing /= live
	out.doubled /= live
	return out
}
