package growth

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// Scales holds the factors by which counters are multiplied, by name. It is a flag's value.
type Scales map[string]float64

// Set adds NAME=FACTOR pairs that have commas or white space between them.
func (s *Scales) Set(list string) error {
	for pair := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' || unicode.IsSpace(r) }) {
		name, text, _ := strings.Cut(pair, "=")
		factor, err := strconv.ParseFloat(text, 64)
		if name == "" || err != nil || !(factor > 0) || math.IsInf(factor, 0) {
			return fmt.Errorf("%.80q is not a name and a positive factor, such as cpu_seconds=1000", pair)
		}
		if earlier, given := (*s)[name]; given && earlier != factor {
			return fmt.Errorf("%.80q has been given another factor already", name)
		}
		if *s == nil {
			*s = Scales{}
		}
		(*s)[name] = factor
	}
	return nil
}

// SetPair adds one counter's factor.
func (s *Scales) SetPair(name, factor string) error { return s.Set(name + "=" + factor) }

func (s *Scales) String() string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(*s)) {
		pairs = append(pairs, fmt.Sprint(name, "=", (*s)[name]))
	}
	return strings.Join(pairs, ",")
}

// Type names the value in a flag's usage.
func (*Scales) Type() string { return "scales" }

// CheckTotal returns an error unless v can be a counter's running total.
func CheckTotal(v float64) error {
	switch {
	case !(v >= 0) || math.IsInf(v, 0):
		return fmt.Errorf("a series has the value %v, which a counter cannot", v)
	case v > 1<<53:
		return errors.New("a series is past 2^53, where its value no longer shows every step")
	}
	return nil
}
