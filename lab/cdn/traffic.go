package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
)

// statuses and their shares of the requests, in percent.
var (
	statuses     = [...]string{"200", "304", "404", "503", "101"}
	statusShares = [len(statuses)]float64{85, 8, 5, 1.5, 0.5}
)

// request is one that a CDN has served. Its latency is in tenths of a millisecond.
type request struct{ customer, status, route, latency int }

func customerName(n int) string { return "c" + strconv.Itoa(n) }
func routeName(n int) string    { return "/r" + strconv.Itoa(n) }

// ranking draws numbers below some bound by Zipf's law, with an exponent of 1.
type ranking struct {
	cumulative []float64
	// own is a node's private order of the numbers. Half of its draws follow that.
	own []int
}

func newRanking(n int, rng *rand.Rand) ranking {
	r, sum := ranking{make([]float64, n), rng.Perm(n)}, 0.0
	for i := range n {
		sum += 1 / float64(i+1)
		r.cumulative[i] = sum
	}
	return r
}

func (r ranking) draw(rng *rand.Rand) int {
	rank, _ := slices.BinarySearch(r.cumulative, rng.Float64()*r.cumulative[len(r.cumulative)-1])
	if rng.IntN(2) == 0 {
		return r.own[rank]
	}
	return rank
}

// traffic is one node's endless stream of requests.
type traffic struct {
	rng               *rand.Rand
	customers, routes ranking
}

func newTraffic(seed uint64, node, customers, routes int) *traffic {
	rng := rand.New(rand.NewPCG(seed, uint64(node)))
	return &traffic{rng, newRanking(customers, rng), newRanking(routes, rng)}
}

// next returns n requests. Latencies are log-normal, with a median of 40 ms.
func (t *traffic) next(n int) []request {
	requests := make([]request, n)
	for i := range requests {
		r := request{customer: t.customers.draw(t.rng), route: t.routes.draw(t.rng), latency: int(400 * math.Exp(t.rng.NormFloat64()))}
		for share := 100*t.rng.Float64() - statusShares[0]; share > 0 && r.status < len(statuses)-1; share -= statusShares[r.status] {
			r.status++
		}
		requests[i] = r
	}
	return requests
}

// encode returns the body of a write. Each of its entries begins with some further fields.
func encode(requests []request, fields string) []byte {
	counts, latencies := map[[2]int]int{}, map[int][]byte{}
	for _, r := range requests {
		counts[[2]int{r.customer, r.status}]++
		latencies[r.route] = strconv.AppendFloat(append(latencies[r.route], ','), float64(r.latency)/10, 'f', -1, 64)
	}
	var body []byte
	for series, n := range counts {
		body = fmt.Appendf(body, `,{%s"labels":{"customer":%q,"status":%q},"counters":{"requests":%d}}`, fields, customerName(series[0]), statuses[series[1]], n)
	}
	for route, list := range latencies {
		body = fmt.Appendf(body, `,{%s"labels":{"route":%q},"distributions":{"latency_ms":[%s]}}`, fields, routeName(route), list[1:])
	}
	body[0] = '['
	return append(body, ']')
}
