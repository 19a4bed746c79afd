package roster

import (
	"math"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

// A wide fleet expects the counts of the regions that a census names, and the rest of the fleet's floor.
// The floors of a census come from many nodes, and any of them may be behind. So two rules keep the sum right:
//
//   - It rises only by a region's latest floor, or by its nodes' presence.
//   - It falls only if the maker knows of all the places that it falls from.

// revised is the census of the total that is being revised, and whether this node made it.
type revised struct {
	counts []total.Count
	isOwn  bool
}

func (v revised) hasRest() bool { return len(v.counts) > 0 && v.counts[0].Name == total.Rest }

func (v revised) isAnothers() bool { return v.hasRest() && !v.isOwn }

func (v revised) expected() (nodes int) {
	for _, c := range v.counts {
		nodes += c.Expected
	}
	return nodes
}

// fleetOr returns the fleet's count by the census, or another if that has none.
func (v revised) fleetOr(c total.Count) total.Count {
	if v.hasRest() {
		c = v.counts[0]
		c.Expected = v.expected()
	}
	return c
}

// accounts adds up how much of the fleet's floor the regions of a census stand for.
type accounts struct {
	fleet   floor
	revised revised
	isWide  bool
	// isFounding is set if the census is of the fleet's first epoch, which every node sits out, and the floor is no earlier.
	isFounding bool
	// A region whose floor is no later than ageing is among the places that age next. If it is before aged, they may have aged out.
	ageing, aged time.Duration

	regions, expected, present, covered, returned, gained int
	// unsure is the nodes that the floor has if their region has only missed its line, and lacks if that was cut off.
	unsure int
	// unnamed bounds the rest in a revision, which only moves places from there to the regions that it names.
	unnamed int
	// These are sums of ids: of the regions that the floor may have counted, and of those that the census does.
	before, after int
	// twins is the sum of the ids that the floor has once more if those regions were not new. takenForNew are this census's.
	twins       int
	takenForNew map[string]bool
	hasEmptied  bool
	// isBehind is set if a region's floor is later than the fleet's, and hasOutdated if an absent region's is earlier.
	isBehind, hasOutdated bool
}

func (r *Roster) newAccounts(epoch int64, fleet floor, earlier revised) accounts {
	ago := func(epochs int) time.Duration { return fleet.dated - time.Duration(epochs)*r.host.Epochs.Length }
	a := accounts{takenForNew: map[string]bool{}, fleet: fleet, revised: earlier, isWide: r.IsWide(), unnamed: math.MaxInt / 2, ageing: ago(fleet.Held), aged: ago(r.silentEpochs())}
	a.isFounding = r.own.wasFounder && epoch < r.own.First && a.isWide && fleet.dated >= r.closeOf(epoch)
	if earlier.hasRest() {
		a.unnamed = earlier.counts[0].Expected
	}
	return a
}

// had returns how many of a region's nodes the fleet's floor surely includes, and how many more it may.
// To overstate them would hide the nodes of an absent region.
func (a *accounts) had(f floor, c total.Count, row total.Region) (sure, unsure int) {
	sure = f.Expected - f.raised
	switch {
	case f.dated >= a.fleet.dated:
		return sure, 0
	case a.isFounding:
		return row.Present(), 0
	case f.dated > 0 && f.dated < a.aged:
		return 0, 0
	case a.fleet.Lacking > 0:
		return min(sure, c.Expected), 0
	}
	// The last census had every region, but not the nodes that have found the fleet since. A summary that is handed over comes without its floor.
	sure = max(min(sure, c.Expected), row.Stopping+row.Leaving-f.raised)
	return sure, (c.Expected - sure) * oneIf(sure+row.Counted > 0 && f.named <= a.fleet.dated)
}

// add takes a region's count, and reports whether the census is to have it. If not, its places stay where they were.
func (a *accounts) add(f floor, c total.Count, row total.Region) (isTaken bool) {
	had, unsure := a.had(f, c, row)
	was, isOutdated := total.CountIn(a.revised.counts, f.Name), a.isWide && f.dated < a.fleet.dated && row.Present() == 0
	// Neighbours keep a floor that has fallen, so a revision that undid the fall would leave a place with no name.
	undoesFall := a.revised.hasRest() && row.Present() == 0 && c.Falls < was.Falls
	isTaken = !undoesFall && (!isOutdated || c.Expected <= had) && (a.revised.isOwn || !a.revised.hasRest() || c.Expected >= was.Expected)
	switch isNamed := was != (total.Count{Name: f.Name}); {
	case !isTaken && !isNamed:
		return false
	case !isTaken:
		c, unsure = was, 0
	case !isNamed:
		a.unnamed -= had
	}
	a.regions, a.expected, a.present = a.regions+oneIf(c.Expected > 0), a.expected+c.Expected, a.present+row.Present()
	a.covered, a.returned = a.covered+had, a.returned+had*oneIf(f.dated <= a.ageing)
	a.gained, a.unsure = a.gained+max(c.Expected-had, 0), a.unsure+unsure
	wasCounted := f.Expected-f.raised+row.Counted+had > 0
	a.before, a.after, a.twins = a.before+int(f.id)*oneIf(wasCounted), a.after+int(f.id)*oneIf(c.Expected > 0), a.twins+int(f.id)*f.Twins
	if !wasCounted && c.Expected > 0 && !a.revised.isAnothers() {
		a.takenForNew[c.Name] = true
	}
	a.hasEmptied = a.hasEmptied || f.Expected > 0 && c.Expected+c.Departed == 0 && !f.order.absent
	a.isBehind, a.hasOutdated = a.isBehind || f.dated > a.fleet.dated && !f.isAhead, a.hasOutdated || isOutdated && had > 0
	return isTaken
}

// hasAll reports whether the census has every region of the fleet's floor, so that no place is left to the rest.
func (a *accounts) hasAll() bool {
	f := a.fleet
	matches := func(ids int) bool {
		return ids%fingerprints == f.Fingerprint || (ids+a.twins)%fingerprints == f.Fingerprint
	}
	return f.raised == 0 && !a.hasOutdated && (matches(a.before) || matches(a.after))
}

// markTwins notes which regions a census adds to the fleet's fingerprint, for as long as any place has no name.
func (a *accounts) markTwins(census []total.Count, rest total.Count) {
	for i, c := range census {
		census[i].Twins = min(c.Twins+oneIf(a.takenForNew[c.Name]), summary.MaxNodes) * oneIf(rest.Expected > 0)
	}
}

// rest returns the count of the places that no region of a census stands for, unless the fleet needs none.
// They have no names, so they age in turns: those that go meanwhile begin to wait once the earlier ones are back or have aged out.
func (r *Roster) rest(epoch int64, a accounts) (c total.Count, isWide bool) {
	if a.revised.isAnothers() {
		return a.restOfAnother(), true
	}
	f, held := a.fleet, r.fleet.Count
	if r.fleet.changed > r.closeOf(epoch) {
		held = a.revised.fleetOr(f.Count) // The node's floor is a later epoch's.
	}
	c = total.Count{Name: total.Rest, Falls: held.Falls, Fingerprint: a.after, Shrunk: r.shrunkFor(epoch)}
	if a.hasEmptied {
		c.Shrunk = int(remembers(r.host.Epochs) / r.host.Epochs.Length)
	}
	if !total.Majority(a.present, f.Expected-f.Stopped-f.Relieved) {
		a.covered += a.unsure // That is the likelier, and such a total neither sets a floor nor passes for whole.
	} else {
		a.unnamed += a.unsure
	}
	if !a.hasAll() {
		c.Expected = max(f.Expected-f.raised-a.covered, (f.Expected-a.expected)*oneIf(f.raised > 0), 0)
	}
	c.Lacking, c.Held = min(max(f.Lacking-a.returned, 0), c.Expected), f.Held+1
	if c.Lacking == 0 || f.Held >= r.silentEpochs() {
		c.Expected -= c.Lacking
		c.Lacking, c.Held = c.Expected, 1
	}
	if c.Expected = min(c.Expected, max(a.unnamed, 0)); c.Expected > 0 {
		c.Fingerprint = f.Fingerprint + a.after + fingerprints - a.before%fingerprints
	}
	// Another maker's total, or a peer's floors, may have had places of which this census knows nothing.
	knowsAll := held.Expected <= max(f.Expected+a.gained, a.revised.expected()) && (!a.isBehind || a.hasAll())
	short := held.Expected - a.expected - c.Expected
	if short > 0 && !knowsAll {
		c.Expected, c.Lacking, c.Held, c.Fingerprint = c.Expected+short, c.Expected+short, 1, held.Fingerprint
	}
	falls := short > 0 && knowsAll
	c.Lacking, c.Held, c.Falls = min(c.Lacking, c.Expected), c.Held*oneIf(c.Expected > 0), min(c.Falls+oneIf(falls), total.MaxFalls)
	return bounded(c), a.regions > total.AllListed || r.IsWide() && (a.regions >= narrowBelow || c.Expected > 0 || falls)
}

// restOfAnother is rest for a total whose maker had other floors than this node has, of the fleet too.
func (a *accounts) restOfAnother() total.Count {
	c := a.revised.counts[0]
	c.Expected = max(a.unnamed, 0)
	c.Lacking, c.Held = min(c.Lacking, c.Expected), c.Held*oneIf(c.Expected > 0)
	return c
}
