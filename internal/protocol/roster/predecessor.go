package roster

// Predecessor returns the last epoch that is known to count an earlier process of this node's name, or zero if none is known.
// It is sure once the roster has the names from before this process.
func (r *Roster) Predecessor() (counted int64, sure bool) {
	own, found := r.home.get(r.ownKey())
	if started := r.host.Epochs.At(r.host.Label.Started); found && own.since < r.closeOf(started-1) {
		counted = min(r.home.epochOf(max(own.counted, own.since+1)), started)
	}
	return counted, r.sum == 0 || found && !r.home.behind && !r.lacksOlderNames(r.home)
}
