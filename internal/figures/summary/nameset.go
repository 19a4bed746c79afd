package summary

import (
	"slices"

	"peerstat/internal/base/wire"
)

// Names is an immutable set of metrics. The zero value is empty.
type Names struct {
	keys []Key // sorted
}

// NamesOf returns the set of the given metrics.
func NamesOf(keys ...Key) Names {
	return Names{slices.Compact(slices.SortedFunc(slices.Values(keys), Key.compare))}
}

// Has reports whether the metric is in the set.
func (n Names) Has(key Key) bool {
	_, found := slices.BinarySearchFunc(n.keys, key, Key.compare)
	return found
}

func appendKeys(b []byte, keys []Key) []byte {
	b = wire.AppendInt(b, len(keys))
	previous := ""
	for _, key := range keys {
		b, previous = appendAfter(append(b, byte(key.Kind)), previous, key.Name), key.Name
	}
	return b
}

func readKeys(r *wire.Reader, limit int) (keys []Key) {
	var last Key
	for range r.Int(limit) {
		key := Key{Kind: Kind(r.Byte())}
		key.Name = readAfter(r, last.Name, MaxName)
		checkKey(r, last, key)
		if r.Err() != nil {
			return nil
		}
		keys, last = append(keys, key), key
	}
	return keys
}
