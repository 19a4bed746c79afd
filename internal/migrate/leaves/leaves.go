// Package leaves makes rows of the summaries that releases up to 25870f5 put in the saved state at a stop.
package leaves

import (
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
	"peerstat/internal/protocol/stop"
)

// inFlight is more than a stop takes.
const inFlight = time.Minute

// Rows returns a row for each summary that a node of the region home has saved, in a fleet of so many nodes.
// Several nodes may have saved the same summary, and all give it the same key.
func Rows(saved [][]byte, savedAt time.Duration, epochs clock.Epochs, home string, fleet int) (rows []settle.Row) {
	for _, encoded := range saved {
		leaf, region, err := stop.DecodeLeaf(encoded)
		if err != nil || leaf.Epoch < epochs.FirstInFlight(savedAt-inFlight) || leaf.Epoch > epochs.At(savedAt+inFlight)+1 {
			continue // Its epochs had another length.
		}
		id := leaf.Prefix.First()
		if id.Region == ident.RegionOf(home) {
			region = home
		}
		source := settle.Source{ID: id, Boot: uint32(ident.Mix(leaf.Fingerprint, uint64(leaf.Epoch), 0))}
		figures := body.Counted(leaf, body.Place{Region: region, Expected: max(fleet, 1)})
		rows = append(rows, settle.Row{Key: settle.Key{Source: source, Period: settle.MinuteOf(epochs, leaf.Epoch)}, Weight: 1, Body: figures.Bytes()})
	}
	return rows
}
