package node

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

const (
	// A node whose replicas have had no row of it for goneAfter is not running.
	goneAfter = 2 * time.Minute
	// A name with no region is looked for in each, if there are at most maxSearched.
	maxSearched = 64
	// To forget by count writes off at most maxWrittenOff nodes, since each takes a row for each minute. Their neighbours see to any others.
	maxWrittenOff = 64
)

// debtor is a name that windows may wait for, though the roster does not: it has aged out, or another process has taken it.
type debtor struct {
	name string
	id   ident.ID
	// since is an epoch within an hour after its debt began.
	since int64
	// abandoned is the last epoch of an earlier disk of the name that has not come back, or zero.
	abandoned int64
	// isListed is set if the roster has it, so that its neighbours see to all but the claims on its name.
	isListed bool
	// seen is the last epoch in which the roster has seen it, and ran one that its rows show it to have reached.
	seen, ran int64
}

// isNewWriteOff reports whether a row is the one that has just been made for a listed name. It pays none of the earlier debts.
func (d debtor) isNewWriteOff(b *body.Body) bool {
	t, ok := b.Tenure()
	return d.isListed && ok && t.Disk == 0 && t.Last >= d.seen
}

// findDebtors asks the replicas of rows which of some names have a process that has run in the last days, and does not now. It calls done once.
func (n *Node) findDebtors(region string, names []string, done func([]debtor)) {
	var regions []string
	if sizes := n.members.Sizes(); region != "" {
		regions = []string{region}
	} else if len(sizes) <= maxSearched && !n.members.IsWide() {
		for _, s := range sizes {
			regions = append(regions, s.Name)
		}
	}
	var nodes []debtor
	for _, name := range names {
		for _, region := range regions {
			nodes = append(nodes, debtor{name: name, id: ident.Of(region, name)})
		}
	}
	n.lookUp(nodes, done)
}

// lookUp gives done those of some names that are debtors.
func (n *Node) lookUp(nodes []debtor, done func([]debtor)) {
	left, now := len(nodes)+1, n.now.Wall
	end := func() {
		if left--; left == 0 {
			done(slices.DeleteFunc(nodes, func(d debtor) bool { return d.since == 0 && d.abandoned == 0 }))
		}
	}
	for i, d := range nodes {
		q := settle.Query{Shard: settle.Source{ID: d.id}.Shard(), To: int64((now + time.Hour) / time.Second), Metrics: []string{"-"}}
		n.settlement.Read(q, func(rows []settle.Row, _ error) { // A name that cannot be looked up is unknown.
			var bodies []*body.Body
			var last int64
			for _, row := range rows {
				if b, err := body.Decode(row.Body); err == nil && row.ID.Range().Has(d.id) && !d.isNewWriteOff(b) { // The roster's ids lack their last bit.
					if nodes[i].id, bodies = row.ID, append(bodies, b); b.CountsNodes() {
						_, end := b.Span()
						last, nodes[i].ran = max(last, end), max(nodes[i].ran, b.RanUntil(n.epochs))
					}
				}
			}
			nodes[i].abandoned = own.Abandoned(bodies)
			if nodes[i].since = own.Unpaid(bodies, n.calendar.open); nodes[i].since == 0 && !d.isListed && n.epochs.Close(last+2) <= now-goneAfter {
				nodes[i].since = last
			}
			end()
		})
	}
	end()
}

// writeOff has windows stop waiting for what some names owe up to an epoch.
func (n *Node) writeOff(debtors []debtor, last int64) {
	for _, d := range debtors {
		first := cmp.Or(d.abandoned, last)
		if d.since != 0 {
			first = min(first, n.epochs.At(n.epochs.Open(d.since)-time.Hour))
		}
		n.book.WriteOff(d.id, first, min(cmp.Or(d.abandoned, last), cmp.Or(d.ran, d.since, last)), last)
	}
}

// forgetNode forgets one that an epoch lacks.
func (n *Node) forgetNode(m roster.Member, epoch int64) {
	n.members.ForgetNode(m, epoch)
	n.writeOffMember(m, epoch)
}

// writeOffAbsent writes off the silent nodes of a region that is about to be forgotten but for its running ones.
func (n *Node) writeOffAbsent(t *total.Total, region string) {
	if row := total.RowIn(t.Regions(), region); row.Present() == 0 { // The order takes their names before they can be listed.
		n.writeOffRegion(region, max(row.Expected+total.CountIn(t.Census(), region).Departed, 1), t.Epoch)
		return
	}
	n.settlement.writingOff++
	n.list(t, roster.Query{Region: region, Absent: true, Limit: roster.MaxPage}, func(absent roster.List) {
		n.settlement.writingOff--
		// A successor may answer for a name before the list is made.
		silent := slices.DeleteFunc(slices.Clone(absent.Nodes), func(m roster.Member) bool { return !m.IsAwaited() || m.Reason == roster.SatOut.Reason() })
		for _, m := range silent[:min(len(silent), maxWrittenOff)] {
			n.writeOffMember(m.BeforeOrder(), t.Epoch)
		}
	})
}

// writeOffRegion has windows stop waiting for a region up to an epoch. One that is wholly absent never ages out, and no node
// that is left need have seen it go, so only the history knows how far back it is owed.
func (n *Node) writeOffRegion(region string, nodes int, last int64) {
	// The replicas of the latest minutes may have gone with the region, so those are written off unread.
	recent := n.now.Wall - min(n.forgetAfter(), time.Hour)
	minutes := (n.now.Wall - settle.MinutesFor).Truncate(time.Hour)
	w := own.RegionWriteOff{Region: ident.RegionOf(region), Nodes: nodes, Last: last}
	for _, e := range n.archive.Between(recall.Span{First: n.epochs.At(n.now.Wall - time.Hour), Last: last}) {
		if total.RowIn(e.Regions(), region).Present() > 0 {
			w.Silent = e.Epoch + 1
		}
	}
	recent = recent.Truncate(time.Minute)
	first, _ := n.epochs.OfMinutes(int64(recent/time.Minute), 1)
	n.book.WriteOffRegion(w, first, last)
	n.writeOffOwed(w, minutes, recent, settle.Minute)
	n.writeOffOwed(w, (n.now.Wall - settle.LateFor).Truncate(24*time.Hour), minutes, settle.Hour)
	n.writeOffLapsed(w.Region, last)
}

// writeOffLapsed writes off the nodes of a region that have aged out. No cover pays the claims on their names, and only the history lists those.
func (n *Node) writeOffLapsed(region uint32, last int64) {
	n.settlement.writingOff++
	n.past.ReadLapsed(func(lapsed *summary.Debts) {
		var nodes []debtor
		for _, d := range cmp.Or(lapsed, new(summary.Debts)).Debtors {
			if id := d.Nodes.First(); id.Region == region && d.Nodes.Depth() == ident.RangeDepth {
				nodes = append(nodes, debtor{id: id})
			}
		}
		n.lookUp(nodes, func(found []debtor) {
			n.settlement.writingOff--
			n.writeOff(found, last)
		})
	})
}

// writeOffOwed writes a region off in each step between two times that is owed, or in all if the history cannot be read.
func (n *Node) writeOffOwed(w own.RegionWriteOff, from, to time.Duration, step settle.Span) {
	q := settle.Query{Shard: settle.TopShard(0), From: int64(from / time.Second), To: int64(to / time.Second), Step: step.Seconds(), Metrics: []string{"-"}}
	n.settlement.writingOff++
	n.settlement.Read(q, func(rows []settle.Row, err error) {
		if n.settlement.writingOff--; err != nil {
			n.book.WriteOffRegion(w, n.epochs.At(from), n.epochs.At(to))
			return
		}
		for _, row := range rows {
			if first, end := n.epochs.OfMinutes(row.Start/60, q.Step/60); !body.IsPaid(row, first, end) {
				n.book.WriteOffRegion(w, first, end)
			}
		}
	})
}

// writeOffMember ends a forgotten node's debts. Its neighbours would not cover its silence if a successor were up by their next close.
func (n *Node) writeOffMember(m roster.Member, epoch int64) {
	if m.IsAwaited() {
		n.book.WriteOff(m.ID, n.lastSeen(m), m.Born(n.epochs), epoch)
	}
	n.settlement.writingOff++
	n.lookUp([]debtor{{id: m.ID, isListed: true, seen: n.lastSeen(m)}}, func(found []debtor) {
		n.settlement.writingOff--
		n.writeOff(found, epoch)
	})
}

func (n *Node) lastSeen(m roster.Member) int64 {
	return n.epochs.At(time.Duration(m.LastSeen.UnixNano()))
}

// IsWritingOff reports whether some forgotten node's write-off has yet to be put in the store of rows.
func (n *Node) IsWritingOff(now clock.Time) bool {
	n.run(now)
	return n.settlement.writingOff > 0 || n.book.IsAmending()
}

// forgetEmptied forgets each region whose every place some forgotten nodes had, if none had stopped.
// In a large fleet the regions next to it have no names of it, so only that order tells them that it owes nothing.
func (n *Node) forgetEmptied(t *total.Total, forgotten []roster.Member) {
	named, seen, census := map[string]int{}, map[string]int64{}, t.Census()
	for _, m := range forgotten {
		if m.State == roster.Stopped { // It had no place.
			continue
		}
		named[m.Region]++
		seen[m.Region] = max(seen[m.Region], n.lastSeen(m))
		if c := total.CountIn(census, m.Region); c.Expected == named[m.Region] && c.Stopped+c.Departed == 0 {
			// Nobody has spoken for the ids between theirs since the last went. Earlier debts may be those of other names.
			n.book.WriteOffRegion(own.RegionWriteOff{Region: m.ID.Region, Last: t.Epoch}, seen[m.Region], t.Epoch)
			n.members.Forget(t, m.Region, 0)
		}
	}
}

// forgetFormer does an operator's part for the name that this node's folder had when it crashed. Nothing more can come of that name
// once the folder's rows have left, unless it has run elsewhere since.
func (n *Node) forgetFormer(t *total.Total, id ident.ID, until int64) {
	n.list(t, roster.Query{Absent: true, Limit: roster.MaxPage}, func(missing roster.List) {
		at := slices.IndexFunc(missing.Nodes, func(m roster.Member) bool { return id.Range().Has(m.ID) })
		if at < 0 { // It may have aged out.
			n.lookUp([]debtor{{id: id}}, func(found []debtor) {
				n.writeOff(slices.DeleteFunc(found, func(d debtor) bool { return d.ran > until }), t.Epoch)
			})
		} else if m := missing.Nodes[at]; m.State == roster.Silent && n.lastSeen(m) <= until {
			n.forgetNode(m, t.Epoch)
			n.forgetEmptied(t, missing.Nodes[at:at+1])
		}
	})
}
