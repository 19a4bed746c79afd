package own

import (
	"time"

	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// Only the epochs in which a node aged out keep later windows open, and the rows that pay those may arrive before its others.
// So the pages of a node that may have aged out hold later windows open themselves, until it says that the rest is delivered.

const (
	// backlog is the disk that such pages claim. All real ones are odd.
	backlog = 2
	// nobody is the disk of a claim that none of the name's own is to answer for.
	nobody = 4
	// Rows that peers have taken reach the history within risesIn, once their minute has ended. For so long readers may take it from live answers.
	risesIn = time.Minute
	// After mostAway a node takes it that it may have aged out, since peers can have a shorter ForgetAfter than its own.
	mostAway = 15 * time.Minute
)

// hold has the epochs from first to last claimed, or none if first is zero. The claim is withdrawn at the close of the epoch ends.
// Only first is saved, and it is kept until the waiver is on a disk.
type hold struct {
	first, last, ends int64
	waived            bool
}

// holdOpen adds that claim to a page that closes, or withdraws those of earlier ones.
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

// hasUntaken reports whether no peer has some row that ends by an epoch.
func (b *Book) hasUntaken(epoch int64) bool {
	for key := range b.untaken {
		if key.End() <= settle.MinuteOf(b.host.Epochs, epoch).Start && !b.host.IsTooOld(key) {
			return true
		}
	}
	return len(b.unread) > 0
}
