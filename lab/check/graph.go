package check

import (
	"cmp"
	"slices"
	"time"

	"peerstat/lab/scenario"
)

// longestChain is how many links may lie between two connected nodes.
const longestChain = 6

// graph is the working two-way links between some processes, where one end holds the other as a seed or a contact.
type graph struct {
	processes int
	// vertices hold one process each. Where contacts are not known, each holds
	// all the processes that the faults treat alike and that reach each other.
	vertices [][]int
	edges    [][]int
	// guests has the links of each vertex that is behind NAT. They are no edges, since it carries nothing.
	guests map[int][]int
}

// graph returns the links between the processes that the faults leave working, and no more than so much slower.
func (e *epochCheck) graph(among set, faults []*scenario.LinkFault, slower time.Duration) *graph {
	// Processes that are in the same groups of every fault fare alike, so links are judged between such classes.
	classes := e.classes(among, faults)
	works := make([][]bool, len(classes))
	for a, one := range classes {
		for _, other := range classes {
			from, to := one[0], other[len(other)-1]
			works[a] = append(works[a], e.usable(faults, from, to, slower) && e.usable(faults, to, from, slower))
		}
	}

	g := &graph{processes: len(e.rec.Processes), guests: map[int][]int{}}
	known := e.epoch >= 0 && e.epoch < int64(len(e.rec.Contacts))
	var classOf []int
	for c, class := range classes {
		size := 1
		if !known && works[c][c] && !slices.ContainsFunc(e.s.Nodes, func(n scenario.Node) bool { return n.Hidden }) {
			size = len(class)
		}
		for vertex := range slices.Chunk(class, size) {
			g.vertices, classOf = append(g.vertices, vertex), append(classOf, c)
		}
	}
	g.edges = make([][]int, len(g.vertices))
	hidden := func(v int) bool { return e.s.Nodes[e.rec.Processes[g.vertices[v][0]].Node].Hidden }
	for v := range g.vertices {
		if hidden(v) {
			g.guests[v] = nil
		}
	}
	join := func(a, b int) {
		switch {
		case a == b || !works[classOf[a]][classOf[b]] || hidden(a) && hidden(b):
		case hidden(a):
			g.guests[a] = append(g.guests[a], b)
		case hidden(b):
			g.guests[b] = append(g.guests[b], a)
		default:
			g.edges[a], g.edges[b] = append(g.edges[a], b), append(g.edges[b], a)
		}
	}
	if !known {
		for a := range g.vertices {
			for b := range a {
				join(a, b)
			}
		}
		return g
	}
	vertexOf := slices.Repeat([]int{-1}, len(e.s.Nodes))
	for v, vertex := range g.vertices {
		vertexOf[e.rec.Processes[vertex[0]].Node] = v
	}
	for machine, a := range vertexOf {
		if a < 0 {
			continue
		}
		for _, seed := range e.s.Seeds {
			if b := vertexOf[seed]; b >= 0 {
				join(a, b)
			}
		}
		for _, contact := range e.rec.Contacts[e.epoch][machine] {
			if b := vertexOf[contact]; b >= 0 {
				join(a, b)
			}
		}
	}
	return g
}

func (e *epochCheck) classes(among set, faults []*scenario.LinkFault) (classes [][]int) {
	classOf := map[string]int{}
	key := make([]byte, len(faults))
	for i := range among.all() {
		for k, f := range faults {
			key[k] = 0
			if e.s.In(f.From, e.rec.Processes[i].Node) {
				key[k] |= 1
			}
			if e.s.In(f.To, e.rec.Processes[i].Node) {
				key[k] |= 2
			}
		}
		class, known := classOf[string(key)]
		if !known {
			class, classOf[string(key)] = len(classes), len(classes)
			classes = append(classes, nil)
		}
		classes[class] = append(classes[class], i)
	}
	return classes
}

// usable reports whether the faults leave one process's link to another within the promised
// loss and the given delay. The scenario's own loss, which all links share, is judged elsewhere.
func (e *epochCheck) usable(faults []*scenario.LinkFault, from, to int, slower time.Duration) bool {
	arrives, delay := 1-e.s.Loss, time.Duration(0)
	for _, f := range faults {
		if !e.s.Hits(f, e.rec.Processes[from].Node, e.rec.Processes[to].Node) {
			continue
		}
		arrives *= 1 - f.Loss
		if f.Loss > 0 && f.Burst > e.slowLink() {
			return false
		}
		delay += f.Delay
	}
	return 1-arrives <= max(promisedLoss, e.s.Loss+1e-9) && delay <= slower
}

// sides splits the processes into sets in each of which any two are connected. There is
// always one, and the largest comes first. Processes at the far ends of too long a chain are in none,
// and neither is one behind NAT that has links to several sides.
func (g *graph) sides() []set {
	hubs := make([]int, len(g.vertices))
	for v := range hubs {
		hubs[v] = v
	}
	slices.SortStableFunc(hubs, func(a, b int) int { return cmp.Compare(len(g.edges[b]), len(g.edges[a])) })
	var sides []set
	hops := slices.Repeat([]int{-1}, len(g.vertices))
	for _, hub := range hubs {
		if hops[hub] >= 0 || len(g.guests[hub]) > 0 {
			continue
		}
		hops[hub] = 0
		reached := []int{hub}
		for i := 0; i < len(reached); i++ {
			for _, next := range g.edges[reached[i]] {
				if hops[next] < 0 {
					hops[next], reached = hops[reached[i]]+1, append(reached, next)
				}
			}
		}
		if 2*hops[reached[len(reached)-1]] > longestChain {
			reached = g.trim(reached)
		}
		for guest, links := range g.guests {
			if len(links) > 0 && !slices.ContainsFunc(links, func(v int) bool { return !slices.Contains(reached, v) }) {
				reached = append(reached, guest)
			}
		}
		side := newSet(g.processes)
		for _, v := range reached {
			for _, process := range g.vertices[v] {
				side.add(process)
			}
		}
		sides = append(sides, side)
	}
	if len(sides) == 0 {
		return []set{newSet(g.processes)}
	}
	slices.SortStableFunc(sides, func(a, b set) int { return cmp.Compare(b.size(), a.size()) })
	return sides
}

// trim drops vertices until no two are further apart than the longest chain: first those that are far from most.
func (g *graph) trim(vertices []int) []int {
	near := make([]set, len(g.vertices))
	kept := newSet(len(g.vertices))
	for _, v := range vertices {
		near[v] = newSet(len(g.vertices))
		near[v].add(v)
		kept.add(v)
	}
	for range longestChain {
		further := make([]set, len(near))
		for _, v := range vertices {
			further[v] = slices.Clone(near[v])
			for _, next := range g.edges[v] {
				further[v].include(near[next])
			}
		}
		near = further
	}
	for {
		worst, most := -1, 0
		for v := range kept.all() {
			far := 0
			for other := range kept.without(near[v]).all() {
				far += len(g.vertices[other])
			}
			if far > most {
				worst, most = v, far
			}
		}
		if worst < 0 {
			return slices.Collect(kept.all())
		}
		kept.flip(worst)
	}
}
