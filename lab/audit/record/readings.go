package record

import (
	"hash/crc32"
	"math"
	"math/rand/v2"
	"strconv"
)

// Every write adds 1 to its node's own four bits of a roll counter. A node makes at most seven
// writes an epoch, so an answer's exact sums show how many writes of each node it holds, with
// room to see them twice. Every write also adds its random token to the checksum counter, which
// shows that they are the writes of that very process and epoch.
const (
	SlotBits     = 4
	SlotsPerRoll = 16
	Roll         = "roll" // with LabelledRoll, one counter by block; otherwise roll0, roll1 and so on
	Checksum     = "requests"
)

// RollName is the name of the counter without labels that holds the node's slot.
func RollName(node int) string { return Roll + strconv.Itoa(node/SlotsPerRoll) }

// Batches is how many counters share out the tokens of a fleet whose roll is too large for the headline.
const Batches = 16

// BatchName is the name of the counter without labels that also gets the node's tokens.
func BatchName(node int) string { return "tokens" + strconv.Itoa(node%Batches) }

// MetricKind is the field of an answer under which a metric appears.
type MetricKind string

// The kinds of metric.
const (
	Gauge        MetricKind = "gauges"
	Counter      MetricKind = "counters"
	Distribution MetricKind = "distributions"
	Histogram    MetricKind = "histograms"
)

// Labels are all that the audit uses.
type Labels struct {
	Route  string `json:"route,omitzero"`
	Status string `json:"status,omitzero"`
	Zone   string `json:"zone,omitzero"`
	Tenant string `json:"tenant,omitzero"`
	Block  string `json:"block,omitzero"`
}

// Field returns the label of that name.
func (l *Labels) Field(name string) *string {
	switch name {
	case "route":
		return &l.Route
	case "status":
		return &l.Status
	case "zone":
		return &l.Zone
	case "tenant":
		return &l.Tenant
	}
	return &l.Block
}

// Point is what one write says of one series. No two kinds share a name.
type Point struct {
	Kind    MetricKind
	Name    string
	Labels  Labels
	Amount  uint64    // of a counter
	Values  []float64 // of the other kinds
	Doubted bool      // the write calls the metric incomplete
}

// The metrics that have more series than a node keeps, and so fold.
const (
	FloodedCounter      = "tenant_requests"
	FloodedDistribution = "tenant_ms"
)

// Exported is the histogram that is sent by OTLP.
const Exported = "bucketed_ms"

// MeterRate is how much a running total grows in a second.
const MeterRate = 100

// MeterName is the name of the counter that a node's running total becomes.
func MeterName(node int) string { return "meter" + strconv.Itoa(node) }

// Bounds are the upper ends of a node's histogram buckets. All nodes have 50 and 100.
func Bounds(node int) []float64 {
	return [][]float64{{10, 25, 50, 100, 250, 1000}, {5, 20, 35, 50, 75, 100, 200, 400}}[node%2]
}

// source makes the points of one write. Each metric has a random stream of its own, so that
// the judge can make one without the others.
type source struct {
	plan   *Plan
	write  *Event
	wanted func(name string) bool
	points []Point
}

type stream struct {
	*rand.Rand
	scale float64
}

func (s stream) latency() float64 { return s.scale * math.Exp(s.NormFloat64()*0.6) }

func (s stream) latencies(n int) []float64 {
	values := make([]float64, n)
	for i := range values {
		values[i] = math.Round(s.latency()*1000) / 1000
	}
	return values
}

// zipf draws so many different numbers below n, each about as often as 1 over its rank.
func (s stream) zipf(count, n int) (drawn []int) {
	for seen := map[int]bool{}; len(drawn) < count; {
		if i := int(math.Pow(float64(n+1), s.Float64())) - 1; !seen[i] {
			seen[i], drawn = true, append(drawn, i)
		}
	}
	return drawn
}

func (s *source) add(kind MetricKind, name string, points func(stream) []Point) {
	if !s.wanted(name) {
		return
	}
	random := rand.New(rand.NewPCG(s.write.Token, uint64(crc32.ChecksumIEEE([]byte(name)))))
	for _, p := range points(stream{random, float64(20 + s.plan.Region(s.write.Node)*3)}) {
		p.Kind, p.Name = kind, name
		s.points = append(s.points, p)
	}
}

// Points returns what a Write or Export event stands for, which follows from its token.
func (p *Plan) Points(write *Event, wanted func(name string) bool) []Point {
	s, node, token := &source{plan: p, write: write, wanted: wanted}, write.Node, write.Token
	if write.Kind == Export {
		s.add(Histogram, Exported, func(r stream) []Point { return []Point{{Values: r.latencies(20)}} })
		return s.points
	}
	s.add(Gauge, "latency_ms", func(r stream) []Point { return []Point{{Values: []float64{r.latency()}}} })
	if write.Plain {
		s.add(Counter, Checksum, func(stream) []Point { return []Point{{Amount: 1 + token%100_000}} })
		return s.points
	}
	// A token is below 2^60, so that seven fit; a fleet's sum passes 2^64.
	s.add(Counter, Checksum, func(stream) []Point { return []Point{{Amount: token, Doubted: token%41 == 0}} })
	mark := Point{Amount: 1 << (node % SlotsPerRoll * SlotBits)}
	if p.LabelledRoll {
		mark.Labels.Block = strconv.Itoa(node / SlotsPerRoll)
		s.add(Counter, Roll, func(stream) []Point { return []Point{mark} })
		s.add(Counter, BatchName(node), func(stream) []Point { return []Point{{Amount: token}} })
	} else {
		s.add(Counter, RollName(node), func(stream) []Point { return []Point{mark} })
	}
	if p.Light() {
		return s.points
	}
	if node%3 == 0 { // ties and negatives, on a part of the fleet
		s.add(Gauge, "steps", func(r stream) []Point { return []Point{{Values: []float64{float64(r.IntN(7) - 3)}}} })
	}
	s.add(Distribution, "request_ms", func(r stream) []Point {
		values := make([]float64, 5)
		if node%97 == 0 {
			values = make([]float64, 500)
		}
		for i := range values {
			values[i] = r.latency()
		}
		return []Point{{Values: values, Doubted: token%43 == 0}}
	})
	if p.Labelled && write.Epoch != 0 {
		s.addSeries()
	}
	return s.points
}

// The judge makes each write's points many times, so their names are made once.
var (
	routes, zones           = numbered("/api/v2/catalogue/items/", 25), numbered("zone-", 5)
	callCounters, callTimes = numbered("calls", 16), numbered("call_ms", 4)
)

func numbered(prefix string, n int) (names []string) {
	for i := range n {
		names = append(names, prefix+strconv.Itoa(i))
	}
	return names
}

func seriesLabels(i int) Labels {
	return Labels{Route: routes[i%25], Status: []string{"200", "304", "404", "500", "503"}[i/25%5]}
}

// addSeries adds 200 of 10,000 counter series, 20 of 500 distribution series and a gauge by zone.
// One node in a hundred also has more tenants than it can keep.
func (s *source) addSeries() {
	for m, name := range callCounters {
		s.add(Counter, name, func(r stream) (points []Point) {
			for _, i := range r.zipf(12+m%2, 625) {
				p := Point{Labels: seriesLabels(i), Amount: r.Uint64N(1000) + 1, Doubted: r.IntN(2000) == 0}
				p.Labels.Zone = zones[i/125]
				points = append(points, p)
			}
			return points
		})
	}
	for _, name := range callTimes {
		s.add(Distribution, name, func(r stream) (points []Point) {
			for _, i := range r.zipf(5, 125) {
				points = append(points, Point{Labels: seriesLabels(i), Values: r.latencies(1 + r.IntN(199))})
			}
			return points
		})
	}
	s.add(Gauge, "pool_ms", func(r stream) (points []Point) {
		for _, i := range r.zipf(2, 5) {
			points = append(points, Point{Labels: Labels{Zone: zones[i]}, Values: r.latencies(1)})
		}
		return points
	})
	if s.write.Node%100 != 2 {
		return
	}
	tenant := func(i int) Labels { return Labels{Tenant: "t" + strconv.Itoa(i), Status: []string{"200", "503"}[i%2]} }
	s.add(Counter, FloodedCounter, func(r stream) (points []Point) {
		for rank, i := range r.zipf(6000, 50_000) {
			points = append(points, Point{Labels: tenant(i), Amount: uint64(1 + 20_000/(1+rank))})
		}
		return points
	})
	s.add(Distribution, FloodedDistribution, func(r stream) (points []Point) {
		for rank, i := range r.zipf(300, 2000) {
			points = append(points, Point{Labels: tenant(i), Values: r.latencies(1 + 1000/(1+rank))})
		}
		return points
	})
}
