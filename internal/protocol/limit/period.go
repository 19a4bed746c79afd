package limit

// This file names a quota's period in the ledger. A subject has only the period's end, which an hour can share with its day.
// So the ledger also has the length of the period that was first counted under each end, and any other is counted apart.

import (
	"slices"
	"time"

	"peerstat/internal/base/calendar"
)

// period is a quota's, in Unix times.
type period struct {
	begins, ends int64
	// id is the Ends of its subjects. That is a few seconds late if another period has the same end.
	id int64
}

// lengthOf is the account whose booked figure is the length of a limit's period. No limit has its empty name.
func lengthOf(name string, ends int64) Subject { return Subject{Key: name, Ends: ends} }

// periodAt returns a rule's period at a wall time. With mayCount it becomes the first with its end, if the ledger has none.
func (g *Gate) periodAt(r *ruleState, wall time.Duration, mayCount bool) period {
	p := &r.period
	if now := int64(wall / time.Second); now < p.begins || now >= p.ends {
		begins, ends := r.Per.Period(time.Unix(now, 0).In(r.Zone))
		p.begins, p.ends = begins.Unix(), ends.Unix()
	}
	p.id = p.ends
	switch first, own := g.Ledger.used(lengthOf(r.Name, p.ends)), float64(p.ends-p.begins); {
	case first == 0 && mayCount:
		g.Ledger.merge([]posting{{Subject: lengthOf(r.Name, p.ends), standing: standing{booked: own}}}, true)
	case first != 0 && first != own:
		p.id += 1 + int64(slices.Index([]calendar.Unit{calendar.Hour, calendar.Day, calendar.Week, calendar.Month}, r.Per))
	}
	return *p
}
