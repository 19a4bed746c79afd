package summary

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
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
const MaxName = 128

// CheckName returns a *RefusedError unless name is 1 to MaxName bytes of UTF-8 with
// no space, control or invisible character.
func CheckName(kind Kind, name string) error {
	if fault := nameFault(name); fault != "" {
		return refuse(Key{kind, name}, ErrName, "%s", fault)
	}
	return nil
}

// nameFault says what is wrong with the name of a metric or a label, if anything is.
func nameFault(name string) string {
	switch {
	case name == "":
		return "it is empty"
	case len(name) > MaxName:
		return fmt.Sprintf("it has %d bytes and the limit is %d", len(name), MaxName)
	}
	for _, r := range name {
		switch {
		case r > ' ' && r <= '~':
		case r == utf8.RuneError: // also what a JSON decoder makes of bad bytes
			return "it is not valid UTF-8"
		case unicode.IsSpace(r):
			return fmt.Sprintf("it contains white space (%U); use _ instead", r)
		case !unicode.IsPrint(r):
			return fmt.Sprintf("it contains a control or invisible character (%U)", r)
		}
	}
	return ""
}
