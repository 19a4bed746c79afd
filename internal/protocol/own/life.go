package own

import (
	"encoding/binary"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/settle/body"
)

// A log on a full disk records nothing more, so it looks like an old copy whose original may still be running.
// A small file, which is overwritten in place and needs no more room, says how far the folder's processes have run. The next one then does not wait for them.

const lifeNote = "life"

// life is the content of that file. Its length never changes.
type life struct {
	// disks are the numbers that the folder's last processes had, the latest first. Each takes a new one if the log has lost its table.
	disks [4]uint32
	// until is the last epoch in which one of them ran. It is zero if the last was still waiting for another process of its name.
	until int64
}

// recallLife reads the file. It keeps only the id from another node's, and nothing from a copy.
func (b *Book) recallLife(cfg Config) {
	r, l := wire.NewReader(b.log.ReadNote(lifeNote)), life{}
	id := ident.ReadID(r)
	for i := range l.disks {
		l.disks[i] = r.Uint32()
	}
	switch l.until = int64(r.Uint64()); {
	case r.Err() != nil:
	case id != ident.Of(cfg.Region, cfg.Name):
		b.namesakes.former = id
	case !cfg.IsCopy:
		b.namesakes.lived = l
	}
}

// beginLife notes whether this process follows the folder's last so closely that no other can have run between.
func (b *Book) beginLife() {
	n, now := &b.namesakes, b.host.Epochs.At(b.host.Now.Wall)
	if n.lived.until > now+1 { // Its clock was ahead.
		n.lived.until = 0
	}
	until := n.lived.until
	if b.feeders.sound && n.others == nil && n.unasked == 0 {
		until = max(until, b.check.logEnd)
	}
	n.followsOn = until > 0 && now <= until+unsavedEpochs
	b.saveLife()
}

// keepLife renews the file while nothing else can be logged.
func (b *Book) keepLife() {
	if b.log.Fault() != nil {
		b.saveLife()
	}
}

func (b *Book) saveLife() {
	n := &b.namesakes
	l := life{disks: n.lived.disks}
	if l.disks[0] != n.own.Disk {
		copy(l.disks[1:], n.lived.disks[:])
		l.disks[0] = n.own.Disk
	}
	if (n.isTold || n.followsOn) && !b.Awaits() {
		l.until = b.host.Epochs.At(b.host.Now.Wall)
	}
	note := b.host.ID.Append(nil)
	for _, disk := range l.disks {
		note = binary.BigEndian.AppendUint32(note, disk)
	}
	b.log.Note(lifeNote, binary.BigEndian.AppendUint64(note, uint64(l.until)))
}

// hasLogOf reports whether a process was the folder's, though the log has since lost its table and so has another disk's number.
func (b *Book) hasLogOf(t body.Tenure) bool {
	n := &b.namesakes
	return !b.feeders.sound && n.isTold && n.lived.had(t.Disk, max(t.Last, n.ran))
}

// makeUpFor is for one of the folder's processes, whose full disk has cost the log its table. Of the epochs that neither the log
// nor the replicas have, nothing more can come. A process that followed it may have ended before it could say so.
// It reports whether it has made up for them now.
func (b *Book) makeUpFor(t body.Tenure, isLast bool) bool {
	n, first, last := &b.namesakes, max(t.Last, b.check.logEnd)+1, b.check.firstEpoch-1
	if len(n.others) > 0 || !b.host.Names.Knows(b.open-1) || slices.Contains(n.takenOver, t.Disk) {
		return false
	}
	if n.takenOver = append(n.takenOver, t.Disk); isLast {
		b.makeUp(first, last)
	} else if first <= last { // It did not sit all of those out.
		b.attendance.uncovered = earliest(b.attendance.uncovered, first)
		b.coverOwnID(first, last)
	}
	return true
}

// covers reports whether a process that was seen in some epoch is taken for one of the folder's.
func (l life) covers(epoch int64) bool { return l.until > 0 && epoch <= l.until+unsavedEpochs }

// had reports whether the process of a disk, which ran until some epoch, was one of the folder's.
func (l life) had(disk uint32, last int64) bool {
	return l.covers(last) && slices.Contains(l.disks[:], disk)
}

func (l life) hadAll(tenures []body.Tenure) bool {
	return !slices.ContainsFunc(tenures, func(t body.Tenure) bool { return !l.had(t.Disk, t.Last) })
}
