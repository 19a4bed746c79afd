package render

import (
	"context"
	"time"

	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/host/budget"
	"peerstat/internal/protocol/series"
)

const (
	// gatherBytes bounds the figures that are decoded for one reader alone: breakdowns, windows and old epochs.
	gatherBytes = 16 << 20
	// gatherTurns bounds the queue for those bytes, at about as many turns as fit in queueLimit.
	gatherTurns = 128
	// decodedFactor is how much larger figures are decoded than encoded, and windowFactor how many epochs' a window holds at once.
	decodedFactor = 8
	windowFactor  = 4
	// workFactor is how much more a read takes while it is fetched and added up than its figures do.
	workFactor = 3
	// settledCost is set aside for whole minutes of the past, of whose size the node's own answers say nothing.
	settledCost = gatherBytes / 4
	// totalsShare is how many times less a read takes if it names metrics and tells no labels apart. Others add up its series.
	totalsShare = 8
)

// costFor returns the bytes to set aside for a read of the past that may take so many with all its series.
func costFor(q query.Query, cost int) int {
	if len(q.Metrics) > 0 && len(q.Metrics) <= totalsShare && len(q.Labels()) == 1 && !q.ByRegion {
		return cost / totalsShare
	}
	return cost
}

// costOfRead returns the bytes to set aside for reading q. The size of labelled metrics is not known until they are fetched, so
// gatherCost assumes the worst of them. A breakdown that would have to queue on that assumption is measured instead.
func (v *View) costOfRead(ctx context.Context, a agent.Answer, q query.Query) int {
	cost := gatherCost(a, q)
	if !q.ByRegion || a.Total.SeriesShards == 0 || int(v.wanted.Load())+cost <= gatherBytes {
		return cost
	}
	ctx, cancel := context.WithTimeout(ctx, queueLimit)
	defer cancel()
	q.ByRegion, q.Once = false, true
	_ = v.read(ctx, q, func(fleet reading) error { // if it fails, the assumption stands
		if fleet.Total != nil {
			cost = min(cost, breakdownCost(fleet.Result))
		}
		return nil
	})
	return cost
}

// breakdownCost returns the bytes of a breakdown in which every region has every series of the fleet's figures.
func breakdownCost(fleet agent.Result) int {
	const counterBytes, spreadBytes = 200, 2000
	bytes := decodedFactor * len(fleet.Total.Bytes())
	for m := range fleet.Figures.Metrics() {
		switch m.Kind.Plain() {
		case summary.Counter:
			bytes += counterBytes * (1 + len(m.Series))
		case summary.Set: // A part of a set is no larger than the whole.
			bytes += counterBytes*(1+len(m.Series)) + 2*m.Size()
		default:
			bytes += spreadBytes * (1 + len(m.Series))
		}
	}
	if fleet.Window != nil {
		bytes *= windowFactor
	}
	return bytes * (1 + len(fleet.Total.Regions()) + fleet.Total.Others.Regions)
}

// gatherCost estimates the bytes that reading q's figures takes, beyond those that readers share.
func gatherCost(a agent.Answer, q query.Query) int {
	const (
		shardBytes   = decodedFactor * series.ShardBytes
		sharedEpochs = 3
	)
	if !q.ByRegion && q.Window == 0 && a.Age < sharedEpochs*a.Length {
		return 0
	}
	sharded := a.Total.SeriesShards * shardBytes
	if len(q.Metrics) > 0 {
		sharded = min(sharded, len(q.Candidates())*shardBytes/3) // replicas send only the metrics named
	}
	cost := decodedFactor*len(a.Total.Bytes()) + sharded
	if q.ByRegion {
		cost *= 1 + len(a.Total.Regions()) + a.Total.Others.Regions
	}
	if q.Window > 0 {
		cost *= windowFactor + int(min(q.Window, time.Hour)/(3*time.Minute))
	}
	return min(cost, gatherBytes*3/4) // which leaves room for small reads beside the largest
}

// fetch is the agent's Read, on the shared memory that a read of that cost takes. The caller releases that, unless it fails.
// The node finishes a read whose reader has gone, so the memory stays claimed until it has, and none is begun without one.
func (v *View) fetch(ctx context.Context, ask agent.Ask, cost int, limit time.Duration) (reading, error) {
	if err := ctx.Err(); err != nil && cost > 0 {
		return reading{}, err
	}
	claimed := v.Memory.For(budget.Reading)
	if err := grow(ctx, claimed, workFactor*cost); err != nil {
		return reading{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if cost == 0 {
		result, err := v.agent.Read(ctx, ask)
		return reading{Result: result, claimed: claimed}, err
	}
	results, failures := make(chan agent.Result), make(chan error, 1)
	go func() {
		lasting, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*gatherLimit)
		defer cancel()
		result, err := v.agent.Read(lasting, ask)
		if err != nil {
			claimed.Release()
			failures <- err
			return
		}
		select {
		case results <- result:
		case <-ctx.Done():
			claimed.Release()
		}
	}()
	select {
	case result := <-results:
		return reading{Result: result, claimed: claimed}, nil
	case err := <-failures:
		return reading{}, err
	case <-ctx.Done():
		return reading{}, ctx.Err()
	}
}

// gather waits until the bytes that reading q takes are free, and sets them aside.
func (v *View) gather(ctx context.Context, q query.Query, cost int) (release func(), err error) {
	if cost == 0 {
		return func() {}, nil
	}
	pool := v.gathered
	if q.ByRegion && q.Window > 0 {
		pool = v.regionWindows
	}
	if err = query.ErrBusy; v.wanted.Add(int64(cost)) <= gatherTurns*gatherBytes {
		err = acquire(ctx, pool, cost)
	}
	if err != nil {
		v.wanted.Add(-int64(cost))
		return nil, err
	}
	return func() {
		pool.Release(int64(cost))
		v.wanted.Add(-int64(cost))
	}, nil
}
