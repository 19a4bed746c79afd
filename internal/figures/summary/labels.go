package summary

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/naming"
)

// Ceilings on one set of labels.
const (
	// MaxLabelValue is the longest value, in bytes.
	MaxLabelValue = 256
	// MaxLabels is the most labels in a set.
	MaxLabels = naming.MaxLabels
	// MaxLabelBytes is the most bytes that a set's names and values take together.
	MaxLabelBytes = naming.MaxLabelBytes
)

// maxLabelText bounds a set's text, with room for a node's own labels and a source's.
const maxLabelText = 3 * (MaxLabelBytes + 2*MaxLabels)

// Label is a label's name and its value.
type Label struct{ Name, Value string }

// Labels is an immutable set of labels. Equal sets are ==, so it can be a map key.
// The zero value is the empty set.
type Labels struct {
	// text has, in order of name: the name's length in one byte, the name,
	// the value's length less one in one byte, and the value.
	text string
}

// NewLabels returns the set with these labels. See LabelsOf.
func NewLabels(values map[string]string) (Labels, error) {
	var room [8]Label
	pairs := room[:0]
	for name, value := range values {
		pairs = append(pairs, Label{name, value})
	}
	return LabelsOf(pairs)
}

// LabelsOf returns the set with these labels, or an error that wraps ErrLabel. It
// reorders and changes pairs, and keeps no part of them.
//
// A name follows CheckName's rules, and is stored as ExportedName returns it. A value
// is UTF-8, and an empty one means that the label is absent. Of two labels with one
// name, the later wins.
func LabelsOf(pairs []Label) (Labels, error) {
	for _, p := range pairs {
		if fault := naming.Fault(p.Name); fault != "" {
			return Labels{}, labelError(p.Name, "its name is not allowed: "+fault)
		}
		if len(p.Value) > MaxLabelValue {
			return Labels{}, labelError(p.Name, fmt.Sprintf("its value has %d bytes and the limit is %d", len(p.Value), MaxLabelValue))
		}
		if !utf8.ValidString(p.Value) {
			return Labels{}, labelError(p.Name, "its value is not valid UTF-8")
		}
	}
	for i := range pairs {
		// Where both region and exported_region are given, neither may hide the other.
		if name := ExportedName(pairs[i].Name); name != pairs[i].Name {
			for slices.ContainsFunc(pairs, func(p Label) bool { return p.Name == name }) && len(name) < MaxName-len(exported) {
				name = exported + name
			}
			rename(pairs, pairs[i].Name, name)
		}
	}
	slices.SortStableFunc(pairs, func(a, b Label) int { return strings.Compare(a.Name, b.Name) })

	var room [256]byte
	text, n := room[:0], 0
	for i, p := range pairs {
		if p.Value != "" && (i+1 == len(pairs) || pairs[i+1].Name != p.Name) {
			text, n = appendLabel(text, p.Name, p.Value), n+1
		}
	}
	if size := len(text) - 2*n; n > MaxLabels || size > MaxLabelBytes {
		return Labels{}, fmt.Errorf("%w: %d labels of %d bytes in all, and the limits are %d and %d",
			ErrLabel, n, size, MaxLabels, MaxLabelBytes)
	}
	return Labels{string(text)}, nil
}

func rename(pairs []Label, from, to string) {
	for i := range pairs {
		if pairs[i].Name == from {
			pairs[i].Name = to
		}
	}
}

func labelError(name, fault string) error {
	return fmt.Errorf("%w %s: %s", ErrLabel, strconv.Quote(name[:min(len(name), 160)]), fault)
}

const exported = "exported_"

// ExportedName returns the name under which a label is stored: those that Peerstat's
// own outputs use gain the prefix exported_.
func ExportedName(name string) string {
	switch name {
	case "region", "metric", "kind", "q", "over", "le":
		return exported + name
	}
	return name
}

func appendLabel(text []byte, name, value string) []byte {
	text = append(append(text, byte(len(name))), name...)
	return append(append(text, byte(len(value)-1)), value...)
}

// cutLabel splits the first label from a text that is not empty.
func cutLabel(text string) (name, value, rest string) {
	end := 1 + int(text[0])
	next := end + 2 + int(text[end])
	return text[1:end], text[end+1 : next], text[next:]
}

// pairs yields each label as the text of a set that has only that one.
func (l Labels) pairs() iter.Seq[string] {
	return func(yield func(string) bool) {
		for text := l.text; text != ""; {
			_, _, rest := cutLabel(text)
			if !yield(text[:len(text)-len(rest)]) {
				return
			}
			text = rest
		}
	}
}

func (l Labels) count() (n int) {
	for range l.pairs() {
		n++
	}
	return n
}

// IsEmpty reports whether the set has no label.
func (l Labels) IsEmpty() bool { return l.text == "" }

// Size is how many bytes the set takes.
func (l Labels) Size() int { return len(l.text) }

// Hash is the same for equal sets, in every process.
func (l Labels) Hash() uint64 { return xxhash.Sum64String(l.text) }

// All yields the names and values, in order of name.
func (l Labels) All() iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		for rest := l.text; rest != ""; {
			var name, value string
			name, value, rest = cutLabel(rest)
			if !yield(name, value) {
				return
			}
		}
	}
}

// Get returns a label's value, which is empty if the label is absent.
func (l Labels) Get(name string) string {
	for n, value := range l.All() {
		if n == name {
			return value
		}
	}
	return ""
}

// With returns the labels of both sets. Those of other win a clash.
func (l Labels) With(other Labels) Labels {
	if l.text == "" || other.text == "" {
		return Labels{l.text + other.text}
	}
	var room [256]byte
	text, a, b := room[:0], l.text, other.text
	for a != "" && b != "" {
		nameA, valueA, restA := cutLabel(a)
		nameB, valueB, restB := cutLabel(b)
		if nameA < nameB {
			text, a = appendLabel(text, nameA, valueA), restA
			continue
		}
		text, b = appendLabel(text, nameB, valueB), restB
		if nameA == nameB {
			a = restA
		}
	}
	return Labels{string(append(append(text, a...), b...))}
}

// Under returns the labels of both sets. One of l's that other has too gains the prefix exported_, as in
// Prometheus, so that sets which differ stay apart. The error wraps ErrLabel.
func (l Labels) Under(other Labels) (Labels, error) {
	for name := range other.All() {
		value := l.Get(name)
		if value == "" {
			continue
		}
		free := exported + name
		for l.Get(free) != "" || other.Get(free) != "" {
			free = exported + free
		}
		if len(free) > MaxName {
			return Labels{}, labelError(name, "the agent's --label has it too, and it is too long to gain the prefix "+exported)
		}
		l = l.With(Labels{pairOf(free, value)})
	}
	return l.With(other), nil
}

// Without returns the set less the named labels.
func (l Labels) Without(names ...string) Labels { return l.filter(names, false) }

// Only returns the set's labels that are named.
func (l Labels) Only(names ...string) Labels { return l.filter(names, true) }

func (l Labels) filter(names []string, named bool) Labels {
	var room [256]byte
	text := room[:0]
	for name, value := range l.All() {
		if slices.Contains(names, name) == named {
			text = appendLabel(text, name, value)
		}
	}
	if len(text) == len(l.text) {
		return l
	}
	return Labels{string(text)}
}

// Compare orders sets label by label, by name and then by value.
func (l Labels) Compare(other Labels) int {
	a, b := l.text, other.text
	for a != "" && b != "" {
		nameA, valueA, restA := cutLabel(a)
		restB, isSame := strings.CutPrefix(b, a[:len(a)-len(restA)])
		if !isSame {
			nameB, valueB, _ := cutLabel(b)
			return cmp.Or(strings.Compare(nameA, nameB), strings.Compare(valueA, valueB))
		}
		a, b = restA, restB
	}
	return min(len(a), 1) - min(len(b), 1)
}

// String writes the set as {route="/",status="200"}.
func (l Labels) String() string {
	b := []byte{'{'}
	for name, value := range l.All() {
		if len(b) > 1 {
			b = append(b, ',')
		}
		b = strconv.AppendQuote(append(append(b, name...), '='), value)
	}
	return string(append(b, '}'))
}
