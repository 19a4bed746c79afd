package clock

import "time"

// An epoch belongs to the minute, the hour and the day in which it opens. Those count from the Unix epoch, so days are UTC's.

// MinuteOf returns the minute that an epoch belongs to.
func (e Epochs) MinuteOf(epoch int64) int64 { return int64(e.Open(epoch) / time.Minute) }

// OfMinutes returns the first and the last epoch of n minutes. If epochs are so long that none belongs to them, last is first-1.
func (e Epochs) OfMinutes(minute, n int64) (first, last int64) {
	from := func(minute int64) int64 { return e.At(time.Duration(minute)*time.Minute + e.Length - 1) }
	return from(minute), from(minute+n) - 1
}

// Dating returns the epoch that stands for a time in windows: the one that is open then, unless only the next belongs to the same minute.
// Where neither does, it is the one that shares the shortest of the time's quarter-hour and hour.
func (e Epochs) Dating(wall time.Duration) int64 {
	open := e.At(wall)
	for _, span := range [...]time.Duration{time.Minute, 15 * time.Minute, time.Hour} {
		for epoch := open; epoch <= open+1; epoch++ {
			if e.Open(epoch)/span == wall/span {
				return epoch
			}
		}
	}
	return open
}
