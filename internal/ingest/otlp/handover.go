package otlp

// This file lets the next process know a repeated request of deltas without this one's disk. A stop leaves peers the hashes of the last requests.

import (
	"encoding/binary"
	"slices"

	collectorpb "go.opentelemetry.io/proto/slim/otlp/collector/metrics/v1"
)

// maxHandedOver is how many requests that is. A sender repeats only those to which it has had no reply.
const maxHandedOver, hashSize = 512, 8

// noteRequest takes the hash of one that had deltas, or its complement if any of those was rejected.
func (r *Receiver) noteRequest(hash uint64) {
	r.requests = binary.BigEndian.AppendUint64(r.requests[max(len(r.requests)-(maxHandedOver-1)*hashSize, 0):], hash)
}

// earlierReply returns the reply to a request that an earlier process has had, or nil.
func (r *Receiver) earlierReply(request []*resourceMetrics, hash uint64) (*collectorpb.ExportMetricsServiceResponse, error) {
	if !r.hasDeltasFromBefore(request) {
		return nil, nil
	}
	hashes, known := r.log.HandedOver()
	for one := range slices.Chunk(hashes[:len(hashes)-len(hashes)%hashSize], hashSize) {
		switch binary.BigEndian.Uint64(one) {
		case hash:
			return responseOf(0, ""), nil
		case ^hash:
			return responseOf(1, "the request was sent again, and some or all of its first try was rejected"), nil
		}
	}
	if !known {
		return nil, &retryLater{0, errChecking.Error()}
	}
	return nil, nil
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
