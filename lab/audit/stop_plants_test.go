package main

import (
	"peerstat/lab/audit/judge"
	"peerstat/lab/audit/record"
)

// What plans/short-stops.json does, in epochs since the origin.
const (
	leaver     = 4
	leaveEpoch = 3
	massStop   = 5
)

var stopPlants = []plant{
	{"a node that left is not counted", judge.Stops, func(f *forgery) { f.dropEverywhere(leaver, leaveEpoch) }},
	{"a node that left is still expected", judge.ScaleIn, func(f *forgery) { f.addEverywhere(leaveEpoch+1, "expected", 1) }},
	{"a node that left is called departed", judge.Departed, func(f *forgery) { f.set(leaveEpoch+1, "departed", 1) }},
	{"a series shard of only the nodes that did not stop", judge.StoppedSeries, func(f *forgery) { f.shortenSeriesShard(f.origin+massStop, 3) }},
}

// dropEverywhere takes a node out of the final answer of an epoch.
func (f *forgery) dropEverywhere(node int, epoch int64) {
	f.addEverywhere(epoch, "counters.roll0.sum", -f.writesOf(node, epoch)<<(node*record.SlotBits))
	f.addEverywhere(epoch, "counted", -1)
}
