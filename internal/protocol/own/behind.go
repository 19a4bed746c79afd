package own

import (
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/settle"
)

// A log is behind if its node ran on after it: it is a snapshot of a disk, or the disk hung. Its rows do no harm, but a feeder that
// went on from its position would write again what keepers have. Only they can tell, by having rows of this node from after the log's end.

// checkSpan is how much time after that end is looked at. It holds a whole hour, which is all that keepers have of old minutes.
const checkSpan = 3 * time.Hour

// check is the question whether the log is behind.
type check struct {
	// after is the last epoch that the log's own processes can have had, or zero if there is nothing to ask.
	after         int64
	asked, behind bool
}

// Checking reports whether positions and memos must wait until keepers have been asked.
func (b *Book) Checking() bool { return b.check.after != 0 }

// Behind reports whether keepers have shown that the recovered memos are out of date.
func (b *Book) Behind() bool { return b.check.behind }

// Check asks the keepers, if that is still to be done. Call it once the node has joined. If none answers, the log is believed.
func (b *Book) Check(read func(settle.Query, func([]settle.Row, error))) {
	if !b.Checking() || b.check.asked {
		return
	}
	b.check.asked = true
	from := settle.MinuteOf(b.host.Epochs, b.check.after).End()
	q := settle.Query{Shelf: settle.Source{ID: b.host.ID}.Shelf(), From: from, To: from + int64(checkSpan/time.Second), Metrics: []string{"-"}}
	if time.Duration(from)*time.Second > b.host.Now.Wall {
		b.check.after = 0
		return
	}
	read(q, func(rows []settle.Row, _ error) {
		b.check = check{behind: slices.ContainsFunc(rows, func(r settle.Row) bool { return r.ID == b.host.ID && !b.isOwnBoot(r.Boot) })}
		if b.check.behind {
			b.feeders.forgetPositions()
		}
	})
}

func (b *Book) madeUpBoot(nth uint64) uint32 { return uint32(ident.Mix(uint64(b.host.Boot), nth, 0)) }

func (b *Book) isOwnBoot(boot uint32) bool {
	for nth := range b.madeUp {
		if boot == b.madeUpBoot(nth+1) {
			return true
		}
	}
	return boot == b.host.Boot
}
