package settle

import (
	"slices"
	"time"
)

// Peers refuse a minute that has expired, since they could no longer add it to its hour. So a process's old minutes travel
// as the hour that their holder makes of them, and are taken when that is.

// clocksDiffer is more than the clocks of a fleet's nodes do, and than a request takes.
const clocksDiffer = time.Minute

func (k Key) hour() Key { return Key{k.Source, k.In(Hour), k.Booked} }

// mayBeRefused reports whether a peer could find a row too old, or from the future. Its reply then says nothing of that row.
func (s *Service) mayBeRefused(k Key) bool {
	return k.expiredAt(max(s.expiry.newest, s.Now.Wall+clocksDiffer)) || k.isAheadOf(s.Now.Wall-clocksDiffer)
}

// IsTooOld reports whether no peer takes a process's row any longer, by the time of the latest majority. A stop cannot lose such a row.
func (s *Service) IsTooOld(k Key) bool { return k.hour().expiredAt(s.Newest()) }

func (s *Service) goesByTheHour(k Key) bool {
	return k.Level == Process && k.Span == Minute && s.mayBeRefused(k)
}

// lateHours returns the hours that a shard has yet to make of such minutes.
func (s *Service) lateHours(sh *shard) []*sum {
	if len(sh.rows) == 0 || !s.goesByTheHour(sh.rows[0].Key) {
		return nil
	}
	return slices.DeleteFunc(s.sums(sh), func(m *sum) bool { return m.Level != Process || !s.goesByTheHour(m.parts[0]) })
}

// sumsToMake leaves a node that stops, or whose disk is Behind, only the sums that no other node can make.
func (s *Service) sumsToMake(sh *shard) []*sum {
	if s.stopping || s.isBehind() {
		return s.lateHours(sh)
	}
	return s.sums(sh)
}

// hurryLateHours does not wait for a beat. The open minute's row tells peers of a feeder's old write, so the write must leave with it.
func (s *Service) hurryLateHours() {
	if s.hoursDue && !s.summing && (s.stopping || s.Joined() && !s.yields()) {
		s.hoursDue = false
		s.sum(s.lateHours)
	}
}

// sendLateHour does not ask first, since no peer can have made that hour. It leaves when a new minute of the node's own would.
func (s *Service) sendLateHour(sh *shard, hour *entry) {
	if hour.unsent, hour.unsure = hour.unsure, 0; s.passing || !s.stopping && !s.Link.Strained() {
		s.offer(sh)
	}
}

// weightOfMinutes returns what the minutes that are held of a process's hour weigh together.
func (sh *shard) weightOfMinutes(hour Key) (weight uint64) {
	for minute := range hour.minutes {
		weight += sh.weight(minute)
	}
	return weight
}

func (k Key) minutes(yield func(Key) bool) {
	for start := k.Start; start < k.End(); start += Minute.Seconds() {
		if !yield(Key{k.Source, Period{Start: start, Span: Minute}, k.Booked}) {
			return
		}
	}
}

// reopenHour has an untaken minute be reported when a peer next shows that it has the hour. It reports whether the hour is held.
func (sh *shard) reopenHour(minute Key) bool {
	hour := sh.find(minute.hour())
	if hour != nil {
		hour.given, hour.taken = true, false
	}
	return hour != nil
}

// take notes that another node has a row, and tells the host of the minutes in it that are too old for that node, or below its floors.
// An hour may be a peer's, or have minutes from before the start too, so those that it was given are told whoever made it.
func (s *Service) take(sh *shard, e *entry, theirs floors) {
	if e.taken = true; e.Level != Process || s.Taken == nil {
		return
	}
	if e.given && !sh.isFlawed(e.Key) {
		s.Taken(e.Key, e.weight)
	}
	if e.Span == Hour && e.weight >= sh.weightOfMinutes(e.Key) {
		for minute := range e.minutes {
			if !s.goesByTheHour(minute) && !s.isBelow(theirs, minute) {
				continue
			}
			held := sh.find(minute)
			if held != nil {
				held.taken = true
			}
			if (e.given || held != nil && held.given) && !sh.isFlawed(minute) {
				s.Taken(minute, e.weight)
			}
		}
	}
}
