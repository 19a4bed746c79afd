package own

import (
	"bytes"
	"cmp"
	"slices"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// The rows that a check brings (behind.go) show what the node's earlier processes wrote, and how they ended.

// signed is a mark, and the row that has it.
type signed struct {
	body.Mark
	row settle.Key
}

func (m signed) isFeeders() bool { return isFeeders(m.Mark) }

func isFeeders(m body.Mark) bool {
	return m.Feeder != batchCheckpointMark && hasWrites(m)
}

// hasWrites reports whether a mark stands for some that were taken in its epoch.
func hasWrites(m body.Mark) bool {
	return m.Feeder != lastMark && m.Feeder != movedMark && m.Feeder != uncheckedMark
}

func (b *Book) learn(rows []settle.Row) {
	c, later, ranUntil := &b.check, map[uint32]bool{}, int64(0)
	var marks []signed
	var registers []register
	var hasRunBeside bool
	if c.endings == nil {
		c.endings = map[uint32]ending{}
	}
	for _, r := range rows {
		if r.ID != b.host.ID && r.ID != b.feeders.node || b.isOwnBoot(r.Boot) {
			continue
		}
		figures, err := body.Decode(r.Body)
		if err != nil { // It may be of a process that ran after the log's end, and have any feeder's marks.
			later[r.Boot], ranUntil = true, c.firstEpoch
			b.feeders.lose(c.firstEpoch)
			continue
		}
		e, ran := c.endings[r.Boot], figures.RanUntil(b.host.Epochs)
		covered, isLogged := c.covered[streamOf(r.Key)]
		behind := b.host.Epochs.MinuteOf(ran) > b.host.Epochs.MinuteOf(c.logEnd+unsavedEpochs) || isLogged && r.Weight-1 > covered
		if r.ID != b.host.ID { // If the node ran on under its former id, this folder is a copy, and the marks are another node's.
			if behind || slices.ContainsFunc(figures.Marks(), func(m body.Mark) bool {
				return hasWrites(m) && (m.Epoch > c.logEnd || b.feeders.unchecked.isUnknown(r.Boot, m.Epoch))
			}) {
				later[r.Boot], ranUntil = true, max(ranUntil, ran)
				b.feeders.lose(c.firstEpoch)
			}
			continue
		}
		lacksRows := slices.ContainsFunc(figures.Marks(), b.lacksRowsOf)
		for _, m := range figures.Marks() {
			if m.Feeder == lastMark && lacksRows { // The stop may have been cut short.
				continue
			}
			if state := wire.NewReader(m.State); m.Feeder == lastMark {
				e = ending{m.Epoch, true, readGap(state)}
				if all := readRegister(state); state.Err() == nil {
					registers = append(registers, all)
				} else if mayLackMarks(figures) { // e10c37fd leaves no register.
					b.feeders.lose(m.Epoch)
				}
			} else if !hasWrites(m) {
				marks = append(marks, signed{m, r.Key})
			} else {
				marks, behind, c.markedIn, ran = append(marks, signed{m, r.Key}), behind || m.Epoch > c.logEnd, max(c.markedIn, m.Epoch), max(ran, m.Epoch)
			}
		}
		if !e.stopped {
			e.epoch = max(e.epoch, ran)
		}
		hasRunBeside = hasRunBeside || b.ranBeside(r, figures, max(ran, e.epoch))
		if ranUntil = max(ranUntil, ran); e != (ending{}) { // Each row of dated writes has a boot of its own, and as a rule no ending.
			c.endings[r.Boot] = e
		}
		if behind && c.logged[r.Boot] { // The log is a snapshot, whose process has delivered those itself.
			c.recovered = suspects{}
		}
		if behind && c.logEnd > 0 {
			later[r.Boot] = later[r.Boot] || mayLackMarks(figures)
		}
	}
	for boot, isShort := range later {
		if !c.outrun && (isShort || !c.endings[boot].stopped) {
			c.outrun = true
			b.feeders.forgetPositions(ranUntil, b.host.Boot)
		}
	}
	if len(later) > 0 {
		b.fallBehind()
	}
	if hasRunBeside {
		b.feeders.outdate(c.markedIn)
	}
	b.learnMarks(marks)
	for _, all := range registers {
		b.feeders.adopt(b.withoutLostWrites(all))
	}
	b.heedMoves(marks)
	b.heedGuesses(marks)
}

// learnMarks sorts the marks of earlier processes, the newest first, and takes the feeders' positions and batch checkpoints from them.
func (b *Book) learnMarks(marks []signed) {
	c := &b.check
	slices.SortStableFunc(marks, func(a, b signed) int { return cmp.Compare(b.Epoch, a.Epoch) })
	for _, m := range marks {
		if u := &b.feeders.unchecked; hasWrites(m.Mark) && u.isUnknown(m.row.Boot, m.Epoch) {
			u.known, b.feeders.changed = m.Epoch, true
			b.retract(m.Epoch)
		}
		if m.isFeeders() {
			var lacking []unsent
			if !c.endings[m.row.Boot].stopped {
				lacking = b.lacking(m.Mark)
			}
			b.feeders.learn(m.Mark, lacking, m.row.Boot, b.ownUntil(), b.mayListLostWrites(m.Epoch, m.row))
		} else if m.Feeder == batchCheckpointMark && m.Epoch > c.firstEpoch-b.epochsIn(lookBack) && !bytes.Contains(c.handedOver, m.State) {
			c.handedOver = slices.Concat(c.handedOver, m.State)
		}
	}
}

func mayLackMarks(row *body.Body) bool { return row.MarksAreFull() || len(row.Marks()) > MaxFeeders }
