package node

import (
	"fmt"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/roll"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/timekeeper"
)

func (n *Node) newTimekeeper() *timekeeper.Keeper {
	return timekeeper.New(timekeeper.Host{
		Boot: n.boot, Epochs: n.epochs, Now: &n.now, Link: n.link, Contacts: n.contacts,
		Joined: n.trusted, Open: n.calendar.Open, Writes: n.calendar.writes,
		InTotal: func(epoch int64) bool {
			lister, ok := n.engine.(engine.Lister)
			return ok && lister.Roll(epoch).Has(roll.KeyOf(n.self.ID, false))
		},
		AheadOfMaker: func(epoch int64) time.Duration {
			if lister, ok := n.engine.(engine.Lister); ok {
				return lister.Ahead(epoch)
			}
			return 0
		},
		Stepped: func(from clock.Time) {
			n.archive.Stepped(from)
			n.contacts.Reconnect()
			n.restartCalendar()
		},
		Wrong: func() {
			n.restartCalendar()
			n.answers.open = slices.DeleteFunc(n.answers.open, func(d *draft) bool { return d.shown == nil })
		},
		Polled: n.testAddress,
	})
}

// aheadOrBehind puts a clock's offset into words.
func aheadOrBehind(offset time.Duration) string {
	offset = offset.Round(10 * time.Millisecond)
	if offset < 0 {
		return fmt.Sprintf("%v behind", -offset)
	}
	return fmt.Sprintf("%v ahead of", offset)
}

func (n *Node) clockMessage() string { return clockOffBy(n.time.Offset()) }

func clockOffBy(ahead time.Duration) string {
	return fmt.Sprintf("this node's clock is %s its peers', so it sits out: set the clock, for example with NTP", aheadOrBehind(ahead))
}

func (n *Node) reportAdrift() { n.report(ProblemClock, n.adriftMessage()) }

func (n *Node) adriftMessage() string {
	return fmt.Sprintf("this node's clock has been stepped or slewed to %s the time that it started with or that most of the fleet last confirmed, so in a minority it "+
		"sits out and gives no figures: correct the clock, for example with NTP, or if it is right now, restart the agent",
		aheadOrBehind(n.time.Drift()))
}
