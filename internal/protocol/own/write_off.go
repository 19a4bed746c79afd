package own

import (
	"cmp"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// A write-off is rows that cover a node's id in its place. They lie on that node's shelf, whose sum counts it as written off
// in the epochs that its own rows do not cover. So any number of nodes may make one, and the node may still deliver.

// recordFates puts the end of each wait for a neighbour into rows, once in each process.
func (b *Book) recordFates() {
	fates, recorded := b.host.Names.Fates(), b.fates
	b.fates = slices.Clone(fates)
	for _, f := range fates {
		if !slices.ContainsFunc(recorded, func(o roster.Fate) bool { return o.ID == f.ID && o.Kind == f.Kind && o.Last == f.Last }) {
			b.recordFate(f)
		}
	}
}

func (b *Book) recordFate(f roster.Fate) {
	// It may have been the only node to speak for the ids around it.
	around := func(epoch int64) ident.Ranges {
		ids, _ := b.host.Names.VacantAround(f.ID, epoch, nil)
		if f.Kind == roster.Unfinished {
			return ids
		}
		return ids.Union(f.ID.Range())
	}
	showsStop := func(t body.Tenure) bool { return t.Ended && t.Disk != 0 && t.Last >= f.Counted }
	switch f.Kind {
	case roster.Lapsed: // The claim outlasts the roster's entry, and only the node or a write-off pays it.
		b.amend(f.ID, f.Counted, f.Counted+1, func(first, last int64) *body.Body {
			return body.Claiming(b.namesakes.own.Disk, body.Claim{Kind: body.Held, First: first, Last: last}).Named(b.host.Region, f.Name)
		})
		b.readRowsOf(f, func(rows []*body.Body, _ error) { // The roster may have missed its stop, or lost it in a crash.
			if last := slices.MaxFunc(append(tenuresOf(rows), body.Tenure{}), body.Tenure.Compare); showsStop(last) && Abandoned(rows) == 0 {
				f.Kind, f.Counted = roster.StayedAway, last.Last
				b.recordFate(f)
			}
		})
	case roster.Ended:
		b.readRowsOf(f, func(rows []*body.Body, err error) {
			if err != nil { // The next close asks again.
				b.fates = slices.DeleteFunc(b.fates, func(o roster.Fate) bool { return o == f })
			} else if !slices.ContainsFunc(tenuresOf(rows), showsStop) && Abandoned(rows) == 0 {
				b.writeOff(f.ID, b.undeliveredFrom(f.Born, f.Counted), f.Born, f.Counted, around)
			}
		})
	case roster.Vanished:
		b.writeOff(f.ID, b.undeliveredFrom(f.Born, f.Counted), f.Born, f.Last, around)
	case roster.StayedAway:
		b.writeOff(f.ID, f.Counted, f.Counted, f.Last, around)
	case roster.Succeeded, roster.Unfinished:
		b.amend(f.ID, f.Counted+1, f.Last, func(first, last int64) *body.Body { return body.Cover(first, last, around) })
	}
}

// readRowsOf gives done a neighbour's last rows, unless this process has begun to stop by then.
func (b *Book) readRowsOf(f roster.Fate, done func([]*body.Body, error)) {
	q := b.rowsSince(b.host.Epochs.Open(f.Counted) - lagsBy)
	q.Shelf = settle.Source{ID: f.ID}.Shelf()
	b.host.Read(q, func(rows []settle.Row, err error) {
		var bodies []*body.Body
		for _, r := range rows {
			if figures, err := body.Decode(r.Body); err == nil && r.ID.Range().Has(f.ID) {
				bodies = append(bodies, figures)
			}
		}
		if !b.host.Stopping() {
			done(bodies, err)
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
