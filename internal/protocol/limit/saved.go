package limit

// This file saves a ledger, as a log of postings in which the last of each account stands.

import (
	"cmp"
	"errors"
	"slices"

	"peerstat/internal/base/disk"
)

// Changes returns what to append to the saved ledger for the accounts that have changed since the last call, or nil.
// With all set it returns the whole file.
func (l *Ledger) Changes(all bool) []byte {
	for _, c := range []chan struct{}{l.Unsaved, l.Urgent} {
		select {
		case <-c:
		default:
		}
	}
	var postings []posting
	note := func(s Subject, a *account) {
		postings = append(postings, posting{s, a.standing, a.held, a.quota, a.holdings})
	}
	for i := range l.shards {
		sh := &l.shards[i]
		sh.mu.Lock()
		for _, s := range sh.unsaved {
			if a := sh.accounts[s]; a != nil && a.isUnsaved {
				if a.isUnsaved = false; !all {
					note(s, a)
				}
			}
		}
		if all {
			for s, a := range sh.accounts {
				if a.isShared() || a.held > 0 {
					note(s, a)
				}
			}
		}
		sh.unsaved = nil
		sh.mu.Unlock()
	}
	var file []byte
	for chunk := range slices.Chunk(sorted(postings), maxRows) {
		file = disk.AppendFrame(file, record{postings: chunk, holder: l.holder, mixedUntil: l.mixedUntil.Load()}.encode())
	}
	return file
}

// Restore takes all that it can read of an earlier process's file, at a Unix time. From a copy of a disk it takes no held use,
// which the original may have passed on, nor the name that it was held by.
func (l *Ledger) Restore(file []byte, isCopy bool, now int64) (err error) {
	for frame, isSound := range disk.AllFrames(file) {
		if !isSound {
			err = errors.New("a checksum is wrong")
			continue
		}
		c, readErr := readRecord(frame)
		if err = cmp.Or(err, readErr); c.holder != 0 && !isCopy {
			l.holder = c.holder
		}
		if c.isEarlier {
			c.mixedUntil = now
		}
		l.noteMixed(min(c.mixedUntil, now))
		for _, p := range c.postings {
			l.update(p.Subject, func(sh *shard, a *account) {
				l.take(sh, p, a)
				if !isCopy {
					a.held, a.quota = p.held, p.quota
				}
			})
		}
	}
	signal(l.Unsaved)
	return err
}
