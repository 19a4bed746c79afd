package judge

import (
	"math/big"
	"slices"

	"peerstat/lab/audit/record"
)

// pool is the true readings of some series.
type pool struct {
	values []float64
	total  big.Int // of a counter
}

func (p *pool) add(other *pool) {
	p.values = append(p.values, other.values...)
	p.total.Add(&p.total, &other.total)
}

// weight is what groups are sorted by. A pool has either values or a total.
func (p *pool) weight() *big.Int { return new(big.Int).Add(&p.total, big.NewInt(int64(len(p.values)))) }

// truth is what one metric must show.
type truth struct {
	kind              record.MetricKind
	series            map[record.Labels]*pool
	nodes             int
	incomplete, whole span // nodes
	unknown           bool // an export's epoch or fate is in doubt
}

type truths map[string]*truth

func (all truths) of(p record.Point) *truth {
	if all[p.Name] == nil {
		all[p.Name] = &truth{kind: p.Kind, series: map[record.Labels]*pool{}}
	}
	return all[p.Name]
}

// gather applies the documented rules to a cover's writes: the last gauge of a series stands,
// counters add up, and observations are pooled. It returns how many nodes may flag a metric that they did not write.
func (j *judge) gather(into truths, c *cover, region string, wanted func(name string) bool) (stoppers int) {
	type series struct {
		name   string
		labels record.Labels
	}
	if c.exporters > 0 && wanted(record.Exported) {
		into.of(record.Point{Kind: record.Histogram, Name: record.Exported}).unknown = true
	}
	for p, writes := range c.members {
		if region != "" && j.RegionName(p.node) != region {
			continue
		}
		var points []record.Point
		for _, w := range writes {
			points = append(points, j.Points(w.Event, wanted)...)
		}
		points = append(points, j.exported(into, p, c.epoch, wanted)...)
		doubted, set := map[*truth]bool{}, map[series]bool{}
		for _, point := range slices.Backward(points) {
			t := into.of(point)
			doubted[t] = doubted[t] || point.Doubted
			if key := (series{point.Name, point.Labels}); point.Kind == record.Gauge {
				if set[key] {
					continue
				}
				set[key] = true
			}
			if t.series[point.Labels] == nil {
				t.series[point.Labels] = &pool{}
			}
			readings := t.series[point.Labels]
			readings.values = append(readings.values, point.Values...)
			readings.total.Add(&readings.total, new(big.Int).SetUint64(point.Amount))
		}
		stopped, mayHaveStopped := j.stoppedIn(p, c.epoch)
		loss, mayHaveLost := j.losses[c.epoch][p]
		for t, doubt := range doubted {
			adds := t.kind != record.Gauge
			surely, possibly := doubt || adds && (stopped || loss.sure), doubt || mayHaveLost || adds && mayHaveStopped
			t.nodes++
			t.incomplete.note(surely, possibly)
			t.whole.note(!possibly, !surely)
		}
		if mayHaveStopped || mayHaveLost {
			stoppers++
		}
	}
	return stoppers + c.unnamed
}
