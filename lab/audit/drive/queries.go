package drive

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"

	"peerstat/lab/audit/record"
)

const (
	figures      = "q=0,0.01,0.25,0.5,0.9,0.99,0.999,1&le=50,60,100"
	groupFigures = "q=0.5,0.99&le=60"
)

// headlineQuery is what every node watches and asks for. It names the metrics where the fleet has others.
func headlineQuery(plan *record.Plan) string {
	named := figures + "&metric=latency_ms," + record.Checksum
	for _, node := range plan.Meters {
		named += "," + record.MeterName(node)
	}
	switch {
	case plan.LabelledRoll:
		for batch := range record.Batches {
			named += "," + record.BatchName(batch)
		}
	case plan.Labelled:
		for node := 0; node < plan.Size(); node += record.SlotsPerRoll {
			named += "," + record.RollName(node)
		}
	default:
		return figures
	}
	if plan.Light() {
		return named
	}
	return named + ",steps,request_ms,bucketed_ms"
}

// everySeriesQuery is what readers follow. It shows the roll, wherever that is.
func everySeriesQuery(plan *record.Plan) string {
	switch {
	case plan.Light():
		return "metric=" + record.Roll + "&by=block"
	case plan.LabelledRoll:
		return figures + "&by=block"
	}
	return figures
}

// window asks for the sum of live answers. It has the checksum too, to tell which epochs it holds.
func (d *driver) window(epochs float64) string {
	return fmt.Sprintf("&window=%v&settled=false&metric=%s,latency_ms", d.Plan.Span(epochs).Duration(), record.Checksum)
}

// queries are those that readers take in turn.
func (d *driver) queries(epoch int64) []string {
	window := d.window
	if d.Plan.Light() {
		return []string{figures + window(4)}
	}
	all := []string{
		figures + window(3) + ",request_ms,bucketed_ms",
		figures + window(13) + ",request_ms,bucketed_ms",
		figures + window(4) + "&by=region",
	}
	if !d.Plan.Labelled {
		return all
	}
	some := fmt.Sprintf("pool_ms,calls%d,calls%d,call_ms%d", epoch%16, (epoch+7)%16, epoch%4)
	flooded := record.FloodedCounter + "," + record.FloodedDistribution
	return append(all,
		groupFigures+"&metric="+some+"&by=route,status,zone",
		figures+"&metric="+some+"&by=status&top=3&match="+url.QueryEscape(`route=~".*/1.?",status!="304"`),
		groupFigures+"&metric="+flooded+"&by=tenant&top=60",
		groupFigures+"&metric="+flooded+"&by=status&match="+url.QueryEscape(`tenant=~"t1.*"`),
		groupFigures+"&metric="+flooded+"&by=status",
		groupFigures+"&metric="+some+"&by=region,status",
		groupFigures+window(3)+","+flooded+"&by=tenant&top=20",
		groupFigures+window(13)+","+some+"&by=status",
	)
}

// read starts the clients that ask for more than the headline. One node of each region follows every
// series and puts three queries an epoch. About three others put one each, for which they hold nothing.
func (p *process) read(ctx context.Context) {
	reader := p.Plan.Reader(p.number)
	if reader && (p.Plan.Labelled || p.Plan.LabelledRoll) {
		p.pending.Go(func() { p.watch(ctx, record.Followed, everySeriesQuery(p.Plan), func() {}) })
	}
	p.eachEpoch(ctx, 0.72, 0.2, func(open int64) {
		epoch, queries := open-2, p.queries(open-2)
		if p.plain(open) || p.plain(open-1) || p.plain(epoch) || epoch < p.origin+int64(p.Plan.Warmup) {
			return
		}
		count := 0
		if reader {
			count = min(3, len(queries))
		} else if p.turn(open) == 2 {
			count = 1
		}
		for i := range count {
			query := queries[(3*int(epoch)+p.number+i)%len(queries)]
			p.pending.Go(func() { p.query(ctx, epoch, query) })
		}
	})
}

// query asks about an epoch. If the reply is a window whose labelled metrics cover other nodes than it counts, it then asks for each of
// the window's epochs. Only this process can say whom its series shards counted: after an overload, its peers may have ended on other totals.
func (p *process) query(ctx context.Context, epoch int64, query string) {
	var reply struct {
		LabelledCounted int `json:"labelled_counted"`
		Window          *struct{ Epochs int64 }
	}
	_, answer := p.ask(ctx, record.Event{Kind: record.Queried, Epoch: epoch}, query)
	if json.Unmarshal(answer, &reply) != nil || reply.Window == nil || reply.LabelledCounted == 0 {
		return
	}
	asked, _ := url.ParseQuery(query) // the audit wrote it
	for age := range reply.Window.Epochs {
		p.ask(ctx, record.Event{Kind: record.Itemized, Epoch: epoch - age}, groupFigures+"&metric="+asked.Get("metric"))
	}
}

// turn takes each small value on about three nodes in an epoch.
func (p *process) turn(epoch int64) int { return (p.number + int(epoch)) % max(p.Plan.Size()/3, 3) }
