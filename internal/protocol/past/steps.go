package past

import (
	"errors"
	"maps"
	"slices"

	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/settle"
)

// ReadSteps reads the settled view of the minutes from from up to to, as a window for each step of so many minutes that has
// any figures, oldest first. It calls done once. The ask's span is not used.
// It fails if a step's rows may be only those of stand-ins. Missing is set if it leaves out a step whose rows have been dropped for room, or have not come.
func (p *Reader) ReadSteps(ask WindowAsk, from, to, step int64, done func(steps []Figures, missing bool, err error)) {
	began := p.Now.Wall
	p.fetchSettled(ask, from, to, step, func(rows fetched, err error) {
		if err != nil {
			done(nil, false, err)
			return
		}
		dropped := slices.ContainsFunc(rows, settle.Row.IsAbsent)
		rows = slices.DeleteFunc(rows, settle.Row.IsAbsent)
		steps, known, names := map[int64]piece{}, map[int64]surroundings{}, p.namesFor(ask)
		for _, row := range rows {
			c, minute := steps[row.Start], row.Start/60
			if c.rows = append(c.rows, row); !c.settled {
				c.part = part{Span: p.spanOf(minute, minute+step), settled: true}
				c.isStep, c.essential = true, !p.isNew(c.First)
				c.open, known[row.Start] = began < p.Epochs.Close(c.Last)+settleFor, p.surroundingsOf(c.Span, names)
			}
			steps[row.Start] = c
		}
		gaps := p.gaps(rows, from, to, step)
		p.showsStandIns(gaps, from, to, func(doubted bool) {
			if doubted || len(gaps) > 0 && !p.ReachesHistory() {
				done(nil, false, errOutOfReach)
				return
			}
			var all []Figures
			var lost bool
			p.inTurn(rows.bytes(), func(next func()) {
				p.Recall.Offload(func() { all, lost, err = stepsOver(ask, steps, known) }, func() {
					done(all, dropped || lost, err)
					next()
				})
			})
		})
	})
}

// gaps returns the steps that have had the time to settle, and whose rows say nothing of whom they count.
func (p *Reader) gaps(rows fetched, from, to, step int64) (gaps []recall.Span) {
	has := map[int64]bool{}
	for _, row := range rows {
		has[row.Start/60] = has[row.Start/60] || row.Level == settle.History && row.MetricShard == 0
	}
	for minute := from; minute < to; minute += step {
		if in := p.spanOf(minute, minute+step); !has[minute] && in.First <= in.Last && !p.isUnsettled(in.First) {
			gaps = append(gaps, in)
		}
	}
	return gaps
}

// stepsOver leaves out the steps that have no figures. Lost is set if metric shard 0 shows that one of those should have some.
func stepsOver(ask WindowAsk, steps map[int64]piece, known map[int64]surroundings) (all []Figures, lost bool, err error) {
	for _, start := range slices.Sorted(maps.Keys(steps)) {
		ask.Span, ask.rising = steps[start].Span, steps[start].open
		switch f, err := figuresOver(ask, []piece{steps[start]}, known[start]); {
		case err == nil:
			all = append(all, f)
		case errors.Is(err, ErrNoEpoch):
			lost = lost || errors.Is(err, ErrDropped)
		default:
			return nil, false, err
		}
	}
	return all, lost, nil
}
