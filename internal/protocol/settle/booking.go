package settle

import "time"

// A sum can grow only while its parts exist, and it may outlive them. So a write that is dated to a past minute does not reopen
// that minute's sums. Its row's key also has the minute in which it was confirmed, its booking, and each booking has sums of
// its own at every level. Only reads, and the history's hours and days, add across bookings.
//
// Above the process, the hours of a date have one booking for each hour, or a steady backfill would multiply them. A backfill is a
// write whose date has no minutes any more. For it those hours are made once the booking's hour has ended, and hours that are booked by
// the minute stand in until then.

// interimFor is how long those outlast the hour of their booking.
const interimFor = time.Hour

// Booking is the minute or the hour in which some dated writes were confirmed. It is zero for all other rows.
type Booking uint32

// DatedKey returns the key of a row for writes that are dated in some period, and confirmed in some minute.
// Until that period ends they need no booking. A backfill goes by the hour.
func DatedKey(source Source, dated, confirmed Period) Key {
	key := Key{Source: source, Period: dated}
	if confirmed.Start >= dated.End() {
		key.Booked = Booking(confirmed.Start/Minute.Seconds()) << 1
	}
	if key.isBackfill() {
		return key.hour()
	}
	return key
}

func (b Booking) period() Period {
	return Period{Start: int64(b>>1) * Minute.Seconds(), Span: Minute + Span(b&1)}
}

// hour returns the booking that has all those of this one's hour.
func (b Booking) hour() Booking {
	if b == 0 {
		return 0
	}
	return Booking(b.period().In(Hour).Start/Minute.Seconds())<<1 | 1
}

// isBackfill reports whether the minutes of a row's date had expired when it was booked.
func (k Key) isBackfill() bool {
	return k.Booked != 0 && k.Booked.period().Start >= k.In(Hour).End()+int64(MinutesFor/time.Second)
}

// isInterim reports whether a row is a sum of a backfill that is booked by the minute.
func (k Key) isInterim() bool {
	return k.Level > Process && k.Span == Hour && k.Booked != k.Booked.hour()
}

// bookedHour returns the key of the source's hour that has a row, with the others that were booked in the same hour.
func (k Key) bookedHour() Key { return Key{k.Source, k.In(Hour), k.Booked.hour()} }

// dueAt returns the cutoff from which a sum is made.
func (k Key) dueAt() int64 {
	if k.isBackfill() && k.Booked == k.Booked.hour() {
		return k.Booked.period().End()
	}
	return k.End()
}
