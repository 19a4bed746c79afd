package settle

import "time"

// When all clocks have been ahead, some epochs have rows before they begin. Their figures stay, but those rows must not say
// that their nodes have nothing more to deliver. So whoever holds one takes that out just before its minute, or once the clock
// has come back into that minute, and the nodes say it again. No other minute is touched, since it may be the step back that is wrong.

// relived has the rows that the open minute and the next had when the clock was last set, until a majority has agreed with that.
type relived struct {
	rows []early
	// offset is the wall time less the monotonic one since then.
	offset time.Duration
	// working is set while rows are being changed.
	working bool
}

// early is a row that was there, with some weight, while an epoch was open.
type early struct {
	Key
	weight uint64
	open   int64
}

// earlyRows returns those of the minutes that start from one second to another.
func (s *Service) earlyRows(from, to int64) (rows []early) {
	for _, sh := range s.shards {
		for at, _ := sh.search(Key{Period: Period{Start: from, Span: Minute}}); at < len(sh.rows) && sh.rows[at].Span == Minute && sh.rows[at].Start <= to; at++ {
			if e := &sh.rows[at]; e.Booked == 0 { // Dated rows cover nobody.
				rows = append(rows, early{e.Key, e.weight, s.Epochs.At(s.Now.Wall)})
			}
		}
	}
	return rows
}

// reopenEarlyRows changes none unless a majority has lately agreed with the node's clock.
func (s *Service) reopenEarlyRows() {
	r, now := &s.relived, s.Now.Wall
	to := int64((now + beat + max(time.Minute, s.Epochs.Length)) / time.Second)
	if offset := now - s.Now.Mono; (offset - r.offset).Abs() > time.Second {
		r.offset, r.rows = offset, s.earlyRows(MinuteOf(s.Epochs, s.Epochs.At(now)).Start, to)
	}
	if age := now - s.Newest(); age < 0 || age > 3*s.Epochs.Length || r.working || s.stopping || !s.HasRoom() {
		return
	}
	rows := append(s.earlyRows(MinuteOf(s.Epochs, s.Epochs.At(now+beat)).End(), to), r.rows...)
	if r.rows = nil; rows == nil {
		return
	}
	var reopened []Row
	var missed misses
	store, figures := s.Store, s.Figures
	r.working = true
	s.Offload(func() {
		for _, e := range rows {
			for _, row := range missed.get(store, e.Key) {
				if row.Weight != e.weight {
					continue
				}
				if row.Body = figures.Reopen(row.Body, e.open); row.Body != nil {
					row.Weight++
					reopened = append(reopened, row)
				}
			}
		}
	}, func() {
		r.working = false
		s.missed(missed)
		for _, row := range reopened {
			s.keep(s.shard(row.Shard()), row)
		}
	})
}
