package otlp

// This file lets the next process know a repeated request of deltas without this one's disk. A stop leaves peers the hashes of the last requests.

import (
	"encoding/binary"
	"slices"
)

// maxHandedOver is how many requests that is. A sender repeats only those to which it has had no reply.
const maxHandedOver, hashSize = 512, 8

// noteRequest takes the hash of one that had deltas.
func (r *Receiver) noteRequest(hash uint64) {
	r.requests = binary.BigEndian.AppendUint64(r.requests[max(len(r.requests)-(maxHandedOver-1)*hashSize, 0):], hash)
}

// wasTakenBefore reports whether an earlier process has taken a request.
func (r *Receiver) wasTakenBefore(request []*resourceMetrics, hash uint64) (bool, error) {
	if !r.hasDeltasFromBefore(request) {
		return false, nil
	}
	hashes, known := r.log.HandedOver()
	for one := range slices.Chunk(hashes, hashSize) {
		if len(one) == hashSize && binary.BigEndian.Uint64(one) == hash {
			return true, nil
		}
	}
	if !known {
		return false, &retryLater{0, errChecking.Error()}
	}
	return false, nil
}

func (r *Receiver) hasDeltasFromBefore(request []*resourceMetrics) bool {
	for _, rm := range request {
		for _, m := range rm.metrics {
			if m.temporality == delta && 0 < m.date() && m.date() < r.inherited.recovered {
				return true
			}
		}
	}
	return false
}
