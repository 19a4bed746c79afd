package seal

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"slices"

	"peerstat/internal/host/secret"
)

const (
	// MaxKeys bounds the work that a datagram which does not open can cause.
	MaxKeys = 4

	keySize = 32
)

// NewKey returns a fresh network key, as a line of a key file.
func NewKey() string {
	key := make([]byte, keySize)
	_, _ = rand.Read(key) // documented never to fail
	return base64.StdEncoding.EncodeToString(key)
}

// Load reads a file of keys, one a line, for the named network.
func Load(path, network string) (*Ring, error) {
	lines, err := secret.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if len(lines) == 0 {
		return nil, fmt.Errorf("%s holds no key: make one with `peerstat keygen`", path)
	}
	ring := new(Ring)
	for _, line := range lines {
		key, err := base64.StdEncoding.DecodeString(line.Text)
		if err != nil || len(key) != keySize {
			return nil, fmt.Errorf("%s, line %d: not a key: want the 44 base64 characters that `peerstat keygen` prints, found %d characters",
				path, line.Number, len([]rune(line.Text)))
		}
		if err := ring.add(key, network); err != nil {
			return nil, err
		}
	}
	if len(lines) > MaxKeys {
		return nil, fmt.Errorf("%s holds %d keys and the limit is %d: remove the retired ones", path, len(lines), MaxKeys)
	}
	return ring, nil
}

// Reload is Load for a step of a rotation, which keeps one of the ring's keys. A file that keeps none is another fleet's.
func (r *Ring) Reload(path, network string) (*Ring, error) {
	next, err := Load(path, network)
	if err == nil && !slices.ContainsFunc(next.ids, func(id string) bool { return slices.Contains(r.ids, id) }) {
		return nil, fmt.Errorf("%s has none of the keys in force, and only a restart can move an agent to another fleet", path)
	}
	return next, err
}
