package recall

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/ledger"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
)

const (
	// queryFor bounds a query's time.
	queryFor = 8 * time.Second
	// maxAbsentees bounds a result, and maxScanned the regions that a query asks about.
	maxAbsentees = 10_000
	maxScanned   = 256
	// hostFanOut is how many nodes around each far watcher's place are asked, since the nearest may be new.
	hostFanOut = 3
)

// missingQueries is the node's queries for missing nodes, and its part in those of others.
type missingQueries struct {
	// waiters wait for the query under way, which is for the total with the digest asked.
	waiters []func(Missing)
	asked   uint64
	// later have come with another total, of which next is the last. They wait for a query of their own.
	later []func(Missing)
	next  *total.Total
	// result is for the total with this digest, and good until freshUntil.
	result     Missing
	digest     uint64
	freshUntil time.Duration
	scans      int
}

func (c *missingQueries) sweep(now time.Duration) {
	if now >= c.freshUntil {
		c.result = Missing{}
	}
}

// Missing calls done once with the nodes that t expects and does not count, and those that have lately
// left or departed. Only regions that are short are asked, one query runs at a time, and its result serves for a while.
func (sv *Service) Missing(t *total.Total, done func(Missing)) {
	c := &sv.missing
	switch {
	case c.digest == t.Digest && sv.Now.Mono < c.freshUntil:
		done(c.result)
	case len(c.waiters)+len(c.later) >= maxWaiters:
		done(Missing{Truncated: true})
	case len(c.waiters) > 0 && c.asked == t.Digest:
		c.waiters = append(c.waiters, done)
	default:
		c.later, c.next = append(c.later, done), t
		sv.findMissing()
	}
}

// findMissing begins the next query, if there is one and none is under way.
func (sv *Service) findMissing() {
	c, t := &sv.missing, sv.missing.next
	if t == nil || len(c.waiters) > 0 {
		return
	}
	c.waiters, c.asked, c.later, c.next = c.later, t.Digest, nil, nil
	var result Missing
	all := newGroup(func() {
		slices.SortFunc(result.Nodes, func(a, b Absentee) int {
			return cmp.Or(strings.Compare(a.Region, b.Region), strings.Compare(a.Name, b.Name))
		})
		waiters := c.waiters
		c.waiters, c.result, c.digest, c.freshUntil = nil, result, t.Digest, sv.Now.Mono+min(tendEvery, sv.Epochs.Length)
		for _, done := range waiters {
			done(result)
		}
		sv.findMissing()
	})
	departures := map[string]int{}
	for _, d := range sv.Ledger.Departures() {
		departures[d.Region] = d.Nodes
	}
	recent := sv.recentTotals(t)
	rows := sv.rowsToScan(t, recent)
	result.Truncated = len(rows) > maxScanned
	for _, row := range atMost(rows, maxScanned) {
		all.add()
		sv.scanRegion(t, row, departures[row.Name], func(f findings) {
			stoppedBy := int64(sv.Epochs.Close(t.Epoch-ledger.StopEpochs) / time.Second)
			sv.markGoodbyes(f, row.Name, recent)
			sv.dropUnproven(&f, t.Epoch, row)
			f.markDeparted(departures[row.Name], stoppedBy)
			result.add(row, f, cutoffs{stoppedBy, int64((sv.Now.Wall - watchFor) / time.Second), sv.writtenOff(row.Name, recent)})
			all.finish()
		})
	}
	all.finish()
}

// recentTotals returns the totals up to t of as long ago as nodes are watched, oldest first.
func (sv *Service) recentTotals(t *total.Total) (recent []*total.Total) {
	for _, e := range sv.Archive.Entries() {
		if sv.Now.Wall-sv.Epochs.Close(e.Epoch) <= max(watchFor, minEpochs*sv.Epochs.Length) {
			recent = append(recent, e.Total)
		}
	}
	for epoch := t.Epoch - 2; epoch <= t.Epoch; epoch++ {
		if best, inFlight := sv.Best(epoch); inFlight {
			recent = append(recent, best.Total)
		}
	}
	return recent
}

// writtenOff returns the last close, in Unix seconds, at which a region came to expect fewer nodes than
// its leaves and stops explain. A node that has been silent since before then may have been forgotten.
func (sv *Service) writtenOff(region string, recent []*total.Total) int64 {
	rows := map[int64]total.Region{}
	for _, t := range recent {
		regions := t.Regions()
		if at := slices.IndexFunc(regions, func(r total.Region) bool { return r.Name == region }); at >= 0 {
			rows[t.Epoch] = regions[at]
		}
	}
	for i := len(recent) - 1; i > 0; i-- {
		epoch, before := recent[i].Epoch, rows[recent[i-1].Epoch]
		if before.Expected-rows[epoch].Expected > before.Leaving+before.Clones+rows[epoch-ledger.StopEpochs].Stopping {
			return int64(sv.Epochs.Close(epoch) / time.Second)
		}
	}
	return math.MinInt64
}

// rowsToScan returns the regions that are short, and then those that a node has lately left or departed from.
func (sv *Service) rowsToScan(t *total.Total, recent []*total.Total) []total.Region {
	regions := t.Regions()
	rows := slices.DeleteFunc(slices.Clone(regions), func(r total.Region) bool { return r.Counted >= r.Expected })
	add := func(name string) {
		named := func(o total.Region) bool { return o.Name == name }
		if slices.ContainsFunc(rows, named) {
			return
		}
		row := total.Region{Name: name}
		if at := slices.IndexFunc(regions, named); at >= 0 {
			row = regions[at]
		}
		rows = append(rows, row)
	}
	for _, d := range sv.Ledger.Departures() {
		add(d.Region)
	}
	for _, past := range recent {
		for _, r := range past.Regions() {
			if r.Leaving > 0 {
				add(r.Name)
			}
		}
	}
	return rows
}

// scanRegion gathers the findings of a region's own watchers and, if it is small or has shrunk, of its far ones.
func (sv *Service) scanRegion(t *total.Total, row total.Region, departures int, done func(findings)) {
	var found, far findings
	var keys roll.Roll
	if row.Name == sv.Region {
		keys = sv.ownRoll(t.Epoch, t.Fingerprint)
	}
	all := newGroup(func() {
		found.dropCounted(row.Name, keys)
		far.dropCounted(row.Name, keys)
		found.proven = keys != nil || row.Counted == 0
		both := findings{truncated: found.truncated, proven: found.proven, list: slices.Clone(found.list)}
		both.add(far)
		gone := both.count(stopped, silent)
		if row.Counted >= row.Expected && (gone == departures || gone < departures && found.replied) {
			// In a mass stop some goodbyes reach no watcher that stays. But the region lacks no other node, and the numbers fit.
			both.rename(silent, stopped)
			done(both)
			return
		}
		if row.Counted > 0 && (!found.replied || both.count(silent) > row.Expected-row.Counted) {
			// That a far watcher cannot reach a node says little by itself.
			far.list = slices.DeleteFunc(far.list, func(o finding) bool { return o.why == silent })
		}
		found.add(far)
		done(found)
	})
	into := func(sum *findings) func(findings) {
		return func(f findings) {
			sum.add(f)
			sum.replied = sum.replied || f.replied
			all.finish()
		}
	}
	about, until := question{ident.RegionOf(row.Name), t.Epoch, t.Counted}, sv.Now.Mono+queryFor
	if row.Counted+row.Idle > 0 {
		all.add()
		sv.enter(about.region, until, func(members []link.Peer) {
			region := RegionPrefix(row.Name)
			all.add()
			sv.delegate(members, about, region, until, into(&found))
			sv.fetchRoll(t, row, slices.Concat(members, sv.membersOf(region)), until, func(r roll.Roll) {
				if r != nil {
					keys = r
				}
				all.finish()
			})
		})
	}
	if row.Expected <= smallRegion || departures > 0 {
		askFar := func(p link.Peer) {
			all.add()
			sv.delegate([]link.Peer{p}, about, p.ID.Prefix(ident.LeafDepth), until, into(&far))
		}
		// In a mass stop the names go to whoever stays, and the ways to the far watchers' places lead through nodes that have gone.
		if departures > row.Present() {
			for _, p := range sv.survivors(about.region) {
				askFar(p)
			}
		}
		regions := t.Regions()
		hosts := slices.DeleteFunc(sv.hostPoints(row.Name), func(p ident.ID) bool {
			return !slices.ContainsFunc(regions, func(r total.Region) bool { return r.Counted > 0 && ident.RegionOf(r.Name) == p.Region })
		})
		for _, host := range atMost(hosts, sv.farCount()+1) {
			all.add()
			// Only a relay may reach these nodes, and one that has just replied through it can be asked at once.
			sv.walk(&walk{
				target: host, want: hostFanOut, temper: patient, until: sv.Now.Mono + patience*3/2,
				visit: func(c *candidate) { askFar(c.Peer) },
				done:  func([]*candidate) { all.finish() },
			})
		}
	}
	all.finish()
}

// survivors returns this node, and the live contacts that it has last heard of in a region and outside it.
func (sv *Service) survivors(region uint32) []link.Peer {
	contacts := slices.Concat(sv.Contacts.Home(), sv.Contacts.Far())
	slices.SortStableFunc(contacts, func(a, b member.Contact) int { return cmp.Compare(b.Seen, a.Seen) })
	var inside, outside []link.Peer
	for _, c := range contacts {
		switch {
		case c.Down:
		case c.ID.Region == region:
			inside = append(inside, c.Peer)
		default:
			outside = append(outside, c.Peer)
		}
	}
	return slices.Concat(atMost(inside, 2*delegateTries), atMost(outside, hostFanOut), []link.Peer{sv.Self})
}

// enter finds a member of a region that is up, or a few.
func (sv *Service) enter(region uint32, until time.Duration, done func(members []link.Peer)) {
	var members []link.Peer
	sv.walk(&walk{
		target: ident.ID{Region: region, Node: sv.Self.ID.Node}, want: delegateTries, temper: patient, until: until - patience,
		stopped: func() bool { return len(members) > 0 },
		visit: func(l *candidate) {
			if l.ID.Region == region {
				members = append(members, l.Peer)
			}
		},
		done: func([]*candidate) { done(members) },
	})
}

// markGoodbyes finds the silent nodes whose goodbyes reached no watcher that is left. Such a node was last seen in an epoch
// whose total has its stop or its leave. A filter can hold a node by chance, so it is believed only if the numbers fit.
func (sv *Service) markGoodbyes(f findings, region string, recent []*total.Total) {
	starts := 0 // Any of them may be a return.
	for _, t := range slices.Backward(recent) {
		regions := t.Regions()
		at, found := slices.BinarySearchFunc(regions, total.Region{Name: region}, total.Region.Compare)
		if !found {
			continue
		}
		mark := func(why absence, nodes int, filterOf func(ident.ID) int) {
			if nodes <= 0 {
				return
			}
			var held []*finding
			for i, o := range f.list {
				filter, seen := filterOf(ident.Of(region, o.name)), time.Duration(o.seen+1)*time.Second
				lastIn := seen > sv.Epochs.Open(t.Epoch) && seen <= sv.Epochs.Close(t.Epoch+1)
				if (o.why == silent || o.why == why) && lastIn && regions[at].Stoppers&filter == filter {
					held = append(held, &f.list[i])
				}
			}
			for i := 0; len(held) <= nodes && i < len(held); i++ {
				held[i].why = why
			}
		}
		mark(stopped, regions[at].Stopping-starts, summary.FilterOf)
		mark(left, regions[at].Leaving-starts, summary.LeaverFilterOf)
		starts += regions[at].Starting
	}
}

// dropUnproven stands in for a roll that no member could give: they may have gone, or the epoch may have ended. A watcher cannot
// tell when a silent node fell silent, and one that stops or leaves is counted once more. So only earlier goodbyes are left.
// A region that is too large to have one roll goes by each hop's part of it.
func (sv *Service) dropUnproven(f *findings, epoch int64, row total.Region) {
	if f.proven {
		return
	}
	isLarge := row.Counted > maxRoll
	f.drop(func(o finding) bool {
		heard := time.Duration(o.heard) * time.Second
		switch {
		case o.why == left:
			filter := summary.LeaverFilterOf(ident.Of(row.Name, o.name))
			leftInIt := row.Leaving > 0 && row.Stoppers&filter == filter && heard+time.Second > sv.Epochs.Open(epoch)
			return leftInIt || heard >= sv.Epochs.Close(epoch)
		case o.why == stopped && !isLarge:
			return time.Duration(max(o.heard, o.seen)+1)*time.Second > sv.Epochs.Open(epoch)
		}
		return !isLarge
	})
}

// markDeparted picks so many of the stopped nodes as those that have departed. A start replaces the oldest
// stop, so they are the last to stop before stoppedBy, and if the times fall short, the first after it.
func (f *findings) markDeparted(nodes int, stoppedBy int64) {
	var before, after []*finding
	for i := range f.list {
		if o := &f.list[i]; o.why == stopped && o.heard < stoppedBy {
			before = append(before, o)
		} else if o.why == stopped {
			after = append(after, o)
		}
	}
	slices.SortStableFunc(before, func(a, b *finding) int { return cmp.Compare(b.heard, a.heard) })
	slices.SortStableFunc(after, func(a, b *finding) int { return cmp.Compare(a.heard, b.heard) })
	for _, o := range atMost(slices.Concat(before, after), nodes) {
		o.why = departed
	}
	f.truncated = f.truncated || len(before)+len(after) < nodes
}

// cutoffs are Unix times. A node that stopped cleanly before stoppedBy, or has been silent since before agedOut,
// is no longer expected. One that has been silent since before writtenOff may not be.
type cutoffs struct{ stoppedBy, agedOut, writtenOff int64 }

// dropWrittenOff drops up to n of the nodes that have been silent since before a time, the longest silent first.
func (f *findings) dropWrittenOff(n int, before int64) {
	old := slices.DeleteFunc(slices.Clone(f.list), func(o finding) bool { return o.why != silent || o.seen >= before })
	slices.SortStableFunc(old, func(a, b finding) int { return cmp.Compare(a.seen, b.seen) })
	old = atMost(old, max(n, 0))
	f.drop(func(o finding) bool { return slices.Contains(old, o) })
}

// add lists a region's findings, as far as its row bears them out. Some nodes are no longer expected, and one that stopped
// may have been replaced. Without the roll, one that has restarted since the close may have been counted, as may one that only
// lacks proof. Those are listed only if the region's shortfall has room for them.
func (m *Missing) add(row total.Region, f findings, c cutoffs) {
	short := row.Expected - row.Counted
	f.drop(func(o finding) bool { return o.why == present })
	// surplus is how many more are listed than the region lacks, not counting some kinds.
	surplus := func(apart ...absence) int { return f.absent() - f.count(apart...) - short }
	is := func(why absence) func(finding) bool { return func(o finding) bool { return o.why == why } }
	doubt := func(doubtful func(finding) bool, apart ...absence) bool {
		return surplus(apart...) > 0 && f.drop(doubtful)
	}
	overdue := func(o finding) bool { return o.why == stopped && o.heard < c.stoppedBy }
	doubt(overdue)
	// One that is left may have been replaced, and stand in for a node whose name is lost.
	f.truncated = f.truncated || slices.ContainsFunc(f.list, overdue)
	doubt(func(o finding) bool { return o.why == silent && o.seen < c.agedOut })
	f.dropWrittenOff(surplus(), c.writtenOff)
	// A newcomer is no part of the shortfall. Any stop that it has replaced is still listed here.
	f.truncated = f.truncated || surplus() < f.newcomers()
	if f.proven && short > 0 {
		doubt(is(stopped), restartedSince)
	} else {
		unproven := false
		for _, why := range []absence{unheard, restartedSince, stopped, paused} {
			unproven = doubt(is(why)) && why != stopped || unproven
		}
		// One that sits out may be a newcomer, which is no part of the shortfall.
		f.truncated = f.truncated || unproven && surplus(restarted) < 0
	}
	room := maxAbsentees - len(m.Nodes)
	for _, o := range atMost(f.list, room) {
		m.Nodes = append(m.Nodes, Absentee{
			Name: o.name, Region: row.Name, LastSeen: time.Unix(o.seen, 0), State: absences[o.why].state, Reason: o.why.reason(),
		})
	}
	m.Truncated = m.Truncated || f.truncated || len(f.list) > room || f.absent() < short
}

// absent counts the nodes that are still expected.
func (f findings) absent() int { return len(f.list) - f.count(left, departed) }

func (f findings) newcomers() int {
	return len(slices.DeleteFunc(slices.Clone(f.list), func(o finding) bool { return !o.isNew }))
}

func (f *findings) rename(from, to absence) {
	for i := range f.list {
		if f.list[i].why == from {
			f.list[i].why = to
		}
	}
}

// drop reports whether there was anything to drop.
func (f *findings) drop(unwanted func(finding) bool) bool {
	before := len(f.list)
	f.list = slices.DeleteFunc(f.list, unwanted)
	return len(f.list) < before
}

func (f findings) count(kinds ...absence) (n int) {
	for _, o := range f.list {
		if slices.Contains(kinds, o.why) {
			n++
		}
	}
	return n
}
