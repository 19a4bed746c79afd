package roster

// Predecessor returns the last epoch that is known to count an earlier process of this node's name, or zero if none is known.
// It is sure once the roster has the names from before this process. Once this process has been counted, it knows only the first such epoch.
func (r *Roster) Predecessor() (counted int64, sure bool) {
	own, found := r.home.get(r.ownKey())
	if started := r.host.Epochs.At(r.host.Label.Started); found && own.since < r.closeOf(started-1) {
		if counted = r.home.epochOf(own.since + 1); own.counted <= r.closeOf(started) {
			counted = max(counted, r.home.epochOf(own.counted))
		}
	}
	return counted, r.sum == 0 || found && !r.home.behind && !r.lacksOlderNames(r.home)
}
