package main

import (
	"encoding/json"
	"net/http"
	"slices"

	"peerstat/lab/audit/judge"
	"peerstat/lab/audit/record"
)

// What plans/short.json does, in epochs since the origin.
const (
	steady       = 2 // a node that nothing happens to
	calm         = 2 // an epoch in which everyone is counted
	settled      = 13
	restarted    = 4 // a node that restarts
	restartEpoch = 3
	cutNode      = 20
	cutEpoch     = 6
	stopEpoch    = 11
	allBack      = 14 // even the slowest stop allowed has ended before it opens
	lossEpoch    = 16
)

type plant struct {
	name   string
	breaks judge.Promise
	forge  func(*forgery)
}

// nothing is what a plant breaks if the documents allow it.
const nothing judge.Promise = ""

var plants = []plant{
	{"a node counted twice", judge.ExactlyOnce, func(f *forgery) { f.add(calm, "counters.roll0.sum", 4<<(steady*record.SlotBits)) }},
	{"one write lost", judge.ExactlyOnce, func(f *forgery) { f.add(calm, "counters.roll0.sum", -1<<(steady*record.SlotBits)) }},
	{"a total off by one", judge.ExactlyOnce, func(f *forgery) { f.add(calm, "counters.requests.sum", 1) }},
	{"counted too high", judge.ExactlyOnce, func(f *forgery) { f.add(calm, "counted", 1) }},
	{"another epoch's readings", judge.ExactlyOnce, func(f *forgery) {
		f.set(calm, "counters", f.body(f.final(steady, settled))["counters"])
	}},
	{"a wrong mean", judge.Figures, func(f *forgery) { f.set(calm, "gauges.latency_ms.mean", 1) }},
	{"a wrong median", judge.Quantiles, func(f *forgery) {
		f.set(calm, "gauges.latency_ms.quantiles", json.RawMessage(`[{"q":0.5,"value":1,"low":0,"high":1e9,"rank_error":0.01}]`))
	}},
	{"too loose a bound", judge.Quantiles, func(f *forgery) {
		f.set(calm, "gauges.latency_ms.quantiles", json.RawMessage(`[{"q":0.5,"value":1,"low":0,"high":1e9,"rank_error":0.5}]`))
	}},
	{"figures though not converged", judge.NoFigures, func(f *forgery) { f.set(calm, "status", "not converged") }},
	{"a restarted node counted", judge.Restarts, func(f *forgery) { f.add(restartEpoch, "counters.roll0.sum", 1<<(restarted*record.SlotBits)) }},
	{"a wrong status", judge.Status, func(f *forgery) { f.set(calm, "status", "partial") }},
	{"a lowered expected", judge.Expected, func(f *forgery) { f.add(cutEpoch, "expected", -3) }},
	{"a reused fingerprint", judge.Fingerprints, func(f *forgery) {
		f.set(calm, "fingerprint", f.body(f.final(steady, settled))["fingerprint"])
	}},
	{"a final that differs", judge.Converges, func(f *forgery) { f.set(allBack, "restarting", 1) }},
	{"a final that changes", judge.Finality, func(f *forgery) { f.set(calm, "restarting", 1) }},
	{"connected nodes left out", judge.ConvergesBeyond, func(f *forgery) {
		f.final(steady, cutEpoch).Hash = f.final(cutNode, cutEpoch).Hash
	}},
	{"a silent side", judge.Sides, func(f *forgery) { f.silence(record.Numbered, cutNode, cutEpoch) }},
	{"no answer at heavy loss", judge.HeavyLoss, func(f *forgery) { f.silence(record.Numbered, steady, lossEpoch) }},
	{"a silent stream", judge.Watch, func(f *forgery) { f.silence(record.Watched, steady, calm) }},
	{"a silent stream at heavy loss", judge.Watch, func(f *forgery) { f.silence(record.Watched, steady, lossEpoch) }},
	{"an event sent twice", judge.Watch, func(f *forgery) { f.events = append(f.events, *f.last(record.Watched, settled)) }},
	{"a late event with a young age", judge.Finality, func(f *forgery) {
		late := *f.final(steady, cutEpoch)
		late.Kind, late.Hash = record.Watched, f.final(cutNode, cutEpoch).Hash
		late.At, late.Sent, late.Age, late.Final = late.At+record.Second, 0, 1, false
		f.events = append(f.events, late)
	}},
	{"a wrong clock counted", judge.WrongClocks, func(f *forgery) { f.stepClock(steady, calm) }},
	{"a wrong clock's write said to count", judge.Receipts, func(f *forgery) { f.stepClock(steady, calm) }},
	{"a connected node's write said not to count", judge.Receipts, func(f *forgery) { f.countedReceipt(calm).Counted = false }},
	{"a mended clock left out", judge.MendedClocks, func(f *forgery) {
		f.stepClock(steady, cutEpoch-1)
		for i := range f.events { // everyone ends on the answer of the cut-off side
			if e := &f.events[i]; e.Kind == record.Numbered && e.Epoch == f.origin+cutEpoch {
				e.Hash = f.final(cutNode, cutEpoch).Hash
			}
		}
	}},
	{"a restarted node's own final", judge.CatchesUp, func(f *forgery) {
		f.set(restartEpoch, "restarting", 9)
		e := f.final(steady, restartEpoch)
		e.Node, e.Process = restarted, f.final(restarted, settled).Process
	}},
	{"a whole region called short", judge.Shortfalls, func(f *forgery) {
		f.set(allBack, "short_regions", json.RawMessage(`[{"name":"r00","counted":8,"expected":9}]`))
	}},
	{"a newer answer passed over", judge.Fresh, func(f *forgery) {
		// A real node may have no newer answer by the time of its read, so one read shows that it has.
		f.readNewest(settled+2.3, settled+1)
		f.readNewest(settled+2.4, settled)
	}},
	{"a lighter replacement", judge.Replacements, func(f *forgery) {
		f.add(allBack, "counted", -1) // The judge excuses it in an epoch that opens while a node is starting.
		f.final(steady, allBack).Kind = record.Watched
	}},
	{"a stale newest", judge.Fresh, func(f *forgery) { f.first(record.Newest, settled).Hash = f.final(steady, calm).Hash }},
	{"a short breakdown", judge.Regions, func(f *forgery) {
		served := func(e record.Event) bool { return e.Kind == record.Breakdown && e.Code == http.StatusOK }
		f.change(f.find(served), "regions", to([]struct{}{}))
	}},
	{"a late reading", judge.RightEpoch, func(f *forgery) {
		write := f.last(record.Write, calm+0.6)
		for i := range f.events {
			if e := &f.events[i]; e.Token == write.Token && e.Kind == record.Receipt {
				e.Epoch = f.origin + settled
			}
		}
		f.add(settled, "counters.roll0.sum", 1<<(steady*record.SlotBits))
	}},
	{"a receipt for another epoch", judge.Receipts, func(f *forgery) { f.countedReceipt(calm).Epoch += 2 }},
	{"a slow stop", judge.Stops, func(f *forgery) { f.anywhere(record.Exit, 11).At += 4 * record.Second }},
	{"a crash", judge.Serves, func(f *forgery) { f.anywhere(record.Signal, 11).Kind = record.Up }},
	{"a wrong HTTP code", judge.Serves, func(f *forgery) { f.final(steady, calm).Code = http.StatusServiceUnavailable }},
	{"a lone read refused", judge.Serves, func(f *forgery) { f.loneRead().Code = http.StatusTooManyRequests }},
	{"two reads refused for each other", judge.Serves, func(f *forgery) {
		read := f.loneRead()
		read.Kind, read.Code = record.Breakdown, http.StatusTooManyRequests
		f.events = append(f.events, *read)
	}},
	{"a read refused beside a bad request", judge.Serves, func(f *forgery) {
		read := f.loneRead()
		read.Code = http.StatusTooManyRequests
		bad := *read
		bad.Kind, bad.Code, bad.Hash = record.Missing, http.StatusBadRequest, ""
		f.events = append(f.events, bad)
	}},
	{"a refused write not flagged", judge.Incomplete, func(f *forgery) {
		write := *f.first(record.Write, calm+0.1)
		write.At--
		receipt := write
		receipt.Kind, receipt.Code, receipt.Epoch = record.Receipt, http.StatusOK, f.origin+calm
		f.events = append(f.events, write, receipt)
	}},
	{"a large datagram", judge.Datagrams, func(f *forgery) { f.first(record.Sample, calm).Usage = &record.Usage{Largest: 1233} }},
	{"a share out of bounds", judge.Shares, func(f *forgery) { f.set(calm, "distributions.request_ms.shares.0.high", 0.1) }},
	{"a value near no reading", judge.Quantiles, func(f *forgery) {
		f.set(calm, "gauges.steps.quantiles.3", json.RawMessage(`{"q":0.5,"value":0.5,"low":-3,"high":3,"rank_error":0.01}`))
	}},
	{"an observation lost from a histogram", judge.Histograms, func(f *forgery) { f.add(f.exportedInTime(), "histograms.bucketed_ms.count", -1) }},
	{"a repeated export counted twice", judge.Histograms, func(f *forgery) { f.add(f.exportedInTime(), "histograms.bucketed_ms.count", 20) }},
	{"a vague share at a common boundary", judge.Histograms, func(f *forgery) { f.set(f.exportedInTime(), "histograms.bucketed_ms.shares.0.low", 0) }},
	{"a stopped node called whole", judge.Incomplete, func(f *forgery) { f.set(stopEpoch, "distributions.request_ms.incomplete", 0) }},
	{"a stopped node called restarting", judge.Feeding, func(f *forgery) { f.set(stopEpoch, "restarting", 3) }},
	{"a feeder too few", judge.Feeding, func(f *forgery) { f.add(calm, "feeding", -1) }},
	{"a stopped node left out", judge.Stops, func(f *forgery) {
		f.anywhere(record.Signal, restartEpoch+0.4).Text = string(record.Term)
		f.anywhere(record.Exit, restartEpoch+0.4).Code = 0
	}},
	{"a gap in a history", judge.Histories, func(f *forgery) {
		list := f.find(func(e record.Event) bool { // a process that has just restarted is owed no history
			return e.Kind == record.Listed && e.At > f.moment(settled+1) && e.Process < f.moment(stopEpoch)
		})
		f.events = slices.DeleteFunc(slices.Clone(f.events), func(e record.Event) bool { return e.Kind == record.History && e.Sent == list.Sent })
	}},
	{"a window of other epochs", judge.Windows, func(f *forgery) { f.change(f.queried("window"), "counters.requests.sum", plus(1)) }},
	{"a whole window that is never final", judge.Finality, func(f *forgery) { f.lateWindow(0).Final = false }},
	{"a final window without epochs that its node has", judge.Finality, func(f *forgery) { f.lateWindow(3).Final = true }},
	{"a window's wrong maximum", judge.Figures, func(f *forgery) { f.change(f.queried("window=6s"), "gauges.latency_ms.max", to(1)) }},
	{"a window's wrong coverage", judge.Windows, func(f *forgery) { f.change(f.queried("window=6s"), "gauges.latency_ms.coverage", to(0.01)) }},
	{"a set of its own without labels", judge.OwnSets, func(f *forgery) { f.set(calm, "gauges.latency_ms.fingerprint", "other") }},
	{"a key kept", judge.Rotation, func(f *forgery) { f.last(record.Sample, 99).Usage = f.first(record.Sample, calm).Usage }},
}

// In plans/short-labelled.json, the first epoch that no longer expects the nodes that stopped.
const scaledIn = 11

const labelledWindow = "window=12s.*by=tenant"

var labelledPlants = []plant{
	{"stopped nodes still expected", judge.ScaleIn, func(f *forgery) { f.add(scaledIn, "expected", 1) }},
	{"stopped nodes forgotten early", judge.Expected, func(f *forgery) { f.add(scaledIn-1, "expected", -1) }},
	{"a group off by one", judge.Groups, func(f *forgery) {
		f.change(f.queried("by=route,status,zone"), "gauges.pool_ms.groups.0.sum", to(1))
	}},
	{"a group left out", judge.Groups, func(f *forgery) {
		f.change(f.queried("by=route,status,zone"), "gauges.pool_ms.groups", func(old any) any { return old.([]any)[1:] })
	}},
	{"a bound below the truth", judge.Folding, func(f *forgery) {
		f.change(f.queried("by=tenant&top=60"), "counters.tenant_requests.groups.0.sum_at_most", to(1))
	}},
	{"a label that did not fold in doubt", judge.Folding, func(f *forgery) {
		f.change(f.queried("tenant_ms&by=status$"), "counters.tenant_requests.groups.0.sum_at_most", to(1e15))
	}},
	{"a series shard that lacks a node", judge.Series, func(f *forgery) {
		f.setApart(f.readersQuery("by=route,status,zone"), "gauges.pool_ms", 1)
	}},
	{"series after the deadline", judge.Series, func(f *forgery) {
		for i, e := range f.events {
			if e.Kind == record.Followed && f.epochOf(&e) == f.origin+calm {
				f.events[i].At += f.plan.Span(1.6)
			}
		}
	}},
	{"a metric absent though its series shard has writers", judge.ExactlyOnce, func(f *forgery) {
		read := f.queried("by=route,status,zone")
		f.change(read, "gauges", to(object{}))
		f.change(read, "labelled_counted", to(6))
	}},
	{"incomplete though no roll tells of whom", judge.Incomplete, func(f *forgery) {
		read := f.queried("by=tenant&top=60")
		f.change(read, "fingerprint", to("other"))
		f.change(read, "counted", to(6))
		f.change(read, "incomplete", to(5))
	}},
	{"a series shard's count not stated", judge.OwnSets, func(f *forgery) {
		f.setApart(f.queried("by=route,status,zone"), "gauges.pool_ms", 1)
	}},
	{"converged over a short series shard", judge.LabelledStatus, func(f *forgery) {
		f.change(f.convergedQuery("by=route,status,zone"), "labelled_counted", to(6))
	}},
	{"converged over a short metric", judge.LabelledStatus, func(f *forgery) {
		f.setApart(f.convergedQuery("by=route,status,zone"), "gauges.pool_ms", 6)
	}},
	{"partial over a series shard of 90%", judge.LabelledStatus, func(f *forgery) {
		read := f.convergedQuery("by=route,status,zone")
		f.change(read, "labelled_counted", to(11))
		f.change(read, "status", to("partial"))
	}},
	{"a window converged over its own short series shard", judge.LabelledStatus, func(f *forgery) {
		f.change(f.convergedQuery(labelledWindow), "labelled_counted", to(6))
	}},
	{"a window converged over a series shard that readers saw short", judge.LabelledStatus, func(f *forgery) {
		f.shortenSeriesShard(f.convergedQuery(labelledWindow).Epoch, 6)
	}},
	{"a window partial for no reason", judge.Windows, func(f *forgery) { f.change(f.convergedQuery(labelledWindow), "status", to("partial")) }},
	{"a window rightly partial over a short series shard", nothing, func(f *forgery) {
		read := f.convergedQuery(labelledWindow)
		f.change(read, "labelled_counted", to(6))
		f.change(read, "status", to("partial"))
	}},
	{"a doubt in a whole fleet", judge.Expected, func(f *forgery) { f.set(calm, "doubt", "another release") }},
	{"a read that fails", judge.Available, func(f *forgery) { f.change(f.readersQuery("by=tenant&top=60"), "status", to("not converged")) }},
}
