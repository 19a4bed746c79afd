package body

import (
	"cmp"
	"errors"
	"slices"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
)

// sweepBytes is how much memory a minute's live answers take before they are added up.
const sweepBytes = 3 << 20

// Figures implements settle.Figures for one length of epoch.
type Figures struct {
	Epochs clock.Epochs
	Turns  *Turns
}

func encode(b *Body, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return b.Bytes(), nil
}

// selection is what to keep of rows. No metrics stand for all, and so do no labels.
type selection struct {
	metrics, labels []string
	// byQuarter is set if they are to be added to an hour.
	byQuarter bool
	// shards and few are as in summary.Wanted.
	shards []int
	few    bool
}

// allOf selects all of some rows of one period.
func allOf(rows []settle.Row) selection { return selection{byQuarter: rows[0].Span == settle.Hour} }

// selectionFor leaves out other labels as each of some large rows is decoded. To add up their series first would take tens of megabytes.
func selectionFor(rows []settle.Row, metrics, labels []string) selection {
	if bytesOf(rows) <= batchBytes && !slices.ContainsFunc(rows, isBriefOnly) {
		labels = nil
	}
	return selection{metrics: metrics, labels: labels}
}

var errMisplaced = errors.New("its figures are not those of its period")

// decode returns a row's body, or a *settle.MalformedError.
func (f Figures) decode(row settle.Row, wanted selection) (*Body, error) {
	row, err := f.Turns.load(row)
	if err != nil {
		return nil, err
	}
	first, last := f.span(row.Within())
	isCut := row.Cut != settle.Cut{}
	b, err := decode(row.Body, summary.Wanted{Names: wanted.metrics, Quarters: wanted.byQuarter || isCut, Shards: wanted.shards, Few: wanted.few})
	if errors.Is(err, summary.ErrManyMetrics) {
		return nil, err
	}
	if err != nil || !b.liesIn(first, last) || b.period == nil && row.Span <= settle.Minute && row.Level != settle.History {
		return nil, &settle.MalformedError{Key: row.Key, Cause: cmp.Or(err, errMisplaced)}
	}
	if wanted.byQuarter || isCut {
		b = ByQuarter(b, f.Epochs)
	}
	if isCut {
		first, last = f.wantedSpan(row)
		b = b.cut(summary.Cut{From: int(row.Cut.From), To: int(row.Cut.To), First: first, Last: last})
	}
	b.coarsen(wanted.labels)
	return b, nil
}

// coarsen keeps only some labels, if any are given. The body must not be shared yet.
func (b *Body) coarsen(labels []string) {
	switch {
	case len(labels) == 0:
	case b.window != nil:
		b.window = b.window.Coarsen(labels)
	default:
		b.period = b.period.Coarsen(labels)
	}
}

func (b *Body) liesIn(first, last int64) bool {
	if b.window != nil {
		return first <= b.window.First && b.window.Last() <= last
	}
	from, to := b.period.Span()
	return first <= from && to <= last
}

// Add implements settle.Figures.
func (f Figures) Add(rows []settle.Row) ([]byte, error) {
	defer f.Turns.Take(bytesOf(rows))()
	return encodeSum(rows, allOf(rows), func(wanted selection) (*Body, error) { return f.add(rows, wanted) })
}

func (f Figures) add(rows []settle.Row, wanted selection) (*Body, error) {
	add := summary.AddClusters
	if rows[0].Level == settle.Process { // Several may be of one node.
		add = summary.AddPeriods
	}
	sum, err := fold(rows, func(row settle.Row) (*Body, error) {
		b, err := f.decode(row, wanted)
		if err != nil {
			return nil, err
		}
		if b.marks, b.tenure, b.claims = nil, (Tenure{}), nil; row.Level == settle.Process {
			b.dropNames()
		} else if row.Level == settle.Region {
			b.leaveRegion(row.ID.Region)
		}
		return b, nil
	}, wanted.adding(add))
	var arrears *Body
	if err == nil && rows[0].Level == settle.Process {
		arrears, err = f.arrears(rows)
	}
	if arrears != nil {
		return Sum(sum, arrears)
	}
	return sum, err
}

// leaveRegion readies a body of one region, which must not be shared yet, to be added to those of others.
func (b *Body) leaveRegion(region uint32) {
	b.region, b.groups = "", 1<<(region>>(32-groupBits))
	if b.period != nil {
		b.period = b.period.Anonymous()
	}
}

// Reopen implements settle.Figures.
func (f Figures) Reopen(encoded []byte, after int64) []byte {
	defer f.Turns.Take(len(encoded))()
	b, err := Decode(encoded)
	if err != nil || b.period == nil {
		return nil
	}
	if b.period = b.period.UncoveredAfter(after); b.period == nil {
		return nil
	}
	return b.Bytes()
}

// groupBits is how many leading bits of their hash the regions of a group share.
const groupBits = 6

// Split is Figures.Split for a body that is not encoded.
func (b *Body) Split() (parts [settle.MetricShards][]byte, err error) {
	if b.period == nil {
		return parts, errReadOnly
	}
	for i := range parts {
		if i == 0 || b.own.held[i]+b.live.held[i] > 0 {
			part := *b
			part.period, part.own, part.live = b.period.MetricShard(i), b.own.metricShard(i), b.live.metricShard(i)
			part.quarters = b.quarters.metricShard(i)
			parts[i] = part.Bytes()
		}
	}
	return parts, nil
}

func (a account) metricShard(i int) (part account) {
	if part.held[i], part.amended.held[i] = a.held[i], a.amended.held[i]; i == 0 {
		part.sent, part.amended.sent, part.amended.writes = a.sent, a.amended.sent, a.amended.writes
	}
	return part
}

// Join implements settle.Figures.
func (f Figures) Join(rows []settle.Row) ([]byte, error) {
	return f.joinPeriods(rows, selection{byQuarter: true})
}

func (f Figures) joinPeriods(rows []settle.Row, wanted selection) ([]byte, error) {
	defer f.Turns.Take(bytesOf(rows))()
	return encodeSum(rows, wanted, func(wanted selection) (*Body, error) {
		return fold(rows, func(row settle.Row) (*Body, error) { return f.decode(row, wanted) }, wanted.adding(summary.JoinPeriods))
	})
}

// addBookings decodes and adds up some rows of one source and period.
func (f Figures) addBookings(rows []settle.Row, wanted selection) (*Body, error) {
	if len(rows) == 1 {
		return f.decode(rows[0], wanted)
	}
	return fold(rows, func(row settle.Row) (*Body, error) { return f.decode(row, wanted) }, wanted.adding(summary.AddPeriods))
}

// Over implements settle.Figures.
func (f Figures) Over(rows []settle.Row, metrics []string, labels ...string) ([]byte, error) {
	if len(rows) == 1 && rows[0].Level == settle.Process && len(metrics)+len(labels) == 0 {
		return f.joinPeriods(rows, allOf(rows))
	}
	bookings := map[settle.Period][]settle.Row{}
	var periods []settle.Row // Each has its first row.
	for _, row := range rows {
		if bookings[row.Period] = append(bookings[row.Period], row); len(bookings[row.Period]) == 1 {
			periods = append(periods, row)
		}
	}
	wanted := selectionFor(rows, metrics, labels)
	return f.over(periods, bytesOf(rows), labels, func(row settle.Row) (*Body, error) {
		defer f.Turns.Take(bytesOf(bookings[row.Period]))()
		return f.closed(bookings[row.Period], wanted)
	})
}

// BestOver implements settle.Figures.
func (f Figures) BestOver(periods [][]settle.Row, metrics []string, labels ...string) ([]byte, error) {
	if len(periods) == 1 && periods[0][0].Within().Span == settle.Minute && len(labels) == 0 { // as in each step of a graph
		return f.Best(periods[0], metrics)
	}
	return f.bestOver(periods, selection{metrics: metrics, labels: labels})
}

// JoinBest implements settle.Figures.
func (f Figures) JoinBest(periods [][]settle.Row) ([]byte, error) {
	return f.bestOver(periods, selection{byQuarter: true})
}

func (f Figures) bestOver(periods [][]settle.Row, asked selection) ([]byte, error) {
	rivals := map[settle.Key][]settle.Row{}
	var largest []settle.Row
	for _, rows := range periods {
		row := slices.MaxFunc(rows, func(a, b settle.Row) int { return a.Size() - b.Size() })
		if !row.IsSubtotal() {
			row.Period = row.Within()
		}
		rivals[row.Key], largest = rows, append(largest, row)
	}
	wanted := selectionFor(largest, asked.metrics, asked.labels)
	return f.over(largest, bytesOf(largest), asked.labels, func(row settle.Row) (*Body, error) {
		defer f.Turns.Take(bytesOf(rivals[row.Key]))()
		if row.IsSubtotal() {
			return f.closed(rivals[row.Key], selection{metrics: wanted.metrics, labels: wanted.labels, byQuarter: asked.byQuarter})
		}
		best, err := f.best(rivals[row.Key], asked.metrics, asked.labels)
		if err != nil {
			return nil, err
		}
		if best.coarsen(wanted.labels); asked.byQuarter {
			best = ByQuarter(best, f.Epochs)
		}
		return best, nil
	})
}

// over adds up the windows that read returns for some periods, oldest first, whose rows have so many bytes.
// A turn lasts for one step, so that a long read holds up nothing else for long.
func (f Figures) over(periods []settle.Row, bytes int, labels []string, read func(settle.Row) (*Body, error)) ([]byte, error) {
	sum, err := fold(periods, read, func(parts []*Body) (*Body, error) {
		defer f.Turns.Take(bytes)()
		first, last := spanOf(windowsOf(parts))
		return join(first, last, parts)
	})
	if err != nil {
		return nil, err
	}
	defer f.Turns.Take(bytes)()
	if sum.coarsen(labels); periods[len(periods)-1].End()-periods[0].Start >= settle.Hour.Seconds() || len(periods) > 1 && bytes > pairBytes {
		sum.window = sum.window.Compact()
	}
	return sum.Bytes(), nil
}

// join adds up windows of different epochs.
func join(first, last int64, parts []*Body) (sum *Body, err error) {
	sum = accounts(parts)
	sum.window, err = summary.JoinWindows(first, last, windowsOf(parts)...)
	return sum, err
}

func windowsOf(parts []*Body) []*summary.Window {
	windows := make([]*summary.Window, len(parts))
	for i, part := range parts {
		windows[i] = part.window
	}
	return windows
}

// spanOf returns the first and the last epoch of any of some windows.
func spanOf(windows []*summary.Window) (first, last int64) {
	first, last = windows[0].First, windows[0].Last()
	for _, w := range windows {
		first, last = min(first, w.First), max(last, w.Last())
	}
	return first, last
}

// wantedSpan returns the first and the last epoch of a row's minute, hour or day, or of its cut.
func (f Figures) wantedSpan(row settle.Row) (first, last int64) {
	if c := row.Cut; c != (settle.Cut{}) {
		return f.Epochs.OfMinutes(row.Start/60+settle.QuarterMinutes*int64(c.From), settle.QuarterMinutes*int64(c.To-c.From))
	}
	return f.span(row.In(max(row.Span, settle.Minute)))
}

func (f Figures) span(p settle.Period) (first, last int64) {
	return f.Epochs.OfMinutes(p.Start/60, p.Span.Seconds()/60)
}

// closed adds up the rows of one source and period as a window.
func (f Figures) closed(rows []settle.Row, wanted selection) (*Body, error) {
	sum, err := f.addBookings(rows, wanted)
	if err != nil {
		return nil, err
	}
	first, last := f.wantedSpan(rows[0])
	return sum.closed(rows[0].Level, first, last)
}

// closed returns the window of a row of some level, which is of the epochs from first to last.
func (b *Body) closed(level settle.Level, first, last int64) (*Body, error) {
	if b.window != nil {
		return b, nil
	}
	if level == settle.Region {
		b.period = b.period.Regional()
	}
	return choose(first, last, b, new(Body))
}

// choose returns the best of the processes' view and the live one. Either may have no period.
func choose(first, last int64, own, live *Body) (*Body, error) {
	s, err := summary.Settle(first, last, own.period, live.period)
	best := &Body{window: s.Window, region: own.region, groups: own.groups, own: own.own, live: live.live, marks: own.marks, tenure: own.tenure, claims: own.claims, cutting: own.cutting}
	best.own.close(first, s.OwnOwed)
	best.live.close(first, s.LiveOwed)
	return best, err
}
