package settle

// QuarterMinutes is the length of the parts into which an hour's counters can be cut.
const QuarterMinutes = 15

const quarterSeconds = 60 * QuarterMinutes

// Cut is the quarters of an hour from From up to To. The zero value stands for all of a row.
type Cut struct{ From, To uint8 }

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

// hoursToCut returns the hours of a shard that a query must cut, since the minutes that it wants of them have expired or been evicted.
// Lacks is as in cover.
func (q Query) hoursToCut(index []entry, lacks map[Key]int64) (hours []Key) {
	if !q.Cuts {
		return nil
	}
	oldest := int64(never)
	for _, e := range index {
		if e.Span == Minute {
			oldest = min(oldest, e.Start)
		}
	}
	for _, e := range index {
		// The fleet's minutes are parts of the history's hour, and not of the fleet's.
		isEvicted := oldest > max(q.From, e.Start) && e.Level != Fleet && lacks[e.Key] < 0
		if q.cutOf(e.Period) != (Cut{}) && (e.End() <= q.expiredTo || isEvicted) {
			hours = append(hours, e.Key)
		}
	}
	return hours
}
