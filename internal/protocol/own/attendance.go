package own

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// maxAbsence is for how much of an absence a node says that it sat out. By then the fleet has stopped expecting it.
const maxAbsence = time.Hour

// attendance makes a node's rows account for each epoch once, as counted or as sat out. A window is owed the epochs that they do not.
type attendance struct {
	accounted clock.EpochSet
	// next is the first epoch after them, or the one of the start. sure is set once it does not rest on an unconfirmed clock.
	next int64
	sure bool
	// rested is set while the absence from next on is one after a clean stop.
	rested bool
}

func (a *attendance) begin(epoch int64) {
	if a.next == 0 {
		a.next = epoch
	}
}

// attend notes that a row accounts for an epoch, and reports whether none has before. It accounts for any absence before it.
func (b *Book) attend(epoch int64) bool {
	a, epochs := &b.attendance, b.host.Epochs
	for first, end := a.next, min(epoch, a.next+int64(maxAbsence/epochs.Length)); first < end; {
		minute := settle.MinuteOf(epochs, first)
		_, last := epochs.OfMinutes(epochs.MinuteOf(first), 1)
		if last = min(last, end-1); !a.accounted.Has(first) {
			satOut := body.SatOut(first, last)
			if a.rested {
				satOut = body.Rested(first, last)
			}
			b.closeLate()
			b.newPage(b.rowFor(minute, true), first).figures = func() *body.Body { return satOut }
			a.accounted.Add(first, last)
		} else {
			last = first
		}
		first = last + 1
	}
	fresh := !a.accounted.Has(epoch)
	a.accounted.Add(epoch, epoch)
	a.next, a.sure, a.rested = epoch+1, true, false
	return fresh
}

// recallAttendance finds the last epoch that the node's earlier processes accounted for. Unless it left, the fleet may have gone on expecting it.
func (b *Book) recallAttendance(cfg Config) {
	keys := slices.Clone(b.unread)
	for _, r := range b.rebuilt {
		keys = append(keys, r.Key)
	}
	keys = slices.DeleteFunc(keys, func(k settle.Key) bool { return k.ID != ident.Of(cfg.Region, cfg.Name) })
	slices.SortFunc(keys, settle.Key.Compare)
	for _, key := range slices.Backward(keys) {
		if key.Period != keys[len(keys)-1].Period {
			break
		}
		_, encoded, _ := b.log.ReadSnapshot(streamOf(key)) // Decode fails too.
		if at := slices.IndexFunc(b.rebuilt, func(r settle.Row) bool { return r.Key == key }); at >= 0 {
			encoded = b.rebuilt[at].Body
		}
		if figures, err := body.Decode(encoded); err == nil {
			if first, last := figures.Span(); settle.MinuteOf(cfg.Epochs, last) == key.Period { // or the epochs had another length
				b.attendance.accounted.Add(first, last)
			}
		}
	}
	if last := b.attendance.accounted.Last(); last > 0 && b.feeders.sound && !b.feeders.left {
		b.attendance.next, b.attendance.sure, b.attendance.rested = last+1, true, !b.feeders.crashed
	}
}
