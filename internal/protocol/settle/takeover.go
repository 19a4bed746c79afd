package settle

// Earlier releases add up a row that they cannot decode as an empty one, at its full weight. Such a sum may be anywhere in the tree,
// and a right one that weighs the same never replaces it. So a node that takes its store over from one of them has all sums made again.
//
// To each period of which it holds processes' rows, it adds a row that says nothing, and weighs 1. Every sum above is then outweighed by its parts.
// No other row's weight changes, so none can hide a later version of itself.

// takeOver does that if it is due. Blank rows do not reach the hours of other processes, or days whose processes' rows have expired.
// The node has the parts of those itself, so it drops them.
func (s *Service) takeOver() {
	if !s.Store.TakeOver() {
		return
	}
	s.dropSubtotals(func(Key) bool { return true })
	for _, sh := range s.shards {
		parts := map[Key]uint64{}
		for _, e := range sh.rows {
			if whole, ok := e.rolledInto(); ok && (whole.Level == Process || whole.Span == Day) {
				parts[whole] += e.weightIn(whole, e.weight)
			}
		}
		if s.drop(sh, func(e *entry) bool { return e.weight == parts[e.Key] }); sh.name.Level != Cluster {
			continue
		}
		for _, key := range sh.blankKeys(s.Rand.Uint32()) {
			s.keep(sh, Row{Key: key, Weight: 1, Body: s.Figures.Nothing(key.Period)})
		}
	}
}

// blankKeys returns a key for each period and booking of a cluster's rows, of a process that never ran. An hour that has minutes gets its own from those.
func (sh *shard) blankKeys(boot uint32) (keys []Key) {
	has := map[Key]bool{}
	for _, e := range sh.rows { // Minutes come first.
		if key := (Key{Source{ID: sh.name.ID, Boot: boot}, e.Period, e.Booked}); !has[key] {
			has[key], has[key.hour()], keys = true, true, append(keys, key)
		}
	}
	return keys
}
