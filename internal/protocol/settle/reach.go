package settle

import (
	"slices"
	"time"
)

// Reach estimates how far back the node has room for its share of the history, if every hour is like the last that has been added up.
// It is zero if the node keeps none of that hour.
func (s *Service) Reach() time.Duration {
	const summedWithin = 30 * time.Minute
	hour := Period{Start: int64((s.Now.Wall - time.Hour - summedWithin) / time.Second)}.In(Hour)
	recent := int64((s.Now.Wall - recentFor) / time.Second)
	var used usage
	for _, e := range s.entries {
		if class := e.class(); e.Period == hour || slices.Contains(minutePool.classes, class) && e.End() > recent {
			used[class] += s.Store.Cost(e.Key)
		}
	}
	perHour, room := used.of(historyPool.classes...), s.Store.Capacity()
	if perHour == 0 {
		return 0
	}
	eighth, openHours := room/8, int64(OpenFor/time.Hour)
	room -= min(used.of(minutePool.classes...), eighth*minutePool.eighths) + min(used.of(treePool.classes...)*openHours, eighth*treePool.eighths)
	// A day's row is taken to be as large as an hour's. An open day has 24 hours beside it, and an older one needs none.
	rows, openRows := room/perHour, openHours*25/24
	if rows < openRows {
		return time.Duration(rows*24/25) * time.Hour
	}
	return OpenFor + 24*time.Hour*time.Duration(min(rows-openRows, int64((HistoryFor-OpenFor)/(24*time.Hour))))
}
