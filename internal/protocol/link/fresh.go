package link

import (
	"time"

	"peerstat/internal/base/wire"
)

// SentAt returns the time in a plaintext datagram's header, and whether that is recent enough for it to be no replay.
func SentAt(payload []byte, wall time.Duration) (sent time.Duration, fresh bool) {
	r := wire.NewReader(payload)
	h, _ := readOrigin(r, 0, wall)
	return h.from.Sent, r.Err() == nil && (wall-h.from.Sent).Abs() <= maxAge
}

// IsDirect reports whether a plaintext datagram comes from its sender, and is for its receiver.
func IsDirect(payload []byte) bool { return route(payload[0]&routeBits) == direct }
