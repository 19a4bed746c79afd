package main

import (
	"net/http"
	"slices"

	"peerstat/lab/audit/judge"
	"peerstat/lab/audit/record"
)

// What plans/short-overload.json does, in epochs since the origin.
const (
	sleeper       = 4 // a node that is paused for three epochs
	sleptEpoch    = 4
	wakingEpoch   = 6
	latecomer     = 6 // a node that gets SIGTERM early in epoch 5
	metered       = 3 // a node with a meter, which gets SIGTERM late in epoch 4
	meteredEpoch  = 8 // it has restarted by then, and its meter grows
	departedEpoch = 12
	calmAgain     = 17 // the first epoch to open after the hosts were busy
)

var overloadPlants = []plant{
	{"no answer after an overload", judge.Recovers, func(f *forgery) { f.silence(record.Numbered, steady, calmAgain) }},
	{"a short answer after an overload", judge.Recovers, func(f *forgery) { f.dropEverywhere(steady, calmAgain) }},
	{"an epoch not refilled", judge.Refills, func(f *forgery) { f.silence(record.History, sleeper, sleptEpoch) }},
	{"a window not refilled", judge.Available, func(f *forgery) {
		read := f.find(func(e record.Event) bool { return e.Node == sleeper && f.answers(e, "window=18s") })
		f.change(read, "window.missing_epochs", plus(1))
	}},
	{"a woken node called whole", judge.Incomplete, func(f *forgery) { f.set(wakingEpoch, "incomplete", 0) }},
	{"departed nodes not stated", judge.Departed, func(f *forgery) { f.set(departedEpoch, "departed", 0) }},
	{"departed while still expected", judge.Departed, func(f *forgery) { f.set(departedEpoch-1, "departed", 2) }},
	{"a departed region not named", judge.Departed, func(f *forgery) { f.set(departedEpoch, "departed_regions", nil) }},
	{"a running region called departed", judge.Departed, func(f *forgery) { f.set(departedEpoch, "departed_regions", []string{"r00", "r02"}) }},
	{"a running node listed as stopped", judge.Listings, func(f *forgery) {
		f.anywhere(record.Missing, calm).Text = `{"nodes": [{"name": "n0002", "state": "stopped"}]}`
	}},
	{"departed nodes not listed", judge.Listings, func(f *forgery) {
		list := f.anywhere(record.Missing, calm)
		list.Node, list.Process, list.Text = steady, f.final(steady, calm).Process, `{"nodes": []}`
		list.Sent, list.At = f.moment(calmAgain+1.6), f.moment(calmAgain+1.7)
	}},
	{"an export taken in the epoch of a start", judge.Acknowledged, func(f *forgery) { f.exportAtStart(http.StatusOK, false) }},
	{"an export refused with no time to retry", judge.Acknowledged, func(f *forgery) { f.exportAtStart(http.StatusServiceUnavailable, false) }},
	{"an export rightly refused in the epoch of a start", nothing, func(f *forgery) { f.exportAtStart(http.StatusServiceUnavailable, true) }},
	{"an export refused by a connected node", judge.Acknowledged, func(f *forgery) {
		reply := f.exportReceipt(steady, meteredEpoch, http.StatusOK)
		reply.Code, reply.RetryAfter = http.StatusServiceUnavailable, true
	}},
	{"good points rejected", judge.Acknowledged, func(f *forgery) { f.exportReceipt(steady, calm, http.StatusOK).Rejected = true }},
	{"an export refused well before a stop", judge.Acknowledged, func(f *forgery) {
		reply := f.exportReceipt(latecomer, 4, http.StatusOK)
		reply.Code, reply.RetryAfter = http.StatusServiceUnavailable, true
	}},
	{"growth lost after a restart", judge.Meters, func(f *forgery) { f.loseGrowth() }},
	{"growth lost after a restart whose stop ends in the next epoch", judge.Meters, func(f *forgery) {
		f.retimeRestart(5.05, 5.06, 5.07)
		f.loseGrowth()
	}},
	{"growth lost after a restart that straddles an opening", judge.Meters, func(f *forgery) {
		f.retimeRestart(4.98, 4.99, 5.02)
		f.loseGrowth()
	}},
	{"growth counted twice", judge.Meters, func(f *forgery) { f.addEverywhere(meteredEpoch, "counters.meter3.sum", 300) }},
}

// exportAtStart adds an export and its reply to the epoch in which a node restarts. A record need not have one, since
// a slow stop puts the start after the node's time to export. The start is well before the close, so that the reply's epoch is certain.
func (f *forgery) exportAtStart(code int, retryAfter bool) {
	start := f.find(func(e record.Event) bool {
		return e.Kind == record.Start && e.At > f.moment(wakingEpoch) && f.plan.EpochAt(e.At+f.plan.Span(0.2)) == f.plan.EpochAt(e.Process)
	})
	export := record.Event{Kind: record.Export, At: start.At, Node: start.Node, Process: start.Process, Token: 1}
	reply := export
	reply.Kind, reply.Code, reply.RetryAfter = record.Receipt, code, retryAfter
	f.events = append(f.events, export, reply)
}

// writesOf is how many of a node's writes were said to count in an epoch.
func (f *forgery) writesOf(node int, epoch int64) int64 {
	return int64(len(slices.DeleteFunc(slices.Clone(f.events), func(e record.Event) bool {
		return e.Kind != record.Receipt || e.Node != node || e.Epoch != f.origin+epoch || !e.Counted
	})))
}

// loseGrowth takes a second's growth off node 3's meter after its restart. The loss shows only if that growth was due, so its
// reports are dated to the middle of the epochs in which they were sent, however late a busy machine made their replies.
func (f *forgery) loseGrowth() {
	for i, e := range f.events {
		if e.Kind == record.Metered && e.Node == metered && e.Code != 0 {
			f.events[i].At = min(e.At, f.plan.Opens(f.plan.EpochAt(e.Sent))+f.plan.Span(0.6))
		}
	}
	f.addEverywhere(meteredEpoch, "counters.meter3.sum", -record.MeterRate)
}

// retimeRestart moves the exit of node 3's first process, and the start of its second and the moment at which that serves.
func (f *forgery) retimeRestart(exit, start, up float64) {
	restart := func(kind record.Kind) *record.Event {
		return f.find(func(e record.Event) bool { return e.Kind == kind && e.Node == metered && e.At > f.moment(4) })
	}
	second := restart(record.Start).Process
	restart(record.Exit).At, restart(record.Up).At, restart(record.Start).At = f.moment(exit), f.moment(up), f.moment(start)
	for i := range f.events {
		if e := &f.events[i]; e.Node == metered && e.Process == second {
			e.Process, e.At = f.moment(start), max(e.At, f.moment(start))
		}
	}
}
