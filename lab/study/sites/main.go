// Command sites compares ways to group thousands of sites on their way to a root, for journal/thousands-of-sites.md and journal/zones.md.
//
// It is a model of distance alone, on the simulator's map: nothing is lost, and no node is slow. For each grouping it prints
// the time until the last site has the total, as a mean over roots, and the most sites that send to one other.
package main

import (
	"cmp"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/lab/scenario"
)

const roots = 40

// A tree has each site's parent. The root's is itself.
type tree []int

// world has one node in each site. Its order is a lot: the first site is the root, and the first of any group carries it.
type world struct {
	*scenario.Scenario
	order []int
}

// grouped returns the tree in which sites with one key share a carrier. Each key's groups lie within those of the next.
func (w world) grouped(keys ...func(site int) any) tree {
	parents := slices.Repeat(tree{w.order[0]}, len(w.order))
	for _, key := range slices.Backward(keys) {
		carriers := map[any]int{}
		for _, site := range w.order {
			if carrier, found := carriers[key(site)]; found {
				parents[site] = carrier
			} else {
				carriers[key(site)] = site
			}
		}
	}
	return parents
}

func (w world) byHash(bits int) func(int) any {
	return func(site int) any { return ident.RegionOf(w.RegionName(site)) >> (32 - bits) }
}

// byName is an operator's best case: every name begins with that of the nearest of 40 cities.
func (w world) byName(site int) any { return strings.TrimRight(w.RegionName(site), "0123456789") }

// byDistance has each site measure its way to the first few of the lot, and take the nearest.
func (w world) byDistance(carriers int) func(int) any {
	return func(site int) any {
		return slices.MinFunc(w.order[:carriers], func(a, b int) int { return cmp.Compare(w.Delay(site, a), w.Delay(site, b)) })
	}
}

// zones returns the tree of zones by id, whose carriers have the root's name where they can.
// Such a site carries its own zone, or if lends is set, any.
func (w world) zones(bits int, lends bool) tree {
	root, zoneOf := w.order[0], w.byHash(bits)
	near := slices.DeleteFunc(slices.Clone(w.order), func(site int) bool { return w.byName(site) != w.byName(root) })
	parents, carriers := make(tree, len(w.order)), map[any]int{}
	for _, site := range slices.Concat(near, w.order) {
		if _, found := carriers[zoneOf(site)]; !found {
			carriers[zoneOf(site)] = site
		}
	}
	for zone := 0; lends && zone < 1<<bits; zone++ {
		carriers[uint32(zone)] = near[zone%len(near)]
	}
	for site := range parents {
		parents[site] = carriers[zoneOf(site)]
	}
	for _, carrier := range carriers {
		parents[carrier] = root
	}
	return parents
}

// cost returns the longest way up and down again, and the most children of any site.
func (w world) cost(t tree) (wait time.Duration, most int) {
	children := make([]int, len(t))
	for site, parent := range t {
		children[parent]++
		var way time.Duration
		for ; t[site] != site; site = t[site] {
			way += w.Delay(site, t[site])
		}
		wait = max(wait, 2*way)
	}
	return wait, slices.Max(children)
}

func main() {
	fmt.Println("| Sites | Grouping | Wait | Most children |\n| --- | --- | --- | --- |")
	for _, sites := range []int{400, 4000, 10_000} {
		s, err := scenario.New(scenario.Options{Seed: 1, Nodes: sites, Sites: sites, Layout: scenario.Equal})
		if err != nil {
			log.Fatal(err)
		}
		bits := 6
		if sites == 400 {
			bits = 4
		}
		for _, design := range []struct {
			name string
			tree func(world) tree
		}{
			{"None", func(w world) tree { return w.grouped() }},
			{"By hash, 64 groups", func(w world) tree { return w.grouped(w.byHash(6)) }},
			{"By hash, two levels", func(w world) tree { return w.grouped(w.byHash(8), w.byHash(4)) }},
			{"By name, 40 groups", func(w world) tree { return w.grouped(w.byName) }},
			{"Zones", func(w world) tree { return w.grouped(w.byHash(bits)) }},
			{"Zones, each carried by its site nearest by name", func(w world) tree { return w.zones(bits, false) }},
			{"Zones, carried by any sites nearest by name", func(w world) tree { return w.zones(bits, true) }},
			{"By distance, 16 carriers", func(w world) tree { return w.grouped(w.byDistance(16)) }},
			{"By distance, 64 carriers", func(w world) tree { return w.grouped(w.byDistance(64)) }},
		} {
			random, waits, most := rand.New(rand.NewPCG(1, 2)), time.Duration(0), 0
			for range roots {
				w := world{s, random.Perm(sites)}
				wait, children := w.cost(design.tree(w))
				waits, most = waits+wait, max(most, children)
			}
			fmt.Printf("| %d | %s | %.2f s | %d |\n", sites, design.name, waits.Seconds()/roots, most)
		}
	}
}
