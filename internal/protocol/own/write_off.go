package own

import (
	"cmp"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// A write-off is rows that cover a node's id in its place. They lie on that node's history shard, whose sum counts it as written off
// in the epochs that its own rows do not cover. So any number of nodes may make one, and the node may still deliver.

// recordFates puts the end of each wait for a neighbour into rows, once in each process.
func (b *Book) recordFates() {
	fates, recorded := b.host.Names.Fates(), b.fates
	b.fates = slices.Clone(fates)
	for _, f := range fates {
		if !slices.ContainsFunc(recorded, func(o roster.Fate) bool { return isSameFate(o, f) }) {
			b.recordFate(f)
		}
	}
}

func isSameFate(a, b roster.Fate) bool { return a.ID == b.ID && a.Kind == b.Kind && a.Last == b.Last }

func (b *Book) recordFate(f roster.Fate) {
	// It may have been the only node to speak for the ids around it.
	around := func(epoch int64) ident.Ranges {
		ids, _ := b.host.Names.VacantAround(f.ID, epoch, nil)
		if f.Kind == roster.Unfinished {
			return ids
		}
		return ids.Union(f.ID.Range())
	}
	// release says that a process which was not to come back owes nothing after its last epoch.
	release := func(end body.Tenure) {
		b.amend(f.ID, end.Last+1, f.Last, func(first, last int64) *body.Body {
			return body.Signed(body.Cover(first, last, around), body.Tenure{Disk: nobody}, body.Claim{Kind: body.Waived, First: first, Last: last})
		})
	}
	switch f.Kind {
	case roster.Lapsed: // The claim outlasts the roster's entry, and only the node or a write-off pays it.
		b.amend(f.ID, f.Counted, f.Counted+1, func(first, last int64) *body.Body {
			return body.Claiming(b.namesakes.own.Disk, body.Claim{Kind: body.Held, First: first, Last: last}).Named(b.host.Region, f.Name)
		})
		b.readRowsOf(f, func(rows []*body.Body) {
			if end, ok := cleanEnd(rows, f); ok && end.Ephemeral {
				release(end)
			} else if ok {
				b.writeOff(f.ID, end.Last, end.Last, f.Last, around)
			}
		})
	case roster.Ended:
		b.readRowsOf(f, func(rows []*body.Body) {
			if !slices.ContainsFunc(tenuresOf(rows), func(t body.Tenure) bool { return showsStop(t, f) }) && Abandoned(rows) == 0 {
				b.writeOff(f.ID, b.undeliveredFrom(f.Born, f.Counted), f.Born, f.Counted, around)
			}
		})
	case roster.Vanished:
		b.readRowsOf(f, func(rows []*body.Body) {
			last := f.Last
			if end, ok := cleanEnd(rows, f); ok && end.Ephemeral {
				release(end)
				last = min(last, end.Last)
			}
			b.writeOff(f.ID, b.undeliveredFrom(f.Born, f.Counted), f.Born, last, around)
		})
	case roster.StayedAway:
		b.writeOff(f.ID, f.Counted, f.Counted, f.Last, around)
	case roster.Succeeded, roster.Unfinished:
		b.amend(f.ID, f.Counted+1, f.Last, func(first, last int64) *body.Body { return body.Cover(first, last, around) })
	}
}

// showsStop reports whether a tenure is that of a process which ended cleanly, no earlier than the roster last saw its node.
func showsStop(t body.Tenure, f roster.Fate) bool {
	return t.Ended && t.Disk != 0 && t.Last >= f.Counted
}

// cleanEnd returns the last tenure in the rows of a node that has aged out, if it stopped or left.
// The roster may have missed that, or lost it in a crash. Rows are synced to disk, so they decide.
func cleanEnd(rows []*body.Body, f roster.Fate) (end body.Tenure, ok bool) {
	for _, t := range tenuresOf(rows) {
		if t.Disk != 0 { // Another neighbour may have recorded the fate already.
			end = t
		}
	}
	return end, showsStop(end, f) && Abandoned(rows) == 0
}

// readRowsOf gives done a neighbour's last rows, unless this process has begun to stop by then. If the read fails, the next close records the fate again.
func (b *Book) readRowsOf(f roster.Fate, done func([]*body.Body)) {
	q := b.rowsSince(b.host.Epochs.Open(f.Counted) - lagsBy)
	q.Shard = settle.Source{ID: f.ID}.Shard()
	b.host.Read(q, func(rows []settle.Row, err error) {
		if err != nil {
			b.fates = slices.DeleteFunc(b.fates, func(o roster.Fate) bool { return isSameFate(o, f) })
			return
		}
		var bodies []*body.Body
		for _, r := range rows {
			if figures, err := body.Decode(r.Body); err == nil && r.ID.Range().Has(f.ID) {
				bodies = append(bodies, figures)
			}
		}
		if !b.host.Stopping() {
			done(bodies)
		}
	})
}

// undeliveredFrom returns the first epoch that a node may still owe, given the last that it is known to have run in. It may not have caught up since an earlier cut.
func (b *Book) undeliveredFrom(born, ran int64) int64 {
	return min(max(born, ran-b.epochsIn(b.host.ForgetAfter+lagsBy)), ran+1)
}

// WriteOff has windows do without what a node has not delivered of the epochs from first to last, or of those just before,
// since a busy node's rows are behind its sightings. It had started by the epoch ran.
func (b *Book) WriteOff(id ident.ID, first, ran, last int64) {
	b.writeOff(id, min(first, max(first-b.epochsIn(lagsBy), ran)), ran, last, func(int64) ident.Ranges { return id.Range() })
}

func (b *Book) writeOff(id ident.ID, first, ran, last int64, ids func(epoch int64) ident.Ranges) {
	b.amend(id, first, last, func(from, to int64) *body.Body {
		return body.Signed(body.Cover(from, to, ids), body.Tenure{Last: to, Ended: true}, body.Claim{Kind: body.GivenUp, First: min(max(first, ran), last), Last: last})
	})
}

// noteEnded says that the node's earlier processes have nothing to deliver of the epochs from first to last.
func (b *Book) noteEnded(first, last int64) {
	b.amend(b.host.ID, first, last, func(first, last int64) *body.Body {
		return body.Signed(body.Cover(first, last, func(int64) ident.Ranges { return b.host.ID.Range() }), body.Tenure{Last: last, Ended: true})
	})
}

// giveUpNamesakes writes off the other processes of the node's name that were ephemeral, and have aged out.
func (b *Book) giveUpNamesakes(epoch int64) {
	for _, o := range slices.Clone(b.namesakes.others) {
		if o.ephemeral && o.until < epoch {
			b.giveUp(o.disk, o.last, max(o.until, o.claimed))
		}
	}
}

// giveUp writes off a disk of the node's name from after its last epoch until another, and at least up to the one in which this process began.
func (b *Book) giveUp(disk uint32, last, until int64) {
	n, began := &b.namesakes, b.check.firstEpoch
	n.others = slices.DeleteFunc(n.others, func(o namesake) bool { return o.disk == disk })
	if n.givenUp = append(n.givenUp[max(len(n.givenUp)+1-maxNamesakes, 0):], namesake{disk: disk, last: last}); disk == 0 {
		n.explained = true
	}
	first, until := b.undeliveredFrom(cmp.Or(n.born, last), last), max(until, began)
	for i, o := range n.others { // The name's id no longer stands for these.
		n.others[i].first = min(o.first, max(o.last+1, first))
	}
	b.attendance.uncovered = earliest(b.attendance.uncovered, first) // It may have been the only node to speak for the ids around it.
	give := func(first, last int64, by body.Tenure, disk uint32) {
		b.amend(b.host.ID, first, last, func(from, to int64) *body.Body {
			cover := body.Cover(from, to, func(epoch int64) (ids ident.Ranges) {
				if epoch < began {
					return b.host.ID.Range()
				}
				return nil
			})
			return body.Signed(cover, by, append(b.claimsOn(from, to), body.Claim{Disk: disk, Kind: body.GivenUp, First: first, Last: until})...)
		})
	}
	give(last+1, until, body.Tenure{Disk: n.own.Disk}, disk)
	give(first, last, body.Tenure{Disk: nobody}, 0) // Any of the name's disks may have delivered these.
}

// RegionWriteOff has windows do without a whole region.
type RegionWriteOff struct {
	Region uint32
	// It had so many Nodes, which count as written off from the epoch Silent up to Last.
	Nodes        int
	Silent, Last int64
}

// WriteOffRegion covers every id of a region in the epochs from first to last.
func (b *Book) WriteOffRegion(w RegionWriteOff, first, last int64) {
	ids := ident.ID{Region: w.Region}.Prefix(ident.RegionDepth).Range()
	b.amend(b.host.ID, first, min(last, w.Last), func(first, last int64) *body.Body {
		all := body.Cover(first, last, func(int64) ident.Ranges { return ids })
		if first < w.Silent {
			all = sum(all, body.Forgotten(first, min(last, w.Silent-1), w.Nodes))
		}
		if last >= w.Silent {
			all = sum(all, body.WrittenOff(max(first, w.Silent), last, w.Last, w.Nodes))
		}
		return all
	})
}

// IsAmending reports whether write-offs, or other rows that are not logged, have yet to be Put.
func (b *Book) IsAmending() bool { return len(b.amends) > 0 }
