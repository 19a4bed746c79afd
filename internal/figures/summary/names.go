package summary

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/naming"
)

// Key identifies a metric.
type Key struct {
	Kind Kind
	Name string
}

// String quotes the name, cut short if it is far too long to be valid.
func (k Key) String() string { return fmt.Sprintf("%s %.160q", k.Kind, k.Name) }

func (k Key) compare(other Key) int {
	if k.Kind != other.Kind {
		return cmp.Compare(k.Kind, other.Kind)
	}
	return strings.Compare(k.Name, other.Name)
}

// hash orders the names that compete for a place, alike on every node.
func (k Key) hash() uint32 { return uint32(xxhash.Sum64String(k.Name) >> 32) }

// MaxName is the longest metric name, in bytes.
const MaxName = naming.Max

// CheckName returns a *RefusedError unless name is 1 to MaxName bytes of UTF-8 with
// no space, control or invisible character.
func CheckName(kind Kind, name string) error {
	if fault := naming.Fault(name); fault != "" {
		return refuse(Key{kind, name}, ErrName, "%s", fault)
	}
	return nil
}
