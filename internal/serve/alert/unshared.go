package alert

// This file keeps the alerts that only a minority has had, until the node can hand them over. Nobody else may know to resolve them.

import (
	"maps"

	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/serve/alert/state"
)

// They are saved in the data folder under this name, as a note of up to savedBytes.
const savedName, savedBytes = "alerts", 256 << 10

// unsharedIn returns such alerts as firing ones. That includes those whose end no receiver has heard of.
func unsharedIn(s *state.State, expected int) map[state.Key]*state.Alert {
	found := map[state.Key]*state.Alert{}
	if s == nil {
		return found
	}
	for _, a := range s.All() {
		if key := a.Key(); a.Fired != 0 && (a.Resolved == 0 || len(a.Told) == 0) && !total.Majority(a.Nodes, expected) && found[key] == nil {
			found[key] = new(*a)
			found[key].Resolved = 0
		}
	}
	return found
}

// restoreUnshared takes those that the node's last process saved.
func (s *sender) restoreUnshared() {
	s.saved = state.Read(summary.Lot{Note: string(s.Node.LastCheckpoint(savedName))}).Open
	s.unshared = maps.Clone(s.saved)
}

// saveUnshared saves them if any has come or gone. It does not wait for the disk.
func (s *sender) saveUnshared(expected int) {
	now := unsharedIn(s.alerts, expected)
	if maps.EqualFunc(now, s.saved, func(a, b *state.Alert) bool { return a.Fired == b.Fired && len(a.Told) == len(b.Told) }) {
		return
	}
	s.saved = now
	replace(s.toSave, []byte((&state.State{Open: now}).Note(savedBytes)))
}
