// Command tails compares rules for which of a label's values to keep, by how well they say who is in the fleet's tail.
// It uses exact readings, so that only the rule differs. See journal/who-is-slow.md.
package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
)

const (
	nodes, fanIn        = 64, 8
	requests, customers = 10_000, 1_000_000
	room                = 300
)

// part has the sorted readings of each value that is kept, and of all values.
type part struct {
	kept map[int][]float64
	all  []float64
}

// A rule scores a value's known readings. Half of the room goes by that, and half by weight.
type rule func(known, all []float64) float64

func from(sorted []float64, v float64) float64 {
	return float64(len(sorted) - sort.SearchFloat64s(sorted, v))
}

func p99(sorted []float64) float64 { return sorted[len(sorted)*99/100] }

func byWeight(known, _ []float64) float64 { return float64(len(known)) }

func byOwnP99(known, _ []float64) float64 { return p99(known) }

func byLocalTail(known, all []float64) float64 { return from(known, p99(all)) }

func byLine(line float64) rule {
	return func(known, _ []float64) float64 { return from(known, line) }
}

// byAnyTail gives the largest share of any tail, to which it adds so much of all the readings.
func byAnyTail(padding float64) rule {
	return func(known, all []float64) (share float64) {
		for _, v := range known {
			share = max(share, from(known, v)/(from(all, v)+padding*float64(len(all))))
		}
		return share
	}
}

func (p part) fold(score rule) part {
	order := func(by rule) []int {
		scores := map[int]float64{}
		for c, known := range p.kept {
			scores[c] = by(known, p.all)
		}
		return slices.SortedFunc(maps.Keys(p.kept), func(a, b int) int {
			return cmp.Or(cmp.Compare(scores[b], scores[a]), len(p.kept[b])-len(p.kept[a]), a*7919%10007-b*7919%10007, a-b)
		})
	}
	heavy, slow, kept := order(byWeight), order(score), map[int][]float64{}
	for i := 0; i < len(heavy) && len(kept) < room; i++ {
		kept[heavy[i]], kept[slow[i]] = p.kept[heavy[i]], p.kept[slow[i]]
	}
	return part{kept, p.all}
}

func sum(parts []part) part {
	total := part{kept: map[int][]float64{}}
	for _, p := range parts {
		total.all = append(total.all, p.all...)
		for c, known := range p.kept {
			total.kept[c] = append(total.kept[c], known...)
		}
	}
	slices.Sort(total.all)
	for _, known := range total.kept {
		slices.Sort(known)
	}
	return total
}

func tree(parts []part, score rule) part {
	if len(parts) == 1 {
		return parts[0].fold(score)
	}
	var below []part
	for some := range slices.Chunk(parts, len(parts)/fanIn) {
		below = append(below, tree(some, score))
	}
	return sum(below).fold(score)
}

// isSlow picks 40 customers that rank from 300 to 3,000 by traffic.
func isSlow(customer int) bool { return customer >= 300 && customer < 3100 && customer%70 == 0 }

func epoch(r *rand.Rand, change func(node, customer int, ms float64) float64) (leaves []part) {
	for node := range nodes {
		leaf := part{kept: map[int][]float64{}}
		for range requests {
			c := int(math.Pow(customers, r.Float64()))
			ms := change(node, c, math.Exp(3+r.NormFloat64()/2))
			leaf.kept[c], leaf.all = append(leaf.kept[c], ms), append(leaf.all, ms)
		}
		leaves = append(leaves, sum([]part{leaf}))
	}
	return leaves
}

func main() {
	r := rand.New(rand.NewPCG(1, 2))
	slower := func(by, scale float64, slowNodes int) func(int, int, float64) float64 {
		return func(node, customer int, ms float64) float64 {
			if isSlow(customer) {
				ms += by
			}
			if node < slowNodes {
				ms *= 3
			}
			return ms * scale
		}
	}
	for _, day := range []struct {
		name        string
		before, now func(int, int, float64) float64
	}{
		{"900 ms slower", slower(0, 1, 0), slower(900, 1, 0)},
		{"45 ms slower", slower(0, 1, 0), slower(45, 1, 0)},
		{"45 ms slower, as the fleet's p99 halves", slower(0, 2, 0), slower(45, 1, 0)},
		{"45 ms slower, as the fleet's p99 triples", slower(0, 1, 0), slower(45, 3, 0)},
		{"100 ms slower, beside 8 slow nodes", slower(0, 1, 8), slower(100, 1, 8)},
	} {
		line, leaves := p99(sum(epoch(r, day.before)).all), epoch(r, day.now)
		truth := sum(leaves)
		fmt.Println(day.name)
		for _, c := range []struct {
			name string
			rule
		}{{"weight", byWeight}, {"own p99", byOwnP99}, {"last fleet p99", byLine(line)}, {"local p99", byLocalTail}, {"any tail", byAnyTail(0)}, {"padded 0.3%", byAnyTail(0.003)}, {"padded 1%", byAnyTail(0.01)}, {"padded 3%", byAnyTail(0.03)}} {
			got, tail := tree(leaves, c.rule), p99(truth.all)
			var listed, known, all, worst float64
			for customer, readings := range truth.kept {
				worst = max(worst, from(readings, tail)-from(got.kept[customer], tail))
				if isSlow(customer) {
					listed, known, all = listed+min(from(got.kept[customer], tail), 1), known+from(got.kept[customer], tail), all+from(readings, tail)
				}
			}
			fmt.Printf("  %-15s %2.0f of 40 listed, with %3.0f%% of their tail readings; the worst loss is %.2f%% of the tail\n", c.name, listed, 100*known/all, 100*worst/from(truth.all, tail))
		}
	}
}
