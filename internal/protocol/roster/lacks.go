package roster

import "peerstat/internal/figures/total"

// Lacks returns a test of whether a total may lack a running node of a region.
func (r *Roster) Lacks(t *total.Total) func(region uint32) bool {
	return func(region uint32) bool {
		v, f := r.view(t), r.of(region)
		if !v.shows(f.Name) {
			return total.RowIn(v.rows, total.Rest).Present() < total.RowIn(v.rows, total.Rest).Expected
		}
		row := total.RowIn(v.rows, f.Name)
		return row.Present() < max(row.Expected-row.Clones, f.Expected, 1)-total.CountIn(v.census, f.Name).Stopped
	}
}
