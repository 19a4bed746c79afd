package own

import (
	"errors"
	"maps"
	"slices"
	"time"

	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/wal"
)

const (
	// rereadAfter is how long a row waits if the log could not give it back, as when its snapshot has yet to be written.
	rereadAfter = 2 * time.Second
	// maxUnlogged bounds the bytes of rows that wait in memory while neither the log nor the store takes any.
	maxUnlogged = 32 << 20
)

// withheld are the untaken rows that only the log has, since the store had no room for them or has lost them.
type withheld struct {
	keys   map[settle.Key]bool
	readAt time.Duration
	// unlogged counts the bytes that have come since the log failed.
	unlogged int
}

func (w *withheld) add(key settle.Key) {
	if w.keys == nil {
		w.keys = map[settle.Key]bool{}
	}
	w.keys[key] = true
}

// Withheld returns how many rows wait in the log for the store to take them.
func (b *Book) Withheld() int { return len(b.withheld.keys) + len(b.unread) }

// Lost has the log put a minute or an hour again. A minute brings the rest of its hour, since old ones count only together.
func (b *Book) Lost(lost settle.Key) {
	for key := range b.untaken {
		if key.Source == lost.Source && key.In(settle.Hour) == lost.In(settle.Hour) {
			b.withheld.add(key)
		}
	}
}

// IsFull reports whether writes must be refused, since they would find room in neither the store, the log nor memory.
func (b *Book) IsFull() bool {
	return b.withheld.unlogged > maxUnlogged && b.log.Fault() != nil && !b.host.HasRoom()
}

func (b *Book) putOrWithhold(r settle.Row) {
	if b.host.HasRoom() || !b.HasDisk() {
		b.put(r)
		return
	}
	b.owe(r)
	b.withheld.add(r.Key)
	if b.withheld.unlogged += len(r.Body); b.log.Fault() == nil {
		b.withheld.unlogged = 0
	}
}

// putWithheld reads some of those rows back, the newest first, and reports whether it has begun to.
func (b *Book) putWithheld() bool {
	w := &b.withheld
	if len(w.keys) == 0 || b.host.Now.Mono < w.readAt {
		return false
	}
	keys, loose := slices.SortedFunc(maps.Keys(w.keys), settle.Key.Compare), maps.Clone(b.loose)
	var rows []settle.Row
	var damaged []settle.Key
	weights := maps.Clone(b.untaken)
	b.offload(func() {
		for i, bytes := len(keys)-1, 0; i >= 0 && bytes < readBytes; i-- {
			r, isLoose := loose[keys[i]]
			var err error
			if !isLoose {
				r, err = b.readRowToPut(keys[i])
			}
			if errors.Is(err, wal.ErrDamaged) {
				damaged = append(damaged, r.Key)
			} else if r.Weight >= weights[r.Key] {
				rows, bytes = append(rows, r), bytes+len(r.Body)
			}
		}
	}, func() {
		if len(rows) == 0 {
			w.readAt = b.host.Now.Mono + rereadAfter
		}
		for _, r := range rows {
			b.put(r)
		}
		for _, key := range damaged { // readMore reports it.
			delete(w.keys, key)
			delete(b.untaken, key)
			b.unread = append(b.unread, key)
		}
	})
	return true
}
