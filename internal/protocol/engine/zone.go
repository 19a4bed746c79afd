package engine

import (
	"bytes"
	"encoding/binary"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/link"
)

// ZoneRef stands in a breakdown for the shares of some regions that were added up on their way to the root. They are a breakdown of their own.
type ZoneRef struct {
	// Fingerprint and Counted are those of the shares together.
	Fingerprint uint64
	Counted     int
	// Carrier has added them up, and had them first.
	Carrier link.Peer
}

// zoneTag opens a ZoneRef. No summary or listing begins with it.
const zoneTag = "\x00\xfe"

// Append appends the reference as a piece of a breakdown.
func (z ZoneRef) Append(b []byte) []byte {
	return z.Carrier.Append(wire.AppendInt(binary.BigEndian.AppendUint64(append(b, zoneTag...), z.Fingerprint), z.Counted))
}

// ZoneRefIn returns the reference that a piece of a breakdown is, if it is one.
func ZoneRefIn(piece []byte) (z ZoneRef, found bool) {
	body, found := bytes.CutPrefix(piece, []byte(zoneTag))
	if !found {
		return z, false
	}
	in := wire.NewReader(body)
	z = ZoneRef{in.Uint64(), in.Int(summary.MaxNodes), link.ReadPeer(in)}
	return z, in.Err() == nil
}
