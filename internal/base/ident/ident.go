// Package ident names nodes and the clusters that they form.
//
// A node's id is a hash of its region followed by a hash of its name. A cluster
// is every node with one id prefix, so two clusters are either disjoint or one
// holds the other. Counting each node exactly once rests on that fact.
package ident

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/wire"
)

// MaxName is the longest node or region name, in bytes. It is the longest name of a host, and of a Kubernetes node.
const MaxName = 253

// MaxRegions bounds the regions of a network.
const MaxRegions = 16384

// ID identifies a node across restarts and changes of address.
type ID struct {
	Node   uint64
	Region uint32
}

// Of returns the id of the named node.
func Of(region, name string) ID {
	return ID{Region: RegionOf(region), Node: xxhash.Sum64String(region + "\x00" + name)}
}

// RegionOf returns the region part of the ids in the named region.
func RegionOf(region string) uint32 { return uint32(xxhash.Sum64String(region)) }

// Compare orders ids by region, then node.
func (id ID) Compare(other ID) int {
	return cmp.Or(cmp.Compare(id.Region, other.Region), cmp.Compare(id.Node, other.Node))
}

// Shared returns how many leading bits of the node hash two ids have in common.
func (id ID) Shared(other ID) int { return bits.LeadingZeros64(id.Node ^ other.Node) }

// Mark is what one process adds to the fingerprint of an epoch that counts it.
func (id ID) Mark(boot uint32, epoch int64) uint64 {
	return Mix(id.Node, uint64(id.Region)<<32|uint64(boot), 0) * epochFactor(epoch)
}

// epochFactor is odd, so it takes nothing from a mark.
func epochFactor(epoch int64) uint64 { return Mix(uint64(epoch), 0, 0) | 1 }

// SameProcesses reports whether the fingerprints of two epochs cover the same processes.
// It says no if any is of a release up to e10c37fd, whose marks of different epochs have nothing in common.
func SameProcesses(fingerprint uint64, epoch int64, other uint64, otherEpoch int64) bool {
	return fingerprint*epochFactor(otherEpoch) == other*epochFactor(epoch)
}

func (id ID) String() string { return fmt.Sprintf("%08x/%016x", id.Region, id.Node) }

// Append appends the id's 12 bytes.
func (id ID) Append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(b, id.Region), id.Node)
}

// ReadID reads what Append wrote.
func ReadID(r *wire.Reader) ID {
	region := r.Uint32()
	return ID{Region: region, Node: r.Uint64()}
}

// Mix hashes three numbers into one, the same on every node.
func Mix(a, b, c uint64) uint64 {
	var buf [24]byte
	binary.BigEndian.PutUint64(buf[:], a)
	binary.BigEndian.PutUint64(buf[8:], b)
	binary.BigEndian.PutUint64(buf[16:], c)
	return xxhash.Sum64(buf[:])
}
