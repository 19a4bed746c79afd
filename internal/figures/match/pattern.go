package match

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"
)

// These ceilings hold for all the patterns of a set together.
const (
	// maxProgram bounds the instructions, which repeats such as a{1000} multiply.
	maxProgram = 50_000
	// maxWide bounds the classes that take kilobytes or milliseconds each to parse.
	maxWide = 64
	// maxCaptures bounds capturing groups times instructions, since a match keeps every group's place for each instruction.
	maxCaptures = 500_000
)

// cost is what matchers take to read and to run.
type cost struct{ program, wide, captures int }

func (c cost) plus(o cost) cost {
	return cost{c.program + o.program, c.wide + o.wide, c.captures + o.captures}
}

func (c cost) check() error {
	switch {
	case c.wide > maxWide:
		return fmt.Errorf(`it is too large: a query may have %d Unicode classes, such as \pL or (?i)[à-ÿ]`, maxWide)
	case c.program > maxProgram:
		return errors.New("it is too large")
	case c.captures > maxCaptures:
		return errors.New("it is too large for so many groups: write (?:...) in place of (...)")
	}
	return nil
}

// compile anchors a pattern as Prometheus does. Each step is paid for before it is taken, on top of what is spent.
func (m *Matcher) compile(spent cost) error {
	if !strings.HasSuffix(m.Op, "~") {
		m.cost.program = 1
		return nil
	}
	m.cost.wide = wideClasses(m.Value)
	if err := spent.plus(m.cost).check(); err != nil {
		return err
	}
	// Parsed alone first, so that a stray parenthesis cannot undo the anchors.
	parsed, err := syntax.Parse(m.Value, syntax.Perl|syntax.DotNL)
	if err != nil {
		return err
	}
	m.cost.program = size(parsed)
	m.cost.captures = parsed.MaxCap() * m.cost.program
	if err := spent.plus(m.cost).check(); err != nil {
		return err
	}
	// The text is the user's, since parsed.String takes milliseconds for each class such as [^/]. The empty
	// group keeps package regexp from making its one-pass form, whose size is not in proportion to the program.
	m.pattern, err = regexp.Compile("()^(?s:" + m.Value + quoteEnd(m.Value) + ")$")
	return err
}

// quoteEnd returns what closes a valid pattern's last \Q, which would otherwise quote the anchor too.
func quoteEnd(pattern string) string {
	for {
		_, escaped, found := strings.Cut(pattern, `\`)
		if !found || escaped == "" {
			return ""
		}
		pattern = escaped[1:]
		if escaped[0] != 'Q' {
			continue
		}
		if _, pattern, found = strings.Cut(pattern, `\E`); !found {
			return `\E`
		}
	}
}

var ignoresCase = regexp.MustCompile(`\(\?[msU]*i`)

// wideClasses counts at least the classes that are costly to parse: Unicode's, and ranges past ASCII that ignore case.
func wideClasses(pattern string) int {
	n := strings.Count(pattern, `\p`) + strings.Count(pattern, `\P`)
	if !ignoresCase.MatchString(pattern) {
		return n
	}
	for _, end := range strings.Split(pattern, "-")[1:] {
		if end != "" && end[0] >= utf8.RuneSelf || strings.HasPrefix(end, `\x{`) {
			n++
		}
	}
	return n
}

// size estimates the instructions that a pattern compiles to.
func size(re *syntax.Regexp) int {
	n := 1 + len(re.Rune)
	for _, sub := range re.Sub {
		n += size(sub)
	}
	return n * max(1, re.Min, re.Max)
}
