package own

import "peerstat/internal/protocol/settle"

// Inherit logs and delivers rows that an earlier process left elsewhere than in the log.
func (b *Book) Inherit(rows []settle.Row) {
	for _, r := range rows {
		b.log.Snapshot(streamOf(r.Key), r.Weight, r.Body)
	}
	b.rebuilt = append(b.rebuilt, rows...)
}
