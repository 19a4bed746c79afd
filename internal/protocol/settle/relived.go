package settle

import "time"

// When all clocks have been ahead, some minutes have rows before they begin. Their figures stay, but those rows must not say
// that their nodes have nothing more to deliver. So whoever holds one takes that out just before the minute, and the nodes say it again.
// No other minute is touched, since it may be the step back that is wrong.

// reopenNextMinute does nothing unless a majority has lately agreed with the node's clock.
func (s *Service) reopenNextMinute() {
	now := s.Now.Wall
	if age := now - s.Newest(); age < 0 || age > 3*s.Epochs.Length || s.reopening || s.stopping || !s.HasRoom() {
		return
	}
	from := Key{Period: Period{Start: MinuteOf(s.Epochs, s.Epochs.At(now+beat)).End(), Span: Minute}}
	to := int64((now + beat + max(time.Minute, s.Epochs.Length)) / time.Second)
	var keys []Key
	for _, sh := range s.shelves {
		for at, _ := sh.search(from); at < len(sh.rows) && sh.rows[at].Span == Minute && sh.rows[at].Start <= to; at++ {
			keys = append(keys, sh.rows[at].Key)
		}
	}
	if keys == nil {
		return
	}
	var reopened []Row
	var missed misses
	store, figures := s.Store, s.Figures
	s.reopening = true
	s.Offload(func() {
		for _, row := range missed.get(store, keys...) {
			if body := figures.Reopen(row.Body); body != nil {
				reopened = append(reopened, Row{Key: row.Key, Weight: row.Weight + 1, Body: body})
			}
		}
	}, func() {
		s.reopening = false
		s.missed(missed)
		for _, row := range reopened {
			s.keep(s.shelf(row.Shelf()), row)
		}
	})
}
