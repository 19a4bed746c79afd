package own

import (
	"time"

	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// When a node ages out, only the epochs of that moment keep later windows open. After it returns, its rows for those epochs may arrive
// before its other rows, and windows would turn final too soon. So each page of a node that may have aged out has a claim that keeps later
// windows open. The node waives those claims once its backlog is delivered.

const (
	// backlog is the made-up disk number in those claims. The numbers of real disks are odd.
	backlog = 2
	// nobody is the disk of a claim that none of the name's own is to answer for.
	nobody = 4
	// Rows that peers have taken reach the history within risesIn, once their minute has ended. For so long readers may take it from live answers.
	risesIn = time.Minute
	// After mostAway a node takes it that it may have aged out, since peers can have a shorter ForgetAfter than its own.
	mostAway = 15 * time.Minute
)

// hold keeps the epochs from first to last, and all later ones, from turning final until epoch h.ends has closed.
// There is no hold if first is zero. Only first is saved, and it is kept until the waiver is on a disk.
type hold struct {
	first, last, ends int64
	waived            bool
}

// holdOpen extends the hold to a page that closes, if the node may have aged out. It waives the hold when its time is up.
func (b *Book) holdOpen(p *Page) {
	a, h := &b.attendance, &b.attendance.hold
	_, ends := b.host.Epochs.OfMinutes(b.host.Epochs.MinuteOf(p.epoch), 1)
	ends += b.epochsIn(risesIn - 1)
	mayHaveAged := a.uncovered != 0 && p.epoch+newsTakes >= a.uncovered+b.epochsIn(min(b.host.ForgetAfter, mostAway))
	switch isJoining := p.epoch <= b.check.firstEpoch+newsTakes; {
	case mayHaveAged && !isJoining && !p.tenure.Ended && !b.host.Ephemeral:
		*h = hold{first: earliest(h.first, p.epoch), last: p.epoch, ends: ends}
		p.claims = append(p.claims, body.Claim{Disk: backlog, Kind: body.Held, First: p.epoch, Last: p.epoch})
	case h.first == 0:
		return
	case h.last == 0: // It is an earlier process's.
		h.last, h.ends = p.epoch, ends
	case h.waived && b.hasSavedAmends():
		*h = hold{}
	case a.uncovered != 0 || b.hasUntaken(h.last):
		h.ends = max(h.ends, p.epoch+b.epochsIn(risesIn))
	}
	if p.epoch >= h.ends {
		b.waiveHold()
	}
	b.saveAttendance()
}

// endHold has a stop withdraw the claims as soon as peers have its rows, since its disk may never return.
// If they take none, the rows come only with the disk, and the claims are left to its next process.
func (b *Book) endHold() {
	if h := &b.attendance.hold; b.feeders.stopped && h.last != 0 && !h.waived && !b.Busy() && !b.hasUntaken(h.last) {
		b.waiveHold()
		b.saveAttendance()
	}
}

func (b *Book) waiveHold() {
	if h := &b.attendance.hold; h.first != 0 && !h.waived {
		h.waived = true
		b.claim(body.Claim{Disk: backlog, First: h.first, Last: h.last})
	}
}

// hasUntaken reports whether any row from before an epoch's minute has yet to reach a peer.
func (b *Book) hasUntaken(epoch int64) bool {
	for key := range b.untaken {
		if key.End() <= settle.MinuteOf(b.host.Epochs, epoch).Start && !b.host.IsTooOld(key) {
			return true
		}
	}
	return len(b.unread) > 0
}
