// Package limit holds keys to rates and quotas across the whole fleet, with no central service.
//
// A Gate decides each request from memory. Once an epoch a Service joins the gates of the fleet:
//
//  1. When the epoch's total has come, each node reports its counts to the peer that brought it, which adds them up and
//     passes them on. So they travel after the live answer, over links that have just worked, to the node that made it: the root.
//  2. The root runs the controller (control.go) on the sums, and sends the list of keys near their limits back down.
//
// The list holds all of the controller's state, so any node can be the next root. What keys have used of their quotas
// is in a ledger (ledger.go), which every node keeps and saves.
//
// Reports state the limits that they are counted against. So a node that has no limits can relay them or be the root,
// and it sends nothing until a report reaches it. journal/fleet-wide-limits.md has the designs that lost.
package limit

import "time"

// The controller's constants. A key's refill is one epoch of its rate.
const (
	// A key at its limit that is not listed is reported samples times an epoch, by the whole fleet.
	samples = 10
	// A key is listed for listedEpochs once its demand reaches near of its refill.
	near, listedEpochs = 0.8, 3
	// throttledEpochs is how long a key stays throttled after it was last over. It spans the gaps between pulses.
	throttledEpochs = 30
	// A key owes at most maxDebt refills, and still gets trickle of one while it repays them.
	maxDebt, trickle = 30, 0.1
	// A key's balance is spent or repaid over paybackEpochs. With late counts that would swing, so it takes lagPayback more for each epoch of their lag, up to mostLag.
	paybackEpochs, lagPayback, mostLag = 2, 2, 6
	// A key that falls silent after under fewDenials has workers that sleep. The end of a pulse has more.
	// They can save up at most longestSleep refills more than others.
	fewDenials, longestSleep = 4, 6
	// Admissions of over surge refills in an epoch are a new flood.
	surge = 2.5
	// A key's pressure falls by at most slowEasing in an epoch, since a pulse may follow, or by fastEasing once a whole refill goes to waste.
	slowEasing, fastEasing = 0.5, 0.875
	// It rises by at most steepest times what the admissions call for.
	steepest = 1.5
	// A side of a cut that usually has demand for under negligibleShare of a refill may admit all of it.
	negligibleShare = 0.15
	// While at least spacedFrom of a key's requests pass, a node spaces its denials about evenly.
	spacedFrom = 0.5
	// A slow rate may save up a minute's worth, up to slowBurst.
	slowBurst = 10
	// usualEpochs is the span of the moving average of a key's admissions.
	usualEpochs = 3
	// A quota's key is listed if it would run out within quotaHorizon, and has at least quotaPace admissions an epoch.
	quotaHorizon, quotaPace = time.Hour, 3
	// healEpochs is how long an estimate of a quota's use outlasts a cut, while the other side's counts come in.
	healEpochs = 2
	// The nodes together hold back at most 1/slack of what is left of a quota, and the root as much again.
	slack = 32
	// A root that has nearlyAll of the usual reports waits for no more.
	nearlyAll = 0.95
	// staleEpochs is how long a list stays in force when no other follows.
	staleEpochs = 6
)

// Ceilings.
const (
	// MaxName is the longest name of a limit, in bytes.
	MaxName = 64
	// MaxKey is the longest key, in bytes.
	MaxKey = 128
	// MaxAmount is the highest quota and cost. Sums of a few such are exact in a float64.
	MaxAmount = 1e15
	// MaxRate is the highest rate for a second, since token buckets count in nanoseconds.
	MaxRate = 1e9
	// MaxListed is the most keys in a list. Those furthest over come first.
	MaxListed = 4096
	// maxBlocked is the most blocked keys that a gate counts in an epoch, or that a list has.
	maxBlocked = 128
	// maxKeys is the most keys that a gate counts in an epoch, or that a node adds up, besides the listed ones.
	maxKeys = 1 << 17
	// maxRows is the most counts or ledger entries in a report. A list has as many entries that could have waited.
	maxRows = 8192
	// maxVersions is how many different sets of limits a list tells of.
	maxVersions = 8
	// maxPeers bounds the children of an epoch, and maxReceipts the reports that are remembered.
	maxPeers, maxReceipts = 4096, 1 << 16
)
