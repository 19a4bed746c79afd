package roster

import (
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/total"
)

// OddsOfLack returns how likely a total is to lack a running node that is in none of the rolls that this one has of it.
func (r *Roster) OddsOfLack(t *total.Total, id ident.ID) float64 {
	v, f := r.view(t), r.of(id.Region)
	row := total.RowIn(v.rows, f.Name)
	running := max(row.Expected-row.Clones, f.Expected, 1) - total.CountIn(v.census, f.Name).Stopped
	if !v.shows(f.Name) {
		row = total.RowIn(v.rows, total.Rest)
		running = row.Expected
	}
	switch {
	case row.Present() >= running:
		return 0
	case r.home.prefix.Has(id) && r.home.rolled >= t.Epoch:
		return 1
	}
	return 1 - float64(row.Present())/float64(running)
}
