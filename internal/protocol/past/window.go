package past

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/protocol/series"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// ErrNoEpoch is the result of a window of which nothing is known.
var ErrNoEpoch = errors.New("no epoch of it has an answer or a settled figure")

// ErrDropped is ErrNoEpoch for a window that is known to have had figures.
var ErrDropped = fmt.Errorf("%w, since they were dropped to stay under --max-history, or have yet to arrive", ErrNoEpoch)

// WindowAsk says which window to read.
type WindowAsk struct {
	recall.Span
	// Metrics are names. None selects all.
	Metrics []string
	// Labels are as in settle.Query.
	Labels []string
	// Live takes every epoch from its live answer, and nothing from the settled view.
	ByRegion, Live bool
	// Exact is set for a window of whole minutes, which has no ends.
	Exact bool
	// Cuts is as in settle.Query. If an hour is cut, the window has only its counters.
	Cuts bool
	// rising is what isRising said as the read began.
	rising bool
	// doubted is as in part.
	doubted bool
	// rows are those that one reading has fetched, by their minutes. On busy hosts a further one would wait seconds for them again.
	rows map[[2]int64]fetched
}

// Window says whom a window's figures count.
type Window struct {
	FirstEpoch            int64
	Epochs, MissingEpochs int
	// Partial is set if any epoch is missing or partial.
	Partial bool
	// Counted and Expected are those of the epoch that counted the fewest nodes.
	Counted, Expected int
	// SeriesShardsDiffer is set if a series shard that was read counts other nodes than its epoch's live answer. Their lowest counts may still be equal.
	SeriesShardsDiffer bool
	// MostExpected is the most nodes that any epoch expected.
	MostExpected int
	// Owed is how many node-epochs of its whole minutes are expected, and have not come.
	Owed int64
	// Debts are whom it waits for, as far as rows show that, and WaitingFor the names of the first few once the node has found them.
	Debts      *summary.Debts
	WaitingFor []roster.Identity
	// WrittenOff is how many nodes were given up without having delivered it.
	WrittenOff int
	// Amended is as in body.Proof.
	Amended int64
	// CountersOnly is set if it has no other kind of metric, since it cuts an hour whose minutes are gone.
	CountersOnly bool
	// Open is set while a later read may have more.
	Open bool
	// Dropped is set if some of its time was dropped for room. It is then open and partial, however old it is.
	Dropped bool
	// isUnheard is set if it is open only since no node has said anything of any of its epochs.
	isUnheard bool
	// lapses is set if a node aged out in it, and still owes.
	lapses bool
	// Unsettled says why whole minutes were taken from live answers against the reader's wish, if they were.
	Unsettled string
	// Regions are, in order of name, each region's row in the epoch that counted the fewest of its nodes.
	Regions []total.Region
	// Others has the most regions of each sort that any epoch's total leaves without a row.
	Others total.Others
	// Lowest has some metrics' coverage in the epoch in which that was lowest. The others' is over MostExpected.
	Lowest map[summary.Key]summary.Coverage
}

// Region is one region's share of some figures. A region that has no counted node has no summaries.
type Region struct {
	total.Region
	Figures series.Figures
	// MostExpected is the most nodes that any of the epochs expected there.
	MostExpected int
	// Lowest is as in Window.
	Lowest map[summary.Key]summary.Coverage
	// Unnamed is set if neither its rows nor the node know its name, so that its id stands for that.
	Unnamed bool
}

// Figures is a window that has been read. It is immutable.
type Figures struct {
	Window
	// Summaries are as in series.Figures.
	Summaries []*summary.Summary
	// ByRegion is in order of name.
	ByRegion []Region
	// lostEpochs is set if some epochs are missing though the node has their answers.
	lostEpochs bool
	// lostRows is set if the history replicas that were reached lack rows which the history is known to have had.
	lostRows bool
}

// A part is a run of a window's epochs that all come from one view.
type part struct {
	recall.Span
	// settled is set for the minutes from from up to to, if they come from the settled view.
	settled  bool
	from, to int64
	// compared is set if they come from live answers, but for the series of which their rows have more, as after a dated write.
	compared bool
	// essential is set if no live answers can make up for its rows, and doubted if the history replicas that replied lack rows that they must have.
	essential, doubted bool
	// lead is how many epochs of the first of them are left to the part before.
	lead int
	// owed is what the live answers of its whole minutes lack, and open whether they may yet settle to more.
	owed int64
	open bool
}

// sharedWindow is a window that is being read, or has just been.
type sharedWindow struct {
	waiters []func(Figures, error)
	figures Figures
}

// ReadWindow calls done once. A window's whole minutes come from the settled view, and its ends from live answers.
// An epoch's series comes from one of them only. A minute is taken from the node's own answers too if those have all that it can have, if they
// count more than its history replicas do, or if no replica is reached.
func (p *Reader) ReadWindow(ask WindowAsk, done func(Figures, error)) {
	ask.Metrics = slices.Compact(slices.Sorted(slices.Values(ask.Metrics)))
	p.History.Refill(recall.Span{First: max(ask.First, min(p.oldest(), ask.Last)), Last: ask.Last}, func() {
		from, to := p.wholeMinutes(ask.Span)
		ask.rising = !ask.Live && p.isRising(ask)
		if to > from && !ask.Live && p.isUnsettled(p.spanOf(from, to).Last) {
			done = openIfIncomplete(ask, done)
		}
		for to > from && (ask.Live || p.isCalm(to-1) && !p.hasDated(p.spanOf(to-1, to))) {
			to--
		}
		if to == from {
			p.readParts(ask, []part{{Span: ask.Span}}, "", done)
			return
		}
		p.share(ask, done, func(done func(Figures, error)) { p.survey(ask, from, to, done) })
	})
}

// share has readers who ask the same of the same answers, at about the same time, wait for one read.
func (p *Reader) share(ask WindowAsk, done func(Figures, error), read func(done func(Figures, error))) {
	live := Ask{Metrics: ask.Metrics, ByRegion: ask.ByRegion}
	for _, a := range p.answers(ask.Span) {
		live.Entries = append(live.Entries, a.Entry)
	}
	key := ident.Mix(live.hash()+xxhash.Sum64(fmt.Appendf(nil, "%q %t %t", ask.Labels, ask.rising, ask.Cuts)), uint64(ask.First), uint64(ask.Last))
	switch w := p.windows[key]; {
	case w == nil && len(p.windows) < maxReads:
		w = &sharedWindow{waiters: []func(Figures, error){done}}
		p.windows[key] = w
		read(func(f Figures, err error) {
			waiters := w.waiters
			w.waiters, w.figures = nil, f
			if err != nil || f.size() > sharedBytes || len(p.windows) > maxShared {
				delete(p.windows, key)
			} else {
				p.Recall.After(shareFor, func() { delete(p.windows, key) })
			}
			for _, done := range waiters {
				done(f, err)
			}
		})
	case w == nil || len(w.waiters) >= maxWaiters:
		done(Figures{}, recall.ErrBusy)
	case w.waiters == nil:
		done(w.figures, nil)
	default:
		w.waiters = append(w.waiters, done)
	}
}

func (f Figures) size() (bytes int) {
	all := f.Summaries
	for _, r := range f.ByRegion {
		all = append(slices.Clip(all), r.Figures.Summaries...)
	}
	return Result{Summaries: all}.size()
}

// noMetric is no metric's name, so it selects only counts of nodes.
var noMetric = []string{" "}

// survey asks whom the history replicas count in each of the minutes that the node has answers for, and reads each from the better view.
func (p *Reader) survey(ask WindowAsk, from, to int64, done func(Figures, error)) {
	known := max(from, p.Epochs.MinuteOf(p.oldest()))
	if known >= to {
		p.readParts(ask, p.plan(ask, from, to, to, nil), "", done)
		return
	}
	// The history replicas nearly always have a minute that has had time to settle. Equal reads share a result, so theirs is on its way by the time that is known.
	if !p.isUnsettled(p.spanOf(from, to).Last) {
		p.fetchSettled(ask, from, to, 0, func(fetched, error) {})
	}
	p.Settled(settle.Query{Shard: settle.TopShard(0), From: 60 * known, To: 60 * to, Step: 60, Metrics: noMetric}, func(rows []settle.Row, err error) {
		minutes := map[int64]*body.Body{}
		rows = slices.DeleteFunc(slices.Clone(rows), settle.Row.IsAbsent)
		for i := 0; i < len(rows) && err == nil; i++ {
			in := p.spanOf(rows[i].Start/60, rows[i].Start/60+1)
			minutes[rows[i].Start/60], err = body.Read(rows[i], in.First, in.Last)
		}
		if err != nil {
			p.fallBack(ask, err, done)
			return
		}
		var gaps []recall.Span
		if p.isBeyondAnswers(from) { // Otherwise the node's own answers make up for them.
			gaps = p.gaps(rows, known, to, 1)
		}
		p.showsStandIns(gaps, known, to, func(doubted bool) {
			ask.doubted, ask.rows = doubted, map[[2]int64]fetched{}
			p.readSurveyed(ask, from, known, to, minutes, p.orByTheHour(ask, from, known, to, minutes, done))
		})
	})
}

// orByTheHour wraps done for a window that spans the hour in which the node's answers begin. If those stand in for evicted minutes,
// the hour's earlier minutes are in no part of it. So it is read again with that hour's own row, which may itself be short, and the larger is given.
func (p *Reader) orByTheHour(ask WindowAsk, from, known, to int64, minutes map[int64]*body.Body, done func(Figures, error)) func(Figures, error) {
	start := known - known%60
	end, isSplit := start+60, false
	for minute := known; from <= start && end <= to && minute < end && !isSplit; minute++ {
		in := p.spanOf(minute, minute+1)
		isSplit = minutes[minute] == nil && !p.isUnsettled(in.Last) && len(p.answers(in)) > 0
	}
	if !isSplit {
		return done
	}
	return func(first Figures, err error) {
		if err != nil {
			done(first, err)
			return
		}
		p.readParts(ask, p.plan(ask, from, end, to, minutes), "", func(second Figures, err error) {
			if err == nil && first.hasMoreThan(second) {
				second = first
			}
			done(second, err)
		})
	}
}

// readSurveyed is the rest of survey, given the history replicas' rows of the minutes from known on.
func (p *Reader) readSurveyed(ask WindowAsk, from, known, to int64, minutes map[int64]*body.Body, done func(Figures, error)) {
	parts, settled := p.plan(ask, from, known, to, minutes), p.plan(ask, from, to, to, nil)
	p.readParts(ask, parts, "", func(f Figures, err error) {
		if f.lostRows && !f.lostEpochs && err == nil && len(p.answers(p.spanOf(known, to))) > 0 {
			p.readAgain(ask, p.planCompared(ask, from, known, to), f, done)
			return
		}
		if !f.lostEpochs || slices.EqualFunc(parts, settled, func(a, b part) bool { return a.Span == b.Span && a.settled == b.settled }) {
			done(f, err)
			return
		}
		// The figures behind the node's own answers are out of reach, so the history replicas may have more after all.
		p.readParts(ask, settled, "", func(kept Figures, failure error) {
			if kept.Open = true; failure == nil && (err != nil || kept.MissingEpochs < f.MissingEpochs) {
				f, err = kept, nil
			}
			done(f, err)
		})
	})
}

// planCompared is the plan for history replicas that have lost rows. It compares the minutes from known on with the node's own answers.
func (p *Reader) planCompared(ask WindowAsk, from, known, to int64) []part {
	parts := p.plan(ask, from, known, known, nil)
	parts[len(parts)-1] = part{Span: p.spanOf(known, to), from: known, to: to, compared: true, open: true}
	if end := (recall.Span{First: p.spanOf(to, to).First, Last: ask.Last}); end.First <= end.Last {
		parts = append(parts, part{Span: end})
	}
	return parts
}

// readAgain gives done a window that is read by another plan, if that has more than the first reading. What is owed stays as it was.
func (p *Reader) readAgain(ask WindowAsk, parts []part, first Figures, done func(Figures, error)) {
	p.readParts(ask, parts, "", func(second Figures, err error) {
		if second.Open, second.Owed = true, max(second.Owed, first.Owed); err != nil || !second.hasMoreThan(first) {
			second = first
		}
		done(second, nil)
	})
}

// hasMoreThan reports whether f has more of some metric than another reading of its window, and less of none.
func (f Figures) hasMoreThan(other Figures) bool {
	exceeds := func(a, b Figures) bool {
		for m := range (series.Figures{Summaries: a.Summaries}).Metrics() {
			if rival, _ := (series.Figures{Summaries: b.Summaries}).Metric(m.Kind, m.Name); !m.Kind.IsLate() && (rival == nil || amountOf(m).Cmp(amountOf(rival)) > 0) {
				return true
			}
		}
		return false
	}
	return exceeds(f, other) && !exceeds(other, f)
}

// fallBack reads a window from the node's own answers alone, if they reach back so far. It is owed however new it is.
func (p *Reader) fallBack(ask WindowAsk, why error, done func(Figures, error)) {
	from, to := p.wholeMinutes(ask.Span)
	if p.isBeyondAnswers(from) {
		done(Figures{}, why)
		return
	}
	whole := part{Span: ask.Span, open: true, owed: max(p.owedBy(p.spanOf(from, to)), 1)}
	p.readParts(ask, []part{whole}, why.Error(), func(f Figures, err error) {
		if errors.Is(err, ErrNoEpoch) {
			err = why
		}
		done(f, err)
	})
}

// owedBy returns the node-epochs that the live answers of a span lack. An epoch with none lacks all that the one before it expected.
// Answers that count every node still lack late writes, so a span that should have settled is always owed.
func (p *Reader) owedBy(in recall.Span) (owed int64) {
	answers := p.answers(in)
	for i, a := range answers {
		next := in.Last + 1
		if i+1 < len(answers) {
			next = answers[i+1].Epoch
		}
		owed += int64(a.Expects)*(next-a.Epoch) + int64(a.Awaiting-a.Counted)
	}
	if !p.isNew(in.Last) {
		return max(owed, 1)
	}
	return owed
}

// plan divides a window into parts. Its minutes from from up to to may settle, and the history replicas have these of the ones from known on.
func (p *Reader) plan(ask WindowAsk, from, known, to int64, minutes map[int64]*body.Body) (parts []part) {
	add := func(next part) {
		switch last := len(parts) - 1; {
		case next.Last < next.First && (last < 0 || !parts[last].settled || !next.settled):
		case last >= 0 && parts[last].settled == next.settled && parts[last].compared == next.compared:
			was := &parts[last]
			was.Last, was.to, was.owed, was.open = next.Last, next.to, was.owed+next.owed, was.open || next.open
		default:
			parts = append(parts, next)
		}
	}
	add(part{Span: recall.Span{First: ask.First, Last: p.spanOf(from, from).Last}})
	add(part{Span: p.spanOf(from, known), settled: true, from: from, to: known, essential: p.isBeyondAnswers(from), doubted: ask.doubted})
	for minute := known; minute < to; minute++ {
		next := part{Span: p.spanOf(minute, minute+1), from: minute, to: minute + 1}
		answers := p.answers(next.Span)
		if p.isCalm(minute) && minute == to-1 { // Only its dated writes are wanted of the rows.
			next.compared = minutes[minute] != nil
			add(next)
			continue
		}
		if counts, done := p.isDelivered(minutes[minute], next.Last); done { // Answers that count more are those of a release that made no rows.
			if next.settled = counts || len(answers) == 0; counts && len(answers) > 0 {
				c, _ := minutes[minute].Census()
				lead := recall.Span{First: next.First, Last: next.First + int64(c.Lead) - 1}
				if slices.ContainsFunc(answers, func(a Answer) bool { return a.Epoch <= lead.Last && a.Counted > 0 }) {
					add(part{Span: lead})
					next.First, next.lead = lead.Last+1, c.Lead
					next.settled = countedIn(p.answers(next.Span)) <= c.NodeEpochs // Only upgraded nodes have rows of its last epoch.
				}
			}
		} else if next.settled = !p.outdo(answers, minutes[minute], ask.ByRegion); !next.settled {
			next.owed, next.open = p.owedBy(next.Span), true
		}
		next.compared = !next.settled && minutes[minute] != nil && !p.isUnsettled(next.Last)
		add(next)
	}
	add(part{Span: recall.Span{First: p.spanOf(to, to).First, Last: ask.Last}})
	return parts
}

// isDelivered reports whether every node has delivered to the settled row of the minute that ends with an epoch, and whether that counts any. The row may be nil.
func (p *Reader) isDelivered(settled *body.Body, last int64) (counts, done bool) {
	if settled == nil || p.isUnsettled(last) {
		return false, false
	}
	c, unsettled := settled.Census()
	return c.CountsNodes(), c.Owed+unsettled == 0 && c.Unheard == 0
}

// outdo reports whether a minute's live answers count more than its settled row, which may be nil. The row may have writes
// that they lack, so once it has had time to settle they must count far more.
func (p *Reader) outdo(answers []Answer, settled *body.Body, byRegion bool) bool {
	if settled == nil || len(answers) == 0 {
		return len(answers) > 0
	}
	c, unsettled := settled.Census()
	if byRegion { // Regions have no live rows.
		c.NodeEpochs -= unsettled
	}
	counted := countedIn(answers)
	if p.isUnsettled(answers[len(answers)-1].Epoch) {
		return c.NodeEpochs < counted
	}
	return !total.NearlyAll(int(c.NodeEpochs), int(counted))
}

func countedIn(answers []Answer) (nodeEpochs int64) {
	for _, a := range answers {
		nodeEpochs += int64(a.Counted)
	}
	return nodeEpochs
}

// readParts reads the parts at once, and adds them up.
func (p *Reader) readParts(ask WindowAsk, parts []part, unsettled string, done func(Figures, error)) {
	if len(parts) == 1 && !parts[0].settled && !parts[0].compared {
		p.readLive(ask, parts[0], func(f Figures, err error) {
			f.Unsettled = unsettled
			done(f, err)
		})
		return
	}
	pieces, left := make([]piece, len(parts)), len(parts)
	var failure error
	end := func() {
		switch left--; {
		case left > 0:
		case errors.Is(failure, settle.ErrUnreached):
			p.fallBack(ask, failure, done)
		case failure != nil:
			done(Figures{}, failure)
		default:
			p.addPieces(ask, pieces, done)
		}
	}
	for i, part := range parts {
		if part.settled {
			p.fetchPart(ask, part, func(rows fetched, err error) {
				pieces[i], failure = piece{part: part, rows: rows}, cmp.Or(failure, err)
				p.fetchStated(ask, &pieces[i], end)
			})
			continue
		}
		if pieces[i].part = part; part.compared {
			left++
			p.fetchPart(ask, part, func(rows fetched, err error) {
				if pieces[i].open = pieces[i].open || err != nil; err == nil {
					pieces[i].rows = rows
				}
				end()
			})
		}
		p.readLive(ask, part, func(f Figures, err error) {
			// Epochs that cannot be had are missing, as within one part.
			if pieces[i].live = f; errors.Is(err, ErrTooLarge) || errors.Is(err, recall.ErrBusy) {
				failure = err
			}
			pieces[i].live.lostEpochs = f.lostEpochs || err != nil && !errors.Is(err, ErrNoEpoch)
			pieces[i].open = pieces[i].open || f.Open || err != nil && (!errors.Is(err, ErrNoEpoch) || len(p.History.Lacks(part.Span)) > 0)
			end()
		})
	}
}

// fetchPart fetches a part's rows, unless an earlier reading of the window has.
func (p *Reader) fetchPart(ask WindowAsk, of part, done func(fetched, error)) {
	minutes := [2]int64{of.from, of.to}
	if rows, ok := ask.rows[minutes]; ok {
		done(rows, nil)
		return
	}
	p.fetchSettled(ask, of.from, of.to, 0, func(rows fetched, err error) {
		if err == nil && ask.rows != nil {
			ask.rows[minutes] = rows
		}
		done(rows, err)
	})
}
