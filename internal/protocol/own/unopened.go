package own

// A start may find a row's entries and fail to read them, as for want of descriptors. They stay in the log, and are tried again.
// Meanwhile the rows that would cover their epochs wait (Book.amends), so windows stay open. Named writes wait too, for up to askFor.

// keepReopened is keepRecovered for such a later try.
func (b *Book) keepReopened(r recovery) bool {
	if !b.keepRecovered(r) {
		return false
	}
	delete(b.unopened, r.key)
	if b.holdGapped(); r.hasLost {
		b.forgetLostWrites(&feeders{})
	}
	return true
}

// recallReopened gives the table of feeders the writes that a later try has found, unless named writes have gone on without them.
func (b *Book) recallReopened(found *survivors) {
	t, c := &b.feeders, &b.check
	if !c.lacksEntries {
		return
	}
	for _, id := range found.ids {
		logged := &found.logged[id].feeder
		if !t.sound || c.outrun {
			logged.position = ""
		}
		t.recall(id, logged)
		t.byID[id].trim()
		t.byID[id].ticket, t.changed = b.log.Barrier(), true
	}
	t.inherited, c.lacksEntries = t.writes, len(b.unopened) > 0
	b.saveIndexes()
}

// giveUpUnopened lets named writes go on once they have waited for long enough. Any position is from before those entries.
func (b *Book) giveUpUnopened() {
	if c := &b.check; c.lacksEntries && b.open != 0 && b.age() >= askFor {
		c.lacksEntries = false
		b.feeders.voidPositions(c.firstEpoch, b.host.Boot)
		b.feeders.lose(c.firstEpoch)
		b.saveIndexes()
	}
}
