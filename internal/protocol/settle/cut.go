package settle

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// Replicas evict minutes at their own pace, and a row that one of them refuses reaches those above it only as its hour. So no floor
// shows which minutes are whole, and nor do weights, since a metric shard has no row of a minute with none of its metrics.
// But an hour says how much each of its quarters has. A read uses minutes only where they have as much.

// QuarterMinutes is the length of the parts into which an hour's counters can be cut.
const QuarterMinutes = 15

const quarterSeconds = 60 * QuarterMinutes

// An hour or a day may be ahead of its parts for leadsFor, since they travel apart.
const leadsFor = 4 * beat

// ErrCut refuses a window that would need more of a part of an hour than is kept.
var ErrCut = errors.New("the window starts or ends inside an hour of UTC whose minutes are no longer kept")

var (
	errMinutesEvicted = fmt.Errorf("%w, for lack of room: give a later time, or quarter-hours", ErrCut)
	errHoursEvicted   = fmt.Errorf("%w, and nor is that hour, for lack of room: give whole days of UTC", ErrCut)
)

// Cut is the quarters of an hour from From up to To. The zero value stands for all of a row.
type Cut struct{ From, To uint8 }

// Amounts measures the readings in a row. They add up across nodes and time.
type Amounts struct {
	All int64
	// ByQuarter lacks those of an hour that was stored without its quarters.
	ByQuarter [60 / QuarterMinutes]int64
}

// cutOf returns the quarters that a query wants of an hour which has one of its ends, if it wants any.
func (q Query) cutOf(p Period) Cut {
	from, to := max(q.From, p.Start)-p.Start, min(q.To, p.End())-p.Start
	if !q.Cuts || q.Step != 0 || p.Span != Hour || from >= to || to-from == Hour.Seconds() {
		return Cut{}
	}
	if from, to = (from+quarterSeconds-1)/quarterSeconds, to/quarterSeconds; from >= to {
		return Cut{}
	}
	return Cut{uint8(from), uint8(to)}
}

// stretch is the time from one second up to another.
type stretch struct{ from, to int64 }

func (a stretch) overlap(b stretch) stretch { return stretch{max(a.from, b.from), min(a.to, b.to)} }

func (a stretch) meets(b stretch) bool { return max(a.from, b.from) < min(a.to, b.to) }

func quarterAt(start int64) stretch { return stretch{start, start + quarterSeconds} }

// wanted returns the part of a stretch that the query asks for.
func (q Query) wanted(s stretch) stretch { return s.overlap(stretch{q.From, q.To}) }

// firstMinute returns the first minute of a stretch in which an epoch opens, if there is one.
func (q Query) firstMinute(s stretch) (Period, bool) {
	first, _ := q.epochs.OfMinutes(s.from/60, 1)
	minute := MinuteOf(q.epochs, first)
	return minute, s.from < s.to && minute.Start < s.to
}

func (q Query) hasEpochs(s stretch) bool {
	_, ok := q.firstMinute(s)
	return ok
}

// kept is what a read knows of a shard's minutes.
type kept struct {
	// minutes has those of each hour. The fleet's are listed under their booking's hour, and under the history's.
	minutes map[Key][]Row
	// oldest has the start of each stream's first minute that is not a booking's, since those may come after an eviction.
	oldest map[Source]int64
	// amountsOf loads a row's.
	amountsOf func(Row) Amounts
}

func (q Query) keptOf(index []entry, stands map[Key]bool, amountsOf func(Row) Amounts) kept {
	k := kept{map[Key][]Row{}, map[Source]int64{}, amountsOf}
	for _, e := range index {
		if e.Span != Minute {
			continue
		}
		if stream := q.stream(e.Key, Hour).Source; k.oldest[stream] == 0 && e.Booked == 0 {
			k.oldest[stream] = e.Start
		}
		if hour := e.In(Hour); q.From < hour.End() && hour.Start < q.To && !stands[q.stream(e.Key, Hour)] {
			row := Row{Key: e.Key, Weight: e.weight}
			if k.minutes[e.bookedHour()] = append(k.minutes[e.bookedHour()], row); e.Level == Fleet {
				k.minutes[q.stream(e.Key, Hour)] = append(k.minutes[q.stream(e.Key, Hour)], row)
			}
		}
	}
	return k
}

// shortQuarters returns those in which the minutes that a query wants of an hour may lack some of it.
func (q Query) shortQuarters(hour Row, k kept) (short []stretch) {
	wanted, oldest := q.wanted(stretch{hour.Start, hour.End()}), k.oldest[q.stream(hour.Key, Hour).Source]
	reachesBack, lead := oldest != 0 && oldest <= wanted.from, int64(hour.plainWeight(hour.Weight))
	for _, minute := range k.minutes[hour.Key] {
		lead -= int64(minute.plainWeight(minute.Weight))
	}
	// The oldest minutes go first, and one that lacks a process's own epochs is owed. Only dated writes can be missing from later ones with no sign.
	if !q.hasEpochs(wanted) || lead <= 0 || hour.Booked == 0 && reachesBack && q.cutOf(hour.Period) == (Cut{}) {
		return nil
	}
	lacks := k.amountsOf(hour)
	isDivided := lacks.All == lacks.ByQuarter[0]+lacks.ByQuarter[1]+lacks.ByQuarter[2]+lacks.ByQuarter[3]
	for _, minute := range k.minutes[hour.Key] {
		amount := k.amountsOf(minute).All
		lacks.All -= amount
		lacks.ByQuarter[(minute.Start-hour.Start)/quarterSeconds] -= amount
	}
	for i, amount := range lacks.ByQuarter {
		quarter := quarterAt(hour.Start + int64(i)*quarterSeconds)
		isShort := amount > 0 || !isDivided && lacks.All > 0
		switch {
		case q.wanted(quarter).from != wanted.from:
		case !reachesBack: // Metric shard 0 has every process's row, even one with no readings.
			isShort = isShort || hour.MetricShard == 0 && lead >= OnTime
		case wanted.from > quarter.from && (hour.Booked == 0 || wanted.from >= q.recentFrom): // What is gone lies before the query's start.
			isShort = false
		}
		if isShort && q.hasEpochs(q.wanted(quarter)) {
			short = append(short, quarter)
		}
	}
	return short
}

// gap is a quarter in which a stream's minutes are short of one of its hours.
type gap struct {
	stretch
	hour Key
}

// bridge says what a query makes of the gaps of one hour: whether it cuts that hour, and which gaps are then left.
// It fails if one of its ends lies in a gap, unless that is recent. The reader's own answers may begin there, and make up for it.
func (q Query) bridge(hour Period, gaps []gap) (cuts bool, left []gap, err error) {
	if !q.Cuts || q.Step != 0 {
		return false, gaps, nil
	}
	if q.From > hour.Start && q.hasEpochs(stretch{q.From - q.From%quarterSeconds, q.From}) {
		if q.From < q.recentFrom {
			err = errMinutesEvicted
		}
		return false, gaps, err
	}
	for _, g := range gaps {
		switch {
		case g.to <= q.To:
			cuts = true
		case q.To < q.recentFrom:
			return false, nil, errMinutesEvicted
		default:
			left = append(left, g)
		}
	}
	return cuts, left, nil
}

// fillGaps has hours stand for the minutes that are short of them, wholly or by their quarters. It returns the gaps that are left, and may hide dated writes.
func (q Query) fillGaps(index []entry, stands map[Key]bool, amountsOf func(Row) Amounts) (left []gap, err error) {
	var hours []Key
	gaps, k := map[Key][]gap{}, q.keptOf(index, stands, amountsOf)
	for _, e := range index {
		if e.Span != Hour || e.End() <= max(q.From, q.expiredTo) || stands[q.stream(e.Key, Hour)] || stands[q.stream(e.Key, Day)] {
			continue
		}
		stream := q.stream(e.Key, Hour)
		for _, quarter := range q.shortQuarters(Row{Key: e.Key, Weight: e.weight}, k) {
			_, isWhole := q.step(e.Period)
			switch {
			case isWhole:
				stands[stream] = true
			case q.leading[e.Key] != 0 && q.evictedTo <= quarter.from:
				left = append(left, gap{quarter, e.Key})
			default:
				if gaps[stream] = append(gaps[stream], gap{quarter, e.Key}); len(gaps[stream]) == 1 {
					hours = append(hours, stream)
				}
			}
		}
	}
	for _, hour := range hours {
		var unfilled []gap
		if stands[hour], unfilled, err = q.bridge(hour.Period, gaps[hour]); err != nil {
			return nil, err
		}
		left = append(left, unfilled...)
	}
	return slices.DeleteFunc(left, func(g gap) bool { return g.hour.Booked == 0 || stands[q.stream(g.hour, Hour)] && g.to <= q.To }), nil
}

// cutsEvictedHours reports whether a query that is to be exact has a part of a day, whose hours may have been evicted there.
func (q Query) cutsEvictedHours(index []entry, lacks map[Key]int64) bool {
	return q.Cuts && slices.ContainsFunc(index, func(day entry) bool {
		if day.Span != Day || lacks[day.Key] >= 0 || q.leading[day.Key] != 0 {
			return false
		}
		_, isWhole := q.step(day.Period)
		wanted := q.wanted(stretch{day.Start, day.End()})
		return !isWhole && q.hasEpochs(wanted) && !slices.ContainsFunc(index, func(e entry) bool {
			return e.Span == Hour && q.stream(e.Key, Day) == day.Key && e.Start <= wanted.from
		})
	})
}

// owing returns rows that keep one step of a stream open, if it has any of some gaps.
func (q Query) owing(step Key, gaps []gap, figures Figures) (rows []Row) {
	in := stretch{step.Start, q.To}
	if q.Step > 0 {
		in.to = min(step.Start+q.Step, q.To)
	}
	for _, g := range gaps {
		if minute, ok := q.firstMinute(g.overlap(in)); ok && q.stream(g.hour, Hour).Source == step.Source {
			key := Key{g.hour.Source, minute, g.hour.Booked}
			return []Row{{Key: key, Body: figures.Owing(key)}}
		}
	}
	return nil
}

// noteLead is told of each row that is stored.
func (s *Service) noteLead(key Key) {
	if key.isRead() && (key.Span == Day || key.Span == Hour && !s.expired(Key{Period: key.In(Minute)})) {
		s.leading[key] = s.Now.Mono + leadsFor
	}
}

func (s *Service) forgetLeads() {
	maps.DeleteFunc(s.leading, func(_ Key, until time.Duration) bool { return until <= s.Now.Mono })
}
