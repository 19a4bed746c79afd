package sim

import (
	"cmp"
	"math/big"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/series"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

func (w *World) prepareReviews() {
	for epoch := range w.s.Last() + 1 {
		w.reviews = append(w.reviews, w.s.Reviews(epoch)...)
	}
	for i, r := range w.reviews {
		w.shardOf(r.Node).queue.push(event{at: r.At, from: review, to: int32(r.Node), serial: uint64(i)})
	}
}

func (m *machine) review(plan scenario.Review) {
	r := &check.Review{First: plan.First, Last: plan.Last}
	m.life.Reviews = append(m.life.Reviews, r)
	window := time.Duration(plan.Last-plan.First+1) * m.shard.world.s.Epoch
	r.Window, r.WindowByRegion = m.view(plan.Last, node.Ask{Window: window}), m.view(plan.Last, node.Ask{Window: window, ByRegion: true})
	r.ByRegion = m.view(plan.Last, node.Ask{ByRegion: true})
	for epoch := plan.First; epoch <= plan.Last; epoch++ {
		r.Epochs = append(r.Epochs, m.view(epoch, node.Ask{}))
	}
	m.rearm(m.shard.now)
}

// view begins a read, and returns the place for its result.
func (m *machine) view(epoch int64, ask node.Ask) *check.View {
	w, v := m.shard.world, &check.View{Failure: "no reply"}
	ask.Epoch, ask.Once, ask.Live = new(w.base+epoch), true, true
	m.node.Read(m.clock(), ask, func(r node.Result, err error) {
		switch {
		case err != nil:
			v.Failure = err.Error()
		case r.Total == nil:
			v.Failure = cmp.Or(r.Reason, r.Status.String())
		default:
			*v = viewOf(r)
		}
	})
	return v
}

func viewOf(r node.Result) check.View {
	v := check.View{Status: check.Status(r.Status.String()), Final: r.Final, Expected: r.Expected, Sums: sumsOf(r.Figures)}
	if r.Window != nil {
		v.MissingEpochs = r.Window.MissingEpochs
		if r.Window.Partial {
			v.Status = check.Partial
		}
	}
	if r.Regions != nil {
		v.Regions = map[string]check.Sums{}
		for name, sum := range v.Sums {
			sum.Nodes = nodesOf(r, name)
			v.Sums[name] = sum
		}
	}
	for _, region := range r.Regions {
		v.Regions[region.Name] = sumsOf(region.Figures)
	}
	return v
}

func sumsOf(f series.Figures) check.Sums {
	sums := check.Sums{}
	for metric, holder := range f.Metrics() {
		amount := new(big.Int).SetUint64(metric.Count())
		if metric.Kind == summary.Counter {
			amount = metric.Total()
		}
		sums[metric.Name] = check.Sum{Amount: amount, Clients: distinctOf(metric), Cover: check.Cover{Counted: holder.Counted, Fingerprint: holder.Fingerprint}}
	}
	return sums
}
