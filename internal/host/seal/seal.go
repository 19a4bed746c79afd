// Package seal encrypts and authenticates datagrams.
//
//	version (1) | tag (16) | ciphertext
//
// The cipher is AES-256-SIV (RFC 5297) and the version byte is its associated data. It needs
// no nonce, and so no state on disk: equal payloads look equal and nothing else leaks, and each
// payload names its sender and its time. The cipher's key is derived from a network key and the
// network's name, so networks that share a key stay apart.
//
// A Ring is immutable and safe for concurrent use.
package seal

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	siv "github.com/tink-crypto/tink-go/v2/daead/subtle"
)

const (
	// Version is the first byte of every datagram.
	Version = 5
	// Overhead is how much longer a datagram is than its payload.
	Overhead = 1 + 16
	// MaxDatagram fits the smallest IPv6 MTU.
	MaxDatagram = 1232
)

// Why a datagram does not open.
var (
	ErrSize    = errors.New("too short or too long to be a Peerstat datagram")
	ErrVersion = errors.New("unknown format version")
	ErrKey     = errors.New("sealed with another key or network name, or damaged")
	// ErrRelease is ErrVersion for a datagram that a key does open: it comes from an agent of another release.
	ErrRelease = fmt.Errorf("%w, under this network's key", ErrVersion)
)

// Ring is the keys of one network. The first seals, and all of them open.
type Ring struct {
	ciphers []*siv.AESSIV
	ids     []string
}

func (r *Ring) add(key []byte, network string) error {
	// Saved state names its keys by these ids, so they do not change with the version.
	id, err := hkdf.Key(sha256.New, key, nil, "peerstat datagram v1\x00"+network, 4)
	if err != nil {
		return err
	}
	// Nor does this change in later formats, so that agents of two releases can tell that they share a key.
	derived, err := hkdf.Key(sha256.New, key, nil, "peerstat datagram v2\x00"+network, siv.AESSIVKeySize)
	if err != nil {
		return err
	}
	cipher, err := siv.NewAESSIV(derived)
	if err != nil {
		return err
	}
	r.ciphers, r.ids = append(r.ciphers, cipher), append(r.ids, hex.EncodeToString(id))
	return nil
}

// IDs names the keys, in order, without revealing them. Two nodes show the
// same id only if they have the same key and the same network name.
func (r *Ring) IDs() []string { return slices.Clone(r.ids) }

// Seal appends the datagram that carries payload to dst.
func (r *Ring) Seal(dst, payload []byte) []byte {
	dst = append(dst, Version)
	sealed, _ := r.ciphers[0].EncryptDeterministically(payload, dst[len(dst)-1:]) // fails only for a payload that fills memory
	return append(dst, sealed...)
}

// Open appends the datagram's payload to dst, which must not overlap it.
// Its error is ErrSize, ErrKey, ErrVersion or ErrRelease. Only the last comes with a payload.
func (r *Ring) Open(dst, datagram []byte) ([]byte, error) {
	if len(datagram) < Overhead || len(datagram) > MaxDatagram {
		return nil, ErrSize
	}
	for _, c := range r.ciphers {
		payload, err := c.DecryptDeterministically(datagram[1:], datagram[:1])
		if err != nil {
			continue
		}
		if datagram[0] != Version {
			return append(dst, payload...), ErrRelease
		}
		return append(dst, payload...), nil
	}
	if datagram[0] != Version {
		return nil, ErrVersion
	}
	return nil, ErrKey
}
