package link

import (
	"time"

	"peerstat/internal/base/wire"
)

// SentAt returns the time in a plaintext datagram's header, and whether that is recent enough for it to be no replay.
// The header is the same in every format that this release can open.
func SentAt(payload []byte, wall time.Duration) (sent time.Duration, fresh bool) {
	r := wire.NewReader(payload)
	h, _ := readHeader(r, 0, wall)
	return h.from.Sent, r.Err() == nil && (wall-h.from.Sent).Abs() <= maxAge
}
