package own

import (
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle/body"
)

// Writes that wait for a node to learn the time take at most maxUndated bytes, each with entryOverhead.
// Past that, each epoch gets only a mark that it lost input.
const maxUndated, entryOverhead = 8 << 20, 48

// undated are the writes that Hold has taken.
type undated struct {
	epochs  []int64
	entries [][]byte
	bytes   int
	lost    bool
}

// Hold takes an encoded write that only settles, from a node that no peer has told the time yet. It stays in memory until that is known to be right.
func (b *Book) Hold(epoch int64, w *Write) {
	u := &b.undated
	if u.bytes > maxUndated {
		if u.epochs[len(u.epochs)-1] == epoch && u.lost || u.bytes > 2*maxUndated {
			return
		}
		w, u.lost = &Write{Batches: []*summary.Batch{{LostAny: true}}}, true
		_ = w.Encode(nil) // It is valid.
	}
	if !w.IsBlank() {
		entry := append(w.head(nil, epoch, epoch, body.Place{}), w.Encoded...)
		u.epochs, u.entries, u.bytes = append(u.epochs, epoch), append(u.entries, entry), u.bytes+len(entry)+entryOverhead
	}
}

// Date logs the writes that were held, since the clock has proved right.
func (b *Book) Date() {
	u := b.undated
	if u.entries == nil {
		return
	}
	b.undated = undated{}
	for i, entry := range u.entries {
		b.logLate(u.epochs[i], entry)
		b.boundLate()
	}
	b.closeLate()
}

// Discard forgets the writes that were held, and when the process started, since the clock has proved wrong.
func (b *Book) Discard() {
	b.undated = undated{}
	if !b.attendance.sure {
		b.attendance.next = 0
	}
}
